package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.envsim.KnownBug;
import io.shredlog.erasureapi.ReceiptHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.quarantine.HistoryDay;
import io.shredlog.sealing.ids.AnonymousKey;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Visits with an empty id are anonymous here, and their cities expire. */
class AnonymousExpiryTest {
  private static final String POLICY = Site.STRICTER + "    anonymous: {expire: 3d}\n";

  private final MemoryStore store = new MemoryStore();

  @Test
  void theyHoldUpNoErasureAndEachDaysGoOnTimeAfterATakeover() {
    Site owner = Site.owner(1, POLICY).visit("", "ada", "ben");
    pass(owner, 1);
    owner.visit("").erase("ada", ErasureState.ERASED);
    assertThat(inFirstReceipt(owner))
        .containsExactly(
            "events of the type visit in visits that name nobody, which expire after 3d");
    owner.backUp(store);
    owner.loseLogNodes();

    Site heir = owner.attached().restoreAndTakeOver(store);
    heir.logNodes().forEach(node -> heir.cluster.machine(node).jumpWallClock(Duration.ofDays(1)));
    for (int wrong : heir.logNodes()) {
      heir.cluster.machine(wrong).jumpWallClock(Duration.ofDays(400));
      heir.sleep(Duration.ofSeconds(35));
      heir.cluster.machine(wrong).jumpWallClock(Duration.ofDays(-400));
    }
    pass(heir, 2);
    assertThat(heir.cities()).containsExactly(true, false, true, true);
    pass(heir, 1);
    assertThat(heir.cities()).containsExactly(false, false, true, true);
    pass(heir, 1);
    assertThat(heir.cities()).containsExactly(false, false, true, false);
    assertThat(heir.hasAlarm("erasure-blocked")).as("though the old disks are listed").isFalse();
    assertThat(heir.attached().restore(store).cities()).containsExactly(false, false, true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void thoseThatAPromotedImportCopiesAgainGetNoNewLifetime(int days) {
    String anonymous = "{\"type\":\"visit\",\"id\":\"\",\"name\":\"\",\"city\":\"Hull\"}";
    Site owner = Site.owner(1, POLICY);
    owner.backUp(store, Site.STREAM);
    owner.eventually("it is copied", () -> owner.tryImport(0, anonymous) == Outcome.OK);
    long today = AnonymousKey.dayOf(owner.node().time().bestGuess());
    owner.edit(tx -> HistoryDay.notePromotion(tx, StreamInfo.require(tx, Site.STREAM), today));
    pass(owner, days);
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    heir.logNodes()
        .forEach(node -> heir.cluster.machine(node).jumpWallClock(Duration.ofDays(days)));
    pass(heir, 0);

    heir.eventually("it is copied again", () -> heir.tryImport(0, anonymous) == Outcome.OK);

    assertThat(heir.cities()).containsExactly(days == 2);
    pass(heir, 2);
    assertThat(heir.cities()).containsExactly(false);
  }

  @Test
  @KnownBug("recopies-1")
  void norDoThoseOfAnImportThatWasNotPromoted() {
    String anonymous = "{\"type\":\"visit\",\"id\":\"\",\"name\":\"\",\"city\":\"Hull\"}";
    Site owner = Site.owner(1, POLICY);
    owner.backUp(store, Site.STREAM);
    owner.eventually("it is copied", () -> owner.tryImport(0, anonymous) == Outcome.OK);
    pass(owner, 4);
    if (owner.cities().contains(true)) {
      throw new IllegalStateException("It has yet to expire.");
    }
    owner.loseLogNodes();
    Site heir = owner.attached().restoreAndTakeOver(store);
    heir.logNodes().forEach(node -> heir.cluster.machine(node).jumpWallClock(Duration.ofDays(4)));
    pass(heir, 0);

    heir.eventually("it is copied again", () -> heir.tryImport(0, anonymous) == Outcome.OK);

    assertThat(heir.cities()).containsExactly(false);
  }

  /** The nodes' clocks differ by a few seconds, so they reach midnight one after another. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void appendsABackupAndABackfillGoOnThroughMidnight(int secondsBefore) {
    Site owner = Site.owner(secondsBefore, null).visit("", "ada");
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    long now = owner.node().time().bestGuess();
    Duration left = Duration.ofDays(AnonymousKey.dayOf(now) + 1).minusMillis(now);
    owner.world.machines().forEach(one -> one.jumpWallClock(left.minusSeconds(45 + secondsBefore)));
    owner.cluster.machine(1).jumpWallClock(Duration.ofSeconds(2));
    owner.cluster.machine(3).jumpWallClock(Duration.ofSeconds(-2));
    owner.sleep(Duration.ofSeconds(30));
    owner.visit("").sleep(Duration.ofSeconds(14));

    owner.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(Site.STREAM, null, null));
    owner.backUp(store);
    for (int visit = 0; visit < 40; visit++) {
      assertThat(owner.tryVisit("")).isEqualTo(Outcome.OK);
      owner.sleep(Duration.ofMillis(250));
    }
    owner.migrate(POLICY, Step.BACKFILL, Step.RETIRE);

    pass(owner, 2);
    assertThat(owner.cities()).hasSize(43).containsOnly(true);
    pass(owner, 1);
    assertThat(owner.cities().subList(2, 43)).startsWith(false).endsWith(true).isSorted();
    pass(owner, 1);
    assertThat(owner.cities()).startsWith(false, true).containsOnlyOnce(true);
    assertThat(owner.attached().restore(store).cities()).containsExactly(false, true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aRangeThatIsAuditedOnALaterDayMatches(int days) {
    Site owner = Site.owner(1, null).visit("", "ada");
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    var _ =
        owner
            .node()
            .admin()
            .call(
                "tester",
                MigrationRoutes.BACKFILL,
                new MigrationRoutes.Backfill(Site.STREAM, null, null));
    owner.world.runUntil(
        "a range is sealed",
        () ->
            owner.logNodes().stream()
                .anyMatch(
                    node ->
                        owner.cluster.machine(node).disk().contents().keySet().stream()
                            .anyMatch(path -> path.endsWith(".range"))));
    owner
        .world
        .network()
        .intercept(
            (_, _, method, _) ->
                method.equals("migration.claim") ? Duration.ofSeconds(46) : Duration.ZERO);
    pass(owner, days);
    owner.world.network().intercept((_, _, _, _) -> Duration.ZERO);
    owner.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(owner.cities()).containsExactly(days < 3, true);

    pass(owner, 1);
    owner.migrateAgain(POLICY);
    assertThat(owner.cities()).containsExactly(days < 3, true);
    owner.erase("ada", ErasureState.ERASED);
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 2", "true, 4", "false, 4"})
  void aBackupThatSealsThemAfreshKeepsTheirDay(boolean amended, int daysLater) {
    Site owner = Site.owner(2, amended ? POLICY : null).visit("", "ada");
    if (amended) {
      owner.call(
          MigrationRoutes.AMEND,
          new MigrationRoutes.Amend(Site.STREAM, POLICY + "  ping: {clear: [key, $.type]}\n"));
    } else {
      owner.migrate(POLICY, Step.READERS, Step.BACKFILL);
    }
    pass(owner, daysLater);
    owner.visit("").backUp(store);
    Site drill = owner.attached().restore(store);
    drill
        .logNodes()
        .forEach(node -> drill.cluster.machine(node).jumpWallClock(Duration.ofDays(daysLater)));
    assertThat(drill.cities()).containsExactly(daysLater < 4, true, true);

    pass(owner, 2);

    assertThat(drill.cities()).containsExactly(false, true, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void theirPlaintextInABackupFromBeforeTheMigrationGoesOnTimeToo(int daysLater) {
    Site owner = Site.owner(2, null).visit("", "ada");
    owner.backUp(store);
    owner.migrate(POLICY, Step.READERS, Step.RETIRE);
    owner.sleep(Duration.ofSeconds(10));
    pass(owner, daysLater);
    assertThat(owner.cities()).containsExactly(daysLater < 4, true);

    Site heir = owner.attached();
    heir.logNodes()
        .forEach(node -> heir.cluster.machine(node).jumpWallClock(Duration.ofDays(daysLater)));
    heir.sleep(Duration.ofSeconds(10));
    assertThat(heir.restore(store).cities()).containsExactly(daysLater < 4, true);

    owner.loseLogNodes();
    var own = new MemoryStore();
    heir.restoreAndTakeOver(store).visit("").backUp(own);
    heir.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(heir.cities()).containsExactly(daysLater < 4, true, true);
    pass(heir, 2);
    assertThat(heir.cities()).containsExactly(false, true, true);
  }

  @Test
  void historyThatABackupSealsBeforeItsBackfillLastsNoLongerThanInTheStream() {
    Site owner = Site.owner(2, null).visit("", "ada");
    owner.migrate(POLICY, Step.READERS, Step.WRITERS);
    owner.backUp(store);
    Site drill = owner.attached().restore(store);
    pass(owner, 1);
    owner.migrate(POLICY, Step.BACKFILL, Step.RETIRE);
    assertThat(drill.cities()).containsExactly(true, true);

    pass(owner, 4);
    assertThat(owner.cities()).containsExactly(false, true);
    assertThat(drill.cities()).containsExactly(false, true);
  }

  @Test
  void whatWasQuarantinedBeforeAnAmendmentAllowedThemExpiresInNoBackup() {
    String quarantines = "unattributed: quarantine\n";
    Site owner = Site.owner(2, Site.STRICTER + quarantines).visit("", "ada");
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(Site.STREAM, POLICY + quarantines));
    owner.backUp(store);
    pass(owner, 5);
    var first = new QuarantineRoutes.At(Site.STREAM, 0, 0);
    assertThat(owner.call(QuarantineRoutes.SHOW, first).value()).contains("Hull");

    owner.loseLogNodes();
    Site heir = owner.attached();
    heir.logNodes().forEach(node -> heir.cluster.machine(node).jumpWallClock(Duration.ofDays(5)));

    assertThat(heir.restoreAndTakeOver(store).call(QuarantineRoutes.SHOW, first).value())
        .contains("Hull");
  }

  @Test
  void aReceiptMentionsThoseOfADeletedStreamUntilTheyHaveExpired() {
    Site owner = Site.owner(2, POLICY).visit("", "ada");
    owner.backUp(store);
    owner.world.await(owner.node().streams().delete(Site.STREAM));
    owner.erase("ada", ErasureState.ERASED);

    assertThat(inFirstReceipt(owner)).singleElement().asString().contains("earlier policy");
    pass(owner, 5);
    assertThat(inFirstReceipt(owner)).isNull();
  }

  private static List<String> inFirstReceipt(Site site) {
    return site.call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, null))
        .receipts()
        .getFirst()
        .statement()
        .anonymousEvents();
  }

  private static void pass(Site site, int days) {
    site.world.machines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(days)));
    site.sleep(Duration.ofSeconds(45));
  }
}
