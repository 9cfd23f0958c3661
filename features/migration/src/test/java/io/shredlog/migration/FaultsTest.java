package io.shredlog.migration;

import static io.shredlog.migration.Quayside.KEEPERS;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.ORDERS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults may cost a migration time, and never a right answer. */
class FaultsTest {
  private static final Duration A_WHILE = Duration.ofSeconds(20);

  /** {@code -Dmigration.seeds=N} tries more. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("migration.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyStepResumesAfterAnyFault(long seed) {
    var quayside = new Quayside(seed, 2).declare("app", Reads.OPEN);
    var first = new ArrayList<>(quayside.append(0, Orders.history(0, 1500, 200)));
    List<Event> second = quayside.append(1, Orders.history(1500, 500, 200));

    quayside.call(
        MigrationRoutes.READERS, new MigrationRoutes.Readers(Quayside.STREAM, Orders.POLICY, null));
    strike(quayside);
    quayside.await(Step.READERS);
    quayside.call(MigrationRoutes.WRITERS, ORDERS);
    strike(quayside);
    quayside.await(Step.WRITERS);
    first.addAll(quayside.appendIdempotently(0, Orders.history(2000, 100, 300)));
    quayside.erase(ErasureState.ACCEPTED, "0");
    strike(quayside);
    quayside.beginBackfill(200);
    for (int person = 1; person <= 3; person++) {
      quayside.erase(ErasureState.ACCEPTED, Integer.toString(person));
      strike(quayside);
    }
    quayside.backfill().awaitErasure("3", ErasureState.ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(3)));
    quayside.cutover().call(MigrationRoutes.RETIRE, ORDERS);
    strike(quayside);
    MigrationStatus done = quayside.await(Step.RETIRE);
    LOG_NODES.forEach(id -> quayside.machine(id).cutPower());
    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
    quayside.cluster.startAll();

    assertEquals(0, done.mismatches());
    assertEquals(Orders.without(first, 0, 1, 2, 3), Orders.without(quayside.read("app", 0, 0)));
    assertEquals(Orders.without(second, 0, 1, 2, 3), Orders.without(quayside.read("app", 1, 0)));
    assertEquals(quayside.rangeFiles(1), quayside.rangeFiles(2));
    assertEquals(quayside.rangeFiles(1), quayside.rangeFiles(3));
  }

  /** One fault, at a random moment and for a random time, and then its repair. */
  private static void strike(Quayside quayside) {
    RandomGenerator random = quayside.world.random();
    quayside.world.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(11))));
    int victim = LOG_NODES.get(random.nextInt(LOG_NODES.size()));
    Runnable repair = () -> {};
    switch (random.nextInt(6)) {
      case 0 -> quayside.machine(victim).cutPower();
      case 1 -> quayside.cluster.ids().forEach(id -> quayside.machine(id).cutPower());
      case 2 -> quayside.world.network().isolate(new NodeId(victim));
      case 3 -> KEEPERS.forEach(id -> quayside.machine(id).kill());
      case 4 -> quayside.world.network().degrade(0.05, 0.05, 0.1, Duration.ofMillis(500));
      default -> {
        quayside.machine(victim).pause();
        repair = quayside.machine(victim)::resume;
      }
    }
    quayside.world.runFor(Duration.ofMillis(random.nextInt(8000)));
    repair.run();
    quayside.world.network().heal();
    quayside.cluster.startAll();
  }

  @Test
  void theBackfillGoesOnWithoutOneReplicaButRetirementWaitsForIt() {
    var quayside = new Quayside(41, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers().machine(3).kill();
    quayside.backfill().cutover().call(MigrationRoutes.RETIRE, ORDERS);
    quayside.world.runFor(A_WHILE);

    assertTrue(quayside.status().waitingFor().toString().contains("node-3"));
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));
    quayside.cluster.startAll();
    quayside.await(Step.RETIRE);
    assertEquals(quayside.rangeFiles(1), quayside.rangeFiles(3));
    assertEquals(events, quayside.read("app", 0, 0));
  }

  @Test
  void withoutTheKeepersNothingIsSealedAndNothingIsCopiedInTheClear() {
    var quayside = new Quayside(42, 1);
    quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers();
    KEEPERS.forEach(id -> quayside.machine(id).kill());
    quayside.world.runFor(Duration.ofSeconds(6));
    quayside.beginBackfill(0).world.runFor(A_WHILE);

    assertEquals(0, quayside.status().eventsSealed());
    LOG_NODES.forEach(id -> assertEquals(List.of(), quayside.rangeFiles(id)));
    quayside.cluster.startAll();
    assertEquals(1000, quayside.await(Step.BACKFILL).eventsVerified());
  }

  @Test
  void aFullDiskOnOneReplicaLeavesTheWorkToTheOthers() {
    var quayside = new Quayside(43, 1);
    quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers();
    var disk = quayside.machine(3).disk();
    disk.setCapacity(disk.usedBytes() + 12_000);

    assertEquals(1000, quayside.backfill().status().eventsVerified());
    assertFalse(quayside.rangeFiles(1).equals(quayside.rangeFiles(3)));
    disk.setCapacity(1L << 40);
    quayside.cutover().retire();
    assertEquals(quayside.rangeFiles(1), quayside.rangeFiles(3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void deletingAStreamInMidBackfillLeavesNothingOfIt(long seed) {
    var quayside = new Quayside(seed, 2);
    quayside.append(0, Orders.history(0, 2000, 50));
    quayside.readers(Orders.POLICY).writers().beginBackfill(0);
    quayside.world.runFor(Duration.ofMillis(quayside.world.random().nextInt(30)));
    quayside.world.await(quayside.anyNode().streams().delete(Quayside.STREAM));
    quayside.world.runFor(A_WHILE.multipliedBy(2));

    assertEquals(List.of(), quayside.copies());
    assertEquals(List.of(), quayside.alarms());
    assertEquals(List.of(), quayside.anyNode().metadata().image().all(Migration.TABLE));
    for (int id : LOG_NODES) {
      assertEquals(
          List.of(),
          quayside.machine(id).disk().contents().keySet().stream()
              .filter(path -> path.contains("/ranges/"))
              .toList());
    }
  }

  @Test
  void aReplicaWhoseSnapshotIsAheadOfItsLogIsNotCleanYet() {
    var quayside = new Quayside(45, 1);
    quayside.load(0, 50, 70, Orders.history(50, 20, 10));
    quayside.world.runFor(Duration.ofSeconds(3));
    quayside.append(0, Orders.history(70, 20, 10));
    quayside.readers(Orders.POLICY).writers();
    int leader = quayside.leader(0);
    quayside.world.await(quayside.partitions(leader).hosted().getFirst().replica().snapshotNow());
    // With no lease the leader sends no plaintext, so the new replica has only the snapshot.
    KEEPERS.forEach(id -> quayside.machine(id).cutPower());
    quayside.world.runFor(Duration.ofSeconds(7));
    int emptied = leader % 3 + 1;
    quayside.machine(emptied).cutPower();
    quayside.machine(emptied).replaceDisk(new SimDisk());
    quayside.cluster.start(emptied);
    quayside.world.runFor(A_WHILE);

    quayside.cluster.startAll();
    assertEquals(40, quayside.backfill().status().eventsVerified());
  }

  @Test
  void retirementWorksOutTheKeyIdsOfRangesThatHaveNoMarks() {
    var quayside = new Quayside(44, 1);
    quayside.tracing = false;
    quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    assertEquals(0, quayside.retire().mismatches());
  }

  @Test
  void aLeaderWhoseSuccessorMayHaveCommittedTheBoundaryWritesNoPlaintext() {
    var quayside = new Quayside(49, 1).readers(Orders.POLICY);
    int old = quayside.leader(0);
    var id = new PartitionId(Quayside.STREAM, 0);
    quayside
        .world
        .network()
        .intercept(
            (from, to, method, _) ->
                (from.value() == old || to.value() == old) && method.startsWith("raft.")
                    ? null
                    : Duration.ZERO);
    quayside.world.runFor(Duration.ofMillis(1200));
    var batch =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(List.of(Orders.order(0, 7, 8))))
            .toArray();

    var _ =
        quayside
            .partitions(old)
            .appender()
            .append(List.of(new Appender.Batch(id, ByteBuffer.wrap(batch))));
    quayside.world.runFor(Duration.ofMillis(500));

    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
  }
}
