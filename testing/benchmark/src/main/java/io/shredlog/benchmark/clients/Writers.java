package io.shredlog.benchmark.clients;

import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Stock producers that send a range of events, each no earlier than it is due. One producer writes
 * each partition, in order, so every acknowledgement must name the offset that the layout predicts.
 */
public final class Writers implements AutoCloseable {
  private static final Map<String, Object> BULK = Map.of("linger.ms", 50, "batch.size", 1 << 17);
  // Five requests are in flight, so the size of a batch sets how slow an append may get before the
  // producer can no longer keep its rate.
  private static final Map<String, Object> LIVE = Map.of("linger.ms", 5, "batch.size", 1 << 18);
  // Waking for every event would cost more than sending it. The wait counts in its latency.
  private static final long OVERSLEEP_NANOS = 250_000;
  private static final long BATCHES_A_PARTITION = 8;

  private final Connection connection;
  private final Truth truth;
  private final Layout layout;
  private final int[] partitions;
  private final IntConsumer onAcknowledged;
  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final List<Background> senders = new ArrayList<>();
  private final AtomicLongArray sentEnds;
  private final AtomicLongArray acknowledgedEnds;
  private final LongAccumulator latestAcknowledgedDue = new LongAccumulator(Math::max, 0);
  private final LongAccumulator longestDelay = new LongAccumulator(Math::max, 0);
  private final Latencies latencies = new Latencies();
  private final Latencies handovers = new Latencies();
  private volatile long endNumber;
  private volatile boolean closed;

  private Writers(
      Connection connection,
      Truth truth,
      int[] partitions,
      long firstNumber,
      long endNumber,
      IntConsumer onAcknowledged) {
    this.onAcknowledged = onAcknowledged;
    this.connection = connection;
    this.truth = truth;
    this.partitions = partitions;
    this.layout = truth.traffic().layout();
    this.sentEnds = new AtomicLongArray(layout.endsBefore(firstNumber));
    this.acknowledgedEnds = new AtomicLongArray(layout.endsBefore(firstNumber));
    this.endNumber = endNumber;
  }

  /** Starts sending these partitions' history, as fast as the cluster takes it. */
  public static Writers history(
      Connection connection, Truth truth, int[] partitions, int producers) {
    var writers =
        new Writers(connection, truth, partitions, 0, truth.traffic().historyEvents(), _ -> {});
    writers.connect(producers, BULK);
    return writers.startFrom(0);
  }

  /** Starts the timetable and the live load, which goes on until {@link #stopSending}. */
  public static Writers live(Connection connection, Truth truth, int[] partitions, int producers) {
    return live(connection, truth, partitions, producers, Map.of(), _ -> {});
  }

  /**
   * The same with further producer settings, telling a listener each acknowledgement's partition.
   */
  public static Writers live(
      Connection connection,
      Truth truth,
      int[] partitions,
      int producers,
      Map<String, Object> settings,
      IntConsumer onAcknowledged) {
    long first = truth.traffic().historyEvents();
    var writers = new Writers(connection, truth, partitions, first, Long.MAX_VALUE, onAcknowledged);
    var config = new HashMap<>(LIVE);
    config.putAll(settings);
    writers.connect(producers, config);
    truth.timetable().start();
    return writers.startFrom(first);
  }

  private void connect(int count, Map<String, Object> config) {
    var sized = new HashMap<>(config);
    long batches = BATCHES_A_PARTITION * Math.ceilDiv(partitions.length, count);
    sized.put(
        "buffer.memory", Math.max(32 << 20, batches * (int) config.getOrDefault("batch.size", 0)));
    for (int i = 0; i < Math.min(count, partitions.length); i++) {
      producers.add(connection.producer(sized));
    }
  }

  private Writers startFrom(long firstNumber) {
    IntStream.range(0, producers.size())
        .forEach(lane -> senders.add(Background.start("writer", () -> send(lane, firstNumber))));
    return this;
  }

  private void send(int lane, long firstNumber) {
    var producer = producers.get(lane);
    var event = new Event();
    var numbers =
        layout
            .numbersIn(lane(partitions, lane, producers.size()).toArray(), firstNumber)
            .iterator();
    for (long number = numbers.nextLong(); number < endNumber; number = numbers.nextLong()) {
      int partition = layout.partition(number);
      long due = truth.timetable().due(number);
      long offset = layout.offset(number);
      var record = record(connection.stream(), partition, truth.traffic().generate(number, event));
      truth.recent().keep(event);
      if (due > Time.now()) {
        Time.sleepUntil(due + OVERSLEEP_NANOS);
      }
      handovers.record(due, 1);
      sentEnds.set(partition, offset + 1);
      producer.send(record, (answer, error) -> answered(partition, offset, due, answer, error));
    }
  }

  /** One of several clients' share of these partitions. Neighbours stay together. */
  static IntStream lane(int[] partitions, int lane, int lanes) {
    return Arrays.stream(
        partitions, lane * partitions.length / lanes, (lane + 1) * partitions.length / lanes);
  }

  /** The event as a producer sends it. With no partition, the producer chooses by the key. */
  public static ProducerRecord<byte[], byte[]> record(
      String stream, @Nullable Integer partition, Event event) {
    var record =
        new ProducerRecord<>(
            stream, partition, event.timestamp(), event.key(), event.copyOfValue());
    record.headers().add(Event.SOURCE_HEADER, event.source());
    if (event.device() != null) {
      record.headers().add(Event.DEVICE_HEADER, event.device());
    }
    return record;
  }

  private void answered(
      int partition, long offset, long due, RecordMetadata answer, @Nullable Exception error) {
    if (truth.transcript().isOn()) {
      truth
          .transcript()
          .add("append", partition, offset, due / 1_000, error == null ? answer.offset() : error);
    }
    if (error == null && answer.offset() == offset) {
      longestDelay.accumulate(Time.now() - due);
      acknowledgedEnds.set(partition, offset + 1);
      latestAcknowledgedDue.accumulate(due);
      latencies.record(due, 1);
      onAcknowledged.accept(partition);
    } else if (!closed) {
      truth
          .violations()
          .add(
              Rule.ONCE_AND_IN_ORDER,
              "partition %d: the append that belongs at offset %d was answered with %s"
                  .formatted(partition, offset, error == null ? answer.offset() : error));
    }
  }

  public Latencies latencies() {
    return latencies;
  }

  /** How late events were given to their producers, which a full buffer delays too. */
  public Latencies handovers() {
    return handovers;
  }

  /** Each partition's offset after its last acknowledged event. */
  public long[] acknowledgedEnds() {
    return IntStream.range(0, layout.partitions()).mapToLong(acknowledgedEnds::get).toArray();
  }

  /** The longest time, in nanoseconds, from an append falling due to its acknowledgement. */
  public long longestDelaySinceLastAsked() {
    return longestDelay.getThenReset();
  }

  /** When the newest acknowledged event was due. */
  public long latestAcknowledgedDue() {
    return latestAcknowledgedDue.get();
  }

  /** When the oldest event that has yet to be acknowledged, or even sent, was due. */
  public long oldestUnacknowledgedDue() {
    return IntStream.of(partitions)
        .mapToLong(p -> truth.timetable().due(layout.number(p, acknowledgedEnds.get(p))))
        .min()
        .orElseThrow();
  }

  /** Has producers print each retry's time, partition and error. Call it before any is made. */
  public static void printRetries() {
    String logger = "org.slf4j.simpleLogger.";
    System.setProperty(logger + "log.org.apache.kafka.clients.producer.internals.Sender", "warn");
    System.setProperty(logger + "showDateTime", "true");
    System.setProperty(logger + "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.setProperty(logger + "showThreadName", "false");
    System.setProperty(logger + "showLogName", "false");
  }

  /** How many records the clients had to send again, after a refusal or a time-out. */
  public long retries() {
    return producers.stream()
        .flatMap(producer -> producer.metrics().values().stream())
        .filter(metric -> metric.metricName().group().equals("producer-metrics"))
        .filter(metric -> metric.metricName().name().equals("record-retry-total"))
        .mapToLong(metric -> ((Number) metric.metricValue()).longValue())
        .sum();
  }

  public void stopSending() {
    endNumber = 0;
  }

  /** Waits until all is sent and acknowledged. False if that stalls for as long as the patience. */
  public boolean drain(Duration patience) {
    return Time.whileProgressing(
        patience, () -> Arrays.stream(acknowledgedEnds()).sum(), this::drained);
  }

  private boolean drained() {
    return senders.stream().allMatch(Background::finished)
        && IntStream.of(partitions)
            .allMatch(partition -> acknowledgedEnds.get(partition) == sentEnds.get(partition));
  }

  @Override
  public void close() {
    closed = true;
    senders.forEach(Background::close);
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
