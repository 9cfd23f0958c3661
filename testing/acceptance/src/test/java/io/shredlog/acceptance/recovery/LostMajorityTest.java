package io.shredlog.acceptance.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Two of a group's three disks are lost, with real processes and the Java client. */
class LostMajorityTest {
  private static final String STREAM = "prices";
  private static final int PARTITIONS = 10;
  private static final int EVENTS = 20_000;
  private static final List<String> LOST = List.of("node-4", "node-5");
  private static final Duration PATIENCE = Duration.ofSeconds(120);

  @Test
  void partitionWaitsForItsOperatorAndThenGoesOnFromTheSurvivor() {
    try (LocalCluster cluster = Clusters.start("--nodes", "5")) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", STREAM, "--partitions", PARTITIONS, "--no-personal-data");
      int partition =
          IntStream.range(0, PARTITIONS)
              .filter(p -> replicas(shredlog, p, "node").containsAll(LOST))
              .findFirst()
              .orElseThrow();
      var connection = new Connection(cluster.bootstrap(), STREAM);
      assertThat(recover(shredlog, partition, "--yes").text()).contains("needs no recovery");

      try (var producer = connection.producer(Map.of())) {
        send(producer, partition, 0);
        producer.flush();
        assertThat(
                Time.within(
                    PATIENCE,
                    () ->
                        replicas(shredlog, partition, "last_index").stream().distinct().count()
                            == 1))
            .isTrue();
        List<Server> lost =
            cluster.nodes().stream().filter(node -> LOST.contains(node.name())).toList();
        Server.killTogether(lost);
        lost.forEach(node -> Folders.delete(node.folder()));

        send(producer, partition, EVENTS);
        assertThat(
                Time.within(
                    PATIENCE, () -> !replicas(shredlog, partition, "has_leader").contains("true")))
            .isTrue();

        assertThat(recover(shredlog, partition, "--json").text()).contains("--yes");
        assertThat(recover(shredlog, partition, "--yes").exitCode()).isZero();
      }

      assertThat(read(connection, partition))
          .isEqualTo(IntStream.range(0, 2 * EVENTS).mapToObj(String::valueOf).toList());
    }
  }

  @Test
  void appendsGoOnWhileTheControllerIsLostAndRecovered() throws Exception {
    try (LocalCluster cluster = Clusters.start("--nodes", "5")) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", STREAM, "--partitions", PARTITIONS, "--no-personal-data");
      int partition =
          IntStream.range(0, PARTITIONS)
              .filter(p -> replicas(shredlog, p, "node").containsAll(List.of("node-4", "node-5")))
              .findFirst()
              .orElseThrow();
      var connection = new Connection(cluster.bootstrap(), STREAM);
      assertThat(shredlog.attempt("cluster", "recover", "--yes").text()).contains("no recovery");

      try (var producer = connection.producer(Map.of())) {
        send(producer, partition, 0);
        Server.killTogether(cluster.nodes().subList(1, 3));
        producer.flush();
        assertThat(
                shredlog
                    .attempt("stream", "create", "later", "--partitions", 1, "--no-personal-data")
                    .exitCode())
            .isNotZero();

        var sending = CompletableFuture.runAsync(() -> send(producer, partition, EVENTS));
        shredlog.run("cluster", "recover", "--yes");
        sending.get();
      }

      shredlog.run("stream", "create", "later", "--partitions", 1, "--no-personal-data");
      assertThat(shredlog.json("stream", "list").findValuesAsString("name"))
          .contains(STREAM, "later");
      assertThat(shredlog.json("audit", "list").findValuesAsString("operation"))
          .containsSubsequence("cluster recover", "cluster recover", "stream create");
      assertThat(read(connection, partition))
          .isEqualTo(IntStream.range(0, 2 * EVENTS).mapToObj(String::valueOf).toList());
    }
  }

  @Test
  void aSecureClusterThatHasLostTheControllerAndTheLedgerTogetherIsRecovered() {
    try (LocalCluster cluster = Clusters.start("--secure")) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("user", "add", "ada");
      Server.killTogether(
          Stream.of(cluster.nodes().subList(1, 3), cluster.keepers().subList(2, 4))
              .flatMap(List::stream)
              .toList());
      Time.sleep(Duration.ofSeconds(8));
      assertThat(shredlog.attempt("user", "list").text()).contains("out of touch");
      // Only the keepers can say that this administrator has not been removed.
      List<Server> left = cluster.keepers().subList(0, 2);
      left.forEach(Server::freeze);
      Time.sleep(Duration.ofSeconds(7));
      assertThat(shredlog.attempt("node", "vouch", "--all").text()).contains("Half of the keepers");
      left.forEach(Server::thaw);

      shredlog.run("cluster", "recover", "--yes");
      assertThat(
              Time.within(
                  PATIENCE, () -> shredlog.attempt("keeper", "recover", "--yes").exitCode() == 0))
          .isTrue();

      assertThat(
              Time.within(PATIENCE, () -> shredlog.attempt("user", "list").text().contains("ada")))
          .isTrue();
    }
  }

  private static Shredlog.Result recover(Shredlog shredlog, int partition, String option) {
    return shredlog.attempt("partition", "recover", STREAM, "--partition", partition, option);
  }

  private static List<String> replicas(Shredlog shredlog, int partition, String field) {
    JsonNode survey = shredlog.json("partition", "show", STREAM, "--partition", partition);
    return survey.get("replicas").valueStream().map(view -> view.path(field).asString("")).toList();
  }

  private static void send(Producer<byte[], byte[]> producer, int partition, int first) {
    for (int i = first; i < first + EVENTS; i++) {
      producer.send(
          new ProducerRecord<>(STREAM, partition, null, String.valueOf(i).getBytes(UTF_8)));
    }
  }

  private static List<String> read(Connection connection, int partition) {
    var values = new ArrayList<String>();
    var place = new TopicPartition(STREAM, partition);
    try (var consumer = connection.consumer("checker", Map.of())) {
      consumer.assign(List.of(place));
      consumer.seek(place, 0);
      Time.within(
          PATIENCE,
          () -> {
            consumer
                .poll(Duration.ofMillis(200))
                .forEach(record -> values.add(new String(record.value(), UTF_8)));
            return values.size() >= 2 * EVENTS;
          });
    }
    return values;
  }
}
