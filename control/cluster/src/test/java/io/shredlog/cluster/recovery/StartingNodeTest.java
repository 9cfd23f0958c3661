package io.shredlog.cluster.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.cluster.recovery.PartitionRecovery.Target;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Replica;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A recovery is asked for while the node with the best replica runs, but has yet to open it. */
class StartingNodeTest {
  private final SimWorld world = new SimWorld(1);
  private boolean opensReplicas = true;
  private final SimCluster<Boolean> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 6, 4, 9092, false), this::host);
  private final Placement placement = offTheControllers();
  private final int lagging = node(0);
  private final int best = node(1);
  private final int lost = node(2);

  @Test
  void theRecoveryWaitsForItsReplica() {
    restartTheBestSlowly();

    CompletableFuture<Survey> recovery = recover();
    world.runFor(ofSeconds(5));
    PartitionRecoveryTest.host(cluster.context(best));

    assertThatThrownBy(() -> world.await(recovery)).hasMessageContaining("needs no recovery");
  }

  @Test
  void ifItNeverOpensTheRecoveryIsRefusedUntilItIsStopped() {
    restartTheBestSlowly();

    assertThatThrownBy(() -> world.await(recover())).hasMessageContaining("node-" + best);
    assertThat(RecoveryCount.of(cluster.context(1).metadata().image(), placement.group())).isZero();

    cluster.machine(best).kill();
    assertThat(world.await(recover()).best()).isEqualTo("node-" + lagging);
  }

  @Test
  void aControllerThatHasYetToJoinIsNotGivenUp() {
    world.runFor(ofSeconds(5));
    cluster.machine(1).kill();
    world.runFor(ofSeconds(5));
    create("later");
    world.runFor(ofSeconds(2));
    cluster.machine(2).kill();
    cluster.machine(3).kill();
    cluster.start(1);
    world.runFor(ofSeconds(15));
    cluster.start(2);
    world.runFor(ofSeconds(1));
    assertThat(cluster.joined(2)).isFalse();

    CompletableFuture<Survey[]> recovery =
        cluster
            .context(1)
            .admin()
            .call("operator", PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING);

    assertThatThrownBy(() -> world.await(recovery)).hasMessageContaining("need no recovery");
  }

  private void restartTheBestSlowly() {
    world.runFor(ofSeconds(5));
    cluster.machine(lagging).kill();
    world.runFor(ofSeconds(10));
    Replica<?> leader = replica(replica(best).hasLeaderLease() ? best : lost);
    world.await(leader.propose(new byte[] {1}));
    cluster.machine(best).kill();
    cluster.machine(lost).replaceDisk(new SimDisk());
    cluster.start(lagging);
    cluster.start(lost);
    cluster.awaitJoined();
    world.runFor(ofSeconds(10));
    cluster.machine(lost).kill();
    opensReplicas = false;
    cluster.start(best);
    cluster.awaitJoined();
  }

  private CompletableFuture<Survey> recover() {
    return cluster
        .context(1)
        .admin()
        .call("operator", PartitionRecovery.RECOVER, new Target("orders", placement.number()));
  }

  private Placement offTheControllers() {
    StreamInfo stream = create("orders");
    return cluster.context(4).metadata().image().all(Placement.TABLE).stream()
        .filter(one -> stream.id().equals(one.streamId()))
        .filter(one -> one.replicas().stream().allMatch(node -> node.value() > 3))
        .findFirst()
        .orElseThrow();
  }

  private StreamInfo create(String name) {
    var stream = new NewStream(name, 12, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    return world.await(cluster.context(4).streams().create(stream));
  }

  private int node(int index) {
    return placement.replicas().stream().map(NodeId::value).sorted().toList().get(index);
  }

  private Replica<?> replica(int node) {
    return cluster.context(node).groups().find(placement.group()).orElseThrow();
  }

  private boolean host(NodeContext context) {
    return opensReplicas && PartitionRecoveryTest.host(context);
  }
}
