package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.server.ChunkCipher;
import io.shredlog.cluster.Switches;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Ledger;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large append is stored as a templated block, which a backup copies as it is. */
class BlocksInBackupsTest {
  private static final String[] CROWD =
      IntStream.range(0, 200).mapToObj(n -> "p" + n).toArray(String[]::new);

  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, POLICY).visit(CROWD);

  @Test
  void itIsRestoredWithoutThoseWhoWereErasedSince() {
    owner.backUp(store);
    assertThat(savedBatches()).isNotEmpty().allMatch(BlockBatch::isBlock);
    owner.erase("p150", ErasureState.ERASED);

    Site drill = owner.attached().restore(store);

    assertThat(drill.names())
        .isEqualTo(IntStream.range(0, 200).mapToObj(n -> n == 150 ? "null" : "P" + n).toList());
    assertThat(drill.read()).isEqualTo(owner.read());
  }

  @Test
  void aLaterBackupThatSharesItIsRestoredFromATrimInItsMiddle() {
    owner.backUp(store);
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 120, null));
    owner.backUp(store);
    assertThat(savedBatches()).isNotEmpty().allMatch(BlockBatch::isBlock);

    Site drill = owner.attached().restore(store);

    var restored =
        drill.services(drill.leader()).partitions().find(new PartitionId(Site.STREAM, 0));
    assertThat(restored.orElseThrow().state().startOffset()).isEqualTo(120);
    var events = new EventBatch();
    drill.eventually(
        "the rest is served",
        () -> {
          drill.fetch(drill.leader(), 120 + events.count()).batches().forEach(events::read);
          return events.count() >= 80;
        });
    assertThat(events.events().stream().map(Site::nameIn))
        .isEqualTo(IntStream.range(120, 200).mapToObj(n -> "P" + n).toList());
  }

  @Test
  void beforeTheSwitchItIsWrittenAsThePreviousReleaseCanRestoreIt() {
    owner.world.await(owner.node().metadata().update(Switches::holdBack));
    owner.world.await(owner.node().metadata().awaitSpread());

    owner.backUp(store);

    assertThat(savedBatches()).isNotEmpty().noneMatch(BlockBatch::isBlock);
  }

  /** Those of the newest backup. */
  private List<ByteBuffer> savedBatches() {
    var repository = new Repository(store);
    String id = repository.ids().stream().max(String::compareTo).orElseThrow();
    Manifest manifest = repository.manifest(id).manifest();
    var place = new Place(id, manifest.outline().streams().getFirst(), 0);
    String name = ChunkCipher.secretName(id, place.stream().info().id());
    byte[] secret = owner.world.await(Ledger.connect(owner.node()).secret(name));
    return manifest.eventsOf(place).chunks().stream()
        .map(chunk -> ChunkCipher.decrypt(secret, place, repository.events(chunk)))
        .flatMap(bytes -> BatchHeader.split(ByteBuffer.wrap(bytes)).stream())
        .toList();
  }
}
