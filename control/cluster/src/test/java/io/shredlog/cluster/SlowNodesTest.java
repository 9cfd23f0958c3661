package io.shredlog.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A machine that is far slower than its peers leads nothing, and any other keeps its groups. */
class SlowNodesTest {
  enum Ailment {
    DELAY("there and back"),
    LOSS("lost"),
    DISK("to sync"),
    CPU("for a core");

    final String words;

    Ailment(String words) {
      this.words = words;
    }
  }

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> cluster = new SimCluster<>(world, SlowNodesTest::startBusy);

  private static Tallies startBusy(NodeContext node) {
    node.env()
        .threads()
        .controlLoop()
        .every(
            ofMillis(100),
            () ->
                node.groups().replicas().stream()
                    .filter(replica -> isTally(replica) && replica.status().leading())
                    .forEach(replica -> replica.propose(new byte[1])));
    return new Tallies(node);
  }

  private static boolean isTally(Replica<?> replica) {
    return !List.of(GroupKind.CONTROLLER.group(0), GroupKind.AUDIT.group(0)).contains(replica.id());
  }

  @BeforeEach
  void createStream() {
    var stream = new NewStream("orders", 6, Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(cluster.context(1).streams().create(stream));
    world.runFor(ofSeconds(10));
  }

  @ParameterizedTest
  @EnumSource
  void slowControllerGivesUpEverythingUntilItIsWell(Ailment ailment) {
    int node = leaderOf(GroupKind.CONTROLLER);
    demandTakeOver(node, ailment);

    heal(node);
    world.runFor(ofSeconds(9));
    assertThat(led(node)).isZero();
    world.runFor(ofSeconds(12));
    assertThat(led(node)).isGreaterThan(1);
    assertThat(alarms()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void slowKeeperGivesUpTheLedger(Ailment ailment) {
    demandTakeOver(leaderOf(GroupKind.LEDGER), ailment);
  }

  @ParameterizedTest
  @EnumSource
  void nothingMovesWhenEveryMachineIsSlow(Ailment ailment) {
    long terms = terms();
    for (int round = 0; round < 3; round++) {
      for (int node : cluster.ids()) {
        afflict(node, ailment, 1);
        world.runFor(ofMillis(100));
      }
      world.runFor(ofSeconds(20));
      assertThat(alarms()).isEmpty();
      cluster.ids().forEach(this::heal);
      world.runFor(ofSeconds(5));
    }

    assertThat(terms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @EnumSource
  void nothingMovesWhenOneOfSeveralBusyMachinesIsTwiceAsSlow(Ailment ailment) {
    long terms = terms();
    cluster.ids().forEach(node -> afflict(node, ailment, node == 1 ? 1 : 0.5));
    world.runFor(ofSeconds(60));

    assertThat(terms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "DISK", "CPU"})
  void nothingMovesForBadSeconds(Ailment ailment) {
    long terms = terms();
    for (int round = 0; round < 10; round++) {
      afflict(1, ailment, 1);
      world.runFor(ofSeconds(1));
      heal(1);
      world.runFor(ofSeconds(2));
    }

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void lossIsActedOnWithinFiveSeconds() {
    demandLossIsActedOn(Duration.ZERO);
  }

  @Test
  @KnownBug("sites-2")
  void lossIsActedOnWithinFiveSecondsAmongDistantMachines() {
    demandLossIsActedOn(ofMillis(12));
  }

  private static void demandLossIsActedOn(Duration distance) {
    for (int seed = 0; seed < 100; seed++) {
      var other = new SimWorld(seed);
      other.network().stretch(distance);
      var lossy = new SimCluster<>(other, Tallies::new);
      other.runFor(ofSeconds(5));
      other.network().slow(new NodeId(1), Duration.ZERO, 0.05);
      other.runFor(ofSeconds(5));
      assertThat(lossy.context(1).groups().replicas()).noneMatch(Replica::hasLeaderLease);
    }
  }

  @Test
  void slowDiskIsFoundWhileNothingIsWritten() {
    var quietWorld = new SimWorld(1);
    var quiet = new SimCluster<>(quietWorld, Tallies::new);
    quietWorld.runFor(ofSeconds(10));
    quiet.machine(1).slowDisk(ofMillis(600));

    quietWorld.runUntil(
        "it gives way", ofSeconds(10), () -> quiet.context(1).groups().isUnfitAlone());
  }

  @Test
  void nodeThatIsSlowOnlyWhileItLeadsIsTriedEverLessOften() {
    int relapses = 0;
    boolean leading = false;
    for (int tenth = 0; tenth < 3000; tenth++) {
      if (leading != led(1) > 0) {
        leading = !leading;
        relapses += leading ? 1 : 0;
        cluster.machine(1).stealCores(ofMillis(leading ? 180 : 0));
      }
      world.runFor(ofMillis(100));
    }

    assertThat(relapses).isEqualTo(5);
  }

  @Test
  void slowNodeHandsNothingToOneThatHasNoRoom() {
    cluster.machine(2).stealCores(ofMillis(130));
    world.runFor(ofSeconds(5));
    long kept = led(2);
    assertThat(kept).isPositive();
    assertThat(cluster.context(1).groups().isFit(new NodeId(2))).isFalse();

    afflict(1, Ailment.DISK, 1);
    world.runUntil("it leads nothing", ofSeconds(10), () -> led(1) == 0);
    world.runFor(ofSeconds(1));
    assertThat(led(2)).isEqualTo(kept);
  }

  @Test
  void survivorIsNotSlowForHavingLostItsPeers() {
    world.network().isolate(new NodeId(2));
    cluster.machine(3).pause();
    for (int tenth = 0; tenth < 100; tenth++) {
      world.runFor(ofMillis(100));
      assertThat(cluster.context(1).groups().isUnfitAlone()).isFalse();
    }
  }

  @Test
  void survivorIsNotSlowForItsLastPeersPauses() {
    world.network().isolate(new NodeId(3));
    world.runFor(ofSeconds(10));
    long kept = led(1);

    for (int pause = 0; pause < 60; pause++) {
      cluster.machine(2).pause();
      world.runFor(ofMillis(150));
      cluster.machine(2).resume();
      world.runFor(ofMillis(3));
      assertThat(cluster.context(1).groups().isFit(new NodeId(1))).isTrue();
    }
    assertThat(led(1)).isPositive().isGreaterThanOrEqualTo(kept);
  }

  private void demandTakeOver(int node, Ailment ailment) {
    afflict(node, ailment, 1);
    world.runUntil("it leads nothing", ofSeconds(5), () -> led(node) == 0);
    world.runFor(ofSeconds(1));
    long terms = terms();
    world.runFor(ofSeconds(40));

    assertThat(terms()).isEqualTo(terms);
    assertThat(alarms())
        .singleElement()
        .satisfies(
            alarm -> {
              assertThat(alarm.kind()).isEqualTo("node-unfit");
              assertThat(alarm.subject()).isEqualTo(cluster.context(node).self().name());
              assertThat(alarm.message()).contains(ailment.words);
            });
  }

  private void afflict(int node, Ailment ailment, double share) {
    var id = new NodeId(node);
    switch (ailment) {
      case DELAY -> world.network().slow(id, ofMillis((long) (150 * share)), 0);
      case LOSS -> world.network().slow(id, Duration.ZERO, 0.05 * share);
      case DISK -> cluster.machine(node).slowDisk(ofMillis((long) (300 * share)));
      case CPU -> cluster.machine(node).stealCores(ofMillis(200 - (long) (20 / share)));
    }
  }

  private void heal(int node) {
    world.network().slow(new NodeId(node), Duration.ZERO, 0);
    cluster.machine(node).slowDisk(ofMillis(2));
    cluster.machine(node).stealCores(Duration.ZERO);
  }

  private List<Alarm> alarms() {
    return world.await(cluster.context(2).alarms().list());
  }

  private int leaderOf(GroupKind kind) {
    return cluster.ids().stream()
        .filter(
            id -> replicas(id).anyMatch(r -> r.id().equals(kind.group(0)) && r.status().leading()))
        .findAny()
        .orElseThrow();
  }

  private long led(int node) {
    return replicas(node).filter(replica -> replica.status().leading()).count();
  }

  private long terms() {
    return cluster.ids().stream().flatMap(this::replicas).mapToLong(r -> r.status().term()).sum();
  }

  private Stream<Replica<?>> replicas(int node) {
    return cluster.context(node).groups().replicas().stream();
  }
}
