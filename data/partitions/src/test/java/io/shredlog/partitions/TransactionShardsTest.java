package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.SimCluster;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.transactions.TransactionShards;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where the coordinators of transactions go, when the first producer asks for one. */
class TransactionShardsTest {
  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Boolean> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 5, 4, 9092, false), _ -> true);

  @Test
  void theyAreNotPlacedOnNodesThatAreDown() {
    List.of(4, 5).forEach(id -> cluster.machine(id).kill());
    world.runFor(Duration.ofSeconds(10));

    world.await(TransactionShards.place(cluster.context(1)));

    assertThat(cluster.context(1).metadata().image().all(Placement.TABLE))
        .filteredOn(placed -> placed.kind() == GroupKind.TRANSACTION_SHARD)
        .hasSize(TransactionShards.COUNT)
        .flatMap(Placement::replicas)
        .doesNotContain(new NodeId(4), new NodeId(5));
  }
}
