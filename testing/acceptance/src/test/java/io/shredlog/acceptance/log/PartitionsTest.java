package io.shredlog.acceptance.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tools.jackson.databind.JsonNode;

/** Stalls, damage and greedy clients, with real processes and the Java client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PartitionsTest {
  private static final String POLICY =
      """
      type: $.type
      entities:
        order: {clear: [key, $.type, $.buyer], people: [{id: $.buyer, owns: [$.note]}]}
        refund: {clear: [key, $.type, $.buyer], people: [{id: $.buyer, owns: [$.note]}]}
      """;

  private final LocalCluster cluster = Clusters.start();

  @AfterAll
  void stop() {
    cluster.close();
  }

  private static String event(String type, int number, String note) {
    return "{\"type\":\"%s\",\"buyer\":%d,\"note\":\"%s\"}".formatted(type, number % 1000, note);
  }

  /** The same two kilobytes for the same number, which compress to half at best. */
  private static String bulky(int number) {
    byte[] noise = new byte[1000];
    new Random(number).nextBytes(noise);
    return event("order", number, HexFormat.of().formatHex(noise));
  }

  private Path policy() throws IOException {
    return Files.writeString(cluster.scratch().resolve("policy.yaml"), POLICY);
  }

  private KafkaProducer<String, String> producer() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            cluster.bootstrap(),
            "compression.type",
            "zstd",
            "max.request.size",
            64 << 20,
            "buffer.memory",
            64L << 20),
        new StringSerializer(),
        new StringSerializer());
  }

  private void append(String stream, int partition, List<String> values) throws Exception {
    try (var producer = producer()) {
      List<Future<?>> sent = new ArrayList<>();
      values.forEach(
          value -> sent.add(producer.send(new ProducerRecord<>(stream, partition, null, value))));
      for (Future<?> one : sent) {
        one.get();
      }
    }
  }

  private KafkaConsumer<String, String> consumer(String name, TopicPartition... partitions) {
    var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                cluster.bootstrap(),
                "client.id",
                name,
                "auto.offset.reset",
                "none"),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(partitions));
    List.of(partitions).forEach(partition -> consumer.seek(partition, 0));
    return consumer;
  }

  private static void await(String what, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plusSeconds(120);
    while (!condition.call()) {
      assertThat(Instant.now()).as(what).isBefore(deadline);
      Thread.sleep(5);
    }
  }

  private static boolean poll(KafkaConsumer<String, String> consumer, List<String> into) {
    consumer.poll(Duration.ofMillis(200)).forEach(record -> into.add(record.value()));
    return true;
  }

  private List<String> stalls() {
    return cluster
        .shredlog()
        .json("alarms")
        .valueStream()
        .filter(alarm -> alarm.path("kind").asString().equals("consumer-stalled"))
        .map(
            alarm -> alarm.path("consumer").asString() + " " + alarm.path("entity_type").asString())
        .toList();
  }

  @Test
  void aRareTypeThatOneConsumerIsNotTakingIsReportedThoughItsOtherPartitionMoves()
      throws Exception {
    var busy = new TopicPartition("shop", 0);
    var paused = new TopicPartition("shop", 1);
    cluster.shredlog().run("stream", "create", "shop", "--partitions", 2, "--plaintext");
    cluster
        .shredlog()
        .run("migrate", "run", "shop", "--policy", policy(), "--yes", "--until", "writers");
    cluster
        .shredlog()
        .run(
            "consumer",
            "set",
            "refunds",
            "--stream",
            "shop",
            "--reads",
            "open",
            "--start",
            "earliest",
            "--types",
            "refund",
            "--max-stall",
            "5s");
    List<String> orders = IntStream.range(0, 20_000).mapToObj(n -> event("order", n, "n")).toList();
    List<String> got = new ArrayList<>();
    try (var consumer = consumer("refunds", busy, paused)) {
      append("shop", 1, orders);
      await(
          "the position passes unwanted events",
          () -> poll(consumer, got) && consumer.position(paused) == 20_000);
      assertThat(got).isEmpty();

      consumer.pause(List.of(paused));
      Thread.sleep(1000); // The fetch that was under way ends.
      append("shop", 1, orders);
      append("shop", 1, List.of(event("refund", 1, "rare")));
      await(
          "an alarm",
          () -> {
            append("shop", 0, List.of(event("refund", 2, "common")));
            return poll(consumer, got) && !stalls().isEmpty();
          });
      assertThat(stalls()).containsExactly("refunds refund");
      JsonNode lag = cluster.shredlog().json("consumer", "lag", "refunds", "--stream", "shop");
      assertThat(lag.at("/consumers/0/types/0/waiting").asLong()).isPositive();

      consumer.resume(List.of(paused));
      await("it clears", () -> poll(consumer, got) && stalls().isEmpty());
      assertThat(got).containsOnlyOnce(event("refund", 1, "rare"));
    }
  }

  @Test
  void everyReplicaMendsItsOwnDamageWhileEventsFlow() throws Exception {
    cluster.shredlog().run("stream", "create", "bulk", "--policy", policy());
    append("bulk", 0, IntStream.range(0, 40_000).mapToObj(PartitionsTest::bulky).toList());
    List<Path> files = new ArrayList<>();
    for (Server node : cluster.nodes()) {
      await("a full file", () -> fullFile(node) != null);
      files.add(fullFile(node));
    }
    List<Long> before = new ArrayList<>();
    for (int n = 0; n < files.size(); n++) {
      before.add(eightBytes(files.get(n), n, true));
    }

    append("bulk", 0, IntStream.range(40_000, 45_000).mapToObj(PartitionsTest::bulky).toList());
    List<String> got = new ArrayList<>();
    try (var consumer = consumer("reader", new TopicPartition("bulk", 0))) {
      await("everything is read", () -> poll(consumer, got) && got.size() >= 45_000);
    }
    assertThat(got).hasSize(45_000);
    IntStream.range(0, 45_000).forEach(n -> assertThat(got.get(n)).isEqualTo(bulky(n)));
    for (int n = 0; n < files.size(); n++) {
      int replica = n;
      await(
          "the file is mended",
          () -> eightBytes(files.get(replica), replica, false) == before.get(replica));
    }
  }

  /** The one segment that is large enough to have been closed. */
  private static Path fullFile(Server node) throws IOException {
    try (var paths =
        Files.find(
            node.folder().resolve("groups"),
            3,
            (path, file) -> path.toString().endsWith(".log") && file.size() >= 32 << 20)) {
      return paths.findAny().orElse(null);
    }
  }

  /** Reads some bytes, at another place on each replica, and perhaps damages them. */
  private static long eightBytes(Path path, int replica, boolean damage) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), damage ? "rw" : "r")) {
      long position = (replica + 1) * 5_000_000L;
      file.seek(position);
      long bytes = file.readLong();
      if (damage) {
        file.seek(position);
        file.writeLong(~bytes);
      }
      return bytes;
    }
  }

  @Test
  void eventsOfManyMegabytesThatCompressToLittleAreTakenAndServed() throws Exception {
    cluster.shredlog().run("stream", "create", "huge", "--policy", policy());
    String huge = event("order", 1, "n").replace("{", "{" + " ".repeat(30 << 20));
    List<KafkaProducer<String, String>> producers = new ArrayList<>();
    List<Future<?>> sent = new ArrayList<>();
    try {
      List<Server> nodes = cluster.nodes();
      for (int n = 0; n < 8; n++) {
        producers.add(producer());
        for (int each = 0; each < 5; each++) {
          sent.add(producers.getLast().send(new ProducerRecord<>("huge", huge)));
        }
      }
      for (Future<?> one : sent) {
        one.get();
      }
      assertThat(nodes).allMatch(node -> node.process().isPresent());
    } finally {
      producers.forEach(KafkaProducer::close);
    }
    try (var consumer = consumer("reader", new TopicPartition("huge", 0))) {
      List<String> got = new ArrayList<>();
      await("one is read back", () -> poll(consumer, got) && !got.isEmpty());
      assertThat(got.getFirst().equals(huge)).isTrue();
    }
  }
}
