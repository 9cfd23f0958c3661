package io.shredlog.migration;

import static io.shredlog.migration.Customers.BY_KEY;
import static io.shredlog.migration.Customers.CLEAR_KEYS;
import static io.shredlog.migration.Customers.ON_DEMAND;
import static io.shredlog.migration.Customers.record;
import static io.shredlog.migration.Customers.row;
import static io.shredlog.migration.Customers.tombstone;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.envsim.KnownBug;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.records.Event;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrating a table, and erasing from it. */
class CompactedMigrationTest {
  @ParameterizedTest
  @ValueSource(strings = {CLEAR_KEYS, BY_KEY})
  void aCompactedTableIsScrubbedMigratedAndCompactedAgain(String policy) {
    var table = new Customers(1, null).churn(6000, 3000).compact().churn(300, 3000);
    table.write(row(7, 0), row(8, 0));
    table.compact();
    // Its last files have only survivors.
    table.site.readers(policy).writers().erase(ErasureState.ERASED, "7");
    assertThat(table.site.disksShowing(Orders.secretOf(7))).isEmpty();
    assertThat(table.site.disksShowing(Orders.secretOf(8))).isEqualTo(LOG_NODES);
    assertRightWithout7(table, policy);

    table.write(IntStream.range(10, 1000).mapToObj(n -> row(n, 1)).toArray(Event[]::new));
    assertThatThrownBy(table::beginPass).hasMessageContaining("being migrated");
    table.site.backfill().cutover().retire();
    assertRightWithout7(table, policy);

    table.compact().sleep(20);
    assertRightWithout7(table, policy);
    assertThat(table.read()).map(Event::keyText).doesNotHaveDuplicates();
    LOG_NODES.forEach(node -> assertThat(table.site.rangeFiles(node)).isEmpty());
    assertThat(table.site.disksShowing(Orders.SECRET)).isEmpty();
    assertThat(table.site.hasAlarm("consumer-missed-type")).isFalse();

    table.site.readers(policy + "# again\n").writers().backfill().cutover().retire();
    assertRightWithout7(table, policy);
  }

  @Test
  void aTableWithinItsLimitOfSizeKeepsItsRowsUntilLaterOnesFillThat() {
    var table = new Customers(9, null, "cleanup.policy=compact,delete");
    table.write(IntStream.range(0, 600).mapToObj(n -> row(n, 0)).toArray(Event[]::new));
    table.site.call(
        StreamRoutes.ALTER,
        new Streams.Alteration(Quayside.STREAM, null, null, 25_000L, null, null));
    table.compact().sleep(20);
    assertThat(table.read()).hasSize(600);

    table.site.readers(CLEAR_KEYS).writers().backfill().cutover().retire();
    table.compact().sleep(20);
    assertThat(table.read().size()).isEqualTo(600);

    table.write(IntStream.range(600, 1200).mapToObj(n -> row(n, 0)).toArray(Event[]::new));
    table.compact().sleep(20);
    assertThat(table.leader().state().startOffset()).isGreaterThanOrEqualTo(600);
  }

  private static void assertRightWithout7(Customers table, String policy) {
    Map<String, String> wanted = Customers.fold(table.written);
    wanted.compute(
        "7",
        (_, value) ->
            policy.equals(BY_KEY) ? null : value.replace('"' + Orders.secretOf(7) + '"', "null"));
    assertThat(Customers.fold(table.read())).isEqualTo(wanted);
  }

  @Test
  void aPassThatAMigrationOvertakesWritesNoMorePlaintextAndGoesOnAfterIt() {
    var table = new Customers(2, null, ON_DEMAND).churn(10, 10).compact().churn(6000, 6000);
    table.beginPass();
    table.awaitEntry();
    Partition leader = table.leader();
    leader.commands().attachPolicy(new PartitionState.AttachedPolicy(1, 1, CLEAR_KEYS));
    table.site.world.runUntil("it is attached", () -> leader.state().migrating());
    long rewrites = leader.files().rewrites();
    table.site.readers(CLEAR_KEYS).writers();
    assertThat(leader.files().rewrites()).isEqualTo(rewrites);
    assertThat(leader.state().movedOffset()).isLessThan(6000);

    table.site.backfill().cutover().retire();
    assertThat(table.site.disksShowing(Orders.SECRET)).isEmpty();
    assertThat(table.awaitPass().read()).isEqualTo(table.last());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSupersededEventThatIsBrokenHoldsNoErasureAndLeavesTheDisks(boolean survivedOnce) {
    var table = new Customers(3, null, ON_DEMAND).churn(10, 10).compact();
    table.write(record("7", "{broken " + Orders.secretOf(7)));
    if (survivedOnce) {
      table.compact();
    }
    table.write(row(7, 1));
    table.churn(6000, 6000).beginPass();
    table.awaitEntry();
    table.leader().commands().attachPolicy(new PartitionState.AttachedPolicy(1, 1, CLEAR_KEYS));
    table.sleep(5);
    assertThat(table.site.disksShowing("{broken")).isEqualTo(LOG_NODES);

    table.site.readers(CLEAR_KEYS).writers().erase(ErasureState.ERASED, "7");
    assertThat(table.site.disksShowing(Orders.secretOf(7))).isEmpty();
    table.site.backfill().cutover().retire();
    assertThat(Customers.fold(table.read()).keySet())
        .isEqualTo(Customers.fold(table.written).keySet());
  }

  @Test
  void aTableWithNoRowsLeftIsMigratedAndHoldsNoErasure() {
    var table = new Customers(4, null, "delete.retention.ms=0");
    table.write(row(7, 0), tombstone(7));
    table.compact().sleep(20);
    assertThat(table.read()).isEmpty();
    table.site.readers(CLEAR_KEYS).writers().erase(ErasureState.ERASED, "7");
    table.site.backfill().cutover().retire();
    assertThat(table.write(row(8, 0))).isEqualTo(table.read());
  }

  @Test
  void plaintextThatIsOnlyInSurvivorsHoldsErasures() {
    var table = new Customers(5, null);
    table.write(row(7, 0));
    table.compact().sleep(10);
    table.site.erase(ErasureState.KEY_DESTROYED, "7");
    table.sleep(30);
    assertThat(table.site.erasure("7").state()).isEqualTo(ErasureState.KEY_DESTROYED);
  }

  @Test
  void aPolicyThatBreaksTheKeysRuleIsNotAttached() {
    var table = new Customers(6, null);
    assertThatThrownBy(() -> table.site.readers(CLEAR_KEYS.replace("[key, ", "[")))
        .hasMessageContaining("compacted stream can't have this policy");
  }

  @Test
  void anExportHasWhatIsLeft() {
    var table = new Customers(7, CLEAR_KEYS);
    table.write(row(7, 0), row(8, 0), row(7, 1));
    table.compact();
    var search = new ExportRoutes.Search("7", new ExportRoutes.Place(STREAM, 0, 0, null));
    assertThat(table.site.call(ExportRoutes.EXPORT, search).events())
        .map(ExportRoutes.Exported::offset)
        .containsExactly(2L);
  }

  @Test
  @KnownBug("panels-4")
  void aBackfillCountsNoEventsThatAPassHasDropped() {
    var table = new Customers(1, null).churn(2000, 10).compact();
    table.site.readers(Customers.BY_KEY).writers();
    Quayside.LOG_NODES.forEach(table.site::slowBackfill);

    assertThat(table.site.beginBackfill(0).status().eventsTotal()).isEqualTo(table.last().size());
  }

  @Test
  void aBackfillsCountIsAnUpperBoundUntilEveryRangeIsSealed() {
    var table = new Customers(1, null).churn(2000, 10).compact();
    table.site.readers(Customers.BY_KEY).writers();
    long rows = table.last().size();

    assertThat(table.site.beginBackfill(0).status().eventsTotal()).isGreaterThanOrEqualTo(rows);
    assertThat(table.site.backfill().status().eventsTotal()).isEqualTo(rows);
  }
}
