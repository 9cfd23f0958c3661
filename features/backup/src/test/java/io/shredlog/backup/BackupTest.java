package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.holds.EventDeletion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void aBackupFromBeforeAnErasureRestoresTheLivingAndNotTheErased() {
    Site owner = Site.owner(1, POLICY).visit("ada", "ben", "ada");
    owner.backUp(store);
    owner.erase("ada", ERASED);

    Site drill = owner.attached().restore(store);

    assertThat(drill.names()).containsExactly("null", "BEN", "null");
    assertThat(drill.read()).isEqualTo(owner.read());
  }

  @Test
  void anErasureReachesADrillThatIsRunningAndOneThatIsFrozen() {
    Site owner = Site.owner(2, POLICY).visit("ada", "ben");
    owner.backUp(store);
    Site running = owner.attached().restore(store);
    Site frozen = owner.attached().restore(store);
    assertThat(running.names()).isEqualTo(frozen.names()).containsExactly("ADA", "BEN");
    int leader = frozen.leader();
    frozen.logNodes().forEach(node -> frozen.cluster.machine(node).pause());

    owner.erase("ada", KEY_DESTROYED);

    frozen.logNodes().forEach(node -> frozen.cluster.machine(node).resume());
    assertThat(frozen.fetch(leader, 0).batches()).isEmpty();
    assertThat(running.names()).isEqualTo(frozen.names()).containsExactly("null", "BEN");
  }

  @Test
  void aLaterBackupHasThePartitionsThatWereAddedSinceTheEarlier() {
    Site owner = Site.owner(1, POLICY).visit("ada");
    owner.backUp(store);
    owner.call(StreamRoutes.ALTER, new Streams.Alteration(Site.STREAM, 5, null, null, null, null));
    owner.visit("ben").backUp(store);

    Site drill = owner.attached().restore(store);

    assertThat(drill.names()).containsExactly("ADA", "BEN");
    assertThat(StreamInfo.require(drill.node().metadata().image(), Site.STREAM).partitions())
        .isEqualTo(5);
  }

  @Test
  void eventsThatWereDeletedBetweenTwoBackupsAreNotRestoredFromTheLater() {
    Site owner = Site.owner(1, POLICY).visit("ada", "ben", "cy");
    owner.backUp(store);
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 2, null));
    owner.backUp(store);

    Site drill = owner.attached().restore(store);

    var restored =
        drill.services(drill.leader()).partitions().find(new PartitionId(Site.STREAM, 0));
    assertThat(restored.orElseThrow().state().startOffset()).isEqualTo(2);
    assertThat(restored.orElseThrow().state().appendedEnd()).isEqualTo(3);
  }

  @Test
  void aDrillTakesNoAppendsErasuresOrBackups() {
    Site owner = Site.owner(3, POLICY).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    assertThat(drill.tryVisit("ada")).isNotEqualTo(Outcome.OK);
    assertThatThrownBy(
            () ->
                drill.call(
                    ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("ada"), null, null)))
        .hasMessageContaining("drill");
    assertThatThrownBy(() -> drill.backUp(new MemoryStore())).hasMessageContaining("drill");
    assertThat(drill.restore(store).names()).containsExactly("ADA");
  }

  @Test
  void aLaterBackupCopiesOnlyWhatIsNewAndOutlivesTheEarlier() {
    Site owner = Site.owner(4, POLICY).visit("ada", "ben");
    BackupJob.Result first = owner.backUp(store);
    owner.sleep(Duration.ofSeconds(1));
    assertThat(owner.backUp(store).newBytes()).isZero();
    owner.visit("cat").sleep(Duration.ofSeconds(1));

    BackupJob.Result last = owner.backUp(store);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(first.backup().id()));

    assertThat(last.newBytes()).isEqualTo(last.backup().bytes() - first.backup().bytes());
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN", "CAT");
  }

  @Test
  void aBackupUnderLoadAndFailOverHasAKeyForEveryEvent() {
    Site owner = Site.owner(5, POLICY).visit("ada");
    var puts = new AtomicInteger();
    for (int round = 0; round < 3; round++) {
      store.afterEachPut =
          () -> {
            owner.visit("newcomer" + puts.incrementAndGet());
            if (puts.get() % 3 == 1) {
              owner.cluster.machine(owner.leader()).cutPower();
              owner.cluster.startAll();
            }
          };
      owner.backUp(store);
      owner.sleep(Duration.ofSeconds(1));
    }

    List<String> restored = owner.attached().restore(store).names();

    assertThat(restored).hasSizeGreaterThan(3).isEqualTo(owner.names().subList(0, restored.size()));
  }

  @Test
  void aPlaintextBackupHoldsErasuresUpUntilRetirementRevokesIt() {
    Site owner = Site.owner(6, null).visit("ada", "ben");
    assertThat(owner.backUp(store).backup().plaintext()).containsExactly(Site.STREAM);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.erase("ada", KEY_DESTROYED);
    owner.sleep(Duration.ofSeconds(20));
    assertThat(owner.erasure("ada")).isEqualTo(KEY_DESTROYED);
    assertThat(owner.kindsOfCopy()).containsExactly("backup");

    owner.backUp(new MemoryStore());

    owner.awaitErasure("ada", ERASED);
    assertThatThrownBy(() -> owner.attached().restore(store)).hasMessageContaining("revoked");
  }

  @Test
  void aDrillOfAPlaintextBackupMasksTheErasedAndIsWaitedFor() {
    Site owner = Site.owner(7, null).visit("ada", "ben");
    String id = owner.backUp(store).backup().id();
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.erase("ada", KEY_DESTROYED);

    assertThat(owner.attached().restore(store).names()).containsExactly("null", "BEN");

    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));
    owner.sleep(Duration.ofSeconds(20));
    assertThat(owner.erasure("ada")).isEqualTo(KEY_DESTROYED);
  }

  @Test
  void midMigrationABackupSealsOnTheWayOutAndLaterOnesContinueIt() {
    Site owner = Site.owner(8, null).visit("ada", "ben", "cat");
    owner.migrate(POLICY, Step.READERS, Step.READERS);
    owner.erase("cat", KEY_DESTROYED);
    assertThat(owner.backUp(store).backup().plaintext()).isEmpty();
    owner.visit("dan").migrate(POLICY, Step.WRITERS, Step.RETIRE);
    owner.visit("eve").sleep(Duration.ofSeconds(1));
    BackupJob.Result second = owner.backUp(store);
    owner.erase("ada", ERASED);

    Site drill = owner.attached().restore(store);

    assertThat(second.newBytes()).isLessThan(second.backup().bytes());
    assertThat(drill.read()).isEqualTo(owner.read());
    assertThat(drill.names()).containsExactly("null", "BEN", "null", "DAN", "EVE");
    assertThat(drill.kindsOfCopy()).isEmpty();
  }

  @Test
  void historyInBlocksIsBackedUpAndRestored() {
    Site owner = Site.owner(31, null).visit("ada", "ben", "cat");
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.visit("dan").backUp(store);
    owner.erase("ada", ERASED);

    Site drill = owner.attached().restore(store);

    assertThat(drill.names()).containsExactly("null", "BEN", "CAT", "DAN");
    assertThat(drill.read()).isEqualTo(owner.read());
  }

  @Test
  void anAssignedEventThatIsSealedOnTheWayOutStaysItsOwners() {
    String quarantining = "unattributed: quarantine\n";
    Site owner = Site.owner(32, POLICY + quarantining).visit("ada");
    owner.tryAppend(List.of("junk"));
    owner.call(
        QuarantineRoutes.ASSIGN,
        new QuarantineRoutes.Assignment(Site.STREAM, 0, 1, List.of("ada")));
    owner.migrate(Site.STRICTER + quarantining, Step.READERS, Step.READERS);
    owner.backUp(store);

    Site drill = owner.attached().restore(store);

    assertThat(drill.read().getLast().valueText()).isEqualTo("junk");
    owner.erase("ada", KEY_DESTROYED);
    assertThat(drill.read().getLast().valueText()).isNull();
  }

  @Test
  void aStricterPolicyTurnsEarlierSealedBackupsIntoPlaintext() {
    Site owner = Site.owner(9, POLICY).visit("ada", "ben");
    owner.backUp(store);
    owner.migrate(Site.STRICTER, Step.READERS, Step.WRITERS);
    var later = new MemoryStore();
    owner.backUp(later);
    owner.erase("ada", KEY_DESTROYED);

    assertThat(owner.backups()).extracting(b -> b.plaintext().size()).containsExactly(1, 0);
    for (MemoryStore backup : List.of(store, later)) {
      assertThat(owner.attached().restore(backup).read())
          .extracting(event -> event.valueText().contains("Hull"))
          .containsExactly(false, true);
    }
  }

  @Test
  void aStricterPolicyMakesErasuresWaitForAnEarlierDrillEvenIfItIsOffAndItsBackupRevoked() {
    Site owner = Site.owner(15, POLICY).visit("ada", "ben");
    String id = owner.backUp(store).backup().id();
    owner.attached().restore(store).loseLogNodes();
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));
    owner.erase("ben", ERASED);
    owner.migrate(Site.STRICTER, Step.READERS, Step.RETIRE);

    owner.eraseAndSeeHeld("ada");

    assertThat(owner.kindsOfCopy()).containsExactly("drill");
    owner.writeOff("drill-").awaitErasure("ada", ERASED);
  }

  @Test
  void aDrillStopsServingWhenItsStreamGetsAPolicyUntilItIsMaskedByIt() {
    Site owner = Site.owner(18, null).visit("ada", "ben");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    assertThat(drill.names()).containsExactly("ADA", "BEN");
    owner.migrate(POLICY, Step.READERS, Step.READERS);

    owner.erase("ada", KEY_DESTROYED);
    owner.sleep(Duration.ofSeconds(3));

    assertThat(drill.fetch(drill.leader(), 0).batches()).isEmpty();
    drill.restore(store).sleep(Duration.ofSeconds(5));
    assertThat(drill.names()).containsExactly("null", "BEN");
  }

  @Test
  void aDrillFollowsASecondPolicyAndCanTakeOver() {
    Site owner = Site.owner(40, null).visit("ada", "ben");
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    Site drill = owner.attached().restore(store);
    owner.migrate(Site.STRICTER, Step.READERS, Step.READERS);
    owner.erase("ada", KEY_DESTROYED);

    assertThat(
            drill.restore(store).read().stream().map(event -> event.valueText().contains("Hull")))
        .containsExactly(false, true);

    owner.loseLogNodes();
    drill.takeOver(store, null).visit("cat");
    assertThat(drill.backUp(new MemoryStore()).backup().plaintext()).isEmpty();
  }

  @Test
  void offsetsAreRestoredInRequestsOfBoundedSizeAndNeverSentBackForALaterBackup() {
    Site owner = Site.owner(41, POLICY).visit("ada");
    IntStream.range(0, 3000)
        .forEach(
            n ->
                owner.offsets.add(
                    new OffsetRoutes.Committed("g" + n, Site.STREAM, 0, 1, "m".repeat(4000))));
    owner.backUp(store);
    owner.backUp(store);

    Site drill = owner.attached().restore(store);

    assertThat(drill.offsets.size()).isEqualTo(3000);
    assertThat(List.of(owner.largestRequest, drill.largestRequest))
        .allMatch(bytes -> bytes < 6 << 20);
  }

  @Test
  void aWriteOffOfTheQuarantineKeyDoesNotCoverLaterEvents() {
    Site owner = Site.owner(42, POLICY + "unattributed: quarantine\n").visit("ada", "ben");
    owner.tryAppend(List.of("harmless"));
    owner.writeOff("quarantine-").erase("ada", ERASED);

    owner.tryAppend(List.of("about ben"));

    owner.eraseAndSeeHeld("ben");
    assertThat(owner.call(CopyHandler.LIST, new CopyHandler.Filter(true)))
        .filteredOn(copy -> copy.writtenOff() != null)
        .hasSize(1);
    owner.writeOff("quarantine-").awaitErasure("ben", ERASED);
  }

  @Test
  void aBackupSharesNoChunkThatIsDamaged() {
    Site owner = Site.owner(19, POLICY).visit("ada");
    owner.backUp(store);
    store.objects.replaceAll(
        (name, bytes) -> name.startsWith("chunks/") ? new byte[bytes.length] : bytes);

    owner.visit("ben").backUp(store);

    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN");
  }

  @Test
  void theLastBackupIsTheNewestThoughTheClocksWentBack() {
    Site owner = Site.owner(16, POLICY).visit("ada");
    owner.backUp(store);
    owner.logNodes().forEach(n -> owner.cluster.machine(n).jumpWallClock(Duration.ofHours(-1)));
    owner.visit("ben").backUp(store);

    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN");
  }

  @Test
  void anErasureReachesTheBackupOfADeletedStreamThatIgnoredCase() {
    Site owner = Site.owner(17, POLICY + "ids: ignore-case\n").visit("Ada", "ben");
    owner.backUp(store);
    owner.world.await(owner.node().streams().delete(Site.STREAM));

    owner.erase("Ada", ERASED);

    assertThat(owner.attached().restore(store).names()).containsExactly("null", "BEN");
  }

  @Test
  void historyThatCannotBeSealedStopsTheBackupByName() {
    Site owner = Site.owner(10, null).visit("ada");
    assertThat(owner.tryAppend(List.of("{canary"))).isEqualTo(Outcome.OK);
    owner.migrate(POLICY, Step.READERS, Step.READERS);

    assertThatThrownBy(() -> owner.backUp(store))
        .hasMessageContaining("'visits'")
        .hasMessageNotContaining("canary");
    assertThat(store.objects).isEmpty();
    assertThat(owner.backUp(store, Site.STREAM).backup().streams()).isEmpty();
  }

  @Test
  void aFullDestinationLeavesNothingThatLooksCompleteOrHoldsAnErasureUp() {
    Site owner = Site.owner(11, null).visit("ada");
    store.room = 1;

    assertThatThrownBy(() -> owner.backUp(store)).hasMessage("No space left.");

    assertThat(new Repository(store).ids()).isEmpty();
    assertThat(owner.backups())
        .extracting(BackupInfo::state)
        .containsExactly(BackupInfo.State.REVOKED);
    assertThat(owner.kindsOfCopy()).doesNotContain("backup");
  }

  @Test
  void everyDamagedOrMissingFileIsNamed() {
    Site owner = Site.owner(12, POLICY).visit("ada", "ben");
    owner.backUp(store);
    var repository = new Repository(store);
    Runnable verify = () -> repository.verify(repository.newest().manifest().chunks(), owner);
    for (String name : List.copyOf(store.objects.keySet())) {
      byte[] file = store.objects.get(name);
      file[file.length / 2] ^= 1;
      assertThatThrownBy(verify::run).hasMessageContaining(name + " is damaged");
      file[file.length / 2] ^= 1;
      store.objects.remove(name);
      assertThatThrownBy(verify::run)
          .hasMessageMatching(".*(" + name + " is missing|no finished).*");
      store.objects.put(name, file);
    }
    verify.run();
  }

  @Test
  void aForeignOrAlteredBackupIsRefusedBeforeAnythingChanges() {
    var foreign = new MemoryStore();
    Site.owner(13, POLICY).visit("ada").backUp(foreign);
    Site owner = Site.owner(14, POLICY).visit("ada");
    owner.backUp(store);
    Site target = owner.attached();

    assertThatThrownBy(() -> target.restore(foreign)).hasMessageContaining("other keepers");
    assertThatThrownBy(() -> owner.restore(store)).hasMessageContaining("only into a new cluster");
    Manifest real = new Repository(store).newest().manifest();
    var altered =
        new Manifest(real.outline(), real.partitions(), List.of(), real.copies(), null, null);
    store.objects.put("backups/" + real.id(), Manifest.FORMAT.encode(altered));
    assertThatThrownBy(() -> target.restore(store)).hasMessageContaining("not what the ledger");

    assertThat(target.node().metadata().image().all(StreamInfo.TABLE)).isEmpty();
    assertThat(Restoring.find(target.node().metadata().image())).isNull();
    assertThat(owner.visit("ben").names()).containsExactly("ADA", "BEN");
  }

  @Test
  void aBackupGoesOnWhenEventsOrAStreamAreDeletedBeforeItReachesThem() {
    Site owner = Site.owner(43, POLICY).visit("ada").visit("ben");
    var doomed = new Streams.NewStream("doomed", 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    owner.world.await(owner.node().streams().create(doomed));
    var deleting =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            R answer = owner.call(route, request);
            if (route.equals(BackupRoutes.BEGIN)) {
              owner.world.await(owner.node().streams().delete("doomed"));
            } else if (route.equals(BackupRoutes.BOUNDS)) {
              var led = owner.services(owner.leader()).partitions().find(Site.PARTITION);
              owner.world.await(led.orElseThrow().commands().expireBefore(1));
            }
            return answer;
          }
        };

    new BackupJob(deleting, new Repository(store), owner).run(List.of(), false);

    Site drill = owner.attached().restore(store);
    var state =
        drill.services(drill.leader()).partitions().find(Site.PARTITION).orElseThrow().state();
    assertThat(List.of(state.startOffset(), state.appendedEnd())).containsExactly(1L, 2L);
    assertThat(drill.node().metadata().image().all(StreamInfo.TABLE)).hasSize(1);
  }

  @Test
  void aBackupThatAMigrationOvertakesIsRevokedAndBegunAgain() {
    Site owner = Site.owner(40, null).visit("ada", "ben");

    BackupInfo made =
        owner
            .backUp(
                store,
                BackupRoutes.BOUNDS,
                () -> {
                  owner.migrate(Site.POLICY, Step.READERS, Step.WRITERS);
                  owner.visit("cat");
                })
            .backup();

    assertThat(made.plaintext()).isEmpty();
    assertThat(owner.backups().getFirst().state()).isEqualTo(BackupInfo.State.REVOKED);
    owner.erase("ada", ErasureState.ERASED);
    assertThat(owner.attached().restore(store).names()).containsExactly("null", "BEN", "CAT");
  }

  @Test
  void aBackupThatItsDestinationDoesNotListFailsAndReplacesNone() {
    Site owner = Site.owner(41, null).visit("ada");
    owner.backUp(store);
    owner.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    var sink = new MemoryStore();
    sink.afterEachPut = () -> sink.objects.clear();

    assertThatThrownBy(() -> owner.backUp(sink)).hasMessageContaining("does not list them");

    owner.sleep(Duration.ofSeconds(10));
    assertThat(owner.backups().getLast().state()).isEqualTo(BackupInfo.State.REVOKED);
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA");
  }

  @Test
  void noCommittedOffsetPointsPastABackup() {
    Site owner = Site.owner(42, Site.POLICY).visit("ada", "ben");
    var within = new OffsetRoutes.Committed("billing", Site.STREAM, 0, 2, "");
    owner.offsets.add(within);
    owner.offsets.add(new OffsetRoutes.Committed("billing", Site.STREAM, 2, 1, ""));

    owner.backUp(
        store,
        BackupRoutes.KEYS,
        () -> {
          owner.visit("cat");
          owner.offsets.set(0, new OffsetRoutes.Committed("billing", Site.STREAM, 0, 3, ""));
        });

    Site drill = owner.attached().restore(store);
    assertThat(drill.names()).containsExactly("ADA", "BEN");
    assertThat(drill.offsets).containsExactly(within);
  }

  @Test
  void aCommitOfEventsThatWereLostIsSavedAsTheEnd() {
    Site owner = Site.owner(43, POLICY).visit("ada", "ben");
    owner.offsets.add(new OffsetRoutes.Committed("billing", Site.STREAM, 0, 5, "note"));

    owner.backUp(store);

    assertThat(owner.attached().restore(store).offsets)
        .containsExactly(new OffsetRoutes.Committed("billing", Site.STREAM, 0, 2, "note"));
  }

  @Test
  void ofTwoBeginningsThatAreUnderWayTogetherAndDifferOneAtMostIsRecorded() {
    Site owner = Site.owner(44, POLICY).visit("ada");
    String id = owner.call(BackupRoutes.NEW_ID, new BackupRoutes.NewId(null)).backup();

    var answers =
        Stream.of(List.<String>of(), List.of(Site.STREAM))
            .map(skipped -> new BackupRoutes.Begin(id, "shelf", skipped, null))
            .map(begin -> owner.node().admin().call("tester", BackupRoutes.BEGIN, begin))
            .map(answer -> answer.handle((outline, _) -> outline != null))
            .toList();

    assertThat(answers.stream().map(owner.world::await)).contains(false);
  }

  @Test
  void aBeginningThatIsRepeatedAfterAMigrationsStartHoldsNoErasureUp() {
    Site owner = Site.owner(44, POLICY).visit("ada", "ben");
    var repeating =
        new AdminCalls() {
          private boolean hasRepeated;

          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(BackupRoutes.BEGIN) && !hasRepeated) {
              hasRepeated = true;
              owner.call(route, request);
              owner.migrate(Site.STRICTER, Step.READERS, Step.READERS);
              owner.sleep(Duration.ofSeconds(1));
            }
            return owner.call(route, request);
          }
        };

    new BackupJob(repeating, new Repository(store), owner).run(List.of(), false);

    owner.migrate(Site.STRICTER, Step.WRITERS, Step.RETIRE);
    owner.erase("ada", ErasureState.ERASED);
    assertThat(owner.attached().restore(store).names()).containsExactly("null", "BEN");
  }

  @Test
  void oneWrongClockDoesNotMakeAnOldBackupTheNewest() {
    Site site = Site.owner(1, Site.POLICY).visit("ada");
    site.cluster.machine(1).jumpWallClock(Duration.ofDays(30));
    String older = site.backUp(new MemoryStore()).backup().id();
    site.cluster.machine(1).jumpWallClock(Duration.ofDays(-30));
    site.sleep(Duration.ofSeconds(1));
    String newer = site.backUp(new MemoryStore()).backup().id();

    assertThat(site.backups()).map(BackupInfo::id).containsExactly(older, newer).isSorted();
  }
}
