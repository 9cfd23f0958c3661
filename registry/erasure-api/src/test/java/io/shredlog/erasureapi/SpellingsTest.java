package io.shredlog.erasureapi;

import static io.shredlog.erasureapi.SimRegistry.ANY_CASE;
import static io.shredlog.keeper.ErasureState.ERASED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Erasures and holds across the spellings of an id, those from release 0.1.0 included. */
class SpellingsTest {
  private final SimRegistry registry = new SimRegistry(1);

  @Test
  void erasureReachesEverySpellingWhereCaseIsIgnored() {
    registry.enrol(ANY_CASE + "STRASSE", ANY_CASE + "chloe\u0301", "strasse");

    registry.erase(ERASED, "straße", "chlo\u00e9");

    assertThat(registry.living()).containsExactly("strasse");
  }

  @Test
  void holdFrom010CoversTheNewIdUntilItIsReleased() {
    registry.enrol(ANY_CASE + "straße");
    submit(new Command.Hold(new KeyIds(idsIn010("straße")), "case-1", "counsel"));

    assertThat(registry.erase(ERASED, "straße").state()).isEqualTo(ErasureState.HELD);
    registry.erase(ERASED, "STRASSE");
    registry.erase(ERASED, "someone later");
    assertThat(registry.living()).hasSize(1);

    registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("straße"), "case-1"));
    registry.until("she is erased", () -> registry.stateOf("straße") == ERASED);
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void personErasedIn010StaysErased() {
    for (String id : List.of("straße", "jessica", "who?")) {
      submit(
          new Command.Erase(
              new KeyIds(idsIn010(id)), null, "officer", new Command.Context(null, false)));
      registry.until("they are erased", () -> registry.stateOf(id) == ERASED);
    }
  }

  @Test
  void halfASurrogatePairIsErasedApartFromAQuestionMark() {
    registry.enrol("x?", "x\ud83d", "x\ud83e");

    registry.erase(ERASED, "x\ud83d");

    assertThat(registry.living()).containsExactlyInAnyOrder("x?", "x\ud83e");
  }

  private void submit(Command.Request request) {
    registry.world.await(new LedgerClient(registry.cluster.context(1)).submit(request));
  }

  private long[] idsIn010(String id) {
    KeyId blind = registry.hasher.hashInLowerCase(new PersonId(id));
    KeyId exact = registry.idOf(id);
    return new long[] {blind.hi(), blind.lo(), exact.hi(), exact.lo()};
  }

  @Test
  void aCompatibilityIdeographIsHeldAndErasedWithItsUsualForm() {
    registry.enrol(ANY_CASE + "\uf9e1\u660e", ANY_CASE + "\u585a\u672c");
    registry.call(
        ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("\uf9e1\u660e"), "case-1"));

    assertThat(registry.erase(ERASED, "\u674e\u660e").state()).isEqualTo(ErasureState.HELD);
    registry.erase(ERASED, "\ufa10\u672c");

    assertThat(registry.living()).containsExactly(ANY_CASE + "\uf9e1\u660e");
  }

  @Test
  void anIdInQuotesCoversTheTextThatItHolds() {
    registry.enrol("u-17", "\"u-17\"", "courier:9");
    registry.erase(ERASED, "\"u-17\"", "courier:\"9\"");
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void anEarlierHoldOnAnIdInQuotesKeepsThePersonUntilItIsReleased() {
    registry.enrol("u-17");
    submit(new Command.Hold(new KeyIds(idsIn010("\"u-17\"")), "case-1", "counsel"));

    assertThat(registry.erase(ERASED, "u-17").state()).isEqualTo(ErasureState.HELD);
    assertThat(registry.living()).containsExactly("u-17");

    registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of("\"u-17\""), "case-1"));
    registry.until("they are erased", () -> registry.stateOf("u-17") == ERASED);
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void anEarlierHoldOnACustomerNamedLikeADayKeepsThem() {
    String namesake = "shredlog-notices:2026-03-01";
    registry.enrol(namesake);
    List<KeyId> earlier = registry.hasher.earlierIdsOfNamesake(new PersonId(namesake));
    submit(new Command.Hold(KeyIds.of(earlier), "case-1", "counsel"));

    assertThat(registry.erase(ERASED, namesake).state()).isEqualTo(ErasureState.HELD);
    assertThat(registry.living()).containsExactly(namesake);

    registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(namesake), "case-1"));
    registry.until("they are erased", () -> registry.stateOf(namesake) == ERASED);
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void aHoldKeepsTheKeyThatAnEarlierReleaseGaveACustomerNamedLikeADay() {
    String namesake = "shredlog-notices:2026-03-01";
    registry.enrol(SimRegistry.BEFORE_030 + namesake);
    registry.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(namesake), "case-1"));

    assertThat(registry.erase(ERASED, namesake).state()).isEqualTo(ErasureState.HELD);
    assertThat(registry.living()).hasSize(1);

    registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(namesake), "case-1"));
    registry.until("they are erased", () -> registry.stateOf(namesake) == ERASED);
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void erasureDestroysTheKeyThatAnEarlierReleaseGaveACustomerNamedLikeADay() {
    String namesake = "shredlog-notices:2026-03-01";
    registry.enrol(SimRegistry.BEFORE_030 + namesake, SimRegistry.BEFORE_030 + "ada", namesake);

    assertThat(registry.erase(ERASED, namesake, "ada").state()).isEqualTo(ERASED);

    assertThat(registry.living()).isEmpty();
  }
}
