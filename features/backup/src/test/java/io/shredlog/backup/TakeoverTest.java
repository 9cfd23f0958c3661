package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.client.KeySource;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Outcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoverTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void withEveryLogNodeLostTheLivingOpenTheErasedDoNotAndErasureStillWorks() {
    Site old = Site.owner(1, POLICY).visit("ada", "ben", "cat");
    old.backUp(store);
    old.erase("ada", ERASED);
    old.loseLogNodes();

    Site heir = old.attached().restore(store).takeOver(store, null).writeOffOldDisks();

    heir.visit("ada", "ben", "dan").erase("cat", ERASED);
    assertThat(heir.names()).containsExactly("null", "BEN", "null", "null", "BEN", "DAN");
    assertThat(new Burglar(old).everyDisk().backup(store).opens()).containsExactly("BEN", "DAN");
  }

  @Test
  void aConsumerThatHadReadPastTheBackupSkipsNoNewEventAndTheGapCanBeMigrated() {
    Site old = Site.owner(9, null).visit("ada");
    old.backUp(store);
    old.visit("ben", "cat").loseLogNodes();
    Site heir = old.attached().restore(store).takeOver(store, null);

    heir.visit("dan", "eve", "fay");

    assertThat(heir.read())
        .filteredOn(event -> event.offset() >= 3)
        .extracting(Site::nameIn)
        .containsExactly("DAN", "EVE", "FAY");
    heir.migrate(POLICY, Step.READERS, Step.CUTOVER);
    var later = new MemoryStore();
    heir.backUp(later);
    assertThat(heir.names()).containsExactly("ADA", "DAN", "EVE", "FAY");
  }

  @Test
  void aLaterErasureCoversAKeyThatLivesOnlyInTheLostHistory() {
    Site old = Site.owner(2, POLICY).visit("ada");
    old.backUp(store);
    old.visit("ben").loseLogNodes();
    assertThat(new Burglar(old).everyDisk().opens()).containsExactly("ADA", "BEN");

    Site heir = old.attached().restore(store).takeOver(store, null).writeOffOldDisks();
    heir.visit("ben").erase("ben", ERASED);

    assertThat(new Burglar(old).everyDisk().opens()).containsExactly("ADA");
  }

  @Test
  void noErasureFinishesAndNothingIsAppendedUntilTheOperatorHasGivenUpTheLostSlots() {
    Site old = Site.owner(3, POLICY).visit("ada");
    old.backUp(store);
    old.visit("ben").loseLogNodes();
    Site heir = old.attached().restore(store);
    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.newest(), null);

    heir.erase("ben", ErasureState.ACCEPTED);
    heir.sleep(Duration.ofSeconds(20));
    assertThat(heir.erasure("ben")).isEqualTo(ErasureState.ACCEPTED);
    assertThat(heir.tryVisit("cat")).isNotEqualTo(Outcome.OK);

    heir.restore(store).takeOver(store, null).writeOffOldDisks().awaitErasure("ben", ERASED);
  }

  @Test
  void keysComeFromTheNewestBackupAndFromSurvivorsAndTheOldClusterIsFenced() {
    Site old = Site.owner(4, POLICY).visit("ada");
    old.backUp(store);
    var newer = new MemoryStore();
    old.visit("ben").backUp(newer);
    old.visit("cat").sleep(Duration.ofSeconds(1));
    old.cluster.machine(2).cutPower();
    old.cluster.machine(3).cutPower();

    Site heir = old.attached().restore(store).takeOver(newer, old).writeOffOldDisks();

    assertThat(heir.names()).containsExactly("ADA");
    assertThat(new Burglar(old).everyDisk().opens()).containsExactly("ADA", "BEN", "CAT");
    heir.erase("cat", ERASED);
    assertThat(new Burglar(old).everyDisk().opens()).containsExactly("ADA", "BEN");
    old.cluster.startAll();
    old.sleep(Duration.ofSeconds(10));
    assertThat(old.tryVisit("ada")).isNotEqualTo(Outcome.OK);
    assertThat(old.fetch(old.leader(), 0).batches()).isEmpty();
  }

  @Test
  void theOldClusterStopsTakingEvenAppendsThatNeedNoKey() {
    Site old = Site.owner(7, null).visit("ada");
    old.backUp(store);

    old.attached().restore(store).takeOver(store, null).sleep(Duration.ofSeconds(1));

    assertThat(old.tryVisit("ben")).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(old.world.await(old.node().alarms().list()))
        .anyMatch(a -> a.kind().equals("fenced"));
    old.sleep(Duration.ofMinutes(2));
    assertThat(old.hasAlarm("fenced")).as("its cause never ends").isTrue();

    old.logNodes().forEach(node -> old.cluster.machine(node).kill());
    old.cluster.startAll();
    old.sleep(Duration.ofSeconds(20));
    assertThat(old.tryVisit("ben")).isEqualTo(Outcome.TRY_AGAIN);
  }

  @Test
  void theKeepersRestartWithoutTheClusterThatFoundedThem() {
    Site old = Site.owner(8, POLICY).visit("ada", "ben");
    old.backUp(store);
    old.loseLogNodes();
    Site heir = old.attached().restore(store).takeOver(store, null).writeOffOldDisks();

    for (int keeper : old.cluster.ids().subList(3, 7)) {
      old.cluster.machine(keeper).cutPower();
      old.cluster.start(keeper);
    }

    heir.erase("ada", ERASED);
    assertThat(heir.names()).containsExactly("null", "BEN");
  }

  @Test
  void borrowedKeepersOutvoteAWrongClockWhileANodeIsDown() {
    Site old = Site.owner(41, POLICY).visit("ada");
    old.backUp(store);
    old.loseLogNodes();
    Site site = old.attached().restoreAndTakeOver(store);
    List<Integer> nodes = site.logNodes();
    site.cluster.machine(nodes.getLast()).kill();
    site.cluster.machine(nodes.getFirst()).kill();
    site.cluster.machine(nodes.getFirst()).jumpWallClock(Duration.ofMinutes(-10));
    site.cluster.start(nodes.getFirst());
    site.sleep(Duration.ofSeconds(20));

    assertThat(site.cluster.context(nodes.getFirst()).time().known()).isPresent();
    site.erase("ada", ErasureState.KEY_DESTROYED);
  }

  @Test
  void aSecondTakeoverDoesNotLoadKeysThatTheFirstDestroyed() {
    Site old = Site.owner(5, POLICY).visit("ada");
    old.backUp(store);
    var mislaid = new MemoryStore();
    old.visit("ben").backUp(mislaid);
    old.loseLogNodes();
    Site first = old.attached().restore(store).takeOver(store, null);
    first.visit("cat").loseLogNodes();

    Site second = first.attached().restore(store).takeOver(mislaid, null);

    assertThat(second.visit("ben", "cat").names()).containsExactly("ADA", "BEN", "CAT");
  }

  @Test
  void survivorsDoNotBringBackKeysThatAnEarlierTakeoverDestroyed() {
    Site old = Site.owner(12, POLICY).visit("ada");
    old.backUp(store);
    old.visit("ben");
    old.attached().restore(store).takeOver(store, null).loseLogNodes();

    Site second = old.attached().restore(store).takeOver(store, old);

    assertThat(second.visit("ben").names()).containsExactly("ADA", "BEN");
  }

  @Test
  void aDrillFromBeforeAnotherTakeoverCannotTakeOver() {
    Site old = Site.owner(13, POLICY).visit("ada");
    old.backUp(store);
    var mislaid = new MemoryStore();
    old.visit("ben").backUp(mislaid);
    Site drill = old.attached().restore(mislaid);
    Site first = old.attached().restore(store).takeOver(store, null);
    var newest = new MemoryStore();
    first.visit("ben").backUp(newest);

    assertThatThrownBy(() -> drill.takeOver(newest, null)).hasMessageContaining("new cluster");

    assertThat(first.visit("cat").names()).containsExactly("ADA", "BEN", "CAT");
  }

  @Test
  void theOldClustersPlaintextStillHoldsErasuresUp() {
    Site old = Site.owner(6, null).visit("ada", "ben");
    old.migrate(POLICY, Step.READERS, Step.WRITERS);
    old.backUp(store);
    old.loseLogNodes();

    Site heir = old.attached().restore(store).takeOver(store, null).writeOffOldDisks();
    heir.erase("ada", KEY_DESTROYED);
    heir.sleep(Duration.ofSeconds(20));

    assertThat(heir.erasure("ada")).isEqualTo(KEY_DESTROYED);
    assertThat(heir.kindsOfCopy()).isEqualTo(List.of("lost-disk"));
    assertThat(heir.names()).containsExactly("null", "BEN");
  }

  @Test
  void plaintextThatNoBackupKnewOfHoldsErasuresUpUntilTheOldDisksAreWrittenOff() {
    Site old = Site.owner(9, POLICY).visit("ada");
    old.backUp(store);
    var late = new Streams.NewStream("late", 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    old.world.await(old.node().streams().create(late));
    old.loseLogNodes();
    Site heir = old.attached().restore(store).takeOver(store, null);
    // Its empty successor would hold erasures up by itself.
    heir.world.await(heir.node().streams().delete("late"));

    heir.eraseAndSeeHeld("ada");

    heir.writeOffOldDisks().awaitErasure("ada", ERASED);
  }

  @Test
  void aDrillTakesOverWithThePolicyThatCameAfterIt() {
    Site old = Site.owner(10, POLICY).visit("ada", "ben");
    old.backUp(store);
    Site heir = old.attached().restore(store);
    old.migrate(Site.STRICTER, Step.READERS, Step.WRITERS);
    var newer = new MemoryStore();
    old.backUp(newer);
    old.loseLogNodes();

    heir.restore(store).restore(store).takeOver(newer, null).erase("ada", KEY_DESTROYED);

    assertThat(heir.read())
        .extracting(event -> event.valueText().contains("Hull"))
        .containsExactly(false, true);
    assertThat(heir.kindsOfCopy()).contains("disk").doesNotContain("drill");
  }

  @Test
  void aDrillThatHasSeenErasuresFinishesThemOnceItTakesOver() {
    Site old = Site.owner(11, POLICY).visit("ada", "ben");
    old.backUp(store);
    Site heir = old.attached().restore(store);
    old.erase("ada", ERASED);
    old.sleep(Duration.ofSeconds(2));
    old.loseLogNodes();

    heir.takeOver(store, null).writeOffOldDisks().erase("ben", ERASED);

    assertThat(heir.names()).containsExactly("null", "null");
  }

  @Test
  void newEventsAreSealedByThePolicyThatCameAfterTheBackup() {
    Site old = Site.owner(14, null).visit("ada");
    old.backUp(store);
    old.migrate(POLICY, Step.READERS, Step.RETIRE);
    old.loseLogNodes();

    Site heir = old.attached().restoreAndTakeOver(store).visit("ben");

    var state =
        heir.services(heir.leader()).partitions().find(Site.PARTITION).orElseThrow().state();
    assertThat(state.generation()).isEqualTo(1);
    assertThat(state.boundary(1)).isEqualTo(1);
    assertThat(heir.names()).containsExactly("ADA", "BEN");
  }

  @Test
  void aSecondTakeoverFromTheSameBackupGivesOutNoOffsetAgain() {
    Site old = Site.owner(15, POLICY).visit("ada");
    old.backUp(store);
    Site first = old.attached().restoreAndTakeOver(store).visit("ben");
    long used = first.read().getLast().offset();

    Site second = first.attached().restoreAndTakeOver(store).visit("cat");

    assertThat(second.read().getLast().offset()).isGreaterThan(used);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedNewestBackupGivesWayToASoundOneOnTheOperatorsWord(boolean inManifest) {
    Site old = Site.owner(50, POLICY).visit("ada");
    String sound = old.backUp(store).backup().id();
    var earlier = Set.copyOf(store.objects.keySet());
    BackupInfo newest = old.visit("ben").backUp(store).backup();
    store.objects.replaceAll(
        (name, bytes) ->
            earlier.contains(name) || name.startsWith("backups/") != inManifest
                ? bytes
                : Arrays.copyOf(bytes, 20));
    Site heir = old.attached();
    var repository = new Repository(store);
    new RestoreJob(heir, repository, repository.manifest(sound), heir).runForTakeover(List.of());

    assertThatThrownBy(() -> new KeySource(heir, repository, false).find(newest, _ -> {}))
        .hasMessageContaining("--keys-from");
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, new KeySource(heir, repository, true).find(newest, _ -> {}), null);
    job.complete();

    assertThat(heir.names()).containsExactly("ADA");
  }

  @Test
  void oneDamagedChunkCostsNoOtherShardItsKeys() {
    Site old = Site.owner(50, POLICY).visit("ada");
    old.backUp(store);
    Site heir = old.attached().restore(store);
    old.visit(IntStream.range(0, 30).mapToObj(n -> "p" + n).toArray(String[]::new));
    BackupInfo newest = old.backUp(store).backup();
    var repository = new Repository(store);
    var tables = repository.newest().manifest().keys();
    store.objects.remove("chunks/" + tables.getFirst().chunks().getLast().sha256());

    var found = new KeySource(heir, repository, true).find(newest, _ -> {});
    var older = repository.manifest(repository.ids().getFirst()).manifest().keys();

    assertThat(new TakeoverJob(heir, heir).fence(repository, found, null))
        .map(shard -> (long) shard.keys())
        .containsExactly(older.getFirst().end(), tables.get(1).end(), tables.get(2).end());
  }

  @Test
  void norTheLaterChunksOfItsOwnShard() {
    Site old = Site.owner(50, POLICY).visit("ada");
    old.backUp(store);
    Site heir = old.attached().restore(store);
    old.visit(IntStream.range(0, 30).mapToObj(n -> "p" + n).toArray(String[]::new)).backUp(store);
    var repository = new Repository(store);
    var lost = repository.newest().manifest().keys().getFirst().chunks().getLast();
    old.visit(IntStream.range(0, 30).mapToObj(n -> "q" + n).toArray(String[]::new));
    BackupInfo newest = old.backUp(store).backup();
    store.objects.remove("chunks/" + lost.sha256());

    var found = new KeySource(heir, repository, true).find(newest, _ -> {});

    assertThat((long) new TakeoverJob(heir, heir).fence(repository, found, null).getFirst().keys())
        .isGreaterThan(lost.from());
  }

  @Test
  void anHeirThatMadeNoBackupMayHandItsKeysToTheNext() {
    Site old = Site.owner(50, POLICY).visit("ada");
    old.backUp(store);
    Site first = old.attached().restoreAndTakeOver(store).visit("ben", "cy");
    Site second = old.attached().restore(store);
    var repository = new Repository(store);

    assertThat(second.restoreJob(store).check(List.of()).heirs())
        .containsExactly(first.settings.clusterId());
    var shards = new TakeoverJob(second, second).fence(repository, repository.newest(), first);
    assertThat(shards.stream().mapToInt(shard -> shard.keys()).sum()).isEqualTo(3);
  }

  @Test
  void theKeysOfABackupThatEndsJustBeforeTheFenceAreKept() {
    Site old = Site.owner(51, POLICY).visit("ada");
    old.backUp(store);
    Site heir = old.attached().restore(store);
    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);

    job.withNewestKeys(
        repository.newest(),
        newest -> {
          if (!heir.ownsKeepers()) {
            old.visit("ben").backUp(store);
          }
          return job.fence(repository, repository.manifest(newest.id()), null);
        });
    job.complete();

    assertThat(heir.attached().restore(store).names()).containsExactly("ADA", "BEN");
  }
}
