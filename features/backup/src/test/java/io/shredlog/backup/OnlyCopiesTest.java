package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.KeySource;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.envsim.SimDisk;
import io.shredlog.migration.api.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster revokes a plaintext backup unasked only if a sealed one has all of its events. */
class OnlyCopiesTest {
  private final MemoryStore first = new MemoryStore();
  private final MemoryStore second = new MemoryStore();
  private final MemoryStore sealed = new MemoryStore();
  private final Site owner = Site.owner(1, null).visit("ada");

  private static List<Boolean> areRevoked(Site site) {
    site.sleep(ofSeconds(10));
    return site.backups().stream().map(one -> !one.revokedStreams().isEmpty()).toList();
  }

  private static Site takeOver(Site old, MemoryStore from, String... skip) {
    old.loseLogNodes();
    Site heir = old.attached();
    heir.restoreJob(from).runForTakeover(List.of(skip));
    return heir.takeOver(from, null);
  }

  private void migrateAndBackUp(Site site) {
    site.migrate(POLICY, Step.READERS, Step.CUTOVER);
    site.rows().all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.LOST_DISK))
        .forEach(copy -> site.writeOff(copy.id()));
    site.migrate(POLICY, Step.RETIRE, Step.RETIRE);
    site.backUp(sealed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeoverContinuesItsBackupAndThoseBeforeItButNoLaterOne(boolean fromNewer) {
    owner.backUp(first);
    owner.visit("ben").backUp(second);

    Site heir = takeOver(owner, fromNewer ? second : first);
    migrateAndBackUp(heir);

    assertThat(areRevoked(heir)).containsExactly(true, fromNewer, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesTheTakeoverAfterItUnlessTheStreamWasLeftEmpty(boolean skipped) {
    owner.backUp(first);
    owner.migrate(POLICY, Step.READERS, Step.READERS);
    Site heir = skipped ? takeOver(owner, first, STREAM) : takeOver(owner, first);
    heir.backUp(second);

    Site last = takeOver(heir, second);
    last.backUp(sealed);

    assertThat(areRevoked(last)).containsExactly(!skipped, false, false);
  }

  /** The operator may have left the stream out because the sealed backup is damaged. */
  @Test
  void norDoesASealedBackupTakeAnothersPlaceOnceTheStreamHasLostItsEvents() {
    owner.backUp(first);
    owner.migrate(POLICY, Step.READERS, Step.READERS);
    owner.backUp(second);

    assertThat(areRevoked(takeOver(owner, second, STREAM))).containsExactly(false, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceATakeoverHasGivenUpItsKeys(boolean keysAreLost) {
    owner.backUp(first);
    owner.migrate(POLICY, Step.READERS, Step.READERS);
    BackupInfo newest = owner.backUp(second).backup();
    owner.loseLogNodes();
    var repository = new Repository(second);
    if (keysAreLost) {
      repository.newest().manifest().keys().stream()
          .flatMap(run -> run.chunks().stream())
          .forEach(chunk -> second.objects.remove("chunks/" + chunk.sha256()));
    }
    Site heir = owner.attached();
    var keys = KeySource.Found.withSoundKeys(repository, repository.newest());
    heir.restoreJob(second).withKeys(keys).runForTakeover(List.of());
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, new KeySource(heir, repository, true).find(newest, _ -> {}), null);
    job.complete();

    heir.backUp(sealed);

    assertThat(areRevoked(heir)).containsExactly(!keysAreLost, false, false);
  }

  @Test
  void oneThatGoesBackToTheFirstClusterContinuesNothingOfTheSecond() {
    owner.backUp(first);
    Site heir = takeOver(owner, first).visit("ben");
    heir.backUp(second);

    Site last = takeOver(heir, first);
    migrateAndBackUp(last);

    assertThat(areRevoked(last)).containsExactly(true, false, false);
  }

  @Test
  void aRecoveryMayHaveDroppedTheEventsOfABackupFromBeforeIt() {
    List<SimDisk> images = owner.images();
    owner.visit("ben").backUp(first);
    rollBack(images);
    owner.backUp(second);

    migrateAndBackUp(owner);

    assertThat(areRevoked(owner)).containsExactly(false, true, false);
    assertThat(owner.attached().restore(first).names()).containsExactly("ADA", "BEN");
  }

  @Test
  void aBackupThatARecoveryOvertakesBeginsAgain() {
    List<SimDisk> images = owner.images();
    owner.visit("ben");

    owner.backUp(first, BackupRoutes.FINISH, () -> rollBack(images));

    assertThat(owner.backups())
        .map(BackupInfo::state)
        .containsExactly(BackupInfo.State.REVOKED, BackupInfo.State.COMPLETE);
  }

  private void rollBack(List<SimDisk> images) {
    owner.sleep(ofSeconds(3));
    owner.loseLogNodes();
    owner.putBack(images);
    owner.cluster.awaitJoined();
    owner.recoverPartitions(1);
  }
}
