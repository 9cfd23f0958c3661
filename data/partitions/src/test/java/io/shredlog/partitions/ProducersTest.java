package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.MOST_PRODUCERS;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProducersTest {
  private final LogWorld log = LogWorld.plaintext(1);

  /** Lets new producers write until one is refused, and gives how many did. */
  private int crowdIn(long firstId) {
    int count = 0;
    while (count < 3 * MOST_PRODUCERS
        && log.offer(batch(firstId + count, 0, 0, "e")).outcome() == Outcome.OK) {
      count++;
    }
    return count;
  }

  @Test
  void aFullNodeMakesNewProducersWaitAndForgetsNobodyWhoMayRetry() {
    assertThat(crowdIn(0)).isEqualTo(MOST_PRODUCERS);

    assertThat(log.offer(batch(0, 0, 0, "e")).baseOffset()).isZero();
    assertThat(log.offer(batch(0, 0, 1, "known")).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.offer(batch(5000, 0, 0, "new")).outcome()).isEqualTo(Outcome.TRY_AGAIN);
    var elsewhere = new Appender.Batch(new PartitionId("orders", 1), batch(5000, 0, 0, "new"));
    assertThat(LogWorld.NODES)
        .map(node -> log.world.await(log.partitions(node).appender().append(List.of(elsewhere))))
        .anyMatch(results -> results.getFirst().outcome() == Outcome.OK);

    log.world.runFor(Duration.ofSeconds(65));
    assertThat(crowdIn(10_000)).isGreaterThanOrEqualTo(MOST_PRODUCERS - 1);
  }

  @Test
  void aCrowdCostsNoProducerItsLateRetryOnAnyReplica() {
    log.offer(batch(7000, 3, 0, "a", "b"));
    log.offer(batch(7000, 3, 2, "c"));
    crowdIn(0);
    log.world.runFor(Duration.ofSeconds(65));
    long end = log.offer(batch(5000, 0, 0, "room again")).baseOffset() + 1;
    assertThat(end).isGreaterThan(MOST_PRODUCERS);
    LogWorld.NODES.forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).kill());
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(40));

    assertThat(log.offer(batch(7000, 3, 0, "a", "b")).baseOffset()).isZero();
    assertThat(log.offer(batch(0, 0, 0, "e")).baseOffset()).isEqualTo(3);
    assertThat(log.offer(batch(7000, 3, 3, "d")).baseOffset()).isEqualTo(end);
    assertThat(log.offer(batch(7000, 3, 2, "c")).baseOffset()).isEqualTo(2);
  }

  @Test
  void aCrowdIsForgottenInTheEndThoughNoLeaderLastsThatLong() {
    crowdIn(0);
    log.world.runFor(Duration.ofSeconds(65));
    for (int term = 0; term < 5; term++) {
      log.cluster.machine(log.leader()).kill();
      log.cluster.startAll();
      log.world.runFor(Duration.ofSeconds(60));
    }

    assertThat(log.offer(batch(0, 0, 0, "e")).baseOffset()).isEqualTo(MOST_PRODUCERS);
  }

  @Test
  void producersWhoseBatchesARecoveryLostGoOn() {
    log.offer(batch(7, 0, 0, "kept"));
    int survivor = log.follower();
    log.world.runFor(Duration.ofSeconds(1));
    log.world.network().isolate(new NodeId(survivor));
    log.offer(batch(7, 0, 1, "lost"));
    log.offer(batch(8, 0, 0, "lost"));
    List<Integer> lost = LogWorld.NODES.stream().filter(node -> node != survivor).toList();
    lost.forEach(node -> log.cluster.machine(node).replaceDisk(new SimDisk()));
    log.world.network().heal();
    lost.forEach(log.cluster::start);
    log.world.runFor(Duration.ofSeconds(10));
    var admin = log.cluster.context(survivor).admin();
    log.world.await(admin.call("admin", PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING));
    log.world.runFor(Duration.ofSeconds(10));
    log.world.await(admin.call("admin", PartitionRecovery.RECOVER_ALL, Nothing.NOTHING));
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(tryTwice(7, 2)).containsExactly(Outcome.TRY_AGAIN, Outcome.OK);
    assertThat(tryTwice(8, 1)).containsExactly(Outcome.TRY_AGAIN, Outcome.OK);
    assertThat(tryTwice(7, 9)).containsOnly(Outcome.TRY_AGAIN);
  }

  @Test
  void aProducerGoesOnInAStreamThatWasMadeAgain() {
    log.offer(batch(7, 0, 0, "old"));
    assertThat(tryTwice(8, 1)).containsOnly(Outcome.TRY_AGAIN);
    Streams streams = log.cluster.context(1).streams();
    log.world.await(streams.delete("orders"));
    log.world.await(
        streams.create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(Duration.ofSeconds(5));

    assertThat(tryTwice(7, 1)).containsExactly(Outcome.TRY_AGAIN, Outcome.OK);
  }

  @Test
  void soDoesOneThatGaveUpItsBatchesOfAStreamThatNeverHadAnEvent() {
    Streams streams = log.cluster.context(1).streams();
    log.world.await(streams.delete("orders"));
    log.world.await(
        streams.create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(Duration.ofSeconds(5));

    assertThat(tryTwice(7, 3)).containsExactly(Outcome.TRY_AGAIN, Outcome.OK);
  }

  @Test
  void aProducerThatGaveUpBatchesOfTheDeletedStreamGoesOnOverTheSameConnection() {
    log.offer(batch(7, 0, 0, "old"));
    List<Appender> connections =
        LogWorld.NODES.stream().map(node -> log.partitions(node).appender()).toList();
    connections.forEach(one -> log.world.await(send(one, batch(7, 0, 2, "refused"))));
    Streams streams = log.cluster.context(1).streams();
    log.world.await(streams.delete("orders"));
    connections.forEach(one -> log.world.await(send(one, batch(7, 0, 1, "refused"))));
    log.world.await(
        streams.create(new Streams.NewStream("orders", 2, Contents.PLAINTEXT, null, 0, 0)));
    log.world.runFor(Duration.ofSeconds(5));
    Appender connection = connections.get(log.leader() - 1);

    assertThat(log.world.await(send(connection, batch(7, 0, 5, "e"))).outcome())
        .isEqualTo(Outcome.TRY_AGAIN);
    assertThat(tryTwice(connection, 7, 6)).containsOnly(Outcome.TRY_AGAIN);
    assertThat(tryTwice(connection, 7, 5)).containsOnly(Outcome.OK);
  }

  private List<Outcome> tryTwice(long producer, int sequence) {
    return tryTwice(log.appender(), producer, sequence);
  }

  private List<Outcome> tryTwice(Appender connection, long producer, int sequence) {
    return Stream.generate(() -> send(connection, batch(producer, 0, sequence, "e")))
        .limit(2)
        .map(answer -> log.world.await(answer).outcome())
        .toList();
  }

  @Test
  void aNewLeaderStartsTheWaitAnew() {
    crowdIn(0);
    LogWorld.NODES.forEach(node -> log.cluster.machine(node).kill());
    log.world.runFor(Duration.ofMinutes(5));
    log.cluster.startAll();
    log.leader();
    log.world.runFor(Duration.ofSeconds(10));

    assertThat(log.offer(batch(0, 0, 0, "e")).baseOffset()).isZero();
  }

  @Test
  void anIdleProducerIsForgottenOnEveryReplicaAndMayGoOn() {
    log.offer(batch(7, 0, 0, "a"));
    Appender connection = log.appender();
    assertThat(log.world.await(send(connection, batch(7, 0, 9, "gap"))).outcome())
        .isEqualTo(Outcome.TRY_AGAIN);
    log.world.runFor(Duration.ofSeconds(100));
    assertThat(log.offer(batch(7, 0, 0, "a")).baseOffset()).isZero();
    log.world.runFor(Duration.ofMinutes(3));

    assertThat(log.world.await(send(connection, batch(7, 0, 5, "b"))).baseOffset()).isEqualTo(1);
    log.world.runFor(Duration.ofMinutes(5));
    LogWorld.NODES.forEach(node -> log.world.await(log.replica(node).replica().snapshotNow()));
    log.cluster.machine(log.leader()).kill();
    log.cluster.startAll();
    log.world.runFor(Duration.ofSeconds(10));
    assertThat(log.offer(batch(7, 0, 20, "c")).baseOffset()).isEqualTo(2);
  }
}
