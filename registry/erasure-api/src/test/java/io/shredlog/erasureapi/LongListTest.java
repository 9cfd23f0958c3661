package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Nothing;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.PersonIds;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What appends need of the ledger goes on while it applies a long list. */
class LongListTest {
  private static final int PEOPLE = 200_000;

  private final SimRegistry registry = new SimRegistry(1);
  private final LedgerClient ledger = new LedgerClient(registry.cluster.context(1));

  @Test
  void leasesAreRenewedAndNewKeysRecordedMeanwhile() {
    var list = erasingLongList();

    var renewed = ledger.renewFor("test", 0);
    var recorded = ledger.witness(0, new ShardExtent(7, 7));

    assertThat(registry.world.await(renewed)).isTrue();
    assertThat(registry.world.await(recorded)).isEqualTo(new ShardExtent(7, 7));
    assertThat(list).isNotDone();
    assertThat(registry.world.await(list).position()).isEqualTo(PEOPLE);
  }

  @Test
  void butNoRecordOvertakesARecoveryOfItsShard() {
    var list = erasingLongList();
    var _ = ledger.recoverShards(0, List.of(0));
    registry.world.runFor(Duration.ofMillis(3));

    var recorded = ledger.witness(0, new ShardExtent(7, 7));

    assertThat(list).isNotDone();
    assertThat(registry.world.await(recorded)).isEqualTo(ShardExtent.recovering(1));
  }

  @Test
  void norDoesAStepOfSecondsHoldUpARecordOrCostTheLeaderItsPlace() {
    int leader = registry.leader();
    registry
        .keepers()
        .forEach(
            keeper -> registry.cluster.machine(keeper).occupy("ledger", Duration.ofMillis(1800)));
    var noted = ledger.note("slow", new byte[1]);

    for (int slot = 1; slot <= 10; slot++) {
      var recorded = ledger.witness(0, new ShardExtent(slot, slot));
      registry.world.runFor(Duration.ofMillis(150));
      assertThat(recorded).isCompletedWithValue(new ShardExtent(slot, slot));
    }

    assertThat(noted).isNotDone();
    registry.world.await(noted);
    assertThat(registry.leader()).isEqualTo(leader);
  }

  @Test
  void aSuccessorThatHasYetToApplyACommandAnswersNothingWithoutIt() {
    int leader = registry.leader();
    registry
        .followers()
        .forEach(
            keeper -> registry.cluster.machine(keeper).occupy("ledger", Duration.ofSeconds(4)));
    registry.world.await(erasingLongList());

    registry.cluster.machine(leader).kill();

    assertThat(registry.world.await(ledger.end())).isEqualTo(PEOPLE);
  }

  @Test
  void aSnapshotHasTheListAndTheRecordsThatPassedIt() {
    var _ = erasingLongList();
    registry.world.await(ledger.witness(0, new ShardExtent(7, 7)));
    registry.world.await(ledger.witness(0, new ShardExtent(9, 9)));
    registry.world.runFor(Duration.ofSeconds(1));

    for (int keeper : registry.keepers()) {
      var replica =
          registry.cluster.context(keeper).groups().find(KeeperService.LEDGER).orElseThrow();
      registry.world.await(replica.snapshotNow());
    }
    registry.keepers().forEach(keeper -> registry.cluster.machine(keeper).kill());
    registry.cluster.startAll();

    assertThat(registry.world.await(ledger.witness(0, ShardExtent.EMPTY)))
        .isEqualTo(new ShardExtent(9, 9));
    assertThat(registry.world.await(ledger.end())).isEqualTo(PEOPLE);
  }

  @Test
  void aListThatIsSentAgainMeanwhileIsAppliedOnce() {
    long before = version();

    var first = erasingLongList();
    var again = erasingLongList();

    assertThat(registry.world.await(first).position()).isEqualTo(PEOPLE);
    assertThat(registry.world.await(again).position()).isEqualTo(PEOPLE);
    assertThat(version()).isEqualTo(before + 1);
  }

  @Test
  void butOtherPeopleAnotherReferenceOrAnotherUserMakeAnotherRequest() {
    long before = version();

    List.of(
            erasingLongList(),
            erasingLongList(2, "T-1", "officer"),
            erasingLongList(1, "T-2", "officer"),
            erasingLongList(1, "T-1", "clerk"))
        .forEach(list -> registry.world.await(list));

    assertThat(version()).isEqualTo(before + 4);
  }

  @Test
  void andSoDoesOneThatIsSentAgainAfterwards() {
    registry.world.await(erasingLongList());

    assertThat(registry.world.await(erasingLongList()).changed()).isZero();
  }

  @Test
  void aLongListOutwaitsKeepersThatAreStarvedOfCores() {
    var list = erasingLongList();
    registry
        .keepers()
        .forEach(
            keeper -> registry.cluster.machine(keeper).occupy("ledger", Duration.ofSeconds(25)));

    assertThat(registry.world.await(list).position()).isEqualTo(PEOPLE);
  }

  @Test
  void butNotALeaderThatIsFrozen() {
    registry.cluster.machine(registry.leader()).pause();
    long began = registry.world.nanos();

    registry.world.await(erasingLongList());

    assertThat(Duration.ofNanos(registry.world.nanos() - began)).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void aSlowLeaderGetsToTheEndOfLookingALongListUp() {
    registry.world.await(erasingLongList());
    var leader = registry.cluster.machine(registry.leader());

    var found = ledger.find(idsOf(1));
    while (!found.isDone()) {
      leader.occupy("ledger", Duration.ofMillis(250));
      registry.world.runFor(Duration.ofMillis(250));
    }

    assertThat(found.join().positions()).isEqualTo(LongStream.rangeClosed(1, PEOPLE).toArray());
  }

  private static KeyIds idsOf(long seed) {
    var drawn = new KeyIds(new SplittableRandom(seed).longs(2L * PEOPLE).toArray());
    return KeyIds.of(drawn.toList().stream().map(KeyId::exact).toList());
  }

  private long version() {
    return registry.world.await(ledger.call(LedgerQueries.VERSION, Nothing.NOTHING));
  }

  private CompletableFuture<Outcome> erasingLongList() {
    return erasingLongList(1, "T-1", "officer");
  }

  private CompletableFuture<Outcome> erasingLongList(long seed, String ref, String principal) {
    var people = new PersonIds(idsOf(seed), IntStream.rangeClosed(0, PEOPLE).toArray());
    var list =
        ledger.submit(
            new Command.ErasePeople(people, ref, principal, Command.Context.NONE, Map.of()));
    registry.world.runFor(Duration.ofMillis(10));
    return list;
  }
}
