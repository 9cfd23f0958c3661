package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.quarantine.Quarantines;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No restore brings back what went with a quarantine key, though an amendment attributes it. */
class DestroyedQuarantineTest {
  private static final String QUARANTINING = "version: 2\nunattributed: quarantine\n" + POLICY;

  private static final String WITH_CALLS =
      QUARANTINING
          + "  call: {clear: [key, $.type, $.id, $.to], people: [{id: $.id, owns: [$.name]}, {id: $.to, owns: [$.phone]}]}\n";

  private static final String ACCEPT = "--accept-unknown-quarantine";

  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupFromAfterTheAmendmentLosesJustWhatTheClusterDoes(boolean earlyDrill) {
    Site owner = amendedAfterACall(1);
    call(owner, "DAN");
    owner.backUp(store);
    Site heir = earlyDrill ? owner.attached().restore(store) : null;

    owner.checkDestruction();
    owner.destroyQuarantineKey();

    assertThat(owner.names()).containsExactly("ADA", "gone", "DAN");
    heir = heir != null ? heir : owner.attached().restore(store);
    heir.sleep(Duration.ofSeconds(2));
    assertThat(heir.names()).containsExactly("ADA", "null", "DAN");
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store).migrate(WITH_CALLS + "# again\n", Step.READERS, Step.RETIRE);
    assertThat(heir.names()).containsExactly("ADA", "null", "DAN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void untilThenEachValueGoesOnlyWithItsOwner(boolean erasedBeforeTheBackup) {
    Site owner = amendedAfterACall(2);
    if (erasedBeforeTheBackup) {
      owner.erase("di", ErasureState.KEY_DESTROYED);
    }
    owner.backUp(store);
    owner.erase("di", ErasureState.KEY_DESTROYED);

    Site drill = owner.attached().restore(store);

    assertThat(drill.read().getLast().valueText()).contains("BEN").doesNotContain("555");
    assertThat(drill.readSealed().getLast().headerText("shredlog-quarantined")).isEqualTo("true");
    owner.destroyQuarantineKey();
    assertThat(drill.names()).containsExactly("ADA", "null");
  }

  @Test
  void aTakeoverCanStillAssignItAndItsBackupsKeepWhatIsAssigned() {
    Site owner = amendedAfterACall(3);
    call(owner, "DAN");
    owner.backUp(store);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(heir.kindsOfCopy()).contains(Quarantines.KIND);

    heir.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("ben")));
    heir.backUp(store);
    heir.checkDestruction();
    heir.destroyQuarantineKey();

    Site drill = heir.attached().restore(store);
    assertThat(drill.names()).containsExactly("ADA", "BEN", "DAN");
    heir.erase("ben", ErasureState.KEY_DESTROYED);
    assertThat(drill.names()).containsExactly("ADA", "null", "DAN");
  }

  @Test
  void aTakeoverListsAndShowsItWhileAnyoneInItLives() {
    Site heir = takenOverWithoutDi(amendedAfterACall(8));

    assertThat(quarantinedOffsets(heir)).containsExactly(1L);
    assertThat(heir.call(QuarantineRoutes.SHOW, new QuarantineRoutes.At(STREAM, 0, 1)).toString())
        .contains("BEN")
        .doesNotContain("555");
    heir.erase("cy", ErasureState.KEY_DESTROYED);
    assertThat(quarantinedOffsets(heir)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void noAssignmentTakesTheLivingWithTheErasedAndAMigrationKeepsThem(
      boolean takenOver, boolean idIsSealed) {
    String policy =
        idIsSealed
            ? WITH_CALLS.replace(", $.to]", "]").replace("[$.phone]", "[$.to, $.phone]")
            : WITH_CALLS;
    Site owner = Site.owner(9, QUARANTINING).visit("ada");
    call(owner, "BEN");
    amend(owner, policy);
    Site site = takenOver ? takenOverWithoutDi(owner) : owner;
    site.erase("di", ErasureState.KEY_DESTROYED);

    for (List<String> ids : List.of(List.of("cy"), List.of("di"), List.of("cy", "di"))) {
      var assignment = new QuarantineRoutes.Assignment(STREAM, 0, 1, ids);
      assertThatThrownBy(() -> site.call(QuarantineRoutes.ASSIGN, assignment))
          .hasMessageContaining("migrate run --again");
    }

    assertThat(site.names()).containsExactly("ADA", "BEN");
    site.migrateAgain(policy);
    assertThat(quarantinedOffsets(site)).isEmpty();
    site.destroyQuarantineKey();
    assertThat(site.read().getLast().valueText()).contains("BEN").doesNotContain("555");
  }

  @Test
  void aBackupAfterTheDestructionListsNoNewKey() {
    Site owner = amendedAfterACall(4);
    owner.destroyQuarantineKey();

    owner.backUp(store);

    assertThat(Quarantines.listed(owner.node().metadata().image())).hasSize(1);
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "gone");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theKeyStaysWhileABackupFromBeforeTheMigrationCanBeRestored(boolean revokes) {
    Site owner = Site.owner(5, null).visit("ada");
    call(owner, "BEN");
    String backup = owner.backUp(store).backup().id();
    owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);

    assertThatThrownBy(owner::checkDestruction).hasMessageContaining(backup);

    var later = new MemoryStore();
    if (revokes) {
      owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(backup));
    } else {
      owner.backUp(later);
    }
    owner.checkDestruction();
    owner.destroyQuarantineKey();
    amend(owner, WITH_CALLS);
    if (revokes) {
      owner.backUp(later);
    }
    Site drill = owner.attached();
    assertThatThrownBy(() -> drill.restore(store)).hasMessageContaining("revoked");
    assertThat(drill.restore(later).names()).containsExactly("ADA", "gone");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupThatAnEarlierReleaseDidNotWaitForIsRestoredOnlyOnTheOperatorsWord(boolean midway) {
    Site owner = Site.owner(6, null).visit("ada");
    call(owner, "BEN");
    if (midway) {
      assertThat(owner.names()).as("a consumer to move").containsExactly("ADA", "BEN");
      owner.migrate(QUARANTINING, Step.READERS, Step.CUTOVER);
      amend(owner, WITH_CALLS);
    }
    EarlierNotes.ofBackup(owner, owner.backUp(store).backup().id());
    owner.migrate(QUARANTINING, midway ? Step.RETIRE : Step.READERS, Step.RETIRE);
    owner.destroyQuarantineKey();
    amend(owner, WITH_CALLS);
    assertThat(owner.names()).containsExactly("ADA", "gone");
    Site heir = owner.attached();

    assertThatThrownBy(() -> heir.restore(store)).hasMessageContaining(ACCEPT);
    assertThatThrownBy(() -> heir.restoreAndTakeOver(store)).hasMessageContaining(ACCEPT);
    assertThat(owner.ownsKeepers()).isTrue();
    assertThat(heir.node().metadata().image().get(StreamInfo.TABLE, STREAM)).isNull();

    assertThat(heir.restoreJob(store).acceptingUnknownQuarantine(true).run(List.of()))
        .containsExactly(STREAM);
    assertThat(heir.names()).containsExactly("ADA", "BEN");
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store);
    assertThat(heir.kindsOfCopy()).contains("unknown-quarantine");
  }

  @Test
  void skippingSuchAStreamDoesNotLetADrillThatHasItTakeOver() {
    Site owner = Site.owner(11, null).visit("ada");
    call(owner, "BEN");
    owner.migrate(QUARANTINING, Step.READERS, Step.CUTOVER);
    EarlierNotes.ofBackup(owner, owner.backUp(store).backup().id());
    Site drill = owner.attached().restore(store);
    owner.migrate(QUARANTINING, Step.RETIRE, Step.RETIRE);
    owner.destroyQuarantineKey();

    assertThatThrownBy(() -> drill.restoreJob(store).runForTakeover(List.of(STREAM)))
        .hasMessageContaining(ACCEPT);
    assertThat(drill.names()).containsExactly("ADA", "gone");
  }

  @Test
  void thisReleasesBackupOfAMigrationNeedsNoSuchWord() {
    Site owner = Site.owner(12, null).visit("ada");
    call(owner, "BEN");
    owner.migrate(QUARANTINING, Step.READERS, Step.CUTOVER);
    owner.backUp(store);
    owner.migrate(QUARANTINING, Step.RETIRE, Step.RETIRE);
    owner.checkDestruction();
    owner.searchQuarantine();
    owner.destroyQuarantineKey();

    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "gone");
  }

  @Test
  void anEventThatWasAttributedAfterACutoverStaysInTheClusterAsInItsBackup() {
    Site owner = Site.owner(7, null).visit("ada");
    call(owner, "BEN");
    assertThat(owner.names()).as("a consumer to move").containsExactly("ADA", "BEN");
    owner.migrate(QUARANTINING, Step.READERS, Step.CUTOVER);
    amend(owner, WITH_CALLS);
    owner.backUp(store);
    owner.migrate(WITH_CALLS, Step.RETIRE, Step.RETIRE);

    assertThatThrownBy(owner::searchQuarantine).hasMessageContaining("--again");

    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN");
    owner.migrateAgain(WITH_CALLS);
    owner.backUp(store);
    owner.checkDestruction();
    owner.searchQuarantine();
    owner.destroyQuarantineKey();
    assertThat(owner.names()).containsExactly("ADA", "BEN");
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN");
  }

  @Test
  void afterATakeoverTooTheKeyStaysUntilSuchAnEventIsSealedAfresh() {
    Site heir = takenOverWithoutDi(amendedAfterACall(10));

    assertThatThrownBy(heir::searchQuarantine).hasMessageContaining("offset 1 ");

    heir.migrateAgain(WITH_CALLS);
    heir.searchQuarantine();
    heir.destroyQuarantineKey();
    assertThat(heir.names()).containsExactly("ADA", "BEN");
  }

  private static Site amendedAfterACall(long seed) {
    Site owner = Site.owner(seed, QUARANTINING).visit("ada");
    call(owner, "BEN");
    amend(owner, WITH_CALLS);
    return owner;
  }

  private Site takenOverWithoutDi(Site owner) {
    owner.backUp(store);
    owner.erase("di", ErasureState.KEY_DESTROYED);
    owner.loseLogNodes();
    return owner.attached().restoreAndTakeOver(store);
  }

  private static List<Long> quarantinedOffsets(Site site) {
    var search = new QuarantineRoutes.Search(STREAM, new ExportRoutes.Place(STREAM, 0, 0, null));
    return site.call(QuarantineRoutes.LIST, search).events().stream()
        .map(QuarantineRoutes.Quarantined::offset)
        .toList();
  }

  private static void call(Site site, String name) {
    String event =
        "{\"type\":\"call\",\"id\":\"cy\",\"name\":\"%s\",\"to\":\"di\",\"phone\":\"555\"}"
            .formatted(name);
    assertThat(site.tryAppend(List.of(event))).isEqualTo(Outcome.OK);
  }

  private static void amend(Site site, String policy) {
    site.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, policy));
    site.sleep(Duration.ofSeconds(2));
  }

  @Test
  void afterATakeoverTheOldMetadatasCopyOfAnAssignedEventNoLongerOpens() {
    Site owner = amendedAfterACall(30);
    owner.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("ben")));
    owner.eventually("the event is saved", () -> !owner.rows().all(SavedEvent.TABLE).isEmpty());
    String secret = owner.rows().all(SavedEvent.TABLE).getFirst().secret();
    owner.backUp(store);
    assertThat(owner.world.await(Ledger.connect(owner.node()).livingSecrets(secret)))
        .contains(secret);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);

    assertThat(heir.world.await(Ledger.connect(heir.node()).livingSecrets(secret))).isEmpty();
    assertThat(heir.names()).containsExactly("ADA", "BEN");
  }
}
