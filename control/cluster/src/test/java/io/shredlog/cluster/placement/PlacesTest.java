package io.shredlog.cluster.placement;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.env.NodeId;
import io.shredlog.env.RefusalReason;
import io.shredlog.envsim.SimWorld;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PlacesTest {
  private final SimWorld world = new SimWorld(1);
  private final NodeContext cluster = new SimCluster<>(world, _ -> true).context(1);

  @Test
  void aNewNodeCannotGiveAPlaceASecondName() {
    add(node(11, "east", "2001:db8::1"));

    assertThatThrownBy(() -> add(node(12, "East", "other"))).hasMessageContaining("look like one");
    assertThatThrownBy(() -> add(node(12, "west", "2001:DB8:0::1")))
        .hasMessageContaining("share the host");
    add(node(12, "east", "2001:db8::1"));
  }

  @Test
  void aClusterThatHasOneRaisesAnAlarmAndStillGrows() {
    add(node(11, "east", "one"));
    world.await(
        cluster.metadata().update(tx -> tx.put(NodeInfo.TABLE, "12", node(12, "East", "two"))));
    world.runFor(ofSeconds(15));

    assertThat(world.await(cluster.alarms().list())).map(Alarm::kind).contains("zones-unsound");
    add(node(13, "west", "three"));
  }

  @Test
  void twoNamesOfOneMachineAreOnePlace() {
    Function<String, List<InetAddress>> addresses =
        host -> List.of(InetAddress.ofLiteral(host.startsWith("db1") ? "192.0.2.1" : "192.0.2.2"));
    var sound = List.of(node(1, "a", "db1"), node(2, "b", "db2"));
    Places.requireDistinct(sound, addresses);

    for (String alias : List.of("db1.shop.example", "192.0.2.2")) {
      assertThatThrownBy(() -> Places.requireFit(node(3, "c", alias), sound, addresses))
          .hasMessageContaining("share the host " + alias);
    }
    var aliases = List.of(node(1, "a", "db1"), node(2, "b", "db1.shop.example"));
    assertThatThrownBy(() -> Places.requireDistinct(aliases, addresses))
        .hasMessageContaining("share the host");
    Places.requireDistinct(List.of(node(1, "a", "db1"), node(2, "b", "db1")), addresses);
  }

  @Test
  void aRemovedNodesIdIsNotGivenOutAgain() {
    add(node(11, "east", "one"));
    world.await(cluster.admin().call("admin", NodeRoutes.REMOVE, new NodeRoutes.Named("n11")));

    assertThatThrownBy(() -> add(node(11, "east", "two"))).matches(RefusalReason.USED_ID::explains);
  }

  private void add(NodeInfo node) {
    world.await(cluster.admin().call("admin", NodeRoutes.ADD, node));
  }

  private static NodeInfo node(int id, String zone, String host) {
    return new NodeInfo(
        new NodeId(id), "n" + id, List.of(Role.LOG), zone, host, id, 0, 0, null, false);
  }
}
