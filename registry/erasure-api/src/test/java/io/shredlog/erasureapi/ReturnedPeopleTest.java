package io.shredlog.erasureapi;

import static io.shredlog.erasureapi.SimRegistry.ANY_CASE;
import static io.shredlog.erasureapi.SimRegistry.FOR;
import static io.shredlog.erasureapi.SimRegistry.LATER;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static io.shredlog.keeper.ErasureState.HELD;
import static io.shredlog.keeper.ErasureState.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.erasureapi.ErasureRoutes.Life;
import io.shredlog.erasureapi.ErasureRoutes.Person;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** People who were readmitted, often in another spelling than the one that was erased. */
class ReturnedPeopleTest {
  private static final String BACK = LATER + ANY_CASE + "ada";

  private final PurposeDesk desk = new PurposeDesk(1);
  private final SimRegistry registry = desk.registry;

  private void returnInAnotherSpelling(String... keys) {
    desk.erase("T-1", "ada");
    desk.readmit("Ada");
    registry.enrol(keys);
  }

  @Test
  void herNextErasureCountsHerAndHasOneReceipt() {
    returnInAnotherSpelling(BACK);

    long position = desk.erase("T-2", "ada").position();

    assertThat(registry.living()).isEmpty();
    assertThat(desk.erase("T-2", "ada").position()).isEqualTo(position);
    assertThat(desk.receipts("T-2")).extracting(Receipt.Statement::people).containsExactly(1L);
  }

  @Test
  void sheCanBeHeld() {
    returnInAnotherSpelling(BACK);

    assertThat(desk.hold("ada")).isEqualTo(new ErasureRoutes.HoldsChanged(1, 0, 0, List.of()));
    desk.hold("bo");
    assertThat(
            registry.call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(null))[0].people())
        .isEqualTo(2);
    assertThat(desk.erase("T-2", "ada").state()).isEqualTo(HELD);
    assertThat(registry.living()).containsExactly(BACK);

    desk.release("ada");
    assertThat(registry.living()).isEmpty();
    assertThat(desk.receipts("T-2")).extracting(Receipt.Statement::people).containsExactly(1L);
  }

  @Test
  void noOtherSpellingIsReadmittedWhileSheIsHeld() {
    desk.erase("T-1", "Ada");
    desk.hold("ada");
    desk.hold("ADA");

    desk.release("ada");
    assertThatThrownBy(() -> desk.readmit("Ada")).hasMessageContaining("under a legal hold");
    assertThat(desk.show("Ada").state()).isEqualTo(ERASED);

    desk.release("ADA");
    assertThat(registry.call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(null)))
        .isEmpty();
    desk.readmit("Ada");
    registry.enrol(BACK);
    desk.erase("T-2", "Ada");
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void aRepeatCountsHerOnceHoweverManyLivesSheHasHad() {
    desk.erase("T-0", "17", "Ada", "18");
    for (int life = 1; life <= 2; life++) {
      desk.readmit("17", "Ada");
      desk.erase("T-" + life, "17", "Ada");
      desk.erase("AGAIN", "17", "Ada", "18");

      assertThat(desk.receipts("AGAIN")).extracting(Receipt.Statement::people).containsExactly(3L);
    }
  }

  @Test
  void soDoesAPurposesErasureThatTakesAnEarlierLifesAndASharedOnes() {
    registry.enrol("ada" + FOR + "tax");
    desk.erase("T-1", "ada");
    desk.readmit("ada");
    desk.erase("T-2", "ada");
    desk.readmit("Ada");

    desk.ask("T-3", "tax", true, null, "ada");

    assertThat(desk.receipts("T-3")).extracting(Receipt.Statement::people).containsExactly(1L);
  }

  @Test
  void soDoesTheListOfHolds() {
    registry.enrol("17" + FOR + "tax");
    desk.erase("T-1", "17");
    desk.readmit("17");

    desk.hold("17");

    assertThat(registry.call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(null)))
        .extracting(ErasureRoutes.HoldRow::people)
        .containsExactly(1);
  }

  @Test
  void herReleaseDoesNotSayThatSheIsBeingErased() {
    returnInAnotherSpelling(BACK);
    desk.hold("ada");

    assertThat(
            registry.call(
                ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("ada"), null)))
        .isEqualTo(new ErasureRoutes.HoldsChanged(0, 0, 1, List.of()));
  }

  @Test
  void whatAnotherSpellingHasKeptCanBeHeld() {
    String invoices = ANY_CASE + "ada" + FOR + "tax";
    desk.set("tax", "1d");
    registry.enrol(invoices);
    desk.erase("T-1", "Ada");
    desk.erase("T-2", "ada");

    assertThat(desk.hold("ada").inPart()).isOne();
    desk.pass(2);
    assertThat(registry.living()).containsExactly(invoices);

    desk.release("ada");
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void herDateDoesNotWaitForTheHoldOfTheNextOnHerList() {
    desk.set("tax", "1d");
    returnInAnotherSpelling(BACK + FOR + "tax", ANY_CASE + "bo" + FOR + "tax");
    desk.erase("T-2", "ada", "bo");
    desk.hold("bo");

    desk.pass(2);

    assertThat(registry.living()).containsExactly(ANY_CASE + "bo" + FOR + "tax");
    assertThat(desk.show("ada").state()).isEqualTo(ERASED);
  }

  @Test
  void everySpellingIsShownWithTheLivesThatItShares() {
    long first = desk.erase("T-1", "ada").position();
    desk.readmit("Ada");
    desk.ask("T-2", "ads", false, null, "ada");

    Person erased = desk.show("ada");
    assertThat(erased.pastLives()).containsExactly(first);
    assertThat(erased.lives()).extracting(Life::state).containsExactly(ERASED, NONE);
    assertThat(erased.lives()).extracting(Life::ids).containsExactly(null, "ignore-case");
    assertThat(erased.purposes()).isEqualTo(Map.of("ads", ERASED));
    assertThat(desk.show("Ada").lives()).extracting(Life::ids).containsExactly("ignore-case", null);
  }

  @Test
  void aHeldErasureHasNoPositionOfAnEarlierLife() {
    desk.erase("T-1", "1");
    desk.readmit("1");
    desk.hold("1");
    desk.erase("T-2", "1");

    assertThat(desk.show("1").position()).isZero();
    assertThat(desk.show("1").lives()).extracting(Life::state).containsExactly(ERASED, HELD);
  }

  @Test
  void eachLifeHasItsOwnStateDatesAndPurposes() {
    registry.enrol("40" + FOR + "tax");
    long ads = desk.ask("T-0", "ads", false, null, "41").position();
    desk.erase("T-1", "40", "41");
    desk.readmit("40", "41");
    registry.enrol(LATER + "40" + FOR + "tax");

    desk.ask("T-2", null, false, "2040-01-01T00:00:00Z", "40");

    assertThat(desk.show("40").lives())
        .map(life -> PurposeDesk.days(life.kept()))
        .containsExactly(List.of("tax 2037-01-15"), List.of("tax 2040-01-01"));
    Life earlier = desk.show("41").lives().getFirst();
    assertThat(earlier.state()).isEqualTo(ERASED);
    assertThat(earlier.kept()).isNull();
    assertThat(earlier.purposePositions()).contains(ads);
  }

  @Test
  void theLeadersFastClockDoesNotProlongAnEndedLife() {
    registry.world.runFor(Duration.ofSeconds(6));
    registry.cluster.machine(registry.leader()).jumpWallClock(Duration.ofMinutes(4));
    desk.erase("T-1", "17");
    registry.world.runFor(Duration.ofSeconds(2));
    long signedUp = registry.cluster.context(1).env().clock().epochMillis();
    registry.world.runFor(Duration.ofSeconds(8));

    desk.readmit("17");

    KeyId ending = List.copyOf(registry.holder(1).erasureEntries).getLast();
    assertThat(ending.lo() >> 1).isBetween(signedUp - 5000, signedUp - 1);
  }

  @Test
  void aTablesLaterLifeNeverEndsBeforeItsEarlierOne() {
    String policy =
        "entities: {row: {people: [{id: key, purpose: tax, owns: [key, value]}]}, no_value: {people: [{id: key, purpose: tax, owns: [key]}]}}";
    var table =
        new StreamInfo(
            "accounts",
            "a",
            1,
            StreamInfo.Contents.SEALED,
            policy,
            policy,
            1,
            1,
            0,
            0,
            false,
            Map.of("cleanup.policy", "compact"),
            List.of());
    registry.world.await(registry.cluster.context(1).metadata().update(table::saveIn));
    registry.enrol("17" + FOR + "tax", "18" + FOR + "tax", "19" + FOR + "tax");
    desk.erase("T-1", "17", "18", "19");
    desk.readmit("17", "18", "19");
    registry.enrol(LATER + "17" + FOR + "tax", LATER + "19" + FOR + "tax");

    assertThatThrownBy(() -> desk.ask("T-2", null, false, "2030-01-01", "17"))
        .hasMessageContaining("'accounts' would come back");
    for (String shorter : List.of("0", "1y")) {
      desk.set("tax", shorter);
      assertThatThrownBy(() -> desk.erase("T-2", "20", "17")).hasMessageStartingWith("Id number 2");
    }

    assertThatThrownBy(() -> desk.erase("T-2", "18"))
        .as("she may write her first row while the request waits")
        .hasMessageContaining("would come back");
    assertThat(desk.ask("T-2", null, false, "2037-01-16", "18").state()).isEqualTo(ERASED_IN_PART);
    assertThat(desk.ask("T-3", null, false, "2037-01-16", "17").state()).isEqualTo(ERASED_IN_PART);
    desk.ask("T-4", "tax", true, null, "19");
    assertThat(desk.erase("T-5", "19").state()).isEqualTo(ERASED);
  }
}
