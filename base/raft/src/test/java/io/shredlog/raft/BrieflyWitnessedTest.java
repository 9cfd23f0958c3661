package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimDisk;
import org.junit.jupiter.api.Test;

class BrieflyWitnessedTest {
  private final TestGroup group = new TestGroup(1);

  @Test
  void witnessThatDiesJustAfterVouchingRemembersTheRun() {
    group.startHost(2);
    group.runSeconds(5);
    group.world.await(group.host(2).close());
    group.machine(2).kill();
    group.runSeconds(3);
    SimDisk image = group.machine(2).disk().copy();
    GroupHost restarted = group.startHost(2);
    group.world.runUntil("the disk is trusted", () -> !restarted.diskIsInDoubt());

    group.machine(TestGroup.WITNESS).kill();
    group.runSeconds(10);
    group.machine(2).replaceDisk(image);
    group.startHost(TestGroup.WITNESS);
    group.startHost(2);
    group.runSeconds(5);

    assertThat(group.host(2).whenDiskFoundOld()).isDone();
  }
}
