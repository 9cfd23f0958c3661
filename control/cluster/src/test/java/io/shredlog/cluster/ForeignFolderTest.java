package io.shredlog.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ForeignFolderTest {
  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Boolean> cluster = named("ours", world);

  @Test
  void aNodeRefusesAPeersFolder() {
    cluster.machine(3).replaceDisk(cluster.machine(2).disk().copy());

    assertThatThrownBy(this::start).hasStackTraceContaining("belongs to node 2 of cluster ours");
  }

  @Test
  void aNodeRefusesAnotherClustersFolder() {
    cluster.machine(3).replaceDisk(named("theirs", new SimWorld(2)).machine(3).disk().copy());

    assertThatThrownBy(this::start).hasStackTraceContaining("belongs to node 3 of cluster theirs");
  }

  private void start() {
    cluster.start(3);
    world.runFor(Duration.ofSeconds(1));
  }

  private static SimCluster<Boolean> named(String id, SimWorld world) {
    return new SimCluster<>(world, ClusterSettings.local(id, 3, 4, 9092, false), _ -> true);
  }
}
