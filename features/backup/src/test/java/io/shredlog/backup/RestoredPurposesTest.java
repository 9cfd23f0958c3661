package io.shredlog.backup;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Kept purposes in streams, through backups, drills and takeovers. A visit's city is for tax. */
class RestoredPurposesTest {
  private static final String POLICY =
      Site.POLICY.replace(", $.city]", "]") + "      - {id: $.id, purpose: tax, owns: [$.city]}\n";

  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, Site.STRICTER).visit("ada", "ben", "cy", "dee");

  @BeforeEach
  void giveHistoryItsPurposes() {
    owner.erase("dee", ERASED);
    owner.backUp(store);
    assertThatThrownBy(() -> owner.migrate(POLICY, Step.READERS, Step.READERS))
        .hasMessageContaining("purpose set tax");
    owner.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "30d", null));
  }

  @Test
  void theDateOutlivesATakeoverFromABackupThatKnowsNothingOfIt() {
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.backUp(store);
    owner.erase("ada", ERASED_IN_PART);
    owner.loseLogNodes();
    Site heir = owner.attached().restore(store);
    assertThat(heir.names()).containsExactly("null", "BEN", "CY", "null");
    assertThat(heir.cities()).containsExactly(true, true, true, false);

    heir.restoreAndTakeOver(store).writeOffOldDisks().erase("ben", ERASED_IN_PART);
    assertThat(heir.erasure("ada")).isEqualTo(ERASED_IN_PART);
    heir.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(30)));
    heir.awaitErasure("ben", ERASED);
    assertThat(heir.erasure("ada")).isEqualTo(ERASED);
    assertThat(heir.cities()).containsExactly(false, false, true, false);
  }

  @Test
  void aBackupFromBeforeThePurposeHoldsUpItsErasureAndATakeoverBringsNothingBack() {
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    var alone =
        new ErasureRoutes.Erase(List.of("ada"), null, ERASED, true, null, "tax", true, null);
    assertThat(owner.call(ErasureRoutes.ERASE, alone).state()).isEqualTo(KEY_DESTROYED);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);
    assertThat(heir.cities()).containsExactly(false, true, true, false);
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.cities()).containsExactly(false, true, true, false);
    assertThat(heir.names()).containsExactly("ADA", "BEN", "CY", "null");
  }

  @Test
  void nobodyIsErasedWhileHistoryWouldLoseWhatIsToBeKept() {
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    assertThatThrownBy(() -> owner.erase("ada", KEY_DESTROYED))
        .hasMessageContaining("still being given the purpose tax");
    owner.erase("dee", ERASED);
    owner.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(List.of("ben"), null, null, true, null, "tax", true, null));
    owner.erase("ben", KEY_DESTROYED);

    owner.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    owner.backUp(store);
    owner.erase("ada", KEY_DESTROYED);
    assertThat(owner.cities()).containsExactly(true, false, true, false);
  }

  @Test
  void norWhileAKeptPurposeIsGivenMoreValues() {
    owner.migrate(
        Site.STRICTER + "      - {id: $.id, purpose: tax, owns: [$.vat]}\n",
        Step.READERS,
        Step.RETIRE);
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    assertThatThrownBy(() -> owner.erase("ada", KEY_DESTROYED))
        .hasMessageContaining("still being given the purpose tax");

    owner.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    owner.backUp(store);
    owner.migrate(POLICY.replace("[$.name]", "[$.name, $.age]"), Step.READERS, Step.WRITERS);
    owner.erase("ada", KEY_DESTROYED);
    assertThat(owner.cities()).containsExactly(true, true, true, false);
  }

  @Test
  void norIsAPurposeWhoseValuesAreMovingToAKeptOne() {
    owner.call(PurposeHandler.SET, new PurposeHandler.Row("ads", null, null));
    owner.migrate(POLICY.replace("tax", "ads"), Step.READERS, Step.RETIRE);
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    var ads = new ErasureRoutes.Erase(List.of("ada"), null, null, true, null, "ads", false, null);
    assertThatThrownBy(() -> owner.call(ErasureRoutes.ERASE, ads))
        .hasMessageContaining("still being given the purpose tax");
    assertThatThrownBy(() -> owner.erase("ada", KEY_DESTROYED))
        .hasMessageContaining("still being given the purpose tax");
  }

  @Test
  void norIfAnAmendmentBroughtThePurpose() {
    owner.migrate(Site.STRICTER.replace("$.city", "$.city, $.age"), Step.READERS, Step.WRITERS);
    String amended =
        Site.STRICTER.replace("$.city", "$.city, $.age")
            + "      - {id: $.id, purpose: tax, owns: [$.vat]}\n";
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(Site.STREAM, amended));
    assertThatThrownBy(() -> owner.erase("ada", KEY_DESTROYED))
        .hasMessageContaining("still being given the purpose tax");
  }

  @Test
  void norByTheReleaseOfAHold() {
    owner.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada", "ben"), "AUDIT"));
    owner.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(List.of("ada"), null, null, true, null, null, false, null));
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    release("ben");
    assertThatThrownBy(() -> release("ada")).hasMessageContaining("no hold was released");

    owner.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    owner.backUp(store);
    release("ada");
    owner.awaitErasure("ada", KEY_DESTROYED);
    assertThat(owner.names()).containsExactly("null", "BEN", "CY", "null");
    assertThat(owner.cities()).containsExactly(true, true, true, false);
  }

  private void release(String id) {
    owner.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(id), "AUDIT", null));
  }

  @Test
  void whatIsKeptIsExportedAndHeld() {
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.backUp(store);
    assertThat(exported("ada")).contains("ADA", "Hull");
    owner.erase("ada", KEY_DESTROYED);
    assertThat(exported("ada")).contains("Hull").doesNotContain("ADA");
    owner.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "AUDIT"));
    var held = owner.world.await(new LegalHolds(owner.node()).latest()).people();
    assertThat(held).containsKey(new Purpose("tax").idOf(owner.hasher().hash(new PersonId("ada"))));
  }

  private String exported(String id) {
    var start = new ExportRoutes.Place(Site.STREAM, 0, 0, null);
    return owner.call(ExportRoutes.EXPORT, new ExportRoutes.Search(id, start)).toString();
  }
}
