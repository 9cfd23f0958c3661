package io.shredlog.migration;

import static io.shredlog.migration.HoldsTest.hold;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Method;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.holds.DeletionCheck;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.raft.GroupId;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose an event is goes by the present policy, whatever key it is stored under. */
class AmendedHoldsTest {
  private static final String FIRST = "version: 2\nunattributed: quarantine\n" + Orders.POLICY;
  private static final String CALLS =
      "  call: {clear: [key, $.type, $.user], people: [{id: $.user, owns: [$.name]}]}\n";
  private static final StreamRoutes.Deletion OVERRIDING = new StreamRoutes.Deletion(STREAM, true);

  @Test
  void noOverrideTakesAQuarantinedEventThatAnAmendmentGivesToSomeoneHeld() {
    Quayside quayside = amendedAfterACall(1, CALLS);
    hold(quayside, 5, "CASE-5");

    assertThat(quayside.refusal(StreamRoutes.DELETE, OVERRIDING)).contains("legal hold CASE-5.");
    assertThat(quayside.refusal(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 3, true)))
        .contains("legal hold CASE-5.");
    assertThatThrownBy(() -> checkDestruction(quayside))
        .hasMessageContainingAll("offset 1 ", "CASE-5");

    quayside.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, 1000L, null, null, true));
    quayside.eventually("all has expired", Duration.ofMinutes(2), () -> start(quayside) > 0);
    quayside.world.runFor(Duration.ofSeconds(25));
    assertThat(quayside.read("app", 0, start(quayside)).stream().map(Event::offset))
        .containsExactly(1L);
  }

  @Test
  void norDoesOneWhileTheEventCannotBeOpened() {
    Quayside quayside = amendedAfterACall(7, CALLS);
    hold(quayside, 5, "CASE-5");
    quayside.keysAreAway = true;

    assertThat(quayside.refusal(StreamRoutes.DELETE, OVERRIDING)).contains("still being searched");
    assertThatThrownBy(() -> checkDestruction(quayside))
        .hasMessageContaining("still being searched");

    quayside.keysAreAway = false;
    assertThat(quayside.refusal(StreamRoutes.DELETE, OVERRIDING)).contains("legal hold CASE-5.");
  }

  @Test
  void itStillTakesThoseOfPeopleWhoAreNotHeld() {
    Quayside quayside = amendedAfterACall(2, CALLS);
    hold(quayside, 999, "CASE-999");

    assertThat(quayside.refusal(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null)))
        .contains("`shredlog stream delete " + STREAM + "` with --override-holds");
    assertThat(quayside.refusal(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 3, null)))
        .contains("`shredlog stream trim " + STREAM + "` with --override-holds");
    quayside.call(StreamRoutes.DELETE, OVERRIDING);

    assertThat(quayside.anyNode().metadata().image().get(StreamInfo.TABLE, STREAM)).isNull();
  }

  @Test
  void aLaterPolicyFindsSomeoneHeldInWhatWasSealedAsAnothers() {
    var quayside =
        new Quayside(
            3, new Streams.NewStream(STREAM, 1, Contents.SEALED, AmendmentTest.BUYERS, 0, 0));
    quayside.append(0, List.of(AmendmentTest.delivered(1, 2)));
    quayside.readers(AmendmentTest.COURIERS);
    hold(quayside, 2, "CASE-2");

    assertThat(quayside.refusal(StreamRoutes.DELETE, OVERRIDING)).contains("legal hold CASE-2.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CALLS,
        "  call: {clear: [key, $]}\n",
        "  call: {clear: [key, $.type], people: [{id: $.absent, owns: [$.name, $.user]}]}\n"
      })
  void theKeyStaysUntilWhatAnAmendmentAttributesOrClearsIsSealedAfresh(String amendment) {
    Quayside quayside = amendedAfterACall(4, amendment);

    assertThatThrownBy(() -> checkDestruction(quayside))
        .hasMessageContainingAll("offset 1 ", "--again");

    quayside.readers(FIRST + amendment).writers().backfill().cutover().retire();
    checkDestruction(quayside);
  }

  @Test
  void orIsAssigned() {
    Quayside quayside = amendedAfterACall(5, CALLS);
    assertThatThrownBy(() -> checkDestruction(quayside)).hasMessageContaining("offset 1 ");

    quayside.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("5")));

    checkDestruction(quayside);
  }

  @Test
  void anAmendmentThatSaysNothingOfThemKeepsNoKey() {
    Quayside quayside = amendedAfterACall(6, CALLS.replace("call", "visit"));
    String torn = "{\"type\":\"order\",\"buyer\":{\"id\":%d},\"note\":1,\"sel";
    quayside.append(
        0, List.of(Orders.event(3, torn.formatted(7)), Orders.event(4, torn.formatted(8))));
    quayside.amend(FIRST + CALLS.replace("call", "visit") + CALLS.replace("call", "stay"));
    quayside.erase(ErasureState.KEY_DESTROYED, "7");

    checkDestruction(quayside);

    assertThat(Quarantines.listed(quayside.anyNode().metadata().image())).hasSize(1);
  }

  @Test
  void aNodeOfTheReleaseBeforeIsNotToldThatASearchWhichStoppedEarlyFoundNobodyHeld() {
    record Stretch(GroupId group, long before, KeyIds under) {}
    record Found(boolean finished, List<String> refs) {}
    Quayside quayside = amendedAfterACall(8, CALLS);
    String filler = "junk".repeat(50_000);
    for (int offset = 3; offset < 10; offset++) {
      quayside.append(0, List.of(Orders.event(offset, filler)));
    }
    quayside.append(0, List.of(Orders.event(10, "{\"type\":\"order\",\"buyer\":{\"id\":9},\"sel")));
    hold(quayside, 9, "CASE-9");
    var rows = quayside.world.await(quayside.anyNode().metadata().latest());
    GroupId group = StreamInfo.require(rows, STREAM).groups().getFirst();
    var keys = KeyIds.of(Quarantines.listed(rows).stream().map(Quarantines::keyOf).toList());
    var search = Method.of("log.find-held", Method.Lane.BULK, Stretch.class, Found.class);
    var asked = new Stretch(group, Long.MAX_VALUE, keys);
    Duration limit = Duration.ofSeconds(15);

    Found found =
        quayside.world.await(quayside.anyNode().leaders().call(group, search, asked, limit, limit));

    assertThat(found).isNotEqualTo(new Found(true, List.of()));
  }

  /** An order, a call by person 5 that is quarantined, and junk. */
  private static Quayside amendedAfterACall(long seed, String amendment) {
    var quayside =
        new Quayside(seed, new Streams.NewStream(STREAM, 1, Contents.SEALED, FIRST, 0, 0));
    String call = "{\"type\":\"call\",\"user\":5,\"name\":\"%s\"}".formatted(Orders.secretOf(5));
    quayside.append(
        0, List.of(Orders.order(0, 7, 8), Orders.event(1, call), Orders.event(2, "junk")));
    return quayside.amend(FIRST + amendment);
  }

  private static long start(Quayside quayside) {
    var first = new PartitionId(STREAM, 0);
    return quayside.partitions(quayside.leader(0)).find(first).orElseThrow().state().startOffset();
  }

  private static void checkDestruction(Quayside quayside) {
    var rows = quayside.world.await(quayside.anyNode().metadata().latest());
    var keys = KeyIds.of(Quarantines.listed(rows).stream().map(Quarantines::keyOf).toList());
    var check = new DeletionCheck(quayside.anyNode(), new LegalHolds(quayside.anyNode()));
    quayside.world.await(check.checkUnder(StreamInfo.require(rows, STREAM), keys));
  }
}
