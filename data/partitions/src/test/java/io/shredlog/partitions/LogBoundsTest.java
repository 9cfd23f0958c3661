package io.shredlog.partitions;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Switches;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test stands in for the coordinator of many new groups, on node 1. */
class LogBoundsTest {
  private static final int PARTITIONS = 30;
  private static final int GROUPS = 50;

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Optional<LogWorld.Services>> cluster =
      new SimCluster<>(world, SimCluster.withoutConsumerGroups(3), LogWorld::start);
  private final List<String> calls = new ArrayList<>();
  private Duration answersTake = Duration.ZERO;

  @BeforeEach
  void createStream() {
    var stream =
        new Streams.NewStream("orders", PARTITIONS, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    world.await(cluster.context(1).streams().create(stream));
    world.runFor(ofSeconds(15));
    world
        .network()
        .intercept(
            (_, _, method, reply) -> {
              boolean ofBounds = method.matches("log\\.(start|end|bound.*)");
              if (ofBounds && !reply) {
                calls.add(method);
              }
              return ofBounds && reply ? answersTake : Duration.ZERO;
            });
  }

  @Test
  void manyGroupsCostEachLeaderOneCall() {
    assertThat(askForAllGroups()).hasSize(GROUPS * PARTITIONS).containsOnly(0L);
    assertThat(calls).containsOnly("log.bounds").hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void beforeTheSwitchTheyShareTheOldCalls() {
    world.await(cluster.context(1).metadata().update(Switches::holdBack));

    assertThat(askForAllGroups()).hasSize(GROUPS * PARTITIONS).containsOnly(0L);
    assertThat(calls).containsOnly("log.end").hasSizeLessThanOrEqualTo(PARTITIONS);
  }

  @Test
  void nobodyIsGivenAnEndFromBeforeTheyAsked() {
    int partition = ledBy(2);
    answersTake = ofMillis(600);
    CompletableFuture<Long> earlier = end(partition);
    world.runFor(ofMillis(50));
    var batch = new Appender.Batch(id(partition), LogWorld.batch(LogWorld.order("a")));
    world.await(partitions(2).appender().append(List.of(batch)));
    assertThat(earlier).isNotDone();

    assertThat(world.await(end(partition))).isEqualTo(1);
    assertThat(earlier).isCompletedWithValue(0L);
  }

  @Test
  void aFrozenLeaderHoldsUpOnlyItsOwnPartitionsUntilAnotherLeads() {
    int ofFrozen = ledBy(2);
    int ofOther = ledBy(3);
    cluster.machine(2).pause();

    CompletableFuture<Long> held = end(ofFrozen);
    for (int again = 0; again < 3; again++) {
      CompletableFuture<Long> free = end(ofOther);
      world.runFor(ofMillis(50));
      assertThat(free).isCompletedWithValue(0L);
    }
    assertThat(held).isNotDone();
    assertThat(world.await(held)).isZero();
  }

  private List<Long> askForAllGroups() {
    return world.await(
        Futures.all(
            IntStream.range(0, GROUPS * PARTITIONS).mapToObj(n -> end(n % PARTITIONS)).toList()));
  }

  private CompletableFuture<Long> end(int partition) {
    GroupId log =
        StreamInfo.require(cluster.context(1).metadata().image(), "orders").group(partition);
    return partitions(1).bounds().end(log);
  }

  private int ledBy(int node) {
    return IntStream.range(0, PARTITIONS)
        .filter(n -> partitions(node).find(id(n)).orElseThrow().replica().hasLeaderLease())
        .findFirst()
        .orElseThrow();
  }

  private Partitions partitions(int node) {
    return cluster.services(node).orElseThrow().partitions();
  }

  private static PartitionId id(int index) {
    return new PartitionId("orders", index);
  }
}
