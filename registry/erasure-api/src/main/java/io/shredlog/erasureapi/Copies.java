package io.shredlog.erasureapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the list of plaintext copies, which stand between key-destroyed and erased. */
final class Copies {
  private static final int MOST_REASONS = 50;

  private Copies() {}

  /** The cluster's copies, and those that only the keepers know of. */
  static List<PlaintextCopy> all(Rows rows, Progress progress) {
    var all = new ArrayList<>(rows.all(PlaintextCopy.TABLE));
    if (Releases.awaitsStoppedUpgrade(rows)) {
      all.add(PlaintextCopy.UNORDERED_SEARCH);
    }
    progress
        .drills()
        .forEach(
            (id, words) -> all.add(PlaintextCopy.of(id, "drill", new String(words, UTF_8), null)));
    return all;
  }

  /** How far everyone is both key-destroyed and gone from every copy that counts. */
  static long erasableThrough(Rows rows, Progress progress) {
    return all(rows, progress).stream()
        .filter(copy -> copy.writtenOff() == null)
        .mapToLong(PlaintextCopy::cleanThrough)
        .reduce(progress.keyDestroyed(), Math::min);
  }

  /** Whether any copy that has not been written off may have events that are yet to be sealed. */
  static boolean anyOutstanding(Rows rows) {
    return rows.all(PlaintextCopy.TABLE).stream()
        .anyMatch(
            copy ->
                copy.writtenOff() == null && !copy.kind().equals(PlaintextCopy.FOLLOWED_REGISTRY));
  }

  /** The written-off copies that may hold anyone through a position. */
  static List<String> writtenOff(Rows rows, long position) {
    return rows.all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.writtenOff() != null && copy.cleanThrough() < position)
        .map(copy -> copy.description() + ": " + copy.writtenOff())
        .toList();
  }

  /** All that keeps a position from erased, in words. */
  static List<String> waitingFor(Rows rows, Progress progress, long position) {
    return waitingFor(rows, progress, position, copies -> oneByOne(rows, copies));
  }

  /** The same, with one line for each cause, which names its streams. */
  static List<String> waitingForInBrief(Rows rows, Progress progress, long position) {
    return waitingFor(rows, progress, position, copies -> byCause(rows, copies));
  }

  /**
   * The copies that an erasure would wait for if it were requested now, with one line for each
   * cause.
   */
  static List<String> inTheWayOfTheNext(Rows rows, Progress progress) {
    return byCause(
        rows,
        all(rows, progress).stream().filter(copy -> copy.holdsUp(progress.end() + 1)).toList());
  }

  private static List<String> waitingFor(
      Rows rows,
      Progress progress,
      long position,
      Function<List<PlaintextCopy>, List<String>> wording) {
    if (position <= progress.erased()) {
      return List.of();
    }
    var reasons = new ArrayList<>(progress.waitingFor());
    reasons.addAll(
        wording.apply(all(rows, progress).stream().filter(c -> c.holdsUp(position)).toList()));
    return reasons.isEmpty()
        ? List.of("the controller, to confirm that no plaintext is left")
        : reasons;
  }

  private static List<String> oneByOne(Rows rows, List<PlaintextCopy> copies) {
    var lines = new ArrayList<String>();
    copies.stream().limit(MOST_REASONS).forEach(copy -> lines.add(reason(rows, copy)));
    if (copies.size() > MOST_REASONS) {
      lines.add(copies.size() - MOST_REASONS + " more copies; see `shredlog copy list`");
    }
    return lines;
  }

  private static List<String> byCause(Rows rows, List<PlaintextCopy> copies) {
    var disks = new EnumMap<DiskWait, List<PlaintextCopy>>(DiskWait.class);
    var kinds = new TreeMap<String, List<PlaintextCopy>>();
    for (PlaintextCopy copy : copies) {
      StreamInfo stream = streamOf(rows, copy);
      if (stream != null && copy.kind().equals(PlaintextCopy.DISK)) {
        disks.computeIfAbsent(DiskWait.of(rows, stream), _ -> new ArrayList<>()).add(copy);
      } else {
        kinds.computeIfAbsent(copy.kind(), _ -> new ArrayList<>()).add(copy);
      }
    }
    var lines = new ArrayList<String>();
    disks.forEach((wait, alike) -> lines.add(aboutDisks(rows, wait, alike)));
    kinds.values().forEach(alike -> lines.add(aboutKind(rows, alike)));
    return lines;
  }

  /** A scrub is each node's own work, so its line names those that have yet to do it. */
  private static String aboutDisks(Rows rows, DiskWait wait, List<PlaintextCopy> disks) {
    String where =
        wait == DiskWait.SCRUB
            ? " on " + names(disks, c -> c.node() == null ? null : NodeInfo.nameOf(rows, c.node()))
            : "";
    return "plaintext of %s%s: %s"
        .formatted(names(disks, PlaintextCopy::stream), where, wait.words());
  }

  private static String aboutKind(Rows rows, List<PlaintextCopy> alike) {
    if (alike.size() == 1) {
      return reason(rows, alike.getFirst());
    }
    String streams = names(alike, PlaintextCopy::stream);
    return "%,d copies of the kind %s%s: see `shredlog copy list`"
        .formatted(
            alike.size(), alike.getFirst().kind(), streams.isEmpty() ? "" : ", of " + streams);
  }

  private static String names(
      List<PlaintextCopy> copies, Function<PlaintextCopy, @Nullable String> name) {
    List<String> all =
        copies.stream().map(name).filter(Objects::nonNull).distinct().sorted().toList();
    return String.join(", ", all.subList(0, Math.min(all.size(), MOST_REASONS)))
        + (all.size() > MOST_REASONS ? " and " + (all.size() - MOST_REASONS) + " more" : "");
  }

  /** Everything that may still hold plaintext of anyone through a position, in words. */
  static List<String> outstanding(Rows rows, Progress progress, long position) {
    return all(rows, progress).stream()
        .filter(copy -> copy.holdsUp(position))
        .map(copy -> reason(rows, copy))
        .toList();
  }

  /** The streams that may hold such plaintext, and have no policy by which to mask it. */
  static List<String> streamsWithNoPolicy(Rows rows, long position) {
    return rows.all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.DISK) && copy.holdsUp(position))
        .filter(copy -> lacksPolicy(rows, copy))
        .map(PlaintextCopy::stream)
        .distinct()
        .sorted()
        .toList();
  }

  /** The streams whose scrub an erasure needs, and whose backfill goes first. */
  static List<String> awaitedBackfills(Rows rows, Progress progress) {
    if (progress.erased() >= progress.end()) {
      return List.of();
    }
    return rows.all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.DISK) && copy.holdsUp(progress.end()))
        .flatMap(copy -> Stream.ofNullable(streamOf(rows, copy)))
        .filter(stream -> DiskWait.of(rows, stream) == DiskWait.BACKFILL)
        .map(StreamInfo::name)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Whether a scrub or a migration will clean this copy. One that needs an operator says so itself.
   */
  static boolean awaitsScrub(Rows rows, PlaintextCopy copy) {
    return copy.kind().equals(PlaintextCopy.DISK) && !lacksPolicy(rows, copy);
  }

  static String reason(Rows rows, PlaintextCopy copy) {
    StreamInfo stream = streamOf(rows, copy);
    String why =
        stream != null && (stream.policy() == null || copy.kind().equals(PlaintextCopy.DISK))
            ? "; " + DiskWait.of(rows, stream).words()
            : "";
    return "%s (%s %s%s)".formatted(copy.description(), copy.kind(), copy.id(), why);
  }

  private static boolean lacksPolicy(Rows rows, PlaintextCopy copy) {
    StreamInfo stream = streamOf(rows, copy);
    return stream != null && stream.policy() == null;
  }

  private static @Nullable StreamInfo streamOf(Rows rows, PlaintextCopy copy) {
    StreamInfo stream = copy.stream() == null ? null : rows.get(StreamInfo.TABLE, copy.stream());
    return stream != null && stream.id().equals(copy.streamId()) ? stream : null;
  }
}
