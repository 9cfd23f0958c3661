package io.shredlog.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgreedTimeTest {
  private static final long SLACK_MILLIS = 2_000;

  private SimWorld world;
  private SimCluster<?> cluster;

  @ParameterizedTest
  @CsvSource({"abc, aabbcc", "abc, abcd", "aaaaaaaabc, abcd", "aaaaabbbbbccccc, aabbcc"})
  void noOneZoneDecidesTheTime(String logZones, String keeperZones) {
    start(1, logZones, keeperZones);
    for (int days : List.of(100, -730)) {
      jump(inZone("a"), Duration.ofDays(days));
      assertNoNodeIsMisledFor(12);
      assertEveryNodeHasATime();
      jump(inZone("a"), Duration.ofDays(-days));
      assertNoNodeIsMisledFor(6);
    }
  }

  /** Each seed has the nodes hear of the new times in another order. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aLargeZoneWhoseClocksAreSetBackHoldsNoDeletionUp(long seed) {
    start(seed, "aaaaaaaabc", "abcd");
    jump(inZone("a"), Duration.ofDays(100));
    world.runFor(Duration.ofSeconds(12));
    jump(inZone("a"), Duration.ofDays(-100));
    world.runFor(Duration.ofSeconds(6));
    jump(inZone("a"), Duration.ofDays(-730));

    assertNoNodeIsMisledFor(12);
    assertEveryNodeHasATime();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, -730})
  void norDoTheFewNodesOutsideAZoneThatHasMost(int days) {
    start(1, "aaaaabc", "abcd");
    var others = new ArrayList<>(cluster.ids());
    others.removeAll(inZone("a"));
    jump(others, Duration.ofDays(days));
    assertNoNodeIsMisledFor(40);
    assertEveryNodeHasATime();

    cluster.machine(1).kill();
    cluster.startAll();
    assertNoNodeIsMisledFor(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, -100})
  void norWhileAnotherZoneIsDown(int days) {
    start(1, "abc", "abcd");
    jump(inZone("a"), Duration.ofDays(days));
    inZone("b").forEach(id -> cluster.machine(id).kill());
    assertNoNodeIsMisledFor(45);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noMinorityDoesWhicheverNodesStopOrStart(long seed) {
    var random = new Random(seed);
    start(seed, "abc", seed % 2 == 0 ? "abcd" : "aabbcc");
    var ids = new ArrayList<>(cluster.ids());
    Collections.shuffle(ids, random);
    jump(ids.subList(0, ids.size() / 2), Duration.ofDays(seed % 4 < 2 ? 100 : -100));
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(ids, random);
      ids.subList(0, random.nextInt(1, ids.size())).forEach(id -> cluster.machine(id).kill());
      assertNoNodeIsMisledFor(40);
      cluster.startAll();
      assertNoNodeIsMisledFor(12);
      assertEveryNodeHasATime();
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 100", "11, 100", "11, -100"})
  void norInAClusterWhoseNodesEachAskOnlySome(int ofEachZone, int days) {
    var random = new Random(ofEachZone);
    start(1, "abc".repeat(ofEachZone), "aabbcc");
    var ids = new ArrayList<>(cluster.ids());
    Collections.shuffle(ids, random);
    jump(ids.subList(0, ids.size() / 2), Duration.ofDays(days));
    assertThat(world.await(cluster.context(ids.getFirst()).time().awaitKnown()))
        .isCloseTo(trueMillis(), within(SLACK_MILLIS));
    assertNoNodeIsMisledFor(20);
    assertEveryNodeHasATime();

    inZone("b").forEach(id -> cluster.machine(id).kill());
    assertNoNodeIsMisledFor(20);
    cluster.startAll();
    assertNoNodeIsMisledFor(20);
    assertEveryNodeHasATime();
  }

  @Test
  void aMachineWhoseClocksStoodStillPutsNoOtherClockBack() {
    world = new SimWorld(1);
    var origin = new NodeId(1);
    List<HeardClocks> nodes =
        Stream.of(1, 2, 3, 4).map(id -> new HeardClocks(world.machine(id).boot())).toList();
    world.await(nodes.get(1).askTime(origin));
    world.machine(2).driftClock(0.001);
    world.runFor(Duration.ofMinutes(1));
    world.await(nodes.get(2).askTime(origin));
    world.runFor(Duration.ofSeconds(1));
    world.machine(2).driftClock(1);

    HeardClocks hearer = nodes.get(3);
    world.await(hearer.askHearsay(new NodeId(3)));
    HeardClocks.Reading right = hearer.since(origin, Long.MIN_VALUE / 2);
    world.await(hearer.askHearsay(new NodeId(2)));

    assertThat(hearer.since(origin, Long.MIN_VALUE / 2)).isNotNull().isEqualTo(right);
  }

  @Test
  void clocksThatAreOnlyMinutesBehindBringNoDateForwardEither() {
    start(1, "abc", "aabbcc");
    jump(inZone("a"), Duration.ofMinutes(-4));
    inZone("b").forEach(id -> cluster.machine(id).kill());
    world.runFor(Duration.ofSeconds(40));

    assertThat(world.await(cluster.context(1).time().awaitKnown()))
        .isCloseTo(trueMillis(), within(SLACK_MILLIS));
  }

  @Test
  void theLossOfAZoneThatHasMostNodesLeavesTheOthersATime() {
    start(1, "bcaaaaaaaa", "abcd");
    inZone("a").forEach(id -> cluster.machine(id).kill());
    assertNoNodeIsMisledFor(40);
    assertEveryNodeHasATime();
  }

  @Test
  void nodesThatHaveNeverStartedHaveNoSeats() {
    start(1, "abc", "abcd");
    var added = new ArrayList<NodeInfo>();
    add(added, 4, "aabbcc", List.of(Role.LOG));
    world.await(
        cluster
            .context(1)
            .metadata()
            .update(tx -> added.forEach(one -> tx.put(NodeInfo.TABLE, one.id().toString(), one))));
    inZone("a").forEach(id -> cluster.machine(id).kill());
    assertNoNodeIsMisledFor(40);
    assertEveryNodeHasATime();
  }

  @Test
  void clocksThatAllDifferStopNeitherDatingNorDeleting() {
    start(1, "abcd", "abcd");
    cluster.ids().forEach(id -> cluster.machine(id).jumpWallClock(Duration.ofHours(id)));
    cluster.machine(1).kill();
    cluster.startAll();
    world.runFor(Duration.ofSeconds(6));
    assertThat(cluster.context(1).time().known()).isPresent();

    List.of(1, 2).forEach(id -> cluster.machine(id).kill());
    cluster.start(1);
    cluster.awaitJoined();

    AgreedTime time = cluster.context(1).time();
    assertThat(world.await(time.awaitReached())).isLessThan(time.knownOrLater().orElseThrow());
  }

  /** Each letter is a node in that zone. */
  private void start(long seed, String logZones, String keeperZones) {
    var nodes = new ArrayList<NodeInfo>();
    add(nodes, 1, logZones, List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER));
    add(nodes, ClusterSettings.FIRST_KEEPER, keeperZones, List.of(Role.KEEPER));
    world = new SimWorld(seed);
    cluster = new SimCluster<>(world, new ClusterSettings("sim", 1, 0, false, nodes), node -> node);
    world.runFor(Duration.ofSeconds(12));
  }

  private static void add(List<NodeInfo> nodes, int first, String zones, List<Role> roles) {
    for (int n = 0; n < zones.length(); n++) {
      var id = new NodeId(first + n);
      String zone = zones.substring(n, n + 1);
      nodes.add(new NodeInfo(id, "n" + id, roles, zone, "h" + id, 1, 2, 3, null, false));
    }
  }

  private List<Integer> inZone(String zone) {
    return running().stream().filter(id -> cluster.context(id).self().zone().equals(zone)).toList();
  }

  private List<Integer> running() {
    return cluster.ids().stream().filter(cluster::joined).toList();
  }

  private void jump(List<Integer> ids, Duration by) {
    ids.forEach(id -> cluster.machine(id).jumpWallClock(by));
  }

  private long trueMillis() {
    return SimMachine.TRUE_EPOCH_MILLIS + world.nanos() / 1_000_000;
  }

  private void assertNoNodeIsMisledFor(int seconds) {
    for (int step = 0; step < seconds * 4; step++) {
      for (int id : running()) {
        AgreedTime time = cluster.context(id).time();
        long now = trueMillis();
        time.reached().ifPresent(at -> assertThat(at).isLessThan(now + SLACK_MILLIS));
        time.known().ifPresent(at -> assertThat(at).isCloseTo(now, within(SLACK_MILLIS)));
      }
      world.runFor(Duration.ofMillis(250));
    }
  }

  private void assertEveryNodeHasATime() {
    for (int id : running()) {
      AgreedTime time = cluster.context(id).time();
      assertThat(time.known()).isPresent();
      assertThat(time.reached().orElseThrow()).isCloseTo(trueMillis(), within(SLACK_MILLIS));
    }
  }
}
