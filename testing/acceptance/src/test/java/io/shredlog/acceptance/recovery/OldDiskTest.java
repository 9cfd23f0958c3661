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
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Disks that may be old copies return while other nodes are away, with real processes. */
class OldDiskTest {
  private static final String STREAM = "prices";
  private static final int EVENTS = 1000;
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private final LocalCluster cluster = Clusters.start();
  private final Shredlog shredlog = cluster.shredlog();
  private final Connection connection = new Connection(cluster.bootstrap(), STREAM);
  private final List<Server> nodes = cluster.nodes();
  private final List<Process> started = new ArrayList<>();
  private int appended;

  @BeforeEach
  void createStream() throws Exception {
    shredlog.run("stream", "create", STREAM, "--partitions", 1, "--no-personal-data");
    append();
  }

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
    cluster.close();
  }

  @Test
  void oneRolledBackDiskLosesNothingWhileTheGoodCopyIsFrozen() throws Exception {
    Server rolledBack = nodes.get(1);
    Path image = cluster.scratch().resolve("image");
    nodes.get(2).kill();
    rolledBack.freeze();
    Folders.copy(rolledBack.folder(), image);
    rolledBack.thaw();
    append();
    Thread.sleep(Duration.ofSeconds(20));
    rolledBack.kill();
    Folders.delete(rolledBack.folder());
    Folders.copy(image, rolledBack.folder());

    nodes.getFirst().freeze();
    start(nodes.subList(1, 3));
    Thread.sleep(Duration.ofSeconds(15));
    nodes.getFirst().thaw();

    expectEveryEvent();
    assertThat(nodes).allMatch(node -> node.process().isPresent());
    assertThat(alarms()).doesNotContain("replica-contradicted");
  }

  @Test
  void powerCutNeedsAnOperatorOnlyIfSomeNodeIsLostInIt() throws Exception {
    Server.killTogether(cluster.servers());
    start(cluster.servers());
    expectEveryEvent();

    var survivors = new ArrayList<>(cluster.servers());
    survivors.remove(nodes.get(2));
    Server.killTogether(cluster.servers());
    start(survivors);
    assertThat(Time.within(PATIENCE, () -> alarms().contains("disk-unvouched"))).isTrue();
    assertThat(Time.within(PATIENCE, () -> silentWhenAllAreVouchedFor() == 1)).isTrue();
    expectEveryEvent();
    assertThat(shredlog.json("audit", "list").findValuesAsString("operation"))
        .contains("node vouch");
    assertThat(shredlog.attempt("node", "vouch", "node-3").text()).contains("No answer");
    assertThat(shredlog.attempt("node", "vouch", "node-9").text()).contains("no node node-9");
    assertThat(Time.within(PATIENCE, () -> !alarms().contains("disk-unvouched"))).isTrue();

    // The lost node is long dead by now.
    Server.killTogether(survivors);
    start(survivors);
    expectEveryEvent();
  }

  private long silentWhenAllAreVouchedFor() {
    return shredlog
        .json("node", "vouch", "--all")
        .valueStream()
        .filter(node -> !node.get("answered").asBoolean())
        .count();
  }

  private String alarms() {
    return shredlog.attempt("alarms", "--json").text();
  }

  private void start(List<Server> servers) throws IOException {
    started.addAll(Clusters.launch(cluster, servers));
  }

  private void append() throws Exception {
    try (var producer =
        connection.producer(Map.of("delivery.timeout.ms", 90_000, "max.block.ms", 90_000))) {
      var sent = new ArrayList<Future<RecordMetadata>>();
      for (int i = 0; i < EVENTS; i++) {
        byte[] value = String.valueOf(appended++).getBytes(UTF_8);
        sent.add(producer.send(new ProducerRecord<>(STREAM, 0, null, value)));
      }
      for (Future<RecordMetadata> one : sent) {
        one.get();
      }
    }
  }

  /** Appends some more, and then reads the whole stream. */
  private void expectEveryEvent() throws Exception {
    append();
    String last = String.valueOf(appended - 1);
    var values = new ArrayList<String>();
    var place = new TopicPartition(STREAM, 0);
    try (var consumer = connection.consumer("checker", Map.of())) {
      consumer.assign(List.of(place));
      consumer.seek(place, 0);
      Time.within(
          PATIENCE,
          () -> {
            consumer
                .poll(Duration.ofMillis(200))
                .forEach(record -> values.add(new String(record.value(), UTF_8)));
            return values.contains(last);
          });
    }
    assertThat(values.size()).isEqualTo(appended);
    assertThat(values).isEqualTo(IntStream.range(0, appended).mapToObj(String::valueOf).toList());
  }
}
