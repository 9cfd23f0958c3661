package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.migration.api.Step;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** On busy cores, sealing one chunk of history can outlast every time limit of a call. */
class SlowLeaderTest {
  private final MemoryStore store = new MemoryStore();

  @Test
  void aBackupWaitsForItAndHasItSealedOnce() {
    Site owner = migrating(1);
    owner.sealingTakes = Duration.ofMinutes(3);

    owner.backUp(store);

    assertThat(owner.slowSealings).isEqualTo(1);
    assertThat(owner.attached().restore(store).names()).containsExactly("ADA", "BEN");
  }

  @Test
  void oneThatNeverEndsIsReportedAsSlow() {
    Site owner = migrating(2);
    owner.sealingTakes = Duration.ofDays(1);

    assertThatThrownBy(() -> owner.backUp(store)).hasMessageContaining("15 minutes over one chunk");

    assertThat(owner.backups())
        .extracting(BackupInfo::state)
        .containsExactly(BackupInfo.State.REVOKED);
  }

  private static Site migrating(long seed) {
    Site owner = Site.owner(seed, null).visit("ada", "ben");
    owner.migrate(Site.POLICY, Step.READERS, Step.WRITERS);
    return owner;
  }
}
