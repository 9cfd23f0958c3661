package io.shredlog.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes and four keepers. The witnesses see node 2 stop, but not that it starts again. */
class StoppedForAnImageTest {
  private static final Table<String> NOTES = new Table<>("notes", String.class);

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Boolean> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 3, 4, 9092, false), _ -> true);

  @Test
  void whatTwoNodesCommitBehindACutOutlivesTheImageOfOne() {
    note(1, "old");
    world.runFor(ofSeconds(10));
    cluster.machine(2).kill();
    world.runFor(ofSeconds(3));
    SimDisk image = cluster.machine(2).disk().copy();
    List<NodeId> rest = cluster.ids().stream().filter(id -> id > 2).map(NodeId::new).toList();
    world.network().partition(List.of(new NodeId(2)), rest);
    cluster.start(2);
    world.runFor(ofSeconds(20));
    var controller = cluster.context(1).groups().find(GroupKind.CONTROLLER.group(0)).orElseThrow();
    assertThat(controller.hasLeaderLease()).as("node 1 leads").isTrue();
    world.network().isolate(new NodeId(3));
    var change = cluster.context(1).metadata().update(tx -> tx.put(NOTES, "new", "new"));
    world.runFor(ofSeconds(20));
    boolean acknowledged = change.state() == Future.State.SUCCESS;
    cluster.machine(2).replaceDisk(image);
    cluster.machine(1).pause();
    world.network().heal();
    cluster.start(2);
    world.runFor(ofSeconds(20));
    cluster.machine(1).resume();
    world.runFor(ofSeconds(20));

    assertThat(world.await(cluster.context(3).metadata().latest()).all(NOTES))
        .containsAll(acknowledged ? List.of("old", "new") : List.of("old"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsCommittedOutOfTheKeepersSightOutlivesTheImageOfOne(boolean restartsAgain) {
    note(1, "old");
    world.runFor(ofSeconds(10));
    world.await(cluster.context(2).groups().close());
    cluster.machine(2).kill();
    world.runFor(ofSeconds(3));
    SimDisk image = cluster.machine(2).disk().copy();
    List<NodeId> keepers = cluster.ids().stream().filter(id -> id > 3).map(NodeId::new).toList();
    world.network().partition(List.of(new NodeId(2)), keepers);
    cluster.start(2);
    world.runFor(ofSeconds(20));
    cluster.machine(3).kill();
    world.runFor(ofSeconds(5));
    note(1, "new");
    world.runFor(ofSeconds(8));
    cluster.machine(1).kill();
    cluster.machine(2).kill();
    cluster.machine(2).replaceDisk(image);
    world.network().heal();
    cluster.start(2);
    world.runFor(ofSeconds(60));
    if (restartsAgain) {
      cluster.machine(2).kill();
      cluster.start(2);
    }
    cluster.start(3);
    world.runFor(ofSeconds(20));

    assertThat(
            cluster
                .context(3)
                .groups()
                .find(GroupKind.CONTROLLER.group(0))
                .orElseThrow()
                .status()
                .leader())
        .isNull();
    cluster.start(1);
    world.runFor(ofSeconds(20));
    assertThat(world.await(cluster.context(3).metadata().latest()).all(NOTES))
        .containsExactlyInAnyOrder("old", "new");
  }

  private void note(int node, String text) {
    world.await(cluster.context(node).metadata().update(tx -> tx.put(NOTES, text, text)));
  }
}
