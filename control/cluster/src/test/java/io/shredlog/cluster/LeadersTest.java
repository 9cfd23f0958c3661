package io.shredlog.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.placement.Capacity;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Replica;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Who leads, what is said when nobody does, and how many groups a node is given. */
class LeadersTest {
  private final SimWorld world = new SimWorld(1);
  private final Set<Integer> troubled = new TreeSet<>();
  private final SimCluster<Tallies> cluster = new SimCluster<>(world, this::start);

  private Tallies start(NodeContext node) {
    int id = node.self().id().value();
    node.fitness().watchFor(() -> Optional.of("It is unwell.").filter(_ -> troubled.contains(id)));
    return new Tallies(node);
  }

  @Test
  void unfitNodeGivesUpEverythingUntilItIsWell() {
    create("orders", 6);
    world.runFor(ofSeconds(10));
    long before = led(1);
    troubled.add(1);
    world.runFor(ofSeconds(3));
    assertThat(led(1)).isZero();

    long terms = terms();
    world.runFor(ofSeconds(30));
    assertThat(terms()).isEqualTo(terms);
    assertThat(alarms(2))
        .extracting(Alarm::kind, Alarm::message)
        .containsExactly(
            tuple("node-unfit", "node-1 leads only what no fit node can. It is unwell."));

    troubled.clear();
    world.runFor(ofSeconds(8));
    assertThat(led(1)).isBetween(2L, before);
    assertThat(alarms(2)).isEmpty();
  }

  @Test
  void nodeWhoseDiskBlocksReadsLeadsNothingMeanwhile() {
    create("orders", 6);
    world.runFor(ofSeconds(10));
    cluster.machine(1).disk().seemToBlockReads(true);
    world.runFor(ofSeconds(8));
    assertThat(led(1)).isZero();
    assertThat(alarms(2))
        .extracting(Alarm::message)
        .containsExactly("node-1 leads only what no fit node can. Its disk blocks reads.");

    cluster.machine(1).disk().seemToBlockReads(false);
    world.runFor(ofSeconds(10));
    assertThat(led(1)).isPositive();
    assertThat(alarms(2)).isEmpty();
  }

  @Test
  void troubleThatEveryNodeHasMovesNoLeader() {
    create("orders", 6);
    world.runFor(ofSeconds(10));
    long terms = terms();
    for (int round = 0; round < 3; round++) {
      for (int node = 1; node <= 3; node++) {
        troubled.add(node);
        world.runFor(ofMillis(500));
      }
      world.runFor(ofSeconds(15));
      assertThat(alarms(1)).isEmpty();
      for (int node = 1; node <= 3; node++) {
        troubled.remove(node);
        world.runFor(ofMillis(1000));
      }
      world.runFor(ofSeconds(round * 4L));
    }

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void groupsWithoutLeaderRaiseAlarmsUntilTheyHaveOne() {
    create("orders", 12);
    cluster.machine(2).kill();
    world.runFor(ofSeconds(20));
    assertThat(alarms(1)).extracting(Alarm::kind).containsExactly("node-down");

    cluster.machine(3).kill();
    world.runFor(ofSeconds(20));
    assertThat(alarms(1))
        .filteredOn(alarm -> alarm.kind().equals("no-leader"))
        .extracting(Alarm::message)
        .anyMatch(m -> m.startsWith("No node leads the controller."))
        .anyMatch(
            m ->
                m.contains(
                    "partitions 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 and 2 more of stream 'orders'"));

    cluster.startAll();
    world.runFor(ofSeconds(10));
    assertThat(alarms(1)).noneMatch(alarm -> "orders".equals(alarm.stream()));
    assertThat(alarms(1)).extracting(Alarm::kind).doesNotContain("no-leader", "node-down");
  }

  @Test
  void streamThatTheNodesCannotHoldIsRefused() {
    create("small", 10);

    assertThatThrownBy(() -> create("wide", 991))
        .hasMessageContaining("replicas of 1,001 partitions, and it can hold 1,000");
    assertThat(cluster.context(1).metadata().image().get(StreamInfo.TABLE, "wide")).isNull();
  }

  @Test
  void capacityIsTheLeastThatMemoryFilesAndOneThreadAllow() {
    assertThat(Capacity.of(512L << 20, 1 << 20)).isEqualTo(2048);
    assertThat(Capacity.of(64L << 30, 4096)).isEqualTo(1024);
    assertThat(Capacity.of(64L << 30, 1 << 20)).isEqualTo(Capacity.MOST_PARTITIONS);
  }

  private void create(String name, int partitions) {
    var stream = new NewStream(name, partitions, Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(cluster.context(1).streams().create(stream));
  }

  private List<Alarm> alarms(int node) {
    return world.await(cluster.context(node).alarms().list());
  }

  private long led(int node) {
    return replicas(node).filter(replica -> replica.status().leading()).count();
  }

  private long terms() {
    return replicas(2).mapToLong(replica -> replica.status().term()).sum();
  }

  private Stream<Replica<?>> replicas(int node) {
    return cluster.context(node).groups().replicas().stream();
  }
}
