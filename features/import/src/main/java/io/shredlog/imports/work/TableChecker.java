package io.shredlog.imports.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Budget;
import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.CheckProgress.Holes;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.imports.source.SourceReader.Run;
import io.shredlog.imports.source.SourceTopic;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops an import that has missed a tombstone, and so kept a deleted row. It compares a partition's
 * table with the source's once the {@link SourceChecker} has met {@link Holes} in it, and promotion
 * and consumers wait for that. An import that keeps ahead of the source's cleaner meets no more.
 */
public final class TableChecker implements ImportTask {
  private static final Logger LOG = LoggerFactory.getLogger(TableChecker.class);
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final long SILENCE_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int PAGE_BYTES = 2 << 20;
  private static final int PARTS_OF_BUDGET = 4;

  /** Release 0.4.0 stopped an import for good with these words, though it had only a doubt. */
  public static final String UNJUDGED_IN_0_4 =
      "the tombstone of a row that the source has trimmed since";

  private record Doubt(Import row, Partition partition) {
    int index() {
      return partition.id().index();
    }
  }

  private final NodeContext node;
  private final Source source;
  private final LedPartitions led;

  /**
   * Where the source ended when each doubt arose. Until the log is there, more holes are likely.
   */
  private final Map<Doubt, Long> awaitedEnds = new HashMap<>();

  TableChecker(NodeContext node, Source source, LedPartitions led) {
    this.node = node;
    this.source = source;
    this.led = led;
  }

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    Thread.sleep(PERIOD);

    List<Doubt> doubts =
        led.imports().get().stream()
            .filter(Import::isCopying)
            .flatMap(row -> led.of(row).stream().map(partition -> new Doubt(row, partition)))
            .filter(doubt -> progressOf(doubt).holesOf(doubt.row).areInDoubt())
            .toList();
    awaitedEnds.keySet().retainAll(doubts);
    for (Doubt doubt : doubts) {
      setbacks.attempt(
          doubt.row,
          () -> {
            CheckProgress checked = progressOf(doubt);
            long holesEnd = checked.holesOf(doubt.row).end();
            if (checked.through()
                >= Math.max(holesEnd, awaitedEnds.computeIfAbsent(doubt, this::endOf))) {
              settle(doubt, holesEnd);
            }
          });
    }
  }

  private CheckProgress progressOf(Doubt doubt) {
    return CheckProgress.of(node.metadata().image(), doubt.row, doubt.index());
  }

  private long endOf(Doubt doubt) {
    var ends = source.offsets(Import.topicsOf(List.of(doubt.row)), OffsetSpec.latest());
    return doubt.row.withinLimits(ends.apply(doubt.row.topic())).get(doubt.index());
  }

  private void settle(Doubt doubt, long holesEnd) {
    Import row = doubt.row;
    long beganNanos = System.nanoTime();

    if (hasOrphans(doubt, holesEnd, false)) {
      throw new ImportStopped(
          "The source removed a tombstone of partition %d before it was copied. A deleted row could come back. Import into a new stream, with the topic's delete.retention.ms above the time that the copy takes.%s"
              .formatted(doubt.index(), adviceOnConsumers(row)));
    }
    SourceTopic topic = source.topic(row.topic());
    boolean unjudged =
        topic.isOutlivedBy(StreamInfo.require(node.metadata().image(), row.stream()))
            && sourceStartOf(doubt) > startOf(doubt)
            && hasOrphans(doubt, holesEnd, true);
    if (unjudged && topic.settings().areHidden()) {
      throw Refusal.conflict(
          "Partition %d has a gap, which may have been a tombstone if the topic is compacted. Allow the import DescribeConfigs on the topic, so that it can tell."
              .formatted(doubt.index()));
    }
    conclude(doubt, new Holes(holesEnd, holesEnd, unjudged));
    LOG.info(
        "Compared the table of {} with its source's in {} ms.",
        doubt.partition.id(),
        Duration.ofNanos(System.nanoTime() - beganNanos).toMillis());
  }

  /** They have got no further than the hole, and the source has no tombstone for them either. */
  private String adviceOnConsumers(Import row) {
    var image = node.metadata().image();
    List<String> names =
        ConsumerInfo.of(image, StreamInfo.require(image, row.stream())).stream()
            .map(ConsumerInfo::name)
            .toList();
    return names.isEmpty() ? "" : " Then rebuild the tables of " + Objections.some(names) + ".";
  }

  private boolean hasOrphans(Doubt doubt, long holesEnd, boolean trimmedToo) {
    // An erasure, or a cleaning that overtakes the reading, can mislead one comparison.
    for (int tries = 0; tries < 2; tries++) {
      if (!OrphanRows.exist(
          Budget.IMPORTS.ceilingBytes(node.memoryBytes()) / PARTS_OF_BUDGET,
          holesEnd,
          orphans -> read(doubt, trimmedToo, orphans))) {
        return false;
      }
    }
    source.await(doubt.partition.replica().confirmLeadership());
    return true;
  }

  private void conclude(Doubt doubt, Holes found) {
    source.await(
        node.metadata()
            .update(
                tx -> {
                  CheckProgress checked = CheckProgress.of(tx, doubt.row, doubt.index());
                  if (checked.through() >= found.end()) {
                    checked.knowing(doubt.row, found).store(tx);
                  }
                }));
  }

  private static long startOf(Doubt doubt) {
    return Math.max(
        doubt.row.startOffsets().get(doubt.index()), doubt.partition.state().movedOffset());
  }

  private long sourceStartOf(Doubt doubt) {
    return source.topic(doubt.row.topic()).starts(doubt.index() + 1).getLast();
  }

  /**
   * Reads both logs side by side to the end of ours, and then the source's for as long as helps.
   */
  private void read(Doubt doubt, boolean trimmedToo, OrphanRows orphans) {
    var page = new EventPage();
    long ourEnd = doubt.partition.state().appendedEnd();
    long from = Math.max(startOf(doubt), sourceStartOf(doubt));
    if (trimmedToo) {
      readOurs(doubt, startOf(doubt), Math.min(from, ourEnd), page, orphans);
    }
    try (var reader = new SourceReader(source, _ -> new Setbacks.StartAgain())) {
      // A write past the limit may be why the source lacks a row.
      reader.add(Map.of(doubt.row.limitedTo(null), Map.of(doubt.index(), from)));
      long position = from;
      while (position < ourEnd && !orphans.overflowed()) {
        for (Run run : next(reader, doubt)) {
          orphans.sourceHas(run);
          readOurs(doubt, run.from(), Math.min(run.to(), ourEnd), page, orphans);
          position = run.to();
        }
        orphans.finishRun();
      }
      long theirEnd =
          orphans.any() ? reader.endOf(new TopicPartition(doubt.row.topic(), doubt.index())) : 0;
      while (position < theirEnd && orphans.any() && !orphans.overflowed()) {
        for (Run run : next(reader, doubt)) {
          orphans.sourceHas(run);
          position = run.to();
        }
        orphans.finishRun();
      }
    }
  }

  private void readOurs(Doubt doubt, long from, long to, EventPage page, OrphanRows orphans) {
    Partition partition = doubt.partition;
    for (long offset = from; offset < to; offset = page.endOffset()) {
      var view = new View(partition.state().oldestGeneration(), true, true);
      source.await(partition.readInto(page, view, offset, to, PAGE_BYTES));
      if (partition.state().movedOffset() > offset || !partition.replica().status().leading()) {
        throw new Setbacks.StartAgain();
      }
      orphans.weHave(page.events(), page.endOffset());
    }
  }

  private static List<Run> next(SourceReader reader, Doubt doubt) {
    var failing =
        new Setbacks(
            (_, failure) -> {
              throw failure;
            });
    for (long began = System.nanoTime(); System.nanoTime() - began < SILENCE_NANOS; ) {
      List<Run> runs = reader.poll(failing);
      if (!runs.isEmpty()) {
        return runs;
      }
    }
    throw Refusal.conflict("Can't read " + doubt.row.source() + ". Check that it is up.");
  }
}
