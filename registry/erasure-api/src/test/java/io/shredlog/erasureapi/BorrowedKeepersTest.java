package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.client.LedgerClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster that uses keepers which it has not adopted can still look after them. */
class BorrowedKeepersTest {
  private static final int HEIR = 11;

  private final SimRegistry registry = new SimRegistry(3);
  private final SimCluster<LedgerClient> heir =
      new SimCluster<>(
          registry.world,
          settings(),
          node -> {
            var ledger = new LedgerClient(node);
            new KeeperHandler(node, ledger).serve();
            return ledger;
          });

  @Test
  void itRecoversTheLedgerFromHalfOfThem() {
    List.of(1, 2, 3, 101, 102).forEach(id -> registry.cluster.machine(id).kill());
    registry.world.runFor(Duration.ofSeconds(10));

    assertThat(call(KeeperHandler.RECOVER, Nothing.NOTHING).lost())
        .containsExactly("keeper-1", "keeper-2");
    assertOpen();
  }

  @Test
  void itVouchesForThoseThatOutlivedTheirCluster() {
    registry.world.runFor(Duration.ofSeconds(10));
    registry.cluster.ids().forEach(id -> registry.cluster.machine(id).cutPower());
    List.of(102, 103, 104).forEach(registry.cluster::start);
    registry.world.runFor(Duration.ofSeconds(20));

    call(Vouching.VOUCH, new Vouching.Vouch(List.of("keeper-2", "keeper-3", "keeper-4"), false));
    assertOpen();
  }

  @Test
  void itShowsTheirAlarms() {
    List.of(1, 2, 3, 104).forEach(id -> registry.cluster.machine(id).kill());
    registry.world.runFor(Duration.ofSeconds(20));

    assertThat(registry.world.await(heir.context(HEIR).alarms().list()))
        .extracting(Alarm::kind)
        .containsOnly("keeper-down", "no-leader");
  }

  @Test
  void itFollowsThemAsTheyAreReplacedAndThroughItsOwnRestart() {
    RootChangeTest.replaceEveryKeeper(registry);
    heir.machine(HEIR).kill();
    heir.startAll();

    assertOpen();
  }

  private void assertOpen() {
    assertThat(registry.persist(heir.services(HEIR)::identity).shards())
        .isEqualTo(SimRegistry.SHARDS);
  }

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return registry.world.await(heir.context(HEIR).admin().call("admin", route, request));
  }

  static ClusterSettings settings() {
    var roles = List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
    var node = new NodeInfo(new NodeId(HEIR), "heir", roles, "z", "h", 1, 0, 0, null, false);
    var keepers =
        IntStream.rangeClosed(1, 4).mapToObj(n -> SimRegistry.keeper(n, "z" + n)).toList();
    return new ClusterSettings("heir", 1, 0, false, List.of(node), keepers);
  }
}
