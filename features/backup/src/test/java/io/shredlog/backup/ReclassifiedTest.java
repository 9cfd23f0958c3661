package io.shredlog.backup;

import static io.shredlog.backup.Site.STREAM;
import static io.shredlog.cluster.StreamInfo.Contents.NO_PERSONAL_DATA;
import static io.shredlog.cluster.StreamInfo.Contents.PLAINTEXT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.holds.EventDeletion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that was backed up as impersonal is found to be personal, cleaned and vouched for. */
class ReclassifiedTest {
  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, null).classify(NO_PERSONAL_DATA).visit("ada", "cpu");
  private final String first = owner.backUp(store).backup().id();

  private void ownUpAndClean(long before) {
    owner
        .classify(PLAINTEXT)
        .call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, before, null));
    owner.classify(NO_PERSONAL_DATA).sleep(ofSeconds(2));
  }

  private static List<Boolean> arePlaintext(Site site) {
    return site.backups().stream().map(BackupInfo::plaintext).map(some -> !some.isEmpty()).toList();
  }

  @Test
  void itsEarlierBackupsStayPlaintextEachTime() {
    ownUpAndClean(2);
    owner.visit("ben").backUp(store);
    assertThat(arePlaintext(owner)).containsExactly(true, false);

    ownUpAndClean(3);
    owner.backUp(store);

    assertThat(arePlaintext(owner)).containsExactly(true, true, false);
  }

  @Test
  void soTheyDoIfNoReviewSawTheStreamAsPlaintext() {
    owner.edit(tx -> StreamCatalog.classify(tx, StreamInfo.require(tx, STREAM), PLAINTEXT));

    owner.classify(NO_PERSONAL_DATA);

    assertThat(arePlaintext(owner)).containsExactly(true);
  }

  @Test
  void erasuresWaitForADrillOfOne() {
    ownUpAndClean(2);

    Site drill = owner.attached();
    assertThat(drill.restoreJob(store).run(List.of())).containsExactly(STREAM);

    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(first));
    owner.eraseAndSeeHeld("ada");
    owner.writeOff("drill").awaitErasure("ada", ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeoverMakesItPlaintextAndSaysSo(boolean loadedBefore) {
    Site heir = owner.attached();
    if (loadedBefore) {
      heir.restore(store);
    }
    ownUpAndClean(2);
    if (!loadedBefore) {
      heir.restore(store);
    }

    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.newest(), null);
    job.complete();

    assertThat(job.fenced().plaintextAgain()).containsExactly(STREAM);
    assertThat(StreamInfo.require(heir.rows(), STREAM).contents()).isEqualTo(PLAINTEXT);
  }

  @Test
  void theNextBackupSharesNoChunkThatHasDeletedEvents() {
    ownUpAndClean(1);

    owner.backUp(store);

    assertThat(
            new Repository(store).newest().manifest().partitions().getFirst().getFirst().chunks())
        .singleElement()
        .satisfies(chunk -> assertThat(chunk.from()).isOne());
  }

  @Test
  void whereRelease060TookItsNoteBackEveryBackupUntilThenIsPlaintext() {
    owner.backUp(store);
    EarlierNotes.ofReclassification(owner, StreamInfo.require(owner.rows(), STREAM));

    owner.backUp(store);

    assertThat(arePlaintext(owner)).containsExactly(true, true, false);
    assertThat(owner.kindsOfCopy()).containsExactly("backup");
    assertThat(StreamInfo.require(owner.rows(), STREAM).contents()).isEqualTo(NO_PERSONAL_DATA);
  }

  @Test
  void andSoIsAStreamThatATakeoverMayHaveRestoredFromOneUntilItIsClassifiedAgain() {
    Site heir = owner.attached().restoreAndTakeOver(store);
    EarlierNotes.ofReclassification(heir, StreamInfo.require(heir.rows(), STREAM));

    heir.backUp(store);
    assertThat(StreamInfo.require(heir.rows(), STREAM).contents()).isEqualTo(PLAINTEXT);

    heir.classify(NO_PERSONAL_DATA).backUp(store);
    assertThat(StreamInfo.require(heir.rows(), STREAM).contents()).isEqualTo(NO_PERSONAL_DATA);
    assertThat(arePlaintext(heir).getLast()).isFalse();
  }
}
