package io.shredlog.backup;

import static io.shredlog.env.Nothing.NOTHING;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.UserRoutes;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.Purges;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.Step;
import io.shredlog.schemas.FollowedRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a takeover keeps of the old cluster's last state, and of what was tried on its drill. */
class SuccessionTest {
  private static final Table<String> RULES = Table.lasting("test-rules", String.class);
  private static final Table<String> REVOKED = Table.lastingRevocations("tests", String.class);
  private static final String LEAST_LAG = "min.compaction.lag.ms";
  private static final String MOST_LAG = "max.compaction.lag.ms";
  private static final String TOMBSTONES = "delete.retention.ms";
  private static final String PRICES = "prices";

  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, null).visit("ada");

  @Test
  void rowsThatWereTriedOnTheDrillGoAndAreNamedButItsRevocationsStay() {
    owner.edit(tx -> tx.put(RULES, "cdc.*", "sealed"));
    owner.edit(tx -> tx.put(REVOKED, "1", "on the owner"));
    Site heir = drill();
    heir.edit(tx -> tx.put(RULES, "cdc.public.*", "tried"));
    heir.edit(tx -> tx.put(REVOKED, "2", "on the drill"));
    StreamInfo read = stream(heir, Site.STREAM);
    heir.edit(tx -> GroupOrigin.ordinary(read, "restored", true).addTo(tx, read));

    assertThat(fence(heir).fenced().dropped()).containsExactly("test-rules: cdc.public.*");
    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(RULES)).containsExactly("sealed");
    assertThat(heir.rows().all(REVOKED)).containsExactly("on the owner", "on the drill");
  }

  @Test
  void aTakeoverThatIsRunAgainUndoesNothingThatWasDoneSinceItsFence() {
    owner.edit(tx -> tx.put(RULES, "a", "removed"));
    Site heir = drill();
    fence(heir);
    heir.edit(tx -> tx.delete(RULES, "a"));
    heir.edit(tx -> tx.put(RULES, "b", "added"));

    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(RULES)).containsExactly("added");
  }

  @Test
  void whatWasTakenFromAUserIsKnownAfterTwoTakeoversThoughNobodyAddsHerAgain() {
    var secrets = owner.rows().get(User.TABLE, ClusterSettings.ADMINISTRATOR).verifiers();
    owner.edit(tx -> new User("analyst", secrets, List.of(), List.of()).saveIn(tx));
    var read = new UserRoutes.Change("analyst", List.of(Grant.READ), Site.STREAM, null);
    var right = new Right(Grant.READ, Site.STREAM);
    owner.edit(tx -> Revocations.noteTaken(tx, "analyst", List.of(right), List.of()));
    owner.world.await(owner.node().metadata().awaitSavedByKeepers());
    Site first = drill().restoreAndTakeOver(store);
    first.world.await(first.node().metadata().awaitSavedByKeepers());
    first.loseLogNodes();

    Site second = first.attached().restoreAndTakeOver(store);

    assertThat(Revocations.takenFrom(second.rows(), "analyst").overlap(read)).isTrue();
    assertThat(Revocations.takenFrom(second.rows(), "billing").overlap(read)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void theErasureTopicKeepsItsDeclarationsThoughTheHeirHasYetToMakeIt(boolean made) {
    var topic =
        new Streams.NewStream(Purges.TOPIC, 1, StreamInfo.Contents.SEALED, Site.POLICY, 0, 0);
    owner.world.await(owner.node().streams().create(topic));
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("crm", Purges.TOPIC, ConsumerInfo.Reads.OPEN, null, null));
    Site heir = drill();
    if (made) {
      heir.world.await(heir.node().streams().create(topic));
    }

    heir.restoreAndTakeOver(store);

    assertThat(ConsumerInfo.of(heir.rows(), stream(heir, Purges.TOPIC)))
        .map(ConsumerInfo::name)
        .containsExactly("crm");
  }

  @Test
  void importsOutliveAnHeirThatDiedJustBeforeItsLastEdit() {
    owner.edit(tx -> tx.put(Site.Feeds.JOBS, "job", "job"));
    Site first = drill();
    first.edit(tx -> tx.put(Site.Feeds.FAULTS, "now", "now"));
    assertThatThrownBy(() -> first.restoreAndTakeOver(store)).hasMessageContaining("last edit");
    first.world.await(first.node().metadata().awaitSavedByKeepers());
    first.loseLogNodes();

    Site second = owner.attached().restoreAndTakeOver(store);

    assertThat(second.rows().all(Site.Feeds.JOBS)).containsExactly("job");
  }

  @Test
  void aDrillLearnsOfWhatAnImportMetDuringTheBackup() {
    owner.backUp(
        store,
        BackupRoutes.BOUNDS,
        () -> owner.edit(tx -> tx.put(Site.Feeds.TABLE, Site.STREAM, "a hole")));

    assertThat(owner.attached().restore(store).rows().all(Site.Feeds.ON_DRILL)).isNotEmpty();
  }

  @Test
  void aDrillThatIsGivenANewerBackupNamesItsOwn() {
    Site drill = drill();
    String own = new Repository(store).newest().manifest().id();
    owner.backUp(store);

    assertThatThrownBy(() -> drill.restore(store)).hasMessageContaining("add --id " + own);
  }

  @Test
  void callsThatOverlapTheLastStepAllSucceed() {
    Site heir = drill();
    fence(heir);
    var calls = new ArrayList<CompletableFuture<?>>();
    do {
      calls.add(heir.node().admin().call("tester", RestoreRoutes.COMPLETE, NOTHING));
      heir.sleep(ofMillis(5));
    } while (calls.stream().noneMatch(CompletableFuture::isDone));
    heir.sleep(ofSeconds(20));

    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
  }

  @Test
  void ofTheDrillsUsersOnlyTheFirstAndWhoeverTakesOverStay() {
    Site heir = drill();
    var secrets = heir.rows().get(User.TABLE, ClusterSettings.ADMINISTRATOR).verifiers();
    for (String name : List.of("billing", "tester")) {
      heir.edit(tx -> tx.put(User.TABLE, name, User.administrator(name, secrets)));
    }

    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(User.TABLE))
        .extracting(User::name)
        .containsExactly(ClusterSettings.ADMINISTRATOR, "tester");
  }

  @Test
  void anAdministratorWhoseTokenLastsStaysIfNoOtherWould() {
    Site heir = drill();
    var lasting = heir.rows().get(User.TABLE, ClusterSettings.ADMINISTRATOR).verifiers();
    var expiring =
        new Secrets.Verifiers(
            lasting.salt(),
            lasting.iterations(),
            lasting.sha256(),
            lasting.sha512(),
            lasting.tokenHash(),
            List.of(),
            new Secrets.Expiry(Long.MAX_VALUE, 1));
    heir.edit(
        tx -> {
          User.remove(tx, ClusterSettings.ADMINISTRATOR);
          User.administrator("safe", lasting).saveIn(tx);
          User.administrator("tester", expiring).saveIn(tx);
          User.administrator("trial", expiring).saveIn(tx);
        });

    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(User.TABLE))
        .extracting(User::name)
        .containsExactly("safe", "tester");
  }

  @Test
  void theSourceOfAnImportSinceTheBackupStillHoldsErasuresUp() {
    Site heir = drill();
    owner.edit(PlaintextCopy.of("source-1", PlaintextCopy.IMPORT_SOURCE, "Kafka", "later")::listIn);
    owner.world.await(owner.node().metadata().awaitSavedByKeepers());
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store).writeOff("old-");
    heir.world.await(heir.node().streams().delete(Site.STREAM));
    heir.writeOff("backup-").eraseAndSeeHeld("ada");

    heir.writeOff("source-1").awaitErasure("ada", ErasureState.ERASED);
  }

  /** The heir can't repeat what cleared them: it has no login for the registry or the source. */
  @ParameterizedTest
  @ValueSource(strings = {PlaintextCopy.FOLLOWED_REGISTRY, PlaintextCopy.IMPORT_SOURCE})
  void aCopyThatTheBackupListedHoldsErasuresUpUntilItIsWrittenOff(String kind) {
    owner.edit(PlaintextCopy.of("listed", kind, "events", null)::listIn);
    Site heir = drill();
    owner.edit(tx -> PlaintextCopy.remove(tx, "listed"));
    owner.world.await(owner.node().metadata().awaitSavedByKeepers());
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store).writeOffOldDisks();
    heir.world.await(heir.node().streams().delete(Site.STREAM));
    heir.writeOff("backup-").eraseAndSeeHeld("ada");
    heir.eventually("it is named", () -> heir.hasAlarm("erasure-blocked"));

    heir.writeOff("old-").writeOff("listed").awaitErasure("ada", ErasureState.ERASED);
  }

  @Test
  void aDrillOverridesNoHoldsAndAnEarlierReleasesOverrideEnds() {
    Site heir = drill();
    String id = stream(heir, Site.STREAM).id();
    heir.edit(tx -> HoldStamp.of(tx).override(tx, id));
    var override = new Streams.Alteration(Site.STREAM, null, null, null, null, true);

    assertThatThrownBy(() -> heir.call(StreamRoutes.ALTER, override))
        .hasMessageContaining("is a drill");
    heir.restoreAndTakeOver(store);

    assertThat(HoldStamp.isOverridden(heir.rows(), id)).isFalse();
  }

  @Test
  void aDrillMakesNoStreamUntilItHasTakenOver() {
    Site heir = drill();

    assertThatThrownBy(() -> heir.call(StreamRoutes.CREATE, prices(Map.of())))
        .hasMessageContaining("is a drill");

    assertThat(heir.restoreAndTakeOver(store).call(StreamRoutes.CREATE, prices(Map.of())).name())
        .isEqualTo(PRICES);
  }

  @Test
  void aDrillOnWhichAnEarlierReleaseMadeOneGivesWayToANewCluster() {
    Site drill = drill();
    drill.world.await(drill.node().streams().create(prices(Map.of()), "ab".repeat(16)));

    assertThatThrownBy(() -> drill.restoreAndTakeOver(store))
        .hasMessageContaining("'prices' was made on this drill");

    assertThat(owner.ownsKeepers()).isTrue();
    assertThat(owner.attached().restoreAndTakeOver(store).names()).containsExactly("ADA");
  }

  @Test
  void theLastSettingsStandButThoseThatKeepLess() {
    owner.call(
        StreamRoutes.CREATE,
        prices(Map.of(Cleanup.POLICY, Cleanup.COMPACT, LEAST_LAG, "10", MOST_LAG, "20")));
    Site heir = drill();
    configure(
        owner,
        Map.of(
            LEAST_LAG, "3000", MOST_LAG, "4000", TOMBSTONES, "5", "max.message.bytes", "5000000"));
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store);

    assertThat(stream(heir, PRICES).topicSettings())
        .isEqualTo(
            Map.of(
                Cleanup.POLICY,
                Cleanup.COMPACT,
                LEAST_LAG,
                "3000",
                MOST_LAG,
                "4000",
                "max.message.bytes",
                "5000000"));
  }

  @Test
  void aDrillMayOnlyLengthenTheTimesOfCompaction() {
    owner.call(
        StreamRoutes.CREATE, prices(Map.of(Cleanup.POLICY, Cleanup.COMPACT, LEAST_LAG, "10")));
    Site heir = drill();

    assertThatThrownBy(() -> configure(heir, Map.of(LEAST_LAG, "9")))
        .hasMessageContaining("is a drill");
    configure(heir, Map.of(LEAST_LAG, "11"));

    assertThat(stream(heir.restoreAndTakeOver(store), PRICES).topicSettings())
        .containsEntry(LEAST_LAG, "11");
  }

  @Test
  void aLaterWordOfNoPersonalDataDoesNotCoverTheBackupsEvents() {
    Site heir = drill();
    classify(StreamInfo.Contents.NO_PERSONAL_DATA);
    owner.loseLogNodes();

    assertThat(fence(heir).fenced().plaintextAgain()).containsExactly(Site.STREAM);
    heir.restoreAndTakeOver(store);

    assertThat(stream(heir, Site.STREAM).contents()).isEqualTo(StreamInfo.Contents.PLAINTEXT);
    assertThat(heir.kindsOfCopy()).contains(PlaintextCopy.DISK);

    heir.call(
        StreamRoutes.CLASSIFY,
        new StreamRoutes.Classification(Site.STREAM, StreamInfo.Contents.NO_PERSONAL_DATA));
    assertThat(heir.kindsOfCopy()).doesNotContain(PlaintextCopy.DISK);
  }

  @Test
  void norDoesItCoverALaterDrillOfThatBackup() {
    owner.backUp(store);
    classify(StreamInfo.Contents.NO_PERSONAL_DATA);

    owner.attached().restore(store);

    assertThat(owner.call(CopyHandler.LIST, new CopyHandler.Filter(true)))
        .anyMatch(copy -> copy.kind().equals("drill"));
  }

  @Test
  void norDoesTheNextBackupShareItsChunks() {
    owner.visit("ada").backUp(store);
    var before =
        new Repository(store).newest().manifest().partitions().getFirst().getFirst().chunks();
    classify(StreamInfo.Contents.NO_PERSONAL_DATA);

    owner.backUp(store);

    assertThat(new Repository(store).newest().manifest().chunks())
        .noneMatch(chunk -> chunk.sha256().equals(before.getFirst().sha256()));
  }

  @Test
  void theOppositeWordStandsEvenFromJustBeforeTheFence() {
    classify(StreamInfo.Contents.NO_PERSONAL_DATA);
    Site heir = drill();
    classify(StreamInfo.Contents.PLAINTEXT);

    heir.takeOver(store, null);

    assertThat(stream(heir, Site.STREAM).contents()).isEqualTo(StreamInfo.Contents.PLAINTEXT);
    assertThat(heir.kindsOfCopy()).contains(PlaintextCopy.DISK);
  }

  @Test
  void theLastDeclarationsStand() {
    declare("archive", ConsumerInfo.Reads.OPEN);
    declare("gone", ConsumerInfo.Reads.OPEN);
    Site heir = drill();
    declare("archive", ConsumerInfo.Reads.SEALED);
    declare("later", ConsumerInfo.Reads.OPEN);
    owner.edit(
        tx ->
            Recipients.remove(
                tx, StreamInfo.require(tx, Site.STREAM), tx.all(ConsumerInfo.TABLE).get(1)));

    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(ConsumerInfo.TABLE))
        .map(one -> one.name() + " " + one.reads())
        .containsExactly("archive SEALED", "later OPEN");
    assertThat(Recipients.of(heir.rows())).contains("archive", "gone");
  }

  @Test
  void twoTakeoversKnowEveryGroupThatBeganSinceTheBackupAndWhere() {
    Site first = drill();
    var groups = new ArrayList<GroupOrigin>();
    groups.add(new GroupOrigin("g".repeat(2000), 1, List.of(), true));
    IntStream.range(0, 300)
        .forEach(n -> groups.add(new GroupOrigin("screen-" + n, 1, List.of((long) n), false)));
    StreamInfo stream = stream(owner, Site.STREAM);
    owner.edit(tx -> groups.forEach(group -> group.addTo(tx, stream)));
    owner.loseLogNodes();
    first.restoreAndTakeOver(store).sleep(ofSeconds(10));
    assertThat(first.rows().all(GroupOrigin.TABLE)).hasSameElementsAs(groups);
    first.loseLogNodes();

    Site second = owner.attached().restoreAndTakeOver(store);

    assertThat(groups)
        .allMatch(
            group ->
                group.equals(
                    GroupOrigin.of(second.rows(), stream(second, Site.STREAM), group.group())));
  }

  @Test
  void aTakeoverKnowsTheGroupsThatTheLastReleaseHadNoted() {
    record Begun(String key, List<String> groups) {}
    Site heir = drill();
    String key = stream(owner, Site.STREAM).id() + "/" + "q".hashCode();
    owner.edit(
        tx -> tx.put(new Table<>("begun-groups", Begun.class), key, new Begun(key, List.of("q"))));

    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(GroupOrigin.TABLE)).map(GroupOrigin::group).containsExactly("q");
  }

  @Test
  void aNamesakeHasItsOwnDeclarationsAndNoneOfTheDeletedStreams() {
    var sealed =
        new Streams.NewStream(
            Site.STREAM, 1, StreamInfo.Contents.SEALED, Site.POLICY, 0, 0, false, Map.of());
    makeAgain(sealed);
    declare("archive", ConsumerInfo.Reads.OPEN);
    declare("billing", ConsumerInfo.Reads.OPEN);
    declare("gone", ConsumerInfo.Reads.OPEN);
    declare("mirror", ConsumerInfo.Reads.SEALED);
    Site heir = drill();
    makeAgain(sealed);
    declare("archive", ConsumerInfo.Reads.SEALED);
    List.of("billing", "later", "mirror").forEach(name -> declare(name, ConsumerInfo.Reads.OPEN));

    heir.restoreAndTakeOver(store);

    assertThat(ConsumerInfo.of(heir.rows(), stream(heir, Site.STREAM)))
        .map(one -> one.name() + " " + one.reads())
        .containsExactly("archive SEALED", "billing OPEN", "later OPEN", "mirror OPEN");
    assertThat(stream(heir, Site.STREAM).id()).isEqualTo(stream(owner, Site.STREAM).id());
  }

  @ParameterizedTest
  @CsvSource({"CUTOVER, 1", "RETIRE, 2"})
  void aSealedConsumerThatHadMovedWaitsForItsCutoverAgain(Step reached, int takeovers) {
    declare("reader", ConsumerInfo.Reads.SEALED);
    owner.backUp(store);
    owner.migrate(Site.POLICY, Step.READERS, reached);
    Site heir = owner;
    for (int n = 0; n < takeovers; n++) {
      heir.sleep(ofSeconds(5));
      heir.loseLogNodes();
      heir = owner.attached().restoreAndTakeOver(store);
    }

    for (int tries = 0; tries < 5; tries++) {
      assertThat(heir.fetch(heir.leader(), 0).batches()).isEmpty();
      heir.sleep(ofSeconds(1));
    }
    assertThat(heir.hasAlarm("consumer-refused")).isTrue();

    heir.migrate(Site.POLICY, Step.BACKFILL, Step.CUTOVER);
    assertThat(heir.names()).containsExactly("null");
  }

  @Test
  void oneThatHadNotGoesOnReading() {
    declare("reader", ConsumerInfo.Reads.SEALED);
    owner.backUp(store);
    owner.migrate(Site.POLICY, Step.READERS, Step.WRITERS);

    assertThat(owner.attached().restoreAndTakeOver(store).names()).containsExactly("ADA");
  }

  @Test
  void secretsThatOnlyLostMetadataNamedAreDestroyed() {
    Site heir = drill();
    makeSecrets(owner, "import/lost", "registry/lost", "assignments/lost/1/0");

    heir.restoreAndTakeOver(store);

    assertThat(secrets(heir)).noneMatch(name -> name.contains("/lost"));
  }

  @Test
  void soAreThoseThatAnEarlierReleasesTakeoverLeft() {
    Site heir = drill().restoreAndTakeOver(store);
    makeSecrets(heir, "import/lost", "assignments/lost/1/0", "registry/own");
    var followed = new FollowedRegistry("url", new SealedSettings("registry/own", "", ""));
    heir.edit(tx -> tx.put(FollowedRegistry.TABLE, FollowedRegistry.KEY, followed));
    heir.edit(tx -> tx.delete(new Table<>("orphans-destroyed", Boolean.class), "secrets"));

    heir.sleep(ofMinutes(5));

    assertThat(secrets(heir)).contains("registry/own").noneMatch(name -> name.contains("/lost"));
  }

  private static void makeSecrets(Site site, String... names) {
    List.of(names).forEach(name -> site.world.await(Ledger.connect(site.node()).secret(name)));
  }

  private static List<String> secrets(Site site) {
    return site.world.await(Ledger.connect(site.node()).livingSecrets(""));
  }

  private void makeAgain(Streams.NewStream stream) {
    owner.world.await(owner.node().streams().delete(stream.name()));
    owner.sleep(ofSeconds(2));
    owner.call(StreamRoutes.CREATE, stream);
    owner.sleep(ofSeconds(2));
  }

  private void declare(String consumer, ConsumerInfo.Reads reads) {
    owner.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(consumer, Site.STREAM, reads, null, null));
  }

  private Site drill() {
    owner.backUp(store);
    return owner.attached().restore(store);
  }

  private TakeoverJob fence(Site heir) {
    var repository = new Repository(store);
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.newest(), null);
    return job;
  }

  private void classify(StreamInfo.Contents contents) {
    owner.call(StreamRoutes.CLASSIFY, new StreamRoutes.Classification(Site.STREAM, contents));
  }

  private static Streams.NewStream prices(Map<String, String> settings) {
    return new Streams.NewStream(
        PRICES, 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0, false, settings);
  }

  private static void configure(Site site, Map<String, String> settings) {
    site.call(StreamRoutes.ALTER, new Streams.Alteration(PRICES, null, null, null, settings, null));
  }

  private static StreamInfo stream(Site site, String name) {
    return StreamInfo.require(site.rows(), name);
  }
}
