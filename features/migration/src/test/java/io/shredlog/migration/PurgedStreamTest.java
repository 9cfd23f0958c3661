package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.holds.EventDeletion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A plaintext stream loses its personal values, and is then classified as having none. */
class PurgedStreamTest {
  private final Customers table =
      new Customers(5, null, Customers.ON_DEMAND, "cleanup.policy=delete");
  private final Quayside site = table.site;

  enum Way {
    COMPACTION,
    TRIM,
    RETENTION
  }

  PurgedStreamTest() {
    table.write(Customers.row(7, 0));
    table.sleep(2);
  }

  @ParameterizedTest
  @EnumSource
  void aNodeThatMissedItHoldsErasuresUpUntilItHasCaughtUp(Way way) {
    site.machine(3).kill();
    purge(way);
    classify(Contents.NO_PERSONAL_DATA);
    classify(Contents.NO_PERSONAL_DATA);

    assertErasureWaitsFor("disk 3");
    site.cluster.start(3);
    assertCleanOnceErased();
  }

  @Test
  void soDoesAnImageFromBefore() {
    SimDisk image = site.machine(3).disk().copy();
    purge(Way.COMPACTION);
    classify(Contents.NO_PERSONAL_DATA);
    table.sleep(10);
    assertThat(site.copies()).isEmpty();

    site.machine(3).kill();
    site.machine(3).replaceDisk(image);
    site.cluster.start(3);
    site.world.runUntil(
        "the stream is listed on that disk",
        () -> site.copies().stream().anyMatch(copy -> STREAM.equals(copy.stream())));
    site.machine(3).kill();

    assertErasureWaitsFor("disk 3");
    site.cluster.start(3);
    assertCleanOnceErased();
  }

  @Test
  void aDiskThatWasLostBeforeStaysListed() {
    site.machine(3).replaceDisk(new SimDisk());
    site.cluster.startAll();
    table.sleep(10);
    purge(Way.COMPACTION);
    classify(Contents.NO_PERSONAL_DATA);

    assertErasureWaitsFor("lost-disk 3");
  }

  @Test
  void whatATrimLeavesInAFileIsListedUntilTheFileGoes() {
    trimWithinAFile();

    assertErasureWaitsFor("disk 1", "disk 2", "disk 3");
    trimBefore(2);
    assertCleanOnceErased();
  }

  @Test
  void thatCanBeWrittenOffForAsLongAsTheWordStands() {
    trimWithinAFile();
    for (PlaintextCopy copy : site.copies()) {
      site.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(copy.id(), null));
    }
    site.erase(ErasureState.ERASED, "8");

    classify(Contents.PLAINTEXT);
    assertErasureWaitsFor("disk 1", "disk 2", "disk 3");
  }

  @Test
  void aRecoveryThatUndoesItMakesTheStreamPlaintextAgain() {
    var network = site.world.network();
    network.partition(List.of(new NodeId(3)), List.of(new NodeId(1), new NodeId(2)));
    table.sleep(10);
    purge(Way.COMPACTION);
    classify(Contents.NO_PERSONAL_DATA);
    var survivor = site.partitions(3).find(new PartitionId(STREAM, 0)).orElseThrow();
    site.world.await(survivor.replica().recoverAlone());
    network.heal();

    site.eventually(
        "it is plaintext",
        Duration.ofMinutes(1),
        () ->
            StreamInfo.require(site.anyNode().metadata().image(), STREAM).contents()
                == Contents.PLAINTEXT);
  }

  @Test
  void aStreamThatDeletedNothingWaitsForNoNode() {
    site.machine(3).kill();
    classify(Contents.NO_PERSONAL_DATA);

    site.erase(ErasureState.ERASED, "8");
  }

  private void purge(Way way) {
    switch (way) {
      case COMPACTION -> {
        table.write(Customers.record("7", "{}"));
        table.alter(null, "cleanup.policy=compact");
        table.compact();
      }
      case TRIM -> trimBefore(1);
      case RETENTION -> table.alter(1000L);
    }
    site.eventually("it is deleted", Customers.PATIENCE, () -> !disksShowingHer().contains(1));
  }

  private void trimWithinAFile() {
    table.write(Customers.record("prices", "{}"));
    trimBefore(1);
    table.sleep(5);
    assertThat(disksShowingHer()).hasSize(3);
    classify(Contents.NO_PERSONAL_DATA);
  }

  private void trimBefore(long offset) {
    site.call(EventDeletion.TRIM, new EventDeletion.Trim(STREAM, 0, offset, null));
  }

  private void classify(Contents contents) {
    site.call(StreamRoutes.CLASSIFY, new StreamRoutes.Classification(STREAM, contents));
  }

  private void assertErasureWaitsFor(String... copies) {
    site.erase(ErasureState.KEY_DESTROYED, "7");
    table.sleep(15);
    assertThat(site.erasure("7").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(site.copies())
        .filteredOn(copy -> copy.writtenOff() == null)
        .extracting(copy -> copy.kind() + " " + copy.node())
        .containsExactlyInAnyOrder(copies);
  }

  private void assertCleanOnceErased() {
    site.awaitErasure("7", ErasureState.ERASED);
    assertThat(disksShowingHer()).isEmpty();
  }

  private List<Integer> disksShowingHer() {
    return site.disksShowing(Orders.secretOf(7));
  }
}
