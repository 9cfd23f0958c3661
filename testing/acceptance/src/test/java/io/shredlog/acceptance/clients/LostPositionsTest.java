package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** The consumer groups lose everything, after some have begun at the end of a stream. */
class LostPositionsTest {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final Duration PATIENCE = Duration.ofSeconds(120);

  @Test
  void aGroupThatHadBegunWaitsForItsOffsetsAndOthersBeginAtTheEnd() throws Exception {
    try (LocalCluster cluster = Clusters.start()) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", "orders", "--partitions", 1, "--no-personal-data");
      shredlog.run(
          "consumer",
          "set",
          "billing",
          "--stream",
          "orders",
          "--reads",
          "open",
          "--start",
          "latest");
      assertThat(position(cluster, "begun", PATIENCE)).contains(0L);
      assertThat(position(cluster, "deleted", PATIENCE)).contains(0L);
      try (var admin = Account.on(cluster, "adminclient-1").admin();
          var producer = Account.on(cluster, "w").producer()) {
        admin.deleteConsumerGroups(List.of("deleted")).all().get();
        producer.send(new ProducerRecord<>("orders", "unread")).get();
      }
      // The controller takes this after the notes about those groups.
      shredlog.run("stream", "create", "later", "--partitions", 1, "--no-personal-data");

      loseAndRecoverConsumerGroups(cluster);

      assertThat(Time.within(PATIENCE, () -> waits(cluster))).isTrue();
      assertThat(position(cluster, "deleted", PATIENCE)).contains(1L);
      assertThat(position(cluster, "new", PATIENCE)).contains(1L);
      try (var admin = Account.on(cluster, "adminclient-1").admin()) {
        admin
            .alterConsumerGroupOffsets("begun", Map.of(ORDERS, new OffsetAndMetadata(0)))
            .all()
            .get();
      }
      assertThat(position(cluster, "begun", PATIENCE)).contains(0L);
    }
  }

  private static boolean waits(LocalCluster cluster) {
    assertThat(position(cluster, "begun", Duration.ofSeconds(3))).isEmpty();
    return cluster.shredlog().attempt("alarms").text().contains("group-waiting");
  }

  private static void loseAndRecoverConsumerGroups(LocalCluster cluster) throws IOException {
    List<Server> nodes = cluster.nodes();
    Server.killTogether(nodes);
    for (Server node : nodes) {
      try (var shards = Files.newDirectoryStream(node.folder().resolve("groups"), "groups-*")) {
        shards.forEach(Folders::delete);
      }
    }
    // The start ends only once every group has a leader.
    var ready = CompletableFuture.runAsync(cluster::restart);
    while (!ready.isDone()) {
      cluster.shredlog().attempt("partition", "recover-all", "--yes");
    }
    ready.join();
  }

  private static Optional<Long> position(LocalCluster cluster, String group, Duration limit) {
    try (var consumer =
        Account.on(cluster, "billing").consumer("group.id=" + group, "enable.auto.commit=false")) {
      return Optional.of(consumer.committed(Set.of(ORDERS), limit).get(ORDERS).offset());
    } catch (TimeoutException _) {
      return Optional.empty();
    }
  }
}
