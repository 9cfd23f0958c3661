package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.quarantine.OldDisks;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every log node is put back on an image from before an event was assigned to person 7. */
class RecoveredAssignmentsTest {
  private static final String QUARANTINING = "version: 1\nunattributed: quarantine\n";
  private static final String JUNK = "a note about secret-7-";

  private final Quayside quayside =
      new Quayside(
          73,
          new Streams.NewStream(
              STREAM, 1, StreamInfo.Contents.SEALED, Orders.POLICY + QUARANTINING, 0, 0));
  private final List<SimDisk> images;
  private final KeyId quarantineKey;

  RecoveredAssignmentsTest() {
    quayside.declare("app", Reads.OPEN).append(0, Orders.history(0, 20, 10));
    quayside.append(0, List.of(Orders.event(0, JUNK)));
    quayside.world.runFor(ofSeconds(3));
    quarantineKey = Quarantines.keyOf(Quarantines.listed(latest()).getFirst());
    images = LOG_NODES.stream().map(node -> quayside.machine(node).disk().copy()).toList();
    quayside.call(
        QuarantineRoutes.ASSIGN, new QuarantineRoutes.Assignment(STREAM, 0, 20, List.of("7")));
  }

  private void putImagesBack() {
    quayside.world.runFor(ofSeconds(6));
    LOG_NODES.forEach(node -> quayside.machine(node).replaceDisk(images.get(node - 1).copy()));
    quayside.cluster.startAll();
    quayside.world.runFor(ofSeconds(20));
    quayside.call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING);
  }

  /** As `key-shard recover` would. The shard has lost only the destroyed key's erasure entry. */
  private void recoverKeyShard() {
    KeyTables tables = quayside.keys.get(quayside.anyNode().self().id()).tables();
    int shard = Identity.shardOf(quarantineKey.hi(), quayside.anyNode().settings().keyShards());
    int epoch = quayside.world.await(tables.ledger().recoverShards(0, List.of(shard))).epoch();
    quayside.world.runFor(ofSeconds(3));
    int rows = quayside.world.await(tables.extent(shard)).rows();
    var entered = quayside.world.await(tables.enter(shard, epoch, rows));
    quayside.world.await(tables.ledger().witness(shard, entered.extent()));
  }

  private void destroyQuarantineKey() {
    var listed = Quarantines.listed(quayside.anyNode().metadata().image());
    var keys = KeyIds.of(listed.stream().map(Quarantines::keyOf).toList());
    quayside.world.await(Ledger.connect(quayside.anyNode()).erase(keys, "gone", "tester"));
  }

  private String served() {
    return quayside.read("app", 0, 20).getFirst().valueText();
  }

  private List<SavedAssignment> saved() {
    return latest().all(SavedAssignment.TABLE);
  }

  private List<SavedEvent> events() {
    return latest().all(SavedEvent.TABLE);
  }

  private Rows latest() {
    return quayside.world.await(quayside.anyNode().metadata().latest());
  }

  private void checkDestruction() {
    OldDisks.requireHarmless(latest(), StreamInfo.require(latest(), STREAM));
  }

  @Test
  void itStaysMaskedIfTheyWereErased() {
    quayside.erase(KEY_DESTROYED, "7");

    putImagesBack();

    assertThat(served()).isNull();
  }

  @Test
  void itIsStillTheirsThoughTheQuarantineKeyWasDestroyed() {
    destroyQuarantineKey();

    putImagesBack();

    assertThat(served()).isEqualTo(JUNK);
  }

  @Test
  void itIsAssignedAgainBeforeThePartitionRepeatsALaterMigration() {
    quayside.readers(Orders.STRICTER + QUARANTINING).writers().backfill().cutover().retire();

    putImagesBack();

    assertThat(served()).isEqualTo(JUNK);
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(served()).isNull();
  }

  @Test
  void oneWhoseEventWasNotKeptIsSealedAfreshFromTheQuarantineKey() {
    // The periodic save of the same assignment may still be on its way, and would put it back.
    quayside.world.runFor(ofSeconds(3));
    SavedEvent kept = events().getFirst();
    SavedEvent none = SavedEvent.none(kept.streamId(), 0, kept.offset(), kept.generation(), 0);
    quayside.world.await(
        quayside.anyNode().metadata().update(tx -> tx.put(SavedEvent.TABLE, kept.key(), none)));

    putImagesBack();

    assertThat(served()).isEqualTo(JUNK);
    assertThat(events()).noneMatch(SavedEvent::isKept);
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(served()).isNull();
  }

  @Test
  void itIsStillTheirsAfterBothALaterMigrationAndTheDestructionOfTheKey() {
    quayside.readers(Orders.STRICTER + QUARANTINING).writers().backfill().cutover().retire();
    destroyQuarantineKey();
    assertThat(served()).as("before the recovery").isEqualTo(JUNK);

    putImagesBack();

    assertThat(served()).as("after the recovery").isEqualTo(JUNK);
    recoverKeyShard();
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(served()).isNull();
  }

  @Test
  void soItIsAfterTwoMigrationsWhichLeaveNothingOfTheirOldGenerations() {
    destroyQuarantineKey();
    for (String policy : List.of(Orders.STRICTER, Orders.POLICY)) {
      quayside.readers(policy + QUARANTINING).writers().backfill().cutover().retire();
    }
    assertThat(events()).map(SavedEvent::generation).containsExactly(3);
    assertThat(quayside.world.await(Ledger.connect(quayside.anyNode()).livingSecrets("assign")))
        .containsExactly(events().getFirst().secret());

    putImagesBack();
    recoverKeyShard();

    assertThat(served()).isEqualTo(JUNK);
    assertThat(quayside.await(Step.RETIRE).mismatches()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 333", "true, 666"})
  void noErasureInAMigrationEndsWhileTheOldGenerationsSecretLives(boolean deleted, int millis) {
    destroyQuarantineKey();
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(
                tx ->
                    Quarantines.listed(tx)
                        .forEach(key -> tx.delete(PlaintextCopy.TABLE, key.id()))));
    String secret = events().getFirst().secret();
    quayside.readers(Orders.STRICTER + QUARANTINING).writers().backfill().cutover();
    quayside.erase(KEY_DESTROYED, "3");
    quayside.world.runFor(ofSeconds(30));
    assertThat(quayside.erasure("3").state()).isEqualTo(KEY_DESTROYED);

    // Secrets are destroyed once a second.
    quayside.world.runFor(Duration.ofMillis(millis));
    if (deleted) {
      quayside.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(STREAM, true));
    } else {
      quayside.call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    }
    quayside.awaitErasure("3", ErasureState.ERASED);

    assertThat(quayside.world.await(Ledger.connect(quayside.anyNode()).livingSecrets("assign")))
        .doesNotContain(secret);
  }

  @Test
  void theKeyIsKeptWhileOldDisksHaveUnderItWhatAMigrationMayHaveAttributed() {
    checkDestruction();

    quayside.readers(Orders.STRICTER + QUARANTINING).writers().backfill().cutover().retire();

    assertThatThrownBy(this::checkDestruction).hasMessageContaining("its last migration");
  }

  @Test
  void orAssignedEventsThatHaveNoRoomUntilOthersExpire() {
    var random = new Random(1);
    for (int offset = 21; offset < 27; offset++) {
      byte[] noise = new byte[800_000];
      random.nextBytes(noise);
      quayside.append(0, List.of(new Event(0, 1, null, noise, List.of())));
      checkDestruction();
      quayside.call(
          QuarantineRoutes.ASSIGN,
          new QuarantineRoutes.Assignment(STREAM, 0, offset, List.of("7")));
    }
    assertThatThrownBy(this::checkDestruction).hasMessageContaining("its last assignment");

    quayside.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, 22, null));
    quayside.world.runFor(ofSeconds(5));

    checkDestruction();
    assertThat(events().stream().filter(SavedEvent::isKept).map(SavedEvent::offset))
        .containsExactly(22L, 23L, 24L, 25L, 26L);
  }

  @Test
  void oneThatWasNeverSavedIsSavedFromItsPartition() {
    String key = saved().getFirst().key();
    quayside.forget("assigned-events", events().getFirst().key());
    quayside.forget("assignments", key);

    quayside.world.runFor(ofSeconds(3));

    assertThat(saved()).hasSize(1);
    assertThat(events()).singleElement().matches(SavedEvent::isKept);
  }
}
