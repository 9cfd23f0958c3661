package io.shredlog.cluster.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.Tallies;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostGroupsShardTest {
  private static final GroupId SHARD = GroupKind.GROUP_SHARD.group(0);
  private static final List<Integer> NODES = List.of(1, 2, 3);

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 3, 4, 9092, false), Tallies::new);

  @Test
  void itBeginsAgainEmptyOnceEveryReplicaSaysThatItHasNothing() {
    world.runFor(ofSeconds(10));
    for (int node : NODES) {
      cluster.machine(node).kill();
      SimDisk disk = cluster.machine(node).disk();
      disk.contents().keySet().stream()
          .filter(file -> file.startsWith(SHARD.folder() + "/"))
          .forEach(disk::remove);
    }
    cluster.startAll();
    world.runFor(ofSeconds(20));
    assertThat(statusOn(1).leader()).isNull();
    cluster.machine(3).kill();
    assertThatThrownBy(this::recover).hasMessageContaining("No replica that answered");
    cluster.startAll();
    world.runFor(ofSeconds(10));

    assertThat(recover().best()).startsWith("nothing");

    world.runFor(ofSeconds(20));
    assertThat(NODES)
        .map(this::statusOn)
        .allMatch(status -> status.leader() != null && status.membership().voters().size() == 3);
  }

  private PartitionRecovery.Survey recover() {
    var target = new PartitionRecovery.Target(null, 0);
    return world.await(cluster.context(1).admin().call("test", PartitionRecovery.RECOVER, target));
  }

  private ReplicaStatus statusOn(int node) {
    return cluster.context(node).groups().find(SHARD).orElseThrow().status();
  }
}
