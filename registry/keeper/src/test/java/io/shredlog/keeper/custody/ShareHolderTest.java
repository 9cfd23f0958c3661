package io.shredlog.keeper.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.keyring.Keyring;
import io.shredlog.keeper.ledger.Root;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareHolderTest {
  private final SimWorld world = new SimWorld(1);

  @Test
  void pagesThatAFullDiskCannotTakeAreRefusedForNow() {
    Env env = world.machine(1).boot();
    Keyring.Change keyring = Keyring.draw(env.entropy()).seal(env.entropy());
    start(env).pages().add(keyring.pages());
    var root = new Root(1, keyring.top().id(), 2, 0, 0);
    ShareHolder leader = start(world.machine(2).boot());
    SimDisk disk = world.machine(2).disk();
    disk.setCapacity(disk.usedBytes());

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(leader.gather(root)))
        .matches(Refusal::retriable);

    disk.setCapacity(1 << 20);
    world.await(leader.gather(root));
    assertThat(leader.pages().missing(root.top(), 1)).isEmpty();
  }

  private static ShareHolder start(Env env) {
    var holder =
        new ShareHolder(
            env,
            new DiskId("disk-" + env.self()),
            new ShareFile(env.disk(), null),
            () -> List.of(new NodeId(1), new NodeId(2)));
    holder.start();
    return holder;
  }
}
