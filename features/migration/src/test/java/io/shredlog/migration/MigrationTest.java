package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.migration.api.MigrationReport;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.View;
import io.shredlog.partitions.ViewPage;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The five steps on a healthy cluster. */
class MigrationTest {
  @Test
  void everyEventKeepsItsOffsetAndBytesAndNoPlaintextIsLeft() {
    var quayside = new Quayside(1, 2).declare("app", Reads.OPEN).declare("lake", Reads.SEALED);
    var first = new ArrayList<>(quayside.append(0, Orders.history(0, 1200, 300)));
    List<Event> second = quayside.append(1, Orders.history(1200, 300, 300));
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));

    quayside.readers(Orders.POLICY).writers();
    first.addAll(quayside.append(0, Orders.history(1500, 100, 400)));
    quayside.backfill();
    assertEquals(first, quayside.read("lake", 0, 0), "no change before its own cutover");
    MigrationStatus done = quayside.cutover().retire();

    assertEquals(
        List.of(1500L, 1500L, 1500L),
        List.of(done.eventsTotal(), done.eventsSealed(), done.eventsVerified()));
    assertEquals(first, quayside.read("app", 0, 0));
    assertEquals(second, quayside.read("app", 1, 0));
    assertEquals(Orders.redacted(first), Orders.without(quayside.read("lake", 0, 0)));
    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
    assertEquals(LOG_NODES, quayside.disksShowing("\"city\":\"city-250-\""), "it sees into blocks");
    assertEquals(List.of(), quayside.copies());
    assertEquals(List.of(), quayside.alarms());
  }

  @Test
  void aReadOfOneTypeNeedsNoKeyOfTheOthers() {
    var quayside = new Quayside(3, 1);
    var refunds = new ArrayList<>(quayside.append(0, Orders.history(0, 300, 1000)));
    quayside.readers(Orders.POLICY).writers();
    refunds.addAll(quayside.append(0, Orders.history(300, 100, 1000)));
    refunds.removeIf(event -> !event.valueText().contains("refund"));
    quayside.backfill().cutover().retire();
    Partition partition =
        quayside.partitions(quayside.leader(0)).find(new PartitionId(STREAM, 0)).orElseThrow();
    var view = new View(1, true, false).only(List.of("refund"));

    ViewPage history = quayside.world.await(partition.read(view, 0, 400, 1 << 20));
    ViewPage live = quayside.world.await(partition.read(view, 300, 400, 1 << 20));
    var read =
        new EventBatch().readAll(history.batch().duplicate()).readAll(live.batch().duplicate());
    assertEquals(refunds, read.events());
    assertEquals(List.of(300L, 400L), List.of(history.endOffset(), live.endOffset()));

    quayside.erase(ErasureState.ERASED, "1", "301");
    assertEquals(ErasureGuard.State.VALID, history.ticket().check());
    assertEquals(ErasureGuard.State.VALID, live.ticket().check());
    quayside.erase(ErasureState.ERASED, "57");
    assertEquals(ErasureGuard.State.STALE, history.ticket().check());
  }

  @Test
  void aStepOutOfOrderNamesTheOneThatComesFirst() {
    var quayside = new Quayside(2, 1).declare("app", Reads.OPEN).declare("lake", Reads.SEALED);
    quayside.append(0, Orders.history(0, 100, 10));
    assertEquals(Step.NONE, quayside.status().step());
    assertTrue(quayside.refusal(MigrationRoutes.WRITERS, ORDERS).contains("migrate readers"));
    quayside.readers(Orders.POLICY);
    assertTrue(quayside.refusal(MigrationRoutes.RETIRE, ORDERS).contains("migrate writers"));
    quayside.writers();
    var rollback = new MigrationRoutes.Rollback(STREAM, null, null);
    assertTrue(quayside.refusal(MigrationRoutes.ROLLBACK, rollback).contains("final"));
    assertTrue(
        quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving()).contains("migrate backfill"));
    quayside.backfill();
    assertTrue(quayside.refusal(MigrationRoutes.RETIRE, ORDERS).contains("migrate cutover"));
    assertTrue(
        quayside
            .refusal(MigrationRoutes.CUTOVER, Quayside.moving("ap"))
            .contains("no consumer 'ap'"));
    quayside.cutover("app");
    assertTrue(quayside.refusal(MigrationRoutes.RETIRE, ORDERS).contains("lake"));
    quayside.cutover("lake").retire();
    assertTrue(quayside.refusal(MigrationRoutes.ROLLBACK, rollback).contains("final"));

    MigrationStatus again = quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    assertEquals(1, again.generation(), "repeating the steps changes nothing");
  }

  @Test
  void aConsumerThatOnlyEverFetchedHoldsUpRetirement() {
    var quayside = new Quayside(3, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 100, 10));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.read("stranger", 0, 0);
    quayside.awaitStatus(status -> status.consumersTotal() == 1);

    assertTrue(quayside.refusal(MigrationRoutes.RETIRE, ORDERS).contains("stranger"));
    quayside.cutover().retire();
    assertEquals(events.subList(40, 100), quayside.read("sleeper", 0, 40));
  }

  @Test
  void gapsEmptyPartitionsAndLateStartsKeepTheirOffsets() {
    var quayside = new Quayside(4, 4);
    List<Event> sparse =
        List.of(
            Orders.order(0, 1, 2),
            Orders.order(3, 1, 2),
            Orders.order(4, 2, 3),
            Orders.order(9, 3, 1));
    quayside.load(0, 0, 12, sparse);
    quayside.load(1, 50, 50, List.of());
    List<Event> farApart = List.of(Orders.order(5, 1, 2), Orders.order(2_000_000_000, 1, 2));
    quayside.load(3, 0, 9_000_000_000L, farApart);

    MigrationStatus done = quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();

    assertEquals(6, done.eventsTotal());
    assertEquals(sparse, quayside.read("app", 0, 0));
    assertEquals(sparse.subList(3, 4), quayside.read("app", 0, 5));
    assertEquals(50, quayside.append(1, Orders.history(0, 1, 1)).getFirst().offset());
    assertEquals(1, quayside.read("app", 1, 50).size());
    assertEquals(quayside.append(2, Orders.history(0, 1, 1)), quayside.read("app", 2, 0));
    assertEquals(farApart, quayside.read("app", 3, 0));
    assertEquals(List.of(), quayside.alarms());
  }

  @Test
  void consumersOnEitherSideOfTheBoundaryGoOnWhereTheyWere() {
    var quayside = new Quayside(5, 1).declare("app", Reads.OPEN);
    var events = new ArrayList<>(quayside.append(0, Orders.history(0, 600, 50)));
    quayside.readers(Orders.POLICY).writers();
    events.addAll(quayside.append(0, Orders.history(600, 50, 50)));
    quayside.backfill().cutover();
    LOG_NODES.forEach(id -> quayside.machine(id).kill());
    quayside.cluster.startAll();

    for (int offset : List.of(0, 599, 600, 650)) {
      assertEquals(events.subList(offset, 650), quayside.read("app", 0, offset));
    }
    assertEquals(1, quayside.status().consumersMoved());
  }

  @Test
  void theBackfillKeepsToItsRateAndStopsWhilePaused() {
    var quayside = new Quayside(6, 1);
    quayside.append(0, Orders.history(0, 2000, 100));
    quayside.readers(Orders.POLICY).writers().beginBackfill(200);
    quayside.world.runFor(Duration.ofSeconds(5));
    MigrationStatus paused = quayside.call(MigrationRoutes.PAUSE, ORDERS);
    assertEquals(State.PAUSED, paused.state());
    assertTrue(paused.eventsSealed() > 0 && paused.eventsSealed() <= 1000, paused.toString());

    quayside.world.runFor(Duration.ofSeconds(20));
    assertEquals(paused.eventsSealed(), quayside.status().eventsSealed());
    quayside.call(MigrationRoutes.RESUME, ORDERS);
    assertEquals(2000, quayside.await(Step.BACKFILL).eventsVerified());
  }

  @Test
  void theLongestPartitionIsSealedFirst() {
    var quayside = new Quayside(16, 4);
    for (int partition = 0; partition < 4; partition++) {
      quayside.append(partition, Orders.history(0, partition == 2 ? 4000 : 100, 50));
    }
    quayside.readers(Orders.POLICY).writers().beginBackfill(600);

    long first = quayside.awaitStatus(status -> status.eventsSealed() > 0).eventsSealed();
    assertEquals(0, first % 500, "the long one has ranges of 500, and the others are 300 in all");
    assertEquals(4300, quayside.await(Step.BACKFILL).eventsVerified());
  }

  @Test
  void rollingBackUndoesTheCutoverAndThenTheBackfill() {
    var quayside = new Quayside(7, 1).declare("lake", Reads.SEALED);
    List<Event> events = quayside.append(0, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    var rollback = new MigrationRoutes.Rollback(STREAM, null, null);

    assertEquals(Step.BACKFILL, quayside.call(MigrationRoutes.ROLLBACK, rollback).step());
    assertEquals(events, quayside.read("lake", 0, 0));
    assertFalse(quayside.rangeFiles(2).isEmpty());
    assertEquals(600, quayside.call(MigrationRoutes.ROLLBACK, rollback).eventsSealed());
    var discard = new MigrationRoutes.Rollback(STREAM, null, true);
    for (var request : List.of(discard, discard, rollback)) {
      assertEquals(0, quayside.call(MigrationRoutes.ROLLBACK, request).eventsSealed());
    }
    quayside.world.runFor(Duration.ofSeconds(3));
    LOG_NODES.forEach(id -> assertEquals(List.of(), quayside.rangeFiles(id)));

    assertEquals(0, quayside.backfill().call(MigrationRoutes.ROLLBACK, rollback).eventsSealed());
    assertEquals(600, quayside.backfill().cutover().retire().eventsVerified());
    assertEquals(Orders.redacted(events), Orders.without(quayside.read("lake", 0, 0)));
  }

  @Test
  void rollingBackAfterARedoMovesConsumersBackAndKeepsTheBackfill() {
    var quayside = new Quayside(7, 1).declare("lake", Reads.SEALED).declare("app", Reads.OPEN);
    quayside.append(0, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover("lake");
    quayside.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, true));

    quayside.call(MigrationRoutes.ROLLBACK, new MigrationRoutes.Rollback(STREAM, null, null));

    assertEquals(0, quayside.status().consumersMoved());
    assertEquals(600, quayside.status().eventsVerified());
  }

  @Test
  void aPausedMigrationIsNotRetired() {
    var quayside = new Quayside(7, 1).readers(Orders.POLICY).writers().backfill().cutover();
    quayside.call(MigrationRoutes.PAUSE, Quayside.ORDERS);

    assertTrue(
        quayside.refusal(MigrationRoutes.RETIRE, Quayside.ORDERS).contains("migrate resume"));

    quayside.call(MigrationRoutes.RESUME, Quayside.ORDERS);
    assertEquals(Step.RETIRE, quayside.retire().step());
  }

  @Test
  void theReportCountsEachTypeOnBothSidesAndListsWhatWasDeleted() {
    var quayside = new Quayside(8, 1).declare("app", Reads.OPEN);
    quayside.append(0, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill();
    quayside.append(0, Orders.history(600, 40, 50));
    quayside.awaitStatus(status -> status.liveEventsVerified() == 40);
    quayside.cutover().retire();

    MigrationReport report = quayside.call(MigrationRoutes.REPORT, ORDERS);
    assertEquals(
        List.of("order 594 594", "refund 6 6"),
        report.history().stream()
            .map(t -> t.entityType() + " " + t.oldCount() + " " + t.newCount())
            .toList());
    report.history().forEach(type -> assertEquals(type.oldChecksum(), type.newChecksum()));
    assertEquals(List.of(new Opened("order", 40)), report.live());
    assertEquals(List.of(new MigrationReport.Consumer("app", "open", true)), report.consumers());
    assertEquals(
        List.of("deleted", "deleted", "deleted"),
        report.copies().stream().map(MigrationReport.Copy::state).toList());
    assertEquals("finished the retire step", report.journal().getLast().what());
  }

  @Test
  void aLaterPolicyThatMakesAClearFieldPersonalIsASecondMigration() {
    var quayside = new Quayside(9, 1);
    var events = new ArrayList<>(quayside.append(0, Orders.history(0, 600, 50)));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    events.addAll(quayside.append(0, Orders.history(600, 100, 50)));
    quayside.erase(ErasureState.ERASED, "3");
    assertEquals(LOG_NODES, quayside.disksShowing("city-"));

    quayside.readers(Orders.STRICTER);
    assertEquals(3, quayside.copies().size(), "the cities are plaintext now");
    quayside.writers();
    events.addAll(quayside.append(0, Orders.history(700, 40, 50)));
    MigrationStatus done = quayside.backfill().cutover().retire();

    assertEquals(List.of(2L, 700L), List.of((long) done.generation(), done.eventsVerified()));
    assertEquals(
        Orders.without(events, 3).stream()
            .map(text -> text.replace("\"city-3-\"", "null"))
            .toList(),
        Orders.without(quayside.read("app", 0, 0)));
    assertEquals(List.of(), quayside.disksShowing("city-"));
  }

  @Test
  void partitionsThatAreAddedLaterAreNoPartOfTheReport() {
    var quayside = new Quayside(9, 1);
    quayside.append(0, Orders.history(0, 100, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    quayside.call(StreamRoutes.ALTER, new Streams.Alteration(STREAM, 2, null, null, null, null));
    quayside.append(1, Orders.history(100, 7, 50));

    assertEquals(100, quayside.await(Step.RETIRE).eventsTotal());
  }
}
