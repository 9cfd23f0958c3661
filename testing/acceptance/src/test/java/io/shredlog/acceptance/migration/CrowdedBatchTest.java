package io.shredlog.acceptance.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** One batch with nearly as many events as a batch may have, on nodes with a small heap. */
class CrowdedBatchTest {
  private static final String STREAM = "crowd";
  private static final int EVENTS = 800_000;
  private static final int PEOPLE = 1000;
  private static final int ERASED = 7;
  private static final String POLICY =
      """
      type: $.t
      entities:
        a:
          clear: [$.t, $.u]
          people: [{id: $.u, owns: [$.s]}]
      """;

  private static String value(long n, String secret) {
    return "{\"t\":\"a\",\"u\":" + n % PEOPLE + ",\"s\":" + secret + "}";
  }

  @Test
  void everyReaderOfItLeavesTheNodesRunning() throws IOException {
    try (var cluster = Clusters.start()) {
      Shredlog shredlog = cluster.shredlog();
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      shredlog.run("stream", "create", STREAM, "--partitions", 1, "--plaintext");
      var connection = new Connection(cluster.bootstrap(), STREAM);
      appendOneBatch(connection);
      Clusters.restartWithMemory(cluster, 512);

      assertThat(shredlog.json("policy", "check", STREAM, "--policy", policy).get("events").asInt())
          .isEqualTo(EVENTS);
      shredlog.run("migrate", "run", STREAM, "--policy", policy, "--until", "writers", "--yes");
      shredlog.run("erase", ERASED, "--yes", "--timeout", 120);
      assertThat(shredlog.json("person", "export", 8).get("events")).hasSize(EVENTS / PEOPLE);
      shredlog.run("backup", "create", cluster.scratch().resolve("backup"));
      shredlog.run("migrate", "run", STREAM, "--policy", policy, "--yes");

      shredlog.run("consumer", "set", "reader", "--stream", STREAM, "--reads", "open");
      assertReadsWhole(connection);
      cluster.nodes().forEach(Server::running);
    }
  }

  private static void appendOneBatch(Connection connection) {
    Map<String, Object> settings =
        Map.of("batch.size", 48 << 20, "buffer.memory", 48 << 20, "linger.ms", 600_000);
    try (var producer = connection.producer(settings)) {
      for (int n = 0; n < EVENTS; n++) {
        var _ =
            producer.send(new ProducerRecord<>(STREAM, 0, 1L, null, value(n, "1").getBytes(UTF_8)));
      }
      producer.flush();
      assertThat(producer.metrics().entrySet())
          .filteredOn(metric -> metric.getKey().name().equals("records-per-request-avg"))
          .singleElement()
          .satisfies(metric -> assertThat(metric.getValue().metricValue()).isEqualTo(1.0 * EVENTS));
    }
  }

  private static void assertReadsWhole(Connection connection) {
    var partition = new TopicPartition(STREAM, 0);
    long[] next = {0};
    try (var consumer = connection.consumer("reader", Map.of())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      Time.within(
          Duration.ofMinutes(2),
          () -> {
            for (var event : consumer.poll(Duration.ofMillis(50))) {
              long n = next[0]++;
              assertThat(event.offset() + " " + new String(event.value(), UTF_8))
                  .isEqualTo(n + " " + value(n, n % PEOPLE == ERASED ? "null" : "1"));
            }
            return next[0] >= EVENTS;
          });
    }
    assertThat(next[0]).isEqualTo(EVENTS);
  }
}
