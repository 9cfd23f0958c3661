package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Where each event's acknowledgement put it, to check what is then read there. Thread-safe. */
final class Receipts {
  private static final int NOBODY = -1;
  private static final int READERS = 4;
  private static final String UNREAD = "Some acknowledged events could not be read.";
  private static final ThreadLocal<Event> EXPECTED = ThreadLocal.withInitial(Event::new);

  private final Traffic traffic;
  private final Map<Integer, int[]> numbersByOffset = new HashMap<>();
  private final LongAdder read = new LongAdder();
  private long acknowledged;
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
  void check(ConsumerRecord<byte[], byte[]> record) {
    int number = numberAt(record.partition(), record.offset());
    if (number == NOBODY
        || !matches(traffic.generate(number, EXPECTED.get()), record)
        || !claim(record.partition(), record.offset())) {
      throw new RunFailed(
          "Offset %d of partition %d does not hold the event that was acknowledged there."
              .formatted(record.offset(), record.partition()));
    }
    read.increment();
  }

  private synchronized int numberAt(int partition, long offset) {
    int[] numbers = numbersByOffset.getOrDefault(partition, new int[0]);
    return offset < numbers.length ? numbers[(int) offset] : NOBODY;
  }

  /** Uses a receipt up, and gives whether it was still there. */
  private synchronized boolean claim(int partition, long offset) {
    boolean unused = numberAt(partition, offset) != NOBODY;
    Objects.requireNonNull(numbersByOffset.get(partition))[(int) offset] = NOBODY;
    return unused;
  }

  long read() {
    return read.sum();
  }

  /** Throws unless the stream holds just the acknowledged events, each where it was put. */
  void readBack(Connection connection) {
    readBack(connection, false);
  }

  /** In Kafka the end of a transaction takes an offset too. */
  void readBack(Connection connection, boolean transactional) {
    Map<String, Object> settings =
        transactional ? Map.of("isolation.level", "read_committed") : Map.of();
    var offsets = new LongAdder();
    int partitions = traffic.layout().partitions();
    int lanes = Math.min(partitions, READERS);
    List<Background> readers =
        IntStream.range(0, lanes)
            .mapToObj(
                lane ->
                    IntStream.iterate(lane, each -> each < partitions, each -> each + lanes)
                        .mapToObj(partition -> new TopicPartition(connection.stream(), partition))
                        .toList())
            .map(
                share ->
                    Background.start(
                        "read-back", () -> offsets.add(checkAll(connection, settings, share))))
            .toList();
    readers.forEach(Background::await);
    if (!transactional && offsets.sum() != count()) {
      throw new RunFailed(
          "%,d events were sent, and %,d stored.".formatted(count(), offsets.sum()));
    } else if (read() != count()) {
      throw new RunFailed(UNREAD);
    }
  }

  /** Gives how many offsets the partitions have. */
  private long checkAll(
      Connection connection, Map<String, Object> settings, List<TopicPartition> partitions) {
    try (var consumer = connection.consumer(Contender.READER, settings)) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      while (partitions.stream()
          .anyMatch(one -> consumer.position(one) < ends.getOrDefault(one, 0L))) {
        var records = consumer.poll(AppendTrial.PATIENCE);
        if (records.isEmpty() && records.nextOffsets().isEmpty()) {
          throw new RunFailed(UNREAD);
        }
        records.forEach(this::check);
      }
      return ends.values().stream().mapToLong(end -> end).sum();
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
