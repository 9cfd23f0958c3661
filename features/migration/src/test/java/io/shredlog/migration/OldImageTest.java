package io.shredlog.migration;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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

  private SimDisk retireAndCutOffWithAKeeper() {
    quayside.append(0, Orders.history(0, 200, 20));
    SimDisk image = imageFromBefore(Since.RETIREMENT);
    List<NodeId> keepers = Quayside.KEEPERS.stream().map(NodeId::new).toList();
    quayside
        .world
        .network()
        .partition(
            List.of(machine.id(), keepers.getFirst()),
            Stream.concat(OTHERS.stream(), keepers.stream().skip(1)).toList());
    return image;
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
