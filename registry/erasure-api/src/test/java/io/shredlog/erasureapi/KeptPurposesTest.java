package io.shredlog.erasureapi;

import static io.shredlog.erasureapi.SimRegistry.FOR;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static io.shredlog.keeper.ErasureState.HELD;
import static io.shredlog.keeper.ErasureState.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.PurposeHandler.Row;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the ledger keeps of the erased, for how long, and what is said of it. */
class KeptPurposesTest {
  private final SimRegistry registry = new SimRegistry(1);

  @BeforeEach
  void setPurposes() {
    registry.call(PurposeHandler.SET, new Row("tax", "10y", "VAT Act"));
    registry.call(PurposeHandler.SET, new Row("ads", null, null));
    for (String name : List.of("ada", "ben")) {
      registry.enrol(name, name + FOR + "tax", name + FOR + "ads");
    }
    registry.enrol("cy");
  }

  @Test
  void aKeptPurposeGoesOnItsDateAndOnlyThenIsAnythingErased() {
    var accepted = registry.erase(ERASED, "ada");
    assertThat(accepted.state()).isEqualTo(ERASED_IN_PART);
    assertThat(accepted.kept())
        .singleElement()
        .satisfies(
            kept -> {
              assertThat(kept.words()).matches("tax until 2037-01-15T.* \\(VAT Act\\)");
            });
    assertThat(livingOf("ada")).containsExactly("ada for tax");
    assertEverythingSays(ERASED_IN_PART, accepted.position());
    Receipt.Statement first = receipt("T-1");
    assertThat(first.kept()).isEqualTo(accepted.kept());
    assertThat(first.erasedAt()).isNull();
    assertThat(first.version()).isEqualTo(6);

    registry.call(PurposeHandler.SET, new Row("tax", "1s", null));
    pass(Duration.ofDays(3652));
    assertThat(livingOf("ada")).containsExactly("ada for tax");
    pass(Duration.ofDays(1));
    assertThat(registry.openedBy(registry.thief())).noneMatch(name -> name.startsWith("ada"));
    assertEverythingSays(ERASED, accepted.position());
    Receipt.Statement last = receipt("T-1");
    assertThat(last.kept()).isNull();
    assertThat(last.erasedAt())
        .startsWith("2037")
        .isEqualTo(last.keptEarlier().getFirst().erasedAt());
    assertThat(last.keysDestroyed()).isEqualTo(3);
    assertThat(livingOf("ben")).hasSize(3);
  }

  @Test
  void someoneWithNothingToKeepIsErasedButNotOnBehalfOfTheirList() {
    registry.erase(ERASED, "ada");
    var both = registry.erase(ERASED, "ada", "cy");
    assertThat(both.state()).isEqualTo(ERASED_IN_PART);
    assertThat(waitFor(both.position())).isEqualTo(ERASED_IN_PART);
    assertThat(registry.stateOf("cy")).isEqualTo(ERASED);
    assertThat(registry.erase(ERASED, "cy").state()).isEqualTo(ERASED);
  }

  @Test
  void norIsAnythingShownAsKeptOfThemMeanwhile() {
    registry.cluster.machine(3).kill();
    registry.erase(ErasureState.ACCEPTED, "ada", "cy");

    var cy = registry.show("cy").people().getFirst();
    assertThat(cy.state()).isEqualTo(ErasureState.ACCEPTED);
    assertThat(cy.kept()).isNull();
  }

  @Test
  void aSpellingIsNotErasedWhileItSharesWhatIsKeptOfAnother() {
    registry.enrol(SimRegistry.ANY_CASE + "dee" + FOR + "tax");
    assertThat(registry.erase(ERASED, "Dee").state()).isEqualTo(ERASED_IN_PART);
    registry.call(PurposeHandler.SET, new Row("tax", "0", null));
    assertThat(erase("dee", null, false, null).state()).isEqualTo(ERASED_IN_PART);
    assertThat(receipt("T-2").erasedAt()).isNull();
  }

  @Test
  void noMinorityOfClocksBringsADateForward() {
    var leader = registry.cluster.machine(registry.leader());
    leader.jumpWallClock(Duration.ofDays(-5000));
    registry.erase(ERASED, "ada");
    leader.jumpWallClock(Duration.ofDays(5000));
    for (List<Integer> wrong : List.of(List.of(registry.leader()), List.of(1, 2, 3))) {
      wrong.forEach(id -> registry.cluster.machine(id).jumpWallClock(Duration.ofDays(5000)));
      registry.world.runFor(Duration.ofSeconds(15));
      wrong.forEach(id -> registry.cluster.machine(id).jumpWallClock(Duration.ofDays(-5000)));
    }
    assertThat(livingOf("ada")).containsExactly("ada for tax");
  }

  @Test
  void norDoesTheLeadersHoldOneBackOrDateAReceipt() {
    registry.world.runFor(Duration.ofSeconds(6));
    registry.cluster.machine(registry.leader()).jumpWallClock(Duration.ofDays(-40));
    Instant now = Instant.ofEpochMilli(registry.cluster.context(1).env().clock().epochMillis());

    erase("ada", null, false, now.plusSeconds(20).toString());
    registry.world.runFor(Duration.ofSeconds(40));

    assertThat(livingOf("ada")).isEmpty();
    Receipt.Statement receipt = receipt("T-2");
    assertThat(Stream.of(receipt.acceptedAt(), receipt.keyDestroyedAt(), receipt.erasedAt()))
        .allSatisfy(
            at ->
                assertThat(Instant.parse(at)).isBetween(now.minusSeconds(1), now.plusSeconds(60)));
  }

  @Test
  void theLastReadingsOfSilentNodesBringNoDateForward() {
    registry.world.runFor(Duration.ofSeconds(15));
    List<Integer> silent = List.of(2, 3, 101);
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                method.equals("clock.now") && silent.contains(to.value()) ? null : Duration.ZERO);
    pass(Duration.ofDays(365));

    assertThat(registry.erase(ERASED, "ada").kept().getFirst().words())
        .startsWith("tax until 2038-01-15");
  }

  @ParameterizedTest
  @ValueSource(ints = {102, 104})
  void aNodeThatDoubtsTheTimeAndHearsNoMajorityDatesNothingThatIsKept(int lastSilent) {
    registry.world.runFor(Duration.ofSeconds(15));
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                method.equals("clock.now") && to.value() <= lastSilent ? null : Duration.ZERO);
    pass(Duration.ofDays(365));

    assertThatThrownBy(() -> registry.erase(ERASED, "ada"))
        .hasMessageContaining(AgreedTime.UNKNOWN);
    assertThat(registry.stateOf("ada")).isEqualTo(NONE);

    registry.world.network().heal();
    assertThat(registry.erase(ERASED, "ada").kept().getFirst().words())
        .startsWith("tax until 2038-01-15");
  }

  @Test
  void onePurposeGoesAloneAndAKeptOneOnlyOnTheRecord() {
    assertThat(erase("ada", "ads", false, null).state()).isEqualTo(ERASED);
    assertThat(receipt("T-2").purpose()).isEqualTo("ads");
    assertThat(receipt("T-2").people()).isEqualTo(1);
    assertThat(registry.stateOf("ada")).isEqualTo(NONE);
    assertThat(registry.show("ada").people().getFirst().purposes())
        .isEqualTo(Map.of("ads", ERASED));
    assertThat(livingOf("ada")).containsExactly("ada", "ada for tax");

    registry.erase(ERASED, "ada");
    registry.call(PurposeHandler.SET, new Row("tax", "0", null));
    assertThatThrownBy(() -> erase("ada", "tax", false, null))
        .hasMessageContaining("--override-keep");
    erase("ada", "tax", true, null);
    assertThat(receipt("T-2").keepOverridden()).isTrue();
    assertThat(receipt("T-1").erasedAt()).isNotNull();
    assertThat(registry.stateOf("ada")).isEqualTo(ERASED);
    assertThat(livingOf("ada")).isEmpty();
  }

  @Test
  void aHoldKeepsEveryPurposeEvenPastItsDate() {
    hold("ada");
    assertThat(erase("ada", "ads", false, null).state()).isEqualTo(HELD);
    assertThat(registry.stateOf("ada")).isEqualTo(NONE);
    registry.erase(ERASED, "ada", "ben");
    assertThat(hold("ben")).isEqualTo(new ErasureRoutes.HoldsChanged(1, 0, 0, List.of(), 1));
    registry.call(PurposeHandler.SET, new Row("later", null, null));
    registry.enrol("ada" + FOR + "later");
    pass(Duration.ofDays(4000));
    assertThat(livingOf("ada")).hasSize(4);
    assertThat(livingOf("ben")).containsExactly("ben for tax");
    assertThat(registry.erase(ERASED, "ben").state()).isEqualTo(ERASED_IN_PART);

    registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("ada", "ben"), null));
    pass(Duration.ZERO);
    assertThat(registry.living()).containsExactly("cy");
    assertThat(registry.show("ada", "ben").people()).allMatch(one -> one.state() == ERASED);
  }

  @Test
  void aLongListEndsOnTheDateThatItWasGiven() {
    List<String> names = SimRegistry.names(0, 12_000);
    registry.enrol(names.stream().map(name -> name + FOR + "tax").toList(), 1);
    var accepted =
        registry.call(
            ErasureRoutes.ERASE,
            new ErasureRoutes.Erase(names, "T-2", ERASED, true, null, null, null, "2027-01-20"));
    assertThat(accepted.kept().getFirst().until()).isEqualTo("2027-01-21T00:00:00Z");
    pass(Duration.ofDays(6));
    assertThat(receipt("T-2").keysDestroyed()).isEqualTo(names.size());
    assertThat(livingOf("p")).isEmpty();
  }

  @Test
  void badInputChangesNothing() {
    assertThatThrownBy(() -> erase("ada", "taxes", false, null)).hasMessageContaining("not set");
    assertThatThrownBy(() -> erase("ada", null, true, null))
        .hasMessageContaining("needs --purpose");
    assertThatThrownBy(() -> erase("ada", null, false, "2020-01-01"))
        .hasMessageContaining("has passed");
    assertThatThrownBy(() -> erase("ada", null, false, "31.12.2037"))
        .hasMessageContaining("2037-12-31");
    for (String time : List.of("10", "-1d", "101y", "9999999999d", "")) {
      assertThatThrownBy(() -> registry.call(PurposeHandler.SET, new Row("tax", time, null)))
          .isInstanceOf(Refusal.class);
    }
    assertThat(registry.call(PurposeHandler.SET, new Row("tax", null, null)))
        .isEqualTo(new Row("tax", "10y", "VAT Act"));
    assertThat(livingOf("ada")).hasSize(3);
  }

  private void assertEverythingSays(ErasureState state, long position) {
    assertThat(registry.stateOf("ada")).isEqualTo(state);
    assertThat(waitFor(position)).isEqualTo(state);
    assertThat(registry.call(ErasureRoutes.LIST, new ErasureRoutes.Page(null, null)).erasures())
        .extracting(ErasureRoutes.Request::state)
        .containsExactly(state);
    assertThat(registry.call(ErasureSearch.SEARCH, new ErasureSearch.Query(null, null)).erasures())
        .extracting(match -> match.request().state())
        .containsExactly(state);
  }

  private ErasureState waitFor(long position) {
    return registry
        .call(ErasureRoutes.WAIT, new ErasureRoutes.Wait(position, ERASED, 1000L))
        .state();
  }

  private ErasureRoutes.Accepted erase(String id, String purpose, boolean override, String until) {
    return registry.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(List.of(id), "T-2", ERASED, true, null, purpose, override, until));
  }

  private ErasureRoutes.HoldsChanged hold(String id) {
    return registry.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(id), "case"));
  }

  private Receipt.Statement receipt(String ref) {
    return registry
        .call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, ref))
        .receipts()
        .getLast()
        .statement();
  }

  private List<String> livingOf(String person) {
    return registry.living().stream().filter(name -> name.startsWith(person)).toList();
  }

  private void pass(Duration time) {
    registry.cluster.ids().forEach(id -> registry.cluster.machine(id).jumpWallClock(time));
    registry.world.runFor(Duration.ofSeconds(15));
  }
}
