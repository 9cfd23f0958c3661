package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The moves that a stream's changes of policy have made. They stand for as long as anything that
 * the cluster serves, or may be restored from, was sealed before those changes.
 *
 * @param open those whose values may be in the copies that are listed
 * @param closed those whose values are left only in disk images that the cluster knows nothing of
 * @param others the moves from one person to another, which stand as the open ones do. Null until a
 *     release from 0.7.0 on has noted any.
 */
public record MovingValues(
    String streamId,
    SortedSet<KeyMove> open,
    SortedSet<KeyMove> closed,
    @Nullable OthersValues others) {
  /** By stream id. A row outlives its stream, as a backup may. */
  private static final Table<MovingValues> TABLE =
      Table.lasting("moving-values", MovingValues.class);

  /** What release 0.4.0 noted in their place: each purpose, with the others that its values had. */
  private record Gained(String streamId, Map<String, SortedSet<String>> purposes) {}

  /** By the stream's name. */
  private static final Table<Gained> GAINED = new Table<>("gained-purposes", Gained.class);

  /** A move that stands, with what an operator must do to end it. */
  public record Pending(String stream, KeyMove move, String wayOn) {}

  /** Whether the stream's moves have been worked out, though it may have none. */
  public static boolean areKnown(Rows rows, StreamInfo stream) {
    return rows.get(TABLE, stream.id()) != null;
  }

  /** Notes the moves of a change of policy. What had already moved to a key moves on with it. */
  public static void add(MetadataEdit tx, StreamInfo stream, Collection<KeyMove> moves) {
    if (!moves.isEmpty()) {
      MovingValues before = of(tx, stream);
      SortedSet<KeyMove> open = followedBy(before.open, moves);
      open.addAll(moves);
      before.with(open, followedBy(before.closed, moves)).put(tx);
    }
  }

  /** Notes moves that no listed copy is old enough for. */
  public static void addClosed(MetadataEdit tx, StreamInfo stream, Collection<KeyMove> moves) {
    MovingValues before = of(tx, stream);
    before.with(before.open, both(before.closed, moves)).put(tx);
  }

  /** Call it before listing further copies of a stream, which would bring ended moves back. */
  public static void closeIfEnded(MetadataEdit tx, StreamInfo stream) {
    MovingValues row = tx.get(TABLE, stream.id());
    if (row != null && row.hasAny() && !hasOutdatedCopy(tx, stream)) {
      OthersValues none = row.others == null ? null : OthersValues.NONE;
      new MovingValues(stream.id(), new TreeSet<>(), both(row.closed, row.open), none).put(tx);
    }
  }

  /** The stream's moves between people, whether or not they still stand, if any were ever noted. */
  public static @Nullable OthersValues othersIn(Rows rows, StreamInfo stream) {
    return of(rows, stream).others;
  }

  /** Changes them. Call it only once the cluster has switched to 0.7.0. */
  public static void changeOthers(
      MetadataEdit tx, StreamInfo stream, UnaryOperator<OthersValues> change) {
    MovingValues row = of(tx, stream);
    OthersValues after = change.apply(Objects.requireNonNullElse(row.others, OthersValues.NONE));
    new MovingValues(stream.id(), row.open, row.closed, after).put(tx);
  }

  /** For a disk that has come back with a retired generation, which may be any. */
  public static void reopen(MetadataEdit tx, StreamInfo stream) {
    MovingValues row = tx.get(TABLE, stream.id());
    if (row != null && !row.closed.isEmpty()) {
      row.with(both(row.open, row.closed), new TreeSet<>()).put(tx);
    }
  }

  /** Whether anything that counts may have been sealed under an earlier policy of the stream. */
  public static boolean hasOutdatedCopy(Rows rows, StreamInfo stream) {
    return wayOn(rows, stream) != null;
  }

  /** Every stream's moves that stand. */
  public static List<Pending> pending(Rows rows) {
    var pending = new ArrayList<Pending>();
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      SortedSet<KeyMove> open = of(rows, stream).open;
      String wayOn = open.isEmpty() ? null : wayOn(rows, stream);
      if (wayOn != null) {
        open.forEach(move -> pending.add(new Pending(stream.name(), move, wayOn)));
      }
    }
    for (MovingValues row : rows.all(TABLE)) {
      PlaintextCopy backup = row.open.isEmpty() ? null : outdatedBackup(rows, row.streamId);
      if (backup != null && StreamInfo.withId(rows, row.streamId) == null) {
        String name = Objects.requireNonNull(backup.stream());
        String wayOn =
            "It is deleted, so `shredlog backup revoke` the backups that `shredlog copy list` shows for it";
        row.open.forEach(move -> pending.add(new Pending(name, move, wayOn)));
      }
    }
    return pending;
  }

  /** The same, of the moves between people. Whoever deletes a stream gives those values up. */
  public static List<OthersValues.Pending> pendingForOthers(Rows rows) {
    var pending = new ArrayList<OthersValues.Pending>();
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      List<OthersValues.Holders> holders = of(rows, stream).holders();
      String wayOn = holders.isEmpty() ? null : wayOn(rows, stream);
      if (wayOn != null) {
        holders.forEach(one -> pending.add(new OthersValues.Pending(stream.name(), one, wayOn)));
      }
    }
    return pending;
  }

  /** Nothing is restored from a drill or a lost disk. A write-off moves no event of the stream. */
  private static @Nullable String wayOn(Rows rows, StreamInfo stream) {
    if (stream.migrating()) {
      return "Finish `shredlog migrate run %s`".formatted(stream.name());
    } else if (rows.get(PlaintextCopy.TABLE, PlaintextCopy.AMENDED + "-" + stream.id()) != null) {
      return "Run `shredlog migrate run %s --again` with its present policy"
          .formatted(stream.name());
    } else if (PlaintextCopy.isOutstanding(rows, PlaintextCopy.UNSEARCHED + "-" + stream.id())) {
      return "Wait for the search of it that `shredlog copy list` shows";
    } else if (outstanding(rows, PlaintextCopy.prefixOf(stream.id()))
        .anyMatch(copy -> copy.kind().equals(PlaintextCopy.DISK))) {
      return "Start or recover the nodes whose disks `shredlog copy list` shows for it";
    } else if (outdatedBackup(rows, stream.id()) != null) {
      return "Take a backup, and `shredlog backup revoke` any earlier one that `shredlog copy list` still shows";
    }
    return null;
  }

  /** One that is written off can still be restored. */
  private static @Nullable PlaintextCopy outdatedBackup(Rows rows, String streamId) {
    return rows.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.BACKUP + "-").stream()
        .filter(copy -> copy.isBackupOf(streamId))
        .findFirst()
        .orElse(null);
  }

  private static Stream<PlaintextCopy> outstanding(Rows rows, String prefix) {
    return rows.withPrefix(PlaintextCopy.TABLE, prefix).stream()
        .filter(copy -> copy.writtenOff() == null);
  }

  private static MovingValues of(Rows rows, StreamInfo stream) {
    MovingValues row = rows.get(TABLE, stream.id());
    if (row != null) {
      return row;
    }
    var open = new TreeSet<KeyMove>();
    Gained gained = rows.get(GAINED, stream.name());
    if (gained != null && gained.streamId.equals(stream.id())) {
      gained.purposes.forEach(
          (purpose, sources) -> {
            open.add(new KeyMove(KeyMove.OWN, purpose));
            sources.forEach(source -> open.add(new KeyMove(source, purpose)));
          });
    }
    return new MovingValues(stream.id(), open, new TreeSet<>(), null);
  }

  private MovingValues with(SortedSet<KeyMove> nowOpen, SortedSet<KeyMove> nowClosed) {
    return new MovingValues(streamId, nowOpen, nowClosed, others);
  }

  private List<OthersValues.Holders> holders() {
    return others == null ? List.of() : others.holders();
  }

  private boolean hasAny() {
    return !open.isEmpty() || !holders().isEmpty();
  }

  private void put(MetadataEdit tx) {

    tx.put(TABLE, streamId, this);
  }

  private static SortedSet<KeyMove> followedBy(
      SortedSet<KeyMove> earlier, Collection<KeyMove> later) {
    var all = new TreeSet<>(earlier);
    for (KeyMove first : earlier) {
      later.stream()
          .filter(next -> next.from().equals(first.to()) && !next.to().equals(first.from()))
          .forEach(next -> all.add(new KeyMove(first.from(), next.to())));
    }
    return all;
  }

  private static SortedSet<KeyMove> both(SortedSet<KeyMove> some, Collection<KeyMove> more) {
    var all = new TreeSet<>(some);
    all.addAll(more);
    return all;
  }
}
