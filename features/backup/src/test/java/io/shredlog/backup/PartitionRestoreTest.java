package io.shredlog.backup;

import static io.shredlog.backup.Site.PARTITION;
import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static io.shredlog.backup.Site.STRICTER;
import static io.shredlog.env.Nothing.NOTHING;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.WholeTransactionsTest.Writer;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.client.PartitionRestoreJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.raft.core.Terms;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionRestoreTest {
  private static final Target FIRST = new Target(STREAM, 0);
  private static final String QUARANTINING = "version: 2\nunattributed: quarantine\n" + POLICY;
  private static final String CALL = "{\"type\":\"call\",\"name\":\"%s\"}";

  private final MemoryStore store = new MemoryStore();

  private static Site site(String policy) {
    return Site.withBareLogNodes(1, 3).withStream(policy);
  }

  /** No time passes, so images that were made just before are of the disks as they are lost. */
  private static List<NodeId> hosts(Site site) {
    var rows = site.node().metadata().image();
    return Placement.find(rows, StreamInfo.require(rows, STREAM).group(0)).hosts();
  }

  /** Starts the first partition's nodes on empty folders, and recovers what has a survivor. */
  static void loseEveryReplica(Site site) {
    hosts(site).forEach(node -> site.world.machine(node).replaceDisk(new SimDisk()));
    site.cluster.startAll();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(5));
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);
  }

  static PartitionRestoreJob job(Site site, MemoryStore from, int partition) {
    var repository = new Repository(from);
    var target = new Target(STREAM, partition);
    return new PartitionRestoreJob(site, repository, repository.newest(), site, target);
  }

  static List<String> restore(Site site, MemoryStore from, int partition) {
    PartitionRestoreJob job = job(site, from, partition);
    job.check();
    List<String> doubts = job.begin();
    site.sleep(ofSeconds(10));
    job.finish();
    return doubts;
  }

  private void loseAndRestore(Site site) {
    loseEveryReplica(site);
    restore(site, store, 0);
    restore(site, store, 1);
  }

  private void expectRefusal(Site site, String why) {
    loseEveryReplica(site);
    assertThatThrownBy(job(site, store, 0)::check).hasMessageContaining(why);
    assertThatThrownBy(job(site, store, 0)::begin).hasMessageContaining(why);
    assertThat(site.call(PartitionRecovery.SHOW, new PartitionRecovery.Target(STREAM, 0)).best())
        .isNull();
  }

  static List<Event> eventsFrom(Site site, long offset) {
    var events = new ArrayList<Event>();
    var next = new AtomicLong(offset);
    site.eventually(
        "the consumer reaches the end",
        () -> {
          Fetch.Part part = site.fetch(site.leader(), next.get());
          for (ByteBuffer batch : part.batches()) {
            events.addAll(new EventBatch().read(batch.duplicate()).events());
            next.set(BatchHeader.lastOffset(batch) + 1);
          }
          return part.outcome() == Outcome.OK && next.get() >= part.highWatermark();
        });
    return events;
  }

  private static List<String> names(Site site) {
    return eventsFrom(site, 0).stream().map(Site::nameIn).toList();
  }

  private static long lastOffset(Site site) {
    return eventsFrom(site, 0).getLast().offset();
  }

  @Test
  void theLivingComeBackAndAConsumerThatHadReadFurtherMissesNoNewEvent() {
    Site site = site(POLICY).visit("ada", "ben");
    site.backUp(store);
    site.visit("cy").erase("ben", ErasureState.ERASED);

    loseAndRestore(site);

    assertThat(names(site)).containsExactly("ADA", "null");
    assertThat(site.fetch(site.leader(), 3).outcome()).isEqualTo(Outcome.OK);
    assertThat(eventsFrom(site.visit("di"), 3)).map(Site::nameIn).containsExactly("DI");
    site.erase("ada", ErasureState.ERASED);
    assertThat(names(site)).containsExactly("null", "null", "DI");
  }

  @Test
  void soDoThoseWhoseBatchWasStoredAsABlock() {
    String[] crowd = IntStream.range(0, 200).mapToObj(n -> "p" + n).toArray(String[]::new);
    Site site = site(POLICY).visit(crowd);
    Partition led =
        site.services(site.leader()).partitions().find(new PartitionId(STREAM, 0)).orElseThrow();
    StoredPage stored = site.world.await(led.readStored(1, 0, 1, Integer.MAX_VALUE));
    assertThat(BlockBatch.isBlock(stored.batches().getFirst().bytes())).isTrue();
    site.backUp(store);
    site.erase("p150", ErasureState.ERASED);

    loseAndRestore(site);

    assertThat(names(site))
        .isEqualTo(IntStream.range(0, 200).mapToObj(n -> n == 150 ? "null" : "P" + n).toList());
  }

  @Test
  void anotherPartitionKeepsWhatItTookAfterTheBackup() {
    Site site = Site.withBareLogNodes(1, 6).withStream(POLICY).visit("ada");
    var other = new PartitionId(STREAM, 1);
    site.backUp(store);
    new Writer(site).write(other, "{\"type\":\"visit\",\"id\":\"cy\",\"name\":\"CY\"}").end(true);
    loseEveryReplica(site);

    restore(site, store, 0);

    assertThat(names(site)).containsExactly("ADA");
    assertThat(site.services(site.leader(other)).partitions().find(other).orElseThrow().state())
        .satisfies(state -> assertThat(state.stableEnd()).isEqualTo(1));
    assertThatThrownBy(job(site, store, 1)::check).hasMessageContaining("needs no restore");
  }

  @Test
  void itsNodesMayHaveBeenAwayForLongerThanARebuildWaits() {
    Site site = Site.withBareLogNodes(1, 6).withStream(POLICY).visit("ada");
    site.backUp(store);
    hosts(site).forEach(node -> site.world.machine(node).replaceDisk(new SimDisk()));
    site.sleep(ofSeconds(150));
    site.cluster.startAll();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(5));

    restore(site, store, 0);

    assertThat(names(site.visit("ben"))).containsExactly("ADA", "BEN");
    site.sleep(ofSeconds(60));
    assertThat(
            site.call(PartitionRecovery.SHOW, new PartitionRecovery.Target(STREAM, 0)).replicas())
        .hasSize(3)
        .allMatch(replica -> replica.votes() && replica.usable());
  }

  @Test
  void aSecondRestoreFromAnOlderBackupUsesNoOffsetOfTheFirstOnes() {
    Site site = site(POLICY).visit("ada");
    var later = new MemoryStore();
    site.backUp(store);
    loseAndRestore(site);
    site.visit("ben").backUp(later);
    loseEveryReplica(site);
    restore(site, later, 0);
    long used = lastOffset(site.visit("cy"));

    loseAndRestore(site);

    assertThat(lastOffset(site.visit("di"))).isGreaterThan(used + LostOffsets.SKIP / 2);
    assertThat(names(site)).containsExactly("ADA", "DI");
  }

  @Test
  void norDoesATakeover() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    loseAndRestore(site);
    long used = lastOffset(site.visit("ben"));
    site.loseLogNodes();

    Site heir = site.attached().restoreAndTakeOver(store).visit("cy");

    assertThat(lastOffset(heir)).isGreaterThan(used + LostOffsets.SKIP / 2);
  }

  @Test
  void aProducerWhoseLastBatchWasLostGoesOnByRetrying() {
    Site site = siteThatLostSequenceOne();
    Appender connection = connect(site);

    assertThat(Stream.generate(() -> send(site, connection, 2)).limit(3)).contains(Outcome.OK);
  }

  @Test
  @KnownBug("menders-2")
  void soDoesOneThatReconnectsForEachRetry() {
    Site site = siteThatLostSequenceOne();

    assertThat(Stream.generate(() -> send(site, connect(site), 2)).limit(3)).contains(Outcome.OK);
  }

  private Site siteThatLostSequenceOne() {
    Site site = site(POLICY).visit("ada");
    assertThat(send(site, connect(site), 0)).isEqualTo(Outcome.OK);
    site.backUp(store);
    assertThat(send(site, connect(site), 1)).isEqualTo(Outcome.OK);
    loseAndRestore(site);
    return site.visit("ada");
  }

  private static Appender connect(Site site) {
    return site.services(site.leader()).partitions().appender();
  }

  private static Outcome send(Site site, Appender connection, int sequence) {
    var events = EventBatch.of(List.of(Event.of(0, null, "{\"type\":\"visit\",\"id\":\"ada\"}")));
    byte[] bytes =
        new BatchWriter(Compression.NONE).addAll(events).producer(1, (short) 0, sequence).toArray();
    var batch = new Appender.Batch(PARTITION, ByteBuffer.wrap(bytes));
    return site.world.await(connection.append(List.of(batch))).getFirst().outcome();
  }

  @Test
  void aMigrationsStatusStillCountsARestoredPartitionsHistory() {
    Site site = site(null).visit("ada", "ben");
    site.migrate(POLICY, Step.READERS, Step.RETIRE);
    site.backUp(store);

    loseAndRestore(site);

    var status = site.call(MigrationRoutes.STATUS, new MigrationRoutes.Of(STREAM));
    assertThat(status.eventsTotal()).isEqualTo(2);
  }

  @Test
  void aMigrationsReportSaysWhichPartitionItNoLongerCounts() {
    Site site = site(null).visit("ada", "ben");
    site.migrate(POLICY, Step.READERS, Step.RETIRE);
    site.backUp(store);

    loseAndRestore(site);

    var report = site.call(MigrationRoutes.REPORT, new MigrationRoutes.Of(STREAM));
    assertThat(report.history()).isEmpty();
    assertThat(report.journal())
        .anyMatch(entry -> entry.what().matches("Partition 0 lost its log.* now leave it out."));
  }

  @ParameterizedTest
  @EnumSource(names = {"READERS", "BACKFILL", "RETIRE"})
  void aMigratedStreamComesBackSealedFromABackupOfAnyStep(Step backedUpAfter) {
    Site site = site(null).visit("ada", "ben");
    site.migrate(POLICY, Step.READERS, backedUpAfter);
    site.backUp(store);
    site.migrate(POLICY, backedUpAfter, Step.RETIRE);
    site.erase("ben", ErasureState.ERASED);

    loseAndRestore(site);

    assertThat(names(site.visit("cy"))).containsExactly("ADA", "null", "CY");
    assertThat(site.readSealed()).noneMatch(event -> event.valueText().contains("ADA"));
    site.erase("ada", ErasureState.ERASED);
    site.migrate(STRICTER, Step.READERS, Step.CUTOVER);
    Stream.of(site.call(CopyHandler.LIST, new CopyHandler.Filter(null)))
        .filter(copy -> copy.kind().equals("lost-disk"))
        .forEach(copy -> site.writeOff(copy.id()));
    site.migrate(STRICTER, Step.RETIRE, Step.RETIRE);
    assertThat(names(site)).containsExactly("null", "null", "CY");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plaintextIsRefused(boolean migratedSince) {
    Site site = site(null).visit("ada");
    site.backUp(store);
    if (migratedSince) {
      site.migrate(POLICY, Step.READERS, Step.RETIRE);
    }

    expectRefusal(site, "an erasure can't reach");
  }

  @Test
  void soIsWhatALaterMigrationHasSealedMoreOf() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    site.migrate(STRICTER, Step.READERS, Step.RETIRE);

    expectRefusal(site, "an erasure can't reach");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAmendmentMustComeBeforeTheBackup(boolean before) {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    String amended = POLICY + "  ping: {clear: [key, $.type]}\n";
    site.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, amended));
    site.sleep(ofSeconds(3));
    if (before) {
      site.backUp(store);
      loseAndRestore(site);
      assertThat(names(site.visit("ben"))).containsExactly("ADA", "BEN");
    } else {
      expectRefusal(site, "before an amendment");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soMustAnAssignment(boolean before) {
    Site site = site(QUARANTINING).visit("ada");
    site.tryAppend(List.of(CALL.formatted("BEN"), CALL.formatted("CY")));
    site.backUp(store);
    site.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("ben")));
    site.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 2, List.of("cy")));
    if (before) {
      site.backUp(store);
      site.erase("ben", ErasureState.KEY_DESTROYED);
      loseAndRestore(site);
      assertThat(names(site)).containsExactly("ADA", "gone", "CY");
    } else {
      expectRefusal(site, "since been assigned");
    }
  }

  @Test
  void aRevokedBackupIsRefused() {
    Site site = site(POLICY).visit("ada");
    site.call(BackupRoutes.REVOKE, new BackupRoutes.Of(site.backUp(store).backup().id()));

    expectRefusal(site, "revoked");
  }

  @Test
  void aTrimSinceTheBackupStands() {
    Site site = site(POLICY).visit("ada").visit("ben");
    site.backUp(store);
    site.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 1, null));

    loseAndRestore(site);

    assertThat(eventsFrom(site, 1)).map(Site::nameIn).containsExactly("BEN");
    assertThat(site.fetch(site.leader(), 0).batches()).isEmpty();
  }

  @Test
  void aTableComesBackAsItWasAndIsCompactedAgain() {
    Site site = site(POLICY);
    var settings = Map.of("cleanup.policy", "compact", "delete.retention.ms", "0");
    site.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, null, null, settings, null));
    put(site, "ada", "A1");
    put(site, "ben", "B1");
    put(site, "ada", "A2");
    compact(site);
    site.backUp(store);
    put(site, "ben", "LOST");

    loseAndRestore(site);

    assertThat(names(site)).containsExactly("B1", "A2");
    put(site, "ben", "B2");
    compact(site);
    assertThat(names(site)).containsExactly("A2", "B2");
  }

  private static void put(Site site, String person, String name) {
    String value = "{\"type\":\"visit\",\"id\":\"%s\",\"name\":\"%s\"}".formatted(person, name);
    site.eventually(
        "it is written", () -> site.tryAppend(Event.of(0, person, value)) == Outcome.OK);
  }

  private static void compact(Site site) {
    site.call(CompactionRoutes.COMPACT, new CompactionRoutes.OfStream(STREAM));
    site.sleep(ofSeconds(15));
  }

  @Test
  void onlyTransactionsThatTheBackupHasWholeComeBackAndNoneStaysOpen() {
    Site site = site(POLICY).visit("ada");
    new Writer(site).visit("aborted").end(false).visit("bea").end(true).visit("open");
    site.visit("cy").backUp(store);

    loseAndRestore(site);

    new Writer(site).visit("di").end(true);
    site.sleep(ofSeconds(2));
    assertThat(names(site)).containsExactly("ADA", "BEA", "CY", "DI");
  }

  @Test
  void aReplicaThatHasOrMayHaveAnythingComesFirst() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    site.cluster.machine(1).replaceDisk(new SimDisk());
    site.cluster.machine(2).replaceDisk(new SimDisk());
    site.cluster.startAll();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(5));
    assertThatThrownBy(job(site, store, 0)::begin).hasMessageContaining("partition recover");

    site.cluster.machine(3).kill();

    assertThatThrownBy(job(site, store, 0)::begin).hasMessageContaining("may still have");
  }

  @Test
  void untilItIsLoadedNothingTakesItForWholeAndASecondRunFinishes() {
    Site site = site(POLICY).visit("ada");
    var other = new MemoryStore();
    site.backUp(store);
    site.backUp(other);
    loseEveryReplica(site);
    restore(site, store, 1);
    job(site, store, 0).begin();
    site.sleep(ofSeconds(1));
    site.logNodes().forEach(node -> site.cluster.machine(node).cutPower());
    site.cluster.startAll();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(15));

    assertThat(site.tryVisit("early")).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(site.fetch(site.leader(PARTITION), 0).outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(site.hasAlarm("partition-restoring")).isTrue();
    assertThatThrownBy(() -> site.backUp(new MemoryStore())).hasMessageContaining("being restored");
    var readers = new MigrationRoutes.Readers(STREAM, STRICTER, ConsumerInfo.Reads.OPEN);
    assertThatThrownBy(() -> site.call(MigrationRoutes.READERS, readers))
        .hasMessageContaining("being restored");
    assertThatThrownBy(job(site, other, 0)::check).hasMessageContaining("can't load another");

    restore(site, store, 0);
    assertThat(names(site.visit("ben"))).containsExactly("ADA", "BEN");
  }

  @Test
  void oneThatIsGivenUpGoesOnPastTheLostOffsetsAndLoadsNoMore() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    loseEveryReplica(site);
    PartitionRestoreJob job = job(site, store, 0);
    job.begin();

    site.call(PartitionRestoreRoutes.GIVE_UP, FIRST);

    assertThatThrownBy(job::finish).hasMessageContaining("being restored");
    assertThat(lastOffset(site.visit("ben"))).isGreaterThan(LostOffsets.SKIP);
    assertThat(names(site)).containsExactly("BEN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDisksThatAreFoundWaitForARecoveryAndThenPassTheRestoredLog(boolean recoveredBefore) {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    if (recoveredBefore) {
      recoverFrom(site, 1);
    }
    List<SimDisk> found = site.visit("ben").images();
    loseAndRestore(site);
    long used = lastOffset(site.visit("cy"));

    site.loseLogNodes();
    makeWitnessesForget(site);
    site.putBack(found);
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(15));
    assertThat(site.tryVisit("early")).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(site.fetch(site.leader(), 0).outcome()).isEqualTo(Outcome.NOT_LEADER);
    assertThat(site.hasAlarm("partition-replaced")).isTrue();
    assertThatThrownBy(() -> site.backUp(new MemoryStore())).hasMessageContaining("replaced");
    recoverFrom(site, 1);

    assertThat(lastOffset(site.visit("di"))).isGreaterThan(used + LostOffsets.SKIP / 2);
    assertThat(names(site)).containsExactly("ADA", "BEN", "DI");
  }

  @Test
  void ifWitnessesKnowThatTheyWereReplacedTheyElectNobody() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    site.visit("ben").sleep(ofSeconds(3));
    List<SimDisk> found = site.images();
    loseAndRestore(site);
    long used = lastOffset(site.visit("cy"));

    site.putBack(found);
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(15));
    assertThat(site.hasAlarm("disk-rolled-back")).isTrue();
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);

    assertThat(lastOffset(site.visit("di"))).isGreaterThan(used + LostOffsets.SKIP / 2);
    assertThat(names(site)).containsExactly("ADA", "BEN", "DI");
  }

  /** Otherwise they would keep replaced disks from leading at all. It leaves them stopped. */
  private static void makeWitnessesForget(Site site) {
    for (var machine : site.world.machines()) {
      if (!site.logNodes().contains(machine.id().value())) {
        machine.kill();
        machine.disk().remove("witnessed-disks");
      }
    }
  }

  private static void recoverFrom(Site site, int survivor) {
    site.logNodes().stream()
        .filter(node -> node != survivor)
        .forEach(node -> site.cluster.machine(node).kill());
    site.sleep(ofSeconds(10));
    site.call(PartitionRecovery.RECOVER_ALL, NOTHING);
    site.cluster.startAll();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(15));
  }

  @Test
  void norDoTheyTakeAnythingOnceTheyHaveHeardOfTheRestoresTerm() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    List<SimDisk> found = site.visit("ben").images();
    loseAndRestore(site);
    site.visit("cy").sleep(ofSeconds(2));
    SimDisk restored = site.images().getLast();
    site.loseLogNodes();
    makeWitnessesForget(site);
    site.putBack(found);
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(15));
    assertThat(site.tryVisit("early")).isEqualTo(Outcome.TRY_AGAIN);

    site.cluster.machine(3).replaceDisk(restored);
    makeWitnessesForget(site);
    site.cluster.startAll();
    var group = StreamInfo.require(site.cluster.context(1).metadata().image(), STREAM).group(0);
    site.world.runUntil(
        "one of them hears of the later term",
        () ->
            Stream.of(1, 2)
                .flatMap(node -> site.cluster.context(node).groups().find(group).stream())
                .anyMatch(replica -> Terms.recoveries(replica.status().term()) > 0));
    // It must not win the election that follows.
    site.cluster.machine(3).pause();
    site.sleep(ofSeconds(10));
    site.cluster.machine(3).resume();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(20));

    assertThat(site.tryVisit("early")).isEqualTo(Outcome.TRY_AGAIN);
    recoverFrom(site, 3);
    assertThat(names(site.visit("di"))).containsExactly("ADA", "CY", "DI");
  }

  @Test
  void aHostCannotBeRemovedAndItsDrainWaitsForTheRestore() {
    Site site = Site.withBareLogNodes(1, 6).withStream(POLICY).visit("ada");
    site.backUp(store);
    NodeId host = hosts(site).getFirst();
    String name = NodeInfo.nameOf(site.rows(), host);
    loseEveryReplica(site);
    site.call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, false));
    site.sleep(ofSeconds(30));
    assertThatThrownBy(() -> site.call(NodeRoutes.REMOVE, new NodeRoutes.Named(name)))
        .hasMessageContaining("still holds data");

    restore(site, store, 0);

    site.eventually("the replica has moved", () -> !hosts(site).contains(host));
    assertThat(names(site.visit("ben"))).containsExactly("ADA", "BEN");
  }

  @Test
  void aTransactionThatWasOpenAtTheLossCommitsNowhere() {
    Site site = Site.withBareLogNodes(1, 6).withStream(POLICY).visit("ada");
    var other = new PartitionId(STREAM, 1);
    site.backUp(store);
    Writer writer = new Writer(site).visit("ben");
    writer.write(other, "{\"type\":\"visit\",\"id\":\"cy\",\"name\":\"CY\"}");
    loseEveryReplica(site);

    restore(site, store, 0);

    site.sleep(ofSeconds(10));
    assertThat(names(site.visit("di"))).containsExactly("ADA", "DI");
    Partition kept = site.services(site.leader(other)).partitions().find(other).orElseThrow();
    assertThat(kept.files().hasAbortedEvents()).isTrue();
  }

  @Test
  void oneOldDiskThatComesBackCopiesTheRestoredLog() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    SimDisk found = site.visit("ben", "bo", "bea").images().getFirst();
    loseAndRestore(site);
    site.visit("cy");

    site.cluster.machine(1).replaceDisk(found);
    site.cluster.startAll();
    site.cluster.awaitJoined();
    site.sleep(ofSeconds(20));

    site.eventually("it leads", () -> site.handOverTo(new NodeId(1)));
    assertThat(names(site.visit("di"))).containsExactly("ADA", "CY", "DI");
  }

  @Test
  void aReadmissionSinceTheBackupBringsNoEarlierLifeBack() {
    Site site = site(POLICY).visit("ada", "ben");
    site.backUp(store);
    site.erase("ada", ErasureState.ERASED);
    site.call(ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of("ada"), "BACK"));

    loseAndRestore(site);

    assertThat(names(site)).containsExactly("null", "BEN");
  }

  @Test
  void anAssignmentOfAnEventThatIsLostHoldsNothingUp() {
    Site site = site(QUARANTINING).visit("ada");
    site.backUp(store);
    site.tryAppend(List.of(CALL.formatted("BEN")));
    site.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("ben")));

    loseAndRestore(site);

    assertThat(names(site.visit("cy"))).containsExactly("ADA", "CY");
    var later = new MemoryStore();
    site.backUp(later);
    loseEveryReplica(site);
    restore(site, later, 0);
    assertThat(names(site.visit("di"))).containsExactly("ADA", "CY", "DI");
  }

  @Test
  void aQuarantineThatWasDestroyedSinceStaysSo() {
    Site site = site(QUARANTINING).visit("ada");
    site.tryAppend(List.of(CALL.formatted("BEN")));
    site.backUp(store);
    site.destroyQuarantineKey();

    loseAndRestore(site);

    assertThat(names(site.visit("cy"))).doesNotContain("BEN").contains("ADA", "CY");
  }

  @Test
  void aTrimPastTheBackupsEndLeavesNothingOfItButForSomeoneHeldSince() {
    Site site = site(POLICY).visit("ada").visit("ben");
    site.backUp(store);
    site.visit("cy").visit("di");
    site.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 3, null));
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ben"), "CASE"));

    loseAndRestore(site);

    site.visit("eve").sleep(ofSeconds(5));
    assertThat(eventsFrom(site, 1)).map(Site::nameIn).containsExactly("BEN", "EVE");
  }

  @Test
  void theNextBackupSharesNothingThatTheRestoreGaveUp() {
    Site site = site(POLICY).visit("ada");
    site.backUp(store);
    var later = new MemoryStore();
    site.visit("ben").backUp(later);
    loseAndRestore(site);
    site.visit("cy").backUp(later);

    loseEveryReplica(site);
    restore(site, later, 0);

    assertThat(names(site)).containsExactly("ADA", "CY");
  }

  @Test
  void aPartitionThatWasAddedSinceComesBackEmpty() {
    Site site = site(null).visit("ada");
    site.migrate(POLICY, Step.READERS, Step.RETIRE);
    site.backUp(store);
    site.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, 3, null, null, null, null));
    site.sleep(ofSeconds(5));
    loseAndRestore(site);

    restore(site, store, 2);

    var added = new PartitionId(STREAM, 2);
    new Writer(site).write(added, "{\"type\":\"visit\",\"id\":\"cy\",\"name\":\"CY\"}").end(true);
    assertThat(site.services(site.leader(added)).partitions().find(added).orElseThrow().state())
        .satisfies(state -> assertThat(state.appendedEnd()).isGreaterThan(LostOffsets.SKIP))
        .satisfies(state -> assertThat(state.generation()).isOne());
  }

  @Test
  void aStreamThatHadANamesakeComesBackAtItsOwnOffsets() {
    Site site = site(POLICY).visit("old", "older");
    site.world.await(site.node().streams().delete(STREAM));
    site.withStream(POLICY).visit("ada").backUp(store);

    loseAndRestore(site);

    assertThat(eventsFrom(site.visit("ben"), 2)).map(Site::nameIn).containsExactly("ADA", "BEN");
  }

  @Test
  void blocksComeBackThroughASecondMigration() {
    String[] many = IntStream.range(0, 30).mapToObj(n -> "p" + n).toArray(String[]::new);
    Site site = site(null).visit(many);
    site.migrate(POLICY, Step.READERS, Step.WRITERS);
    site.visit(many).visit(many).erase("p1", ErasureState.KEY_DESTROYED);
    site.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    site.visit(many).migrate(STRICTER, Step.READERS, Step.WRITERS);
    site.visit(many).erase("p2", ErasureState.KEY_DESTROYED);
    site.migrate(STRICTER, Step.BACKFILL, Step.RETIRE);
    site.awaitErasure("p2", ErasureState.ERASED);
    List<String> before = names(site);
    site.backUp(store);

    loseAndRestore(site);

    assertThat(names(site)).isEqualTo(before).hasSize(150).doesNotContain("P1", "P2");
  }
}
