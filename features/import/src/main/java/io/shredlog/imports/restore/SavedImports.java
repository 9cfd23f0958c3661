package io.shredlog.imports.restore;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Codec;
import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Credentials;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import io.shredlog.imports.KeyLosses;
import io.shredlog.imports.MovedGroups;
import io.shredlog.imports.Sighting;
import io.shredlog.partitions.SourceStarts;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries an import that is not yet promoted through a backup, without its login. Of a promoted one
 * it carries only where retention must stop and which groups were deleted, and a takeover finds the
 * rest in the old metadata, as it does the jobs and later promotions.
 */
public final class SavedImports implements CarriedRows {
  private record Saved(
      String streamId,
      @Nullable Import row,
      SourceStarts starts,
      List<CheckProgress> doubts,
      List<MovedGroups.Moved> moves) {
    Saved {
      doubts = Objects.requireNonNullElse(doubts, List.of());
      moves = Objects.requireNonNullElse(moves, List.of());
    }
  }

  private static final Codec<Saved> CODEC = Codec.cbor(Saved.class);
  private static final String RESTORED =
      "The stream was restored from a backup. Run `shredlog stream import` again to go on or, if the source is gone, `shredlog stream promote --source-lost`.";
  private static final String EMPTIED =
      "A takeover left the stream empty. Run `shredlog stream import` again to copy it afresh or, if the source is gone, `shredlog stream promote --source-lost`.";
  private static final String UNSAVED =
      "The stream was restored from a backup that does not say whether it had been promoted. If it had, or the source is gone, run `shredlog stream promote --source-lost`. If not, run `shredlog stream import` again to go on.";

  /** The end of a source's description, as release 0.2.0 wrote it. */
  private static final Pattern ADDRESS = Pattern.compile(": topic '(.*?)' at (.*)", Pattern.DOTALL);

  @Override
  public byte @Nullable [] save(Rows rows, StreamInfo stream) {
    Import row = Import.of(rows, stream.name());
    SourceStarts starts = rows.get(SourceStarts.TABLE, stream.id());
    List<MovedGroups.Moved> moves = MovedGroups.toSave(rows, stream.id());
    if (row == null || row.finalOffsets() != null) {
      return starts == null
          ? null
          : CODEC.encode(new Saved(stream.id(), null, starts, List.of(), moves));
    }
    Import stopped = stopped(row, stream, isEmptied(row) ? EMPTIED : RESTORED);
    return CODEC.encode(
        new Saved(
            stream.id(),
            stopped,
            starts == null ? new SourceStarts(row.startOffsets()) : starts,
            CheckProgress.doubtsOf(rows, row),
            moves));
  }

  /** The row, unpromoted and without its login, until an operator says how to go on. */
  private static Import stopped(Import row, StreamInfo stream, String why) {
    return new Import(
        row.stream(),
        stream.id(),
        row.claimedAtMillis(),
        new Import.Address(row.source().servers(), row.source().topic(), null),
        row.topicId(),
        row.startOffsets(),
        row.stoppedForGood() ? row.stopped() : why,
        row.stoppedForGood(),
        null,
        row.groups(),
        row.mismatchedType(),
        row.limits());
  }

  /** Whether it has copied nothing since a takeover left its stream empty. */
  public static boolean isEmptied(Import row) {
    return EMPTIED.equals(row.stopped());
  }

  /** Has such an import begin where its source now does. Call it as any import is resumed. */
  public static void beginAt(MetadataEdit tx, String name, List<Long> sourceStarts) {
    Import row = Import.require(tx, name);
    if (isEmptied(row)) {
      row.at(row.source(), sourceStarts).saveIn(tx);
    }
  }

  @Override
  public void restoreEmpty(MetadataEdit tx, Rows old, StreamInfo last) {
    Import row = Import.of(old, last.name());
    if (row != null) {
      // It replaces any row of a deleted stream of that name.
      stopped(row, last, EMPTIED).limitedTo(LostPromotions.endsOf(old, row)).saveIn(tx);
      new SourceStarts(row.startOffsets()).saveIn(tx, last.id());
    }
  }

  @Override
  public void restore(MetadataEdit tx, byte[] saved) {
    putIfAbsent(tx, CODEC.decode(saved));
  }

  @Override
  public void restoreOnDrill(MetadataEdit tx, byte[] saved, List<Long> doubtedEnds) {
    Saved feed = CODEC.decode(saved);
    Import row = feed.row;
    for (int partition = 0; row != null && partition < doubtedEnds.size(); partition++) {
      var holes = new CheckProgress.Holes(doubtedEnds.get(partition), 0);
      if (holes.areInDoubt() && partition < row.startOffsets().size()) {
        putDoubts(tx, List.of(CheckProgress.of(tx, row, partition).knowing(row, holes)));
      }
    }
    putDoubts(tx, feed.doubts);
  }

  @Override
  public void restoreUnsaved(
      MetadataEdit tx, StreamInfo stream, String source, List<Long> startOffsets) {
    putIfAbsent(
        tx,
        new Saved(
            stream.id(),
            unsaved(stream, source, startOffsets),
            new SourceStarts(startOffsets),
            List.of(),
            List.of()));
  }

  @Override
  public void inherit(MetadataEdit tx, Rows old) {
    for (Import row : inheritable(tx, old)) {
      row.saveIn(tx);
      UsedOffsets.noteImport(tx, StreamInfo.require(tx, row.stream()));
      KeyLosses.inherit(tx, old, row);
    }
    surviving(tx, old)
        .map(row -> Objects.requireNonNull(row.streamId()))
        .forEach(id -> MovedGroups.inherit(tx, id, old, id));
    old.all(Sighting.TABLE).stream()
        .filter(seen -> tx.get(Sighting.TABLE, seen.copyId()) == null)
        .forEach(seen -> seen.saveIn(tx));
    UsedOffsets.inherit(tx, old);
    LostPromotions.inherit(tx, old);
    old.all(ImportJob.TABLE).forEach(job -> job.inherit(tx, old));
    Import.started(tx).forEach(row -> inheritDoubts(tx, old, row));
    tx.all(StreamInfo.TABLE).stream()
        .filter(stream -> tx.get(SourceStarts.TABLE, stream.id()) != null)
        .filter(stream -> Import.of(tx, stream.name()) == null && isFinished(tx, old, stream.id()))
        .forEach(
            stream -> {
              SourceStarts.remove(tx, stream.id());
              MovedGroups.forget(tx, stream.id());
            });
  }

  /** A hole may have been met while the backup ran, and releases before 0.5.0 saved none. */
  private static void inheritDoubts(MetadataEdit tx, Rows old, Import row) {
    Import last = Import.of(old, row.stream());
    if (last != null && last.isStillIn(tx) && last.finalOffsets() == null && !isEmptied(row)) {
      putDoubts(tx, CheckProgress.doubtsOf(old, last));
    }
  }

  private static void putDoubts(MetadataEdit tx, List<CheckProgress> doubts) {
    doubts.stream()
        .filter(doubt -> tx.get(CheckProgress.TABLE, doubt.key()) == null)
        .forEach(doubt -> doubt.store(tx));
  }

  private static boolean isFinished(Rows rows, Rows old, String streamId) {
    return !PlaintextCopy.isOutstanding(rows, PlaintextCopy.idOfSource(streamId))
        || (StreamInfo.withId(old, streamId) != null
            && old.get(SourceStarts.TABLE, streamId) == null);
  }

  @Override
  public void keysAreGivenUp(MetadataEdit tx) {
    KeyLosses.note(tx);
  }

  @Override
  public Set<String> secrets(Rows rows, Rows old) {
    return Credentials.secretsOf(
        Stream.concat(rows.all(Import.TABLE).stream(), inheritable(rows, old).stream()),
        Stream.concat(rows.all(ImportJob.TABLE).stream(), old.all(ImportJob.TABLE).stream()));
  }

  /** The old cluster's imports whose streams are here. */
  private static Stream<Import> surviving(Rows rows, Rows old) {
    return Import.started(old).stream()
        .filter(row -> row.streamId() != null && StreamInfo.withId(rows, row.streamId()) != null);
  }

  /** One that was promoted only after the backup has its row already, since its log is short. */
  private static List<Import> inheritable(Rows rows, Rows old) {
    return surviving(rows, old)
        .filter(row -> row.finalOffsets() != null && Import.of(rows, row.stream()) == null)
        .toList();
  }

  static Import unsaved(StreamInfo stream, String source, List<Long> startOffsets) {
    Matcher address = ADDRESS.matcher(source);
    if (!address.find()) {
      throw Refusal.invalid("The source of stream '%s' has no address.".formatted(stream.name()));
    }
    return new Import(
        stream.name(),
        stream.id(),
        0,
        new Import.Address(address.group(2), address.group(1), null),
        "",
        startOffsets,
        UNSAVED,
        false,
        null,
        Import.Groups.UNTOLD,
        null,
        null);
  }

  private static void putIfAbsent(MetadataEdit tx, Saved saved) {
    Import row = saved.row;
    if (row != null) {
      if (tx.get(Import.TABLE, row.stream()) != null) {
        return;
      }
      row.saveIn(tx);
    }
    saved.starts.saveIn(tx, saved.streamId);
    putDoubts(tx, saved.doubts);
    MovedGroups.restore(tx, saved.streamId, saved.moves);
  }
}
