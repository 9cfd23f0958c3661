package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.segmentlog.JournaledLogs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What must hold before the old stream goes, and how the new one lives afterwards. */
class RetirementTest {
  private static final Duration MINUTE = Duration.ofSeconds(60);

  private static byte[] all(byte[] answers, byte answer) {
    Arrays.fill(answers, answer);
    return answers;
  }

  @Test
  void aKeyThatOnlyCachesStillHaveStopsTheDeletion() {
    var quayside = new Quayside(51, 1);
    quayside.tracing = false;
    quayside.append(0, Orders.history(0, 200, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.hearsay = answers -> all(answers, KeyInspector.NEVER_HAD_KEY);
    quayside.call(MigrationRoutes.RETIRE, ORDERS);

    String obstacle = quayside.awaitStatus(s -> s.state() == State.BLOCKED).waitingFor().getFirst();
    assertTrue(obstacle.contains("needs a key"), obstacle);
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));
  }

  @Test
  void anErasedPersonWhoseKeyStillUnwrapsRaisesAnAlarmAndDelaysTheDeletion() {
    var quayside = new Quayside(52, 1);
    quayside.tracing = false;
    quayside.append(0, Orders.history(0, 200, 50));
    quayside
        .readers(Orders.POLICY)
        .writers()
        .backfill()
        .cutover()
        .erase(ErasureState.KEY_DESTROYED, "7");
    quayside.hearsay = answers -> all(answers, KeyInspector.HAS_KEY);
    quayside.call(MigrationRoutes.RETIRE, ORDERS);

    quayside.eventually(
        "the alarm",
        MINUTE,
        () -> quayside.alarms().stream().anyMatch(a -> a.kind().equals("erased-key-lives")));
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));
    quayside.hearsay = answers -> answers;
    quayside.await(Step.RETIRE);
    quayside.awaitEndOf("erased-key-lives");
  }

  @Test
  void aConsumerThatAppearsDuringTheChecksKeepsTheOldStream() {
    var quayside = new Quayside(53, 1);
    quayside.append(0, Orders.history(0, 200, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().machine(3).kill();
    quayside.call(MigrationRoutes.RETIRE, ORDERS);
    quayside.declare("latecomer", Reads.SEALED).cluster.startAll();
    quayside.world.runFor(Duration.ofSeconds(20));

    assertEquals(State.BLOCKED, quayside.status().state());
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));
    quayside.cutover("latecomer").await(Step.RETIRE);
  }

  @Test
  void aNodeThatIsSlowToCheckItsReplicasIsNotCalledSilent() {
    var quayside = new Quayside(59, 1);
    quayside.append(0, Orders.history(0, 200, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().machine(3).kill();
    quayside.call(MigrationRoutes.RETIRE, ORDERS);
    quayside.awaitStatus(s -> s.waitingFor().toString().contains("node-3, which does not answer"));

    quayside.machine(2).slowDisk(Duration.ofSeconds(20));
    var said = new ArrayList<String>();
    for (int i = 0; i < 10; i++) {
      said.addAll(quayside.status().waitingFor());
    }
    List<String> ofTheSlow =
        said.stream().filter(line -> line.contains("node-2")).distinct().toList();
    assertEquals(List.of("Waiting for node-2 to check its replicas."), ofTheSlow);
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));

    quayside.machine(2).slowDisk(Duration.ofMillis(2));
    quayside.cluster.startAll();
    quayside.await(Step.RETIRE);
  }

  @Test
  void aReplicaThatMovesMidMigrationTakesItsRangesAndNobodyErased() {
    var quayside = new Quayside(54, 2).declare("app", Reads.OPEN);
    List<Event> events = quayside.append(0, Orders.history(0, 1500, 50));
    quayside
        .readers(Orders.POLICY)
        .writers()
        .beginBackfill(300)
        .awaitStatus(s -> s.eventsSealed() > 0);
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    var roles = List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
    var fourth =
        new NodeInfo(
            new NodeId(4), "node-4", roles, "node-4", "127.0.0.1", 4001, 4002, 4003, null, false);
    quayside.cluster.add(quayside.call(NodeRoutes.ADD, fourth));
    quayside.cluster.awaitJoined();
    quayside.call(NodeRoutes.DRAIN, new NodeRoutes.Drain("node-3", false));

    quayside.backfill().awaitErasure("7", ErasureState.ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(7)));
    quayside.eventually("the move", MINUTE, () -> quayside.partitions(3).hosted().isEmpty());
    assertEquals(quayside.rangeFiles(1), quayside.rangeFiles(4));
    quayside.cutover().retire();
    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
    assertEquals(Orders.without(events, 7), Orders.without(quayside.read("app", 0, 0)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aReplicaThatMovesAwayLeavesNothingInItsNodesJournal(int secondsLater) {
    var quayside =
        new Quayside(56, new Streams.NewStream(STREAM, 1, Contents.SEALED, Orders.POLICY, 0, 0));
    var roles = List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
    var fourth =
        new NodeInfo(
            new NodeId(4), "node-4", roles, "node-4", "127.0.0.1", 4001, 4002, 4003, null, false);
    quayside.cluster.add(quayside.call(NodeRoutes.ADD, fourth));
    quayside.machine(3).kill();
    quayside.cluster.start(3, new JournaledLogs(NodeMemory.usual()));
    quayside.cluster.awaitJoined();
    quayside.world.runFor(Duration.ofSeconds(secondsLater));
    quayside.readers(Orders.STRICTER).append(0, Orders.history(0, 5, 5));
    quayside.world.runUntil("node 3 has them", () -> quayside.disksShowing("city-").contains(3));

    quayside.call(NodeRoutes.DRAIN, new NodeRoutes.Drain("node-3", false));

    for (int n = 5; !quayside.partitions(3).hosted().isEmpty(); n++) {
      assertTrue(n < 10_000, "the replica never moves");
      quayside.append(0, Orders.history(n, 1, 5));
    }
    quayside.eventually(
        "the disk is struck off",
        MINUTE,
        () -> quayside.copies().stream().noneMatch(copy -> new NodeId(3).equals(copy.node())));
    assertFalse(quayside.disksShowing("city-").contains(3));
  }

  @Test
  void itsPresentPolicySealsAStreamAfreshOnlyOnRequest() {
    var quayside = new Quayside(56, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 100, 10));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    assertEquals(1, quayside.readers(Orders.POLICY).status().generation());

    quayside.call(
        MigrationRoutes.READERS, new MigrationRoutes.Readers(STREAM, Orders.POLICY, null, true));

    assertEquals(
        2, quayside.readers(Orders.POLICY).writers().backfill().cutover().retire().generation());
    assertEquals(events, quayside.read("app", 0, 0));
  }

  @Test
  void aStreamThatWasBornSealedCanBeMigratedToAStricterPolicy() {
    var quayside =
        new Quayside(55, new Streams.NewStream(STREAM, 1, Contents.SEALED, Orders.POLICY, 0, 0));
    List<Event> events = quayside.append(0, Orders.history(0, 600, 50));
    var same = new MigrationRoutes.Readers(STREAM, Orders.POLICY, null);
    assertTrue(quayside.refusal(MigrationRoutes.READERS, same).contains("nothing to migrate"));

    assertEquals(
        600,
        quayside.readers(Orders.STRICTER).writers().backfill().cutover().retire().eventsVerified());
    assertEquals(events, quayside.read("app", 0, 0));
    assertEquals(List.of(), quayside.disksShowing("city-"));
  }

  @Test
  void timesAreFoundInTheNewStream() {
    var quayside = new Quayside(56, 1);
    List<Event> events = quayside.append(0, Orders.history(0, 1000, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();

    for (int offset : List.of(0, 249, 250, 777, 999)) {
      var found =
          quayside
              .partitions(quayside.leader(0))
              .offsetAt(new PartitionId(STREAM, 0), events.get(offset).timestamp());
      assertEquals(offset, quayside.world.await(found).offset());
    }
  }

  @Test
  void retentionDeletesRangeFilesToo() {
    var quayside =
        new Quayside(57, new Streams.NewStream(STREAM, 1, Contents.PLAINTEXT, null, 0, 100_000));
    quayside.append(0, Orders.history(0, 500, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    quayside.append(0, Orders.history(500, 1500, 50));

    quayside.eventually(
        "the files are gone",
        MINUTE.multipliedBy(3),
        () -> LOG_NODES.stream().allMatch(id -> quayside.rangeFiles(id).isEmpty()));
    assertEquals(List.of(), quayside.alarms());
  }

  @Test
  void tenHealthyMinutesRaiseNoAlarm() {
    var quayside = new Quayside(58, 1).declare("app", Reads.OPEN);
    var events = new ArrayList<>(quayside.append(0, Orders.history(0, 2000, 300)));
    quayside.readers(Orders.POLICY).writers().beginBackfill(8);
    int read = 0;
    for (int turn = 0; turn < 120; turn++) {
      events.addAll(quayside.append(0, Orders.history(events.size(), 5, 300)));
      quayside.erase(ErasureState.ACCEPTED, Integer.toString(turn));
      read += quayside.read("app", 0, read).size();
      quayside.world.runFor(Duration.ofSeconds(5));
      // This producer does go on writing about the erased.
      assertEquals(
          List.of(),
          quayside.alarms().stream().filter(alarm -> !alarm.kind().equals("late-writes")).toList());
    }
    assertEquals(events.size(), read);
    assertTrue(quayside.status().hasFinished(Step.BACKFILL));
  }

  @Test
  void aLeaderThatLacksTheNewStreamServesItFromItsPeers() {
    var quayside = new Quayside(59, 1).declare("app", Reads.OPEN);
    List<Event> events = quayside.append(0, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    int leader = quayside.leader(0);
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals("migration.read-file") ? null : Duration.ZERO);
    quayside.rangeFiles(leader).forEach(quayside.machine(leader).disk()::remove);

    assertEquals(Orders.without(events), Orders.without(quayside.read("app", 0, 0)));
    assertEquals(
        List.of(leader, 0), List.of(quayside.leader(0), quayside.rangeFiles(leader).size()));
  }
}
