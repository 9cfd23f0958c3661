package io.shredlog.keyshards;

import static io.shredlog.keyshards.Keys.Need.CREATE;
import static io.shredlog.keyshards.Keys.Need.ERASED_OR_NOT;
import static io.shredlog.keyshards.Keys.Need.FIND;
import static io.shredlog.keyshards.Keys.Urgency.BULK;
import static io.shredlog.keyshards.Keys.Urgency.LIVE;
import static io.shredlog.keyshards.Registry.LOG_NODES;
import static io.shredlog.keyshards.Registry.otherThan;
import static io.shredlog.keyshards.Registry.people;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.sealing.KeyBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeysTest {
  private static final String ADA = "ada";
  private static final String BEN = "ben";
  private static final String ERASED = "ERASED";

  private final Registry registry = new Registry(1);

  @Test
  void threeNodesThatMeetSomeoneAtOnceGetOneKeyWhichOneErasureCovers() {
    var asked = LOG_NODES.stream().map(node -> registry.ask(node, CREATE, ADA)).toList();
    List<String> keys = registry.world.await(Futures.all(asked));
    assertThat(keys).containsOnly(keys.getFirst()).allMatch(key -> key.length() == 64);

    registry.erase(1, ADA);

    assertThat(LOG_NODES)
        .allSatisfy(node -> assertThat(registry.find(node, ADA)).isEqualTo(ERASED));
    assertThat(registry.inspect(2, ADA)).isEqualTo(KeyInspector.KEY_PUNCTURED);
  }

  @Test
  void aReplicaWhoseLeaseIsLateForgetsALeafByItsLog() {
    registry.create(1, ADA);
    registry.advance(1);
    int late = Registry.otherThan(registry.leaderOf(ADA));
    assertThat(registry.keys(late).holdsLeaf(registry.idOf(ADA))).isTrue();
    registry.world.network().partition(List.of(new NodeId(late)), registry.keepers());

    var erasure = registry.erasing(registry.leaderOf(ADA), List.of(ADA));
    registry.advance(1);

    assertThat(erasure).isNotDone();
    assertThat(registry.keys(late).leased()).isTrue();
    assertThat(registry.keys(late).ledgerPosition()).isZero();
    assertThat(registry.keys(late).holdsLeaf(registry.idOf(ADA))).isFalse();
  }

  @Test
  void aReplicaWhoseLogIsLateForgetsALeafAsItCatchesUpWithItsLease() {
    int leader = registry.leaderOf(ADA);
    int late = Registry.otherThan(leader);
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == late && method.equals("raft.entries") ? null : Duration.ZERO);
    String twin =
        Registry.people(0, 1000).stream()
            .filter(person -> registry.shardOf(person) == registry.shardOf(ADA))
            .filter(person -> !person.equals(ADA))
            .findFirst()
            .orElseThrow();
    registry.create(leader, ADA);
    registry.erase(leader, ADA);
    registry.create(leader, twin);
    assertThat(registry.keys(late).ledgerPosition()).isPositive();

    registry.world.network().heal();
    registry.world.runUntil(
        "the replica has caught up", () -> registry.keys(late).holdsLeaf(registry.idOf(twin)));

    assertThat(registry.keys(late).holdsLeaf(registry.idOf(ADA))).isFalse();
  }

  @Test
  void findingAndMaskingMakeNoKey() {
    assertThat(registry.find(1, ADA)).isEqualTo("UNKNOWN");
    assertThat(registry.ask(1, ERASED_OR_NOT, ADA)).isCompletedWithValue("NOT_ERASED");
    assertThat(registry.inspect(1, ADA)).isEqualTo(KeyInspector.NEVER_HAD_KEY);
  }

  @Test
  void someoneErasedBeforeTheirFirstEventNeverGetsAKey() {
    registry.erase(1, ADA);

    assertThat(registry.create(2, ADA)).isEqualTo(ERASED);
    assertThat(registry.ask(3, ERASED_OR_NOT, ADA)).isCompletedWithValue(ERASED);
    assertThat(registry.inspect(1, ADA)).isEqualTo(KeyInspector.NEVER_HAD_KEY);
  }

  @Test
  void aKeySurvivesAPowerCutOfEveryNodeTheMomentItIsGivenOut() {
    String key = registry.create(1, ADA);
    registry.cluster.ids().forEach(node -> registry.cluster.machine(node).cutPower());
    registry.cluster.startAll();
    registry.awaitLeases();

    assertThat(registry.create(2, ADA)).isEqualTo(key);
  }

  @Test
  void noDiskHoldsAnOpenKey() {
    String key = registry.create(1, ADA);
    registry.advance(2);
    for (int node : registry.cluster.ids()) {
      for (byte[] file : registry.cluster.machine(node).disk().contents().values()) {
        assertThat(HexFormat.of().formatHex(file).contains(key)).isFalse();
      }
    }
  }

  @Test
  void aReplyThatAnErasureOvertookIsDiscarded() {
    int asker = otherThan(registry.leaderOf(ADA));
    registry
        .world
        .network()
        .intercept(
            (_, _, method, reply) ->
                reply && method.equals("keys.ask-bulk") ? Duration.ofSeconds(2) : Duration.ZERO);
    KeyBatch batch = registry.batchOf(List.of(ADA));
    var lookUp = registry.keys(asker).resolve(batch, CREATE, BULK);
    registry.world.runFor(Duration.ofMillis(300));

    registry.erase(asker, ADA);

    assertThat(lookUp).isNotDone();
    registry.world.await(lookUp);
    assertThat(Registry.answer(batch, 0)).isEqualTo(ERASED);
    registry.world.await(registry.keys(asker).resolve(batch, FIND, BULK));
    assertThat(Registry.answer(batch, 0)).isEqualTo(ERASED);
    assertThat(registry.inspect(asker, ADA)).isEqualTo(KeyInspector.KEY_PUNCTURED);
  }

  @Test
  void aTicketGoesStaleOnlyWhenOneOfItsPeopleIsErased() {
    KeyBatch batch = registry.batchOf(List.of(ADA));
    ErasureGuard ticket = registry.world.await(registry.keys(1).resolve(batch, CREATE, LIVE));
    batch.clear();

    registry.erase(2, BEN);
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.VALID);
    registry.erase(2, ADA);
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.STALE);
  }

  @Test
  void aNodeCutOffFromTheKeepersFreezesItsCacheAndThenWipesIt() {
    String key = registry.create(1, ADA);
    ErasureGuard ticket =
        registry.world.await(registry.keys(1).resolve(registry.batchOf(List.of(ADA)), FIND, LIVE));
    registry.world.network().partition(List.of(new NodeId(1)), registry.keepers());

    registry.advance(5);
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.NO_LEASE);
    for (Keys.Need need : Keys.Need.values()) {
      assertUnavailable(registry.ask(1, need, ADA));
    }
    registry.advance(6);
    assertThat(registry.keys(1).cacheBytes()).isZero();

    registry.world.network().heal();
    registry.awaitLeases();
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.VALID);
    assertThat(registry.find(1, ADA)).isEqualTo(key);
  }

  @Test
  void aNodeFrozenAcrossAnErasureWakesWithNothingToGive() {
    registry.create(1, ADA);
    ErasureGuard ticket =
        registry.world.await(registry.keys(1).resolve(registry.batchOf(List.of(ADA)), FIND, LIVE));
    registry.cluster.machine(1).pause();

    registry.erase(2, ADA);

    registry.cluster.machine(1).resume();
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.NO_LEASE);
    assertUnavailable(registry.ask(1, FIND, ADA));
    registry.awaitLeases();
    assertThat(ticket.check()).isEqualTo(ErasureGuard.State.STALE);
    assertThat(registry.find(1, ADA)).isEqualTo(ERASED);
  }

  @Test
  void aDeposedLeaderNeitherDeniesItsSuccessorsKeyNorLetsItEscapeAnErasure() {
    int deposed = registry.leaderOf(ADA);
    int other = otherThan(deposed);
    registry
        .world
        .network()
        .partition(
            List.of(new NodeId(deposed)), List.of(new NodeId(other), new NodeId(otherThan(other))));
    assertThat(registry.create(other, ADA)).hasSize(64);

    var denied = registry.ask(deposed, FIND, ADA);
    registry.world.runUntil("the look-up ends", denied::isDone);
    assertUnavailable(denied);
    registry.create(other, BEN);
    registry.erase(other, ADA);

    registry.world.network().heal();
    assertThat(registry.keepersCanUnwrap(BEN)).isTrue();
    assertThat(registry.keepersCanUnwrap(ADA)).isFalse();
  }

  @Test
  void warmKeysGoOnWhileTheirShardHasNoMajorityAndColdOnesAreRefused() {
    String key = registry.create(1, ADA);
    registry.cluster.machine(2).kill();
    registry.cluster.machine(3).kill();
    var cold = registry.ask(1, CREATE, BEN);

    registry.advance(6);

    assertUnavailable(cold);
    assertThat(registry.ask(1, CREATE, ADA)).isCompletedWithValue(key);
  }

  @Test
  void aReplicaBackOnAnEmptyDiskCatchesUpAndServesTheSameKeys() {
    KeyBatch before = registry.batchOf(people(0, 20_000));
    registry.world.await(registry.keys(1).resolve(before, CREATE, BULK));
    registry.erase(1, "7");
    registry.snapshotShards();
    registry.cluster.machine(3).replaceDisk(new SimDisk());
    registry.cluster.startAll();
    registry.advance(10);
    registry.cluster.machine(1).kill();
    registry.cluster.machine(2).kill();

    KeyBatch after = registry.batchOf(people(0, 20_000));
    assertThat(registry.keys(3).resolve(after, FIND, BULK)).isCompleted();

    assertThat(
            IntStream.range(0, 20_000)
                .filter(i -> !Registry.answer(before, i).equals(Registry.answer(after, i))))
        .containsExactly(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15})
  void keepersStartedOnEmptyFoldersByMistakeGiveNoKeyAndHarmNone(int secondsDown) {
    String key = registry.create(1, ADA);
    var machines = registry.keepers().stream().map(registry.world::machine).toList();
    var realDisks = machines.stream().map(machine -> machine.disk().copy()).toList();
    machines.forEach(machine -> machine.replaceDisk(new SimDisk()));
    registry.advance(secondsDown);
    registry.cluster.startAll();
    registry.cluster.machine(3).kill();
    registry.cluster.startAll();

    var answers = new ArrayList<CompletableFuture<String>>();
    for (int step = 0; step < 300; step++) {
      registry.world.runFor(Duration.ofMillis(100));
      answers.add(registry.ask(step % 3 + 1, CREATE, "newcomer" + step));
    }
    assertThat(registry.ask(1, FIND, ADA)).isCompletedExceptionally();
    for (int keeper = 0; keeper < machines.size(); keeper++) {
      machines.get(keeper).replaceDisk(realDisks.get(keeper));
    }
    registry.cluster.machine(3).kill();
    registry.cluster.startAll();
    registry.advance(20);

    assertThat(LOG_NODES).allSatisfy(node -> assertThat(registry.find(node, ADA)).isEqualTo(key));
    for (int step = 0; step < answers.size(); step++) {
      if (answers.get(step).state() == Future.State.SUCCESS) {
        assertThat(registry.find(3, "newcomer" + step)).isEqualTo(answers.get(step).resultNow());
      }
    }
  }

  @Test
  void anotherRegistrysKeepersNeverUnwrapOurKeys() {
    var strangers = new Registry(2);
    LOG_NODES.forEach(node -> registry.cluster.machine(node).expectHalts(true));
    registry.create(1, ADA);
    registry.advance(1);
    registry.keepers().forEach(keeper -> registry.world.machine(keeper).kill());
    registry.advance(15);
    var own = new HashMap<NodeId, SimDisk>();
    for (NodeId keeper : registry.keepers()) {
      own.put(keeper, registry.world.machine(keeper).disk().copy());
      registry.world.machine(keeper).replaceDisk(strangers.world.machine(keeper).disk().copy());
    }

    for (int step = 0; step < 300; step++) {
      registry.cluster.startAll();
      var answer = registry.ask(1, CREATE, ADA);
      registry.world.runFor(Duration.ofMillis(100));
      assertThat(answer.state()).isNotEqualTo(Future.State.SUCCESS);
    }

    assertThat(registry.world.await(registry.cluster.context(1).alarms().list()))
        .anyMatch(alarm -> alarm.kind().equals("foreign-keepers"));

    LOG_NODES.forEach(node -> registry.cluster.machine(node).kill());
    registry.keepers().forEach(node -> registry.world.machine(node).replaceDisk(own.get(node)));
    registry.cluster.startAll();
    registry.advance(20);
    assertThat(registry.world.await(registry.cluster.context(1).alarms().list()))
        .noneMatch(alarm -> alarm.kind().equals("foreign-keepers"));
  }

  @Test
  void aBackfillFarLargerThanTheCacheLeavesLiveKeysWarm() {
    var small = new Registry(2, 1 << 20);
    KeyBatch live = small.batchOf(people(0, 300));
    small.world.await(small.keys(1).resolve(live, CREATE, LIVE));
    for (int first = 300; first < 270_000; first += 10_000) {
      small.world.await(
          small.keys(1).resolve(small.batchOf(people(first, first + 10_000)), CREATE, BULK));
    }

    assertThat(small.keys(1).cacheBytes()).isLessThanOrEqualTo(3 * (1 << 20) / 16);
    long missesBefore = small.keys(1).cacheMisses();
    small.world.await(small.keys(1).resolve(live, FIND, LIVE));
    assertThat(small.keys(1).cacheMisses()).isEqualTo(missesBefore);
  }

  private static void assertUnavailable(CompletableFuture<?> lookUp) {
    assertThat(lookUp).isCompletedExceptionally();
    assertThat(Refusal.of(lookUp.exceptionNow()).kind()).isEqualTo(Refusal.Kind.UNAVAILABLE);
  }

  @Test
  void shardsThatTakeHalfOfANodesMemoryRaiseAnAlarm() {
    var small = new Registry(1, 2 << 20);
    small.world.await(
        small
            .keys(1)
            .resolve(small.batchOf(Registry.people(0, 3000)), Keys.Need.CREATE, Keys.Urgency.BULK));
    small.advance(12);
    assertThat(small.world.await(small.cluster.context(1).alarms().list())).isEmpty();

    small.world.await(
        small
            .keys(1)
            .resolve(
                small.batchOf(Registry.people(0, 20_000)), Keys.Need.CREATE, Keys.Urgency.BULK));
    small.advance(12);

    assertThat(small.world.await(small.cluster.context(1).alarms().list()))
        .extracting(Alarm::kind)
        .containsExactly("key-shards-large", "key-shards-large", "key-shards-large");

    small.memoryBytes = 64 << 20;
    small.cluster.machine(1).kill();
    small.cluster.startAll();
    small.advance(12);
    assertThat(small.world.await(small.cluster.context(1).alarms().list()))
        .extracting(Alarm::subject)
        .containsExactly("node-2", "node-3");
  }

  @Test
  void aNodeThatIsFullIsGivenNoNewKeysAndStillServesItsOwn() {
    var small = new Registry(1, 8 << 20);
    Keys keys = small.keys(1);
    small.world.await(
        keys.resolve(
            small.batchOf(Registry.people(0, 100_000)), Keys.Need.CREATE, Keys.Urgency.BULK));
    small.advance(12);

    var stranger =
        keys.resolve(small.batchOf(Registry.people(100_000, 100_001)), Keys.Need.CREATE, LIVE);
    small.advance(12);

    assertUnavailable(stranger);
    small.world.await(
        small.keys(2).resolve(small.batchOf(Registry.people(0, 10)), Keys.Need.CREATE, LIVE));
  }
}
