package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.StreamRule;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.quarantine.Quarantines;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream that a takeover leaves empty gets its old events again, if it was imported. */
class RecopiedImportsTest {
  private static final String QUARANTINING = "unattributed: quarantine\n" + POLICY;
  private static final String STRAY = "{\"type\":\"stray\",\"name\":\"ADA\"}";

  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @CsvSource({
    "true, false, false, PLAINTEXT",
    "true, false, true, PLAINTEXT",
    "true, true, true, PLAINTEXT",
    "true, true, false, NO_PERSONAL_DATA",
    "false, false, true, NO_PERSONAL_DATA"
  })
  void onlyARuleSaysThatTheSourceHasNoPersonalData(
      boolean imported, boolean ruled, boolean trimmed, Contents expected) {
    Site owner = imported ? importedSinceTheBackup(null) : Site.owner(1, null);
    owner.backUp(store, STREAM);
    if (trimmed) {
      copy(owner);
      owner.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 1, null, null));
    }
    owner.classify(Contents.NO_PERSONAL_DATA);
    if (ruled) {
      var rule = new StreamRule(STREAM, Contents.NO_PERSONAL_DATA, null, List.of());
      owner.edit(tx -> tx.put(StreamRule.TABLE, STREAM, rule));
    }
    owner.loseLogNodes();
    Site heir = owner.attached();
    heir.restoreJob(store).runForTakeover(List.of());
    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);

    job.fence(repository, repository.newest(), null);
    job.complete();

    assertThat(streamOf(heir).contents()).isEqualTo(expected);
    assertThat(job.fenced().plaintextAgain()).hasSize(expected == Contents.PLAINTEXT ? 1 : 0);
  }

  @Test
  void anAssignedEventIsStillItsOwnersAfterTwoTakeovers() {
    Site owner = importedSinceTheBackup(QUARANTINING);
    copy(owner);
    owner.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 0, List.of("ada")));
    Site first = takeOver(owner);
    assertThat(Quarantines.assignedFrom(first.rows())).hasSize(1);
    first.sleep(Duration.ofSeconds(2));

    Site heir = takeOver(first);
    copy(heir);

    assertThat(heir.names()).containsExactly("ADA");
    heir.erase("ada", ErasureState.KEY_DESTROYED);
    assertThat(heir.names()).containsExactly("gone");
  }

  @Test
  void destroyedEventsAreWithheldUntilTheyHaveBeenCopiedAndDestroyedAgain() {
    Site owner = importedSinceTheBackup(QUARANTINING);
    copy(owner);
    owner.destroyQuarantineKey();

    Site heir = takeOver(owner);
    assertThatThrownBy(heir::checkDestruction).hasMessageContaining("Promote the stream first");
    copy(heir);

    assertThat(withholdsQuarantine(heir)).isTrue();
    heir.edit(tx -> tx.delete(Site.Feeds.MIRRORS, STREAM));
    heir.checkDestruction();
  }

  @Test
  void nothingIsWithheldIfNoneWasDestroyed() {
    Site owner = importedSinceTheBackup(QUARANTINING);
    copy(owner);

    Site heir = takeOver(owner);
    copy(heir);

    assertThat(withholdsQuarantine(heir)).isFalse();
  }

  private Site importedSinceTheBackup(String policy) {
    Site owner = Site.owner(1, policy);
    owner.edit(tx -> tx.put(Site.Feeds.IMPORTED, STREAM, "topic"));
    owner.backUp(store, STREAM);
    return owner;
  }

  private static void copy(Site site) {
    site.eventually("the event is copied", () -> site.tryImport(0, STRAY) == Outcome.OK);
  }

  private Site takeOver(Site owner) {
    owner.loseLogNodes();
    return owner.attached().restoreAndTakeOver(store);
  }

  private static boolean withholdsQuarantine(Site site) {
    return site.node().streams().restoreGuard().withholdsQuarantine(streamOf(site).id());
  }

  private static StreamInfo streamOf(Site site) {
    return StreamInfo.require(site.node().metadata().image(), STREAM);
  }
}
