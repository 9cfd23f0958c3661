package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Consumers.View;
import io.shredlog.env.NodeId;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer that is served another stream than the one it was moved to. */
class WrongStreamTest {
  private static final int HISTORY = 100;
  private static final List<String> CONSUMERS = List.of("archive", "billing", "laggard");

  private static Quayside backfilled(long seed) {
    var quayside = new Quayside(seed, 1);
    quayside.append(0, Orders.history(0, HISTORY, 10));
    quayside.declare("archive", Reads.SEALED).declare("billing", Reads.OPEN);
    quayside.declare("laggard", Reads.SEALED);
    quayside.readers(Orders.POLICY).writers().backfill();
    quayside.append(0, Orders.history(HISTORY, 20, 10));
    return quayside;
  }

  private static void readFor(Quayside quayside, Duration time, long from) {
    for (long end = quayside.world.nanos() + time.toNanos(); quayside.world.nanos() < end; ) {
      CONSUMERS.forEach(consumer -> quayside.read(consumer, 0, from));
      quayside.world.runFor(Duration.ofMillis(300));
    }
  }

  private static List<Alarm> alarms(Quayside quayside) {
    return quayside.alarms().stream()
        .filter(alarm -> alarm.kind().equals("consumer-wrong-stream"))
        .toList();
  }

  private static List<String> wronged(Quayside quayside) {
    return alarms(quayside).stream().map(Alarm::consumer).sorted().toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, HISTORY})
  void aNodeThatMissesACutoverIsNamedWithinAMinute(int from) {
    var quayside = backfilled(61);
    quayside.freezeRouting(quayside.leader(0));
    quayside.cutover("archive", "billing");
    readFor(quayside, Duration.ofSeconds(30), from);

    assertTrue(quayside.read("archive", 0, from).getFirst().valueText().contains(Orders.SECRET));
    assertEquals(List.of("archive", "billing"), wronged(quayside));
    for (Alarm alarm : alarms(quayside)) {
      assertEquals(STREAM, alarm.stream());
      assertTrue(alarm.message().contains("node-" + quayside.leader(0) + " served it the old"));
    }
  }

  @Test
  void aLeaderThatHearsOfNoMetadataGivesNoPlaintextAfterASealedConsumersCutover() {
    var quayside = backfilled(65);
    int leader = quayside.leader(0);
    var controller =
        quayside.cluster.context(leader).groups().find(GroupKind.CONTROLLER.group(0)).orElseThrow();
    if (controller.status().leading()) {
      quayside.world.await(controller.transferLeadership(new NodeId(leader % 3 + 1)));
      quayside.world.runFor(Duration.ofSeconds(1));
    }
    var deaf = new NodeId(leader);
    var admin = quayside.cluster.context(leader % 3 + 1).admin();
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, reply) ->
                method.startsWith("metadata.") && from.equals(deaf) && !reply
                    ? null
                    : Duration.ZERO);

    quayside.world.await(admin.call("admin", MigrationRoutes.CUTOVER, Quayside.moving("archive")));

    var want = new Fetch.Want(new PartitionId(STREAM, 0), 0, 1 << 16);
    var reader = new Fetch.Reader("archive", true);
    var fetch = new Fetch(reader, List.of(want), 1, 1 << 16, Duration.ofMillis(200));
    Fetch.Part part =
        quayside.world.await(quayside.partitions(leader).fetch(fetch)).release().getFirst();
    for (var batch : part.batches()) {
      assertFalse(
          new EventBatch().read(batch).events().getFirst().valueText().contains(Orders.SECRET));
    }
    quayside.world.network().heal();
    assertFalse(quayside.read("archive", 0, 0).getFirst().valueText().contains(Orders.SECRET));
  }

  @Test
  void aRunOfOtherCutoversHidesNothing() {
    var quayside = backfilled(64);
    quayside.freezeRouting(quayside.leader(0));
    quayside.cutover("billing");
    for (int n = 0; n < 30; n++) {
      quayside.declare("app-" + n, Reads.OPEN).cutover("app-" + n);
      readFor(quayside, Duration.ofSeconds(1), 0);
    }
    assertEquals(List.of("billing"), wronged(quayside));
  }

  @Test
  void oneMisroutedReadIsReportedAndTheAlarmThenEnds() {
    var quayside = backfilled(62).cutover("archive", "billing");
    readFor(quayside, Duration.ofSeconds(20), 0);
    assertEquals(List.of(), wronged(quayside));

    quayside.misrouting = view -> new View(1, false, view.types(), view.quarantine());
    CONSUMERS.forEach(consumer -> quayside.read(consumer, 0, 0));
    quayside.misrouting = view -> view;
    readFor(quayside, Duration.ofSeconds(10), 0);
    assertEquals(List.of("archive", "laggard"), wronged(quayside));

    quayside.world.runFor(Duration.ofMinutes(10));
    assertEquals(List.of(), wronged(quayside));
  }

  @Test
  void quickMovesBackAndForthAndFailOversRaiseNothing() {
    var quayside = backfilled(63);
    for (int round = 0; round < 3; round++) {
      readFor(quayside, Duration.ofSeconds(16), 0);
      quayside.cutover();
      CONSUMERS.forEach(consumer -> quayside.read(consumer, 0, 0));
      quayside.call(
          MigrationRoutes.ROLLBACK, new MigrationRoutes.Rollback(STREAM, CONSUMERS, false));
      readFor(quayside, Duration.ofSeconds(8), 0);
      assertEquals(List.of(), wronged(quayside));
    }
    quayside.machine(quayside.leader(0)).cutPower();
    quayside.cutover();
    readFor(quayside, Duration.ofSeconds(30), 0);
    assertEquals(List.of(), wronged(quayside));
  }
}
