package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Where each event's acknowledgement put it, to check what is then read there. Thread-safe. */
final class Receipts {
  private static final int NOBODY = -1;

  private final Traffic traffic;
  private final Map<Integer, int[]> numbersByOffset = new HashMap<>();
  private final Event expected = new Event();
  private long acknowledged;
  private long read;
  private @Nullable String fault;

  Receipts(Traffic traffic) {
    this.traffic = traffic;
  }

  synchronized void acknowledged(long number, int partition, long offset) {
    int[] numbers = numbersByOffset.getOrDefault(partition, new int[0]);
    int at = (int) offset;
    if (at >= numbers.length) {
      int known = numbers.length;
      numbers = Arrays.copyOf(numbers, 2 * at + 1);
      Arrays.fill(numbers, known, numbers.length, NOBODY);
      numbersByOffset.put(partition, numbers);
    }
    if (numbers[at] != NOBODY) {
      fail("Two events were given offset %d of partition %d.".formatted(offset, partition));
    }
    numbers[at] = (int) number;
    acknowledged++;
  }

  synchronized void fail(String reason) {
    fault = fault == null ? reason : fault;
  }

  /** How many events are acknowledged. Throws if anything has gone wrong. */
  synchronized long count() {
    if (fault != null) {
      throw new RunFailed(fault);
    }
    return acknowledged;
  }

  /** Throws unless the record is the event that was acknowledged at its offset, and is new. */
  synchronized void check(ConsumerRecord<byte[], byte[]> record) {
    int[] numbers = numbersByOffset.getOrDefault(record.partition(), new int[0]);
    int number = record.offset() < numbers.length ? numbers[(int) record.offset()] : NOBODY;
    if (number == NOBODY || !matches(traffic.generate(number, expected), record)) {
      throw new RunFailed(
          "Offset %d of partition %d does not hold the event that was acknowledged there."
              .formatted(record.offset(), record.partition()));
    }
    numbers[(int) record.offset()] = NOBODY;
    read++;
  }

  synchronized long read() {
    return read;
  }

  /** Throws unless the stream holds just the acknowledged events, each where it was put. */
  void readBack(Connection connection) {
    readBack(connection, false);
  }

  /** In Kafka the end of a transaction takes an offset too. */
  void readBack(Connection connection, boolean transactional) {
    Map<String, Object> settings =
        transactional ? Map.of("isolation.level", "read_committed") : Map.of();
    try (var consumer = connection.consumer(Contender.READER, settings)) {
      List<TopicPartition> partitions =
          IntStream.range(0, traffic.layout().partitions())
              .mapToObj(partition -> new TopicPartition(connection.stream(), partition))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      long stored = ends.values().stream().mapToLong(end -> end).sum();
      if (!transactional && stored != count()) {
        throw new RunFailed("%,d events were sent, and %,d stored.".formatted(count(), stored));
      }
      while (read() < count()
          || partitions.stream()
              .anyMatch(one -> consumer.position(one) < ends.getOrDefault(one, 0L))) {
        var records = consumer.poll(AppendTrial.PATIENCE);
        if (records.isEmpty() && records.nextOffsets().isEmpty()) {
          throw new RunFailed("Some acknowledged events could not be read.");
        }
        records.forEach(this::check);
      }
    }
  }

  private static boolean matches(Event event, ConsumerRecord<byte[], byte[]> record) {
    return event.timestamp() == record.timestamp()
        && Arrays.equals(event.key(), record.key())
        && Arrays.equals(event.copyOfValue(), record.value())
        && Arrays.equals(event.source(), header(record, Event.SOURCE_HEADER))
        && Arrays.equals(event.device(), header(record, Event.DEVICE_HEADER));
  }

  private static byte @Nullable [] header(ConsumerRecord<?, ?> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null ? null : header.value();
  }
}
