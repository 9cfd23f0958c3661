package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Clients write and read back, in the largest batches, about as much as a node has memory. */
class ResidentMemoryTest {
  private static final String STREAM = "scans";
  private static final int MEMORY_MB = 1024;
  private static final int CLIENTS = 4;
  private static final int EVENTS_EACH = 15 * 14;
  private static final int EVENT_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 15 << 20;
  private static final String POLICY =
      "entities: {scan: {clear: [$.by], people: [{id: $.by, owns: [$.image]}]}}";

  private final AtomicLong peakBytes = new AtomicLong();

  @Test
  void aNodeStaysWithinAboutItsMemory() throws IOException {
    try (var cluster = Clusters.start()) {
      Clusters.restartWithMemory(cluster, MEMORY_MB);
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      cluster
          .shredlog()
          .run("stream", "create", STREAM, "--partitions", CLIENTS, "--policy", policy);
      cluster.shredlog().run("consumer", "set", "reader", "--stream", STREAM, "--reads", "open");
      var connection = new Connection(cluster.bootstrap(), STREAM);

      List<Background> clients =
          IntStream.range(0, CLIENTS)
              .mapToObj(n -> Background.start("client", () -> writeAndRead(connection, n)))
              .toList();
      boolean finished =
          Time.within(
              Duration.ofMinutes(4),
              () -> {
                for (Server node : cluster.nodes()) {
                  peakBytes.accumulateAndGet(node.residentBytes(), Math::max);
                }
                return clients.stream().allMatch(Background::finished);
              });

      assertThat(finished).isTrue();
      assertThat(peakBytes.get() >> 20).isBetween(1L, MEMORY_MB * 5L / 4);
    }
  }

  private static void writeAndRead(Connection connection, int partition) {
    byte[] noise = new byte[EVENT_BYTES / 4 * 3];
    new Random(partition).nextBytes(noise);
    byte[] value =
        "{\"by\":%d,\"image\":\"%s\"}"
            .formatted(partition, Base64.getEncoder().encodeToString(noise))
            .getBytes(UTF_8);
    try (var producer =
        connection.producer(
            Map.of(
                "compression.type",
                "none",
                "batch.size",
                BATCH_BYTES,
                "max.request.size",
                BATCH_BYTES,
                "buffer.memory",
                3 * BATCH_BYTES,
                "request.timeout.ms",
                60_000,
                "linger.ms",
                1000))) {
      for (int n = 0; n < EVENTS_EACH; n++) {
        var _ = producer.send(new ProducerRecord<>(STREAM, partition, null, value));
      }
    }
    var own = new TopicPartition(STREAM, partition);
    try (var consumer =
        connection.consumer("reader", Map.of("max.partition.fetch.bytes", BATCH_BYTES))) {
      consumer.assign(List.of(own));
      consumer.seek(own, 0);
      while (consumer.position(own) < EVENTS_EACH) {
        consumer
            .poll(Duration.ofMillis(100))
            .forEach(event -> assertThat(event.value()).isEqualTo(value));
      }
    }
  }
}
