package io.shredlog.imports.work;

import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.CheckProgress.Mark;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceConsumer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that the source still has the history that was compared. One that lost its last events
 * and grew again has others at their offsets, and reading on from there would never show it.
 *
 * <p>Two events with one offset and one leader epoch have the same history, so the last compared
 * event speaks for all before it. Its timestamp tells it apart in a source that was restored from
 * an image, and so uses an epoch twice. One thread uses this.
 */
public final class HistoryCheck implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int MOST_PAUSED = 16;

  private record Probe(Import row, long through, Mark mark) {}

  private final Source source;
  private @Nullable SourceConsumer opened;

  public HistoryCheck(Source source) {
    this.source = source;
  }

  /** Stops each import of which one of these partitions has lost what was compared. */
  public void require(Map<Import, List<CheckProgress>> checks, Setbacks setbacks) {
    Map<TopicPartition, Probe> probes = new HashMap<>();
    checks.forEach(
        (row, partitions) -> {
          for (CheckProgress checked : partitions) {
            if (checked.last() != null) {
              probes.put(
                  new TopicPartition(row.topic(), checked.partition()),
                  new Probe(row, checked.through(), checked.last()));
            }
          }
        });
    List<Import> rows = probes.values().stream().map(Probe::row).distinct().toList();
    var topics = source.describe(Import.topicsOf(rows).keySet());
    probes.forEach(
        (of, probe) ->
            setbacks.attempt(
                probe.row,
                () -> requireReadable(probe.row, topics.apply(of.topic()), of.partition())));
    probes.values().removeIf(probe -> setbacks.has(probe.row));
    try {
      if (!probes.isEmpty()) {
        requireExtents(probes, setbacks);
        requireEpochs(readBack(probes, setbacks), setbacks);
      }
    } catch (TopicAuthorizationException e) {
      List<Import> denied =
          rows.stream()
              .filter(row -> !setbacks.has(row) && e.unauthorizedTopics().contains(row.topic()))
              .toList();
      (denied.isEmpty() ? rows : denied).forEach(row -> setbacks.add(row, e));
      close();
      require(checks, setbacks);
    } catch (KafkaException e) {
      close();
      if (rows.size() > 1 && Source.mayBeOneTopics(e)) {
        rows.forEach(row -> require(Map.of(row, checks.getOrDefault(row, List.of())), setbacks));
      } else {
        rows.forEach(row -> setbacks.add(row, e));
      }
    }
  }

  /** The client would wait for such a partition, and fail all the others with it. */
  private static void requireReadable(Import row, TopicDescription topic, int partition) {
    row.requireOf(topic);
    var leader = topic.partitions().get(partition).leader();
    if (leader == null || leader.isEmpty()) {
      throw Refusal.unavailable(
          "Partition %d of %s has no leader. Start its brokers."
              .formatted(partition, row.source()));
    }
  }

  private SourceConsumer assigned(Collection<TopicPartition> partitions) {
    opened = opened == null ? source.consumer() : opened;
    opened.assign(partitions);
    return opened;
  }

  /** Leaves only the probes whose marks the source can still speak of. */
  private void requireExtents(Map<TopicPartition, Probe> probes, Setbacks setbacks) {
    var consumer = assigned(probes.keySet());
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(probes.keySet());
    Map<TopicPartition, Long> ends = consumer.endOffsets(probes.keySet());
    probes.forEach(
        (of, probe) -> {
          if (ends.getOrDefault(of, Long.MAX_VALUE) < probe.through) {
            setbacks.attempt(
                probe.row,
                () -> source.topic(of.topic()).requireLacking(of.partition(), probe.through));
            setbacks.add(probe.row, truncated(of.partition()));
          }
        });
    probes.values().removeIf(probe -> setbacks.has(probe.row));
    // The source forgets the epochs of what it has trimmed, so it can say nothing about those.
    probes
        .entrySet()
        .removeIf(p -> p.getValue().mark.offset() < starts.getOrDefault(p.getKey(), 0L));
  }

  /** Compares each marked event with its mark, and gives the probes of those that are gone. */
  private Map<TopicPartition, Probe> readBack(
      Map<TopicPartition, Probe> probes, Setbacks setbacks) {
    Map<TopicPartition, Probe> gone = new HashMap<>(probes);
    Map<TopicPartition, Probe> unread = new HashMap<>(probes);
    var consumer = assigned(probes.keySet());
    consumer.resume(probes.keySet());
    probes.forEach((partition, probe) -> consumer.seek(partition, probe.mark.offset()));
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!unread.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      var events = consumer.poll(POLL);
      for (var next : events.nextOffsets().entrySet()) {
        TopicPartition partition = next.getKey();
        Probe probe = Objects.requireNonNull(probes.get(partition));
        for (ConsumerRecord<?, ?> event : events.records(partition)) {
          if (event.offset() == probe.mark.offset()
              && gone.remove(partition) != null
              && !Mark.of(event).equals(probe.mark)) {
            setbacks.add(probe.row, truncated(event.partition()));
          }
        }
        if (next.getValue().offset() > probe.mark.offset()) {
          unread.remove(partition);
          consumer.pause(List.of(partition));
          deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        }
      }
      // The client keeps what it has fetched of a paused partition.
      if (consumer.paused().size() >= MOST_PAUSED || consumer.metLargeEvents()) {
        consumer.assign(unread.keySet());
      }
    }
    unread
        .values()
        .forEach(
            probe ->
                setbacks.add(
                    probe.row,
                    Refusal.conflict(
                        "Can't read " + probe.row.source() + ". Check that it is up.")));
    return gone;
  }

  /** Has the client ask each leader where the mark's epoch ended, which compaction leaves alone. */
  private void requireEpochs(Map<TopicPartition, Probe> probes, Setbacks setbacks) {
    probes.values().removeIf(probe -> setbacks.has(probe.row));
    var consumer = assigned(probes.keySet());
    probes.forEach(
        (partition, probe) ->
            consumer.seek(
                partition,
                new OffsetAndMetadata(
                    probe.mark.offset() + 1, Optional.ofNullable(probe.mark.leaderEpoch()), "")));
    try {
      probes.keySet().forEach(consumer::position);
    } catch (LogTruncationException e) {
      e.partitions()
          .forEach(
              of ->
                  setbacks.add(
                      Objects.requireNonNull(probes.get(of)).row, truncated(of.partition())));
      requireEpochs(probes, setbacks);
    }
  }

  static ImportStopped truncated(int partition) {
    return new ImportStopped(
        "The source's partition %d was truncated, and has lost events that are here. Import it into a new stream."
            .formatted(partition));
  }

  @Override
  public void close() {
    var consumer = opened;
    opened = null;
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
