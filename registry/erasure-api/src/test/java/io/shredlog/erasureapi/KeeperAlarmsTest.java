package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each alarm about the keepers comes with its cause, stays with it, and ends with it. */
class KeeperAlarmsTest {
  private final SimRegistry registry = new SimRegistry(1);

  private void expect(String kind) {
    registry.until(kind + " is raised", () -> registry.alarms().contains(kind));
    for (int look = 0; look < 20; look++) {
      registry.world.runFor(Duration.ofSeconds(2));
      assertThat(registry.alarms()).contains(kind);
    }
  }

  private void expectEndOf(String kind) {
    registry.until(kind + " ends", () -> !registry.alarms().contains(kind));
  }

  private void withhold(String withheld) {
    registry
        .world
        .network()
        .intercept((_, _, method, _) -> method.equals(withheld) ? null : Duration.ZERO);
  }

  private void moveKeeper(int keeper, String zone) {
    var metadata = registry.cluster.context(1).metadata();
    NodeInfo old = NodeInfo.find(metadata.image(), new NodeId(keeper));
    var moved =
        new NodeInfo(
            old.id(),
            old.name(),
            old.roles(),
            zone,
            old.host(),
            old.peerPort(),
            old.kafkaPort(),
            old.adminPort(),
            old.disk(),
            false);
    registry.world.await(metadata.update(tx -> tx.put(NodeInfo.TABLE, old.id().toString(), moved)));
  }

  @Test
  void aKeeperIsDown() {
    registry.cluster.machine(registry.leader()).kill();
    expect("keeper-down");

    registry.cluster.startAll();
    expectEndOf("keeper-down");
  }

  @Test
  void anErasureStaysAtAccepted() {
    registry.enrol("ada");
    withhold("keeper.deposit");
    registry.erase(ErasureState.ACCEPTED, "ada");
    expect("erasure-delayed");

    registry.world.network().heal();
    expectEndOf("erasure-delayed");
  }

  @Test
  void soDoesOneThatAKeeperDatedInTheFuture() {
    registry.enrol("ada");
    var leader = registry.cluster.machine(registry.leader());
    withhold("keeper.deposit");
    leader.jumpWallClock(Duration.ofDays(30));
    registry.erase(ErasureState.ACCEPTED, "ada");
    leader.jumpWallClock(Duration.ofDays(-30));
    expect("erasure-delayed");
  }

  @Test
  void aNewLeaderGetsNoShares() {
    registry.enrol("ada");
    withhold("keeper.share");
    registry.keepers().forEach(keeper -> registry.cluster.machine(keeper).kill());
    registry.cluster.startAll();
    expect("master-key-locked");

    registry.world.network().heal();
    expectEndOf("master-key-locked");
  }

  @Test
  void oneLostDiskIsNeverTakenForEnoughToOpenAnOldRoot() {
    registry.enrol("ada");
    registry
        .world
        .network()
        .intercept(
            (_, _, method, _) -> Duration.ofMillis(method.equals("keeper.settle") ? 300 : 0));

    for (int turn = 0; turn < 6; turn++) {
      registry.emptyDisk(registry.followers().getFirst());
      registry.world.runFor(Duration.ofMillis(170L * turn));
      registry.cluster.startAll();
      for (int look = 0; look < 10; look++) {
        registry.world.runFor(Duration.ofSeconds(2));
        assertThat(registry.alarms()).doesNotContain("lost-shares");
      }
    }
  }

  @Test
  void twoKeepersShareAZone() {
    List<NodeInfo> keepers =
        registry.keepers().stream().map(id -> registry.cluster.context(id).self()).toList();
    moveKeeper(keepers.getFirst().id().value(), keepers.getLast().zone());
    expect("unsafe-keepers");

    moveKeeper(keepers.getFirst().id().value(), keepers.getFirst().zone());
    expectEndOf("unsafe-keepers");
  }
}
