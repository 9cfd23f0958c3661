package io.shredlog.imports;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Refusal;
import io.shredlog.imports.work.TableChecker;
import io.shredlog.partitions.watch.LogRoutes;
import io.shredlog.partitions.watch.LogRoutes.PartitionStats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * How far an import has got.
 *
 * @param logEnds the ends of the partitions whose leaders answered
 */
public record Reach(Import row, List<CheckProgress> checks, Map<Integer, Long> logEnds) {
  private static final int AT_ONCE = 64;
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(50);

  /** By the metadata alone. */
  public static Reach recorded(Rows rows, Import row) {
    return new Reach(
        row,
        IntStream.range(0, row.startOffsets().size())
            .mapToObj(partition -> CheckProgress.of(rows, row, partition))
            .toList(),
        Map.of());
  }

  /** By their leaders' word too. It blocks. */
  public static List<Reach> ask(NodeContext node, List<Import> rows) {
    return ask(node, rows, Duration.ZERO);
  }

  /** The same, waiting up to that long for leaders that have yet to begin serving. */
  public static List<Reach> ask(NodeContext node, List<Import> rows, Duration patience) {
    return ask(rows, row -> ask(node, row), patience);
  }

  static List<Reach> ask(List<Import> rows, Function<Import, Reach> once, Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    Function<Import, Reach> untilHeard =
        row -> {
          Reach reach = once.apply(row);
          while (reach.lacksLeader() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(ASK_AGAIN_AFTER.toNanos());
            reach = once.apply(row);
          }
          return reach;
        };
    return rows.stream().gather(Gatherers.mapConcurrent(AT_ONCE, untilHeard)).toList();
  }

  private static Reach ask(NodeContext node, Import row) {
    var stats = node.admin().call("import", LogRoutes.STATS, new LogRoutes.OfStream(row.stream()));
    Map<Integer, Long> ends =
        stats.join().partitions().stream()
            .collect(
                Collectors.toMap(PartitionStats::partition, PartitionStats::endOffset, Math::max));
    return new Reach(row, recorded(node.metadata().image(), row).checks, ends);
  }

  /** Whether the {@link TableChecker} has found rows that it can't vouch for. */
  public boolean hasUnjudgedRows() {
    return checks.stream().anyMatch(checked -> checked.holesOf(row).unjudged());
  }

  public boolean lacksLeader() {
    return logEnds.size() < row.startOffsets().size();
  }

  /**
   * Where each partition ends here or, if its leader is silent, how far it has been compared. A log
   * that has yet to be moved to the source's start counts as one offset short of it.
   */
  public List<Long> copied() {
    return checks.stream()
        .map(
            c ->
                Math.max(
                    logEnds.getOrDefault(c.partition(), c.through()),
                    row.startOffsets().get(c.partition()) - 1))
        .toList();
  }

  /** Only each leader's own word counts: a log may have gone back since it was compared. */
  public void requireEnds(List<Long> ends) {
    for (int partition = 0; partition < ends.size(); partition++) {
      Long end = logEnds.get(partition);
      if (end == null || end < ends.get(partition)) {
        throw Refusal.conflict(
            "Partition %d has no leader here, or is behind its source. Let it catch up."
                .formatted(partition));
      }
      // A backup that ran across a lost promotion holds events that were appended after it.
      if (end > ends.get(partition) && ends.get(partition) < row.limit(partition)) {
        throw Refusal.conflict(
            "Partition %d is longer here than at the source, which is being written to or was truncated."
                .formatted(partition));
      }
    }
  }

  public long toCopy(List<Long> ends) {
    return shortOf(ends, copied());
  }

  /** How many of the offsets below those are yet to be both copied and compared. */
  public long toCompare(List<Long> ends) {
    List<Long> copied = copied();
    return shortOf(
        ends,
        checks.stream()
            .map(c -> Math.min(c.vouchedThrough(row), copied.get(c.partition())))
            .toList());
  }

  private long shortOf(List<Long> ends, List<Long> reached) {
    return IntStream.range(0, ends.size())
        .mapToLong(i -> Math.max(0, Math.min(ends.get(i), row.limit(i)) - reached.get(i)))
        .sum();
  }
}
