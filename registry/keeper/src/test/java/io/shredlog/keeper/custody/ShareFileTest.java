package io.shredlog.keeper.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskFile;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.keyring.Share;
import io.shredlog.keeper.ledger.Root;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareFileTest {
  private static final Share SHARE = new Share(1, new byte[] {7, 7, 7});

  private final SimMachine machine = new SimWorld(1).machine(1);
  private final Env env = machine.boot();
  private final ShareFile vault = new ShareFile(env.disk(), null);

  @Test
  void aCommitDestroysItsRivalsAndEldersButNeverALaterGeneration() {
    List.of(root(1, 0), root(2, 0), root(2, 1), root(3, 0))
        .forEach(root -> vault.keep(root, SHARE));

    vault.settle(root(2, 1));
    vault.settle(root(1, 0));

    assertThat(afterPowerCut().contents().held())
        .extracting(ShareFile.Held::root)
        .containsExactly(root(2, 1), root(3, 0));
  }

  @Test
  void aShareThatLandsAfterItsDestructionWasConfirmedIsRefusedEvenAfterARestart() {
    vault.settle(root(2, 1));
    ShareFile restarted = afterPowerCut();

    assertThatThrownBy(() -> restarted.keep(root(1, 0), SHARE)).hasMessageContaining("replaced");
    assertThatThrownBy(() -> restarted.keep(root(2, 0), SHARE)).hasMessageContaining("replaced");
    restarted.keep(root(2, 1), SHARE);
    assertThat(restarted.holds(root(2, 1))).isTrue();
  }

  @Test
  void theOldFilesBlocksAreOverwritten() {
    vault.keep(root(1, 0), SHARE);
    try (DiskFile old = env.disk().open(ShareFile.PATH)) {
      vault.settle(root(2, 0));

      var blocks = ByteBuffer.allocate((int) old.size());
      old.read(0, blocks);
      assertThat(blocks.array()).containsOnly(0);
    }
  }

  @Test
  void aNewerFormatIsRefusedAndLeftAlone() {
    byte[] newer = new StoredFormat<>("SLSH", 3, Codec.BYTES).encode(new byte[9]);
    machine.disk().overwrite(ShareFile.PATH, newer);

    assertThatThrownBy(this::afterPowerCut).isInstanceOf(StoredFormat.NewerFormatException.class);
    assertThat(machine.disk().contents().get(ShareFile.PATH)).isEqualTo(newer);
  }

  private ShareFile afterPowerCut() {
    machine.cutPower();
    return new ShareFile(machine.boot().disk(), null);
  }

  private static Root root(long generation, int candidate) {
    return new Root(generation, new PageId(generation, candidate), 2, 0, 0);
  }
}
