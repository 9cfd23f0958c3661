package io.shredlog.migration;

import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Consumers;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.View;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new generation is sealed from the stored events, and changes nobody's identity. */
class SecondMigrationTest {
  private static final String QUARANTINING = "version: 1\nunattributed: quarantine\n";
  private static final String SHOPS =
"""
type: $.type
entities:
  order:
    clear: [key, $.type, $.buyer, $.seller, $.iban]
    people:
      - {id: $.buyer, owns: [$.name]}
      - {id: $.seller, owns: [$.shop]}
""";
  private static final String BUYERS =
      SHOPS.replace("      - {id: $.seller, owns: [$.shop]}\n", "");

  private static Quayside sealedBy(long seed, String policy) {
    return new Quayside(
        seed, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, policy, 0, 0));
  }

  private static Event order(String members) {
    return Orders.event(0, "{\"type\":\"order\"," + members.replace('\'', '"') + "}");
  }

  private static List<String> values(Quayside quayside, String consumer) {
    return quayside.read(consumer, 0, 0).stream().map(Event::valueText).toList();
  }

  @Test
  void aFindingBesideAnErasedPersonIsRaisedAndItsValueKept() {
    Quayside quayside = sealedBy(101, SHOPS);
    quayside.append(0, List.of(order("'buyer':1,'name':'Ada','seller':2,'iban':'DE10'")));
    quayside.erase(ErasureState.ERASED, "1");
    String misspelt = SHOPS.replace(", $.iban", "").replace("[$.shop]", "[$.shop, $.ibna]");
    quayside.readers(misspelt).writers().beginBackfill(0);

    assertThat(quayside.awaitStatus(status -> status.state() != State.RUNNING).findings()).isOne();

    quayside.amend(misspelt.replace("$.ibna", "$.ibna, $.iban")).await(Step.BACKFILL);
    quayside.cutover().retire();
    assertThat(values(quayside, "app").getFirst()).contains("DE10").doesNotContain("Ada");
  }

  @Test
  void aNewPolicyWithNoVersionSealsAnObjectAtAClearPathAndResumesWithTheSameFile() {
    var quayside = new Quayside(121, 1);
    quayside.append(0, List.of(order("'buyer':1,'name':'Ada','iban':{'holder':'Lovelace'}")));
    quayside.readers(BUYERS).writers().readers(BUYERS).amend(BUYERS + "# amended\n");
    quayside.readers(BUYERS).backfill().cutover().retire();
    quayside.erase(ErasureState.ERASED, "1");

    assertThat(values(quayside, "app").getFirst()).contains("buyer").doesNotContain("Lovelace");
  }

  @Test
  void anIdThatWentWithSomeoneElseDoesNotPassForErased() {
    String keyless = BUYERS.replace("key, ", "");
    Quayside quayside = sealedBy(102, keyless);
    quayside.append(0, List.of(order("'buyer':1,'name':'Ada','iban':'DE10'")));
    quayside.erase(ErasureState.ERASED, "1");
    String byKey = keyless.replace(", $.iban", "") + "      - {id: key, owns: [$.iban]}\n";
    quayside.readers(byKey).writers().beginBackfill(0);

    assertThat(quayside.awaitStatus(status -> status.state() != State.RUNNING).findings()).isOne();
  }

  @Test
  void anAmendedPolicyAsksForAnotherMigrationWhichAttributesWhatWasQuarantined() {
    var quayside = new Quayside(103, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 200, 20));
    String ordersOnly = Orders.POLICY.substring(0, Orders.POLICY.indexOf("  refund:"));
    quayside.readers(ordersOnly + QUARANTINING).writers().backfill().cutover().retire();
    quayside.amend(Orders.POLICY + QUARANTINING);
    assertThat(quayside.call(MigrationRoutes.REPORT, ORDERS).policyVersion()).isOne();

    MigrationStatus second =
        quayside.readers(Orders.POLICY + QUARANTINING).writers().backfill().cutover().retire();

    assertThat(List.of((long) second.generation(), second.quarantined())).containsExactly(2L, 0L);
    assertThat(Orders.without(quayside.read("app", 0, 0))).isEqualTo(Orders.without(events));
    assertThat(quayside.readers(Orders.POLICY + QUARANTINING).status().generation()).isEqualTo(2);
  }

  @Test
  void aKindCannotBeAddedEvenByWayOfAPolicyThatDropsThePerson() {
    Quayside quayside = sealedBy(104, SHOPS);
    String sellerless =
        SHOPS.replace("      - {id: $.seller, owns: [$.shop]}\n", "").replace("$.seller, ", "");
    String kinded = SHOPS.replace("{id: $.seller,", "{id: $.seller, kind: seller,");
    var readers = new MigrationRoutes.Readers(STREAM, kinded, Reads.OPEN);
    assertThat(quayside.refusal(MigrationRoutes.READERS, readers)).contains("`kind`");

    quayside.readers(sellerless);
    assertThat(quayside.refusal(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, kinded)))
        .contains("`kind`");
    quayside.writers().backfill().cutover().retire();
    assertThat(quayside.refusal(MigrationRoutes.READERS, readers)).contains("`kind`");
  }

  @Test
  void aReaderWithoutTheQuarantineGrantIsMaskedByAnIdThatItCannotSee() {
    String first = SHOPS + QUARANTINING;
    Quayside quayside = sealedBy(105, first);
    quayside.append(
        0,
        List.of(
            order("'customer':1,'name':'Ada','iban':'DE10','note':'hers'"),
            order("'customer':2,'name':'Ben','iban':'DE20'")));
    quayside.misrouting =
        view -> new Consumers.View(view.generation(), view.stored(), view.types(), false);
    String withheld = values(quayside, "app").getLast();
    quayside.readers(
        SHOPS
            .replace(", $.iban", ", $.customer, $.note")
            .replace(
                "{id: $.buyer, owns: [$.name]}",
                "{id: [$.buyer, $.customer], owns: [$.name, $.iban]}"));
    quayside.erase(ErasureState.KEY_DESTROYED, "1");

    assertThat(values(quayside, "app").getFirst()).doesNotContain("DE10", "Ada", "hers");
    assertThat(values(quayside, "app").getLast())
        .isEqualTo(withheld)
        .contains("DE20")
        .doesNotContain("Ben");
  }

  @Test
  void anEventThatTheNewPolicyCannotAttributeHoldsNoSealedReaderUp() {
    String first = SHOPS.replace("key, ", "key, \"header:user\", ");
    Quayside quayside = sealedBy(106, first).declare("archive", Reads.SEALED);
    Event shared =
        order("'buyer':1,'name':'Ada','iban':'DE10'")
            .withHeader("user", "1")
            .withHeader("user", "2");
    quayside.append(0, List.of(shared, order("'buyer':3,'name':'Cy','iban':'DE30'")));
    quayside.readers(
        first
            .replace(", $.iban", "")
            .replace(
                "{id: $.buyer, owns: [$.name]}",
                "{id: [\"header:user\", $.buyer], owns: [$.name, $.iban]}"));
    quayside.call(MigrationRoutes.ACCEPT_LOSS, Quayside.ORDERS);
    quayside.erase(ErasureState.KEY_DESTROYED, "1");

    List<String> served = values(quayside, "archive");
    assertThat(served).hasSize(2);
    assertThat(served.getFirst()).isNull();
    assertThat(served.getLast()).contains("DE30");
  }

  @Test
  void aSealedReaderGetsANewTypeBeforeItsCutover() {
    String any = Orders.POLICY.replace("  refund:", "  '*':");
    Quayside quayside = sealedBy(107, any);
    quayside.append(0, Orders.history(0, 200, 20));
    quayside.readers(Orders.POLICY);
    quayside.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("refunds", STREAM, Reads.SEALED, List.of("refund"), null));

    assertThat(quayside.read("refunds", 0, 0)).map(Event::offset).containsExactly(57L, 157L);
  }

  @Test
  void erasuresBetweenASealingAndItsAuditAreNoMismatch() {
    Quayside quayside = sealedBy(108, Orders.STRICTER);
    quayside.append(0, Orders.history(0, 4000, 400));
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);
    for (int person = 0; person < 400 && quayside.status().state() == State.RUNNING; person++) {
      quayside.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("" + person), null, null));
    }

    MigrationStatus status = quayside.awaitStatus(seen -> seen.state() != State.RUNNING);
    assertThat(List.of(status.mismatches(), status.eventsVerified())).containsExactly(0L, 4000L);
  }

  @Test
  void aSurveyReadsAFindingWholeThoughSomeoneInItIsErased() {
    var quayside = new Quayside(109, 1);
    quayside.append(
        0,
        List.of(
            order("'buyer':1,'name':'Ada','seller':2,'odd':'kept'"),
            order("'buyer':1,'name':'Ada'")));
    quayside.readers(SHOPS).erase(ErasureState.KEY_DESTROYED, "1");
    var page = new EventPage();
    var view = new View(0, true, true).masking(View.Masking.BUT_FINDINGS);

    quayside.world.await(
        quayside
            .partitions(quayside.leader(0))
            .hosted()
            .getFirst()
            .readInto(page, view, 0, 2, 1 << 20));

    assertThat(page.events().event(0).valueText()).contains("odd", "kept");
    assertThat(page.events().event(1).valueText()).doesNotContain("Ada");
  }

  @Test
  void aStalledConsumerOfANewTypeIsReported() {
    Quayside quayside = sealedBy(110, Orders.POLICY.replace("  refund:", "  '*':"));
    quayside.append(0, Orders.history(0, 100, 20));
    quayside.readers(Orders.POLICY);
    quayside.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("refunds", STREAM, Reads.OPEN, List.of("refund"), null));
    var want = new Fetch.Want(new PartitionId(STREAM, 0), 0, 1);
    quayside.world.await(
        quayside
            .partitions(quayside.leader(0))
            .fetch(
                new Fetch(new Fetch.Reader("refunds", true), List.of(want), 1, 1, Duration.ZERO)));

    quayside.world.runFor(Duration.ofSeconds(55));

    assertThat(quayside.alarms())
        .anyMatch(
            alarm ->
                alarm.kind().equals("consumer-stalled") && "refund".equals(alarm.entityType()));
  }
}
