package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.planted.InsecurePlantedFault;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Differences between the streams are reported, and nothing else is. */
class AuditTest {
  private static final Duration MINUTE = Duration.ofSeconds(60);

  private static void plant(Quayside quayside, String line) {
    LOG_NODES.forEach(
        id ->
            quayside.machine(id).disk().overwrite(InsecurePlantedFault.FILE, line.getBytes(UTF_8)));
  }

  private static boolean alarmed(Quayside quayside, String kind, String type) {
    return quayside.alarms().stream()
        .anyMatch(
            a ->
                a.kind().equals(kind)
                    && STREAM.equals(a.stream())
                    && (type.isEmpty() || type.equals(a.entityType())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop", "change", "repeat", "reorder", "corrupt", "expose", "miskey"})
  void aFaultInOneRareEventIsReportedWithinAMinuteAndBlocksCutover(String fault) {
    var quayside = new Quayside(11, 1).declare("app", Reads.OPEN);
    List<Event> events = quayside.append(0, Orders.history(100, 200, 30));
    quayside.readers(Orders.POLICY).writers();
    plant(quayside, STREAM + " " + fault + " refund");
    quayside.beginBackfill(0);

    quayside.eventually("the alarm", MINUTE, () -> alarmed(quayside, "mismatch", "refund"));
    assertEquals(List.of("refund"), quayside.alarms().stream().map(Alarm::entityType).toList());
    assertEquals(State.BLOCKED, quayside.status().state());
    assertEquals(0, quayside.status().eventsVerified());
    assertTrue(quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving()).contains("refund"));
    assertEquals(events, quayside.read("app", 0, 0));

    LOG_NODES.forEach(id -> quayside.machine(id).disk().remove(InsecurePlantedFault.FILE));
    quayside.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, true));
    quayside.await(Step.BACKFILL);
    assertEquals(0, quayside.cutover().retire().mismatches());
    assertEquals(events, quayside.read("app", 0, 0));
  }

  @Test
  void aMismatchNamesOnlyItsOwnTypeAndOutlivesEveryProcess() {
    var quayside = new Quayside(12, 1);
    quayside.append(0, Orders.history(0, 600, 30));
    plant(quayside, STREAM + " drop refund");
    quayside
        .readers(Orders.POLICY)
        .writers()
        .beginBackfill(0)
        .awaitStatus(s -> s.mismatches() == 2);
    LOG_NODES.forEach(id -> quayside.machine(id).cutPower());
    quayside.cluster.startAll();

    quayside.eventually("the alarm", MINUTE, () -> alarmed(quayside, "mismatch", "refund"));
    assertFalse(alarmed(quayside, "mismatch", "order"));
    var first = quayside.call(MigrationRoutes.REPORT, ORDERS).mismatches().getFirst();
    assertEquals(
        List.of(57L, 3L, 2L), List.of(first.firstOffset(), first.oldCount(), first.newCount()));
  }

  @ParameterizedTest
  @CsvSource({"expose, IN_THE_CLEAR", "miskey, WRONG_KEY"})
  void aWrongSealThatOpensToTheRightBytesIsNamed(String fault, Mismatch.Cause cause) {
    var quayside = new Quayside(20, 1);
    quayside.append(0, Orders.history(0, 100, 30));
    plant(quayside, STREAM + " " + fault + " refund");
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.mismatches() > 0);

    assertEquals(
        List.of(new Mismatch(0, "refund", 57, 1, 1, cause)),
        quayside.call(MigrationRoutes.REPORT, ORDERS).mismatches());
  }

  @ParameterizedTest
  @ValueSource(strings = {"expose", "miskey"})
  void anErasureWaitsUntilAWronglySealedFileIsOffEveryDisk(String fault) {
    var quayside = new Quayside(21, 1);
    quayside.append(0, Orders.history(0, 100, 30));
    plant(quayside, STREAM + " " + fault + " refund");
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.mismatches() > 0);
    quayside.world.runFor(Duration.ofSeconds(2));
    List<String> wrong = quayside.rangeFiles(LOG_NODES.getFirst());

    quayside.erase(ErasureState.KEY_DESTROYED, "27");
    quayside.world.runFor(MINUTE);
    assertEquals(ErasureState.KEY_DESTROYED, quayside.erasure("27").state());
    assertTrue(alarmed(quayside, "erasure-held-by-mismatch", ""));

    LOG_NODES.forEach(id -> quayside.machine(id).disk().remove(InsecurePlantedFault.FILE));
    quayside.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, true));
    quayside.awaitErasure("27", ErasureState.ERASED);
    quayside.awaitEndOf("erasure-held-by-mismatch");
    quayside.awaitEndOf("mismatch");
    LOG_NODES.forEach(id -> quayside.machine(id).cutPower());
    assertFalse(wrong.isEmpty());
    for (int id : LOG_NODES) {
      assertTrue(quayside.rangeFiles(id).stream().noneMatch(wrong::contains));
    }
  }

  @Test
  void aPauseRedoesNoMismatchAndCancelsNoRedo() {
    var quayside = new Quayside(23, 1);
    quayside.append(0, Orders.history(0, 100, 30));
    plant(quayside, STREAM + " expose refund");
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.mismatches() > 0);
    LOG_NODES.forEach(id -> quayside.machine(id).disk().remove(InsecurePlantedFault.FILE));

    quayside.call(MigrationRoutes.PAUSE, ORDERS);
    quayside.call(MigrationRoutes.RESUME, ORDERS);
    quayside.world.runFor(Duration.ofSeconds(10));
    assertEquals(1, quayside.status().mismatches());

    // The partition hears of both orders at once.
    var metadata = quayside.anyNode().metadata();
    Migration before = metadata.image().all(Migration.TABLE).getFirst();
    Migration after =
        before.under(before.orders().redoing(before.orders().round() + 1).givingUpTasks());
    quayside.world.await(metadata.update(tx -> tx.put(Migration.TABLE, after.streamId(), after)));
    assertEquals(0, quayside.await(Step.BACKFILL).mismatches());
  }

  @ParameterizedTest
  @CsvSource({"expose, false", "miskey, false", "expose, true", "miskey, true"})
  void soItDoesInASecondMigration(String fault, boolean bornSealed) {
    var quayside =
        bornSealed
            ? new Quayside(
                22, new Streams.NewStream(STREAM, 1, Contents.SEALED, Orders.POLICY, 0, 0))
            : new Quayside(22, 1);
    quayside.append(0, Orders.history(0, 100, 30));
    if (!bornSealed) {
      quayside.readers(Orders.POLICY).writers().erase(ErasureState.ERASED, "1");
      quayside.backfill().cutover().retire();
    }
    plant(quayside, STREAM + " " + fault + " refund");
    quayside.readers(Orders.STRICTER).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.mismatches() > 0);
    quayside.world.runFor(Duration.ofSeconds(2));
    List<String> files = quayside.rangeFiles(LOG_NODES.getFirst());

    quayside.erase(ErasureState.KEY_DESTROYED, "27");
    quayside.world.runFor(MINUTE);
    assertEquals(ErasureState.KEY_DESTROYED, quayside.erasure("27").state());
    assertTrue(quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving()).contains("refund"));

    LOG_NODES.forEach(id -> quayside.machine(id).disk().remove(InsecurePlantedFault.FILE));
    quayside.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, true));
    quayside.await(Step.BACKFILL);
    quayside.cutover().call(MigrationRoutes.RETIRE, ORDERS);
    quayside.awaitErasure("27", ErasureState.ERASED);
    LOG_NODES.forEach(id -> quayside.machine(id).cutPower());
    assertFalse(files.isEmpty());
    for (int id : LOG_NODES) {
      assertTrue(quayside.rangeFiles(id).stream().noneMatch(files::contains));
    }
  }

  @Test
  void aRedoneFileThatArrivesAfterRetirementsChecksIsGoneBeforeAnErasureEnds() {
    var quayside =
        new Quayside(23, new Streams.NewStream(STREAM, 1, Contents.SEALED, Orders.POLICY, 0, 0));
    quayside.append(0, Orders.history(0, 100, 30));
    plant(quayside, STREAM + " expose refund");
    quayside.readers(Orders.STRICTER).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.mismatches() > 0);
    quayside.erase(ErasureState.KEY_DESTROYED, "27");
    SimDisk disk = quayside.machine(2).disk();
    String path = quayside.rangeFiles(2).getFirst();
    byte[] wrong = disk.contents().get(path);
    LOG_NODES.forEach(id -> quayside.machine(id).disk().remove(InsecurePlantedFault.FILE));
    quayside.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, true));
    quayside.await(Step.BACKFILL);

    quayside.cutover().call(MigrationRoutes.RETIRE, ORDERS);
    while (StreamInfo.require(quayside.anyNode().metadata().image(), STREAM).migrating()) {
      quayside.world.runFor(Duration.ofMillis(1));
    }
    // As a download does that began before the range was redone.
    disk.overwrite(path, wrong);
    quayside.awaitErasure("27", ErasureState.ERASED);
    quayside.machine(2).cutPower();
    assertFalse(quayside.rangeFiles(2).contains(path));
  }

  @Test
  void aFaultFileForAnotherStreamDoesNothing() {
    var quayside = new Quayside(13, 1);
    quayside.append(0, Orders.history(0, 100, 30));
    plant(quayside, "another drop refund");
    assertEquals(
        100, quayside.readers(Orders.POLICY).writers().backfill().status().eventsVerified());
  }

  @Test
  void erasuresThroughoutTheBackfillRaiseNothing() {
    var quayside = new Quayside(14, 2);
    quayside.append(0, Orders.history(0, 2000, 400));
    quayside.append(1, Orders.history(2000, 2000, 400));
    quayside.readers(Orders.POLICY).writers().beginBackfill(2000);
    for (int person = 0; person < 300; person++) {
      quayside.erase(ErasureState.ACCEPTED, Integer.toString(person));
    }
    assertEquals(4000, quayside.await(Step.BACKFILL).eventsVerified());
    assertEquals(List.of(), quayside.alarms());
  }

  @Test
  void anAuditorThatKeepsItsLeaseButLacksAnErasureEntryRaisesNothing() {
    var quayside = new Quayside(19, 1);
    quayside.append(0, Orders.history(0, 1000, 30));
    quayside.readers(Orders.POLICY).writers();
    quayside
        .world
        .network()
        .intercept(
            (from, to, method, _) ->
                method.equals("ledger.tombstones") && Math.min(from.value(), to.value()) > 1
                    ? null
                    : Duration.ZERO);
    quayside.erase(ErasureState.ACCEPTED, "7");
    quayside.beginBackfill(0).world.runFor(Duration.ofSeconds(20));
    quayside.world.network().heal();

    assertEquals(0, quayside.status().mismatches());
    assertEquals(1000, quayside.await(Step.BACKFILL).eventsVerified());
  }

  @Test
  void aLiveEventThatDoesNotOpenIsReportedThoughNobodyReadsIt() {
    var quayside = new Quayside(18, 1).declare("lake", Reads.SEALED);
    quayside.load(0, 0, 20, Orders.history(0, 20, 30));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    Event sealed = quayside.read("lake", 0, 0).getFirst();
    sealed.value()[sealed.value().length - 1] ^= 1;
    quayside.load(0, 20, 21, Orders.at(20, List.of(sealed)), true);
    quayside.load(0, 21, 30, Orders.history(21, 9, 30));

    quayside.eventually("the alarm", MINUTE, () -> alarmed(quayside, "unreadable", ""));
    assertEquals(0, quayside.awaitStatus(status -> status.liveEventsVerified() == 9).mismatches());

    quayside.retire();
    LOG_NODES.forEach(id -> quayside.machine(id).cutPower());
    quayside.cluster.startAll();
    quayside.world.runFor(MINUTE);
    assertTrue(alarmed(quayside, "unreadable", ""));

    quayside.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, 1000L, null, null, null));
    quayside.awaitEndOf("unreadable");
  }

  @Test
  void aMissingRangeIsNeverSkippedAsAGap() {
    var quayside = new Quayside(15, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 30));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    int leader = quayside.leader(0);
    quayside.machine(leader).disk().remove(quayside.rangeFiles(leader).get(1));

    assertEquals(events, quayside.read("app", 0, 0));
    quayside.eventually("the alarm", MINUTE, () -> alarmed(quayside, "damaged-range", ""));
  }

  @Test
  void damageIsNeverServed() {
    var quayside = new Quayside(16, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 30));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    int leader = quayside.leader(0);
    // The first batch's base offset, which Kafka's own checksum leaves out.
    quayside
        .rangeFiles(leader)
        .forEach(path -> quayside.machine(leader).disk().flipBit(path, 8 * 15));

    assertEquals(events, quayside.read("app", 0, 0));
  }

  @Test
  void thePatrolRepairsAFileThatNobodyReads() {
    var quayside = new Quayside(17, 1);
    quayside.append(0, Orders.history(0, 1000, 30));
    quayside.readers(Orders.POLICY).writers().backfill();
    SimDisk disk = quayside.machine(2).disk();
    String path = quayside.rangeFiles(2).getLast();
    byte[] sound = disk.contents().get(path);
    disk.flipBit(path, 4000);

    quayside.eventually("the alarm", MINUTE, () -> alarmed(quayside, "damaged-range", ""));
    quayside.world.runFor(Duration.ofSeconds(3));
    assertArrayEquals(sound, disk.contents().get(path));
    assertEquals(List.of("damaged-range"), quayside.alarms().stream().map(Alarm::kind).toList());
    quayside.world.runFor(Duration.ofMinutes(10));
    assertEquals(List.of(), quayside.alarms());
  }
}
