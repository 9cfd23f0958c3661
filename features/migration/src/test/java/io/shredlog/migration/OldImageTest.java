package io.shredlog.migration;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.KeeperHandler;
import io.shredlog.erasureapi.ReceiptHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.raft.Rollback;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node comes back from an image, and reaches its witnesses but not the controller. */
class OldImageTest {
  private static final Duration A_WHILE = ofSeconds(15);
  private static final List<NodeId> OTHERS = List.of(new NodeId(1), new NodeId(2));

  private final Quayside quayside = new Quayside(71, 1);
  private final SimMachine machine = quayside.machine(3);
  private final String person = "7";

  /** What has taken the plaintext off the disk since the image. */
  enum Since {
    SCRUB,
    RETIREMENT,
    DELETION
  }

  @ParameterizedTest
  @EnumSource
  void nobodyIsErasedUntilItsDiskIsCleanAgain(Since since) {
    startOnImageFromBefore(since);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies()).anyMatch(copy -> copy.description().contains("old image"));

    assertCleanOnceErased();
  }

  @Test
  void theWitnessesRememberItThroughTheirRestartsAndItsOwn() {
    quayside.append(0, Orders.history(0, 200, 20));
    SimDisk image = imageFromBefore(Since.DELETION);
    quayside.world.network().partition(OTHERS, Quayside.KEEPERS.stream().map(NodeId::new).toList());
    startOn(image);
    machine.kill();
    for (int keeper : Quayside.KEEPERS) {
      quayside.machine(keeper).kill();
      quayside.cluster.start(keeper);
      quayside.world.runFor(ofSeconds(8));
    }
    quayside.world.network().heal();

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    quayside.cluster.start(3);
    assertCleanOnceErased();
  }

  @Test
  void anImageThatIsThrownAwayUnseenIsALostDisk() {
    startOnImageFromBefore(Since.RETIREMENT);
    machine.kill();
    machine.replaceDisk(new SimDisk());
    quayside.world.network().heal();
    quayside.cluster.start(3);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies())
        .extracting(PlaintextCopy::kind)
        .containsExactly(PlaintextCopy.LOST_DISK);
    quayside.call(
        CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(quayside.copies().getFirst().id(), null));
    quayside.awaitErasure(person, ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nobodyIsErasedPastADiskThatComesBackAfterItWasWrittenOff(boolean reachesController) {
    quayside.append(0, Orders.history(0, 200, 20));
    quayside.world.runFor(ofSeconds(1));
    machine.kill();
    SimDisk lost = machine.disk().copy();
    boot(new SimDisk());
    quayside.copies().stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.LOST_DISK))
        .forEach(
            copy ->
                quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(copy.id(), null)));
    imageFromBefore(Since.RETIREMENT);
    machine.kill();
    if (reachesController) {
      // Only its enrolment can tell, as when the witnesses have all been replaced since.
      quayside
          .world
          .network()
          .intercept(
              (from, _, method, _) ->
                  from.equals(machine.id()) && method.equals(Rollback.REPORT_NAME)
                      ? null
                      : Duration.ZERO);
      machine.replaceDisk(lost);
      DiskId empty = recordedDisk();
      quayside.cluster.start(3);
      quayside.world.runUntil("it has enrolled", () -> !empty.equals(recordedDisk()));

      assertThat(metadata().all(PlaintextCopy.TABLE))
          .anyMatch(copy -> recordedDisk().equals(copy.disk()) && copy.holdsUp(1));
    } else {
      startOn(lost);

      assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
      assertCleanOnceErased();
    }
  }

  private DiskId recordedDisk() {
    return NodeInfo.find(metadata(), machine.id()).disk();
  }

  private Rows metadata() {
    return quayside.cluster.context(1).metadata().image();
  }

  @Test
  void anImageThatReachesOnlyACutOffKeeperHoldsErasuresUp() {
    SimDisk image = retireAndCutOffWithAKeeper();
    machine.replaceDisk(image);
    quayside.cluster.start(3);
    quayside.world.runFor(A_WHILE);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertCleanOnceErased();
  }

  /** The other nodes hear just the same as in the test above. */
  @Test
  void soDoesAZoneThatIsOnlyCutOffUntilItsNodeIsWrittenOff() {
    retireAndCutOffWithAKeeper();
    quayside.world.runFor(A_WHILE);
    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies()).extracting(PlaintextCopy::id).containsExactly("unheard-node-3");

    quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("unheard-node-3", null));

    assertThat(stateOfErasure()).isEqualTo(ErasureState.ERASED);
    quayside.world.network().heal();
    quayside.world.runFor(A_WHILE);
    assertThat(quayside.copies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogNodeOrAKeeperAloneDoesNot(boolean keeper) {
    quayside.append(0, Orders.history(0, 200, 20));
    imageFromBefore(Since.RETIREMENT);
    quayside.machine(keeper ? Quayside.KEEPERS.getFirst() : 3).kill();
    quayside.world.runFor(A_WHILE);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.ERASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removingTheSilentNodeIsNoWriteOff(boolean erasureWaitsAlready) {
    SimDisk image = retireAndDrain();
    cutOffWithAKeeper();
    boot(image);
    if (erasureWaitsAlready) {
      assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    }

    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named("node-3"));

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(PlaintextCopy.isOutstanding(quayside.anyNode().metadata().image(), "unheard-node-3"))
        .isTrue();
    assertErasedOnceWrittenOff("unheard-node-3", "unheard-node-removed");
  }

  @Test
  void norIsReplacingTheSilentKeeper() {
    boot(retireAndCutOffWithAKeeper());
    String silent =
        NodeInfo.nameOf(
            quayside.anyNode().metadata().image(), new NodeId(Quayside.KEEPERS.getFirst()));
    machine.kill();
    quayside.machine(Quayside.KEEPERS.getFirst()).kill();
    add(109, "spare", Role.KEEPER);

    quayside.call(KeeperHandler.REPLACE, new KeeperHandler.Replace(silent, "spare"));
    quayside.world.runFor(ofSeconds(60));
    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named(silent));

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertErasedOnceWrittenOff("unheard-node-3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsStartingTheSilentKeeperOnAnEmptyDisk(boolean nodeReturns) {
    boot(retireAndCutOffWithAKeeper());
    int keeper = Quayside.KEEPERS.getFirst();
    quayside.machine(keeper).kill();
    quayside.machine(keeper).replaceDisk(new SimDisk());
    quayside.world.network().heal();
    cutOff(List.of(machine.id()));
    quayside.cluster.start(keeper);
    quayside.world.runFor(A_WHILE);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    if (nodeReturns) {
      assertCleanOnceErased();
    } else {
      assertErasedOnceWrittenOff("unheard-node-3");
    }
  }

  @Test
  void norIsPuttingTheSilentKeeperBackToAnImageOfItsOwn() {
    int keeper = Quayside.KEEPERS.getFirst();
    quayside.world.runFor(ofSeconds(2));
    SimDisk forgetful = quayside.machine(keeper).disk().copy();
    boot(retireAndCutOffWithAKeeper());
    quayside.machine(keeper).kill();
    quayside.machine(keeper).replaceDisk(forgetful);
    quayside.world.network().heal();
    cutOff(List.of(machine.id()));
    quayside.cluster.start(keeper);
    quayside.world.runFor(A_WHILE);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertCleanOnceErased();
  }

  @Test
  void aControllerThatHasNeverStartedIsNoSilentWitness() {
    quayside.append(0, Orders.history(0, 200, 20));
    imageFromBefore(Since.RETIREMENT);
    quayside.call(NodeRoutes.ADD, node(4, "node-4", Role.CONTROLLER));
    machine.kill();
    quayside.world.runFor(A_WHILE);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.ERASED);
  }

  @Test
  void receiptsSayThatARemovedNodesImagesAreWrittenOff() {
    retireAndDrain();
    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named("node-3"));
    machine.kill();
    assertThat(stateOfErasure()).isEqualTo(ErasureState.ERASED);

    var wanted = new ReceiptHandler.Wanted(null, null, null);
    assertThat(quayside.call(ReceiptHandler.RECEIPTS, wanted).receipts())
        .flatMap(receipt -> receipt.statement().writtenOff())
        .singleElement()
        .asString()
        .contains("image", "node-3");
  }

  @Test
  void aRemovedNodeIsClearedByTheReturnOfTheWitness() {
    retireAndDrain();
    cutOffWithAKeeper();
    quayside.world.runFor(A_WHILE);
    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named("node-3"));
    machine.kill();
    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.world.network().heal();

    quayside.awaitErasure(person, ErasureState.ERASED);
    assertThat(quayside.copies()).extracting(PlaintextCopy::id).containsExactly("removed-nodes");
  }

  @Test
  void anImageThatStartsAfterItsNodesRemovalHoldsErasuresUp() {
    SimDisk image = retireAndDrain();
    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named("node-3"));
    machine.kill();
    quayside.world.runFor(A_WHILE);
    cutOffWithAKeeper();
    boot(image);

    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.world.network().heal();
    quayside.world.runFor(A_WHILE);
    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies()).extracting(PlaintextCopy::kind).contains(PlaintextCopy.LOST_DISK);
  }

  @Test
  void oneWriteOffOfTheRemovedNodesLastsUntilTheNextRemoval() {
    retireAndDrain();
    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named("node-3"));
    machine.kill();
    add(5, "node-5", Role.LOG);
    int keeper = Quayside.KEEPERS.getFirst();
    quayside.machine(keeper).kill();
    assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
    quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("unheard-node-removed", null));
    quayside.awaitErasure(person, ErasureState.ERASED);

    quayside.cluster.start(keeper);
    quayside.world.runFor(A_WHILE);
    quayside.machine(keeper).kill();
    quayside.erase(ErasureState.ERASED, "8");

    quayside.call(NodeRoutes.DRAIN, new NodeRoutes.Drain("node-5", false));
    quayside.world.runFor(A_WHILE);
    quayside.call(NodeRoutes.REMOVE, new NodeRoutes.Named("node-5"));
    quayside.erase(ErasureState.KEY_DESTROYED, "9");
    quayside.world.runFor(A_WHILE);
    assertThat(quayside.erasure("9").state()).isEqualTo(ErasureState.KEY_DESTROYED);
  }

  private void assertErasedOnceWrittenOff(String... copies) {
    for (String copy : copies) {
      assertThat(stateOfErasure()).isEqualTo(ErasureState.KEY_DESTROYED);
      quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(copy, null));
    }
    assertThat(stateOfErasure()).isEqualTo(ErasureState.ERASED);
    assertThat(quayside.anyNode().metadata().image().all(PlaintextCopy.TABLE))
        .filteredOn(copy -> copy.writtenOff() != null)
        .extracting(PlaintextCopy::id)
        .filteredOn(id -> !id.equals("removed-nodes"))
        .containsExactlyInAnyOrder(copies);
  }

  private void boot(SimDisk image) {
    machine.replaceDisk(image);
    quayside.cluster.start(3);
    quayside.world.runFor(A_WHILE);
  }

  private SimDisk retireAndDrain() {
    quayside.append(0, Orders.history(0, 200, 20));
    SimDisk image = imageFromBefore(Since.RETIREMENT);
    add(4, "node-4", Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
    quayside.call(NodeRoutes.DRAIN, new NodeRoutes.Drain("node-3", false));
    quayside.eventually(
        "the drain",
        ofSeconds(120),
        () ->
            quayside.anyNode().metadata().image().all(Placement.TABLE).stream()
                .noneMatch(placement -> placement.hosts().contains(machine.id())));
    quayside.world.runFor(A_WHILE);
    return image;
  }

  private void add(int id, String name, Role... roles) {
    quayside.cluster.add(quayside.call(NodeRoutes.ADD, node(id, name, roles)));
    quayside.cluster.awaitJoined();
  }

  private static NodeInfo node(int id, String name, Role... roles) {
    return new NodeInfo(
        new NodeId(id), name, List.of(roles), name, "127.0.0.1", 4001, 4002, 4003, null, false);
  }

  private SimDisk retireAndCutOffWithAKeeper() {
    quayside.append(0, Orders.history(0, 200, 20));
    SimDisk image = imageFromBefore(Since.RETIREMENT);
    cutOffWithAKeeper();
    return image;
  }

  private void cutOffWithAKeeper() {
    cutOff(List.of(machine.id(), new NodeId(Quayside.KEEPERS.getFirst())));
  }

  private void cutOff(List<NodeId> zone) {
    List<NodeId> rest =
        quayside.cluster.ids().stream().map(NodeId::new).filter(id -> !zone.contains(id)).toList();
    quayside.world.network().partition(zone, rest);
  }

  private void startOnImageFromBefore(Since since) {
    quayside.append(0, Orders.history(0, 200, 20));
    SimDisk image = imageFromBefore(since);
    machine.kill();
    startOn(image);
  }

  private SimDisk imageFromBefore(Since since) {
    quayside.world.runFor(ofSeconds(1));
    SimDisk image = machine.disk().copy();
    switch (since) {
      case SCRUB -> {
        quayside.readers(Orders.POLICY).writers();
        quayside.world.await(quayside.anyNode().metadata().update(tx -> obstacle().listIn(tx)));
        quayside.erase(ErasureState.KEY_DESTROYED, person);
      }
      case RETIREMENT -> quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
      case DELETION -> quayside.world.await(quayside.anyNode().streams().delete(Quayside.STREAM));
    }
    quayside.world.runFor(A_WHILE);
    assertThat(disksShowingHer()).isEmpty();
    return image;
  }

  private static PlaintextCopy obstacle() {
    return PlaintextCopy.of("tape", "backup", "a tape", null);
  }

  private void startOn(SimDisk image) {
    machine.replaceDisk(image);
    quayside.world.network().partition(List.of(machine.id()), OTHERS);
    quayside.cluster.start(3);
    quayside.world.runFor(ofMillis(300));
    assertThat(disksShowingHer()).containsExactly(3);
  }

  private ErasureState stateOfErasure() {
    quayside.erase(ErasureState.KEY_DESTROYED, person);
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(tx -> tx.delete(PlaintextCopy.TABLE, obstacle().id())));
    quayside.world.runFor(A_WHILE);
    return quayside.erasure(person).state();
  }

  private void assertCleanOnceErased() {
    quayside.world.network().heal();
    quayside.awaitErasure(person, ErasureState.ERASED);
    assertThat(disksShowingHer()).isEmpty();
  }

  private List<Integer> disksShowingHer() {
    return quayside.disksShowing(Orders.secretOf(7));
  }
}
