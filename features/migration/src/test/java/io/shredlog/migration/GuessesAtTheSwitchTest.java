package io.shredlog.migration;

import static io.shredlog.migration.RemainsTest.sealed;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Switches;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Undeclared values among several people, in a cluster that is upgraded from 0.5.0 in mid-work. */
class GuessesAtTheSwitchTest {
  private static final String RIDES =
      "{version: 2, entities: {e: {people: [{id: $.buyer, owns: [$.name]}, {id: $.courier_id}]}}}";
  private static final String WITH_NOTES = RIDES.replace("$.name", "$.name, $.note");
  private static final List<Event> HISTORY = List.of(ride("bob"), ride("cy"));

  @Test
  void aLeaderThatHasNotHeardOfTheSwitchSearchesByItsRules() {
    var quayside = beforeTheSwitch(sealed(160, RIDES));
    quayside.append(0, HISTORY);
    int leader = quayside.leader(0);
    quayside.staleImages.put(
        new NodeId(leader), quayside.cluster.context(leader).metadata().image());

    switchNow(quayside);

    quayside.awaitAlarm("erasure-held-by-amendment");
  }

  @Test
  void aRangeWhoseAuditIsUnderWayIsSearched() {
    var quayside = sealedButUnaudited(161);
    quayside.world.runFor(Duration.ofSeconds(2));
    Quayside.LOG_NODES.forEach(id -> quayside.slowBackfill(id, Duration.ZERO));

    switchNow(quayside);

    quayside.awaitAlarm("erasure-held-by-amendment");
    quayside.amend(WITH_NOTES);
    assertEndsWithOnlyCyErased(quayside);
  }

  @Test
  void aRangeThatIsAuditedAfterTheSwitchNeedsOnlyTheAmendment() {
    var quayside = migrating(162);
    Quayside.LOG_NODES.forEach(quayside::slowBackfill);
    quayside.beginBackfill(0).world.runFor(Duration.ofSeconds(4));

    switchNow(quayside);

    var blocked = quayside.awaitStatus(status -> status.mismatches() > 0);
    assertThat(blocked.waitingFor().getFirst()).contains("upgrade", "shredlog policy apply");
    Quayside.LOG_NODES.forEach(id -> quayside.slowBackfill(id, Duration.ZERO));
    quayside.amend(WITH_NOTES);
    assertEndsWithOnlyCyErased(quayside);
  }

  @Test
  void whatAScrubLeftOfAGuessHoldsNoBackfillUp() {
    var quayside = migrating(163);
    quayside.erase(ErasureState.ERASED, "cy");

    switchNow(quayside);

    quayside.amend(WITH_NOTES).beginBackfill(0);
    assertEndsWithOnlyCyErased(quayside);
  }

  @Test
  void norDoesAnErasedGuessHoldUpASecondMigration() {
    var quayside = beforeTheSwitch(sealed(164, RIDES));
    quayside.append(0, HISTORY);
    quayside.erase(ErasureState.ERASED, "cy");

    switchNow(quayside);

    quayside.declare("app", Reads.OPEN).readers(WITH_NOTES).writers().beginBackfill(0);
    assertEndsWithOnlyCyErased(quayside);
  }

  @Test
  void norErasuresOnceTheFieldIsDeclared() {
    var quayside = beforeTheSwitch(sealed(165, RIDES));
    quayside.append(0, HISTORY);
    quayside.erase(ErasureState.ERASED, "cy");

    switchNow(quayside);

    quayside.awaitAlarm("erasure-held-by-amendment");
    quayside.amend(WITH_NOTES).erase(ErasureState.ERASED, "bob");
  }

  @Test
  void anErasureAfterTheSwitchReachesUndeclaredHistory() {
    var quayside = migrating(166);
    switchNow(quayside);
    quayside.erase(ErasureState.KEY_DESTROYED, "cy");
    quayside.awaitAlarm("erasure-held-by-finding");
    assertThat(quayside.erasure("cy").state()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.amend(WITH_NOTES).beginBackfill(0);
    assertEndsWithOnlyCyErased(quayside);
  }

  private static Event ride(String buyer) {
    return Event.of(
        0,
        null,
        "{\"buyer\":\"%s\",\"name\":\"Name of %1$s\",\"note\":\"Note of %1$s\"}".formatted(buyer));
  }

  private static Quayside migrating(long seed) {
    var quayside = beforeTheSwitch(new Quayside(seed, 1));
    quayside.append(0, HISTORY);
    return quayside.declare("app", Reads.OPEN).readers(RIDES).writers();
  }

  private static Quayside sealedButUnaudited(long seed) {
    var quayside = migrating(seed);
    Quayside.LOG_NODES.forEach(id -> quayside.slowBackfill(id, Duration.ofSeconds(10)));
    quayside.beginBackfill(0).awaitStatus(status -> status.eventsSealed() > 0);
    assertThat(quayside.status().eventsVerified()).isZero();
    return quayside;
  }

  private static void assertEndsWithOnlyCyErased(Quayside quayside) {
    quayside.await(Step.BACKFILL);
    quayside.cutover().retire();
    quayside.erase(ErasureState.ERASED, "cy");
    List<Event> read = quayside.read("app", 0, 0);
    assertThat(read).hasSize(2);
    assertThat(read.getFirst().valueText()).isEqualTo(ride("bob").valueText());
    assertThat(read.getLast().valueText()).doesNotContain("cy");
    assertThat(quayside.disksShowing("Note of cy")).isEmpty();
  }

  private static Quayside beforeTheSwitch(Quayside quayside) {
    quayside.world.runFor(Duration.ofSeconds(3));
    quayside.world.await(quayside.anyNode().metadata().update(Switches::holdBack));
    quayside.sealsAsV05 = _ -> true;
    quayside.world.runFor(Duration.ofSeconds(1));
    return quayside;
  }

  private static void switchNow(Quayside quayside) {
    quayside.sealsAsV05 = quayside.staleImages::containsKey;
    quayside.forget(MisplacedValues.TABLE.name(), "fourth-search-ordered");
    quayside.world.await(quayside.anyNode().metadata().update(Switches::complete));
    quayside.world.runFor(Duration.ofSeconds(1));
  }
}
