package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ConsumerInfo.Reads;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.KeyIds;
import java.util.List;
import org.junit.jupiter.api.Test;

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

  RecoveredAssignmentsTest() {
    quayside.declare("app", Reads.OPEN).append(0, Orders.history(0, 20, 10));
    quayside.append(0, List.of(Orders.event(0, JUNK)));
    quayside.world.runFor(ofSeconds(3));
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

  private void destroyQuarantineKey() {
    var listed = Quarantines.listed(quayside.anyNode().metadata().image());
    var keys = KeyIds.of(listed.stream().map(Quarantines::keyOf).toList());
    quayside.world.await(Ledger.connect(quayside.anyNode()).erase(keys, "gone", "tester"));
  }

  private String served() {
    return quayside.read("app", 0, 20).getFirst().valueText();
  }

  private List<SavedAssignment> saved() {
    return quayside.world.await(quayside.anyNode().metadata().latest()).all(SavedAssignment.TABLE);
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
    quayside.eventually("its event goes", ofSeconds(20), () -> !saved().getFirst().hasEvent());

    putImagesBack();

    assertThat(served()).isEqualTo(JUNK);
    quayside.erase(KEY_DESTROYED, "7");
    assertThat(served()).isNull();
  }

  @Test
  @KnownBug("rows-2")
  void itIsStillTheirsAfterBothALaterMigrationAndTheDestructionOfTheKey() {
    quayside.readers(Orders.STRICTER + QUARANTINING).writers().backfill().cutover().retire();
    quayside.eventually("its event goes", ofSeconds(20), () -> !saved().getFirst().hasEvent());
    destroyQuarantineKey();
    assertThat(served()).as("before the recovery").isEqualTo(JUNK);

    putImagesBack();

    assertThat(served()).as("after the recovery").isEqualTo(JUNK);
  }

  @Test
  void oneThatWasNeverSavedIsSavedFromItsPartition() {
    String key = saved().getFirst().key();
    var metadata = quayside.anyNode().metadata();
    quayside.world.await(metadata.update(tx -> tx.delete(SavedAssignment.TABLE, key)));

    quayside.world.runFor(ofSeconds(3));

    assertThat(saved()).singleElement().matches(SavedAssignment::hasEvent);
  }
}
