package io.shredlog.imports;

import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress.Mark;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Makes sure that the source still has the history that was compared. One that lost its last events
 * and grew again has others at their offsets, and reading on from there would never show it.
 *
 * <p>Two events with one offset and one leader epoch have the same history, so the last compared
 * event speaks for all before it. Its timestamp tells it apart in a source that was restored from
 * an image, and so uses an epoch twice. One thread uses this.
 */
final class HistoryCheck implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final SourceTopic source;
  private final Import row;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;

  HistoryCheck(SourceTopic source, Import row) {
    this.source = source;
    this.row = row;
    this.consumer = source.consumer();
  }

  /** Throws {@link ImportStopped} if any of these partitions has lost what was compared. */
  void require(Collection<CheckProgress> checks) {
    Map<TopicPartition, Mark> marks = new HashMap<>();
    for (CheckProgress checked : checks) {
      if (checked.last() != null) {
        marks.put(source.partition(checked.partition()), checked.last());
      }
    }
    if (marks.isEmpty()) {
      return;
    }
    source.requireUnchanged(row);
    consumer.assign(marks.keySet());
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(marks.keySet());
    Map<TopicPartition, Long> ends = consumer.endOffsets(marks.keySet());
    for (CheckProgress checked : checks) {
      if (ends.getOrDefault(source.partition(checked.partition()), Long.MAX_VALUE)
          < checked.through()) {
        source.requireLacking(checked.partition(), checked.through());
        throw truncated(checked.partition());
      }
    }
    // The source forgets the epochs of what it has trimmed, so it can say nothing about those.
    marks.entrySet().removeIf(m -> m.getValue().offset() < starts.getOrDefault(m.getKey(), 0L));
    requireEpochs(readBack(marks));
  }

  /** Compares each marked event with its mark, and gives the marks of those that are gone. */
  private Map<TopicPartition, Mark> readBack(Map<TopicPartition, Mark> marks) {
    Map<TopicPartition, Mark> gone = new HashMap<>(marks);
    consumer.assign(marks.keySet());
    marks.forEach((partition, mark) -> consumer.seek(partition, mark.offset()));
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!consumer.assignment().isEmpty()) {
      for (ConsumerRecord<?, ?> event : consumer.poll(POLL)) {
        TopicPartition partition = source.partition(event.partition());
        Mark mark = Objects.requireNonNull(marks.get(partition));
        if (event.offset() == mark.offset() && !Mark.of(event).equals(gone.remove(partition))) {
          throw truncated(event.partition());
        }
      }
      List<TopicPartition> unread =
          consumer.assignment().stream()
              .filter(p -> consumer.position(p) <= Objects.requireNonNull(marks.get(p)).offset())
              .toList();
      if (unread.size() < consumer.assignment().size()) {
        consumer.assign(unread);
        deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw Refusal.conflict("Can't read " + row.source() + ". Check that it is up.");
      }
    }
    return gone;
  }

  /** Has the client ask each leader where the mark's epoch ended, which compaction leaves alone. */
  private void requireEpochs(Map<TopicPartition, Mark> marks) {
    consumer.assign(marks.keySet());
    marks.forEach(
        (partition, mark) ->
            consumer.seek(
                partition,
                new OffsetAndMetadata(
                    mark.offset() + 1, Optional.ofNullable(mark.leaderEpoch()), "")));
    try {
      marks.keySet().forEach(consumer::position);
    } catch (LogTruncationException e) {
      throw truncated(e);
    }
  }

  static ImportStopped truncated(LogTruncationException found) {
    return truncated(found.partitions().iterator().next().partition());
  }

  static ImportStopped truncated(int partition) {
    return new ImportStopped(
        "The source's partition %d was truncated, and has lost events that are here. Import it into a new stream."
            .formatted(partition));
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
