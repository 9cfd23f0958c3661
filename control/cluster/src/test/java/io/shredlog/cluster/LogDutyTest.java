package io.shredlog.cluster;

import static io.shredlog.cluster.ZonedCluster.node;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.health.LogDuty;
import io.shredlog.envsim.SimWorld;
import java.util.ArrayList;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogDutyTest {
  private final SimWorld world = new SimWorld(1);
  private final Set<Integer> onDuty = new TreeSet<>();

  @Test
  void theLowestLiveIdsStandInSinceStoresAreNumberedLast() {
    var nodes = new ArrayList<NodeInfo>();
    IntStream.rangeClosed(1, 12)
        .forEach(id -> nodes.add(node(id, "abc".charAt(id % 3), Role.LOG).asStore(id > 4)));
    IntStream.range(0, 3)
        .forEach(i -> nodes.add(node(51 + i, "abc".charAt(i), Role.CONTROLLER, Role.KEY_SHARD)));
    IntStream.range(0, 4).forEach(i -> nodes.add(node(101 + i, "abcd".charAt(i), Role.KEEPER)));
    var cluster =
        new SimCluster<>(world, new ClusterSettings("c", 3, 0, false, nodes), this::start);
    world.runFor(ofSeconds(15));
    assertThat(onDuty).containsExactly(1, 2, 3);

    cluster.machine(2).kill();
    onDuty.remove(2);
    world.runFor(ofSeconds(20));

    assertThat(onDuty).containsExactly(1, 3, 4);
  }

  private Tallies start(NodeContext node) {
    int id = node.self().id().value();
    if (node.self().has(Role.LOG)) {
      LogDuty.start(
          node,
          node.env().threads().controlLoop(),
          () -> {
            onDuty.add(id);
            return () -> onDuty.remove(id);
          });
    }
    return new Tallies(node);
  }
}
