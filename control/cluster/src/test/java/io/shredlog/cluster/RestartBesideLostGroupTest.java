package io.shredlog.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartBesideLostGroupTest {
  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Tallies> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 5, 4, 9092, false), Tallies::new);

  @Test
  void aNodeThatRestartsWhileOneOfItsGroupsHasNoOtherVoterServesTheRest() {
    var stream = new Streams.NewStream("s", 12, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(cluster.context(1).streams().create(stream));
    world.runFor(ofSeconds(10));
    List<NodeId> down = List.of(new NodeId(1), new NodeId(4));
    down.forEach(node -> world.machine(node).kill());
    world.runFor(ofSeconds(10));

    world.await(cluster.context(5).groups().close());
    cluster.machine(5).kill();
    world.runFor(ofSeconds(3));
    cluster.start(5);
    world.runFor(ofSeconds(20));

    assertThat(cluster.context(5).groups().diskIsInDoubt()).isTrue();
    assertThat(cluster.context(5).groups().replicas())
        .map(Replica::status)
        .filteredOn(status -> !status.membership().voters().containsAll(down))
        .anyMatch(status -> down.stream().anyMatch(status.membership().voters()::contains))
        .allMatch(status -> status.leader() != null);
  }
}
