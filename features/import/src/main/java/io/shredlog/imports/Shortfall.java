package io.shredlog.imports;

import static io.shredlog.cluster.marks.LostOffsets.SKIP;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.recovery.RecoveryCount;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.watch.LogRoutes;
import io.shredlog.partitions.watch.LogRoutes.PartitionStats;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Whether a promoted stream's logs have lost imported events, from the best case to the worst. */
enum Shortfall {
  NONE(""),
  UNHEARD(
      "A partition has no leader here, so the topic may have the only copy of its events. Ask again before you delete it."),
  POSSIBLE(
      "A recovery here may have lost imported events. Before you delete the topic, check that the last events of its partitions are here, or import it into a new stream."),
  KEYS(
      "Keys were given up after the stream's events were compared. Before you delete the topic, check that they are all here and that none has the header shredlog-lost, or import it into a new stream."),
  CERTAIN(
      "The stream has lost imported events. Import the topic into a new stream, or send them here again, before you delete it.");

  private static final int AT_ONCE = 64;
  private static final Duration LEADER_WAIT = Duration.ofSeconds(5);
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(50);

  private final String advice;

  Shortfall(String advice) {
    this.advice = advice;
  }

  String advice() {
    return advice;
  }

  /** By the leaders' word, since the metadata outlives logs that go back. It blocks. */
  static Map<Import, Shortfall> ask(NodeContext node, List<Import> promoted) {
    long deadlineNanos = System.nanoTime() + LEADER_WAIT.toNanos();
    return promoted.stream()
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE,
                row -> {
                  Shortfall found = ask(node, row);
                  while (found == UNHEARD && System.nanoTime() - deadlineNanos < 0) {
                    LockSupport.parkNanos(ASK_AGAIN_AFTER.toNanos());
                    found = ask(node, row);
                  }
                  return Map.entry(row, found);
                }))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static Shortfall ask(NodeContext node, Import row) {
    try {
      var question = new LogRoutes.OfStream(row.stream());
      var logs = node.admin().call("import", LogRoutes.STATS, question).join().partitions();
      var image = node.metadata().image();
      StreamInfo stream = StreamInfo.require(image, row.stream());
      Shortfall found =
          of(row, logs, partition -> RecoveryCount.of(image, stream.group(partition)) > 0);
      return found != CERTAIN && KeyLosses.areUnchecked(image, row) ? KEYS : found;
    } catch (CompletionException | Refusal _) {
      return UNHEARD;
    }
  }

  static Shortfall of(Import row, List<PartitionStats> logs, IntPredicate wasRecovered) {
    return IntStream.range(0, row.startOffsets().size())
        .mapToObj(
            partition ->
                logs.stream()
                    .filter(log -> log.partition() == partition)
                    .max(Comparator.comparingLong(PartitionStats::endOffset))
                    .map(log -> of(row, log, wasRecovered.test(partition)))
                    .orElse(UNHEARD))
        .max(Comparator.naturalOrder())
        .orElse(NONE);
  }

  private static Shortfall of(Import row, PartitionStats log, boolean recovered) {
    long promotedAt = Objects.requireNonNull(row.finalOffsets()).get(log.partition());
    if (Math.max(log.startOffset(), row.startOffsets().get(log.partition())) >= promotedAt) {
      return NONE;
    }
    // A gap is a whole number of skips long, so the event after it bounds where the log had ended.
    if (log.endOffset() < promotedAt
        || log.resumedAt().stream()
            .anyMatch(next -> next > promotedAt && next % SKIP < promotedAt % SKIP)) {
      return CERTAIN;
    }
    // It is only a bound: the first events after the gap may be aborted, or compacted away.
    return recovered && log.endOffset() > Math.max(promotedAt, SKIP) ? POSSIBLE : NONE;
  }
}
