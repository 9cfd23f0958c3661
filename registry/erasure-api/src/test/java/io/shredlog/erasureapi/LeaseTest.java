package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ACCEPTED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.erasureapi.SimRegistry.Holder;
import io.shredlog.keeper.KeeperService;
import io.shredlog.raft.ReplicaStatus.Peer;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final Set<String> LEASE_CALLS = Set.of("ledger.renew", "ledger.tombstones");

  private final SimRegistry registry = new SimRegistry(2);
  private final Holder third = registry.holder(3);

  @Test
  void anErasureWaitsOutAHolderThatIsCutOff() {
    cutOffThirdsLease();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state()).isEqualTo(KEY_DESTROYED);

    assertThat(third.erasureEntries).isEmpty();
    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void aNewLeaderWaitsOutLeasesThatItNeverHeardOf() {
    cutOffThirdsLease();
    registry.cluster.machine(registry.leader()).kill();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void aNewLeaderWaitsEvenForAHolderThatItCannotHearAtAll() {
    int leader = registry.leader();
    silenceThird();
    registry.cluster.machine(leader).kill();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void aLeaderThatWasHandedTheLedgerWaitsForNoUnknownLease() {
    registry.world.runFor(Duration.ofSeconds(7));
    handOver();
    long start = registry.world.nanos();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(Duration.ofNanos(registry.world.nanos() - start)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aLeaderThatWasHandedTheLedgerWaitsOutAHolderThatItCannotHear() {
    registry.world.runFor(Duration.ofSeconds(7));
    silenceThird();
    handOver();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void aLeaseThatOneLeaderNeverHeardOfIsUnknownToTheNextToo() {
    registry.world.runFor(Duration.ofSeconds(7));
    silenceThird();
    registry.cluster.machine(registry.leader()).kill();
    handOver();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void keepersThatTakeASecondToAnswerCostNoNodeItsLease() {
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                Duration.ofMillis(method.equals("ledger.renew") && to.value() > 100 ? 1000 : 0));

    for (int tenth = 0; tenth < 100; tenth++) {
      registry.world.runFor(Duration.ofMillis(100));
      assertThat(third.lease.overdue()).isFalse();
    }
  }

  private void silenceThird() {
    registry
        .world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.value() == 3 && LEASE_CALLS.contains(method) ? null : Duration.ZERO);
  }

  private void handOver() {
    var groups = registry.cluster.context(registry.leader()).groups();
    var ledger = groups.find(KeeperService.LEDGER).orElseThrow();
    registry.until(
        "a follower is in sync", () -> ledger.status().peers().stream().anyMatch(Peer::inSync));
    var successor = ledger.status().peers().stream().filter(Peer::inSync).findFirst().orElseThrow();
    registry.world.await(ledger.transferLeadership(successor.node()));
  }

  @Test
  void aLeaseCountsFromItsRequestAndNotFromItsGrant() {
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 3 && method.equals("ledger.renew")
                    ? Duration.ofMillis(650)
                    : Duration.ZERO);
    registry.world.runFor(Duration.ofSeconds(6));
    assertThat(third.lease.valid()).isTrue();

    registry
        .world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.value() == 3 && method.equals("ledger.renew") ? null : Duration.ZERO);
    registry.world.runFor(Duration.ofSeconds(5));

    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void aGrantThatAnErasureOvertookStartsNoLease() {
    registry
        .world
        .network()
        .intercept(
            (_, to, method, reply) ->
                to.value() == 3 && reply && LEASE_CALLS.contains(method)
                    ? Duration.ofSeconds(6)
                    : Duration.ZERO);

    registry.erase(KEY_DESTROYED, "ada");

    for (int step = 0; step < 100; step++) {
      assertThat(third.lease.valid() && third.erasureEntries.isEmpty()).isFalse();
      registry.world.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void aHolderThatRenewsButNeverCatchesUpLosesItsLease() {
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 3 && method.equals("ledger.tombstones") ? null : Duration.ZERO);
    long start = registry.world.nanos();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(Duration.ofNanos(registry.world.nanos() - start)).isLessThan(Duration.ofSeconds(10));
    assertThat(third.lease.valid()).isFalse();
  }

  @Test
  void aStormThatEveryHolderIsSlowToFollowLapsesNoLease() {
    registry
        .world
        .network()
        .intercept(
            (_, _, method, reply) ->
                reply && method.equals("ledger.tombstones")
                    ? Duration.ofMillis(1900)
                    : Duration.ZERO);
    // One command, since a list's parts would wait for the holders.
    var storm = new KeyIds(registry.world.random().longs(2 * 400_000).toArray());
    long position = registry.world.await(registry.ledger().erase(storm, "T-1", "officer"));
    var done =
        registry.ask(ErasureRoutes.WAIT, new ErasureRoutes.Wait(position, KEY_DESTROYED, null));
    long start = registry.world.nanos();

    runWithEveryLeaseValid(done::isDone);

    assertThat(done.join().state().reached(KEY_DESTROYED)).isTrue();
    assertThat(Duration.ofNanos(registry.world.nanos() - start))
        .isGreaterThan(Duration.ofSeconds(9));
  }

  @Test
  void aLongListKeepsToThePaceOfASlowHolder() {
    delayThirdsErasureEntries(Duration.ofMillis(1400));

    var done = eraseStorm();

    runWithEveryLeaseValid(
        () -> {
          assertThat(third.lease.overdue()).isFalse();
          return done.isDone();
        });
    assertThat(done.join().state().reached(KEY_DESTROYED)).isTrue();
  }

  @Test
  void aHolderThatKeepsPaceBehindTheBarrierKeepsItsLease() {
    delayThirdsErasureEntries(Duration.ofMillis(1950));

    var done = eraseStorm();

    runWithEveryLeaseValid(done::isDone);
    assertThat(done.join().state().reached(KEY_DESTROYED)).isTrue();
  }

  @Test
  void aLongListGoesOnWithoutAHolderThatIsStuck() {
    cutOffThirdsLease();
    long start = registry.world.nanos();

    assertThat(registry.world.await(eraseStorm()).state().reached(KEY_DESTROYED)).isTrue();

    assertThat(Duration.ofNanos(registry.world.nanos() - start)).isLessThan(Duration.ofSeconds(10));
  }

  private CompletableFuture<ErasureRoutes.Accepted> eraseStorm() {
    return registry.ask(
        ErasureRoutes.ERASE,
        ErasureRoutes.Erase.exactly(SimRegistry.names(0, 200_000), "T-1", KEY_DESTROYED));
  }

  @Test
  void aLateHoldersLeaseEndsNoLaterThanAStuckOnes() {
    delayThirdsErasureEntries(Duration.ofMillis(1800));
    for (int tenth = 0; tenth < 53; tenth++) {
      registry.erase(ACCEPTED, String.valueOf(tenth));
      registry.world.runFor(Duration.ofMillis(100));
    }
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 3 && method.equals("ledger.tombstones") ? null : Duration.ZERO);
    long start = registry.world.nanos();

    assertThat(registry.erase(KEY_DESTROYED, "ada").state().reached(KEY_DESTROYED)).isTrue();

    assertThat(third.lease.valid()).isFalse();
    assertThat(Duration.ofNanos(registry.world.nanos() - start)).isLessThan(Duration.ofSeconds(8));
  }

  private void delayThirdsErasureEntries(Duration delay) {
    registry
        .world
        .network()
        .intercept(
            (_, to, method, reply) ->
                reply && to.value() == 3 && method.equals("ledger.tombstones")
                    ? delay
                    : Duration.ZERO);
  }

  @Test
  void aStormIsPublishedInFewStepsAndNeverReportedBeforehand() {
    long position = registry.erase(ACCEPTED, SimRegistry.names(0, 100_000)).position();
    var done =
        registry.ask(ErasureRoutes.WAIT, new ErasureRoutes.Wait(position, KEY_DESTROYED, null));

    runWithEveryLeaseValid(
        () -> {
          assertThat(third.lease.position()).isEqualTo((long) third.publications.getLast());
          return done.isDone();
        });

    assertThat(third.publications).endsWith((int) position).hasSizeLessThan(10);
  }

  @Test
  void leasesOutlastALeaderThatDiesOrFreezes() {
    int first = registry.leader();
    registry.cluster.machine(first).kill();
    runWithEveryLeaseValidFor(Duration.ofSeconds(10));
    registry.cluster.startAll();
    runWithEveryLeaseValidFor(Duration.ofSeconds(5));

    registry.cluster.machine(registry.leader()).pause();
    runWithEveryLeaseValidFor(Duration.ofSeconds(10));
  }

  @Test
  void withoutKeepersALeaseLapsesAndKeysAreWipedOnceAndThenItReturns() {
    registry.keepers().forEach(id -> registry.cluster.machine(id).kill());

    registry.world.runFor(Duration.ofSeconds(5));
    assertThat(third.lease.valid()).isFalse();
    assertThat(third.wipes).isZero();
    registry.world.runFor(Duration.ofSeconds(20));
    assertThat(third.wipes).isOne();

    registry.cluster.startAll();
    registry.world.runUntil("the lease is back", third.lease::valid);
  }

  private void cutOffThirdsLease() {
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 3 && LEASE_CALLS.contains(method) ? null : Duration.ZERO);
  }

  private void runWithEveryLeaseValidFor(Duration time) {
    long end = registry.world.nanos() + time.toNanos();
    runWithEveryLeaseValid(() -> registry.world.nanos() >= end);
  }

  private void runWithEveryLeaseValid(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      assertThat(IntStream.of(1, 2, 3)).allMatch(node -> registry.holder(node).lease.valid());
      registry.world.runFor(Duration.ofMillis(20));
    }
  }
}
