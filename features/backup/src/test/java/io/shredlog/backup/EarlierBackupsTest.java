package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Bounds;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.api.Manifest.Outline;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.SearchJob;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.sealing.EarlierReading;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.schema.Schema;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restore makes of a backup that a release before 0.3.0 took. */
class EarlierBackupsTest {
  private static final String QUARANTINING = Site.POLICY + "unattributed: quarantine\n";

  private static final String WITH_COURIERS =
      Site.POLICY + "      - {id: $.courier.id, owns: [$.courier]}\n";
  private static final String WITH_CALLS =
      Site.POLICY
          + "  call: {clear: [key, $.type, $.id], people: [{id: $.id, owns: [$.name]}]}\n"
          + "unattributed: quarantine\n";

  private static final String GUESSING =
      """
      version: 2
      type: schema
      entities: {"*": {clear: [key], people: [{id: key, owns: [$.name]}]}}
      """;
  private static final MigrationRoutes.Amend KEYS_ARE_FRAMED =
      new MigrationRoutes.Amend(Site.STREAM, GUESSING.replace("id: key,", "id: key, as: schema,"));

  private final MemoryStore store = new MemoryStore();

  @Test
  void anAssignedEventIsItsOwnersStillAfterATakeoverAndAMigration() {
    Site owner = Site.owner(1, QUARANTINING).visit("ada");
    owner.tryAppend(List.of("junk", "litter"));
    owner.call(
        QuarantineRoutes.ASSIGN,
        new QuarantineRoutes.Assignment(Site.STREAM, 0, 1, List.of("bea")));
    backUpAsBefore030(owner);

    Site heir = takeOver(owner);

    assertThat(exported(heir, "bea")).containsExactly("junk");
    assertThat(
            heir.services(heir.leader())
                .partitions()
                .find(Site.PARTITION)
                .orElseThrow()
                .assignedOffsets())
        .containsExactly(1L);
    heir.migrate(QUARANTINING + "# again\n", Step.READERS, Step.RETIRE);
    assertThat(exported(heir, "bea")).containsExactly("junk");
    heir.erase("bea", ErasureState.KEY_DESTROYED);
    assertThat(heir.open(heir.readSealed()).stream().map(Event::valueText).skip(1))
        .containsExactly(null, "litter");
  }

  @Test
  void whatItMayHaveAssignedSinceIsNotSealedAfreshUntilTheKeyIsDealtWith() {
    Site owner = Site.owner(23, QUARANTINING).visit("ada");
    owner.tryAppend(List.of("junk"));
    backUpAsBefore030(owner);
    dropNotes(owner, "backup-3/attributed/");
    Site heir = takeOver(owner);
    String next = QUARANTINING + "# again\n";

    assertThatThrownBy(() -> heir.migrate(next, Step.READERS, Step.READERS))
        .hasMessageContaining("may have assigned");

    heir.writeOff("quarantine").migrate(next, Step.READERS, Step.RETIRE);
  }

  @Test
  void norByAnAmendmentAndAnotherTakeover() {
    Site owner = withACall(24, QUARANTINING);
    assignToBenAndEraseHim(owner);
    Site heir = takeOverUnnoted(owner);
    heir.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(Site.STREAM, WITH_CALLS));
    heir.backUp(store);

    Site next = takeOver(heir);

    assertThat(next.names()).containsExactly("ADA", "null");
    assertThatThrownBy(() -> next.migrate(WITH_CALLS + "# again\n", Step.READERS, Step.READERS))
        .hasMessageContaining("may have assigned");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norByAPolicyThatTheOldClusterHadOrdered(boolean sealedBackup) {
    Site owner = withACall(25, sealedBackup ? QUARANTINING : null);
    if (!sealedBackup) {
      owner.migrate(QUARANTINING, Step.READERS, Step.RETIRE);
    }
    assignToBenAndEraseHim(owner);
    owner.migrate(WITH_CALLS, Step.READERS, Step.RETIRE);
    assertThat(owner.names()).containsExactly("ADA", "gone");

    loseWhatWasNoted(owner);
    owner.loseLogNodes();
    Site heir = owner.attached();

    assertThatThrownBy(() -> heir.restore(store)).hasMessageContaining("--accept-unknown");
    assertThatThrownBy(() -> heir.restoreAndTakeOver(store))
        .hasMessageContaining("--accept-unknown");

    heir.restoreAndTakeOver(store, job -> job.acceptingUnknownQuarantine(true));
    heir.migrate(WITH_CALLS, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.names()).as("what was accepted").containsExactly("ADA", "BEN");
    heir.writeOff("old-").writeOff("backup-").writeOff("quarantine-").eraseAndSeeHeld("dan");
    heir.writeOff("unknown-quarantine").awaitErasure("dan", ErasureState.ERASED);
  }

  /** A cluster with a backup of a call that names Cy, and is about Ben. */
  private Site withACall(long seed, String policy) {
    Site owner = Site.owner(seed, policy).visit("ada");
    owner.tryAppend(List.of("{\"type\":\"call\",\"id\":\"cy\",\"name\":\"BEN\"}"));
    backUpAsBefore030(owner);
    return owner;
  }

  private static void assignToBenAndEraseHim(Site owner) {
    owner.call(
        QuarantineRoutes.ASSIGN,
        new QuarantineRoutes.Assignment(Site.STREAM, 0, 1, List.of("ben")));
    owner.erase("ben", ErasureState.KEY_DESTROYED);
  }

  /** Takes over with no more in the ledger than an earlier release noted. */
  private Site takeOverUnnoted(Site owner) {
    loseWhatWasNoted(owner);
    return takeOver(owner);
  }

  private static void loseWhatWasNoted(Site owner) {
    owner.sleep(Duration.ofSeconds(3));
    dropNotes(owner, "backup-3/");
    dropNotes(owner, "assigned/");
  }

  private static void dropNotes(Site site, String prefix) {
    Ledger ledger = Ledger.connect(site.node());
    for (String note : site.world.await(ledger.notes(prefix)).keySet()) {
      site.world.await(ledger.note(note, new byte[0]));
    }
  }

  @Test
  void valuesThatItsReleaseLeftInTheClearHoldErasuresAfterATakeover() {
    Site owner = Site.owner(2, Site.POLICY);
    loadWithNothingHidden(owner, "{\"type\":\"visit\",\"id\":\"ben\",\"name\":\"BEN\"}");
    backUpAsBefore030(owner);

    Site heir = takeOver(owner);

    heir.eventually("they are found", () -> heir.kindsOfCopy().contains(MisplacedValues.KIND));
    heir.eraseAndSeeHeld("ben");
  }

  @Test
  void soDoThoseThatRelease030MayHaveMisread() {
    Site owner = Site.owner(41, "version: 2\n" + Site.POLICY);
    loadWithNothingHidden(owner, "{\"type\":\"visit\",\"id\":\"ben\",\"name\":\"BEN\"}");
    EarlierNotes.ofBackup(owner, owner.backUp(store).backup().id());

    Site heir = takeOver(owner);

    heir.eventually("they are found", () -> heir.kindsOfCopy().contains(MisplacedValues.KIND));
    heir.eraseAndSeeHeld("ben");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatOnlyABackupOf040StillHasHoldsErasuresUntilItIsRevoked(boolean deletesStream) {
    // With a file for each append, the trim takes Ben's event off the disks.
    Site owner = Site.owner(new SimWorld(42), 1).withStream(WITH_COURIERS);
    loadWithNothingHidden(owner, "{\"type\":\"visit\",\"id\":\"ben\",\"name\":\"BEN\"}");
    String id = owner.visit("ada").backUp(store).backup().id();
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, true));
    if (deletesStream) {
      owner.world.await(owner.node().streams().delete(Site.STREAM));
    }
    switchFrom040(owner, id);

    owner.eraseAndSeeHeld("ben");
    assertThat(search(owner).run(id)).containsExactly(Site.STREAM);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));
    owner.awaitErasure("ben", ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSoundOneNeedsASearchOnlyIfItsPolicyCouldBeMisread(boolean couldBe) {
    Site owner = Site.owner(43, couldBe ? WITH_COURIERS : Site.POLICY).visit("ada", "ben");
    String id = owner.backUp(store).backup().id();
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, true));
    switchFrom040(owner, id);

    if (couldBe) {
      owner.eraseAndSeeHeld("ben");
      assertThat(search(owner).run(id)).isEmpty();
    }
    owner.erase("ben", ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOf050NeedsASearchOnlyIfAnEntityHasSeveralPeople(boolean several) {
    Site owner = Site.owner(44, several ? WITH_COURIERS : Site.POLICY).visit("ada", "ben");
    String id = owner.backUp(store).backup().id();
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, true));
    owner.sleep(Duration.ofSeconds(3));
    EarlierNotes.ofBackupBy050(owner, id);
    owner.edit(tx -> tx.delete(MisplacedValues.TABLE, "fourth-search-ordered"));
    owner.sleep(Duration.ofSeconds(5));

    if (several) {
      owner.eraseAndSeeHeld("ben");
      assertThat(search(owner).run(id)).isEmpty();
    }
    owner.erase("ben", ErasureState.ERASED);
  }

  private static void switchFrom040(Site owner, String backup) {
    owner.sleep(Duration.ofSeconds(3));
    EarlierNotes.ofBackupBy040(owner, backup);
    owner.edit(tx -> tx.delete(MisplacedValues.TABLE, "third-search-ordered"));
    owner.sleep(Duration.ofSeconds(5));
  }

  @Test
  void soundEventsHoldNoErasure() {
    Site owner = Site.owner(3, Site.POLICY).visit("ada", "ben");
    backUpAsBefore030(owner);

    takeOver(owner).erase("ben", ErasureState.ERASED);
  }

  @Test
  void aStreamWhoseSourceWasStillListedComesBackAsAnImport() {
    Site owner = withSource(Site.owner(4, Site.POLICY).visit("ada"));
    backUpAsBefore030(owner);

    assertThat(feeds(owner.attached().restore(store))).isEmpty();
    assertThat(feeds(takeOver(owner))).containsExactly("the source from [0, 0]");
  }

  @Test
  void oneWhoseSourceWasWrittenOffDoesNot() {
    Site owner = withSource(Site.owner(5, Site.POLICY).visit("ada"));
    String id = owner.call(CopyHandler.LIST, new CopyHandler.Filter(null))[0].id();
    owner.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(id, null));
    backUpAsBefore030(owner);

    assertThat(feeds(takeOver(owner))).isEmpty();
  }

  @Test
  void norDoesOneThatALaterBackupKnowsToBePromoted() {
    Site owner = withSource(Site.owner(6, Site.POLICY).visit("ada"));
    owner.backUp(store);

    assertThat(feeds(takeOver(owner))).isEmpty();
  }

  @Test
  void oneWithValuesThatTheStreamNoLongerHasHoldsErasuresAndIsMasked() {
    Site owner = Site.owner(7, Site.POLICY);
    loadWithNothingHidden(owner, "{\"type\":\"visit\",\"id\":\"ben\",\"name\":\"BEN\"}");
    String id = backUpBeforeTheSearch(owner, true);
    owner.eraseAndSeeHeld("ben");

    assertThat(search(owner).run(id)).containsExactly(Site.STREAM);

    assertThat(owner.attached().restore(store).names()).containsExactly("null");
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));
    owner.eraseAndSeeHeld("ben");
    owner.writeOff("drill").awaitErasure("ben", ErasureState.ERASED);
  }

  @Test
  void aSoundOneHoldsThemOnlyUntilItIsSearched() {
    Site owner = Site.owner(8, QUARANTINING).visit("ada");
    owner.tryAppend(List.of("junk"));
    owner.call(
        QuarantineRoutes.ASSIGN,
        new QuarantineRoutes.Assignment(Site.STREAM, 0, 1, List.of("bea")));
    String id = backUpBeforeTheSearch(owner.writeOff("quarantine"), true);
    owner.attached().restore(store);
    owner.eraseAndSeeHeld("cy");
    assertThat(search(owner).due()).containsExactly(id);

    assertThat(search(owner).run(id)).isEmpty();

    owner.awaitErasure("cy", ErasureState.ERASED);
    assertThat(search(owner).due()).isEmpty();
  }

  @Test
  void theSearchOfAStreamThatHasDeletedNothingStandsForItsBackups() {
    Site owner = Site.owner(9, Site.POLICY).visit("ada");
    backUpBeforeTheSearch(owner, false);

    owner.erase("ada", ErasureState.ERASED);
  }

  @Test
  void butNotForOneFromTheMiddleOfAMigrationThatEndedBeforeTheSwitch() {
    Site owner = Site.owner(11, null).visit("ada");
    owner.migrate(Site.POLICY, Step.READERS, Step.WRITERS);
    String during = backUpBeforeTheSearch(owner, false);
    owner.migrate(Site.POLICY, Step.BACKFILL, Step.RETIRE);

    // An earlier release would have let this one share the other's chunks.
    String after = backUpBeforeTheSearch(owner, false);

    owner.eraseAndSeeHeld("ada");
    assertThat(search(owner).due()).containsExactly(during, after);
  }

  @Test
  void norForOneThatIsNewerThanTheBackupThatWasTakenOver() {
    Site owner = Site.owner(24, Site.POLICY).visit("ada");
    var older = new MemoryStore();
    owner.backUp(older);
    switchWithoutSearching(owner.visit("ben"));
    String newer = owner.backUp(store).backup().id();
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(older).writeOffOldDisks();

    switchWithoutSearching(heir);
    awaitSearch(heir);

    heir.eraseAndSeeHeld("ben");
    assertThat(search(heir).due()).containsExactly(newer);
  }

  @Test
  void norIfTheClocksWereAheadWhenThatOneBegan() {
    Site owner = Site.owner(11, null).visit("ada");
    owner.migrate(Site.POLICY, Step.READERS, Step.WRITERS);
    owner.logNodes().forEach(n -> owner.cluster.machine(n).jumpWallClock(Duration.ofHours(1)));
    String during = backUpBeforeTheSearch(owner, false);
    owner.logNodes().forEach(n -> owner.cluster.machine(n).jumpWallClock(Duration.ofHours(-1)));
    owner.migrate(Site.POLICY, Step.BACKFILL, Step.RETIRE);

    backUpBeforeTheSearch(owner, false);
    owner.sleep(Duration.ofSeconds(20));

    assertThat(search(owner).due()).contains(during);
  }

  @Test
  void aTakeoverKnowsWhoWasGivenPersonalData() {
    Site owner = Site.owner(10, null).visit("ada");
    for (String name : List.of("archive", "crm")) {
      var reads = name.equals("crm") ? Reads.OPEN : Reads.SEALED;
      owner.call(
          ConsumerRoutes.SET,
          new ConsumerRoutes.Declaration(name, Site.STREAM, reads, List.of(), null));
    }
    owner.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    backUpAsBefore030(owner);
    assertThat(recipients(owner.attached().restore(store))).contains("archive", "crm");

    owner.call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("crm", Site.STREAM));
    owner.backUp(store);
    assertThat(recipients(takeOver(owner))).contains("archive", "crm");
  }

  @Test
  void noLaterBackupTakesOverTheKeyOrTheChunksOfOneThatIsUnsearched() {
    // With a file for each append, the trim takes Ben's event off the disks.
    Site owner = Site.owner(new SimWorld(12), 1).withStream(Site.POLICY);
    loadWithNothingHidden(owner, "{\"type\":\"visit\",\"id\":\"ben\",\"name\":\"BEN\"}");
    switchWithoutSearching(owner.visit("ada"));
    String id = owner.backUp(store).backup().id();
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, true));
    owner.sleep(Duration.ofSeconds(3));
    awaitSearch(owner);
    var repository = new Repository(store);
    Manifest first = repository.newest().manifest();
    owner.backUp(store);
    Manifest second = repository.newest().manifest();
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(id));
    owner.erase("ben", ErasureState.ERASED);

    var place = new BackupRoutes.Place(second.id(), second.outline().streams().getFirst(), 0);
    Manifest.Chunk chunk = first.eventsOf(place).chunks().getFirst();
    var events = repository.events(chunk);
    assertThatThrownBy(
            () -> owner.call(BackupRoutes.SEARCH, new BackupRoutes.Search(place, events)))
        .isInstanceOf(Refusal.class);
    assertThat(second.chunks()).map(Manifest.Chunk::sha256).doesNotContain(chunk.sha256());
  }

  @Test
  void anEventUnderAPlaceholderInQuotesDoesNotPassForAnAssignedOne() {
    String policy =
        """
        not_ids: [guest]
        entities: {visit: {clear: [key], people: [{id: key, owns: [$.name]}]}}
        """;
    Site owner = Site.owner(13, policy);
    Keys keys = owner.services(owner.leader()).keys();
    var people = new KeyBatch();
    var plan = new SealPlan();
    plan.scan(
        EarlierReading.of(
            new StreamRules(Policy.parse(policy), keys.hasher(), keys.hasher().quarantine("", 0))),
        EventBatch.of(List.of(Event.of(0, "\"guest\"", "{\"name\":\"BEN\"}"))),
        Form.PRODUCED,
        people);
    owner.world.await(keys.resolve(people, Keys.Need.CREATE, Keys.Urgency.LIVE));
    load(owner, plan);

    assertThat(search(owner).run(backUpBeforeTheSearch(owner, true))).containsExactly(Site.STREAM);
  }

  @Test
  void whatAnEarlierVersionOfThePolicyRightlyKeptIsNoFind() {
    Site owner = Site.owner(14, QUARANTINING);
    assertThat(
            owner.tryAppend(
                List.of("{\"type\":\"visit\",\"id\":\"ada\",\"name\":\"ADA\",\"city\":\"Hull\"")))
        .isEqualTo(Outcome.OK);
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(Site.STREAM, Site.POLICY));
    String id = backUpBeforeTheSearch(owner, true);

    assertThat(search(owner).due()).containsExactly(id);
    assertThat(search(owner).run(id)).isEmpty();
    Site heir = takeOver(owner);
    heir.sleep(Duration.ofSeconds(10));
    assertThat(heir.kindsOfCopy()).doesNotContain(MisplacedValues.KIND);
  }

  @Test
  void oneWithGuessedKeysIsSoundOnlyOnceThePolicySaysThatTheyAreFramed() {
    Site owner = withGuessedKey(15);
    String id = backUpBeforeTheSearch(owner, true);

    assertThat(search(owner).run(id)).containsExactly(Site.STREAM);

    owner.call(MigrationRoutes.AMEND, KEYS_ARE_FRAMED);
    assertThat(search(owner).run(id)).isEmpty();
    owner.erase("ada", ErasureState.ERASED);
  }

  @Test
  void backupsOfGuessedKeysHoldErasuresAfterTheirStreamIsDeleted() {
    Site owner = withGuessedKey(16);
    String earlier = backUpBeforeTheSearch(owner, false);
    String later = owner.backUp(store).backup().id();

    owner.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(Site.STREAM, null));
    owner.eraseAndSeeHeld("ada");

    assertThat(search(owner).due()).containsExactly(earlier, later);
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(earlier));
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(later));
    owner.awaitErasure("ada", ErasureState.ERASED);
  }

  @Test
  void afterATakeoverThePolicyCanStillSayWhatGuessedKeysAre() {
    Site owner = withGuessedKey(17);
    backUpBeforeTheSearch(owner, false);
    Site heir = takeOver(owner);
    heir.eraseAndSeeHeld("ada");

    heir.call(MigrationRoutes.AMEND, KEYS_ARE_FRAMED);
    search(heir).due().forEach(search(heir)::run);

    heir.awaitErasure("ada", ErasureState.ERASED);
  }

  @Test
  void aBackupOfThisReleaseNeedsNoSearchOnceThePolicySaysThatTheKeysAreFramed() {
    Site owner = withGuessedKey(19);
    owner.backUp(store);
    Site heir = takeOver(owner);
    heir.eraseAndSeeHeld("ada");

    heir.call(MigrationRoutes.AMEND, KEYS_ARE_FRAMED);

    heir.awaitErasure("ada", ErasureState.ERASED);
  }

  @Test
  void afterATakeoverAConsumerCanStillPurgeWhatItKept() {
    Site owner = Site.owner(18, Site.POLICY);
    loadWithNothingHidden(owner, "{\"type\":\"visit\",\"id\":\"ben\",\"name\":\"BEN\"}");
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("archive", Site.STREAM, Reads.SEALED, List.of(), null));
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(backUpBeforeTheSearch(owner, false)));
    owner.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    owner.backUp(store);
    Site heir = takeOver(owner);
    heir.eraseAndSeeHeld("ben");

    heir.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));

    heir.awaitErasure("ben", ErasureState.ERASED);
  }

  @Test
  void aBackupThatBeganAsSoundTakesNoGuessedKey() {
    Site owner = guessing(20);

    String again =
        owner.backUp(store, BackupRoutes.BOUNDS, () -> appendGuessedKey(owner)).backup().id();

    assertThat(owner.backups().getFirst().state()).isEqualTo(BackupInfo.State.REVOKED);
    assertThat(search(owner).due()).containsExactly(again);
  }

  @Test
  void oneThatIsUnderWayAtTheSearchIsNotSoundByItIfKeysAreGuessed() {
    Site owner = guessing(21);
    var overtaken =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(BackupRoutes.BEGIN)) {
              switchWithoutSearching(owner);
            }
            R reply = owner.call(route, request);
            if (route.equals(BackupRoutes.BEGIN)) {
              awaitSearch(owner);
              owner.sleep(Duration.ofSeconds(3));
              appendGuessedKey(owner);
            }
            return reply;
          }
        };
    new BackupJob(overtaken, new Repository(store), owner).run(List.of(), false);

    owner.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(Site.STREAM, null));

    owner.eraseAndSeeHeld("ada");
  }

  @Test
  void aBackupOfGuessedKeysSharesNoKeyWithASoundOne() {
    Site owner = guessing(22);
    owner.backUp(store);

    appendGuessedKey(owner).backUp(store);

    assertThat(new Repository(store).newest().manifest().outline().streams())
        .noneMatch(stream -> stream.sharing() != null);
  }

  private static Site withGuessedKey(long seed) {
    return appendGuessedKey(guessing(seed));
  }

  private static Site guessing(long seed) {
    Site owner = Site.owner(seed, GUESSING);
    owner.call(
        SchemaRoutes.ADD,
        new Definition(1, null, Schema.Format.AVRO, "\"long\"", null, null, null));
    return owner;
  }

  private static Site appendGuessedKey(Site owner) {
    assertThat(owner.tryAppend(Event.of(0, "\0\0\0\0\1\16", "{\"name\":\"ADA\"}")))
        .isEqualTo(Outcome.OK);
    return owner;
  }

  private static SortedSet<String> recipients(Site site) {
    return Recipients.of(site.world.await(site.node().metadata().latest()));
  }

  private SearchJob search(Site owner) {
    return new SearchJob(owner, new Repository(store), owner);
  }

  /** Backs up just after the switch to this release, and may then delete the first event. */
  private String backUpBeforeTheSearch(Site owner, boolean trims) {
    switchWithoutSearching(owner);
    String id = owner.backUp(store).backup().id();
    if (trims) {
      owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, true));
    }
    awaitSearch(owner);
    return id;
  }

  private static void switchWithoutSearching(Site owner) {
    owner
        .world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals("migration.misplaced") ? null : Duration.ZERO);
    owner.sleep(Duration.ofSeconds(3));
    owner.world.await(
        owner
            .node()
            .metadata()
            .update(tx -> tx.delete(MisplacedValues.TABLE, "inheritance-noted")));
    owner.sleep(Duration.ofSeconds(3));
  }

  private static void awaitSearch(Site owner) {
    owner.world.network().intercept((_, _, _, _) -> Duration.ZERO);
    owner.eventually("the stream is searched", () -> !owner.kindsOfCopy().contains("unsearched"));
  }

  private Site takeOver(Site owner) {
    owner.loseLogNodes();
    return owner.attached().restoreAndTakeOver(store).writeOffOldDisks();
  }

  private static Site withSource(Site owner) {
    String id =
        PlaintextCopy.idOfSource(
            StreamInfo.require(owner.node().metadata().image(), Site.STREAM).id());
    var source = PlaintextCopy.of(id, PlaintextCopy.IMPORT_SOURCE, "the source", Site.STREAM);
    owner.world.await(
        owner.node().metadata().update(tx -> tx.put(PlaintextCopy.TABLE, id, source)));
    return owner;
  }

  private static List<String> feeds(Site site) {
    return site.world.await(site.node().metadata().latest()).all(Site.Feeds.TABLE);
  }

  private static List<String> exported(Site site, String person) {
    var search = new ExportRoutes.Search(person, new ExportRoutes.Place(Site.STREAM, 0, 0, null));
    return site.call(ExportRoutes.EXPORT, search).events().stream()
        .map(ExportRoutes.Exported::value)
        .toList();
  }

  private static void loadWithNothingHidden(Site site, String value) {
    var hasher = new PersonHasher(new byte[16]);
    Policy policy = Policy.parse("entities: {visit: {clear: [key, $]}}");
    var plan = new SealPlan();
    plan.scan(
        new StreamRules(policy, hasher, hasher.quarantine("", 0)),
        EventBatch.of(List.of(Event.of(0, null, value))),
        Form.PRODUCED,
        new KeyBatch());
    load(site, plan);
  }

  private static void load(Site site, SealPlan plan) {
    var sealed = new EventBatch();
    plan.seal(new SplittableRandom(1), sealed);
    var batch = ByteBuffer.wrap(new BatchWriter(Compression.ZSTD).addAll(sealed).toArray());
    var partitions = site.services(site.leader()).partitions();
    String streamId = partitions.find(Site.PARTITION).orElseThrow().streamId();
    var load = new Appender.Load(streamId, Site.PARTITION, 0, List.of(batch), 1, true);
    site.world.await(partitions.appender().load(load));
    assertThat(site.read()).hasSize(1);
  }

  private void backUpAsBefore030(Site owner) {
    var earlier =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            return route.reply().cast(withoutAdditions(owner.call(route, request)));
          }
        };
    new BackupJob(earlier, new Repository(store), owner).run(List.of(), false);
  }

  private static Object withoutAdditions(Object answer) {
    return switch (answer) {
      case Bounds bounds -> new Bounds(bounds.start(), bounds.end());
      case Outline o ->
          new Outline(
              o.id(),
              o.createdAtMillis(),
              o.clusterId(),
              o.registryId(),
              o.epoch(),
              o.keyShards(),
              o.streams().stream()
                  .map(s -> new SavedStream(s.info(), s.wrappedKey(), false, null, null, null))
                  .toList(),
              o.consumers(),
              o.offsets(),
              null,
              null);
      default -> answer;
    };
  }
}
