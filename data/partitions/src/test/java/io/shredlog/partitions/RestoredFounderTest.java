package io.shredlog.partitions;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Standing;
import org.junit.jupiter.api.Test;

/** Node 1 was once restored from an image, and has caught up. Then node 2 dies. */
class RestoredFounderTest {
  private final LogWorld log = LogWorld.plaintext(1);

  private void restore(SimDisk image) {
    log.cluster.machine(1).replaceDisk(image);
    log.cluster.start(1);
    log.world.runFor(ofSeconds(20));
  }

  private SimDisk image() {
    SimDisk image = log.cluster.machine(1).disk().copy();
    log.world.runFor(ofSeconds(6));
    return image;
  }

  private GroupId foundWithoutNode2() {
    log.cluster.machine(2).kill();
    log.world.runFor(ofSeconds(5));
    var stream = new Streams.NewStream("new", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    GroupId group = log.world.await(log.cluster.context(3).streams().create(stream)).group(0);
    log.world.runFor(ofSeconds(10));
    return group;
  }

  private boolean hasLeader(GroupId group) {
    return log.cluster.context(3).groups().find(group).orElseThrow().status().leader() != null;
  }

  @Test
  void itFoundsAPartitionWithTheThirdNode() {
    restore(image());

    assertThat(hasLeader(foundWithoutNode2())).isTrue();
  }

  @Test
  void itMustCatchUpOnceASecondRestoreHasMadeItForgetThatPartition() {
    restore(image());
    SimDisk before = image();
    GroupId group = foundWithoutNode2();
    log.cluster.start(2);
    log.world.runFor(ofSeconds(10));

    log.cluster.machine(1).replaceDisk(before);
    log.cluster.start(1);
    log.world.runUntil(
        "node 1 has opened it",
        () -> log.cluster.joined(1) && log.cluster.context(1).groups().find(group).isPresent());

    assertThat(log.cluster.context(1).groups().find(group).orElseThrow().status().standing())
        .isIn(Standing.UNPROVEN, Standing.BEHIND);
  }
}
