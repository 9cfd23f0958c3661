package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.Manifest;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.server.ChunkCipher;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.holds.EventDeletion;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A secret is gone once its destruction is committed, though that may not finish for long. */
class RevocationTest {
  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, null).visit("ada");

  private void stallRootChanges() {
    owner
        .world
        .network()
        .intercept((_, _, method, _) -> method.equals("keeper.deposit") ? null : Duration.ZERO);
  }

  @Test
  void aBackupSurvivesThoughItsForerunnersRevocationStalls() {
    owner.backUp(store);
    owner.migrate(Site.POLICY, Step.READERS, Step.RETIRE);
    stallRootChanges();

    owner.backUp(store);

    assertThat(owner.backups()).extracting(b -> b.revokedStreams().size()).containsExactly(1, 0);
    assertThat(owner.kindsOfCopy()).contains("backup");
    owner.world.network().heal();
    owner.eventually("the revocation is finished", () -> !owner.kindsOfCopy().contains("backup"));
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA");
  }

  @Test
  void aBackupWhoseSecretIsGoneIsNotCalledWhole() {
    String id = owner.backUp(store).backup().id();
    String streamId = StreamInfo.require(owner.node().metadata().image(), Site.STREAM).id();
    owner.world.await(
        Ledger.connect(owner.node()).destroySecret(ChunkCipher.secretName(id, streamId)));

    BackupInfo checked =
        owner.call(BackupRoutes.CHECK, new Repository(store).newest().claim()).info();

    assertThat(checked.revokedStreams()).containsExactly(Site.STREAM);
    owner.eventually("its revocation is noted", () -> !owner.kindsOfCopy().contains("backup"));
  }

  @Test
  void aLaterBackupOpensNoChunkThatOnlyARevokedOneHad() {
    String first = owner.backUp(store).backup().id();
    owner.visit("ben").backUp(store);
    owner.call(EventDeletion.TRIM, new EventDeletion.Trim(Site.STREAM, 0, 1, false));
    String last = owner.visit("cat").backUp(store).backup().id();
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(first));

    assertThatThrownBy(() -> decrypt(last, chunksOf(first).getFirst()))
        .hasMessageContaining("does not decrypt");
    assertThat(chunksOf(last)).map(chunk -> chunk.key() != null).containsExactly(true, false);
    Site drill = owner.attached().restore(store);
    assertThat(drill.readSealed()).map(Site::nameIn).containsExactly("BEN", "CAT");
  }

  @Test
  void norDoesAnEarlierOne() {
    String first = owner.backUp(store).backup().id();
    String last = owner.visit("ben").backUp(store).backup().id();
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(last));

    assertThat(decrypt(first, chunksOf(first).getFirst())).isNotEmpty();
    assertThatThrownBy(() -> decrypt(first, chunksOf(last).getLast()))
        .hasMessageContaining("does not decrypt");
  }

  @Test
  void theBackupAfterARevokedOneCopiesEverything() {
    String first = owner.backUp(store).backup().id();
    owner.call(BackupRoutes.REVOKE, new BackupRoutes.Of(first));

    String last = owner.visit("ben").backUp(store).backup().id();

    assertThat(chunksOf(last)).singleElement().matches(chunk -> chunk.key() == null);
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN");
  }

  private List<Manifest.Chunk> chunksOf(String backup) {
    return new Repository(store)
        .manifest(backup)
        .manifest()
        .partitions()
        .getFirst()
        .getFirst()
        .chunks();
  }

  /** Tries any chunk with a backup's secret and its key to the stream. */
  private byte[] decrypt(String backup, Manifest.Chunk chunk) {
    var repository = new Repository(store);
    var stream = repository.manifest(backup).manifest().outline().streams().getFirst();
    String name = ChunkCipher.secretName(backup, stream.info().id());
    byte[] secret = owner.world.await(Ledger.connect(owner.node()).secret(name));
    return ChunkCipher.decrypt(
        secret, new BackupRoutes.Place(backup, stream, 0), repository.events(chunk));
  }
}
