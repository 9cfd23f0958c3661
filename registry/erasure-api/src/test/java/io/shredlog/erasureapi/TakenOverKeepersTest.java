package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.client.LedgerClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keepers mend themselves between a takeover and their adoption, as they do at other times. */
class TakenOverKeepersTest {
  private static final int HEIR = 11;

  private final SimRegistry registry = new SimRegistry(3);
  private final SimCluster<LedgerClient> heir =
      new SimCluster<>(
          registry.world,
          BorrowedKeepersTest.settings()
              .borrowing(BorrowedKeepersTest.settings().borrowedKeepers(), 0),
          node -> {
            var ledger = new LedgerClient(node);
            new KeeperHandler(node, ledger).serve();
            return ledger;
          });

  @Test
  void aLeaderThatOnlyTheOldClusterReachesHandsOver() {
    takeOver();
    NodeId leader =
        registry
            .world
            .await(heir.context(HEIR).leaders().locate(List.of(KeeperService.LEDGER)))
            .get(KeeperService.LEDGER)
            .node();

    registry.world.network().partition(List.of(leader), List.of(new NodeId(HEIR)));
    registry.world.runFor(Duration.ofSeconds(15));

    assertOpen();
    assertThat(isHealthy()).isFalse();
    assertThat(registry.world.await(heir.context(HEIR).alarms().list()))
        .extracting(Alarm::kind)
        .contains("node-down");
  }

  @Test
  void oneRestartsWhileAnotherIsDown() {
    List.of(1, 2, 3).forEach(id -> registry.cluster.machine(id).kill());
    takeOver();

    assertOpenAfterRestartWithout(103, 104);
  }

  @Test
  void oneRejoinsOnAnEmptyFolderAndItsDiskIsThenTrusted() {
    List.of(1, 2, 3).forEach(id -> registry.cluster.machine(id).kill());
    takeOver();

    registry.cluster.machine(104).kill();
    registry.cluster.machine(104).replaceDisk(new SimDisk());
    registry.cluster.start(104);
    registry.world.runFor(Duration.ofSeconds(30));

    assertThat(registry.cluster.joined(104)).isTrue();
    assertThat(isHealthy()).isTrue();
    assertOpenAfterRestartWithout(104, 103);
  }

  @Test
  void theDoubtAboutADiskEndsOnceItHasCaughtUp() {
    List.of(1, 2, 3).forEach(id -> registry.cluster.machine(id).kill());
    takeOver();
    registry.cluster.machine(104).kill();
    for (int witness : List.of(101, 102, 103)) {
      registry.world.runFor(Duration.ofSeconds(15));
      registry.cluster.machine(witness).kill();
      registry.cluster.start(witness);
    }
    registry.world.runFor(Duration.ofSeconds(15));

    registry.cluster.start(104);
    registry.world.runFor(Duration.ofSeconds(30));

    assertThat(registry.cluster.context(104).groups().diskIsInDoubt()).isFalse();
  }

  private void assertOpenAfterRestartWithout(int restarted, int down) {
    registry.cluster.machine(down).kill();
    registry.world.runFor(Duration.ofSeconds(10));
    registry.cluster.machine(restarted).kill();
    registry.cluster.start(restarted);
    registry.world.runFor(Duration.ofSeconds(10));
    assertOpen();
  }

  private void takeOver() {
    registry.persist(heir.services(HEIR)::takeOver);
    var node = heir.context(HEIR);
    registry.world.await(
        node.metadata()
            .update(tx -> InheritedKeepers.record(tx, node.leaders().keepers().hosts())));
    registry.world.runFor(Duration.ofSeconds(10));
    assertThat(isHealthy()).isTrue();
  }

  private boolean isHealthy() {
    return call(StatusRoutes.STATUS, Nothing.NOTHING).healthy();
  }

  private void assertOpen() {
    assertThat(registry.persist(heir.services(HEIR)::identity).shards())
        .isEqualTo(SimRegistry.SHARDS);
  }

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return registry.world.await(heir.context(HEIR).admin().call("admin", route, request));
  }
}
