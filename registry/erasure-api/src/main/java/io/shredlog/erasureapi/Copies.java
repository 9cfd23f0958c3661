package io.shredlog.erasureapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the list of plaintext copies, which stand between key-destroyed and erased. */
final class Copies {
  private static final int MOST_REASONS = 50;

  private Copies() {}

  /** The cluster's copies, and those that only the keepers know of. */
  static List<PlaintextCopy> all(Rows rows, Progress progress) {
    var all = new ArrayList<>(rows.all(PlaintextCopy.TABLE));
    if (Releases.awaitsStoppedUpgrade(rows)) {
      all.add(PlaintextCopy.UNREAD_TRAIL);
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

  /** Whether any listed copy has not been written off. */
  static boolean anyOutstanding(Rows rows) {
    return rows.all(PlaintextCopy.TABLE).stream().anyMatch(copy -> copy.writtenOff() == null);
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
    return waitingFor(rows, progress, position, PlaintextCopy::id);
  }

  /** The same, with one line for all the disks that hold a stream. */
  static List<String> waitingForInBrief(Rows rows, Progress progress, long position) {
    return waitingFor(
        rows,
        progress,
        position,
        copy -> copy.kind().equals(PlaintextCopy.DISK) ? "disks of " + copy.streamId() : copy.id());
  }

  private static List<String> waitingFor(
      Rows rows, Progress progress, long position, Function<PlaintextCopy, String> line) {
    if (position <= progress.erased()) {
      return List.of();
    }
    var reasons = new ArrayList<>(progress.waitingFor());
    Collection<List<PlaintextCopy>> lines =
        all(rows, progress).stream()
            .filter(copy -> copy.holdsUp(position))
            .collect(Collectors.groupingBy(line, LinkedHashMap::new, Collectors.toList()))
            .values();
    lines.stream()
        .limit(MOST_REASONS)
        .map(
            alike ->
                reason(rows, alike.getFirst())
                    + (alike.size() > 1 ? ", and on " + (alike.size() - 1) + " more" : ""))
        .forEach(reasons::add);
    int more = lines.stream().skip(MOST_REASONS).mapToInt(List::size).sum();
    if (more > 0) {
      reasons.add(more + " more copies; see `shredlog copy list`");
    }
    return reasons.isEmpty()
        ? List.of("the controller, to confirm that no plaintext is left")
        : reasons;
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

  /**
   * Whether a scrub or a migration will clean this copy. One that needs an operator says so itself.
   */
  static boolean awaitsScrub(Rows rows, PlaintextCopy copy) {
    return copy.kind().equals(PlaintextCopy.DISK) && !lacksPolicy(rows, copy);
  }

  static String reason(Rows rows, PlaintextCopy copy) {
    StreamInfo stream = streamOf(rows, copy);
    String why = "";
    if (stream != null && stream.policy() == null) {
      why = "; the stream has no policy";
    } else if (stream != null && stream.migrating() && copy.kind().equals(PlaintextCopy.DISK)) {
      why =
          stream.oldestGeneration() == 0
              ? "; scrubbed from `migrate writers` on"
              : "; until `migrate retire`";
    }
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
