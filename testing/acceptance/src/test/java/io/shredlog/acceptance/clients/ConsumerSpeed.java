package io.shredlog.acceptance.clients;

import io.shredlog.benchmark.clients.Latencies;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Meter;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Prints how long a consumer on default settings waits for an event, alone and beside 300 others.
 * Its argument is the launcher of the build to time.
 */
public final class ConsumerSpeed {
  private static final String TOPIC = "orders";
  private static final int PARTITIONS = 24;
  private static final int EVENTS_A_SECOND = 5_000;
  private static final int CROWD = 300;
  private static final Duration SPELL = Duration.ofSeconds(6);
  private static final String[] PATIENT = {"fetch.min.bytes=262144", "fetch.max.wait.ms=200"};

  private final LocalCluster cluster;
  private final Http http;

  private ConsumerSpeed(LocalCluster cluster) {
    this.cluster = cluster;
    this.http = new Http(cluster.profile());
  }

  public static void main(String[] args) {
    var done = new AtomicBoolean();
    try (LocalCluster cluster = LocalCluster.start(Path.of(args[0]), List.of())) {
      Path policy = Orders.policyIn(cluster.scratch());
      cluster
          .shredlog()
          .run("stream", "create", TOPIC, "--partitions", PARTITIONS, "--policy", policy);
      var speed = new ConsumerSpeed(cluster);
      Background writer = Background.start("writer", () -> speed.write(done));
      speed.measure("warming up", "order", CROWD, PATIENT);
      speed.measure("every order, alone", "order", 0);
      speed.measure("every order, beside a patient crowd", "order", CROWD, PATIENT);
      speed.measure("rare refunds, beside a default crowd", "refund", CROWD);
      speed.measure("no events, beside a patient crowd", null, CROWD, PATIENT);
      done.set(true);
      writer.await();
    }
  }

  /** Each event's key is the moment when it was due. One in 500 is a refund. */
  private void write(AtomicBoolean done) {
    var random = new Random(1);
    try (var producer = Account.on(cluster, "writer").producer()) {
      for (long due = Time.now(); !done.get(); due += 1_000_000_000 / EVENTS_A_SECOND) {
        Time.sleepUntil(due);
        String value =
            random.nextInt(500) == 0
                ? Orders.refund("writer", 0)
                : Orders.order("writer", 0, "buyer-" + random.nextInt(10_000));
        producer.send(new ProducerRecord<>(TOPIC, Long.toString(due), value));
      }
    }
  }

  private void measure(String what, String type, int others, String... theirSettings) {
    var done = new AtomicBoolean();
    var own = new Latencies();
    var theirs = new Latencies();
    List<Background> readers = new ArrayList<>();
    if (type != null) {
      http.post(
          "consumer/set",
          Map.of(
              "name",
              "scoring",
              "stream",
              TOPIC,
              "reads",
              "open",
              "types",
              List.of(type),
              "start",
              "earliest"));
      readers.add(Background.start("scoring", () -> read("scoring", own, done)));
    }
    for (int other = 0; other < others; other++) {
      String name = "other-" + other;
      readers.add(Background.start(name, () -> read(name, theirs, done, theirSettings)));
    }
    Time.sleep(SPELL);
    try (var meter = new Meter(cluster.nodes())) {
      List.of(own, theirs).forEach(Latencies::start);
      Time.sleep(SPELL);
      List.of(own, theirs).forEach(Latencies::stop);
      System.out.printf(
          "%-37s p50 %4.0f ms, p99 %4.0f ms; the crowd %4.0f and %4.0f ms; nodes %.2f cores%n",
          what,
          own.percentileMillis(50),
          own.percentileMillis(99),
          theirs.percentileMillis(50),
          theirs.percentileMillis(99),
          meter.read().cpuSeconds() / SPELL.toSeconds());
    }
    done.set(true);
    readers.forEach(Background::await);
  }

  private void read(String name, Latencies lag, AtomicBoolean done, String... settings) {
    var consumer = Account.on(cluster, name).consumer(settings);
    consumer.assign(
        IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(TOPIC, p)).toList());
    consumer.seekToEnd(List.of());
    while (!done.get()) {
      var events = consumer.poll(Duration.ofMillis(250));
      for (TopicPartition partition : events.partitions()) {
        // Timing one event of each answer leaves the cores to the nodes.
        var some = events.records(partition);
        lag.record(Long.parseLong(some.get(some.size() / 2).key()), some.size());
      }
    }
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
