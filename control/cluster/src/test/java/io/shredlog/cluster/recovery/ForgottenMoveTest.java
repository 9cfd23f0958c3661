package io.shredlog.cluster.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Tallies;
import io.shredlog.cluster.placement.Placements;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A key shard on nodes 4, 5 and 6 moves from 6 to 7 while 5 is down. Node 4 then goes back to an
 * image from before the move, and the shard is placed on 6 again. So its former voters are all
 * there, and none of them has heard of node 7.
 */
class ForgottenMoveTest {
  private static final GroupId SHARD = GroupKind.KEY_SHARD.group(0);

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 7, 4, 9092, false), Tallies::new);
  private long committed;

  @BeforeEach
  void forgetAMove() {
    moveTo(4, 5, 6);
    world.runFor(ofSeconds(3));
    cluster.machine(5).kill();
    SimDisk image = cluster.machine(4).disk().copy();
    moveTo(4, 5, 7);
    world.runUntil("node 6 has let go", () -> cluster.context(6).groups().find(SHARD).isEmpty());
    world.await(leader().orElseThrow().propose(new byte[] {1}));
    world.runFor(ofSeconds(3));
    committed = replica(7).status().commitIndex();

    cluster.machine(7).kill();
    cluster.machine(4).replaceDisk(image);
    // With no word from their witnesses, both disks stay in doubt.
    world
        .network()
        .intercept(
            (from, to, method, reply) ->
                method.equals("raft.disk")
                        && !reply
                        && ids(4, 5).contains(from)
                        && !ids(4, 5, 6).contains(to)
                    ? null
                    : Duration.ZERO);
    place(4, 5, 6);
    List.of(4, 5).forEach(cluster::start);
    cluster.awaitJoined();
    world.runFor(ofSeconds(20));
  }

  @Test
  void theFormerVotersWaitForTheNodeThatItMovedTo() {
    assertThat(leader()).isEmpty();

    cluster.start(7);
    cluster.awaitJoined();
    world.runUntil("there is a leader", () -> leader().isPresent());
    world.runFor(ofSeconds(1));
    assertThat(leader().orElseThrow().status().commitIndex()).isGreaterThan(committed);
    assertThat(replica(7).status().standing()).isEqualTo(Standing.SOUND);
  }

  @Test
  void anAlarmNamesThatNodeAndTheGroupCanBeRecoveredWithoutIt() {
    assertThat(world.await(cluster.context(1).alarms().list()))
        .anyMatch(
            alarm -> alarm.kind().equals("no-leader") && alarm.message().endsWith("on node-7."));

    var recovery = new PartitionRecovery(cluster.context(1));
    world.await(recovery.recover(world.await(recovery.survey(SHARD))));
    world.runUntil("there is a leader", () -> leader().isPresent());
  }

  private void moveTo(int... nodes) {
    place(nodes);
    world.runUntil(
        "the shard has moved",
        () ->
            placement().leaving().isEmpty()
                && leader()
                    .filter(
                        one ->
                            Set.copyOf(one.status().membership().voters())
                                .equals(Set.copyOf(ids(nodes))))
                    .isPresent());
  }

  private void place(int... nodes) {
    world.await(
        cluster
            .context(1)
            .metadata()
            .update(tx -> Placements.put(tx, Placement.find(tx, SHARD).movedTo(ids(nodes)))));
  }

  private static List<NodeId> ids(int... nodes) {
    return IntStream.of(nodes).mapToObj(NodeId::new).toList();
  }

  private Placement placement() {
    return Placement.find(cluster.context(1).metadata().image(), SHARD);
  }

  private Replica<?> replica(int node) {
    return cluster.context(node).groups().find(SHARD).orElseThrow();
  }

  private Optional<Replica<?>> leader() {
    return Stream.of(4, 5, 6, 7)
        .filter(cluster::joined)
        .flatMap(node -> cluster.context(node).groups().find(SHARD).stream())
        .filter(Replica::hasLeaderLease)
        .findAny();
  }
}
