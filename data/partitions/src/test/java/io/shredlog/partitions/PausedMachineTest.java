package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimMachine;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leader sleeps through an erasure, and a fetch reaches it before any other node does. */
class PausedMachineTest {
  private static final List<NodeId> ONE_MACHINE = List.of(new NodeId(1), new NodeId(101));
  private static final List<NodeId> TWO_ZONES = List.of(new NodeId(1), new NodeId(2));

  @Test
  void aLeaderWhoseClockWentOnServesNobodyErasedMeanwhile() {
    assertThat(servedOnWaking(1)).doesNotContain(order("ada"));
  }

  @Test
  void aLeaderWhoseClockStoodStillServesNobodyErasedMeanwhile() {
    assertThat(servedOnWaking(1e-6)).doesNotContain(order("ada"));
  }

  @Test
  void aLeaderWhoseClockStoodStillWritesNoPlaintextAfterItsSuccessorsBoundary() {
    var log = LogWorld.plaintext(1);
    log.attach(1, LogWorld.POLICY);
    log.world.runFor(Duration.ofSeconds(5));
    int leader = log.leader();
    Appender appender = log.appender();
    SimMachine machine = log.cluster.machine(leader);
    Partition successor = log.replica(log.follower());
    log.world.network().isolate(machine.id());
    machine.pause();
    machine.driftClock(1e-6);
    log.world.runFor(Duration.ofSeconds(20));
    int next = Objects.requireNonNull(successor.replica().status().leader()).value();
    log.world.await(log.replica(next).commands().startSealing(1));

    machine.driftClock(1);
    machine.resume();
    var result = log.world.await(LogWorld.send(appender, LogWorld.batch(order("ada"))));

    assertThat(result.outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(log.onDisk(leader, order("ada"))).isFalse();
  }

  @Test
  void aNodeWhoseClockStoodStillIsDoubtedUntilItsLeasesHaveRunOut() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    log.world.runFor(Duration.ofSeconds(3));
    log.world.await(log.partitions(node).confirmAwake());
    SimMachine machine = log.cluster.machine(node);
    machine.pause();
    machine.driftClock(1e-6);
    log.world.runFor(Duration.ofSeconds(20));
    machine.driftClock(1);
    machine.resume();

    for (int second = 0; second < 3; second++) {
      assertThatThrownBy(() -> log.world.await(log.partitions(node).confirmAwake()))
          .hasMessageContaining("paused");
    }
    log.world.runFor(Duration.ofSeconds(3));
    log.world.await(log.partitions(node).confirmAwake());
  }

  @Test
  void aRoundOfARequestsOwnFindsThePauseToo() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    log.world.runFor(Duration.ofSeconds(3));
    log.world.await(log.partitions(node).confirmAwakeAtOnce());
    SimMachine machine = log.cluster.machine(node);
    machine.pause();
    machine.driftClock(1e-6);
    log.world.runFor(Duration.ofSeconds(20));
    machine.driftClock(1);
    machine.resume();

    assertThatThrownBy(() -> log.world.await(log.partitions(node).confirmAwakeAtOnce()))
        .hasMessageContaining("paused");
  }

  @Test
  void itWaitsForNoRoundThatIsUnderWay() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    log.world.network().slow(log.cluster.machine(node).id(), Duration.ofMillis(10), 0);
    log.world.runFor(Duration.ofMillis(3300));
    log.world.await(log.partitions(node).confirmAwake());
    var _ = log.partitions(node).confirmAwake();
    log.world.runFor(Duration.ofMillis(2));

    CompletableFuture<Void> own = log.partitions(node).confirmAwakeAtOnce();
    log.world.runFor(Duration.ofMillis(9));
    assertThat(own).isNotDone();
    log.world.runFor(Duration.ofMillis(4));
    assertThat(own).isCompleted();
  }

  @Test
  void aBusyNodeThatIsFarFromItsWitnessesAsksThemAtASteadyPace() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    log.world.runFor(Duration.ofSeconds(3));
    log.world.network().slow(log.cluster.machine(node).id(), Duration.ofMillis(40), 0);
    long before = log.world.network().messages();

    var confirmations = new ArrayList<CompletableFuture<Void>>();
    for (int i = 0; i < 200; i++) {
      confirmations.add(log.partitions(node).confirmAwake());
      log.world.runFor(Duration.ofMillis(5));
    }
    confirmations.forEach(log.world::await);

    assertThat(log.world.network().messages() - before).isLessThan(3000);
  }

  @Test
  void aQuestionToDistantWitnessesDoesNotWaitForTheOneBefore() {
    var log = amongDistantWitnesses();
    var _ = log.partitions(1).confirmAwake();
    log.world.runFor(Duration.ofMillis(5));

    CompletableFuture<Void> second = log.partitions(1).confirmAwake();
    log.world.runFor(Duration.ofMillis(39));
    assertThat(second).isNotDone();
    log.world.runFor(Duration.ofMillis(6));
    assertThat(second).isCompleted();
  }

  @Test
  void roundsThatOverlapStillTurnToOtherWitnessesWhenTheirsFallSilent() {
    var log = amongDistantWitnesses();
    var asked = new ArrayList<NodeId>();
    for (int turn = 0; turn < 8; turn++) {
      asked.clear();
      log.world
          .network()
          .intercept(
              (from, to, method, reply) -> {
                if (from.value() == 1 && method.equals("clock.steady") && !reply) {
                  asked.add(to);
                }
                return Duration.ZERO;
              });
      log.world.await(log.partitions(1).confirmAwake());
      NodeId silent = asked.getLast();
      log.world.network().intercept((from, _, _, _) -> from.equals(silent) ? null : Duration.ZERO);

      CompletableFuture<Void> first = log.partitions(1).confirmAwake();
      keepAsking(log, 70);

      assertThat(first).isCompleted();
    }
  }

  /** The answers to 18 rounds are each a little later than the last, and all within the slack. */
  @Test
  void aPauseCannotHideAmongRoundsThatOverlap() {
    var log = amongDistantWitnesses();
    var questions = new HashMap<NodeId, Integer>();
    var delayMillis = new AtomicInteger(45);
    log.world
        .network()
        .intercept(
            (from, to, method, reply) -> {
              if (from.value() != 1 || !method.equals("clock.steady") || reply) {
                return Duration.ZERO;
              }
              // Any other witness would show the pause at once.
              return questions.size() < 2 || questions.containsKey(to)
                  ? Duration.ofMillis(
                      delayMillis.longValue() * questions.merge(to, 1, Integer::sum))
                  : null;
            });
    keepAsking(log, 18);
    SimMachine machine = log.cluster.machine(1);
    machine.pause();
    machine.driftClock(1e-6);
    delayMillis.set(0);
    log.world.runFor(Duration.ofMillis(830));
    machine.driftClock(1);
    machine.resume();

    assertThatThrownBy(() -> log.world.await(log.partitions(1).confirmAwake()))
        .hasMessageContaining("paused");
  }

  private static LogWorld amongDistantWitnesses() {
    var log = LogWorld.sealed(1);
    log.world.runFor(Duration.ofSeconds(3));
    log.world.network().stretch(Duration.ofMillis(20));
    for (int round = 0; round < 50; round++) {
      log.world.await(log.partitions(1).confirmAwake());
    }
    return log;
  }

  private static void keepAsking(LogWorld log, int times) {
    for (int i = 0; i < times; i++) {
      var _ = log.partitions(1).confirmAwake();
      log.world.runFor(Duration.ofMillis(4));
    }
  }

  @Test
  void witnessesThatAreAlwaysSlowAreNotAllAskedInEachRound() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    var questions = new AtomicInteger();
    log.world.runFor(Duration.ofSeconds(3));
    log.world.network().slow(log.cluster.machine(node).id(), Duration.ofMillis(40), 0);
    log.world
        .network()
        .intercept(
            (from, _, method, _) -> {
              questions.addAndGet(from.value() == node && method.equals("clock.steady") ? 1 : 0);
              return Duration.ZERO;
            });

    for (int round = 0; round < 100; round++) {
      log.world.await(log.partitions(node).confirmAwake());
    }

    assertThat(questions).hasValueLessThan(500);
  }

  @Test
  void aNodeIsNotVouchedForByAWitnessThatWasPausedWithIt() {
    var log = afterTwoNodesPausedTogether();

    assertThatThrownBy(() -> log.world.await(log.partitions(1).confirmAwake()))
        .hasMessageContaining("paused");
    assertThatThrownBy(() -> log.world.await(log.partitions(2).confirmAwake()))
        .hasMessageContaining("paused");
  }

  /** The keeper is on the node's machine, so it is the first to answer. */
  @Test
  void norByOneInItsOwnZone() {
    var log = withKeeperBesideNodeOne();

    expectPauseOfThatMachineNoticed(log, () -> {});
  }

  @Test
  void notEvenIfAllOfTheOthersHaveStoppedMeanwhile() {
    var log = withKeeperBesideNodeOne();

    expectPauseOfThatMachineNoticed(log, () -> elsewhere(log).forEach(SimMachine::kill));
  }

  @Test
  void orHaveRestarted() {
    var log = withKeeperBesideNodeOne();

    expectPauseOfThatMachineNoticed(
        log,
        () -> {
          elsewhere(log).forEach(SimMachine::kill);
          log.cluster.startAll();
        });
  }

  @Test
  void orItsZoneWasOnlyJustBackFromACut() {
    var log = withKeeperBesideNodeOne();
    List<NodeId> others = elsewhere(log).stream().map(SimMachine::id).toList();
    Runnable cut = () -> log.world.network().partition(ONE_MACHINE, others);
    cut.run();
    log.world.runFor(Duration.ofSeconds(8));
    log.world.network().heal();
    long toldNanos = log.world.nanos() + Duration.ofSeconds(4).toNanos();
    log.world
        .network()
        .intercept(
            (from, to, method, _) ->
                from.value() == 1
                        && others.contains(to)
                        && method.equals("clock.steady")
                        && log.world.nanos() < toldNanos
                    ? null
                    : Duration.ZERO);
    log.world.runUntil("it has a lease", log.keys(1)::leased);
    cut.run();

    expectPauseOfThatMachineNoticed(log, () -> {});
  }

  private static LogWorld withKeeperBesideNodeOne() {
    var log = LogWorld.sealed(1);
    var metadata = log.cluster.context(1).metadata();
    NodeInfo keeper = log.cluster.context(101).self();
    var beside =
        new NodeInfo(
            keeper.id(),
            keeper.name(),
            keeper.roles(),
            log.cluster.context(1).self().zone(),
            keeper.host(),
            keeper.peerPort(),
            keeper.kafkaPort(),
            keeper.adminPort(),
            keeper.disk(),
            false);
    log.world.await(metadata.update(tx -> tx.put(NodeInfo.TABLE, keeper.id().toString(), beside)));
    log.world
        .network()
        .intercept((from, _, _, _) -> Duration.ofMillis(ONE_MACHINE.contains(from) ? 0 : 5));
    log.world.runFor(Duration.ofSeconds(3));
    log.world.await(log.partitions(1).confirmAwake());
    return log;
  }

  private static List<SimMachine> elsewhere(LogWorld log) {
    return log.cluster.ids().stream()
        .map(log.cluster::machine)
        .filter(machine -> !ONE_MACHINE.contains(machine.id()))
        .toList();
  }

  private static void expectPauseOfThatMachineNoticed(LogWorld log, Runnable meanwhile) {
    expectPauseNoticed(log, ONE_MACHINE, meanwhile);
  }

  private static void expectPauseNoticed(LogWorld log, List<NodeId> nodes, Runnable meanwhile) {
    log.world.runFor(Duration.ofSeconds(3));
    List<SimMachine> paused = nodes.stream().map(log.world::machine).toList();
    paused.forEach(SimMachine::pause);
    paused.forEach(machine -> machine.driftClock(1e-6));
    log.world.runFor(Duration.ofSeconds(10));
    meanwhile.run();
    log.world.runFor(Duration.ofSeconds(10));
    paused.forEach(machine -> machine.driftClock(1));
    paused.forEach(SimMachine::resume);

    for (int second = 0; second < 2; second++) {
      assertThatThrownBy(() -> log.world.await(log.partitions(1).confirmAwake()))
          .hasMessageContaining("paused");
    }
  }

  @Test
  void norByThatWitnessIfEveryKeeperHasStoppedMeanwhile() {
    var log = LogWorld.sealed(1);

    expectPauseNoticed(log, TWO_ZONES, () -> stopAllButTwoZones(log));
  }

  @Test
  void norIfEveryKeeperHasRestarted() {
    var log = LogWorld.sealed(1);

    expectPauseNoticed(
        log,
        TWO_ZONES,
        () -> {
          stopAllButTwoZones(log);
          log.cluster.startAll();
        });
  }

  /** The one that it hears could be paused with it, while the others finish an erasure. */
  @Test
  void aNodeThatIsToldTheTimeByFewerThanHalfOfTheKeepersHasNoLeaseOnKeys() {
    var log = LogWorld.sealed(1);
    log.world
        .network()
        .intercept(
            (from, to, method, _) ->
                from.value() == 1 && to.value() > 101 && method.equals("clock.steady")
                    ? null
                    : Duration.ZERO);
    log.world.runFor(Duration.ofSeconds(7));

    assertThat(log.keys(1).leased()).isFalse();
    log.world.await(log.partitions(1).confirmAwake());
  }

  /** Its caller has checked that lease already, and would act on it. */
  @Test
  void whatBeganUnderALeaseIsNotConfirmedMerelyBecauseThatHasEnded() {
    var log = LogWorld.sealed(1);
    log.world.runFor(Duration.ofSeconds(3));
    keepers(log).forEach(SimMachine::kill);
    log.world.runFor(Duration.ofSeconds(2));
    log.cluster.startAll();

    var leasedOnceConfirmed = new ArrayList<Boolean>();
    for (int step = 0; step < 160; step++) {
      if (log.keys(1).leased()) {
        var _ =
            log.partitions(1)
                .confirmAwake()
                .thenRun(() -> leasedOnceConfirmed.add(log.keys(1).leased()));
      }
      log.world.runFor(Duration.ofMillis(50));
    }

    assertThat(leasedOnceConfirmed).containsOnly(true);
  }

  private static void stopAllButTwoZones(LogWorld log) {
    log.cluster.machine(3).kill();
    keepers(log).forEach(SimMachine::kill);
  }

  private static List<SimMachine> keepers(LogWorld log) {
    return Stream.of(101, 102, 103, 104).map(log.cluster::machine).toList();
  }

  /** Leases are renewed more often than the time is asked, so the last renewal may be the later. */
  @Test
  void aNodeThatIsCutOffIsDoubtedForAsLongAsItHasALease() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    for (int millis = 0; millis < 1000; millis += 150) {
      log.world.network().heal();
      log.world.runFor(Duration.ofSeconds(8).plusMillis(millis));
      log.world.network().isolate(log.cluster.machine(node).id());
      assertThat(log.keys(node).leased()).isTrue();
      while (log.keys(node).leased()) {
        assertThat(log.partitions(node).confirmAwake()).isNotDone();
        log.world.runFor(Duration.ofMillis(50));
      }
    }
  }

  /**
   * The calls that are dropped stand for the time before it next asks. It is paused as soon as it
   * has the lease, whether or not they have been let through by then.
   */
  @Test
  void aPauseIsNoticedThoughTheNodeHadOnlyJustGotItsLeaseOnMetadataBack() {
    expectPauseNoticedJustAfterCut(
        (log, node) -> log.cluster.context(node).metadata().isInformed());
  }

  @Test
  void orItsLeaseOnKeys() {
    expectPauseNoticedJustAfterCut((log, node) -> log.keys(node).leased());
  }

  @Test
  void aNodeHasItsLeasesBackWithinASecondOfACut() {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    for (int millis = 0; millis < 1000; millis += 150) {
      log.world.network().isolate(log.cluster.machine(node).id());
      log.world.runFor(Duration.ofSeconds(8).plusMillis(millis));
      log.world.network().heal();
      log.world.runFor(Duration.ofSeconds(1));

      assertThat(log.cluster.context(node).metadata().isInformed()).isTrue();
      log.world.await(log.partitions(node).confirmAwake());
      log.world.runUntil("it has a lease on keys", log.keys(node)::leased);
    }
  }

  private static void expectPauseNoticedJustAfterCut(BiPredicate<LogWorld, Integer> leased) {
    var log = LogWorld.sealed(1);
    int node = log.follower();
    SimMachine machine = log.cluster.machine(node);
    log.world.network().isolate(machine.id());
    log.world.runFor(Duration.ofSeconds(7));
    log.world.network().heal();
    long toldNanos = log.world.nanos() + Duration.ofSeconds(4).toNanos();
    log.world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.equals(machine.id())
                        && method.equals("clock.steady")
                        && log.world.nanos() < toldNanos
                    ? null
                    : Duration.ZERO);
    log.world.runUntil("it has the lease", () -> leased.test(log, node));
    log.world.network().isolate(machine.id());
    machine.pause();
    machine.driftClock(1e-6);
    log.world.runFor(Duration.ofSeconds(20));
    machine.driftClock(1);
    machine.resume();

    assertThatThrownBy(() -> log.world.await(log.partitions(node).confirmAwake()))
        .hasMessageContaining("paused");
  }

  private static LogWorld afterTwoNodesPausedTogether() {
    var log = LogWorld.sealed(1);
    log.world.runFor(Duration.ofSeconds(3));
    List<SimMachine> paused = List.of(log.cluster.machine(1), log.cluster.machine(2));
    var others =
        log.cluster.ids().stream().filter(id -> id > 2).map(id -> log.cluster.machine(id).id());
    log.world.network().partition(paused.stream().map(SimMachine::id).toList(), others.toList());
    paused.forEach(SimMachine::pause);
    paused.forEach(machine -> machine.driftClock(1e-6));
    log.world.runFor(Duration.ofSeconds(20));
    paused.forEach(machine -> machine.driftClock(1));
    paused.forEach(SimMachine::resume);
    return log;
  }

  @Test
  void norByAKeeperThatWasPausedWithIt() {
    var log = LogWorld.sealed(1);
    log.world.runFor(Duration.ofSeconds(3));
    List<SimMachine> paused = Stream.of(1, 2, 101).map(log.cluster::machine).toList();
    paused.forEach(SimMachine::pause);
    paused.forEach(machine -> machine.driftClock(1e-6));
    log.world
        .network()
        .intercept(
            (from, _, _, _) ->
                paused.contains(log.cluster.machine(from.value()))
                    ? Duration.ZERO
                    : Duration.ofMillis(100));
    log.world.runFor(Duration.ofSeconds(20));
    paused.forEach(machine -> machine.driftClock(1));
    paused.forEach(SimMachine::resume);

    assertThatThrownBy(() -> log.world.await(log.partitions(1).confirmAwake()))
        .hasMessageContaining("paused");
  }

  @Test
  void whatMustGoOnWithoutTheKeepersWaitsOnlyUntilTheirLeasesHaveRunOut() {
    var log = LogWorld.sealed(1);
    log.world.runFor(Duration.ofSeconds(3));
    keepers(log).forEach(SimMachine::pause);
    log.world.runFor(Duration.ofSeconds(6));

    for (int step = 0; step < 80; step++) {
      log.world.runFor(Duration.ofMillis(100));
      log.world.await(log.partitions(1).confirmAwake());
    }
  }

  @Test
  void aWitnessThatComesBackWithAClockThatIsFarAheadMakesNobodyDoubt() {
    var log = LogWorld.sealed(1);
    log.world.runFor(Duration.ofSeconds(3));
    SimMachine moved = log.cluster.machine(2);
    moved.cutPower();
    moved.driftClock(1000);
    log.world.runFor(Duration.ofSeconds(1));
    moved.driftClock(1);
    log.cluster.start(2);

    for (int step = 0; step < 30; step++) {
      log.world.runFor(Duration.ofMillis(100));
      log.world.await(log.partitions(1).confirmAwake());
    }
  }

  private static List<String> servedOnWaking(double clockRateWhilePaused) {
    var log = LogWorld.sealed(1);
    log.append(order("ada"));
    assertThat(log.values("app")).containsExactly(order("ada"));
    int leader = log.leader();
    var admin = log.cluster.context(log.follower()).admin();
    SimMachine machine = log.cluster.machine(leader);
    log.world.network().isolate(machine.id());
    machine.pause();
    machine.driftClock(clockRateWhilePaused);
    log.world.runFor(Duration.ofSeconds(20));
    var erase = new ErasureRoutes.Erase(List.of("ada"), null, ErasureState.ERASED);
    assertThat(log.world.await(admin.call("admin", ErasureRoutes.ERASE, erase)).state())
        .isEqualTo(ErasureState.ERASED);

    machine.driftClock(1);
    machine.resume();
    var served = new ArrayList<String>();
    var _ =
        log.partitions(leader)
            .fetch(LogWorld.fetchOf("app", 0, 1 << 20, false))
            .thenApply(answer -> LogWorld.events(answer.release().getFirst()))
            .thenAccept(events -> events.forEach(event -> served.add(event.valueText())));
    log.world.runFor(Duration.ofSeconds(5));
    return served;
  }
}
