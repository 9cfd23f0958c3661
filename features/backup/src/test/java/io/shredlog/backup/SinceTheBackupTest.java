package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.ReceiptHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.View;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.Event;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a drill and a takeover make of things that their backup doesn't have. */
class SinceTheBackupTest {
  private static final String QUARANTINING = "version: 2\nunattributed: quarantine\n" + POLICY;

  private static final String AMENDED = QUARANTINING.replace("id: $.id", "id: [$.id, $.city]");

  private static final String WITH_CALLS =
      QUARANTINING + "  call: {clear: [key, $.type, $.id], people: [{id: $.id, owns: [$.name]}]}\n";

  private static final String CALL_ABOUT_BEN = "{\"type\":\"call\",\"id\":\"cy\",\"name\":\"BEN\"}";

  private final MemoryStore store = new MemoryStore();

  @Test
  void aDrillTakesNoPolicyOfItsOwn() {
    Site owner = Site.owner(1, Site.STRICTER).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    assertThatThrownBy(() -> drill.migrate(POLICY, Step.READERS, Step.READERS))
        .hasMessageContaining("is in a drill");
    for (var route : List.of(MigrationRoutes.AMEND, MigrationRoutes.MASK)) {
      assertThatThrownBy(() -> drill.call(route, new MigrationRoutes.Amend(STREAM, POLICY)))
          .hasMessageContaining("is in a drill");
    }
  }

  @Test
  void aDrillsPlaintextCannotBeCalledImpersonal() {
    Site owner = Site.owner(2, null).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    var none = new StreamRoutes.Classification(STREAM, StreamInfo.Contents.NO_PERSONAL_DATA);

    assertThatThrownBy(() -> drill.call(StreamRoutes.CLASSIFY, none))
        .hasMessageContaining("is a drill");
  }

  @Test
  void aSecondDrillOnEmptiedDisksHoldsErasuresUpThoughTheFirstWasWrittenOff() {
    Site owner = Site.owner(3, POLICY).visit("ada", "ben");
    String backup = owner.backUp(store).backup().id();
    Site drill = owner.attached().restore(store);
    drill.logNodes().forEach(node -> drill.cluster.machine(node).replaceDisk(new SimDisk()));
    owner.migrate(Site.STRICTER, Step.READERS, Step.RETIRE);
    owner.writeOff("drill-");

    drill.cluster.startAll();
    drill.restore(store);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(backup));

    owner.eraseAndSeeHeld("ada");
    owner.writeOff("drill/").awaitErasure("ada", ErasureState.ERASED);
  }

  @Test
  void aStreamThatWasLostWholeGivesOutNoOffsetAgainAfterATakeover() {
    Site owner = Site.owner(4, POLICY);
    owner.backUp(store, STREAM);
    owner.visit("ada").loseLogNodes();
    Site heir = owner.attached().restore(store);
    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.newest(), null);
    job.complete();

    heir.visit("ben");

    var part = heir.fetch(heir.leader(), 1);
    assertThat(part.batches()).hasSize(1);
    assertThat(part.highWatermark()).isGreaterThan(LostOffsets.SKIP);
  }

  @Test
  void aDrillServesNoQuarantinedEventWhoseOwnerHasSinceBeenErased() {
    Site owner = quarantining(5);
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    assertThat(drill.read()).map(Event::valueText).contains("about ben");

    assignToBen(owner);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    owner.sleep(Duration.ofSeconds(2));

    assertThat(drill.read()).hasSize(2).map(Event::valueText).doesNotContain("about ben");
    var search = new QuarantineRoutes.Search(STREAM, null);
    assertThatThrownBy(() -> drill.call(QuarantineRoutes.LIST, search))
        .hasMessageContaining("is a drill");
  }

  @Test
  void aDrillOpensWhatAnAmendmentAttributesOnlyOnceItHasThat() {
    Site owner = Site.owner(8, QUARANTINING).visit("ada");
    for (String id : List.of("ben", "cat")) {
      String event = "{\"type\":\"visit\",\"city\":\"%s\",\"name\":\"%<S\"}".formatted(id);
      assertThat(owner.tryAppend(List.of(event))).isEqualTo(Outcome.OK);
    }
    owner.backUp(store);
    Site drill = owner.attached().restore(store);

    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, AMENDED));
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    owner.sleep(Duration.ofSeconds(2));

    assertThat(drill.names()).containsExactly("ADA", "null", "null");
    drill.restore(store).sleep(Duration.ofSeconds(2));
    assertThat(drill.names()).containsExactly("ADA", "null", "CAT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeoverKeepsWhatALongerRetentionDoes(boolean onTheDrill) {
    Site owner = Site.owner(9, POLICY).visit("ada");
    retain(owner, 30_000);
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    retain(onTheDrill ? drill : owner, 0);
    owner.sleep(Duration.ofSeconds(60));
    owner.loseLogNodes();

    drill.restoreAndTakeOver(store).sleep(Duration.ofSeconds(90));

    assertThat(drill.fetch(drill.leader(), 0).batches()).hasSize(1);
  }

  private static void retain(Site site, long millis) {
    site.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, millis, null, null, null));
  }

  @Test
  void noTakeoverServesAnErasedPersonWhoseAssignmentItLost() {
    Site owner = quarantining(10);
    owner.backUp(store);
    assignToBen(owner);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(heir.read()).hasSize(2).map(Event::valueText).doesNotContain("about ben");

    heir.backUp(store);
    heir.loseLogNodes();
    Site next = heir.attached().restoreAndTakeOver(store);
    assertThat(next.read()).hasSize(2).map(Event::valueText).doesNotContain("about ben");
  }

  @Test
  void aTakeoverThatLostNoAssignmentServesQuarantinedEventsAndCountsItsOwnApart() {
    Site owner = quarantining(11);
    owner.tryAppend(List.of("about cat"));
    assignToBen(owner);
    owner.backUp(store);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(heir.read()).map(Event::valueText).contains("about ben", "about cat");

    heir.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 2, List.of("cat")));

    assertThatThrownBy(heir::checkDestruction).hasMessageContaining("backup create");
  }

  @Test
  void theQuarantineKeyStaysUntilSomeBackupHasWhatWasSinceAttributed() {
    Site owner = quarantining(6);
    owner.checkDestruction();
    owner.backUp(store);
    owner.checkDestruction();

    assignToBen(owner);
    assertThatThrownBy(owner::checkDestruction).hasMessageContaining("backup create");
    owner.backUp(store);
    owner.checkDestruction();

    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, AMENDED));
    assertThatThrownBy(owner::checkDestruction).hasMessageContaining("backup create");
  }

  @Test
  void aFilteredConsumerResumesPastDeletedEventsThatItDidNotWantAfterATakeover() {
    Site owner = Site.owner(7, POLICY + "  refund: {clear: [$]}\n");
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("reader", STREAM, Reads.OPEN, List.of("refund"), null));
    List<String> refund = List.of("{\"type\":\"refund\"}");
    owner.visit("ada").tryAppend(refund);
    owner.visit("ben", "cat");
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 4, false));
    owner.tryAppend(refund);
    owner.backUp(store);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);

    assertThat(heir.fetch(heir.leader(), 2).batches()).hasSize(1);
    assertThat(heir.fetch(heir.leader(), 1).outcome()).isEqualTo(Outcome.OFFSET_OUT_OF_RANGE);
  }

  @Test
  void aConsumerOfATypeThatTheLaterPolicyLacksIsRefusedUntilItIsDeclaredAgain() {
    Site owner = Site.owner(12, POLICY + "  refund: {clear: [$]}\n").visit("ada");
    want(owner, List.of("refund"));
    owner.backUp(store);
    want(owner, List.of());
    String later = POLICY + "  \"*\": {clear: [$]}\n";
    owner.migrate(later, Step.READERS, Step.READERS);
    owner.sleep(Duration.ofSeconds(2));
    // Only a deleted stream comes back with the backup's declarations.
    owner.world.await(owner.node().streams().delete(STREAM));
    owner.sleep(Duration.ofSeconds(2));
    owner.loseLogNodes();

    Site heir = owner.attached().restore(store).restoreAndTakeOver(store);

    assertThat(heir.fetch(heir.leader(), 0).outcome()).isNotEqualTo(Outcome.OK);
    heir.eventually("the alarm is raised", () -> heir.hasAlarm("consumer-refused"));
    assertThatThrownBy(() -> heir.migrate(later, Step.READERS, Step.READERS))
        .hasMessageContaining("wants type 'refund'");
    want(heir, List.of());
    assertThat(heir.names()).containsExactly("ADA");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupFromBeforeThePolicyShowsAQuarantinedEventOnlyIfNoneWasAssigned(boolean assigns) {
    Site owner = Site.owner(13, null).visit("ada");
    owner.tryAppend(List.of("about ben"));
    owner.backUp(store);
    owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);
    if (assigns) {
      assignToBen(owner);
    }
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    String expected = assigns ? null : "about ben";

    Site heir = owner.attached().restore(store);
    heir.sleep(Duration.ofSeconds(2));
    assertThat(heir.read().getLast().valueText()).isEqualTo(expected);
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store);
    assertThat(heir.read().getLast().valueText()).isEqualTo(expected);
    heir.migrate(QUARANTINING, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.read().getLast().valueText()).isEqualTo(expected);
    assertThat(Site.nameIn(heir.read().getFirst())).isEqualTo("ADA");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void anAssignedEventStaysItsOwnersThoughAnAmendmentGivesItToAnother(
      boolean sealedBackup, boolean earlyDrill) {
    Site owner = Site.owner(16, sealedBackup ? QUARANTINING : null).visit("ada");
    owner.tryAppend(List.of(CALL_ABOUT_BEN));
    owner.backUp(store);
    if (!sealedBackup) {
      owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);
    }
    Site heir = owner.attached();
    if (earlyDrill) {
      heir.restore(store);
    }
    assignToBen(owner);
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_CALLS));
    owner.erase("ben", ErasureState.KEY_DESTROYED);

    heir.restore(store).sleep(Duration.ofSeconds(2));
    assertThat(heir.read()).noneMatch(SinceTheBackupTest::showsBen);
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store);
    assertThat(heir.read()).noneMatch(SinceTheBackupTest::showsBen);
    heir.migrate(WITH_CALLS, sealedBackup ? Step.READERS : Step.BACKFILL, Step.RETIRE);
    assertThat(heir.read()).hasSize(2).noneMatch(SinceTheBackupTest::showsBen);
    assertThat(Site.nameIn(heir.read().getFirst())).isEqualTo("ADA");
  }

  @Test
  void aSealedReaderOfADrillGetsNothingThatALaterPolicyQuarantines() {
    String clear = "  note: {clear: [key, $.type, $.name]}\n";
    Site owner = Site.owner(19, QUARANTINING + clear).visit("ada");
    owner.tryAppend(List.of("{\"type\":\"note\",\"name\":\"BEN\"}"));
    owner.backUp(store);
    String personal =
        "  note: {clear: [key, $.type, $.id], people: [{id: $.id, owns: [$.name]}]}\n";
    owner.migrate(QUARANTINING + personal, Step.READERS, Step.RETIRE);
    Site drill = owner.attached().restore(store);

    assertThat(drill.readSealed()).anyMatch(SinceTheBackupTest::showsBen);
    assertThat(drill.readSealed(View.Masking.AND_QUARANTINED))
        .hasSize(2)
        .noneMatch(SinceTheBackupTest::showsBen);
    assignToBen(owner);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    assertThat(drill.restore(store).readSealed())
        .hasSize(2)
        .noneMatch(SinceTheBackupTest::showsBen);
  }

  @Test
  void aSealedReaderOfADrillNeedsNoKeyThatWasMadeSince() {
    String trip =
        "  trip: {clear: [key, $.type, $.id, $.by%s], people: [{id: $.id, owns: [$.name%s]}%s]}\n";
    Site owner = Site.owner(20, POLICY + trip.formatted(", $.to, $.phone", "", ""));
    owner.tryAppend(
        List.of(
            "{\"type\":\"trip\",\"id\":\"ben\",\"name\":\"BEN\",\"to\":\"BENHAM\",\"by\":\"cy\",\"phone\":\"555\"}"));
    owner.visit("ada").backUp(store);
    String stricter = POLICY + trip.formatted("", ", $.to", ", {id: $.by, owns: [$.phone]}");
    owner.migrate(stricter, Step.READERS, Step.RETIRE);
    owner.erase("ben", ErasureState.KEY_DESTROYED);

    Site drill = owner.attached().restore(store);

    List<Event> opened = drill.open(drill.readSealed());
    assertThat(opened).hasSize(2).noneMatch(SinceTheBackupTest::showsBen);
    assertThat(opened.getFirst().valueText()).contains("555");
    assertThat(opened.getFirst().headerText("shredlog-erased")).contains("name", "to");
  }

  @Test
  void aTakeoverKnowsWhoWasGivenPersonalDataSinceItsBackup() {
    Site owner = Site.owner(21, POLICY).visit("ada");
    owner.backUp(store);
    declare(owner, "crm");
    declare(owner, "trial");
    owner.sleep(Duration.ofSeconds(1));
    owner.call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("trial", STREAM));
    owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("trial"));
    owner.sleep(Duration.ofSeconds(1));

    assertThat(recipientsAfterATakeover(owner)).containsExactly("crm");
  }

  @Test
  void andWhoWasGivenItOnItsOwnDrill() {
    Site owner = Site.owner(37, POLICY).visit("ada");
    declareSealed(owner, "archive");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    declare(drill, "warehouse");
    owner.loseLogNodes();

    drill.restoreAndTakeOver(store);

    assertThat(Recipients.of(drill.node().metadata().image())).containsExactly("warehouse");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andWaitsAsTheOldClusterDidForOneThatMayHaveKeptWronglySealedRecords(boolean purged) {
    Site owner = Site.owner(35, POLICY).visit("ada");
    owner.backUp(store);
    declareSealed(owner, "archive");
    awaitPurges(owner);
    owner.sleep(Duration.ofSeconds(1));
    if (purged) {
      owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
      owner.sleep(Duration.ofSeconds(1));
    }
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store).writeOffOldDisks();

    if (!purged) {
      heir.eraseAndSeeHeld("ada");
      heir.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    }
    heir.erase("ada", ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfThoseRecordsAreFoundOnlyAfterTheTakeover(boolean goneBeforeTheBackup) {
    Site owner = Site.owner(36, POLICY).visit("ada");
    if (goneBeforeTheBackup) {
      declareSealed(owner, "archive");
      owner.call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("archive", STREAM));
      owner.backUp(store);
    } else {
      owner.backUp(store);
      declareSealed(owner, "archive");
    }
    owner.sleep(Duration.ofSeconds(1));
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store).writeOffOldDisks();
    assertThat(heir.kindsOfCopy()).doesNotContain(Recipients.KEPT);

    awaitPurges(heir);

    heir.eraseAndSeeHeld("ada");
    heir.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    heir.awaitErasure("ada", ErasureState.ERASED);
  }

  static void declareSealed(Site site, String consumer) {
    site.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(consumer, STREAM, Reads.SEALED, List.of(), null));
  }

  /** As a search does that finds wrongly sealed records. */
  private static void awaitPurges(Site site) {
    var metadata = site.node().metadata();
    String id = StreamInfo.require(metadata.image(), STREAM).id();
    site.world.await(metadata.update(tx -> Recipients.awaitPurges(tx, id, STREAM)));
  }

  @Test
  void whileTheKeepersAreAwayOnlyAConsumerThatTheyKnowIsServed() {
    Site owner = Site.owner(22, null).visit("ada");
    owner.backUp(store);
    declare(owner, "billing");
    owner.sleep(Duration.ofSeconds(1));
    List<NodeId> keepers = owner.settings.foundersWith(Role.KEEPER);
    keepers.forEach(keeper -> owner.cluster.machine(keeper.value()).kill());
    declare(owner, "crm");

    owner.eventually("the known one is served", () -> isServed(owner, "billing"));
    assertThat(isServed(owner, "crm")).isFalse();
    assertThat(isServed(owner, "stranger")).isFalse();

    keepers.forEach(keeper -> owner.cluster.start(keeper.value()));
    owner.eventually("it is served", () -> isServed(owner, "crm"));
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(unconfirmedOnceErased(heir)).contains("billing", "crm");
  }

  @Test
  void aReceiptNamesAConsumerThatCameWhileTheControllerWasAwayThoughItsNodeRestarted() {
    Site owner = Site.withOwnController(37).withStream(POLICY).visit("ada");
    owner.cluster.machine(4).kill();

    assertThat(isServed(owner, "newcomer")).isTrue();
    owner.loseLogNodes();
    owner.cluster.startAll();

    assertThat(unconfirmedOnceErased(owner)).containsExactly("newcomer");
  }

  @Test
  void andOneThatReadOnADrillUntilItIsPurged() {
    Site owner = Site.owner(38, POLICY).visit("ada");
    declare(owner, "retired");
    owner.backUp(store);
    owner.call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("retired", STREAM));
    owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("retired"));
    Site drill = owner.attached().restore(store);

    drill.eventually("it is served", () -> isServed(drill, "trial"));

    assertThat(unconfirmedOnceErased(owner)).containsExactly("trial");
    owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("trial"));
    assertThat(unconfirmedOnceErased(owner)).isEmpty();
  }

  @Test
  void andAgainIfItGoesOnReadingThere() {
    Site owner = Site.owner(39, POLICY).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    drill.eventually("it is served", () -> isServed(drill, "trial"));
    owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("trial"));
    drill.sleep(Duration.ofSeconds(3));
    assertThat(unconfirmedOnceErased(owner)).isEmpty();

    assertThat(isServed(drill, "trial")).isTrue();

    assertThat(unconfirmedOnceErased(owner)).containsExactly("trial");
  }

  @Test
  void andIfItsLastReadThereIsJustAfterThePurge() {
    Site owner = Site.owner(39, POLICY).visit("ada");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    drill.eventually("it is served", () -> isServed(drill, "trial"));
    owner.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("trial"));

    assertThat(isServed(drill, "trial")).isTrue();
    drill.sleep(Duration.ofSeconds(5));

    assertThat(unconfirmedOnceErased(owner)).containsExactly("trial");
  }

  static boolean isServed(Site site, String consumer) {
    var want = new Fetch.Want(Site.PARTITION, 0, 1 << 20);
    var reader = new Fetch.Reader(consumer, true);
    var fetch = new Fetch(reader, List.of(want), 1, 1 << 20, Duration.ofMillis(100));
    var answer = site.world.await(site.services(site.leader()).partitions().fetch(fetch));
    return !answer.release().getFirst().batches().isEmpty();
  }

  static List<String> unconfirmedOnceErased(Site site) {
    site.erase("ada", ErasureState.KEY_DESTROYED);
    var issued =
        site.call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, null, true));
    return issued.receipts().getFirst().statement().consumersUnconfirmed();
  }

  static void declare(Site site, String consumer) {
    site.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(consumer, STREAM, ConsumerInfo.Reads.OPEN, List.of(), null));
  }

  private Set<String> recipientsAfterATakeover(Site owner) {
    owner.loseLogNodes();
    return Recipients.of(owner.attached().restoreAndTakeOver(store).node().metadata().image());
  }

  @Test
  void aRunningDrillStopsAtAnAssignmentThatItsPolicyWouldNotWithhold() {
    Site owner = Site.owner(23, null).visit("ada");
    owner.tryAppend(List.of(CALL_ABOUT_BEN));
    owner.backUp(store);
    owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_CALLS));
    Site drill = owner.attached().restore(store);

    assignToBen(owner);
    owner.erase("ben", ErasureState.KEY_DESTROYED);
    drill.sleep(Duration.ofSeconds(2));

    assertThat(drill.fetch(drill.leader(), 0).batches()).isEmpty();
    assertThat(drill.hasAlarm("drill-outdated")).isTrue();
    assertThat(drill.restore(store).read()).hasSize(2).noneMatch(SinceTheBackupTest::showsBen);
  }

  private static boolean showsBen(Event event) {
    return String.valueOf(event.valueText()).contains("BEN");
  }

  @Test
  void aTakeoverGivesALivingPersonBackTheEventThatWasAssignedSince() {
    Site owner = Site.owner(17, QUARANTINING).visit("ada");
    owner.tryAppend(List.of("about ben"));
    owner.backUp(store);
    assignToBen(owner);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);

    assertThat(heir.read().getLast().valueText()).isEqualTo("about ben");
    heir.erase("ben", ErasureState.KEY_DESTROYED);
    assertThat(heir.read().getLast().valueText()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 272, 2000})
  void soItDoesIfAResumedImportCopiesTheEventOnlyThen(int resumedAfterMillis) {
    Site owner = Site.owner(34, QUARANTINING);
    owner.eventually("it is copied", () -> owner.tryImport(0, "junk") == Outcome.OK);
    owner.backUp(store);
    owner.eventually("it is copied", () -> owner.tryImport(1, "about ben") == Outcome.OK);
    assignToBen(owner);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);

    heir.sleep(Duration.ofMillis(resumedAfterMillis));
    heir.eventually("it is copied", () -> heir.tryImport(1, "about ben") == Outcome.OK);

    var partition = heir.services(heir.leader()).partitions().find(Site.PARTITION).orElseThrow();
    assertThat(partition.assignedOffsets()).as("before the copy is taken").containsExactly(1L);
    heir.destroyQuarantineKey();
    assertThat(heir.read().getLast().valueText()).isEqualTo("about ben");
    heir.erase("ben", ErasureState.KEY_DESTROYED);
    assertThat(heir.read().getLast().valueText()).isNull();
  }

  @Test
  void aPolicyIsConfirmedOnlyOnceATakeoverWouldKeepIt() {
    Site owner = Site.owner(18, null).visit("ada");
    owner.backUp(store);
    owner.settings.foundersWith(Role.KEEPER).forEach(k -> owner.cluster.machine(k.value()).kill());
    var admin = owner.node().admin();
    var readers = new MigrationRoutes.Readers(STREAM, POLICY, ConsumerInfo.Reads.OPEN);
    var writers = new MigrationRoutes.Of(STREAM);

    assertThatThrownBy(() -> owner.world.await(admin.call("ann", MigrationRoutes.READERS, readers)))
        .hasMessageContaining("takeover");
    assertThatThrownBy(() -> owner.world.await(admin.call("ann", MigrationRoutes.WRITERS, writers)))
        .hasMessageContaining("takeover");

    owner.cluster.startAll();
    owner.call(MigrationRoutes.WRITERS, writers);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(StreamInfo.require(heir.node().metadata().image(), STREAM).policy())
        .isEqualTo(Policy.given(POLICY).text());
  }

  @Test
  void norIfTheQuarantineKeyHasBeenDestroyed() {
    Site owner = Site.owner(16, null).visit("ada");
    owner.tryAppend(List.of("about ben"));
    owner.backUp(store);
    owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);
    StreamInfo stream = StreamInfo.require(owner.node().metadata().image(), STREAM);
    KeyId key = owner.hasher().quarantine(stream.id(), 0);
    owner.world.await(
        Ledger.connect(owner.node()).erase(KeyIds.of(List.of(key)), "gone", "tester"));

    Site heir = owner.attached().restore(store);
    heir.sleep(Duration.ofSeconds(2));
    assertThat(heir.read().getLast().valueText()).as("in the drill").isNull();
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store);
    assertThat(heir.read().getLast().valueText()).as("after the takeover").isNull();
    heir.migrate(QUARANTINING, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.read().getLast().valueText()).as("after the migration").isNull();
    assertThat(Site.nameIn(heir.read().getFirst())).isEqualTo("ADA");
    assertThat(heir.kindsOfCopy()).contains(Quarantines.KIND);
  }

  @Test
  void aTakeoverRetiresThoughTheOldClusterHadRetiredAssignedEventsOfThatGeneration() {
    Site owner = Site.owner(31, null).visit("ada");
    owner.tryAppend(List.of("about ben"));
    owner.backUp(store);
    owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);
    assignToBen(owner);
    String again = QUARANTINING + "# again\n";
    owner.migrate(again, Step.READERS, Step.RETIRE);
    Site heir = owner.attached().restore(store);
    heir.sleep(Duration.ofSeconds(3));
    assertThat(heir.node().metadata().image().all(SavedEvent.TABLE)).as("a drill's").isEmpty();
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store).sleep(Duration.ofSeconds(3));

    heir.migrate(again, Step.BACKFILL, Step.RETIRE);

    assertThat(heir.node().metadata().image().all(SavedEvent.TABLE))
        .singleElement()
        .matches(SavedEvent::isKept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAssignmentOutdatesABackupThatAnAmendmentHadSealTheEventAsAnothers(boolean earlyDrill) {
    Site owner = Site.owner(32, QUARANTINING).visit("ada");
    owner.tryAppend(List.of(CALL_ABOUT_BEN));
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_CALLS));
    owner.backUp(store);
    Site heir = owner.attached();
    if (earlyDrill) {
      heir.restore(store);
    }
    assertThat(owner.kindsOfCopy()).doesNotContain("backup");

    assignToBen(owner);
    owner.erase("ben", ErasureState.KEY_DESTROYED);

    heir.restore(store).sleep(Duration.ofSeconds(2));
    assertThat(heir.read()).noneMatch(SinceTheBackupTest::showsBen);
    assertThat(owner.kindsOfCopy()).contains("backup");
    owner.loseLogNodes();
    heir.restoreAndTakeOver(store).migrate(WITH_CALLS, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.read()).hasSize(2).noneMatch(SinceTheBackupTest::showsBen);
    assertThat(Site.nameIn(heir.read().getFirst())).isEqualTo("ADA");
  }

  @Test
  void historyWhoseQuarantineKeyWasDestroyedIsNotBackedUpUnderANewOne() {
    Site owner = Site.owner(15, null).visit("ada");
    owner.tryAppend(List.of("about ben"));
    // A partition that has gone back is here again, with its history unsealed and the key gone.
    owner.migrate(QUARANTINING, Step.READERS, Step.WRITERS);
    var metadata = owner.node().metadata();
    StreamInfo stream = StreamInfo.require(metadata.image(), Site.STREAM);
    KeyId key = owner.hasher().quarantine(stream.id(), 0);
    owner.world.await(metadata.update(tx -> Quarantines.noteDestruction(tx, stream, key)));
    owner.world.await(
        Ledger.connect(owner.node()).erase(KeyIds.of(List.of(key)), "gone", "tester"));
    owner.sleep(Duration.ofSeconds(2));

    owner.backUp(store);

    List<Event> restored = owner.attached().restore(store).read();
    assertThat(Site.nameIn(restored.getFirst())).isEqualTo("ADA");
    assertThat(restored.getLast().valueText()).isNull();
  }

  @Test
  void aLongerRetentionIsConfirmedOnlyOnceATakeoverWouldKeepIt() {
    Site owner = Site.owner(14, POLICY).visit("ada");
    retain(owner, 60_000);
    owner.backUp(store);
    var longer = new Streams.Alteration(STREAM, null, 0L, null, null, null);
    List<NodeId> keepers = owner.settings.foundersWith(Role.KEEPER);
    keepers.forEach(keeper -> owner.cluster.machine(keeper.value()).kill());

    assertThatThrownBy(
            () -> owner.world.await(owner.node().admin().call("ann", StreamRoutes.ALTER, longer)))
        .hasMessageContaining("takeover");

    owner.cluster.startAll();
    owner.call(StreamRoutes.ALTER, longer);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(StreamInfo.require(heir.node().metadata().image(), STREAM).retentionMillis())
        .isZero();
  }

  @Test
  void backupsAndDrillsHearOfALaterPolicyWhereTheControllerIsNoLogNode() {
    Site owner = Site.withOwnController(15).withStream(POLICY).visit("ada", "ben");
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    owner.migrate(Site.STRICTER, Step.READERS, Step.RETIRE);

    owner.eraseAndSeeHeld("ben");

    assertThat(owner.kindsOfCopy()).containsExactlyInAnyOrder("backup", "drill");
    assertThat(drill.hasAlarm("drill-outdated")).isTrue();
    assertThat(drill.restoreAndTakeOver(store).read().getLast().valueText()).doesNotContain("Hull");
  }

  private static void want(Site site, List<String> types) {
    site.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("reader", STREAM, Reads.OPEN, types, null));
  }

  private static Site quarantining(long seed) {
    Site owner = Site.owner(seed, QUARANTINING).visit("ada");
    assertThat(owner.tryAppend(List.of("about ben"))).isEqualTo(Outcome.OK);
    return owner;
  }

  private static void assignToBen(Site owner) {
    owner.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("ben")));
  }
}
