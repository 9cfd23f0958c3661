package io.shredlog.raft;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrownGroupTest {
  @Test
  void aReplicaThatCameFromASnapshotKnowsThatItHasPeersToMendItFrom() {
    var group = new TestGroup(1);
    group.founders = List.of(new NodeId(1));
    group.start(1, Origin.FOUNDER);
    group.commit("alone");
    for (int node : List.of(2, 3)) {
      group.start(node, Origin.JOINER);
      group.world.await(group.replica(1).addLearner(new NodeId(node)));
      group.runSeconds(5);
      group.world.await(group.replica(1).promote(new NodeId(node)));
    }
    group.commit("together");
    group.world.await(group.replica(1).snapshotNow());
    group.restartOn(3, new SimDisk(), Origin.JOINER);
    group.awaitLines(3, "alone", "together");
    group.runSeconds(5);

    group.machine(3).kill();
    group.machine(3).disk().flipBit(TestGroup.ID.folder() + "/snapshot", 1);
    group.start(3, Origin.JOINER);

    group.awaitLines(3, "alone", "together");
  }
}
