package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Consumer groups while their coordinators are killed and frozen. */
class GroupFailoverTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int GROUPS = 12;

  private volatile boolean stopping;

  @Test
  void noAcknowledgedCommitIsLostOrReadStaleAndNoMemberLosesItsPartition() {
    try (LocalCluster cluster = Clusters.start()) {
      cluster.shredlog().run("stream", "create", "orders", "--partitions", 1, "--no-personal-data");
      List<Committer> committers = new ArrayList<>();
      for (int i = 0; i < GROUPS; i++) {
        committers.add(
            new Committer(Account.on(cluster, "group-" + i), i % 2 == 0 ? "classic" : "consumer"));
      }
      try {
        awaitProgress(committers);
        for (int node = 0; node < 3; node++) {
          cluster.nodes().get(node).kill();
          awaitProgress(committers);
          cluster.restart();
        }
        Server frozen = cluster.nodes().get(0);
        frozen.freeze();
        awaitProgress(committers);
        frozen.thaw();
        awaitProgress(committers);
        Server.killTogether(cluster.servers());
        cluster.restart();
        awaitProgress(committers);
      } finally {
        stopping = true;
      }
      committers.forEach(committer -> committer.done.join());
    }
  }

  @Test
  void aFilteredKafkajsGroupBeginsWhereItFirstJoinedThoughItsCoordinatorRestarts()
      throws Exception {
    try (LocalCluster cluster = Clusters.start()) {
      var policy = Orders.policyIn(cluster.scratch());
      cluster.shredlog().run("stream", "create", "orders", "--partitions", 1, "--policy", policy);
      cluster
          .shredlog()
          .run(
              "consumer",
              "set",
              "new",
              "--stream",
              "orders",
              "--reads",
              "sealed",
              "--start",
              "latest",
              "--types",
              "refund");
      Account account = Account.on(cluster, "new");
      try (var producer = Account.on(cluster, "w").producer()) {
        producer.send(new ProducerRecord<>("orders", Orders.refund("w", 0))).get();
        try (Program first = StockClient.kafkajs(account, "hold", "orders")) {
          first.awaitLines(1);
          producer.send(new ProducerRecord<>("orders", Orders.refund("w", 1))).get();
          first.stop();
        }
      }
      Server.killTogether(cluster.nodes());
      cluster.restart();

      try (var producer = Account.on(cluster, "w").producer();
          Program second = StockClient.kafkajsFollowing(account, "orders")) {
        Program.await(
            () -> {
              var _ = producer.send(new ProducerRecord<>("orders", Orders.refund("w", 2)));
              return second.lines().contains(Orders.refund("w", 2));
            },
            second::errors);
        assertThat(second.lines()).contains(Orders.refund("w", 1));
      }
    }
  }

  private static void awaitProgress(List<Committer> committers) {
    for (Committer committer : committers) {
      long target = committer.acknowledged.get() + 20;
      Program.await(
          () -> committer.done.isDone() || committer.acknowledged.get() >= target,
          () -> committer.account.name() + " makes no commits");
      if (committer.done.isDone()) {
        committer.done.join();
      }
    }
  }

  /** The only member of a group. It commits 1, 2, 3 and so on, and reads back before each. */
  private final class Committer {
    final Account account;
    final AtomicLong acknowledged = new AtomicLong();
    final CompletableFuture<Void> done;

    Committer(Account account, String protocol) {
      this.account = account;
      this.done =
          CompletableFuture.runAsync(
              () -> run(protocol), task -> Thread.ofPlatform().daemon().start(task));
    }

    private void run(String protocol) {
      try (var consumer =
          account.consumer("group.protocol=" + protocol, "request.timeout.ms=5000")) {
        consumer.subscribe(List.of(PARTITION.topic()));
        Program.await(
            () -> consumer.poll(Polls.BRIEFLY).isEmpty() && !consumer.assignment().isEmpty(),
            () -> "no assignment");
        while (!stopping) {
          long next = acknowledged.get() + 1;
          consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(next)), PATIENCE);
          acknowledged.set(next);
          consumer.poll(Duration.ofMillis(5));
          assertThat(consumer.committed(Set.of(PARTITION), PATIENCE).get(PARTITION).offset())
              .isEqualTo(next);
          assertThat(consumer.assignment()).containsExactly(PARTITION);
        }
      }
    }
  }
}
