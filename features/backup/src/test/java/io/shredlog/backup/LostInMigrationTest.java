package io.shredlog.backup;

import static io.shredlog.backup.PartitionRestoreTest.job;
import static io.shredlog.backup.PartitionRestoreTest.loseEveryReplica;
import static io.shredlog.backup.PartitionRestoreTest.restore;
import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static io.shredlog.backup.Site.STRICTER;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition loses every replica while its stream is being migrated. */
class LostInMigrationTest {
  private final MemoryStore store = new MemoryStore();

  private static void finishMigration(Site site, String policy, Step last) {
    site.rows().all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.LOST_DISK))
        .forEach(copy -> site.writeOff(copy.id()));
    site.migrate(policy, last, Step.RETIRE);
  }

  private static List<String> names(Site site) {
    return PartitionRestoreTest.eventsFrom(site, 0).stream().map(Site::nameIn).toList();
  }

  @ParameterizedTest
  @CsvSource({
    "READERS,false",
    "WRITERS,false",
    "BACKFILL,false",
    "CUTOVER,false",
    "WRITERS,true",
    "CUTOVER,true"
  })
  void itStaysClosedUntilTheMigrationHasEndedAndIsThenLoaded(Step lostAfter, boolean second) {
    Site site = Site.withBareLogNodes(1, 3).withStream(second ? POLICY : null).visit("ada", "ben");
    String policy = second ? STRICTER : POLICY;
    site.migrate(policy, Step.READERS, lostAfter);
    site.backUp(store);
    loseEveryReplica(site);

    for (int partition : List.of(0, 1)) {
      assertThatThrownBy(() -> restore(site, store, partition))
          .hasMessageContaining("the migration can go on without it");
    }
    assertThat(site.tryVisit("early")).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(site.fetch(site.leader(), 0).outcome()).isEqualTo(Outcome.NOT_LEADER);
    finishMigration(site, policy, lostAfter);
    site.erase("ben", ErasureState.ERASED);
    restore(site, store, 0);
    restore(site, store, 1);

    assertThat(names(site.visit("cy"))).containsExactly("ADA", "null", "CY");
    assertThat(site.readSealed()).noneMatch(event -> event.valueText().contains("ADA"));
  }

  /** Both partitions have been lost and restarted closed, in a migration that has yet to end. */
  private Site awaiting(Site site) {
    site.backUp(store);
    loseEveryReplica(site);
    for (int partition : List.of(0, 1)) {
      assertThatThrownBy(() -> restore(site, store, partition))
          .hasMessageContaining("the migration can go on without it");
    }
    return site;
  }

  private static Site migratingAda(String policy, Step through) {
    Site site = Site.withBareLogNodes(1, 3).withStream(null).visit("ada");
    site.migrate(policy, Step.READERS, through);
    return site;
  }

  @Test
  void itIsNotTakenForEmptyByTheSearchForHeldPeople() {
    Site site = awaiting(migratingAda(POLICY, Step.WRITERS));
    finishMigration(site, POLICY, Step.WRITERS);
    site.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ada"), "CASE"));

    assertThatThrownBy(
            () -> site.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, null)))
        .hasMessageContaining("may have events of people under");

    restore(site, store, 0);
    assertThat(names(site)).containsExactly("ADA");
  }

  @Test
  void itsQuarantineIsNeitherListedNorDestroyedBeforeItsLoad() {
    String policy = "version: 2\nunattributed: quarantine\n" + POLICY;
    Site site = Site.withBareLogNodes(1, 3).withStream(null);
    assertThat(site.tryAppend(List.of("{\"type\":\"call\",\"name\":\"CY\"}")))
        .isEqualTo(Outcome.OK);
    site.migrate(policy, Step.READERS, Step.BACKFILL);
    finishMigration(awaiting(site), policy, Step.BACKFILL);
    var search = new QuarantineRoutes.Search(STREAM, new ExportRoutes.Place(STREAM, 0, 0, null));

    assertThatThrownBy(() -> site.call(QuarantineRoutes.LIST, search))
        .hasMessageContaining("Finish `shredlog partition restore`");
    assertThatThrownBy(site::searchQuarantine)
        .hasMessageContaining("Finish `shredlog partition restore`");

    restore(site, store, 0);
    restore(site, store, 1);
    assertThat(site.call(QuarantineRoutes.LIST, search).events()).hasSize(1);
    site.searchQuarantine();
  }

  @Test
  void anAmendmentIsTakenMeanwhileOnlyIfTheBackupStillFits() {
    Site site = awaiting(migratingAda(POLICY, Step.WRITERS));
    String courier = POLICY + "      - {id: $.courier.id, owns: [$.courier]}\n";
    String calls = POLICY + "  call: {clear: [key, $.type]}\n";

    assertThatThrownBy(
            () -> site.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, courier)))
        .hasMessageContaining("Finish `shredlog partition restore`");
    site.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, calls));

    finishMigration(site, calls, Step.WRITERS);
    restore(site, store, 0);
    restore(site, store, 1);
    assertThat(names(site)).containsExactly("ADA");
    site.erase("ada", ErasureState.ERASED);
    assertThat(names(site)).containsExactly("null");
  }

  @Test
  void withNoBackupThatFitsItCanBeGivenUpAndThePlaintextBackupIsKept() {
    Site site = Site.withBareLogNodes(1, 3).withStream(null).visit("ada");
    site.backUp(store);
    site.migrate(POLICY, Step.READERS, Step.WRITERS);
    loseEveryReplica(site);
    assertThatThrownBy(job(site, store, 0)::check).hasMessageContaining("--give-up");

    site.call(PartitionRestoreRoutes.GIVE_UP, new Target(STREAM, 0));
    site.call(PartitionRestoreRoutes.GIVE_UP, new Target(STREAM, 1));

    finishMigration(site.visit("ben"), POLICY, Step.WRITERS);
    assertThat(PartitionRestoreTest.eventsFrom(site, 0))
        .singleElement()
        .satisfies(event -> assertThat(event.offset()).isGreaterThan(LostOffsets.SKIP));
    site.backUp(new MemoryStore());
    site.sleep(ofSeconds(10));
    assertThat(site.attached().restore(store).names()).containsExactly("ADA");
  }

  @Test
  void oneThatHasAReplicaOrMayHaveIsNotGivenUp() {
    Site site = Site.withBareLogNodes(1, 3).withStream(POLICY).visit("ada");
    var first = new Target(STREAM, 0);
    assertThatThrownBy(() -> site.call(PartitionRestoreRoutes.GIVE_UP, first))
        .hasMessageContaining("No restore");

    site.cluster.machine(3).kill();
    List.of(1, 2).forEach(node -> site.cluster.machine(node).replaceDisk(new SimDisk()));
    List.of(1, 2).forEach(site.cluster::start);
    site.sleep(ofSeconds(15));

    assertThatThrownBy(() -> site.call(PartitionRestoreRoutes.GIVE_UP, first))
        .hasMessageContaining("may still have");
  }
}
