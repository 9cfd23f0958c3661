package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.clients.Latencies;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Producers commit the main job's live events in transactions, as fast as they can. Then all of
 * them are read back. A wrong answer stops the run.
 */
public final class TransactionTrial implements Sender.Listener {
  /** What is sent. Only the time after the warm-up is measured. */
  public record Load(int producers, int events, int partitions, int warmUpSeconds, int seconds) {}

  /** The rate of transactions, the servers' CPU for each, and the times that their commits took. */
  public record Figures(double perSecond, double cpuMicros, double p50Millis, double p99Millis) {}

  private final Contender contender;
  private final Load load;
  private final String stream;
  private final Traffic traffic;
  private final Receipts receipts;
  private final Latencies commits = new Latencies();
  private final AtomicLong numbers = new AtomicLong();
  private volatile boolean stopped;

  public TransactionTrial(Contender contender, Load load, long seed) {
    this.contender = contender;
    this.load = load;
    stream = "transactions-" + seed;
    traffic = new Traffic(seed, 0, AppendTrial.PEOPLE, load.partitions());
    receipts = new Receipts(traffic);
  }

  public Figures run() {
    contender.create(stream, load.partitions());
    var producers = IntStream.range(0, load.producers()).mapToObj(this::connect).toList();
    contender.beforeTransactions();
    List<Background> threads =
        producers.stream().map(one -> Background.start("writer", () -> send(one))).toList();
    Figures figures;
    try {
      figures = measure();
    } finally {
      stopped = true;
      threads.forEach(Background::await);
      producers.forEach(KafkaProducer::close);
    }
    receipts.readBack(new Connection(contender.bootstrap(), stream), true);
    return figures;
  }

  private KafkaProducer<byte[], byte[]> connect(int number) {
    var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", contender.bootstrap(), "transactional.id", "job-" + number),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer.initTransactions();
    return producer;
  }

  private Figures measure() {
    Time.sleep(Duration.ofSeconds(load.warmUpSeconds()));
    long cpuBefore = contender.cpuNanos();
    long began = Time.now();
    long before = receipts.count();
    commits.start();
    Time.sleep(Duration.ofSeconds(load.seconds()));
    double count = (double) (receipts.count() - before) / load.events();
    if (commits.count() == 0) {
      throw new RunFailed("No transaction was committed in the measured time.");
    }
    return new Figures(
        count * 1e9 / (Time.now() - began),
        (contender.cpuNanos() - cpuBefore) / 1e3 / count,
        commits.percentileMillis(50),
        commits.percentileMillis(99));
  }

  /** The client sends most events only at the commit, so its time includes theirs. */
  private void send(KafkaProducer<byte[], byte[]> producer) {
    var sender = new JavaSender(producer, stream, this);
    var event = new Event();
    while (!stopped) {
      producer.beginTransaction();
      for (int i = 0; i < load.events(); i++) {
        sender.send(traffic.generate(numbers.getAndIncrement(), event));
      }
      long asked = Time.now();
      producer.commitTransaction();
      commits.record(asked, 1);
    }
  }

  @Override
  public void acknowledged(long number, int partition, long offset) {
    receipts.acknowledged(number, partition, offset);
  }

  @Override
  public void failed(long number, String reason) {
    receipts.fail("Event %d was not written: %s".formatted(number, reason));
  }
}
