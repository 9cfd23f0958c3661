package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** The consumer groups lose everything. */
class LostPositionsTest {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final TopicPartition ADDED = new TopicPartition("orders", 1);
  private static final Duration PATIENCE = Duration.ofSeconds(120);

  @Test
  void aGroupGoesOnFromWhereItBeganOrWaitsAndOnlyNewOnesBeginAfresh() throws Exception {
    try (LocalCluster cluster = Clusters.start()) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", "orders", "--partitions", 1, "--no-personal-data");
      shredlog.run(
          "consumer",
          "set",
          "latest",
          "--stream",
          "orders",
          "--reads",
          "open",
          "--start",
          "latest");
      append(cluster, ORDERS);
      for (String group : List.of("begun", "deleted")) {
        assertThat(position(cluster, "latest", group, ORDERS)).isEqualTo(1);
      }
      List<String> committing = List.of("set", "dropped", "cleared", "gone");
      committing.forEach(group -> commit(cluster, group));
      append(cluster, ORDERS);
      try (var admin = Account.on(cluster, "adminclient-1").admin()) {
        admin.deleteConsumerGroups(List.of("deleted", "gone")).all().get();
        admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(2))).all().get();
      }
      append(cluster, ADDED);
      transact(cluster, "job", true);
      transact(cluster, "aborted", false);

      loseAndRecoverConsumerGroups(cluster);

      assertThat(position(cluster, "latest", "begun", ORDERS)).isEqualTo(1);
      assertThat(position(cluster, "latest", "begun", ADDED)).isZero();
      assertThat(position(cluster, "latest", "deleted", ORDERS)).isEqualTo(2);
      assertThat(position(cluster, "latest", "new", ORDERS)).isEqualTo(2);
      assertThat(position(cluster, "plain", "gone", ORDERS)).isEqualTo(-1);
      assertThat(position(cluster, "plain", "aborted", ORDERS)).isEqualTo(-1);
      for (String group : List.of("set", "dropped", "cleared", "job")) {
        assertThat(Time.within(PATIENCE, () -> waits(cluster, group))).isTrue();
      }
      try (var admin = Account.on(cluster, "adminclient-1").admin()) {
        admin
            .alterConsumerGroupOffsets("set", Map.of(ORDERS, new OffsetAndMetadata(0)))
            .all()
            .get();
        admin.deleteConsumerGroups(List.of("dropped")).all().get();
        admin.deleteConsumerGroupOffsets("cleared", Set.of(ORDERS)).all().get();
      }
      assertThat(position(cluster, "plain", "set", ORDERS)).isZero();
      assertThat(position(cluster, "plain", "set", ADDED)).isEqualTo(-1);
      assertThat(position(cluster, "plain", "dropped", ORDERS)).isEqualTo(-1);
      assertThat(position(cluster, "plain", "cleared", ORDERS)).isEqualTo(-1);
    }
  }

  @Test
  void aNewGroupWaitsForTheKeepersAndSkipsNothingThatComesMeanwhile() throws Exception {
    try (LocalCluster cluster = Clusters.start()) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", "orders", "--partitions", 1, "--no-personal-data");
      shredlog.run(
          "consumer",
          "set",
          "latest",
          "--stream",
          "orders",
          "--reads",
          "open",
          "--start",
          "latest");
      append(cluster, ORDERS);
      commit(cluster, "plain");

      cluster.keepers().forEach(Server::freeze);
      assertThatThrownBy(() -> position(cluster, "latest", "new", ORDERS, Duration.ofSeconds(3)))
          .isInstanceOf(TimeoutException.class);
      commit(cluster, "plain", 0, PATIENCE);
      assertThat(position(cluster, "plain", "plain", ORDERS)).isZero();
      // Long enough for a repeat, which finds the row that only the controller has.
      assertThatThrownBy(() -> commit(cluster, "another", 1, Duration.ofSeconds(5)))
          .isInstanceOf(TimeoutException.class);
      cluster.keepers().forEach(Server::thaw);
      commit(cluster, "another");
      assertThat(position(cluster, "plain", "another", ORDERS)).isOne();
      append(cluster, ORDERS);

      assertThat(position(cluster, "latest", "new", ORDERS)).isOne();
    }
  }

  @Test
  void deletingOnePartitionsOffsetLeavesWhatIsKnownOfTheOthers() throws Exception {
    try (LocalCluster cluster = Clusters.start();
        var admin = Account.on(cluster, "adminclient-1").admin()) {
      Shredlog shredlog = cluster.shredlog();
      shredlog.run("stream", "create", "orders", "--partitions", 2, "--no-personal-data");
      shredlog.run(
          (Object[]) "consumer set latest --stream orders --reads open --start latest".split(" "));
      var second = new TopicPartition("orders", 1);
      var third = new TopicPartition("orders", 2);
      assertThat(position(cluster, "latest", "g", ORDERS)).isZero();
      assertThat(position(cluster, "latest", "g", second)).isZero();
      admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(3))).all().get();
      for (TopicPartition partition : List.of(ORDERS, second, third)) {
        append(cluster, partition);
      }

      admin.deleteConsumerGroupOffsets("g", Set.of(ORDERS)).all().get();

      assertThat(position(cluster, "latest", "g", third)).as("added").isZero();
      assertThat(position(cluster, "latest", "g", second)).as("begun").isZero();
      assertThat(position(cluster, "latest", "g", ORDERS)).as("deleted").isOne();
      append(cluster, ORDERS);
      loseAndRecoverConsumerGroups(cluster);
      assertThat(position(cluster, "latest", "g", ORDERS)).as("begun again").isOne();
    }
  }

  private static void append(LocalCluster cluster, TopicPartition to) throws Exception {
    try (var producer = Account.on(cluster, "w").producer()) {
      producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, "event")).get();
    }
  }

  private static void commit(LocalCluster cluster, String group) {
    commit(cluster, group, 1, PATIENCE);
  }

  private static void commit(LocalCluster cluster, String group, long offset, Duration limit) {
    try (var consumer = Account.on(cluster, "plain").consumer("group.id=" + group)) {
      consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(offset)), limit);
    }
  }

  private static void transact(LocalCluster cluster, String group, boolean commits) {
    try (var consumer = Account.on(cluster, "plain").consumer("group.id=" + group);
        var producer = Account.on(cluster, "plain").producer("transactional.id=" + group)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(ORDERS, new OffsetAndMetadata(1)), consumer.groupMetadata());
      if (commits) {
        producer.commitTransaction();
      } else {
        producer.abortTransaction();
      }
      // This waits for the transaction's end.
      consumer.committed(Set.of(ORDERS), PATIENCE);
    }
  }

  private static boolean waits(LocalCluster cluster, String group) {
    assertThatThrownBy(() -> position(cluster, "plain", group, ORDERS, Duration.ofSeconds(2)))
        .isInstanceOf(TimeoutException.class);
    return cluster.shredlog().attempt("alarms").text().contains("Group '" + group + "' waits");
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

  private static long position(LocalCluster cluster, String name, String group, TopicPartition in) {
    return position(cluster, name, group, in, PATIENCE);
  }

  private static long position(
      LocalCluster cluster, String name, String group, TopicPartition in, Duration limit) {
    try (var consumer =
        Account.on(cluster, name).consumer("group.id=" + group, "enable.auto.commit=false")) {
      OffsetAndMetadata found = consumer.committed(Set.of(in), limit).get(in);
      return found == null ? -1 : found.offset();
    }
  }
}
