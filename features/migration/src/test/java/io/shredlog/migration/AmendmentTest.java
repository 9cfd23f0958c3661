package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.audit.RemainsSearch;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.ScrubReach;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.View;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was sealed or scrubbed under a policy is trusted only for that version of it. */
class AmendmentTest {
  static final String BUYERS =
"""
type: $.type
entities:
  order:
    clear: [key, $.type, $.buyer]
    people:
      - {id: $.buyer, owns: [$.name]}
""";
  static final String COURIERS = BUYERS + "      - {id: $.courier, owns: [$.phone]}\n";

  private static final String QUARANTINING =
      COURIERS.replace("[$.phone]", "[$.van, $.phone]") + "version: 1\nunattributed: quarantine\n";
  private static final String WITHOUT_PHONES = QUARANTINING.replace(", $.phone", "");
  private static final EventDeletion.Trim TRIM_FIRST = new EventDeletion.Trim(STREAM, 0, 1, null);

  static Event delivered(int buyer, int courier) {
    return Orders.event(
        0,
        "{\"type\":\"order\",\"buyer\":%d,\"name\":\"%s\",\"courier\":%d,\"phone\":\"%s\"}"
            .formatted(buyer, Orders.secretOf(buyer), courier, Orders.secretOf(courier)));
  }

  private static String served(Quayside quayside, String consumer) {
    return Orders.without(quayside.read(consumer, 0, 0)).toString();
  }

  @Test
  void historyIsSealedAgainWhenItsFieldsGoToAnotherPerson() {
    var quayside = new Quayside(111, 1).declare("app", Reads.OPEN);
    quayside.append(0, List.of(delivered(1, 2), delivered(3, 4)));
    quayside.readers(BUYERS).writers().beginBackfill(5000).await(Step.BACKFILL);
    quayside.cutover();
    assertThat(quayside.refusal(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, COURIERS)))
        .contains("migrate rollback");
    quayside.call(MigrationRoutes.ROLLBACK, new MigrationRoutes.Rollback(STREAM, null, null));

    assertThat(quayside.amend(COURIERS).status().maxRate()).isEqualTo(5000);
    quayside.await(Step.BACKFILL);
    quayside.erase(ErasureState.ERASED, "2", "3");
    quayside.cutover().retire();

    assertThat(served(quayside, "app"))
        .contains(Orders.secretOf(1), Orders.secretOf(4))
        .doesNotContain(Orders.secretOf(2), Orders.secretOf(3));
    assertThat(quayside.copies()).isEmpty();
  }

  /** Someone was erased before the amendment: a stranger, or the courier by her other form. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureFindsAnotherFormOfAnIdThatOnlyTheAmendmentReads(boolean askedBefore) {
    String stored = "0a1b2c3d-0000-4000-8000-00000000000f";
    String asked = stored.replace("-", "");
    var quayside = new Quayside(110, 1);
    String delivery = delivered(1, 2).valueText().replace(":2,", ":\"" + stored + "\",");
    quayside.append(0, List.of(Orders.event(0, delivery), delivered(3, 4)));
    quayside.readers(BUYERS).writers().erase(ErasureState.ERASED, askedBefore ? asked : "3");
    quayside.amend(COURIERS).world.runFor(Duration.ofSeconds(30));

    var request = new ErasureRoutes.Erase(List.of(asked), null, ErasureState.ERASED);
    assertThatThrownBy(
            () -> {
              quayside.erase(ErasureState.ERASED, asked);
              quayside.call(ErasureRoutes.ERASE, request);
            })
        .hasMessageContaining("another form");
  }

  @Test
  void liveEventsFromBeforeItAreMaskedAndHoldErasuresUntilAnotherMigration() {
    var quayside = new Quayside(112, 1).declare("app", Reads.OPEN);
    quayside.readers(BUYERS).writers();
    quayside.append(0, List.of(delivered(1, 2), delivered(3, 4)));
    quayside.amend(COURIERS).backfill().cutover().retire();
    quayside.erase(ErasureState.KEY_DESTROYED, "2");
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(served(quayside, "app"))
        .contains(Orders.secretOf(1))
        .doesNotContain(Orders.secretOf(2));
    assertThat(quayside.erasure("2").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.alarms()).map(Alarm::kind).contains("erasure-held-by-amendment");
    assertThat(quayside.alarms()).anyMatch(alarm -> alarm.message().contains("its owner lives"));

    quayside.readers(COURIERS).writers().backfill().cutover().retire();
    quayside.erase(ErasureState.ERASED, "3");
    assertThat(served(quayside, "app"))
        .contains(Orders.secretOf(1), Orders.secretOf(4))
        .doesNotContain(Orders.secretOf(2), Orders.secretOf(3));
    quayside.awaitEndOf("erasure-held-by-amendment");
  }

  /** By its end, history has been sealed by the amended policy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoThoseOfATransactionThatSpansItThoughItIsAborted(boolean commit) {
    var quayside = new Quayside(118, 1).declare("app", Reads.OPEN);
    quayside.append(0, List.of(delivered(3, 4)));
    quayside.readers(BUYERS).writers().backfill();
    var transaction = new TableTransaction(quayside, "job");
    transaction.write(List.of(delivered(1, 2)));
    quayside.amend(COURIERS).world.runFor(Duration.ofSeconds(20));
    transaction.write(List.of(delivered(5, 2)));
    transaction.end(commit);
    quayside.await(Step.BACKFILL);
    quayside.cutover().retire();
    quayside.erase(ErasureState.KEY_DESTROYED, "2");
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(served(quayside, "app")).doesNotContain(Orders.secretOf(2));
    assertThat(quayside.erasure("2").state()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.readers(COURIERS).writers().backfill().cutover().retire();
    quayside.awaitErasure("2", ErasureState.ERASED);
    assertThat(quayside.read("app", 0, 0)).hasSize(commit ? 3 : 1);
  }

  @Test
  void aReplicaThatHasMissedTheAbortDoesNotAnswerThatItHasNothing() {
    var quayside = new Quayside(119, 1).declare("app", Reads.OPEN);
    quayside.append(0, List.of(delivered(3, 4)));
    quayside.readers(BUYERS).writers().backfill();
    var transaction = new TableTransaction(quayside, "job");
    transaction.write(List.of(delivered(1, 2)));
    quayside.amend(COURIERS).world.runFor(Duration.ofSeconds(20));
    var laggard = new NodeId(quayside.leader(0) % 3 + 1);
    var finds = new ArrayList<Boolean>();
    var network = quayside.world.network();
    network.tap(RemainsSearch.ASK, (_, _, _) -> answer -> finds.add(answer.found()));
    network.intercept(
        (from, to, method, _) ->
            to.equals(laggard) && from.value() % 3 + 1 == to.value() && method.startsWith("raft.")
                ? null
                : Duration.ZERO);

    transaction.end(false);
    quayside.world.runFor(Duration.ofSeconds(40));

    assertThat(finds).containsOnly(true);
  }

  @Test
  void whatTheLastReleasePassedThusIsSearchedAgainAtTheSwitch() {
    var quayside = new Quayside(120, 1).readers(BUYERS).writers();
    var transaction = new TableTransaction(quayside, "job");
    transaction.write(List.of(delivered(1, 2)));
    transaction.end(false);
    // With its ids in one place, nothing else has the stream searched at the switch.
    quayside
        .amend(BUYERS + "      - {id: $.buyer, kind: line, owns: [$.phone]}\n")
        .awaitAlarm("erasure-held-by-amendment");
    var metadata = quayside.anyNode().metadata();
    String id = StreamInfo.require(metadata.image(), Quayside.STREAM).id();
    int version = metadata.image().get(MisplacedValues.TABLE, id).searchedVersion();
    quayside.world.await(
        metadata.update(
            tx -> {
              tx.put(MisplacedValues.TABLE, id, new MisplacedValues(version, false, false, false));
              MisplacedValues.unlist(tx, id);
            }));
    quayside.awaitEndOf("erasure-held-by-amendment");

    SecondSearchTest.switchNow(quayside, "third-search-ordered");

    quayside.awaitAlarm("erasure-held-by-amendment");
  }

  @Test
  void aQuarantinedFieldThatItGivesToSomeoneInTheEventIsMaskedOnceTheyAreErased() {
    var quayside = RemainsTest.sealed(117, WITHOUT_PHONES);
    quayside.append(0, List.of(delivered(1, 2), delivered(3, 4)));

    quayside.amend(QUARANTINING).erase(ErasureState.KEY_DESTROYED, "2", "3");

    assertThat(served(quayside, "app"))
        .contains(Orders.secretOf(1), Orders.secretOf(4))
        .doesNotContain(Orders.secretOf(2), Orders.secretOf(3));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLibraryIsLentThatQuarantineKeyNoMore(boolean byMigration) {
    var quayside = RemainsTest.sealed(121, WITHOUT_PHONES);
    quayside.append(0, List.of(delivered(1, 2)));
    var metadata = quayside.anyNode().metadata();
    quayside.amend(WITHOUT_PHONES + "\n# a remark");
    assertThat(Quarantines.assignedFrom(metadata.image())).isEmpty();

    (byMigration ? quayside.readers(QUARANTINING) : quayside.amend(QUARANTINING))
        .world.runFor(Duration.ofSeconds(1));

    assertThat(Quarantines.assignedFrom(metadata.image()))
        .containsExactly(Quarantines.keyOf(Quarantines.listed(metadata.image()).getFirst()));
  }

  @Test
  void norOneThatIsFirstUsedBeforeABackfillThatBeginsAsARedo() {
    var quayside = RemainsTest.sealed(151, WITHOUT_PHONES).readers(QUARANTINING);
    quayside.append(0, List.of(delivered(1, 2)));

    quayside
        .writers()
        .call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, true));

    assertThat(Quarantines.assignedFrom(quayside.anyNode().metadata().image())).hasSize(1);
  }

  @Test
  void liveEventsThatItDoesNotTouchHoldNothingUp() {
    var quayside = new Quayside(113, 2).readers(BUYERS).writers();
    quayside.append(
        1,
        List.of(
            Orders.event(
                0, "{\"type\":\"order\",\"buyer\":1,\"name\":\"Ada\",\"note\":\"hers\"}")));
    quayside.amend(COURIERS);
    quayside.append(1, List.of(delivered(1, 2)));

    quayside.erase(ErasureState.ERASED, "2");

    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsOnly(PlaintextCopy.DISK);
  }

  @Test
  void aSealedStreamIsMigratedInstead() {
    var quayside =
        new Quayside(
            114, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, BUYERS, 0, 0));
    quayside.append(0, List.of(delivered(1, 2), delivered(3, 4)));

    assertThat(quayside.refusal(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, COURIERS)))
        .contains("$.courier", "migrate run");

    quayside.readers(COURIERS).writers().backfill().cutover().retire();
    quayside.erase(ErasureState.ERASED, "2", "3");
    assertThat(served(quayside, "app"))
        .contains(Orders.secretOf(1), Orders.secretOf(4))
        .doesNotContain(Orders.secretOf(2), Orders.secretOf(3));
  }

  @Test
  void theKeysOfRecordsWithNoValueAreSealedOnceTheyArePersonal() {
    var quayside = new Quayside(115, 1);
    quayside.append(0, List.of(Event.of(0, "ada@example.com", null)));
    quayside.readers(BUYERS).writers().backfill();

    quayside.amend(BUYERS + "  no_value: {people: [{id: key}]}\n").await(Step.BACKFILL);
    quayside.erase(ErasureState.ERASED, "ada@example.com");
    quayside.cutover().retire();

    assertThat(quayside.read("app", 0, 0).getFirst().keyText()).isNull();
    assertThat(quayside.disksShowing("ada@example.com")).isEmpty();
  }

  @Test
  void filesThatWereCleanUnderTheEarlierVersionAreScrubbedAgain() {
    var quayside = new Quayside(116, 2);
    quayside.append(0, List.of(delivered(1, 2)));
    quayside.append(1, List.of(Orders.event(0, "{\"type\":\"delivery\",\"courier\":2}")));
    quayside.readers(BUYERS).writers().erase(ErasureState.KEY_DESTROYED, "2");
    quayside.world.runFor(Duration.ofSeconds(20));

    quayside.amend(COURIERS + "  delivery: {clear: [key, $.courier]}\n");
    quayside.awaitErasure("2", ErasureState.ERASED);

    assertThat(quayside.disksShowing(Orders.secretOf(2))).isEmpty();
  }

  @Test
  void aNewTypeReachesItsConsumersFromHistoryAndFromLiveEvents() {
    String any = Orders.POLICY.replace("  refund:", "  '*':");
    String listed = any + Orders.POLICY.substring(Orders.POLICY.indexOf("  refund:"));
    var quayside = new Quayside(117, 1).declare("app", Reads.OPEN);
    quayside.append(0, Orders.history(0, 100, 20));
    quayside.readers(any).writers().backfill().cutover();
    quayside.append(0, Orders.history(100, 100, 20));
    quayside.amend(listed).append(0, Orders.history(200, 100, 20));

    for (Reads reads : Reads.values()) {
      quayside.call(
          ConsumerRoutes.SET,
          new ConsumerRoutes.Declaration("r" + reads, STREAM, reads, List.of("refund"), null));
      assertThat(quayside.cutover().read("r" + reads, 0, 0))
          .map(Event::offset)
          .containsExactly(57L, 157L, 257L);
    }
  }

  @Test
  void theClustersOwnStreamsTakeNoPolicy() {
    var quayside = new Quayside(118, 1);

    assertThat(
            quayside.refusal(
                MigrationRoutes.READERS,
                new MigrationRoutes.Readers("shredlog-erasures", BUYERS, null)))
        .contains("cluster's own");
    assertThat(
            quayside.refusal(
                MigrationRoutes.AMEND, new MigrationRoutes.Amend("shredlog-erasures", BUYERS)))
        .contains("cluster's own");
  }

  @Test
  void aReplicaThatMissedAScrubServesWhatTheOthersDo() {
    var quayside = new Quayside(119, 1).declare("app", Reads.OPEN);
    quayside.append(0, List.of(delivered(1, 2), delivered(3, 4)));
    quayside.readers(BUYERS).writers().machine(3).kill();
    quayside.erase(ErasureState.KEY_DESTROYED, "1");
    quayside.eventually(
        "the scrub",
        Duration.ofMinutes(1),
        () -> quayside.disksShowing(Orders.secretOf(1)).equals(List.of(3)));
    quayside.amend(COURIERS).cluster.startAll();
    quayside.erase(ErasureState.ERASED, "3");

    assertReplicasServeTheSame(quayside);
    assertThat(quayside.backfill().cutover().retire().mismatches()).isZero();
    assertThat(served(quayside, "app"))
        .contains(Orders.secretOf(4))
        .doesNotContain(Orders.secretOf(1), Orders.secretOf(3));
  }

  @Test
  void aReplicaThatWasSentScrubbedPlaintextCausesNoMismatch() {
    var quayside = new Quayside(120, 1).readers(BUYERS);
    quayside.machine(3).kill();
    quayside.append(0, Collections.nCopies(2000, delivered(1, 2)));
    quayside.erase(ErasureState.KEY_DESTROYED, "1");
    // Earlier releases scrub what they send of everyone erased, and leave no record of it.
    var metadata = quayside.anyNode().metadata();
    String id = StreamInfo.require(metadata.image(), STREAM).id();
    quayside.world.await(
        metadata.update(tx -> tx.put(ScrubReach.TABLE, id, new ScrubReach(Long.MAX_VALUE))));
    quayside.cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(10));
    quayside.world.await(metadata.update(tx -> tx.delete(ScrubReach.TABLE, id)));
    assertThat(quayside.disksShowing(Orders.secretOf(2))).containsExactly(1, 2);

    quayside.amend(COURIERS).writers().beginBackfill(0);

    assertThat(
            quayside
                .awaitStatus(status -> status.state() != MigrationStatus.State.RUNNING)
                .mismatches())
        .isZero();
  }

  @Test
  void aFurtherIdMasksWhatWasQuarantinedForWantOfIt() {
    String first =
        "version: 2\n"
            + BUYERS.replace("$.buyer]", "$.buyer, $.buyer_id]")
            + "unattributed: quarantine\n";
    var quayside =
        new Quayside(
            122, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, first, 0, 0));
    quayside.append(
        0, List.of(Orders.event(0, "{\"type\":\"order\",\"buyer_id\":1,\"name\":\"secret-1-\"}")));
    assertThat(served(quayside, "app")).contains(Orders.secretOf(1));

    quayside
        .amend(first.replace("id: $.buyer,", "id: [$.buyer, $.buyer_id],"))
        .erase(ErasureState.KEY_DESTROYED, "1");

    assertThat(served(quayside, "app")).doesNotContain(Orders.secretOf(1));
  }

  @Test
  void aLiveKeyThatIsNoLongerClearHoldsErasuresUp() {
    var quayside = new Quayside(123, 1).readers(BUYERS).writers();
    quayside.append(0, List.of(Event.of(0, "zed@example.com", null)));

    quayside
        .amend(BUYERS + "  user: {people: [{id: key}]}\nunattributed: quarantine\n")
        .world
        .runFor(Duration.ofSeconds(10));

    assertThat(quayside.alarms()).map(Alarm::kind).contains("erasure-held-by-amendment");
  }

  @Test
  void whatAnEarlierReleaseLeftInTheClearHoldsErasuresUntilTheSamePolicyMigratesIt() {
    var quayside =
        new Quayside(
            124, new Streams.NewStream(STREAM, 2, StreamInfo.Contents.SEALED, COURIERS, 0, 0));
    quayside.append(0, Collections.nCopies(50, delivered(1, 2)));
    inherit(quayside);
    assertThat(quayside.copies()).isEmpty();

    quayside.load(1, 0, 1, List.of(sealedWithNothingHidden(delivered(3, 4))), true);
    inherit(quayside);
    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(5));
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.read("app", 1, 0).getFirst().valueText())
        .contains(Orders.secretOf(3))
        .doesNotContain(Orders.secretOf(4));

    quayside.readers(COURIERS).writers().backfill().cutover().retire();
    quayside.awaitErasure("4", ErasureState.ERASED);
    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
  }

  @Test
  void whatASealedConsumerMayHaveKeptOfItHoldsErasuresUntilThatIsPurged() {
    var quayside = archivedThoughSealedWrongly(131);
    inherit(quayside);
    var purged = new ConsumerRoutes.Purged("archive");

    quayside.readers(COURIERS).writers().backfill().cutover();
    assertThat(quayside.refusal(ConsumerRoutes.PURGED, purged)).contains("migrate retire");
    quayside.retire();

    assertErasuresWaitFor("archive", quayside);
  }

  @Test
  void soItDoesIfItIsDeclaredDuringTheMigration() {
    var quayside = archivedThoughSealedWrongly(134);
    inherit(quayside);

    quayside.readers(COURIERS).declare("lake", Reads.SEALED);
    assertThat(served(quayside, "lake")).isNotEmpty();
    quayside.writers().backfill().cutover().retire();
    quayside.declare("later", Reads.SEALED);
    quayside.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));

    assertErasuresWaitFor("lake", quayside);
  }

  @Test
  void soItDoesIfItWasDeclaredOpenOrRemovedBeforeTheMigration() {
    var quayside = archivedThoughSealedWrongly(135).declare("lake", Reads.SEALED);
    inherit(quayside);
    quayside.declare("archive", Reads.OPEN);
    quayside.call(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("lake", STREAM));

    quayside.readers(COURIERS).writers().backfill().cutover().retire();

    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly("kept", "kept");
    quayside.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    assertErasuresWaitFor("lake", quayside);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfAnEarlierReleaseRemovedIt(boolean inMidMigration) {
    var quayside = archivedThoughSealedWrongly(137);
    for (String name : List.of("lake", "crm")) {
      var reads = name.equals("lake") ? Reads.SEALED : Reads.OPEN;
      var declared = new ConsumerRoutes.Declaration(name, STREAM, reads, null, null);
      quayside.audited(ConsumerRoutes.APPLY, new ConsumerRoutes.Declarations(List.of(declared)));
      quayside.audited(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named(name, STREAM));
    }
    // Releases before 0.3.0 kept nothing of it but the audit trail.
    String id = StreamInfo.require(quayside.anyNode().metadata().image(), STREAM).id();
    quayside.forget("once-sealed", ConsumerInfo.keyOf(id, "lake"));
    if (inMidMigration) {
      quayside.readers(COURIERS + "# again\n");
    }
    inherit(quayside);

    quayside.readers(COURIERS + "# again\n").writers().backfill().cutover().retire();

    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly("kept", "kept");
    quayside.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    assertErasuresWaitFor("lake", quayside);
  }

  @Test
  void soItDoesIfTheMigrationBeganBeforeTheUpgrade() {
    var quayside = archivedThoughSealedWrongly(136);
    quayside.readers(COURIERS + "# again\n");
    inherit(quayside);

    quayside.writers().backfill().cutover().retire();

    assertErasuresWaitFor("archive", quayside);
  }

  @Test
  void soItDoesOnceTheStreamHasDeletedWhatWasFound() {
    var quayside = archivedThoughSealedWrongly(132);
    inherit(quayside);

    quayside.awaitAlarm("erasure-held-by-amendment");
    quayside.call(EventDeletion.TRIM, TRIM_FIRST);
    quayside.world.runFor(Duration.ofSeconds(70));
    assertThat(quayside.hasAlarm("erasure-held-by-amendment")).isTrue();
    quayside.readers(COURIERS).writers().backfill().cutover().retire();

    assertErasuresWaitFor("archive", quayside);
  }

  @Test
  void soItDoesOnceAnErasureHasTakenWhatWasFoundFromTheStream() {
    var quayside =
        new Quayside(
            150, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, COURIERS, 0, 0));
    PersonHasher hasher = quayside.keys.get(new NodeId(1)).hasher();
    quayside.load(0, 0, 1, sealedAsTheBuyers(quayside, hasher, delivered(3, 4)), true);
    inherit(quayside.declare("archive", Reads.SEALED));
    quayside.awaitAlarm("erasure-held-by-amendment");
    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly(MisplacedValues.KIND);

    assertThat(
            quayside.refusal(
                ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("3"), null, null)))
        .contains("someone else");
    quayside.call(MigrationRoutes.ACCEPT_LOSS, Quayside.ORDERS);
    quayside.erase(ErasureState.KEY_DESTROYED, "3");
    quayside.world.runFor(Duration.ofSeconds(70));

    assertThat(quayside.hasAlarm("erasure-held-by-amendment")).isFalse();
    assertErasuresWaitFor("archive", quayside);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "# amended\n"})
  void whatWasFoundHoldsErasuresWhileATrimLeavesItOnTheDisks(String amendment) {
    var quayside = archivedThoughSealedWrongly(138);
    quayside.append(0, List.of(delivered(5, 6)));
    inherit(quayside);
    quayside.call(EventDeletion.TRIM, TRIM_FIRST);
    quayside.amend(COURIERS + amendment).world.runFor(Duration.ofSeconds(70));

    quayside.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("archive"));
    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(10));

    assertThat(quayside.disksShowing(Orders.secretOf(4))).isNotEmpty();
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    quayside.readers(COURIERS + amendment).writers().backfill().cutover().retire();
    assertThat(quayside.disksShowing(Orders.secretOf(4))).isEmpty();
    assertErasuresWaitFor("archive", quayside);
  }

  @Test
  void soDoesWhatATrimLeftThereBeforeTheSearch() {
    var quayside = archivedThoughSealedWrongly(139);
    quayside.append(0, List.of(delivered(5, 6)));
    quayside.call(EventDeletion.TRIM, TRIM_FIRST);
    inherit(quayside);

    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(10));

    assertThat(quayside.disksShowing(Orders.secretOf(4))).isNotEmpty();
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    quayside.awaitAlarm("erasure-held-by-amendment");
    quayside.readers(COURIERS).writers().backfill().cutover().retire();
    assertThat(quayside.disksShowing(Orders.secretOf(4))).isEmpty();
    assertErasuresWaitFor("archive", quayside);
  }

  @Test
  void receiptsNameASealedConsumerOfEventsThatWereDeletedBeforeTheSearch() {
    var quayside = archivedThoughSealedWrongly(133);
    quayside.call(EventDeletion.TRIM, TRIM_FIRST);
    inherit(quayside);

    assertThat(quayside.copies()).isEmpty();
    assertThat(Recipients.of(quayside.anyNode().metadata().image())).contains("archive");
  }

  @ParameterizedTest
  @ValueSource(strings = {"migration.misplaced", "audit."})
  void soTheyDoIfTheStreamIsDeletedBeforeItsSearchEnds(String stalled) {
    var quayside = archivedThoughSealedWrongly(145);
    var lake = new ConsumerRoutes.Declaration("lake", STREAM, Reads.SEALED, null, null);
    quayside.audited(ConsumerRoutes.APPLY, new ConsumerRoutes.Declarations(List.of(lake)));
    quayside.audited(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("lake", STREAM));
    String id = StreamInfo.require(quayside.anyNode().metadata().image(), STREAM).id();
    quayside.forget("once-sealed", ConsumerInfo.keyOf(id, "lake"));
    List.of("archive", "lake").forEach(name -> quayside.forget("former-recipients", name));
    var network = quayside.world.network();
    network.intercept((_, _, method, _) -> method.startsWith(stalled) ? null : Duration.ZERO);
    inherit(quayside);
    assertThat(quayside.copies().contains(PlaintextCopy.UNREAD_TRAIL))
        .isEqualTo(stalled.equals("audit."));

    quayside.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, true));
    network.intercept((_, _, _, _) -> Duration.ZERO);
    quayside.erase(ErasureState.ERASED, "4");

    assertThat(Recipients.of(quayside.anyNode().metadata().image())).contains("archive", "lake");
  }

  @Test
  void receiptsNameTheConsumersOfAStreamThatWasDeletedBeforeTheSwitch() {
    assertThatTheTrailNamesThoseOfADeletedStream(true);
  }

  @Test
  void evenIfNoStreamWithAPolicyIsLeft() {
    assertThatTheTrailNamesThoseOfADeletedStream(false);
  }

  private static void assertThatTheTrailNamesThoseOfADeletedStream(boolean madeAgain) {
    var quayside = archivedThoughSealedWrongly(146);
    var lake = new ConsumerRoutes.Declaration("lake", STREAM, Reads.SEALED, null, null);
    var mailer = new ConsumerRoutes.Declaration("mailer", STREAM, Reads.OPEN, null, null);
    quayside.audited(ConsumerRoutes.APPLY, new ConsumerRoutes.Declarations(List.of(lake, mailer)));
    quayside.audited(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, true));
    List.of("lake", "mailer").forEach(name -> quayside.forget("former-recipients", name));
    if (madeAgain) {
      var again = new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, COURIERS, 0, 0);
      quayside.world.await(quayside.anyNode().streams().create(again));
    }

    quayside.forget("recipients-whole", "since-founding");
    inherit(quayside);

    assertThat(Recipients.of(quayside.anyNode().metadata().image()))
        .contains("lake", "mailer")
        .anyMatch(name -> name.contains("undeclared"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andOneThatWasPurgedWhileItStillReadOpen(boolean streamDeleted) {
    var quayside = archivedThoughSealedWrongly(148);
    quayside.audited(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("mailer", STREAM, Reads.OPEN, null, null));
    quayside.audited(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("mailer"));
    if (streamDeleted) {
      quayside.audited(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, true));
    } else {
      quayside.audited(
          ConsumerRoutes.SET,
          new ConsumerRoutes.Declaration("mailer", STREAM, Reads.SEALED, null, null));
    }
    quayside.forget("former-recipients", "mailer");

    quayside.forget("recipients-whole", "since-founding");
    quayside.world.runFor(Duration.ofSeconds(5));

    assertThat(Recipients.of(quayside.anyNode().metadata().image())).contains("mailer");
  }

  @Test
  void andAnOpenOneThatAnEarlierReleaseRemoved() {
    var quayside = archivedThoughSealedWrongly(147);
    var mailer = new ConsumerRoutes.Declaration("mailer", STREAM, Reads.OPEN, null, null);
    quayside.audited(ConsumerRoutes.SET, mailer);
    quayside.audited(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named("mailer", STREAM));
    quayside.forget("former-recipients", "mailer");

    inherit(quayside);

    assertThat(Recipients.of(quayside.anyNode().metadata().image())).contains("mailer");
  }

  @Test
  void andThoseThatItRemovedFromAPlaintextStreamUnlessTheyHaveBeenPurged() {
    var quayside = new Quayside(148, 1).declare("undeclared", Reads.OPEN);
    quayside.audited(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("lake", STREAM, Reads.SEALED, null, null));
    quayside.audited(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("mailer", STREAM, Reads.OPEN, null, null));
    for (String name : List.of("undeclared", "lake", "mailer")) {
      quayside.audited(ConsumerRoutes.REMOVE, new ConsumerRoutes.Named(name, STREAM));
    }
    quayside.audited(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged("mailer"));
    List.of("undeclared", "lake").forEach(name -> quayside.forget("former-recipients", name));
    quayside.readers(BUYERS);

    inherit(quayside);

    assertThat(Recipients.of(quayside.anyNode().metadata().image()))
        .contains("undeclared", "lake")
        .doesNotContain("mailer");
  }

  private static Quayside archivedThoughSealedWrongly(long seed) {
    var quayside =
        new Quayside(
            seed, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, COURIERS, 0, 0));
    quayside.load(0, 0, 1, List.of(sealedWithNothingHidden(delivered(3, 4))), true);
    assertThat(served(quayside.declare("archive", Reads.SEALED), "archive"))
        .contains(Orders.secretOf(4));
    return quayside;
  }

  private static void assertErasuresWaitFor(String consumer, Quayside quayside) {
    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(10));
    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies()).map(PlaintextCopy::kind).containsExactly(Recipients.KEPT);

    quayside.call(ConsumerRoutes.PURGED, new ConsumerRoutes.Purged(consumer));
    quayside.awaitErasure("4", ErasureState.ERASED);
  }

  @Test
  void aPresentPolicyThatWouldBeRefusedAsANewOneMigratesItsStreamAgain() {
    String sharing = COURIERS + "unattributed: quarantine\n";
    var quayside =
        new Quayside(
            127, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, sharing, 0, 0));
    quayside.load(0, 0, 1, List.of(sealedWithNothingHidden(delivered(3, 4))), true);
    inherit(quayside);

    quayside.readers(sharing).writers().backfill().cutover().retire();

    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
  }

  @Test
  void whatAnEarlierReleaseSealedUnderADaysKeyIsMaskedAndHoldsItsNamesakesErasure() {
    var quayside =
        new Quayside(
            129, new Streams.NewStream(STREAM, 2, StreamInfo.Contents.SEALED, BUYERS, 0, 0));
    String namesake = "shredlog-notices:2026-03-01";
    String order = "{\"type\":\"order\",\"buyer\":\"%s\",\"name\":\"NAMESAKE\"}";
    quayside.append(1, List.of(Orders.event(0, order.formatted("ada"))));
    PersonHasher days = quayside.keys.get(new NodeId(1)).hasher().ofDays();
    Event event = Orders.event(0, order.formatted(namesake));
    quayside.load(0, 0, 1, sealedAsTheBuyers(quayside, days, event), true);
    inherit(quayside);
    assertThat(quayside.read("app", 0, 0).getFirst().valueText()).contains("NAMESAKE");

    quayside.erase(ErasureState.KEY_DESTROYED, namesake);
    quayside.world.runFor(Duration.ofSeconds(5));

    assertThat(quayside.erasure(namesake).state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.read("app", 0, 0).getFirst().valueText()).doesNotContain("NAMESAKE");
    quayside.readers(BUYERS).writers().backfill().cutover().retire();
    quayside.awaitErasure(namesake, ErasureState.ERASED);
    assertThat(quayside.read("app", 0, 0).getFirst().valueText()).doesNotContain("NAMESAKE");
  }

  @Test
  void aNamesakeWhomAnEarlierReleaseErasedStaysErasedAndADaysExpiryErasesNone() {
    var quayside =
        new Quayside(
            130, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, BUYERS, 0, 0));
    String order = "{\"type\":\"order\",\"buyer\":\"%s\",\"name\":\"N\"}";
    quayside.append(0, List.of(Orders.event(0, order.formatted("ada"))));
    Keys keys = quayside.keys.get(new NodeId(1));
    var erased = new PersonId("shredlog-notices:2026-03-01");
    var expired = new PersonId("shredlog-notices:2026-03-02");
    var gone = new ArrayList<>(keys.hasher().earlierIdsOfNamesake(erased));
    gone.add(keys.hasher().ofDays().hash(expired));
    quayside.world.await(keys.tables().ledger().erase(KeyIds.of(gone), "before", "officer"));
    quayside.awaitErasure(erased.text(), ErasureState.ERASED);

    quayside.append(
        0,
        Stream.of(erased, expired).map(id -> Orders.event(0, order.formatted(id.text()))).toList());

    assertThat(quayside.read("app", 0, 1))
        .map(event -> event.valueText().contains("\"N\""))
        .containsExactly(false, true);
  }

  /** As if the cluster had only now switched to this release. */
  static void inherit(Quayside quayside) {
    quayside.world.runFor(Duration.ofSeconds(3));
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(tx -> tx.delete(MisplacedValues.TABLE, "inheritance-noted")));
    quayside.world.runFor(Duration.ofSeconds(5));
  }

  private static List<Event> sealedAsTheBuyers(
      Quayside quayside, PersonHasher hasher, Event event) {
    Keys keys = quayside.keys.get(new NodeId(1));
    var people = new KeyBatch();
    var plan = new SealPlan();
    var sealed = new EventBatch();
    plan.scan(
        new StreamRules(Policy.parse(BUYERS), hasher, keys.hasher().quarantine("", 0)),
        EventBatch.of(List.of(event)),
        Form.PRODUCED,
        people);
    quayside.world.await(keys.resolve(people, Keys.Need.CREATE, Keys.Urgency.LIVE));
    plan.seal(new SplittableRandom(1), sealed);
    return sealed.events();
  }

  static Event sealedWithNothingHidden(Event event) {
    return sealedBy("entities: {order: {clear: [key, $]}}", event);
  }

  private static Event sealedBy(String policy, Event event) {
    var hasher = new PersonHasher(new byte[16]);
    var rules = new StreamRules(Policy.parse(policy), hasher, hasher.quarantine("", 0));
    var plan = new SealPlan();
    var sealed = new EventBatch();
    plan.scan(rules, EventBatch.of(List.of(event)), Form.PRODUCED, new KeyBatch());
    plan.seal(new SplittableRandom(1), sealed);
    return sealed.event(0);
  }

  static void assertReplicasServeTheSame(Quayside quayside) {
    var pages = new ArrayList<List<Event>>();
    for (int node : Quayside.LOG_NODES) {
      var page = new EventPage();
      quayside.world.await(
          quayside
              .partitions(node)
              .hosted()
              .getFirst()
              .readInto(page, new View(0, true, true), 0, 2, 1 << 20));
      pages.add(page.events().events());
    }
    assertThat(pages).containsOnly(pages.getFirst());
  }

  @Test
  void aReplicaThatWasSentScrubbedPlaintextServesWhatTheOthersDo() {
    var quayside = new Quayside(120, 1).readers(BUYERS);
    quayside.machine(3).kill();
    quayside.append(0, Collections.nCopies(2, delivered(1, 2)));
    quayside.erase(ErasureState.KEY_DESTROYED, "1");
    quayside.cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(10));

    quayside.amend(COURIERS).world.runFor(Duration.ofSeconds(1));

    assertReplicasServeTheSame(quayside);
  }

  @Test
  void soDoesOneThatWasSentItByANodeWhichHasNotReachedTheController() {
    assertReplicasServeTheSame(amendedAfterCatchingUpFromACutOffNode(false));
  }

  @Test
  void evenIfThePersonWasErasedBeforeTheStreamHeldAnyPlaintext() {
    assertReplicasServeTheSame(amendedAfterCatchingUpFromACutOffNode(true));
  }

  private static Quayside amendedAfterCatchingUpFromACutOffNode(boolean erasedLongBefore) {
    var contents = StreamInfo.Contents.NO_PERSONAL_DATA;
    var quayside = new Quayside(128, new Streams.NewStream(STREAM, 1, contents, null, 0, 0));
    if (erasedLongBefore) {
      quayside.erase(ErasureState.ERASED, "1");
    }
    quayside.call(
        StreamRoutes.CLASSIFY,
        new StreamRoutes.Classification(STREAM, StreamInfo.Contents.PLAINTEXT));
    quayside.readers(BUYERS).machine(3).kill();
    quayside.append(0, Collections.nCopies(2, delivered(1, 2)));
    quayside.erase(ErasureState.KEY_DESTROYED, "1");
    var network = quayside.world.network();
    network.intercept((_, _, method, _) -> method.startsWith("metadata.") ? null : Duration.ZERO);
    quayside.machine(1).kill();
    quayside.machine(2).kill();
    quayside.cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(15));
    network.intercept((_, _, _, _) -> Duration.ZERO);
    quayside.world.runFor(Duration.ofSeconds(10));
    quayside.amend(COURIERS).world.runFor(Duration.ofSeconds(1));
    return quayside;
  }

  @Test
  void aRecordWithNoValueThatTheFirstReleaseSealedHasItsHeadersType() {
    String rules = "entities:\n  order: {clear: [key, \"header:t\"]}\n";
    var quayside =
        new Quayside(
            125,
            new Streams.NewStream(
                STREAM,
                1,
                StreamInfo.Contents.SEALED,
                "type: header:t\n" + rules + "  refund: {clear: [key]}",
                0,
                0));
    quayside.load(
        0, 0, 1, List.of(sealedBy(rules, Event.of(0, "k", null).withHeader("t", "order"))), true);
    quayside.append(0, List.of(Event.of(0, "k", null).withHeader("t", "refund")));

    for (Reads reads : List.of(Reads.OPEN, Reads.SEALED)) {
      for (String type : List.of("order", "refund")) {
        quayside.call(
            ConsumerRoutes.SET,
            new ConsumerRoutes.Declaration(reads + type, STREAM, reads, List.of(type), null));
      }
      assertThat(quayside.read(reads + "order", 0, 0)).map(Event::offset).containsExactly(0L);
      assertThat(quayside.read(reads + "refund", 0, 0)).map(Event::offset).containsExactly(1L);
    }
  }

  @Test
  void erasuresWaitForTheSearchOfWhatAnEarlierReleaseSealed() {
    var quayside =
        new Quayside(
            126, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, COURIERS, 0, 0));
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals("migration.misplaced") ? null : Duration.ZERO);
    quayside.load(0, 0, 1, List.of(sealedWithNothingHidden(delivered(3, 4))), true);
    inherit(quayside);

    quayside.erase(ErasureState.KEY_DESTROYED, "4");
    quayside.world.runFor(Duration.ofSeconds(5));

    assertThat(quayside.erasure("4").state()).isEqualTo(ErasureState.KEY_DESTROYED);
  }
}
