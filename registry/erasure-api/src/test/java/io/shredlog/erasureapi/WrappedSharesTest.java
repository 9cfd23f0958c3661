package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Nothing;
import io.shredlog.erasureapi.SimKms.Mood;
import io.shredlog.keeper.Thief;
import io.shredlog.keeper.custody.Rewrapper.Rewrapped;
import io.shredlog.keeper.custody.ShareFile;
import io.shredlog.keeper.custody.ShareWrappers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A running cluster's keepers are given wrappers, one at a time. */
class WrappedSharesTest {
  private SimRegistry registry;
  private SimKms vault;
  private SimKms spare;

  @Test
  void stolenDisksOpenNothingWithoutTheKmsAndNobodyErasedWithIt() {
    wrapped(1);
    registry.erase(KEY_DESTROYED, "ada");

    assertThat(registry.thief().roots()).isEmpty();
    assertThat(registry.openedBy(thiefWithKms(disks()))).containsExactly("ben");
    assertThat(registry.status().keepers())
        .allMatch(row -> row.wrapping().wrappers().equals(List.of("vault", "spare")));
  }

  @Test
  void aMixedSetOfKeepersRaisesAnAlarm() {
    found(1);
    restart(registry.keepers().getFirst());
    registry.until("an alarm", () -> registry.alarms().contains("shares-unwrapped"));

    registry.keepers().forEach(this::restart);
    registry.until("no alarm", () -> !registry.alarms().contains("shares-unwrapped"));
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "WRONG"})
  void erasuresNeedNoKmsAndAFailedRewrapKeepsTheFile(Mood mood) {
    wrapped(1);
    vault.mood = mood;
    int calls = vault.calls;
    registry.erase(KEY_DESTROYED, "ada");
    assertThat(vault.calls).isEqualTo(calls);

    assertThat(rewrap()).allMatch(one -> one.failure().contains("`vault` failed"));
    registry.until("an alarm", () -> registry.alarms().contains("kms-failing"));
    restartAll();
    assertThat(registry.living()).containsExactly("ben");

    vault.mood = Mood.WELL;
    registry.until("no alarm", () -> !registry.alarms().contains("kms-failing"));
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "WRONG"})
  void aKeeperThatCannotUnwrapWritesNothingAndStartsWhenItCan(Mood mood) {
    wrapped(1);
    vault.mood = mood;
    spare.mood = mood;
    registry.keepers().forEach(keeper -> registry.cluster.machine(keeper).cutPower());
    List<Map<String, byte[]>> before = disks();
    registry.keepers().forEach(registry.cluster::start);
    registry.world.runFor(Duration.ofMinutes(2));

    assertThat(registry.keepers()).noneMatch(registry.cluster::joined);
    assertThat(disks()).usingRecursiveComparison().isEqualTo(before);

    spare.mood = Mood.WELL;
    registry.cluster.awaitJoined();
    assertThat(registry.living()).containsExactly("ada", "ben");
  }

  @Test
  void aKeeperThatHasWaitedAWeekForItsWrapperStillStarts() {
    wrapped(1);
    registry.cluster.ids().forEach(id -> registry.cluster.machine(id).cutPower());
    vault.mood = Mood.DOWN;
    var env = registry.cluster.machine(registry.keepers().getFirst()).boot();
    var unlocked = ShareWrappers.unlock(env, List.of(vault.wrapper(env, false)));
    registry.world.runFor(Duration.ofDays(7));

    vault.mood = Mood.WELL;
    registry.world.runFor(Duration.ofSeconds(20));

    assertThat(unlocked).isCompleted();
  }

  @Test
  void trimmingAfterARewrapEndsOldCopiesAndLosesNobody() {
    wrapped(1);
    List<Map<String, byte[]>> copies = disks();
    registry.erase(KEY_DESTROYED, "ada");
    assertThat(registry.openedBy(thiefWithKms(copies))).contains("ada");

    vault.rotate();
    assertThat(rewrap()).allMatch(one -> one.failure() == null);
    vault.trim();
    spare.mood = Mood.DOWN;
    restartAll();

    assertThat(thiefWithKms(copies).roots()).isEmpty();
    assertThat(registry.living()).containsExactly("ben");
  }

  @Test
  void wrappersThatAreMarkedUnwrapOnlyAreLeft() {
    wrapped(1);
    registry.wrapWith(env -> List.of(vault.wrapper(env, true)));
    registry.keepers().forEach(this::restart);
    registry.wrapWith(_ -> List.of());
    restartAll();

    assertThat(registry.living()).containsExactly("ada", "ben");
    assertThat(registry.status().keepers()).allMatch(row -> row.wrapping() == null);
  }

  @Test
  void aKeeperIsRefusedWithoutItsWrappersOrWithAFirstOneThatFails() {
    found(1);
    var clear = registry.cluster.machine(registry.keepers().getFirst());
    var locked = registry.cluster.machine(registry.keepers().getLast());
    restart(locked.id().value());
    List.of(clear, locked).forEach(machine -> machine.cutPower());
    vault.mood = Mood.DOWN;

    var env = clear.boot();
    assertThatThrownBy(
            () ->
                registry.world.await(ShareWrappers.unlock(env, List.of(vault.wrapper(env, false)))))
        .hasMessage("The wrapper `vault` failed. The KMS is down.");
    assertThatThrownBy(() -> registry.world.await(ShareWrappers.unlock(locked.boot(), List.of())))
        .hasMessageContaining("wrapped by vault and spare");
  }

  @Test
  void aDamagedFileAndAnEmptyDiskGetWrappedShares() {
    wrapped(1);
    int damaged = registry.keepers().getFirst();
    int emptied = registry.keepers().getLast();
    registry.cluster.machine(damaged).cutPower();
    registry.cluster.machine(damaged).disk().flipBit(ShareFile.PATH, 200);
    restart(damaged);
    registry.cluster.machine(emptied).cutPower();
    registry.emptyDisk(emptied);
    restart(emptied);

    assertThat(disks()).allMatch(disk -> ShareFile.locked(disk.get(ShareFile.PATH)).isPresent());
    assertThat(registry.living()).containsExactly("ada", "ben");
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("kms.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMoodyKmsAndPowerCutsLoseNobodyAndLeaveNoShareInTheClear(long seed) {
    wrapped(seed);
    var random = registry.world.random();
    var living = new ArrayList<>(SimRegistry.names(0, 40));
    registry.enrol(living, 1);
    var watcher = new Thief();
    for (int step = 0; step < 40; step++) {
      SimKms kms = random.nextBoolean() ? vault : spare;
      kms.mood = Mood.values()[random.nextInt(Mood.values().length)];
      kms.rotate();
      registry.ask(KeeperHandler.REWRAP, Nothing.NOTHING);
      registry.ask(
          ErasureRoutes.ERASE,
          ErasureRoutes.Erase.exactly(List.of("p" + step / 2), "T-1", KEY_DESTROYED));
      registry.world.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 120 : 6000)));
      for (int keeper : registry.keepers()) {
        if (random.nextInt(3) == 0) {
          registry.cluster.machine(keeper).cutPower();
          registry.cluster.start(keeper);
        }
      }
      disks().forEach(watcher::take);
    }
    vault.mood = Mood.WELL;
    spare.mood = Mood.WELL;
    registry.cluster.awaitJoined();
    registry.erase(KEY_DESTROYED, SimRegistry.names(0, 20));
    registry.until("all have wrapped", () -> rewrap().stream().allMatch(k -> k.failure() == null));
    vault.trim();
    spare.trim();
    restartAll();

    living.subList(0, 20).clear();
    living.addAll(List.of("ada", "ben"));
    assertThat(registry.living()).containsExactlyInAnyOrderElementsOf(living);
    assertThat(registry.openedBy(thiefWithKms(disks())))
        .containsExactlyInAnyOrderElementsOf(living);
    assertThat(watcher.roots()).isEmpty();
  }

  private void found(long seed) {
    registry = new SimRegistry(seed);
    vault = new SimKms(registry.world, "vault");
    spare = new SimKms(registry.world, "spare");
    registry.enrol("ada", "ben");
    registry.wrapWith(env -> List.of(vault.wrapper(env, false), spare.wrapper(env, false)));
  }

  private void wrapped(long seed) {
    found(seed);
    assertThat(registry.openedBy(registry.thief())).containsExactly("ada", "ben");
    registry.keepers().forEach(this::restart);
  }

  private void restart(int keeper) {
    if (registry.cluster.machine(keeper).running()) {
      registry.cluster.machine(keeper).cutPower();
    }
    registry.cluster.startAll();
    registry.world.runFor(Duration.ofSeconds(3));
    registry.until(
        "all hold the root",
        () -> registry.status().keepers().stream().allMatch(row -> row.holdsRoot()));
  }

  private void restartAll() {
    registry.keepers().forEach(keeper -> registry.cluster.machine(keeper).cutPower());
    registry.cluster.startAll();
  }

  private List<Rewrapped> rewrap() {
    return List.of(registry.call(KeeperHandler.REWRAP, Nothing.NOTHING));
  }

  private List<Map<String, byte[]>> disks() {
    return registry.keepers().stream()
        .<Map<String, byte[]>>map(keeper -> registry.cluster.machine(keeper).disk().contents())
        .toList();
  }

  private Thief thiefWithKms(List<Map<String, byte[]>> disks) {
    var thief = new Thief().whoCanUnwrap(vault::decrypt);
    disks.forEach(thief::take);
    return thief;
  }
}
