package io.shredlog.migration.work;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private final Throttle throttle = new Throttle(8, 8L << 30);

  private int slotsAfterTenSeconds(long appendMillis, boolean working) {
    for (int tick = 0; tick < 100; tick++) {
      throttle.observe(Duration.ofMillis(appendMillis).toNanos(), working);
    }
    return throttle.slots();
  }

  @Test
  void givesWayToSlowAppendsButNeverStops() {
    assertEquals(16, slotsAfterTenSeconds(5, true));
    assertEquals(4, slotsAfterTenSeconds(60, true));
    assertEquals(1, slotsAfterTenSeconds(900, true));
    assertEquals(16, slotsAfterTenSeconds(5, true));
  }

  @Test
  void doesNotGiveWayToAppendsThatWereAsSlowBefore() {
    slotsAfterTenSeconds(60, false);
    assertEquals(16, slotsAfterTenSeconds(70, true));
  }

  @Test
  void memoryBoundsTheTasks() {
    assertEquals(10, new Throttle(64, 1L << 30).slots());
  }
}
