package io.shredlog.migration;

import static io.shredlog.migration.Customers.BY_KEY;
import static io.shredlog.migration.Customers.CLEAR_KEYS;
import static io.shredlog.migration.Customers.record;
import static io.shredlog.migration.Customers.row;
import static io.shredlog.migration.Customers.tombstone;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.Event;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compaction under legal holds, and with quarantined events. */
class CompactedHoldsTest {
  private static final String QUARANTINING = CLEAR_KEYS + "unattributed: quarantine\n";

  @ParameterizedTest
  @ValueSource(strings = {CLEAR_KEYS, BY_KEY})
  void everyVersionOfAHeldPersonsRowStaysUntilTheRelease(String policy) {
    var table = new Customers(1, policy);
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(IntStream.range(0, 2000).mapToObj(n -> row(n % 50, n)).toArray(Event[]::new));
    assertThat(table.compact().compact().read())
        .isEqualTo(table.lastOr(event -> event.keyText().equals("7")));

    HoldsTest.release(table.site, 7);
    table.compact().sleep(5);
    assertThat(table.read()).isEqualTo(table.last());
  }

  @Test
  void aHeldRowStaysDeletedAndItsTombstoneHasItsTimeAfterTheValueGoes() {
    var table = new Customers(2, CLEAR_KEYS, "delete.retention.ms=30000");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(7, 0), row(8, 0), tombstone(7), tombstone(8));
    table.compact().sleep(60);
    assertThat(table.compact().read()).map(Event::offset).containsExactly(0L, 2L);

    HoldsTest.release(table.site, 7);
    table.compact().sleep(20);
    assertThat(table.read()).map(Event::offset).containsExactly(2L);
    table.sleep(20);
    assertThat(table.read()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldRowStaysDeletedWhenRetentionPassesItsTombstone(boolean compactedFirst) {
    var table =
        new Customers(3, CLEAR_KEYS, "cleanup.policy=compact,delete", "delete.retention.ms=0");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(8, 0), row(7, 0), tombstone(7), row(9, 0));
    if (compactedFirst) {
      table.compact();
    }
    table.alter(1000L);
    table.sleep(40);
    assertThat(table.read()).map(Event::offset).containsExactly(1L, 2L);
    table.compact().compact().sleep(10);
    assertThat(table.read()).map(Event::offset).containsExactly(1L, 2L);

    HoldsTest.release(table.site, 7);
    table.sleep(30);
    assertThat(table.read()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void heldVersionsPushNoRowOutOfATableWithALimitOfSize(boolean othersChange) {
    var table = new Customers(8, CLEAR_KEYS, "cleanup.policy=compact,delete");
    table.site.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, null, 100_000L, null, null));
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(1, 0), row(2, 0));
    for (int round = 0; round < 12; round++) {
      table.write(IntStream.range(0, 20).mapToObj(_ -> bulky(table, 7)).toArray(Event[]::new));
      table.compact().sleep(3);
    }
    // Nor do they put off the pass that would drop others' old versions.
    for (int round = 0; othersChange && round < 12; round++) {
      table.write(IntStream.range(0, 20).mapToObj(_ -> bulky(table, 3)).toArray(Event[]::new));
      table.sleep(20);
    }
    assertThat(table.compact().read()).isEqualTo(table.lastOr(row -> row.keyText().equals("7")));

    table.write(IntStream.range(100, 300).mapToObj(n -> bulky(table, n)).toArray(Event[]::new));
    table.compact().sleep(30);
    assertThat(Customers.fold(table.read()))
        .containsKeys("7", "299")
        .doesNotContainKeys("1", "100");
  }

  /** About a kilobyte, however it is compressed. */
  private static Event bulky(Customers table, int person) {
    var name = new byte[1000];
    table.site.world.random().nextBytes(name);
    return record(
        "" + person,
        "{\"type\":\"customer\",\"id\":%d,\"name\":\"%s\"}"
            .formatted(person, Base64.getEncoder().encodeToString(name)));
  }

  @Test
  void aPlaintextTableWaitsWhileAnyoneIsHeld() {
    var table = new Customers(4, null);
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.churn(1000, 20).beginPass();
    table.sleep(70);
    assertThat(table.read()).isEqualTo(table.written);
    assertThat(table.progress().waitsFor()).contains("--override-holds");
    table.site.awaitAlarm("compaction-overdue");

    HoldsTest.release(table.site, 7);
    table.awaitPass().sleep(5);
    assertThat(table.read()).isEqualTo(table.last());
  }

  @Test
  void aQuarantinedEventStaysWhileAnyoneIsHeldAndAnAssignedOneForGood() {
    var table = new Customers(5, QUARANTINING);
    table.write(record("1", "junk"), record("2", "junk"), row(1, 0), row(2, 0));
    table.site.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("2")));
    HoldsTest.hold(table.site, 7, "CASE-7");
    assertThat(table.compact().read()).hasSize(4);

    HoldsTest.release(table.site, 7);
    table.compact().sleep(5);
    assertThat(table.read()).map(Event::offset).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aJobsPurgeKeepsWhatAHoldCoversWhereAnOperatorsIsRefused() {
    var table = new Customers(6, QUARANTINING, "cleanup.policy=delete");
    table.write(row(1, 0), row(7, 0), record("2", "junk"), row(3, 0));
    HoldsTest.hold(table.site, 7, "CASE-7");
    assertThatThrownBy(
            () -> table.site.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 4, null)))
        .hasMessageContaining("CASE-7");

    table.site.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 4, null, true));
    assertThat(table.read()).map(Event::offset).containsExactly(1L, 2L);
  }

  @Test
  void aRefusedAlterationNamesItsOwnCommandWhichThenWorks() {
    var table = new Customers(7, null, "cleanup.policy=delete");
    table.write(row(1, 0));
    HoldsTest.hold(table.site, 7, "CASE-7");
    assertThatThrownBy(() -> table.alter(86_400_000L))
        .hasMessageContaining("`shredlog stream alter " + STREAM);
    table.site.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, 86_400_000L, null, null, true));
  }
}
