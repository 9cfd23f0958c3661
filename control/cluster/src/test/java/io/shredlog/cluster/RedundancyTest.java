package io.shredlog.cluster;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.KeptInPlace;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Draining and removing nodes leaves one cluster, with three replicas in three zones. */
class RedundancyTest {
  private final SimWorld world = new SimWorld(1);
  private SimCluster<Tallies> cluster;

  /** Log nodes from 1 on, with a letter for each one's zone. */
  private void start(String zones) {
    var nodes = new ArrayList<NodeInfo>();
    for (int id = 1; id <= zones.length(); id++) {
      nodes.add(node(id, zones.charAt(id - 1), Role.LOG, Role.KEY_SHARD, Role.CONTROLLER));
    }
    IntStream.range(101, 105).forEach(id -> nodes.add(node(id, "abc".charAt(id % 3), Role.KEEPER)));
    cluster = new SimCluster<>(world, new ClusterSettings("c", 3, 3, false, nodes), Tallies::new);
  }

  private static NodeInfo node(int id, char zone, Role... roles) {
    return new NodeInfo(
        new NodeId(id), "n" + id, List.of(roles), "" + zone, "h", 1, 2, 3, null, false);
  }

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return world.await(cluster.context(4).admin().call("admin", route, request));
  }

  private void drain(String... names) {
    List.of(names).forEach(name -> call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, false)));
    world.runFor(ofMinutes(1));
  }

  private StreamInfo create() {
    return world.await(
        cluster.context(4).streams().create(new NewStream("s", 2, Contents.PLAINTEXT, null, 0, 0)));
  }

  private List<Placement> placementsOf(StreamInfo stream) {
    return Placement.of(cluster.context(4).metadata().image(), stream);
  }

  @Test
  void emptyNodesAreNotRemovedWhileOthersAreDrainedOnTheirAccount() {
    start("aaaaa");
    for (int dead : List.of(1, 2)) {
      cluster.machine(dead).kill();
      world.runFor(ofMinutes(3));
    }
    drain("n3", "n5");

    assertThatThrownBy(() -> call(NodeRoutes.REMOVE, new NodeRoutes.Named("n1")))
        .hasMessageContaining("Too few other nodes");
    call(NodeRoutes.DRAIN, new NodeRoutes.Drain("n3", true));
    assertThat(call(NodeRoutes.REMOVE, new NodeRoutes.Named("n1")).removed()).isTrue();
  }

  @Test
  void aNewStreamTakesDrainingNodesRatherThanFewerReplicas() {
    start("aaaa");
    world.await(
        cluster
            .context(4)
            .metadata()
            .update(
                tx -> {
                  for (int id = 1; id <= 3; id++) {
                    NodeInfo node = NodeInfo.find(tx, new NodeId(id));
                    tx.put(NodeInfo.TABLE, node.id().toString(), node.withDraining(true));
                  }
                }));

    assertThat(placementsOf(create()))
        .map(placed -> placed.replicas().size())
        .containsExactly(3, 3);
  }

  @Test
  void aThirdZonesLastNodeGoesOnlyOnceItIsReplacedOrLost() {
    start("cbaa");
    assertThatThrownBy(() -> drain("n1")).hasMessageContaining("zone c");

    cluster.add(call(NodeRoutes.ADD, node(5, 'd', Role.LOG, Role.KEY_SHARD, Role.CONTROLLER)));
    cluster.awaitJoined();
    drain("n1");
    assertThat(call(NodeRoutes.REMOVE, new NodeRoutes.Named("n1")).removed()).isTrue();

    cluster.machine(2).kill();
    world.runFor(ofSeconds(30));
    drain("n2");
    assertThat(call(NodeRoutes.REMOVE, new NodeRoutes.Named("n2")).removed()).isTrue();
  }

  @Test
  void aDeadNodeDoesNotStandInForItsZonesLastRunningOne() {
    start("ccbaa");
    cluster.machine(1).kill();
    world.runFor(ofSeconds(30));

    assertThatThrownBy(() -> drain("n2")).hasMessageContaining("zone c");
  }

  @Test
  void aNodeIsDrainedAsSoonAsItsZoneHasAnother() {
    start("cbaa");
    world.runFor(ofMinutes(2));
    cluster.add(call(NodeRoutes.ADD, node(5, 'c', Role.LOG, Role.KEY_SHARD, Role.CONTROLLER)));
    cluster.awaitJoined();
    drain("n1");
    assertThat(call(NodeRoutes.REMOVE, new NodeRoutes.Named("n1")).removed()).isTrue();
  }

  @Test
  void aNewStreamTakesDrainingNodesRatherThanDeadOnes() {
    start("aaaaaaaa");
    List.of(7, 8).forEach(id -> cluster.machine(id).kill());
    world.runFor(ofSeconds(10));
    for (String name : List.of("n1", "n2", "n3", "n5", "n6")) {
      call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, false));
    }

    assertThat(placementsOf(create()))
        .flatMap(Placement::replicas)
        .doesNotContain(new NodeId(7), new NodeId(8));
  }

  @Test
  void shardsMoveOnlyWhereMemoryHasRoomWhoeverLeadsOrRestarts() {
    start("aabbcc");
    // Each of three shards takes 100 bytes, on each of three nodes.
    world.runFor(ofSeconds(30));
    long before = keyShardsOn(2);
    IntStream.rangeClosed(2, 6)
        .forEach(id -> limitKeyShards(id, id == 2 ? before : keyShardsOn(id) + 1));
    cluster.machine(1).kill();
    world.runFor(ofMinutes(3));
    assertThat(keyShardsOn(2)).isEqualTo(before);
    assertThat(alarms()).contains("rebuild-waiting");
    drain("n1");
    assertThat(List.of(keyShardsOn(1), keyShardsOn(2))).containsExactly(0L, before);

    for (int id = 2; id <= 6; id++) {
      long held = keyShardsOn(id);
      cluster.machine(id).kill();
      cluster.start(id);
      world.runFor(ofSeconds(20));
      limitKeyShards(id, held);
      assertThat(keyShardsOn(2)).isEqualTo(before);
    }

    drain("n3");
    assertThat(keyShardsOn(3)).isPositive();
    assertThat(alarms()).contains("drain-stuck");
    limitKeyShards(2, 3);
    limitKeyShards(4, 3);
    world.runFor(ofMinutes(1));
    assertThat(keyShardsOn(3)).isZero();
    assertThat(alarms()).doesNotContain("drain-stuck");
  }

  private void limitKeyShards(int id, long shards) {
    cluster.context(id).hosting().limitMemory(GroupKind.KEY_SHARD, () -> 100 * shards);
  }

  private long keyShardsOn(int id) {
    return cluster.context(4).metadata().image().all(Placement.TABLE).stream()
        .filter(p -> p.kind() == GroupKind.KEY_SHARD && p.hosts().contains(new NodeId(id)))
        .count();
  }

  private List<String> alarms() {
    return world.await(cluster.context(4).alarms().list()).stream().map(Alarm::kind).toList();
  }

  @Test
  void aStreamThatIsKeptInPlaceStillRegainsItsZones() {
    start("cbaa");
    StreamInfo stream = create();
    world.await(cluster.context(4).metadata().update(tx -> KeptInPlace.set(tx, stream.id(), true)));
    cluster.machine(1).kill();
    world.runFor(ofMinutes(3));
    drain("n1");
    assertThat(placementsOf(stream)).noneMatch(placed -> placed.hosts().contains(new NodeId(1)));

    cluster.startAll();
    call(NodeRoutes.DRAIN, new NodeRoutes.Drain("n1", true));
    world.runFor(ofMinutes(1));
    assertThat(placementsOf(stream)).allMatch(placed -> placed.replicas().contains(new NodeId(1)));
  }

  @Test
  void aStreamThatIsKeptInPlaceStillLeavesALostNode() {
    start("cbac");
    StreamInfo stream = create();
    world.await(cluster.context(2).metadata().update(tx -> KeptInPlace.set(tx, stream.id(), true)));
    assertThat(placementsOf(stream)).anyMatch(placed -> placed.hosts().contains(new NodeId(1)));

    cluster.machine(1).kill();
    world.runFor(ofMinutes(3));

    assertThat(placementsOf(stream)).noneMatch(placed -> placed.hosts().contains(new NodeId(1)));
  }

  @Test
  void aGroupOutlivesTheZoneWithinWhichItsReplicaIsMoving() {
    start("aabc");
    Placement placed = placementsOf(create()).getFirst();
    var survivor = cluster.context(4).groups().find(placed.group()).orElseThrow();
    String moving = placed.replicas().contains(new NodeId(1)) ? "n1" : "n2";
    call(NodeRoutes.DRAIN, new NodeRoutes.Drain(moving, false));
    world.runUntil(
        "the new voter",
        () -> !placed.replicas().containsAll(survivor.status().membership().voters()));
    List.of(1, 2).forEach(id -> cluster.machine(id).kill());
    world.runFor(ofSeconds(30));

    assertThat(List.of(3, 4))
        .anyMatch(
            id -> cluster.context(id).groups().find(placed.group()).orElseThrow().hasLeaderLease());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void drainedFoundersOnNewDisksRejoin(boolean foundersFirst) {
    start("abc");
    for (int id = 4; id <= 6; id++) {
      var added = node(id, "abc".charAt(id % 3), Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
      cluster.add(world.await(cluster.context(1).admin().call("admin", NodeRoutes.ADD, added)));
    }
    cluster.awaitJoined();
    StreamInfo stream = create();
    drain("n1", "n2", "n3");
    List<Integer> founders = List.of(1, 2, 3);
    cluster.ids().forEach(id -> cluster.machine(id).kill());
    founders.forEach(id -> cluster.machine(id).replaceDisk(new SimDisk()));

    cluster.ids().stream()
        .filter(id -> founders.contains(id) == foundersFirst)
        .forEach(cluster::start);
    world.runFor(ofSeconds(10));
    cluster.startAll();

    for (int id : founders) {
      assertThat(StreamInfo.require(cluster.context(id).metadata().image(), "s").id())
          .isEqualTo(stream.id());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soTheyDoBesideEmptiedKeepers(int keepers) {
    start("abc");
    for (int id = 4; id <= 6; id++) {
      var added = node(id, "abc".charAt(id % 3), Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
      cluster.add(world.await(cluster.context(1).admin().call("admin", NodeRoutes.ADD, added)));
    }
    cluster.awaitJoined();
    StreamInfo stream = create();
    drain("n1", "n2", "n3");
    List<Integer> emptied = List.of(1, 2, 3, 101, 102).subList(0, 3 + keepers);
    cluster.ids().forEach(id -> cluster.machine(id).kill());
    emptied.forEach(id -> cluster.machine(id).replaceDisk(new SimDisk()));

    emptied.forEach(cluster::start);
    world.runFor(ofSeconds(20));
    cluster.ids().stream().filter(id -> !emptied.contains(id)).forEach(cluster::start);
    world.runFor(ofMinutes(2));
    cluster.awaitJoined();

    assertThat(cluster.ids())
        .allMatch(
            id -> StreamInfo.withId(cluster.context(id).metadata().image(), stream.id()) != null);
  }

  @Test
  void anOldDiskThatTakesOnReplicasRaisesNoAlarmOfARollback() {
    start("aaaa");
    StreamInfo stream = create();
    world.runFor(ofSeconds(5));
    SimDisk image = cluster.machine(4).disk().copy();
    drain("n4");
    cluster.machine(4).replaceDisk(image);
    cluster.startAll();
    call(NodeRoutes.DRAIN, new NodeRoutes.Drain("n4", true));
    call(NodeRoutes.DRAIN, new NodeRoutes.Drain("n1", false));

    for (int second = 0; second < 60; second++) {
      world.runFor(ofSeconds(1));
      assertThat(world.await(cluster.context(2).alarms().list()))
          .noneMatch(alarm -> alarm.kind().equals("disk-rolled-back"));
    }
    assertThat(cluster.context(4).groups().whenDiskFoundOld()).isDone();
    assertThat(placementsOf(stream)).allMatch(placed -> placed.replicas().contains(new NodeId(4)));
  }
}
