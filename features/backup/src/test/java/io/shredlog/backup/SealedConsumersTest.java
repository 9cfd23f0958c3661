package io.shredlog.backup;

import static io.shredlog.backup.SinceTheBackupTest.declareSealed;
import static io.shredlog.backup.SinceTheBackupTest.isServed;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.migration.api.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No restore shows a sealed consumer what a migration has sealed since the backup. */
class SealedConsumersTest {
  private static final String READER = "reader";

  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @CsvSource({"CUTOVER, 1", "RETIRE, 2"})
  void afterASecondMigrationItWaitsForItsCutoverAgain(Step reached, int takeovers) {
    Site owner = backedUp(true, true);
    owner.migrate(Site.STRICTER, Step.READERS, reached);
    Site heir = owner;
    for (int n = 0; n < takeovers; n++) {
      heir.loseLogNodes();
      heir = owner.attached().restoreAndTakeOver(store);
      assertWaits(heir);
    }

    assertServedAfterItsCutover(heir);
  }

  @Test
  void oneThatHadNotMovedGoesOnReading() {
    Site owner = backedUp(true, true);
    owner.migrate(Site.STRICTER, Step.READERS, Step.WRITERS);

    assertThat(owner.attached().restoreAndTakeOver(store).cities()).containsExactly(true);
  }

  @Test
  void soDoesOneThatMovedBeforeTheBackupEvenInTheNextMigration() {
    Site owner = backedUp(false, true);
    owner.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    owner.migrateAgain(Site.POLICY);
    owner.backUp(store);
    Site heir = owner.attached().restoreAndTakeOver(store);

    heir.migrate(Site.STRICTER, Step.READERS, Step.WRITERS);

    assertThat(heir.cities()).containsExactly(true);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void itWaitsOnAStreamThatWasMigratedAndDeleted(boolean sealed, boolean declaredInBackup) {
    Site owner = backedUp(sealed, declaredInBackup);
    declareSealed(owner, READER);
    owner.migrate(Site.STRICTER, Step.READERS, Step.CUTOVER);
    owner.world.await(owner.node().streams().delete(Site.STREAM));

    Site heir = owner.attached().restoreAndTakeOver(store);

    assertWaits(heir);
    assertServedAfterItsCutover(heir);
  }

  @ParameterizedTest
  @CsvSource({
    "false, true, false",
    "true, true, false",
    "false, false, false",
    "false, true, true",
    "true, true, true"
  })
  void itGetsNothingOfThatStreamIfALaterOneHasItsName(
      boolean sealed, boolean declaredInBackup, boolean readsTheLater) {
    Site owner = backedUp(sealed, declaredInBackup);
    declareSealed(owner, READER);
    owner.migrate(Site.STRICTER, Step.READERS, Step.CUTOVER);
    owner.world.await(owner.node().streams().delete(Site.STREAM));
    owner.withStream(null).visit("ben");
    if (readsTheLater) {
      owner.eventually("it is served", () -> isServed(owner, READER));
      owner.sleep(ofSeconds(5));
    }

    Site heir = owner.attached().restoreAndTakeOver(store);

    assertThat(heir.visit("cat").names()).containsExactly("CAT");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrillServesItOnlyOnceItIsDeclaredOpen(boolean sealed) {
    Site owner = backedUp(sealed, true);
    owner.migrate(Site.STRICTER, Step.READERS, Step.CUTOVER);

    Site drill = owner.attached().restore(store);

    assertWaits(drill);
    drill.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(READER, Site.STREAM, Reads.OPEN, null, null));
    assertThat(drill.names()).containsExactly("ADA");
  }

  private Site backedUp(boolean sealed, boolean declared) {
    Site owner = Site.owner(1, sealed ? Site.POLICY : null).visit("ada");
    if (declared) {
      declareSealed(owner, READER);
    }
    owner.backUp(store);
    return owner;
  }

  private static void assertWaits(Site site) {
    for (int tries = 0; tries < 5; tries++) {
      assertThat(isServed(site, READER)).isFalse();
      site.sleep(ofSeconds(1));
    }
    assertThat(site.hasAlarm("consumer-refused")).isTrue();
  }

  private static void assertServedAfterItsCutover(Site heir) {
    heir.migrate(Site.STRICTER, Step.BACKFILL, Step.CUTOVER);
    assertThat(heir.names()).containsExactly("null");
    assertThat(heir.cities()).containsExactly(false);
  }
}
