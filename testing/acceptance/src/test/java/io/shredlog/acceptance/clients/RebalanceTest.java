package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members come and go under load, while the stream is migrated and nodes are killed. */
class RebalanceTest extends SharedCluster {
  private static final int PARTITIONS = 6;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final ArrayDeque<KafkaConsumer<String, String>> members = new ArrayDeque<>();
  private final Map<Integer, Long> nextOffsets = new HashMap<>();
  private final List<RuntimeException> failedCommits = new ArrayList<>();
  private int written;
  private int read;

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void membersThatCommitAsTheyHandOverGetEachEventOnce(String protocol) {
    String stream = protocol;
    var shredlog = cluster.shredlog();
    shredlog.run("stream", "create", stream, "--partitions", PARTITIONS, "--plaintext");
    List<Runnable> upheavals =
        List.of(
            () ->
                shredlog.run(
                    "migrate",
                    "run",
                    stream,
                    "--policy",
                    Orders.policyIn(cluster.scratch()),
                    "--until",
                    "backfill",
                    "--yes"),
            () -> killAndRestart(0),
            () -> shredlog.run("migrate", "cutover", stream, "--all"),
            () -> killAndRestart(1),
            () -> killAndRestart(2),
            () -> shredlog.run("migrate", "retire", stream, "--yes"));
    try (var producer = Account.on(cluster, "w").producer()) {
      join(stream, protocol);
      for (Runnable upheaval : upheavals) {
        for (int i = 0; i < 6000; i++, written++) {
          producer.send(
              new ProducerRecord<>(
                  stream, i % PARTITIONS, "k", Orders.order("w", written, "b" + i)));
        }
        join(stream, protocol);
        pollAll();
        upheaval.run();
        Program.await(() -> pollAll() && read == written, () -> read + " of " + written);
        if (members.size() > 2) {
          leave(members.removeFirst());
        }
      }
      members.forEach(KafkaConsumer::unsubscribe);
      nextOffsets.forEach(
          (number, next) -> {
            var partition = new TopicPartition(stream, number);
            var committed = members.getFirst().committed(Set.of(partition), PATIENCE);
            assertThat(committed.get(partition).offset()).isEqualTo(next);
          });
    } finally {
      members.forEach(KafkaConsumer::close);
    }

    assertThat(failedCommits).isEmpty();
    assertThat(nextOffsets.values()).hasSize(PARTITIONS).containsOnly((long) written / PARTITIONS);
  }

  @Test
  void staticMembersThatGoBackToTheClassicProtocolLeaveNoPartitionUnread() {
    cluster.shredlog().run("stream", "create", "back", "--partitions", 3, "--no-personal-data");
    Account account = Account.on(cluster, "back");
    try (var newer = account.consumer("group.protocol=consumer", "group.instance.id=a")) {
      newer.subscribe(List.of("back"));
      Program.await(
          () -> newer.poll(Polls.BRIEFLY).isEmpty() && newer.assignment().size() == 3,
          () -> "every partition");
    }

    try (var b = account.consumer("group.protocol=classic", "group.instance.id=b");
        var a = account.consumer("group.protocol=classic", "group.instance.id=a")) {
      b.subscribe(List.of("back"));
      Program.await(
          () -> b.poll(Polls.BRIEFLY).isEmpty() && b.groupMetadata().generationId() > 0,
          () -> "its joining");
      b.poll(Duration.ofSeconds(1));
      a.subscribe(List.of("back"));

      Program.await(
          () ->
              a.poll(Polls.BRIEFLY).isEmpty()
                  && b.poll(Polls.BRIEFLY).isEmpty()
                  && !a.assignment().isEmpty()
                  && a.assignment().size() + b.assignment().size() == 3,
          () -> "a reader for each partition: " + a.assignment() + b.assignment());
      assertThat(b.assignment()).doesNotContainAnyElementsOf(a.assignment());
    }
  }

  @Test
  void norDoesOneThatGoesOnToTheNewerProtocolDuringARebalance() {
    cluster.shredlog().run("stream", "create", "on", "--partitions", 3, "--no-personal-data");
    Account account = Account.on(cluster, "on");
    try (var a = account.consumer("group.instance.id=a")) {
      try (var dynamic = account.consumer();
          var b = account.consumer("group.instance.id=b")) {
        awaitShares(List.of(a, b, dynamic), "on", 3);
      }

      try (var b = account.consumer("group.protocol=consumer", "group.instance.id=b")) {
        awaitShares(List.of(a, b), "on", 3);
        assertThat(b.assignment()).doesNotContainAnyElementsOf(a.assignment());
      }
    }
  }

  private static void awaitShares(
      List<KafkaConsumer<String, String>> readers, String stream, int partitions) {
    readers.forEach(reader -> reader.subscribe(List.of(stream)));
    Program.await(
        () -> {
          readers.forEach(reader -> reader.poll(Polls.BRIEFLY));
          return readers.stream().noneMatch(reader -> reader.assignment().isEmpty())
              && readers.stream().flatMap(reader -> reader.assignment().stream()).distinct().count()
                  == partitions;
        },
        () ->
            "a reader for each partition: "
                + readers.stream().map(KafkaConsumer::assignment).toList());
  }

  @Test
  void aJoinThatIsRefusedLeavesTheStaticMemberOfItsNameInPlace() throws Exception {
    cluster.shredlog().run("stream", "create", "twin", "--partitions", 1, "--no-personal-data");
    Account account = Account.on(cluster, "twin");
    try (var running = account.consumer("group.protocol=consumer", "group.instance.id=a");
        var twin = account.consumer("group.instance.id=a", "session.timeout.ms=4000");
        var admin = account.admin()) {
      running.subscribe(List.of("twin"));
      Program.await(
          () -> running.poll(Polls.BRIEFLY).isEmpty() && !running.assignment().isEmpty(),
          () -> "its partition");
      var before = admin.describeConsumerGroups(List.of("twin")).all().get();

      twin.subscribe(List.of("twin"));
      assertThatThrownBy(() -> twin.poll(PATIENCE)).hasMessageContaining("session timeout");

      assertThat(admin.describeConsumerGroups(List.of("twin")).all().get()).isEqualTo(before);
    }
  }

  /**
   * A consumer that is closing won't look for a coordinator that has moved, so it commits first.
   */
  private static void leave(KafkaConsumer<String, String> member) {
    member.unsubscribe();
    member.close();
  }

  private static void killAndRestart(int node) {
    cluster.nodes().get(node).kill();
    cluster.restart();
  }

  private void join(String stream, String protocol) {
    var member = Account.on(cluster, "team-" + protocol).consumer("group.protocol=" + protocol);
    member.subscribe(
        List.of(stream),
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            try {
              member.commitSync(PATIENCE);
            } catch (RuntimeException e) {
              // Noted here, because unsubscribe() only logs a time-out.
              failedCommits.add(e);
              throw e;
            }
          }

          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
        });
    members.add(member);
  }

  /** Polls each member once, and says whether all of them have partitions, and share them all. */
  private boolean pollAll() {
    for (var member : members) {
      for (var record : member.poll(Polls.BRIEFLY)) {
        assertThat(record.offset()).isEqualTo(nextOffsets.getOrDefault(record.partition(), 0L));
        assertThat(record.value()).contains(Orders.CANARY);
        nextOffsets.put(record.partition(), record.offset() + 1);
        read++;
      }
    }
    return members.stream().noneMatch(member -> member.assignment().isEmpty())
        && members.stream().mapToInt(member -> member.assignment().size()).sum() == PARTITIONS;
  }
}
