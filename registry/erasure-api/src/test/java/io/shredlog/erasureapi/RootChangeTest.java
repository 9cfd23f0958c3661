package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ACCEPTED;
import static io.shredlog.keeper.ErasureState.ERASED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Thief;
import io.shredlog.keeper.custody.CustodyCalls;
import io.shredlog.keeper.custody.ShareFile;
import io.shredlog.keeper.keyring.PageStore;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RootChangeTest {
  static IntStream diskChanges() {
    return IntStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("diskChanges")
  void everyKeeperLosesPowerAtOneStepOfARootChange(int change) {
    var registry = new SimRegistry(change);
    registry.enrol("ada", "ben");
    registry.erase(ERASED, "nobody");
    var trigger = registry.cluster.machine(registry.keepers().get(change % 4));
    trigger.disk().cutPowerAtChange(change);

    var reply =
        registry.ask(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("ada"), null, null));
    registry.world.runUntil("the power fails", () -> !trigger.running());
    boolean accepted = reply.isDone() && !reply.isCompletedExceptionally();
    registry.keepers().forEach(id -> registry.cluster.machine(id).cutPower());
    registry.cluster.startAll();

    if (!accepted) {
      registry.erase(ACCEPTED, "ada");
    }
    registry.until("ada is erased", () -> registry.stateOf("ada") == ERASED);
    assertThat(registry.openedBy(registry.thief())).containsExactly("ben");
    assertThat(registry.living()).containsExactly("ben");
  }

  @Test
  void aKeeperThatWasDownHoldsAUselessShareAndThenAnotherCanBeLost() {
    var registry = new SimRegistry(1);
    registry.enrol("ada", "ben");
    int absent = registry.followers().getFirst();
    registry.cluster.machine(absent).kill();

    assertThat(registry.erase(ERASED, "ada").state()).isEqualTo(ERASED);
    assertThat(registry.openedBy(registry.thief())).containsExactly("ben");

    registry.cluster.machine(registry.leader()).kill();
    registry.cluster.start(absent);
    assertThat(registry.living()).containsExactly("ben");
  }

  @Test
  void withOneOfThreeZonesDownErasuresAreMaskedAndWaitAtAccepted() {
    var registry = new SimRegistry(1, "a", "a", "b", "b", "c", "c");
    registry.enrol("ada", "ben");
    registry.cluster.machine(101).kill();
    registry.cluster.machine(102).kill();

    ErasureRoutes.Accepted accepted = registry.erase(ERASED, "ada");

    assertThat(accepted.state()).isEqualTo(ACCEPTED);
    assertThat(accepted.waitingFor()).contains("keeper-1, to store the new root");
    assertThat(registry.holder(2).lease.valid()).isTrue();
    assertThat(registry.holder(2).erasureEntries)
        .containsExactly(registry.idOf(SimRegistry.ANY_CASE + "ada"), registry.idOf("ada"));
    assertThat(registry.living()).contains("ben");

    registry.cluster.start(101);
    registry.until("ada is erased", () -> registry.stateOf("ada") == ERASED);
    assertThat(registry.openedBy(registry.thief())).containsExactly("ben");
  }

  @Test
  void fourKeepersInThreeZonesNeverMakeAMasterKey() {
    assertThatThrownBy(() -> new SimRegistry(1, "a", "a", "b", "c"))
        .hasMessageContaining("The keepers have not founded");
  }

  @Test
  void twoSharesThatAreNotConfirmedDestroyedHoldTheErasure() {
    var registry = new SimRegistry(1);
    registry.enrol("ada");
    List<Integer> deaf = registry.followers().subList(0, 2);
    var erasing =
        registry.ask(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("ada"), null, null));
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                method.equals("keeper.settle") && deaf.contains(to.value()) ? null : Duration.ZERO);
    registry.world.await(erasing);
    registry.world.runFor(Duration.ofSeconds(20));

    assertThat(registry.stateOf("ada")).isEqualTo(ACCEPTED);
    assertThat(registry.show("ada").waitingFor()).hasSize(2).allMatch(s -> s.contains("old share"));
    assertThat(registry.openedBy(registry.thief())).containsExactly("ada");

    registry.world.network().heal();
    registry.until("ada is erased", () -> registry.stateOf("ada") == ERASED);
    assertThat(registry.openedBy(registry.thief())).isEmpty();
  }

  @Test
  void aKeeperOnAnEmptyDiskIsGivenTheWholeKeyringAndItsOldShareCountsAgainstTheNext() {
    var registry = new SimRegistry(1);
    registry.enrol(SimRegistry.names(0, 60), 200);
    registry.erase(ERASED, SimRegistry.names(0, 30));

    for (int keeper : registry.keepers()) {
      registry.emptyDisk(keeper);
      registry.cluster.startAll();
      awaitSettled(registry);
    }
    registry.erase(ERASED, "p30");

    assertThat(registry.living()).isEqualTo(SimRegistry.names(31, 60));
    assertThat(registry.openedBy(registry.thief())).isEqualTo(SimRegistry.names(31, 60));
  }

  @Test
  void replacingEveryKeeperInTurnLeavesNoColdPageBehindAndNoOldRootOpenable() {
    var registry = new SimRegistry(1);
    registry.enrol(SimRegistry.names(0, 60), 200);
    registry.erase(ERASED, SimRegistry.names(0, 30));

    replaceEveryKeeper(registry);
    assertThat(registry.erase(ERASED, "p30").state()).isEqualTo(ERASED);

    assertThat(registry.living()).isEqualTo(SimRegistry.names(31, 60));
    assertThat(registry.openedBy(registry.thief())).isEqualTo(SimRegistry.names(31, 60));
  }

  @Test
  void damagedPagesAndADamagedShareAreRepairedFromTheOthers() {
    var registry = new SimRegistry(1);
    registry.enrol(SimRegistry.names(0, 60), 200);
    registry.erase(ERASED, SimRegistry.names(0, 30));
    int victim = registry.leader();
    SimDisk disk = registry.cluster.machine(victim).disk();

    for (String path : disk.contents().keySet()) {
      if (path.startsWith(PageStore.FOLDER)) {
        IntStream.range(1, disk.contents().get(path).length / 500)
            .forEach(n -> disk.flipBit(path, n * 4000L));
      }
    }
    assertThat(registry.living()).isEqualTo(SimRegistry.names(30, 60));

    registry.cluster.machine(victim).kill();
    disk.flipBit(ShareFile.PATH, 200);
    registry.cluster.startAll();
    awaitSettled(registry);
    var pair = new Thief().take(disk.contents());
    int other = victim == 101 ? 102 : 101;
    pair.take(
        Map.of(
            ShareFile.PATH, registry.cluster.machine(other).disk().contents().get(ShareFile.PATH)));
    assertThat(registry.openedBy(pair)).isEqualTo(SimRegistry.names(30, 60));
  }

  @Test
  void theRootChangesEveryHourSoSharesCopiedFarApartOpenNothing() {
    var registry = new SimRegistry(1);
    var thief = new Thief().take(registry.cluster.machine(101).disk().contents());
    int leader = registry.leader();
    registry.world.runFor(Duration.ofMinutes(61));

    assertThat(registry.leader()).isEqualTo(leader);
    assertThat(thief.take(registry.cluster.machine(102).disk().contents()).roots()).isEmpty();
  }

  @Test
  void aNodeThatIsNoKeeperIsGivenNoShare() {
    var registry = new SimRegistry(1);
    Root root = registry.thief().roots().getFirst();
    var rpc = registry.cluster.context(1).env().rpc();

    assertThatThrownBy(
            () ->
                registry.world.await(
                    rpc.call(new NodeId(101), CustodyCalls.SHARE, root, Duration.ofSeconds(1))))
        .hasMessageContaining("Only keepers");
  }

  @Test
  void keepersThatReplacedTheFoundersRestartWithOneOfThemDown() {
    var registry = new SimRegistry(1);
    registry.enrol("ada", "ben");
    replaceEveryKeeper(registry);
    registry.world.runFor(Duration.ofSeconds(5));

    List.of(105, 106, 107, 108).forEach(id -> registry.cluster.machine(id).cutPower());
    List.of(105, 106, 107).forEach(registry.cluster::start);

    assertThat(registry.erase(ERASED, "ada").state()).isEqualTo(ERASED);
    assertThat(registry.living()).containsExactly("ben");
  }

  @Test
  void aLeaderThatIsBeingReplacedKeepsItsName() {
    var registry = new SimRegistry(1);
    registry.enrol("ada");
    String leader = registry.status().leader();
    NodeInfo spare = registry.addSpare(5, "zone 5");

    registry.call(KeeperHandler.REPLACE, new KeeperHandler.Replace(leader, spare.name()));

    registry.until("another leads", () -> !registry.status().leader().equals(leader));
    assertThat(registry.status().leader()).startsWith("keeper-");
  }

  static void replaceEveryKeeper(SimRegistry registry) {
    for (int old = 1; old <= 4; old++) {
      NodeInfo spare = registry.addSpare(old + 4, "zone " + old);
      if (old % 2 == 0) {
        registry.cluster.machine(100 + old).kill();
      }
      registry.call(
          KeeperHandler.REPLACE, new KeeperHandler.Replace("keeper-" + old, spare.name()));
      registry.until(
          "the old keeper has left",
          () ->
              Placement.find(registry.cluster.context(1).metadata().image(), KeeperService.LEDGER)
                  .leaving()
                  .isEmpty());
      registry.cluster.machine(100 + old).kill();
    }
  }

  static void awaitSettled(SimRegistry registry) {
    registry.until(
        "the keepers have settled",
        () -> {
          var status = registry.status();
          return status.settled()
              && status.keepers().stream().allMatch(keeper -> keeper.holdsRoot());
        });
    registry.world.runFor(Duration.ofSeconds(3));
  }
}
