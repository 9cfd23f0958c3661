package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ACCEPTED;
import static io.shredlog.keeper.ErasureState.ERASED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Placement;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.custody.LedgerRecovery;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final SimRegistry registry = new SimRegistry(6);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void halfTheKeepersAreEnoughToRecoverEveryoneAndEveryErasure(boolean machinesReturnAtOnce) {
    registry.enrol("ada", "ben", "cy", "dee");
    registry.erase(ERASED, "ada");
    registry.erase(ERASED, "ben");
    registry.world.runFor(Duration.ofSeconds(1));
    List<Integer> lost = List.of(registry.leader(), registry.followers().getFirst());
    lost.forEach(registry::emptyDisk);
    if (machinesReturnAtOnce) {
      // An election that every keeper joins needs no operator.
      registry.cluster.startAll();
      registry.world.runFor(Duration.ofSeconds(10));
      assertThatThrownBy(this::recover).hasMessageContaining("has a leader");
    } else {
      registry.world.runFor(Duration.ofSeconds(10));
      assertThat(registry.holder(2).lease.valid()).isFalse();
      assertThat(recover().lost()).hasSize(2);
      registry.world.runUntil("leases return", registry.holder(2).lease::valid);
    }
    registry.cluster.startAll();
    registry.world.runFor(Duration.ofSeconds(10));

    assertThat(registry.living()).containsExactly("cy", "dee");
    assertThat(registry.stateOf("ben")).isEqualTo(ERASED);
    // The two lost disks can open the last root between them.
    assertThat(registry.erase(ERASED, "cy").state()).isEqualTo(ACCEPTED);
    assertThat(registry.openedBy(registry.thief())).containsExactly("cy", "dee");
    assertThat(registry.alarms()).contains("lost-shares");

    registry.discarded.clear();
    registry.call(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff("burnt"));
    assertThat(registry.erase(ERASED, "cy").state()).isEqualTo(ERASED);
    assertThat(registry.openedBy(registry.thief())).containsExactly("dee");
    var receipts =
        registry
            .call(ReceiptHandler.RECEIPTS, new ReceiptHandler.Wanted(null, null, null))
            .receipts();
    assertThat(receipts.getLast().statement().writtenOff())
        .singleElement()
        .asString()
        .contains("burnt");
    RootChangeTest.awaitSettled(registry);
    registry.until("the alarm ends", () -> !registry.alarms().contains("lost-shares"));
  }

  @Test
  void recoveryIsRefusedWhileThereIsALeaderOrWithTooFewSurvivors() {
    assertThatThrownBy(this::recover).hasMessageContaining("has a leader");
    assertThatThrownBy(
            () -> registry.call(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff("why")))
        .hasMessageContaining("No former keeper");

    List.of(101, 102, 103).forEach(id -> registry.cluster.machine(id).kill());
    registry.world.runFor(Duration.ofSeconds(10));
    assertThatThrownBy(this::recover).hasMessageContaining("Only 1 of 4");
  }

  @Test
  void theLedgerSurvivesInSnapshotsOnItsOwnDisksAndOnAnEmptyOne() {
    registry.enrol("ada", "ben");
    registry.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of("ben"), "case"));
    registry.erase(ERASED, "ada", "ben");
    for (int keeper : registry.keepers()) {
      var replica =
          registry.cluster.context(keeper).groups().find(KeeperService.LEDGER).orElseThrow();
      registry.world.await(replica.snapshotNow());
      registry.cluster.machine(keeper).cutPower();
    }
    registry.emptyDisk(101);
    registry.cluster.startAll();
    RootChangeTest.awaitSettled(registry);
    var leader =
        registry
            .cluster
            .context(registry.leader())
            .groups()
            .find(KeeperService.LEDGER)
            .orElseThrow();
    registry.world.await(leader.transferLeadership(new NodeId(101)));
    registry.until("the emptied keeper leads", () -> registry.leader() == 101);

    assertThat(List.of("ada", "ben"))
        .map(registry::stateOf)
        .containsExactly(ERASED, ErasureState.HELD);
    assertThat(registry.living()).containsExactly("ben");
  }

  private LedgerRecovery.Recovered recover() {
    return registry.call(KeeperHandler.RECOVER, Nothing.NOTHING);
  }

  @Test
  void bothLostKeepersAreReplacedAfterARecovery() {
    registry.enrol("ada");
    registry.addSpare(5, "e");
    registry.addSpare(6, "f");
    List.of(101, 102).forEach(id -> registry.cluster.machine(id).kill());
    registry.world.runFor(Duration.ofSeconds(10));
    recover();

    replace("keeper-1", "keeper-5");
    registry.world.runFor(Duration.ofSeconds(20));
    registry.call(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff("burnt"));
    replace("keeper-2", "keeper-6");

    awaitReplaced();
    assertThat(registry.living()).containsExactly("ada");
  }

  @Test
  void aSpareThatIsDownIsRefused() {
    registry.addSpare(5, "e");
    registry.cluster.machine(105).kill();

    assertThatThrownBy(() -> replace("keeper-1", "keeper-5"))
        .hasMessageContaining("keeper-5 does not answer");
  }

  @Test
  void aReplacementWhoseSpareDiesCanBeReversed() {
    replaceBySpareThatDies();

    replace("keeper-5", "keeper-1");

    awaitReplaced();
  }

  @Test
  void aKeeperThatIsStillAVoterCountsInARecovery() {
    registry.enrol("ada");
    replaceBySpareThatDies();
    List.of(102, 103).forEach(id -> registry.cluster.machine(id).kill());
    registry.world.runFor(Duration.ofSeconds(10));

    assertThat(recover().lost()).containsExactly("keeper-2", "keeper-3");
    assertThat(registry.living()).containsExactly("ada");
  }

  private void replaceBySpareThatDies() {
    registry.addSpare(5, "e");
    registry.world.runFor(Duration.ofSeconds(3));
    replace("keeper-1", "keeper-5");
    registry.cluster.machine(105).kill();
    registry.world.runFor(Duration.ofSeconds(10));
  }

  private void replace(String keeper, String with) {
    registry.call(KeeperHandler.REPLACE, new KeeperHandler.Replace(keeper, with));
  }

  private void awaitReplaced() {
    RootChangeTest.awaitSettled(registry);
    var metadata = registry.cluster.context(1).metadata();
    registry.until(
        "nobody is leaving",
        () -> Placement.find(metadata.image(), KeeperService.LEDGER).leaving().isEmpty());
  }
}
