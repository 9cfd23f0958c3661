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

import io.shredlog.cluster.AlteredNodes;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.View;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a pass leaves of a table, and when it runs. */
class CompactionTest {
  private static final String OFF = "cleanup.policy=delete";
  private static final String ON = "cleanup.policy=compact";

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {CLEAR_KEYS, BY_KEY})
  void aPassLeavesEachKeysLastRecordAndLaterDropsTombstones(String policy) {
    var table = new Customers(1, policy, "delete.retention.ms=60000").churn(3000, 200).compact();
    assertThat(table.read()).isEqualTo(table.last()).anyMatch(event -> event.value() == null);
    table.sleep(40);
    assertThat(table.compact().read()).isEqualTo(table.last());

    table.sleep(30);
    assertThat(table.read())
        .as("a value that is sealed whole is no tombstone")
        .isEqualTo(table.rows());
    assertThat(table.leader().state().startOffset()).isZero();
    assertThat(table.site.read("behind", 0, 5)).as("it is not reset").isEqualTo(table.rows());
    LOG_NODES.forEach(node -> assertThat(table.logBytes(node)).isLessThan(50_000));
  }

  @Test
  void theDiskStaysBoundedWithNoPassForced() {
    var table = new Customers(2, CLEAR_KEYS);
    for (int turn = 0; turn < 20; turn++) {
      table.churn(500, 50).sleep(3);
      assertThat(table.logBytes(1)).isLessThan(100_000);
    }
    table.assertTableIsRight();
  }

  @Test
  void recentEventsStayUntilTheirGreatestLag() {
    var table = new Customers(3, CLEAR_KEYS, "max.compaction.lag.ms=60000");
    table.write(stampedNow(table, row(1, 0)), stampedNow(table, row(1, 1)));
    table.sleep(55);
    assertThat(table.read()).hasSize(2);
    table.sleep(10);
    assertThat(table.read()).isEqualTo(table.last());
    table.sleep(200);
    assertThat(table.progress().passes()).isOne();
  }

  @Test
  void noPassCoversAnEventBeforeItsLeastLag() {
    var table = new Customers(4, null, "min.compaction.lag.ms=60000");
    table.write(row(1, 0), row(1, 1));
    table.write(stampedNow(table, row(1, 2)), stampedNow(table, row(1, 3)));
    assertThat(table.compact().read()).map(Event::offset).containsExactly(1L, 2L, 3L);
    table.sleep(61);
    assertThat(table.compact().read()).map(Event::offset).containsExactly(3L);
  }

  static Event stampedNow(Customers table, Event event) {
    return new Event(
        0, table.site.anyNode().env().clock().epochMillis(), event.key(), event.value(), List.of());
  }

  @Test
  void aTableWithMoreKeysThanFitInMemoryTakesSeveralRounds() {
    var table =
        new Customers(
            5, null, node -> AlteredNodes.withMemory(node, 64 << 10), OFF, "delete.retention.ms=0");
    table.churn(4000, 1500).alter(null, ON);
    table.compact().sleep(20);
    assertThat(table.read()).isEqualTo(table.rows());
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = BY_KEY)
  void theTableIsRightWhenTheLeaderDiesAfterEachEntryOfAPass(String policy) {
    var table = new Customers(6, policy, ON_DEMAND).churn(1000, 400).compact().churn(600, 400);
    table.alter(null, "delete.retention.ms=0");
    table.beginPass();
    int deaths = 0;
    for (; table.progress().goal() != null; deaths++) {
      Partition leader = table.leader();
      long before = leader.files().rewrites();
      long deadline = table.site.world.nanos() + Duration.ofSeconds(5).toNanos();
      table.site.world.runUntil(
          "an entry",
          () -> leader.files().rewrites() > before || table.site.world.nanos() > deadline);
      table.site.machine(table.site.leader(0)).cutPower();
      table.site.cluster.startAll();
      table.assertTableIsRight();
      assertThat(deaths).as("each leader goes on where the last stopped").isLessThan(40);
    }
    assertThat(deaths).isPositive();
    table.compact().sleep(20);
    assertThat(table.read()).isEqualTo(table.rows());
  }

  @Test
  void aReplicaThatMissedATombstoneAndItsRemovalLacksTheRow() {
    var table = new Customers(7, CLEAR_KEYS, "delete.retention.ms=0");
    table.write(row(1, 0), row(2, 0));
    table.sleep(2);
    int away = table.site.leader(0);
    table.site.machine(away).kill();
    table.write(tombstone(1));
    table.compact().sleep(10);
    table.site.cluster.startAll();
    table.sleep(10);

    Partition back = table.site.partitions(away).find(new PartitionId(STREAM, 0)).orElseThrow();
    var page = new EventPage();
    table.site.world.await(back.readInto(page, new View(1, true, false), 0, 3, 1 << 20));
    assertThat(page.endOffset()).isEqualTo(3);
    assertThat(page.events().events()).isEqualTo(table.rows()).hasSize(1);
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = BY_KEY)
  void aNewReaderGetsNoDeletedRowFromAPageThatWasOpenedBeforeThePass(String policy) {
    var table = new Customers(19, policy, ON_DEMAND, "delete.retention.ms=0");
    table.write(stampedNow(table, row(1, 0)), stampedNow(table, row(2, 0)));
    table.assertTableIsRight();
    table.write(tombstone(1));
    table.compact().compact();
    assertThat(table.site.read("new", 0, 0)).isEqualTo(table.rows());
  }

  @Test
  void anOpenOrAbortedValueOrTombstoneSupersedesNothing() {
    var table = new Customers(23, CLEAR_KEYS, ON_DEMAND, "delete.retention.ms=0");
    table.write(row(1, 0), row(1, 1), row(2, 0));
    var transaction = new TableTransaction(table.site, "job");
    transaction.write(List.of(row(1, 2), tombstone(2)));
    assertThat(table.compact().read()).isEqualTo(table.last());

    transaction.end(false);
    table.write(row(3, 0));
    assertThat(table.compact().compact().read()).isEqualTo(table.last());
  }

  @Test
  void aPassCrossesTheGapOfARecovery() {
    var table = new Customers(8, CLEAR_KEYS).churn(300, 100).compact();
    table.site.recover(0);
    assertThat(table.churn(100, 100).compact().read()).isEqualTo(table.last());
  }

  @Test
  void retentionWaitsWhileTheStreamIsOnlyCompactedAndNothingCanTrimIt() {
    var table = new Customers(9, CLEAR_KEYS).churn(1000, 100).compact();
    table.alter(1000L);
    table.sleep(60);
    assertThat(table.read()).isEqualTo(table.last());
    assertThatThrownBy(() -> trim(table, 10)).hasMessageContaining("only compacted");

    table.alter(null, "cleanup.policy=compact,delete");
    table.sleep(60);
    assertThat(table.read()).isEmpty();
    assertThat(table.leader().state().startOffset()).isEqualTo(1000);
    assertThat(table.logBytes(1)).isLessThan(10_000);
  }

  @Test
  void theTableOutlivesTheEndOfCompactionAndCanThenBeTrimmedAnywhere() {
    var table = new Customers(10, CLEAR_KEYS).churn(1000, 100).compact();
    table.alter(null, OFF);
    table.sleep(60);
    List<Event> last = table.last();
    assertThat(table.read()).isEqualTo(last);

    trim(table, last.get(33).offset());
    assertThat(table.read()).isEqualTo(last.subList(33, last.size()));
  }

  @Test
  void survivorsExpireInOrderByTimeAndBySize() {
    var table = new Customers(11, CLEAR_KEYS, "cleanup.policy=compact,delete");
    table.write(
        IntStream.range(0, 600)
            .mapToObj(n -> n < 200 ? row(n, 0) : stampedNow(table, row(n, 0)))
            .toArray(Event[]::new));
    table.compact().alter(Duration.ofDays(1).toMillis());
    table.sleep(20);
    assertThat(table.leader().state().startOffset()).isBetween(150L, 200L);

    table.site.call(
        StreamRoutes.ALTER, new Streams.Alteration(STREAM, null, null, 10_000L, null, null));
    table.sleep(20);
    int start = (int) table.leader().state().startOffset();
    assertThat(start).isBetween(400, 550);
    assertThat(table.read()).isEqualTo(table.written.subList(start, 600));
  }

  private static void trim(Customers table, long offset) {
    table.site.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, offset, null));
  }

  @Test
  void anErasedKeyIsAGapAtOnceAndItsDeletionIsAccepted() {
    var table = new Customers(12, BY_KEY);
    List<Event> first = table.write(row(1, 0), row(2, 0), row(1, 1));
    table.site.erase(ErasureState.ERASED, "1");
    table.write(tombstone(1));
    assertThat(table.read()).containsExactly(first.get(1));

    table.site.declare("archive", Reads.SEALED);
    assertThat(table.site.read("archive", 0, 0)).hasSize(4);
    table.compact().sleep(5);
    assertThat(table.site.read("archive", 0, 0)).map(Event::offset).containsExactly(1L);
  }

  @Test
  void anErasedRowWithAClearKeyStaysEvenIfItsWholeValueIsGone() {
    var table =
        new Customers(
            13,
            BY_KEY
                .replace("{people", "{clear: [key], people")
                .replace("key, value", "value")
                .replace(", owns: [key]", ""),
            "delete.retention.ms=0");
    table.write(row(1, 0), row(2, 0), row(3, 0));
    table.site.erase(ErasureState.ERASED, "1", "2");
    table.write(row(2, 1));
    table.compact().compact().sleep(5);
    assertThat(table.read()).map(Event::offset).containsExactly(0L, 2L, 3L);
  }

  @Test
  void aFilteredConsumerGetsItsRowsTombstone() {
    var table = new Customers(14, CLEAR_KEYS.replace("shop", "order"));
    table.site.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(
            "crm",
            STREAM,
            Reads.OPEN,
            List.of("order"),
            null,
            ConsumerInfo.Start.EARLIEST,
            null,
            null,
            null,
            null));
    table.write(record("2", "{\"type\":\"order\"}"), row(1, 0), tombstone(2));
    assertThat(table.site.read("crm", 0, 0)).map(Event::offset).containsExactly(0L, 2L);
  }

  @Test
  void aRecordNeedsAKeyButOneFromBeforeCompactionStays() {
    var table = new Customers(15, null, OFF);
    table.write(record(null, "a"), record(null, "b"));
    table.alter(null, ON);
    assertThat(table.compact().read()).isEqualTo(table.written);

    var bytes =
        ByteBuffer.wrap(BatchWriter.uncompressed(EventBatch.of(List.of(record(null, "c"))), 0));
    Appender appender = table.site.partitions(table.site.leader(0)).appender();
    var results = appender.append(List.of(new Appender.Batch(new PartitionId(STREAM, 0), bytes)));
    assertThat(table.site.world.await(results).getFirst().outcome())
        .isEqualTo(Outcome.INVALID_RECORD);
  }

  @Test
  void aSurvivorIsFoundByItsTime() {
    var table = new Customers(16, CLEAR_KEYS);
    table.write(
        IntStream.range(0, 900)
            .mapToObj(
                n ->
                    new Event(
                        0, 1000 + n, row(n % 600, n).key(), row(n % 600, n).value(), List.of()))
            .toArray(Event[]::new));
    table.compact();
    Partitions leader = table.site.partitions(table.site.leader(0));
    assertThat(
            LongStream.of(1100, 1777, 1900)
                .mapToObj(
                    time ->
                        table
                            .site
                            .world
                            .await(leader.offsetAt(new PartitionId(STREAM, 0), time))
                            .offset()))
        .containsExactly(300L, 777L, -1L);
  }

  @Test
  void aTombstonesTimeIgnoresTheClocksAndOutlivesItsLeaders() {
    var table = new Customers(17, null, "delete.retention.ms=100000");
    table.write(row(1, 0), tombstone(1));
    table
        .compact()
        .site
        .world
        .machines()
        .forEach(machine -> machine.jumpWallClock(Duration.ofDays(1)));
    for (int leader = 0; leader < 3; leader++) {
      table.sleep(25);
      assertThat(table.read()).hasSize(1);
      table.site.machine(table.site.leader(0)).kill();
      table.site.cluster.startAll();
    }
    table.sleep(55);
    assertThat(table.read()).isEmpty();
  }

  @Test
  void aPassWaitsWhileTheDisksHaveNoRoomForItsCopy() {
    var table = new Customers(20, CLEAR_KEYS, ON_DEMAND).churn(10, 10).compact().churn(3000, 2000);
    table.sleep(5);
    var disks = LOG_NODES.stream().map(node -> table.site.machine(node).disk()).toList();
    disks.forEach(disk -> disk.setCapacity(disk.usedBytes() + disk.usedBytes() / 30));
    table.sleep(1);
    table.beginPass();
    table.sleep(20);
    assertThat(table.progress().waitsFor()).contains("no room");
    table.assertTableIsRight();

    disks.forEach(disk -> disk.setCapacity(1L << 40));
    assertThat(table.awaitPass().read()).isEqualTo(table.last());
  }

  /** So many disks, the leader's first or last, have room for a third of the log. */
  @ParameterizedTest
  @CsvSource({"0,1", "1,1", "0,3"})
  void aPassThatCannotFitWritesNothingAndStopsNoAppend(int first, int count) {
    var table = new Customers(24, CLEAR_KEYS, OFF).churn(6000, 1_000_000);
    var disks = leaveRoomForAThirdOfTheLog(table, first, count);
    table.alter(null, ON);
    table.sleep(30);
    assertThat(table.site.hasAlarm("disk-full")).as("a disk is full").isFalse();
    assertThat(table.leader().files().rewrites()).as("pieces written").isZero();
    table.site.awaitAlarm("compaction-overdue");
    assertThat(table.site.alarms()).anyMatch(alarm -> alarm.toString().contains("has no room"));
    table.churn(10, 10).assertTableIsRight();

    disks.forEach(disk -> disk.setCapacity(1L << 40));
    assertThat(table.compact().read()).isEqualTo(table.last());
  }

  @Test
  void aLogThatIsMostlySupersededNeedsRoomOnlyForWhatStays() {
    var table = new Customers(25, CLEAR_KEYS, OFF).churn(6000, 500);
    leaveRoomForAThirdOfTheLog(table, 0, 3);
    table.alter(null, ON);
    assertThat(table.compact().read()).isEqualTo(table.last());
  }

  private static List<SimDisk> leaveRoomForAThirdOfTheLog(Customers table, int first, int count) {
    table.sleep(5);
    long room = table.logBytes(1) / 3;
    var disks = disksFromLeader(table, first, count);
    disks.forEach(disk -> disk.setCapacity((disk.usedBytes() + room) * 25 / 24));
    return disks;
  }

  private static List<SimDisk> disksFromLeader(Customers table, int first, int count) {
    int leader = table.site.leader(0);
    return IntStream.range(first, first + count)
        .mapToObj(n -> table.site.machine((leader - 1 + n) % 3 + 1).disk())
        .toList();
  }

  /**
   * Something else fills so many disks, the leader's first or last, into their reserve or to the
   * last byte. A majority with no byte left can commit nothing, and so can't be asked.
   */
  @ParameterizedTest
  @CsvSource({"0,1,0", "1,1,0", "0,2,0", "1,2,0", "0,3,0", "0,2,1", "1,2,1", "0,3,1"})
  void aPassOutlivesDisksThatFillInTheMiddleOfIt(int first, int count, int percentFree) {
    var table = new Customers(22, CLEAR_KEYS, ON_DEMAND).churn(3000, 2000);
    var disks = disksFromLeader(table, first, count);
    table.beginPass();
    table.awaitEntry();
    disks.forEach(disk -> disk.setCapacity(disk.usedBytes() * (100 + percentFree) / 100));
    table.sleep(20);
    if (count == 1) {
      assertThat(table.progress().goal()).isNull();
    } else if (percentFree > 0) {
      assertThat(table.progress().waitsFor()).contains("no room");
      table.assertTableIsRight();
    }

    disks.forEach(disk -> disk.setCapacity(1L << 40));
    assertThat(table.awaitPass().read()).isEqualTo(table.last());
  }

  @Test
  void aSealedReaderGetsSurvivorsByteForByte() {
    var table = new Customers(21, BY_KEY, OFF).churn(300, 40);
    table.site.declare("archive", Reads.SEALED);
    List<Event> before = table.site.read("archive", 0, 0);
    table.alter(null, ON);
    table.compact();
    assertThat(table.site.read("archive", 0, 0))
        .isEqualTo(table.last().stream().map(row -> before.get((int) row.offset())).toList());
  }

  @Test
  void aPassWaitsForTheKeepers() {
    var table = new Customers(18, BY_KEY);
    table.write(row(1, 0), row(1, 1));
    Quayside.KEEPERS.forEach(keeper -> table.site.machine(keeper).kill());
    table.beginPass();
    table.sleep(30);
    assertThat(table.leader().files().rewrites()).isZero();
    table.site.cluster.startAll();
    assertThat(table.awaitPass().read()).isEqualTo(table.last());
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = BY_KEY)
  void kafkajssRetryIsToldFromOtherEventsThoughAPassHasCoveredItsBatch(String policy) {
    var table = new Customers(26, policy);
    assertThat(sendAsKafkajs(table, row(1, 0), row(1, 1)).baseOffset()).isZero();
    table.compact().compact();

    assertThat(sendAsKafkajs(table, row(1, 0), row(1, 1)).baseOffset()).isZero();
    assertThat(sendAsKafkajs(table, row(2, 0), row(1, 1)).outcome())
        .isEqualTo(Outcome.OUT_OF_ORDER);
    if (policy != null) {
      table.site.erase(ErasureState.KEY_DESTROYED, "1");
      assertThat(sendAsKafkajs(table, row(1, 0), row(1, 1)).outcome())
          .as("a guess at erased values")
          .isEqualTo(Outcome.OUT_OF_ORDER);
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = BY_KEY)
  void kafkajssRetryOfACoveredBatchSucceedsUnderTheNextLeaders(String policy) {
    var table = new Customers(26, policy);
    sendAsKafkajs(table, row(1, 0), row(2, 0));
    table.write(row(1, 1), row(2, 1));
    int first = table.compact().site.leader(0);
    table.site.machine(first).kill();
    table.sleep(10);

    assertThat(sendAsKafkajs(table, row(1, 0), row(2, 0))).returns(0L, Appender.Result::baseOffset);
    assertThat(sendAsKafkajs(table, row(1, 0), row(2, 2)).outcome())
        .isEqualTo(Outcome.OUT_OF_ORDER);

    table.site.cluster.startAll();
    table.sleep(10);
    table.site.world.await(table.leader().replica().transferLeadership(new NodeId(first)));
    table.sleep(1);
    assertThat(table.site.leader(0)).isEqualTo(first);
    assertThat(sendAsKafkajs(table, row(1, 0), row(2, 0))).returns(0L, Appender.Result::baseOffset);

    if (policy == null) {
      table.site.readers(BY_KEY);
    }
    table.site.erase(ErasureState.KEY_DESTROYED, "1");
    assertThat(sendAsKafkajs(table, row(1, 0), row(2, 0)).outcome())
        .as("a guess at erased values")
        .isEqualTo(Outcome.OUT_OF_ORDER);
  }

  @Test
  void kafkajssRetryOfACoveredBatchSucceedsThoughSomeoneInItWasErasedBefore() {
    var table = new Customers(26, BY_KEY);
    table.site.erase(ErasureState.KEY_DESTROYED, "2");
    assertThat(sendAsKafkajs(table, row(1, 0), row(2, 0), row(1, 1)).baseOffset()).isZero();
    table.compact().compact();

    assertThat(sendAsKafkajs(table, row(1, 0), row(2, 0), row(1, 1)))
        .returns(0L, Appender.Result::baseOffset);
    assertThat(sendAsKafkajs(table, row(1, 2), row(2, 0), row(1, 1)).outcome())
        .isEqualTo(Outcome.OUT_OF_ORDER);
  }

  @Test
  @KnownBug("folds-5")
  void kafkajssRetryOfACoveredBatchSucceedsAfterEveryReplicaHasRestarted() {
    var table = new Customers(26, null);
    sendAsKafkajs(table, row(1, 0), row(1, 1));
    table.compact();
    Quayside.LOG_NODES.forEach(node -> table.site.machine(node).kill());
    table.site.cluster.startAll();
    table.sleep(10);

    assertThat(sendAsKafkajs(table, row(1, 0), row(1, 1))).returns(0L, Appender.Result::baseOffset);
  }

  private static Appender.Result sendAsKafkajs(Customers table, Event... events) {
    byte[] bytes =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(Orders.at(0, List.of(events))))
            .producer(Appender.REUSES_SEQUENCES | 1, (short) 0, 0)
            .toArray();
    var batch = new Appender.Batch(new PartitionId(STREAM, 0), ByteBuffer.wrap(bytes));
    return table
        .site
        .world
        .await(table.site.partitions(table.site.leader(0)).appender().append(List.of(batch)))
        .getFirst();
  }
}
