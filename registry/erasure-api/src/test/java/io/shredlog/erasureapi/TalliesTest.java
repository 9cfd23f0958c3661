package io.shredlog.erasureapi;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.client.LedgerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What only the keepers' tallies have is never forgotten while the ledger goes on. */
class TalliesTest {
  private static final String RAISE = "tally.raise";
  private static final String READ = "tally.read";
  private static final String SUBMIT = "ledger.submit";

  private SimRegistry registry = new SimRegistry(1);
  private int slot;

  @Test
  void aRecordNeedsNoLeaderAndTheNextLeaderKnowsOfIt() {
    learnOfTheBook();
    machine(registry.leader()).kill();

    CompletableFuture<ShardExtent> recorded = record(next());
    registry.world.runFor(ofMillis(100));

    assertThat(recorded).isCompletedWithValue(last());
    assertNothingIsForgotten();
  }

  @Test
  void aRecordAmongDistantKeepersDoesNotWaitForTheOneBefore() {
    learnOfTheBook();
    registry.world.network().stretch(ofMillis(30));
    IntStream.range(0, 50).forEach(_ -> registry.world.await(record(next())));
    ShardExtent earlier = next();
    CompletableFuture<ShardExtent> first = record(earlier);
    registry.world.runFor(ofMillis(5));

    CompletableFuture<ShardExtent> second = record(next());
    registry.world.runFor(ofMillis(90));

    assertThat(first).isCompletedWithValue(earlier);
    assertThat(second).isCompletedWithValue(last());
    assertNothingIsForgotten();
  }

  @Test
  void theLedgerAnswersWithWhatItHasYetToCopy() {
    tallyPast(List.of(104));
    assertNothingIsForgotten();
  }

  @Test
  void halfOfTheKeepersRecordNothing() {
    learnOfTheBook();
    drop((to, method) -> method.equals(SUBMIT) || (method.equals(RAISE) && to > 102));

    CompletableFuture<ShardExtent> recorded = record(next());
    registry.world.runFor(ofSeconds(3));

    assertThat(recorded).isNotDone();
    registry.world.network().heal();
    assertThat(registry.world.await(recorded)).isEqualTo(last());
  }

  @Test
  void aNodeThatReachesOnlyTheLeaderRarelyWaitsForTheTallies() {
    learnOfTheBook();
    drop((_, method) -> method.equals(RAISE));
    registry.world.await(record(next()));

    CompletableFuture<ShardExtent> recorded = record(next());
    registry.world.runFor(ofMillis(100));

    assertThat(recorded).isCompletedWithValue(last());
  }

  @Test
  void aSecondCopyOfAShardLearnsThatTheFirstIsFurther() {
    Ledger other = registry.holder(2).ledger;
    learnOfTheBook();
    registry.world.await(other.witness(0, ShardExtent.EMPTY));
    ShardExtent behind = next();
    tallyPast(List.of(104));
    registry.world.network().heal();

    assertThat(registry.world.await(record(2, other, behind))).isEqualTo(last());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aRecordOutlastsACutOfAllPowerThatTearsTheNext(int seed) {
    registry = new SimRegistry(seed);
    tallyPast(List.of(104));
    ShardExtent acknowledged = last();
    registry.keepers().forEach(keeper -> machine(keeper).disk().cutPowerAtChange(1 + seed % 2));
    var _ = record(next());
    registry.world.runFor(ofMillis(20));
    registry.cluster.ids().forEach(node -> machine(node).cutPower());
    registry.world.network().heal();
    registry.cluster.startAll();
    registry.cluster.awaitJoined();

    assertThat(furthest()).isIn(acknowledged, last());
  }

  @Test
  void orOneWhileAKeeperIsLongDead() {
    machine(104).kill();
    registry.world.runFor(ofSeconds(10));
    tallyPast(List.of());
    List<Integer> living = registry.cluster.ids().stream().filter(node -> node != 104).toList();
    living.forEach(node -> machine(node).cutPower());
    registry.world.network().heal();
    living.forEach(registry.cluster::start);
    registry.world.runFor(ofSeconds(15));

    assertNothingIsForgotten();
  }

  @ParameterizedTest
  @ValueSource(strings = {"emptied", "rolled back", "rolled back and restarted", "damaged"})
  void keepersThatHaveForgottenDoNotAnswerForOneThatHasNot(String how) {
    tallyPast(List.of());
    registry.world.network().heal();
    registry.world.runFor(ofSeconds(3));
    List<Integer> forgetful = registry.followers().subList(0, 2);
    int unaware = registry.followers().getLast();
    int knowing = registry.leader();
    Map<Integer, SimDisk> images =
        forgetful.stream().collect(Collectors.toMap(k -> k, k -> machine(k).disk().copy()));
    registry.world.runFor(ofSeconds(4));
    tallyPast(List.of(unaware));
    for (int keeper : forgetful) {
      machine(keeper).kill();
      switch (how) {
        case "emptied" -> registry.emptyDisk(keeper);
        case "rolled back", "rolled back and restarted" ->
            machine(keeper).replaceDisk(images.get(keeper));
        default -> machine(keeper).disk().overwrite("tally", new byte[100]);
      }
      registry.cluster.start(keeper);
    }
    if (how.endsWith("restarted")) { // Only their disks' eras then show that they were old.
      for (int keeper : forgetful) {
        registry.world.runFor(ofSeconds(10));
        machine(keeper).kill();
        registry.cluster.start(keeper);
      }
    }
    drop((to, method) -> to == knowing && method.equals(READ));

    assertThatThrownBy(this::furthest).hasMessageMatching("(?s).*(Too few keepers|ledger).*");
    assertNothingIsForgotten();
  }

  @ParameterizedTest
  @CsvSource({"101, 102, false", "101, 103, true", "102, 103, false", "103, 104, true"})
  void anyHalfRecoversEveryRecord(int lost, int alsoLost, boolean survivorsRestart) {
    tallyPast(List.of(104));
    registry.keepers().stream()
        .filter(keeper -> survivorsRestart || keeper == lost || keeper == alsoLost)
        .forEach(keeper -> machine(keeper).cutPower());
    registry.world.network().heal();
    registry.keepers().stream()
        .filter(keeper -> survivorsRestart && keeper != lost && keeper != alsoLost)
        .forEach(registry.cluster::start);
    registry.world.runFor(ofSeconds(10));
    registry.call(KeeperHandler.RECOVER, Nothing.NOTHING);

    assertNothingIsForgotten();
  }

  @Test
  void soDoesOneOfThreeZones() {
    registry = new SimRegistry(1, "a", "a", "b", "b", "c", "c");
    tallyPast(List.of(105, 106));
    machine(101).kill();
    machine(102).kill();

    assertNothingIsForgotten();
  }

  @Test
  void keepersThatReplaceThemAllKnowTheRecordAndTallyInTheirTurn() {
    tallyPast(List.of(104));
    registry.world.network().heal();

    RootChangeTest.replaceEveryKeeper(registry);

    assertNothingIsForgotten();
  }

  @Test
  void restartedKeepersTallyAgainFromASnapshot() {
    tallyPast(List.of(104));
    for (int keeper : registry.keepers()) {
      NodeContext node = registry.cluster.context(keeper);
      registry.world.await(node.groups().find(KeeperService.LEDGER).orElseThrow().snapshotNow());
    }
    registry.keepers().forEach(keeper -> machine(keeper).kill());
    registry.cluster.startAll();

    assertNothingIsForgotten();
  }

  @Test
  void nothingIsRecordedInABookBetweenItsLastReadingAndTheNext() {
    learnOfTheBook();
    int leader = registry.leader();
    int restarted = registry.followers().getFirst();
    machine(restarted).kill();
    registry.cluster.start(restarted);
    var readings = new ArrayList<Long>();
    registry
        .world
        .network()
        .intercept(
            (from, to, method, reply) -> {
              if (method.equals(READ) && to.value() == restarted && !reply) {
                readings.addFirst(registry.world.nanos());
              }
              boolean commits = from.value() == leader && method.startsWith("raft.");
              return commits ? ofMillis(200) : Duration.ZERO;
            });
    registry.world.runUntil(
        "a look is followed at once by the last reading",
        () -> readings.size() > 1 && readings.get(0) - readings.get(1) < ofMillis(100).toNanos());
    registry.world.runFor(ofMillis(20));

    registry.world.await(record(next()));
    registry.world.runFor(ofSeconds(3));

    assertNothingIsForgotten();
  }

  @Test
  void restartedKeepersRecordNothingUntilTheNextBook() {
    learnOfTheBook();
    drop((_, method) -> method.equals(READ) || method.equals(SUBMIT));
    registry.followers().subList(0, 2).forEach(keeper -> machine(keeper).kill());
    registry.cluster.startAll();
    registry.world.runFor(ofSeconds(5));

    CompletableFuture<ShardExtent> recorded = record(next());
    registry.world.runFor(ofSeconds(1));

    assertThat(recorded).isNotDone();
  }

  @Test
  void aRecoveryOfTheShardEndsItsRecords() {
    tallyPast(List.of());
    registry.world.network().heal();
    registry.world.await(registry.ledger().recoverShards(0, List.of(0)));

    assertThat(registry.world.await(record(next()))).isEqualTo(ShardExtent.recovering(1));
  }

  @Test
  void aDrillRecordsNothingAndAnHeirInheritsNothing() {
    NodeContext node = registry.cluster.context(2);
    Ledger heir = new LedgerClient(node.env(), node.leaders(), "restored");
    tallyPast(List.of(104));
    drop((_, method) -> method.equals(READ));
    assertThatThrownBy(() -> registry.world.await(record(2, heir, next())))
        .hasMessageContaining("drill");

    registry.world.await(heir.takeOver());
    registry.world.network().heal();
    registry.world.runFor(ofSeconds(3));

    assertThat(registry.world.await(heir.witness(0, ShardExtent.EMPTY)))
        .isEqualTo(ShardExtent.EMPTY);
    assertThatThrownBy(() -> registry.world.await(record(next())))
        .hasMessageContaining("taken over");
    drop((_, method) -> method.equals(SUBMIT));
    var first = new ShardExtent(1, 1);
    assertThat(registry.world.await(record(2, heir, first))).isEqualTo(first);
  }

  /** And the tallies work again. */
  private void assertNothingIsForgotten() {
    registry.world.network().heal();
    assertThat(furthest()).isEqualTo(last());
    registry.world.runFor(ofSeconds(5));
    tallyPast(List.of());
    registry.world.network().heal();
    assertThat(furthest()).isEqualTo(last());
  }

  /** Makes a record that neither those keepers nor the ledger hear of, until the network heals. */
  private void tallyPast(List<Integer> unaware) {
    learnOfTheBook();
    drop((_, method) -> method.equals(READ));
    registry.world.runFor(ofMillis(50));
    drop(
        (to, method) ->
            method.equals(READ)
                || method.equals(SUBMIT)
                || (method.equals(RAISE) && unaware.contains(to)));
    assertThat(registry.world.await(record(next()))).isEqualTo(last());
  }

  private void learnOfTheBook() {
    registry.world.runFor(ofSeconds(3));
    furthest();
  }

  private ShardExtent furthest() {
    return registry.world.await(registry.ledger().witness(0, ShardExtent.EMPTY));
  }

  private CompletableFuture<ShardExtent> record(ShardExtent extent) {
    return record(1, registry.ledger(), extent);
  }

  private CompletableFuture<ShardExtent> record(int node, Ledger ledger, ShardExtent extent) {
    var loop = registry.cluster.context(node).env().threads().raftLoop();
    return loop.compose(() -> ledger.record(0, extent));
  }

  private ShardExtent next() {
    slot++;
    return last();
  }

  private ShardExtent last() {
    return new ShardExtent(slot, slot);
  }

  private SimMachine machine(int node) {
    return registry.cluster.machine(node);
  }

  private void drop(BiPredicate<Integer, String> calls) {
    registry
        .world
        .network()
        .intercept((_, to, method, _) -> calls.test(to.value(), method) ? null : Duration.ZERO);
  }
}
