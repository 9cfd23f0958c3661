package io.shredlog.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.metadata.ImageCache;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.time.ClockPauseDetector;
import io.shredlog.cluster.topology.RelayTree;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent node is waited for once, and never acts on an image from before a confirmed change. */
class EnforcementTest {
  private static final Table<Integer> CHANGES = new Table<>("changes", Integer.class);
  private static final Duration QUICK = ofMillis(300);
  private static final int ADMIN = 4;
  private static final int SILENT = 5;
  private static final int[] KEEPERS = {101, 102, 103, 104};

  /** Nodes 1 to 3 are the controllers. */
  private static final class Site {
    final SimWorld world;
    final SimCluster<ClockPauseDetector> cluster;
    int made;
    int confirmed;
    Function<Metadata, CompletableFuture<Void>> enforcing = Metadata::awaitEnforced;

    Site(long seed, int logNodes) {
      world = new SimWorld(seed);
      cluster =
          new SimCluster<>(
              world,
              ClusterSettings.local("sim", logNodes, 4, 9092, false),
              node -> {
                var _ = new Tallies(node);
                return new ClockPauseDetector(node, ofSeconds(5));
              });
      world.runFor(ofSeconds(5));
    }

    static Site afterOutlastingTheSilentNode() {
      var site = new Site(1, 5);
      site.world.network().isolate(new NodeId(SILENT));
      assertThat(site.change()).isGreaterThan(ofSeconds(5));
      return site;
    }

    static Site withOnlyAnEmptyKeeperAndALaggingOne() {
      var site = new Site(1, 5);
      List<NodeId> cutOff = IntStream.of(SILENT, 103).mapToObj(NodeId::new).toList();
      List<NodeId> rest =
          IntStream.of(1, 2, 3, ADMIN, 101, 102, 104).mapToObj(NodeId::new).toList();
      site.world.network().partition(cutOff, rest);
      site.change();
      rest.forEach(node -> site.cluster.machine(node.value()).kill());
      site.cluster.machine(102).replaceDisk(new SimDisk());
      site.world.network().heal();
      site.cluster.start(102);
      return site;
    }

    Metadata metadata(int node) {
      return cluster.context(node).metadata();
    }

    CompletableFuture<Void> beginChange() {
      int number = ++made;
      return metadata(ADMIN)
          .update(edit -> edit.put(CHANGES, "last", Math.max(number, lastIn(edit))))
          .thenCompose(_ -> enforcing.apply(metadata(ADMIN)))
          .thenRun(() -> confirmed = Math.max(confirmed, number));
    }

    Duration change() {
      long began = world.nanos();
      world.await(beginChange());
      return Duration.ofNanos(world.nanos() - began);
    }

    static int lastIn(Rows rows) {
      return Objects.requireNonNullElse(rows.get(CHANGES, "last"), 0);
    }

    void letSilentNodeReachOnly(int... nodes) {
      world.network().heal();
      var others =
          cluster.ids().stream()
              .filter(id -> id != SILENT && IntStream.of(nodes).noneMatch(id::equals));
      world.network().partition(List.of(new NodeId(SILENT)), others.map(NodeId::new).toList());
    }

    /** A fetch asks the same: it needs the lease, and then proof that the clock has run. */
    void expectNothingStale(int node, Duration time) {
      for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
        if (metadata(node).isInformed() && lastIn(metadata(node).image()) < confirmed) {
          var served = cluster.services(node).confirm().handle((_, error) -> error == null);
          assertThat(world.await(served)).as("served from before change " + confirmed).isFalse();
        }
        world.runFor(ofMillis(10));
      }
    }

    /** Leaves it with a fresh lease from two keepers, and cut off from everyone. */
    void letKeepersRenewItsLease() {
      letSilentNodeReachOnly(101, 102);
      world.runFor(ofSeconds(4));
      letSilentNodeReachOnly();
      assertThat(metadata(SILENT).isInformed()).isTrue();
    }
  }

  @Test
  void onlyTheFirstChangeWaitsForASilentNode() {
    var site = Site.afterOutlastingTheSilentNode();

    for (int i = 0; i < 5; i++) {
      assertThat(site.change()).isLessThan(QUICK);
      assertThat(site.metadata(SILENT).isInformed()).isFalse();
    }
  }

  @Test
  void aChangeIsHandedToEveryLogNodeAndSavedByKeepersWithoutTheController() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.world
        .network()
        .intercept(
            (_, _, method, _) ->
                method.matches("metadata.(watch|spread|save)") ? null : Duration.ZERO);

    for (int change = 1; change <= 3; change++) {
      assertThat(site.change()).isLessThan(ofMillis(50));
      for (int node = 1; node <= SILENT; node++) {
        assertThat(Site.lastIn(site.metadata(node).image())).isEqualTo(change);
      }
    }
    site.cluster.ids().forEach(id -> site.cluster.machine(id).cutPower());
    assertThat(
            IntStream.of(KEEPERS)
                .mapToObj(id -> new ImageCache(site.cluster.machine(id).boot(), "sim", false))
                .filter(saved -> Site.lastIn(saved.image()) == 3))
        .hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void aKeeperThatLosesPowerKeepsEveryChangeThatItHadTaken(int writes) {
    var site = new Site(writes, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.change();
    SimMachine keeper = site.cluster.machine(101);
    keeper.disk().cutPowerAtChange(writes);

    int taken = 0;
    while (keeper.running()) {
      taken = site.confirmed;
      site.change();
      site.world.runFor(ofMillis(60));
    }

    assertThat(Site.lastIn(new ImageCache(keeper.boot(), "sim", false).image()))
        .isGreaterThanOrEqualTo(taken);
  }

  @Test
  void aKeeperAddsNoChangeBehindOneThatWasCutShort() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.change();
    site.change();
    SimMachine keeper = site.cluster.machine(101);
    keeper.cutPower();
    byte[] changes = Objects.requireNonNull(keeper.disk().contents().get("metadata.changes"));
    keeper.disk().overwrite("metadata.changes", Arrays.copyOf(changes, changes.length - 3));
    site.cluster.start(101);
    site.world.runFor(ofMillis(50));
    assertThat(Site.lastIn(site.metadata(101).image())).isPositive();

    site.change();
    keeper.cutPower();

    assertThat(Site.lastIn(new ImageCache(keeper.boot(), "sim", false).image())).isEqualTo(3);
  }

  @Test
  void handedChangesSoonJoinTheWholeImage() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.change();
    SimMachine keeper = site.cluster.machine(101);
    assertThat(keeper.disk().contents()).containsKey("metadata.changes");

    site.world.runFor(ofSeconds(2));
    keeper.cutPower();

    assertThat(keeper.disk().contents()).doesNotContainKey("metadata.changes");
    assertThat(Site.lastIn(new ImageCache(keeper.boot(), "sim", false).image())).isEqualTo(1);
  }

  @Test
  void aNodeThatTakesNoHandedChangeIsOutlastedOnce() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.change();
    site.world.network().isolate(new NodeId(SILENT));

    assertThat(site.change()).isGreaterThan(ofSeconds(5));
    assertThat(site.metadata(SILENT).isInformed()).isFalse();
    assertThat(site.change()).isLessThan(QUICK);
  }

  @Test
  void changesAreHandedOverPastAnAbsentNodeUnlessKeepersHaveGivenItALease() {
    var site = Site.afterOutlastingTheSilentNode();
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    var spreads = new AtomicBoolean();
    site.world
        .network()
        .intercept(
            (_, _, method, _) -> {
              spreads.compareAndSet(false, method.equals("metadata.spread"));
              return Duration.ZERO;
            });
    assertThat(site.change()).isLessThan(ofMillis(50));
    assertThat(spreads).isFalse();

    site.letKeepersRenewItsLease();

    assertThat(site.change()).isGreaterThan(ofSeconds(5));
    assertThat(site.metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void aSlowKeeperHoldsUpNoHandedChangeOnceMostHaveWrittenItWhole() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.world
        .network()
        .intercept((_, to, _, _) -> to.value() == 104 ? ofMillis(400) : Duration.ZERO);

    for (int change = 1; change <= 5; change++) {
      assertThat(site.change()).isLessThan(ofMillis(150));
    }

    for (int id = 101; id <= 103; id++) {
      SimMachine keeper = site.cluster.machine(id);
      keeper.cutPower();
      assertThat(keeper.disk().contents()).doesNotContainKey("metadata.changes");
      assertThat(Site.lastIn(new ImageCache(keeper.boot(), "sim", false).image())).isEqualTo(5);
    }
  }

  @Test
  void norDoesANodeThatServesNoEvents() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    var shard =
        new NodeInfo(
            new NodeId(6),
            "shard",
            List.of(Role.KEY_SHARD),
            "z",
            "127.0.0.1",
            1,
            2,
            3,
            null,
            false);
    site.cluster.add(
        site.world.await(site.cluster.context(1).admin().call("test", NodeRoutes.ADD, shard)));
    site.cluster.awaitJoined();
    site.world.runFor(ofSeconds(5));
    site.world.network().isolate(shard.id());

    assertThat(site.change()).isLessThan(ofMillis(50));
  }

  @Test
  void aHandedChangeIsNotConfirmedByHalfOfTheKeepers() {
    var site = new Site(1, 5);
    site.enforcing = Metadata::awaitEnforcedAndSaved;
    site.change();
    IntStream.of(101, 102).forEach(keeper -> site.cluster.machine(keeper).kill());

    assertThatThrownBy(site::change).hasMessageContaining("keepers have not saved it");
  }

  @Test
  void evenIfAKeeperIsSilentToo() {
    var site = Site.afterOutlastingTheSilentNode();
    site.world.network().isolate(new NodeId(103));
    site.world.runFor(ofSeconds(4));

    assertThat(site.change()).isLessThan(QUICK);
  }

  @Test
  void aLeaseThatKeepersHaveSinceGivenIsOutlasted() {
    var site = Site.afterOutlastingTheSilentNode();
    site.letKeepersRenewItsLease();

    site.change();

    assertThat(site.metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void thoughTheyHaveRestartedAndForgottenIt() {
    var site = Site.afterOutlastingTheSilentNode();
    site.letKeepersRenewItsLease();
    IntStream.of(KEEPERS).forEach(keeper -> site.cluster.machine(keeper).kill());
    site.cluster.startAll();

    site.change();

    assertThat(site.metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void aMarkedNodeTakesNoLeaseFromTheControllerWhichTheKeepersWouldNotKnowOf() {
    var site = Site.afterOutlastingTheSilentNode();
    site.letSilentNodeReachOnly(1, 2, 3);
    site.world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.value() == SILENT && method.contains("metadata.commit")
                    ? null
                    : Duration.ZERO);
    site.world.runFor(ofSeconds(8));
    assertThat(Site.lastIn(site.metadata(SILENT).image())).isEqualTo(1);
    site.letSilentNodeReachOnly();

    site.change();

    assertThat(site.metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void aNodeThatReturnsNeedsNoKeepersAndIsOutlastedAfreshNextTime() {
    var site = Site.afterOutlastingTheSilentNode();
    site.letSilentNodeReachOnly(1, 2, 3, ADMIN);
    site.world.runFor(ofSeconds(8));
    assertThat(site.metadata(SILENT).isInformed()).isTrue();
    site.letSilentNodeReachOnly();

    site.change();

    assertThat(site.metadata(SILENT).isInformed()).isFalse();
  }

  @Test
  void keepersThatLosePowerJustAfterAChangeDoNotVouchForTheImageBefore() {
    var site = Site.afterOutlastingTheSilentNode();
    assertThat(site.change()).isLessThan(QUICK);
    IntStream.of(KEEPERS).forEach(keeper -> site.cluster.machine(keeper).cutPower());
    IntStream.of(1, 2, 3, ADMIN).forEach(node -> site.cluster.machine(node).kill());
    site.world.network().heal();
    IntStream.of(KEEPERS).forEach(site.cluster::start);

    site.expectNothingStale(SILENT, ofSeconds(8));

    assertThat(site.metadata(SILENT).isInformed()).isTrue();
  }

  @Test
  void norDoThoseThatLosePowerWhileANodeIsBeingOutlasted() {
    var site = new Site(1, 5);
    site.cluster.machine(SILENT).kill();
    site.world.runFor(ofSeconds(4));
    CompletableFuture<Void> change = site.beginChange();
    site.world.runFor(ofMillis(150));
    IntStream.of(KEEPERS).forEach(keeper -> site.cluster.machine(keeper).cutPower());
    site.world
        .network()
        .partition(
            IntStream.of(1, 2, 3, ADMIN).mapToObj(NodeId::new).toList(),
            IntStream.of(SILENT, 101, 102, 103, 104).mapToObj(NodeId::new).toList());
    site.cluster.startAll();
    site.world.await(change);

    site.expectNothingStale(SILENT, ofSeconds(8));
  }

  @Test
  void norDoesOneOnAnEmptyDiskBesideOneThatMissedTheChange() {
    var site = Site.withOnlyAnEmptyKeeperAndALaggingOne();

    site.expectNothingStale(SILENT, ofSeconds(15));
  }

  @Test
  void thoughItRestartsWithThatOnesImage() {
    var site = Site.withOnlyAnEmptyKeeperAndALaggingOne();
    site.world.runFor(ofSeconds(10));
    site.cluster.machine(102).cutPower();
    site.cluster.start(102);

    site.expectNothingStale(SILENT, ofSeconds(15));
  }

  @Test
  void butOnceItHasHeardTheControllerItVouchesAfterARestartToo() {
    var site = Site.withOnlyAnEmptyKeeperAndALaggingOne();
    site.world.runFor(ofSeconds(10));
    site.cluster.startAll();
    site.world.runFor(ofSeconds(20));
    IntStream.of(1, 2, 3, ADMIN, 101, 102, 104).forEach(id -> site.cluster.machine(id).cutPower());
    site.cluster.start(102);
    site.cluster.awaitJoined();

    site.expectNothingStale(SILENT, ofSeconds(8));

    assertThat(site.metadata(SILENT).isInformed()).isTrue();
  }

  @Test
  void aNodeWhoseClockStoodStillThroughAQuickChangeServesNothingOnItsOldLease() {
    var site = Site.afterOutlastingTheSilentNode();
    site.letKeepersRenewItsLease();
    SimMachine machine = site.cluster.machine(SILENT);
    machine.pause();
    machine.driftClock(1e-6);
    site.world.runFor(ofSeconds(6));
    assertThat(site.change()).isLessThan(QUICK);
    site.letSilentNodeReachOnly(KEEPERS);
    machine.driftClock(1);
    machine.resume();

    assertThat(site.metadata(SILENT).isInformed()).isTrue();
    site.expectNothingStale(SILENT, ofSeconds(8));
  }

  @Test
  void aMarkedNodeTakesNoLeaseFromItsRelayEither() {
    var site = new Site(1, 34);
    var child = new NodeId(34);
    NodeId relay = RelayTree.of(child, site.metadata(1).image().all(NodeInfo.TABLE)).parent();
    assertThat(relay).isNotNull();
    site.world.network().isolate(child);
    site.change();
    site.world.network().heal();
    site.world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.equals(child) && method.contains("metadata.") && !method.contains("-relay")
                    ? null
                    : Duration.ZERO);
    site.world.runUntil("its relay has told it", () -> Site.lastIn(site.metadata(34).image()) == 1);
    site.world.runFor(ofSeconds(2));

    assertThat(site.metadata(34).isInformed()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"34, 2, 1", "34, 2, 1e-6", "5, 1, 1", "5, 1, 1e-6"})
  void aRelayOrLeaderThatWasPausedGivesNoLeaseOnItsOldImage(
      int nodes, int leader, double clockRate) {
    var site = new Site(1, nodes);
    var child = new NodeId(nodes);
    var relay = new NodeId(1);
    for (int controller = 1; controller <= 3; controller++) {
      var _ =
          site.cluster
              .context(controller)
              .groups()
              .find(GroupKind.CONTROLLER.group(0))
              .orElseThrow()
              .transferLeadership(new NodeId(leader));
    }
    site.world.runFor(ofSeconds(5));
    SimMachine machine = site.cluster.machine(relay.value());
    machine.pause();
    machine.driftClock(clockRate);
    site.world.runFor(ofSeconds(1));
    // A node that hears no other zone has no lease anyway.
    List<NodeId> cutOff = List.of(child, relay, new NodeId(104));
    var rest = site.cluster.ids().stream().map(NodeId::new).filter(id -> !cutOff.contains(id));
    site.world.network().partition(cutOff, rest.toList());
    site.world.runFor(ofSeconds(5));
    site.change();

    String call = leader == relay.value() ? "watch" : "watch-relay";
    var asked = new AtomicBoolean();
    site.world
        .network()
        .intercept(
            (from, to, method, _) -> {
              asked.compareAndSet(
                  false, from.equals(child) && to.equals(relay) && method.contains(call));
              return Duration.ZERO;
            });
    site.world.runUntil("it is asked again", asked::get);
    machine.driftClock(1);
    machine.resume();

    for (int step = 0; step < 50; step++) {
      site.world.runFor(ofMillis(100));
      assertThat(site.metadata(nodes).isInformed()).isFalse();
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("enforcement.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingStaleIsServedThroughOneWayCutsRestartsAndPauses(long seed) {
    walk(seed, Metadata::awaitEnforced);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void norWhenChangesAreHandedOver(long seed) {
    walk(seed, Metadata::awaitEnforcedAndSaved);
  }

  private static void walk(long seed, Function<Metadata, CompletableFuture<Void>> enforcing) {
    var site = new Site(seed, 5);
    site.enforcing = enforcing;
    var random = site.world.random();
    var silent = new NodeId(SILENT);
    site.cluster.machine(SILENT).driftClock(0.92);
    CompletableFuture<Void> change = site.beginChange();
    for (int round = 0; round < 16; round++) {
      site.letSilentNodeReachOnly();
      if (round % 2 == 1) {
        site.world.network().heal();
        boolean keepersOnly = random.nextBoolean();
        for (int id : site.cluster.ids()) {
          if (id != SILENT && ((keepersOnly && id < KEEPERS[0]) || random.nextInt(4) == 0)) {
            boolean outward = random.nextBoolean();
            var other = new NodeId(id);
            site.world.network().cut(outward ? silent : other, outward ? other : silent);
          }
        }
      }
      SimMachine keeper = site.cluster.machine(KEEPERS[random.nextInt(KEEPERS.length)]);
      if (random.nextBoolean()) {
        keeper.cutPower();
        site.cluster.startAll();
      } else {
        keeper.pause();
        keeper.driftClock(1e-6);
      }
      for (int step = 4 + random.nextInt(40); step > 0; step--) {
        change = change.isDone() ? site.beginChange() : change;
        site.world.runFor(ofMillis(250));
        if (site.metadata(SILENT).isInformed()) {
          assertThat(Site.lastIn(site.metadata(SILENT).image()))
              .isGreaterThanOrEqualTo(site.confirmed);
        }
      }
      keeper.driftClock(1);
      keeper.resume();
    }

    assertThat(site.confirmed).isGreaterThan(10);
  }
}
