package io.shredlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.envsim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Work leaves a slow node only through the nodes with which it shares a partition. */
class PartnersTest {
  @Test
  void nodesWithAZoneEachFormNoFixedThrees() {
    var world = new SimWorld(1);
    var cluster = new SimCluster<>(world, SimCluster.withoutConsumerGroups(12), Tallies::new);
    NodeContext node = cluster.context(1);
    StreamInfo stream =
        world.await(node.streams().create(new NewStream("s", 24, Contents.PLAINTEXT, null, 0, 0)));
    List<Placement> placed = Placement.of(world.await(node.metadata().latest()), stream);

    assertThat(placed.stream().flatMap(one -> one.replicas().stream()).distinct())
        .hasSize(12)
        .allSatisfy(
            id ->
                assertThat(
                        placed.stream()
                            .filter(one -> one.replicas().contains(id))
                            .flatMap(one -> one.replicas().stream())
                            .distinct())
                    .hasSizeGreaterThan(5));
  }
}
