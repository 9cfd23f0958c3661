package io.shredlog.acceptance.migration;

import static io.shredlog.acceptance.migration.Market.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.acceptance.migration.Market.Sent;
import io.shredlog.acceptance.migration.Subscriber.Got;
import io.shredlog.acceptance.migration.Subscriber.Habit;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Hundreds of stock consumers cross to the new stream, and none of them can tell. */
class CutoverTest {
  private static final int CONSUMERS = 300;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  @Test
  void threeHundredConsumersAreMovedOneByOneUnderLoadAndRolledBackHalfway() throws Exception {
    List<Subscriber> consumers =
        IntStream.range(0, CONSUMERS).mapToObj(CutoverTest::consumer).toList();
    try (var cluster = Clusters.start();
        var market = new Market(cluster)) {
      var shredlog = cluster.shredlog();
      market.send(3000);
      market.sent();
      shredlog.run("migrate", "readers", STREAM, "--policy", market.policy, "--yes");
      shredlog.run(
          "consumer",
          "apply",
          Folders.write(cluster.scratch().resolve("consumers.yaml"), listOf(consumers)));
      consumers.forEach(c -> c.start(new Connection(cluster.bootstrap(), STREAM), STREAM));
      try {
        shredlog.run(
            "migrate", "run", STREAM, "--policy", market.policy, "--until", "backfill", "--yes");
        awaitAll(consumers, consumer -> consumer.count() > 0);

        moveUnderLoad(cluster, market, consumers.subList(0, CONSUMERS / 2));
        assertThat(shredlog.json("migrate", "rollback", STREAM).get("consumers_moved").asInt())
            .isZero();
        moveUnderLoad(cluster, market, consumers);
        shredlog.run("migrate", "retire", STREAM, "--yes");
        market.send(100);

        List<Sent> sent = market.sent();
        consumers.forEach(Subscriber::wake);
        awaitAll(consumers, consumer -> consumer.count() >= wanted(consumer, sent).size());
      } finally {
        consumers.forEach(Subscriber::stop);
      }
      consumers.forEach(Subscriber::awaitEnd);
      List<Sent> sent = market.sent();
      consumers.forEach(consumer -> check(consumer, sent));
    }
  }

  @Test
  void groupsOnEitherSideOfTheMarkerKeepTheirOffsetsThroughARestartOfTheController()
      throws Exception {
    long marker = 50;
    long end = 100;
    List<Long> positions = List.of(0L, marker - 1, marker, end);
    var partition = new TopicPartition(STREAM, 0);
    try (var cluster = Clusters.start();
        var market = new Market(cluster)) {
      var shredlog = cluster.shredlog();
      var connection = new Connection(cluster.bootstrap(), STREAM);
      LongFunction<Consumer<byte[], byte[]>> groupAt =
          at ->
              connection.consumer(
                  "at-" + at,
                  Map.of(
                      "group.id",
                      "at-" + at,
                      "auto.offset.reset",
                      "none",
                      "enable.auto.commit",
                      false));
      market.send(100);
      market.sent();
      shredlog.run(
          "migrate", "run", STREAM, "--policy", market.policy, "--until", "backfill", "--yes");
      market.send(100);
      market.sent();
      for (long position : positions) {
        try (var group = groupAt.apply(position)) {
          group.commitSync(Map.of(partition, new OffsetAndMetadata(position)));
        }
        shredlog.run("consumer", "set", "at-" + position, "--stream", STREAM, "--reads", "open");
        shredlog.run("migrate", "cutover", STREAM, "--consumer", "at-" + position);
      }

      Server.killTogether(cluster.nodes());
      cluster.restart();
      market.send(2);

      List<Sent> sent = market.sent();
      assertThat(shredlog.json("migrate", "status", STREAM).get("consumers_moved").asInt())
          .isEqualTo(positions.size());
      for (long position : positions) {
        List<Got> wanted =
            sent.stream()
                .filter(event -> event.partition() == 0 && event.offset() >= position)
                .map(event -> new Got(event.offset(), event.value()))
                .toList();
        List<Got> got = new ArrayList<>();
        try (var group = groupAt.apply(position)) {
          group.assign(List.of(partition));
          Time.within(
              PATIENCE,
              () -> {
                group
                    .poll(Duration.ofMillis(100))
                    .forEach(r -> got.add(new Got(r.offset(), new String(r.value(), UTF_8))));
                return got.size() >= wanted.size();
              });
        }
        assertThat(got).isNotEmpty().isEqualTo(wanted);
      }
    }
  }

  private static Subscriber consumer(int n) {
    Habit habit =
        n == 0
            ? Habit.SLEEPY
            : n % 20 == 1 ? Habit.SLOW : n % 20 == 2 ? Habit.RESTLESS : Habit.STEADY;
    List<String> types = n % 3 == 0 ? List.of("order", "refund") : List.of("refund");
    return new Subscriber("app-" + n, n % 7 != 3, types, habit);
  }

  private static String listOf(List<Subscriber> consumers) {
    return consumers.stream()
        .map(
            c ->
                "  - {name: %s, reads: %s, types: %s, start: earliest}\n"
                    .formatted(c.name, c.open ? "open" : "sealed", c.types))
        .collect(Collectors.joining("", "stream: " + STREAM + "\nconsumers:\n", ""));
  }

  private static void moveUnderLoad(LocalCluster cluster, Market market, List<Subscriber> consumers)
      throws InterruptedException {
    var http = new Http(cluster.profile());
    for (Subscriber consumer : consumers) {
      market.send(10);
      http.post("migrate/cutover", Map.of("stream", STREAM, "consumer", consumer.name));
      Thread.sleep(20);
    }
  }

  private static void awaitAll(List<Subscriber> consumers, Predicate<Subscriber> ready) {
    Time.within(PATIENCE, () -> consumers.stream().allMatch(ready));
    assertThat(consumers.stream().filter(ready.negate()).map(c -> c.name)).as("stranded").isEmpty();
  }

  private static List<Sent> wanted(Subscriber consumer, List<Sent> sent) {
    return sent.stream().filter(event -> consumer.types.contains(event.type())).toList();
  }

  /** A sealed reader is served plaintext while it is on the old stream, so that part is ignored. */
  private static void check(Subscriber consumer, List<Sent> sent) {
    UnaryOperator<String> seen = consumer.open ? value -> value : Market::redacted;
    for (int partition = 0; partition < Market.PARTITIONS; partition++) {
      int number = partition;
      List<Got> got = consumer.from(partition);
      assertThat(got.stream().map(g -> new Got(g.offset(), seen.apply(g.value()))).toList())
          .as("%s, partition %d", consumer.name, partition)
          .isEqualTo(
              wanted(consumer, sent).stream()
                  .filter(event -> event.partition() == number)
                  .map(event -> new Got(event.offset(), seen.apply(event.value())))
                  .toList());
      assertThat(got.getLast().value().contains(Market.MARKER)).isEqualTo(consumer.open);
    }
  }
}
