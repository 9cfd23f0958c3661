package io.shredlog.migration;

import static io.shredlog.keyshards.shard.ShardTable.ROW_BYTES;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Identity;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retirement on the shards' proofs, with faults planted in the real tables and keyrings. */
class KeyProofTest {
  private static final int SLOT_AT = KeyId.SIZE;
  private static final int WRAPPED_AT = SLOT_AT + Long.BYTES;

  private final Quayside quayside = new Quayside(61, 2);

  @Test
  void aSoundRegistryIsAskedAboutNobodyEvenAfterRestartsAndErasures() {
    var questions = new AtomicInteger();
    quayside.hearsay =
        answers -> {
          questions.incrementAndGet();
          return answers;
        };
    migrate();
    quayside.erase(ErasureState.KEY_DESTROYED, "7", "8");
    LOG_NODES.forEach(node -> quayside.machine(node).kill());
    quayside.cluster.startAll();
    quayside.cluster.awaitJoined();
    quayside.erase(ErasureState.ACCEPTED, "9");
    quayside.retire();

    assertEquals(0, questions.get());
    assertEquals(List.of(), quayside.disksShowing(Orders.SECRET));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLivingPersonsPuncturedSlotStopsTheDeletion(boolean tracing) {
    quayside.tracing = tracing;
    migrate();
    byte[] rows = rows("7");
    String twin =
        IntStream.iterate(1000, n -> n + 1)
            .mapToObj(Integer::toString)
            .filter(person -> shardOf(person) == shardOf("7"))
            .findFirst()
            .orElseThrow();
    var sameSlot = ByteBuffer.allocate(ROW_BYTES).putLong(idOf(twin).hi()).putLong(idOf(twin).lo());
    sameSlot.putLong(rowOf("7", rows).getLong(SLOT_AT));
    quayside.world.await(tables().mend(shardOf("7"), 1, rows.length / ROW_BYTES, sameSlot.array()));
    quayside.erase(ErasureState.KEY_DESTROYED, twin);

    assertStopsForAKey();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableThatRegrewWithSomeoneElseStopsTheDeletion(boolean tracing) {
    quayside.tracing = tracing;
    migrate();
    regrow("7", row -> row.putLong(Long.BYTES, 12345));

    assertStopsForAKey();
  }

  @Test
  void aTableThatRegrewWithAnotherKeyForTheSamePersonStopsTheDeletion() {
    migrate();
    regrow("7", row -> row.putLong(WRAPPED_AT, 12345));

    assertStopsForAKey();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anErasedPersonsRowThatTheKeepersCanUnwrapRaisesAnAlarm(boolean tracing) {
    quayside.tracing = tracing;
    migrate();
    byte[] before = rows("7");
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    rowOf("7", before).putLong(SLOT_AT, 5000);
    replace("7", before);
    quayside.call(MigrationRoutes.RETIRE, ORDERS);

    quayside.eventually(
        "the alarm",
        Duration.ofSeconds(60),
        () -> quayside.alarms().stream().anyMatch(a -> a.kind().equals("erased-key-lives")));
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));
  }

  @Test
  void aRecoveredPartitionProvesItsKeysAgainThoughTheControllerIsPastThat() {
    migrate();
    regrow("7", row -> row.putLong(Long.BYTES, 12345));
    for (int partition = 0; partition < 2; partition++) {
      quayside.recover(partition);
    }
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(
                tx -> {
                  Migration migration = tx.all(Migration.TABLE).getFirst();
                  tx.put(Migration.TABLE, migration.streamId(), migration.at(Stage.RETIRED));
                  tx.put(StreamInfo.TABLE, STREAM, StreamInfo.require(tx, STREAM).retired());
                }));

    quayside.eventually(
        "the deletion",
        Duration.ofMinutes(2),
        () -> quayside.disksShowing(Orders.SECRET).isEmpty());
    assertTrue(Orders.without(quayside.read("app", 0, 0)).toString().contains(Orders.secretOf(7)));
    quayside.awaitStatus(status -> status.state() == State.DONE);
  }

  @Test
  void aProofFromBeforeKeysWereGivenUpDoesNotCount() {
    int down = retireUpToAMissingNode();
    regrow("7", row -> row.putLong(Long.BYTES, 12345));
    int shard = shardOf("7");
    int rows = rows("7").length / ROW_BYTES;
    quayside.world.await(tables().ledger().recoverShards(0, List.of(shard)));
    quayside.world.await(tables().enter(shard, 1, rows));
    quayside.cluster.start(down);

    quayside.world.runFor(Duration.ofSeconds(20));

    assertIsStoppedForAKey();
  }

  @Test
  void norDoesOneThatTheShardsHaveLongBeenUnableToRepeat() {
    int down = retireUpToAMissingNode();
    quayside
        .world
        .network()
        .intercept((_, _, method, _) -> method.startsWith("keys.prove") ? null : Duration.ZERO);
    quayside.world.runFor(Duration.ofMinutes(1));
    quayside.cluster.start(down);
    quayside.world.runFor(Duration.ofSeconds(30));
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));

    quayside.world.network().heal();
    quayside.awaitStatus(status -> status.state() == State.DONE);
  }

  /** The keys are proven, and then retirement waits for the node that it gives. */
  private int retireUpToAMissingNode() {
    migrate();
    quayside.machine(3).kill();
    quayside.world.runFor(Duration.ofSeconds(10));
    quayside.call(MigrationRoutes.RETIRE, ORDERS);
    quayside.world.runFor(Duration.ofSeconds(1));
    return 3;
  }

  private void migrate() {
    quayside.append(0, Orders.history(0, 600, 50));
    quayside.append(1, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
  }

  private void assertStopsForAKey() {
    quayside.call(MigrationRoutes.RETIRE, ORDERS);
    assertIsStoppedForAKey();
  }

  private void assertIsStoppedForAKey() {
    String obstacle = quayside.awaitStatus(s -> s.state() == State.BLOCKED).waitingFor().getFirst();
    assertTrue(obstacle.contains("needs a key"), obstacle);
    assertEquals(LOG_NODES, quayside.disksShowing(Orders.SECRET));
  }

  /** The table keeps its length and its slots, and no epoch begins. */
  private void regrow(String person, Consumer<ByteBuffer> change) {
    byte[] rows = rows(person);
    change.accept(rowOf(person, rows));
    replace(person, rows);
  }

  private void replace(String person, byte[] rows) {
    quayside.world.await(tables().cut(shardOf(person), 1, 0));
    quayside.world.await(tables().mend(shardOf(person), 1, 0, rows));
    quayside.world.runFor(Duration.ofSeconds(1));
  }

  private byte[] rows(String person) {
    return quayside.world.await(tables().read(shardOf(person), 0, 1000)).bytes();
  }

  private ByteBuffer rowOf(String person, byte[] rows) {
    int at = 0;
    while (ByteBuffer.wrap(rows).getLong(at) != idOf(person).hi()) {
      at += ROW_BYTES;
    }
    return ByteBuffer.wrap(rows).slice(at, ROW_BYTES);
  }

  private int shardOf(String person) {
    return Identity.shardOf(idOf(person).hi(), quayside.anyNode().settings().keyShards());
  }

  private KeyId idOf(String person) {
    return keys().hasher().hash(PersonId.parse(person));
  }

  private KeyTables tables() {
    return keys().tables();
  }

  private Keys keys() {
    return quayside.keys.get(new NodeId(1));
  }
}
