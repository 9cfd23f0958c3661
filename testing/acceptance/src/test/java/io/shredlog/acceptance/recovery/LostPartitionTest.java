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
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LostPartitionTest {
  private static final String STREAM = "prices";
  private static final TopicPartition FIRST = new TopicPartition(STREAM, 0);
  private static final Duration PATIENCE = Duration.ofSeconds(120);

  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void itComesBackFromABackupUnderRunningClients() throws IOException {
    try (LocalCluster cluster = Clusters.start("--stores", "2")) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", STREAM, "--partitions", 1, "--no-personal-data");
      Path backups = cluster.scratch().resolve("backups");
      var connection = new Connection(cluster.bootstrap(), STREAM);
      try (var producer = connection.producer(Map.of());
          var running = connection.consumer("running", Map.of());
          var later = connection.consumer("later", Map.of())) {
        send(producer, 0, 100);
        shredlog.run("backup", "create", backups);
        send(producer, 100, 200);
        assertThat(readFromTheStart(running, 200)).isEqualTo(values(0, 200));
        assertThat(restore(shredlog, backups, "--yes")).contains("needs no restore");

        List<String> hosts =
            shredlog.json("partition", "show", STREAM, "--partition", 0).findValuesAsString("node");
        List<Server> lost =
            cluster.nodes().stream().filter(node -> hosts.contains(node.name())).toList();
        Server.killTogether(lost);
        lost.forEach(node -> Folders.delete(node.folder()));
        assertThat(
                Time.within(
                    PATIENCE, () -> restore(shredlog, backups, "--yes").contains("empty folders")))
            .isTrue();
        started.addAll(Clusters.launch(cluster, lost));
        assertThat(
                Time.within(
                    PATIENCE, () -> restore(shredlog, backups, "--json").contains("offset 100")))
            .as("it asks first")
            .isTrue();
        shredlog.run("partition", "recover-all", "--yes");

        assertThat(restore(shredlog, backups, "--yes")).contains("takes appends again");
        send(producer, 200, 300);
        assertThat(read(running, 100)).isEqualTo(values(200, 300));
        assertThat(readFromTheStart(later, 200))
            .startsWith(values(0, 100).toArray(String[]::new))
            .endsWith(values(200, 300).toArray(String[]::new));
      }
    }
  }

  private static String restore(Shredlog shredlog, Path backups, String option) {
    return shredlog.attempt("partition", "restore", STREAM, 0, "--from", backups, option).text();
  }

  private static List<String> values(int from, int to) {
    return IntStream.range(from, to).mapToObj(String::valueOf).toList();
  }

  private static void send(Producer<byte[], byte[]> producer, int from, int to) {
    values(from, to)
        .forEach(
            value -> producer.send(new ProducerRecord<>(STREAM, 0, null, value.getBytes(UTF_8))));
    producer.flush();
  }

  private static List<String> readFromTheStart(Consumer<byte[], byte[]> consumer, int count) {
    consumer.assign(List.of(FIRST));
    consumer.seek(FIRST, 0);
    return read(consumer, count);
  }

  private static List<String> read(Consumer<byte[], byte[]> consumer, int count) {
    var values = new ArrayList<String>();
    Time.within(
        PATIENCE,
        () -> {
          consumer
              .poll(Duration.ofMillis(200))
              .forEach(one -> values.add(new String(one.value(), UTF_8)));
          return values.size() >= count;
        });
    return values;
  }
}
