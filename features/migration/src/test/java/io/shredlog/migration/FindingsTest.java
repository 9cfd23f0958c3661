package io.shredlog.migration;

import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** History that the policy cannot attribute. */
class FindingsTest {
  private static final String QUARANTINING =
      Orders.POLICY + "version: 1\nunattributed: quarantine\n";
  private static final String WITH_REVIEWS =
      Orders.POLICY
          + """
            review:
              clear: [key, $.type, $.by]
              people:
                - id: $.by
                  owns: [$.text]
          """;

  private static List<Event> historyWith(Quayside quayside, Event odd) {
    var events = new ArrayList<>(Orders.history(0, 1000, 50));
    events.set(300, odd);
    return quayside.append(0, events);
  }

  @Test
  void aFindingHoldsItsRangeAndErasuresUntilAnAmendmentSaysWhoseItIs() {
    var quayside = new Quayside(31, 1);
    List<Event> events =
        historyWith(
            quayside, Orders.event(300, "{\"type\":\"review\",\"by\":7,\"text\":\"secret-7-\"}"));
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);

    MigrationStatus blocked = quayside.awaitStatus(status -> status.state() == State.BLOCKED);
    assertEquals(List.of(1L, 750L), List.of(blocked.findings(), blocked.eventsVerified()));
    FindingGroup finding = quayside.call(MigrationRoutes.FINDINGS, ORDERS)[0];
    assertEquals(List.of(300L, "unknown-type"), List.of(finding.firstOffset(), finding.reason()));
    assertTrue(quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving()).contains("backfill"));
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(30));
    assertEquals(ErasureState.KEY_DESTROYED, quayside.erasure("7").state());
    assertTrue(
        quayside.alarms().stream()
            .anyMatch(alarm -> alarm.kind().equals("erasure-held-by-finding")));
    assertTrue(quayside.hasAlarm("finding"));

    quayside.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_REVIEWS));
    assertEquals(0, quayside.await(Step.BACKFILL).findings());
    quayside.awaitErasure("7", ErasureState.ERASED);
    quayside.awaitEndOf("finding");
    quayside.awaitEndOf("erasure-held-by-finding");
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
    quayside.cutover().retire();
    assertEquals(Orders.without(events, 7), Orders.without(quayside.read("app", 0, 0)));
  }

  @Test
  void noCutoverTakesQuarantinedValuesFromAConsumerThatReadsOpen() {
    var quayside = new Quayside(32, 1).declare("app", Reads.OPEN).declare("lake", Reads.SEALED);
    quayside.lacking.add(Grant.QUARANTINE);
    historyWith(quayside, Orders.event(300, "{\"broken"));
    quayside.readers(QUARANTINING).writers().backfill().cutover("lake");

    String refusal = quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving());

    assertTrue(refusal.contains("'app' reads open but lacks the quarantine grant"), refusal);
    assertEquals(1, quayside.status().consumersMoved());
    quayside.lacking.clear();
    assertEquals(2, quayside.cutover().status().consumersMoved());
  }

  @Test
  void norInASecondMigrationUnlessThatQuarantinesNothing() {
    var quayside = new Quayside(32, 1).declare("app", Reads.OPEN);
    historyWith(quayside, Orders.event(300, "{\"type\":\"review\",\"text\":\"fine\"}"));
    quayside.readers(QUARANTINING).writers().backfill().cutover().retire();
    quayside.lacking.add(Grant.QUARANTINE);
    String reviewsAreClear = Orders.POLICY + "  review: {clear: [key, $]}\n";
    quayside.readers(reviewsAreClear).writers().backfill().cutover().retire();

    quayside.readers(QUARANTINING).writers().backfill();

    String refusal = quayside.refusal(MigrationRoutes.CUTOVER, Quayside.moving());
    assertTrue(refusal.contains("'app' reads open but lacks the quarantine grant"), refusal);
  }

  @Test
  void aCutoverNeedsNoQuarantineGrantIfNothingIsQuarantined() {
    var quayside = new Quayside(32, 1).declare("app", Reads.OPEN);
    quayside.lacking.add(Grant.QUARANTINE);
    quayside.append(0, Orders.history(0, 100, 50));

    quayside.readers(QUARANTINING).writers().backfill().cutover();

    assertEquals(1, quayside.status().consumersMoved());
  }

  @Test
  void brokenJsonIsReportedWithoutItsContentAndKeptOnceQuarantined() {
    var quayside = new Quayside(32, 1);
    List<Event> events =
        historyWith(
            quayside, Event.of(300, "clear-key", "{\"canary").withHeader("canary", "canary"));
    quayside.readers(Orders.POLICY + "version: 1\n").writers().beginBackfill(0);
    MigrationStatus blocked = quayside.awaitStatus(status -> status.state() == State.BLOCKED);
    quayside.world.runFor(Duration.ofSeconds(3));
    String told =
        blocked + " " + quayside.alarms() + " " + quayside.call(MigrationRoutes.REPORT, ORDERS);
    assertTrue(told.contains("not valid JSON"));
    assertFalse(told.contains("canary") || told.contains("clear-key"));

    quayside.call(
        MigrationRoutes.AMEND,
        new MigrationRoutes.Amend(
            STREAM, Orders.POLICY + "version: 1\nunattributed: quarantine\n"));
    assertEquals(1, quayside.await(Step.BACKFILL).quarantined());
    quayside.cutover().retire();

    assertEquals(List.of(), quayside.disksShowing("canary"));
    assertEquals(
        List.of("quarantine"), quayside.copies().stream().map(PlaintextCopy::kind).toList());
    assertEquals(Orders.without(events), Orders.without(quayside.read("app", 0, 0)));
  }

  @Test
  void anAmendmentCannotMakeAClearFieldPersonal() {
    var quayside = new Quayside(33, 1).readers(Orders.POLICY);
    assertTrue(
        quayside
            .refusal(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, Orders.STRICTER))
            .contains("city"));
    assertTrue(
        quayside
            .refusal(
                MigrationRoutes.READERS, new MigrationRoutes.Readers(STREAM, Orders.STRICTER, null))
            .contains("another policy"));
  }

  @Test
  void repeatingAMigrationWithItsFirstPolicyKeepsTheAmendments() {
    var quayside = new Quayside(35, 1).readers(Orders.POLICY);
    quayside.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_REVIEWS));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();

    var again = new MigrationRoutes.Readers(STREAM, Orders.POLICY, null);
    assertTrue(quayside.refusal(MigrationRoutes.READERS, again).contains("since been amended"));
    assertEquals(2, quayside.call(MigrationRoutes.REPORT, ORDERS).policyVersion());
  }

  @Test
  void aPolicyThatWouldStarveAFilteredConsumerIsRefused() {
    var quayside = new Quayside(36, 1);
    quayside.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("app", STREAM, Reads.OPEN, List.of("review"), null));
    var readers = new MigrationRoutes.Readers(STREAM, Orders.POLICY, null);
    assertTrue(quayside.refusal(MigrationRoutes.READERS, readers).contains("wants type 'review'"));
  }

  @Test
  void aSealedStreamTakesANewTypeOnceAmended() {
    var quayside = new Quayside(34, 1);
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    quayside.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_REVIEWS));

    List<Event> review =
        quayside.append(
            0, List.of(Orders.event(0, "{\"type\":\"review\",\"by\":7,\"text\":\"secret-7-\"}")));
    assertEquals(review, quayside.read("app", 0, 0));
    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
  }
}
