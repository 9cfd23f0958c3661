package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimMachine;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Thief;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Erases people while keepers and holders crash, freeze and are cut off. Set {@code
 * -Dkeeper.seeds=N} for more seeds.
 */
class KeeperFaultsTest {
  private static final int PEOPLE = 120;
  private static final int ERASED = 80;

  private final List<String> accepted = new ArrayList<>();
  private final List<String> destroyed = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private SimRegistry registry;
  private int diskLostAtPerson = Integer.MAX_VALUE;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("keeper.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLivingAlwaysOpenTheErasedNeverDoAndErasuresFinish(long seed) {
    registry =
        seed % 3 == 0 ? new SimRegistry(seed, "a", "a", "b", "b", "c", "c") : new SimRegistry(seed);
    run();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSameHoldsWhenOneKeeperAlsoLosesItsDiskToAThief(long seed) {
    registry = new SimRegistry(seed);
    diskLostAtPerson = registry.world.random().nextInt(ERASED);
    run();
  }

  @Test
  void theChecksNoticeKeysThatSurvive() {
    registry = new SimRegistry(1);
    registry.shardsLie = true;
    assertThatThrownBy(this::run).hasMessageContaining("opens after key-destroyed");
  }

  @Test
  void theChecksNoticeALeaseThatOutlivesAnErasure() {
    registry = new SimRegistry(1);
    registry.cluster.machine(3).driftClock(0.2);
    registry
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 3 && method.matches("ledger.(renew|tombstones)")
                    ? null
                    : Duration.ZERO);
    registry.enrol("ada");

    erase("ada");
    registry.world.runFor(Duration.ofSeconds(10));

    assertThat(violations).containsExactly("node 3 may serve ada after key-destroyed");
  }

  private void run() {
    RandomGenerator random = registry.world.random();
    registry.enrol(SimRegistry.names(0, PEOPLE), 50);
    registry
        .cluster
        .ids()
        .forEach(id -> registry.cluster.machine(id).driftClock(random.nextDouble(0.96, 1.04)));
    for (int person = 0; person < ERASED; person++) {
      if (random.nextInt(3) == 0) {
        fault(random);
      }
      if (person == diskLostAtPerson) {
        registry.emptyDisk(registry.keepers().get(random.nextInt(4)));
      }
      erase("p" + person);
      registry.world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 30 : 2500)));
      checkHolders();
      if (person % 8 == 0 && person < diskLostAtPerson) {
        checkAnyZoneCanBeLost();
      }
      assertThat(violations).isEmpty();
    }
    heal();
    registry.cluster.awaitJoined();
    for (String person : List.copyOf(accepted)) {
      registry.until(person + " is erased", () -> registry.stateOf(person) == ErasureState.ERASED);
    }
    assertThat(registry.erase(ErasureState.ERASED, SimRegistry.names(0, ERASED)).state())
        .isEqualTo(ErasureState.ERASED);
    assertThat(violations).isEmpty();
    assertThat(registry.living()).isEqualTo(SimRegistry.names(ERASED, PEOPLE));
    assertThat(registry.openedBy(registry.thief())).isEqualTo(SimRegistry.names(ERASED, PEOPLE));
  }

  private void erase(String person) {
    var request = new ErasureRoutes.Erase(List.of(person), null, ErasureState.KEY_DESTROYED);
    registry
        .ask(ErasureRoutes.ERASE, request)
        .thenAccept(
            reply -> {
              accepted.add(person);
              if (reply.state().reached(ErasureState.KEY_DESTROYED)) {
                destroyed.add(person);
                checkHolders();
                SimRegistry.Key key = registry.people.get(person);
                if (registry.thief().leaf(key.shard(), key.slot()) != null) {
                  violations.add(person + " opens after key-destroyed");
                }
              }
            });
  }

  private void checkHolders() {
    for (int node = 1; node <= 3; node++) {
      if (registry.cluster.joined(node) && registry.holder(node).lease.valid()) {
        for (String person : destroyed) {
          if (!registry.holder(node).erasureEntries.contains(registry.idOf(person))) {
            violations.add("node " + node + " may serve " + person + " after key-destroyed");
          }
        }
      }
    }
  }

  private void checkAnyZoneCanBeLost() {
    int perZone = registry.keepers().size() == 6 ? 2 : 1;
    for (int zone = 0; zone < registry.keepers().size() / perZone; zone++) {
      var survivors = new Thief();
      for (int i = 0; i < registry.keepers().size(); i++) {
        if (i / perZone != zone) {
          survivors.take(registry.cluster.machine(registry.keepers().get(i)).disk().contents());
        }
      }
      if (survivors.roots().stream().noneMatch(root -> opensTheLiving(survivors, root))) {
        violations.add("losing zone " + zone + " would lose the living");
      }
    }
  }

  private boolean opensTheLiving(Thief thief, Root root) {
    return SimRegistry.names(ERASED, PEOPLE).stream()
        .map(registry.people::get)
        .allMatch(key -> Arrays.equals(thief.leaf(root, key.shard(), key.slot()), key.leaf()));
  }

  // Node 1 stays up, as the operator's way in.
  private void fault(RandomGenerator random) {
    List<Integer> ids = registry.cluster.ids();
    int id = ids.get(random.nextInt(1, ids.size()));
    SimMachine machine = registry.cluster.machine(id);
    switch (random.nextInt(12)) {
      case 0 -> machine.kill();
      case 1 -> machine.disk().cutPowerAtChange(random.nextInt(1, 20));
      case 2 -> machine.pause();
      case 3 -> registry.world.network().isolate(new NodeId(id));
      case 4 ->
          registry
              .world
              .network()
              .cut(new NodeId(id), new NodeId(ids.get(random.nextInt(ids.size()))));
      case 5 -> registry.world.network().degrade(0.03, 0.05, 0.1, Duration.ofSeconds(3));
      case 6 -> machine.slowDisk(Duration.ofMillis(150));
      case 7 -> {
        registry.keepers().forEach(keeper -> registry.cluster.machine(keeper).cutPower());
        heal();
      }
      default -> heal();
    }
  }

  private void heal() {
    registry.world.network().heal();
    for (int id : registry.cluster.ids()) {
      SimMachine machine = registry.cluster.machine(id);
      machine.resume();
      machine.slowDisk(Duration.ofMillis(2));
      machine.disk().cutPowerAtChange(0);
      if (!machine.running()) {
        registry.cluster.start(id);
      }
    }
  }
}
