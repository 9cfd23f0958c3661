package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.server.ChunkCipher;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.api.Step;
import java.time.Duration;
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
}
