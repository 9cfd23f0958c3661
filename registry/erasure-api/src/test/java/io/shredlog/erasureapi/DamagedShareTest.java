package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimDisk;
import io.shredlog.keeper.custody.ShareFile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The file of a running keeper's share goes bad. */
class DamagedShareTest {
  private final SimRegistry registry = new SimRegistry(1);
  private final List<Integer> keepers = registry.keepers();
  private final SimDisk disk = registry.cluster.machine(keepers.getFirst()).disk();

  DamagedShareTest() {
    registry.enrol("ada");
    registry.world.runFor(Duration.ofSeconds(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped", "deleted", "unreadable"})
  void itIsWrittenAgainBeforeHalfOfTheKeepersAreLost(String damage) {
    switch (damage) {
      case "flipped" -> disk.flipBit(ShareFile.PATH, 200);
      case "deleted" -> disk.remove(ShareFile.PATH);
      default -> disk.makeUnreadable(ShareFile.PATH, 20);
    }
    registry.world.runFor(Duration.ofSeconds(6));

    keepers.forEach(keeper -> registry.cluster.machine(keeper).cutPower());
    keepers.subList(2, 4).forEach(registry::emptyDisk);
    registry.cluster.startAll();
    registry.world.runFor(Duration.ofSeconds(30));

    assertThat(registry.living()).containsExactly("ada");
  }

  @Test
  void anAlarmSaysSoWhileItCannotBeWrittenAgain() {
    disk.flipBit(ShareFile.PATH, 200);
    disk.setCapacity(1);
    registry.until("an alarm", () -> registry.alarms().contains("keeper-behind"));

    disk.setCapacity(1L << 40);
    registry.until("no alarm", () -> !registry.alarms().contains("keeper-behind"));
  }
}
