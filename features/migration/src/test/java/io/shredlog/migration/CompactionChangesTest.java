package io.shredlog.migration;

import static io.shredlog.migration.CompactionTest.stampedNow;
import static io.shredlog.migration.Customers.CLEAR_KEYS;
import static io.shredlog.migration.Customers.ON_DEMAND;
import static io.shredlog.migration.Customers.row;
import static io.shredlog.migration.Customers.tombstone;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.AlteredNodes;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.partitions.compaction.PassMemory;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies, holds, settings and leaders that change between passes, or during one. */
class CompactionChangesTest {
  private static final String QUARANTINE = "unattributed: quarantine\n";

  private static void fill(Customers table, int rows) {
    table.write(IntStream.range(100, 100 + rows).mapToObj(n -> row(n, n)).toArray(Event[]::new));
  }

  private static Event stampedAhead(Customers table, Event event, int days) {
    long millis = stampedNow(table, event).timestamp() + Duration.ofDays(days).toMillis();
    return new Event(0, millis, event.key(), event.value(), List.of());
  }

  @Test
  void aTombstoneThatAMigrationTakesOutOfQuarantineDeletesItsRow() {
    String withoutTombstones = Customers.BY_KEY.replaceAll(" *no_value.*\n", "");
    var table =
        new Customers(
            1, withoutTombstones + QUARANTINE, "cleanup.policy=delete", "delete.retention.ms=0");
    table.write(row(1, 0), tombstone(1));
    table.site.amend(Customers.BY_KEY + QUARANTINE);
    table.alter(null, "cleanup.policy=compact", "max.compaction.lag.ms=1000");
    table.sleep(10);
    table
        .site
        .readers(Customers.BY_KEY + QUARANTINE + "# again\n")
        .writers()
        .backfill()
        .cutover()
        .retire();

    table.write(row(2, 0));
    table.sleep(20);
    assertThat(table.read()).isEqualTo(table.rows());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTombstoneHasItsTimeAfterAnInterruptedPassHasDroppedItsValue(boolean leaderDies) {
    var table = new Customers(2, CLEAR_KEYS, ON_DEMAND, "delete.retention.ms=60000");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(7, 0));
    fill(table, 12_000);
    Event tombstone = table.write(tombstone(7)).getFirst();
    table.compact().sleep(70);

    HoldsTest.release(table.site, 7);
    table.beginPass();
    table.awaitEntry();
    if (leaderDies) {
      table.site.machine(table.site.leader(0)).kill();
    } else {
      table.alter(null, "segment.ms=999999999");
    }
    assertThat(table.progress().goal()).as("the pass was interrupted").isNotNull();
    assertThat(table.awaitPass().read())
        .filteredOn(event -> event.keyText().equals("7"))
        .containsExactly(tombstone);
  }

  @Test
  void soHasOneWhoseValueRetentionDropsAtTheRelease() {
    var table =
        new Customers(3, CLEAR_KEYS, "cleanup.policy=compact,delete", "delete.retention.ms=60000");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(7, 0));
    table.alter(Duration.ofDays(1).toMillis());
    table.sleep(20);
    List<Event> tombstone = table.write(stampedNow(table, tombstone(7)));
    table.compact().sleep(70);

    table.alter(null, "cleanup.policy=delete");
    HoldsTest.release(table.site, 7);
    table.sleep(10);
    table.alter(null, "cleanup.policy=compact,delete");
    assertThat(table.compact().read()).isEqualTo(tombstone);
  }

  @Test
  void aPassThatHasBegunHeedsARaisedLeastLag() {
    var table = new Customers(4, null, "max.compaction.lag.ms=120000");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(1, 0), row(1, 1));
    table.write(stampedNow(table, row(1, 2)), stampedNow(table, row(1, 3)));
    table.beginPass();
    table.alter(null, "min.compaction.lag.ms=120000");
    HoldsTest.release(table.site, 7);

    assertThat(table.awaitPass().read()).map(Event::offset).containsExactly(1L, 2L, 3L);
    table.sleep(130);
    assertThat(table.read()).map(Event::offset).containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"max.compaction.lag.ms=120000", ON_DEMAND})
  void aReleasedVersionThatARaisedLeastLagKeptGoesWhenItComesOfAge(String setting) {
    var table = new Customers(12, CLEAR_KEYS, setting);
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(stampedNow(table, row(7, 0)), stampedNow(table, row(7, 1)));
    table.compact().alter(null, "min.compaction.lag.ms=120000");
    HoldsTest.release(table.site, 7);

    table.sleep(300);
    assertThat(table.read()).map(Event::offset).containsExactly(1L);
  }

  @Test
  void anAbortedEventFromTheFutureHoldsNoPassUp() {
    var table = new Customers(5, null, "min.compaction.lag.ms=1000");
    var transaction = new TableTransaction(table.site, "job");
    transaction.write(List.of(stampedAhead(table, row(1, 0), 1000)));
    transaction.end(false);
    table.write(row(1, 1), row(1, 2));

    assertThat(table.compact().read()).isEqualTo(table.last());
  }

  @Test
  void aFurtherHoldOnAHeldPersonEndsTheOverrideOfARunningPass() {
    var table = new Customers(6, null, ON_DEMAND).churn(10, 5).compact();
    fill(table, 20_000);
    List<Event> versions = table.write(row(7, 0), row(7, 1));
    HoldsTest.hold(table.site, 7, "CASE-1");
    table.site.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, null, null, null, true));
    table.beginPass();
    table.awaitEntry();

    HoldsTest.hold(table.site, 7, "CASE-2");
    assertThat(table.leader().state().movedOffset()).isLessThan(versions.getFirst().offset());
    table.sleep(20);
    assertThat(table.read()).filteredOn(event -> event.keyText().equals("7")).isEqualTo(versions);
  }

  @Test
  void aReleaseBringsOnAPassEvenUnderTheNextLeader() {
    var table = new Customers(7, CLEAR_KEYS, "delete.retention.ms=3000");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(7, 0), row(7, 1), tombstone(7));
    table.compact().sleep(30);
    assertThat(table.progress().passes()).isOne();

    table.site.machine(table.site.leader(0)).kill();
    HoldsTest.release(table.site, 7);
    table.sleep(30);
    assertThat(table.read()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHoldKeepsADeletionBetweenTwoValues(boolean expires) {
    var table = new Customers(8, CLEAR_KEYS, "cleanup.policy=compact,delete");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(7, 0), tombstone(7), row(7, 1));
    if (expires) {
      table.alter(1000L);
      table.sleep(30);
    }
    assertThat(table.compact().read()).isEqualTo(table.written);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theGreatestLagOutlastsLeaders(int daysAhead) {
    var table = new Customers(9, null, "max.compaction.lag.ms=60000");
    for (int leader = 0; leader < 4; leader++) {
      table.write(stampedAhead(table, row(1, leader), daysAhead));
      table.sleep(25);
      table.write(stampedAhead(table, row(2, leader), daysAhead));
      table.site.machine(table.site.leader(0)).kill();
      table.site.cluster.startAll();
    }
    assertThat(table.progress().passes()).isPositive();
  }

  @Test
  void aMisdatedFileDoesNotExpireByARetentionThatHasBeenLengthened() {
    var table = new Customers(10, null, "cleanup.policy=delete");
    table.write(stampedNow(table, row(1, 0)), stampedAhead(table, row(2, 0), 1));
    table.alter(20_000L);
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.site.awaitAlarm("retention-held");

    table.alter(Duration.ofDays(365).toMillis());
    HoldsTest.release(table.site, 7);
    table.sleep(30);
    assertThat(table.read()).isEqualTo(table.written);
  }

  @Test
  void aHeldDeletionOutlastsTheRoundsWhoseMapsLackItsKey() {
    var table =
        new Customers(
            11,
            CLEAR_KEYS,
            node -> AlteredNodes.withMemory(node, 64 << 10),
            ON_DEMAND,
            "delete.retention.ms=0");
    HoldsTest.hold(table.site, 7, "CASE-7");
    table.write(row(7, 0), tombstone(7), row(7, 1));
    fill(table.compact(), 1000);

    assertThat(table.compact().read()).map(Event::offset).startsWith(0L, 1L, 2L);
  }

  @Test
  void aTombstoneThatIsAssignedAfterAPassHasCoveredItDeletesItsRow() {
    String withoutTombstones = Customers.BY_KEY.replaceAll(" *no_value.*\n", "");
    var table = new Customers(13, withoutTombstones + QUARANTINE, "cleanup.policy=delete");
    table.write(row(1, 0), tombstone(1));
    table.site.amend(Customers.BY_KEY + QUARANTINE);
    table.alter(null, "cleanup.policy=compact", "max.compaction.lag.ms=1000");
    assertThat(table.compact().read()).hasSize(2);

    table.site.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 1, List.of("1")));
    table.write(row(2, 0));
    table.sleep(20);

    assertThat(table.read()).map(Event::offset).containsExactly(1L, 2L);
  }

  @Test
  void aForcedPassThatExtendsAnotherAndIsInterruptedLeavesOneRecordOfEachKey() {
    var table = new Customers(14, null, ON_DEMAND);
    fill(table, 12_000);
    table.beginPass();
    table.awaitEntry();
    fill(table, 100);
    table.beginPass();
    table.site.machine(table.site.leader(0)).kill();

    assertThat(table.awaitPass().read()).isEqualTo(table.last());
  }

  @Test
  void aPassThatGetsNoMemoryRaisesAnAlarmAndGoesOnLater() {
    var table = new Customers(15, null, ON_DEMAND);
    var memory = (PassMemory) assertThat(table.leader()).extracting("host.passMemory").actual();
    long largest = memory.mapBytes(Integer.MAX_VALUE);
    assertThat(memory.take(largest + largest / 10)).isTrue();
    table.write(row(1, 0), row(1, 1));
    table.beginPass();

    table.site.awaitAlarm("compaction-overdue");

    memory.giveBack(largest);
    assertThat(table.awaitPass().read()).isEqualTo(table.last());
  }
}
