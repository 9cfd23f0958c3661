package io.shredlog.migration.work;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  private Throttle throttle = new Throttle(8, 8L << 30);

  /** Gives the mean of the cores allowed in the second half of the time. */
  private double cores(int seconds, boolean working, IntToDoubleFunction millisAtTick) {
    double sum = 0;
    for (int tick = 0; tick < seconds * 10; tick++) {
      if (working) {
        throttle.taskEnded(0);
      }
      throttle.observe((long) (millisAtTick.applyAsDouble(tick) * 1e6), working);
      sum += tick < seconds * 5 ? 0 : throttle.cores();
    }
    return sum / (seconds * 5);
  }

  @Test
  void besideQuickAppendsOnlyASmallNodeStartsLowAfterARestAndItSoonHasEverything() {
    for (int cores : new int[] {2, 8}) {
      var rested = new Throttle(cores, 4L << 30);
      for (int tick = 0; tick < 50; tick++) {
        rested.observe(5_000_000, false);
      }
      rested.observe(5_000_000, true);
      assertEquals(cores == 2, rested.cores() < 0.1 * cores);
      for (int tick = 0; tick < 30; tick++) {
        rested.observe(5_000_000, true);
      }
      assertEquals(cores, rested.cores());
    }
  }

  @Test
  void aBusyNodeStartsWithHalfOfItsIdleCores() {
    IntToDoubleFunction millis =
        _ -> {
          throttle.observeIdle(0.5, 0);
          return 60;
        };
    cores(5, false, millis);
    throttle.observe(60_000_000, true);

    assertEquals(2, throttle.cores(), 0.3);
    assertEquals(8, cores(4, true, millis));
  }

  @Test
  void takesEveryCoreWhileAppendsKeepTheirLatency() {
    assertEquals(8, cores(10, true, _ -> 75));
    assertEquals(24, throttle.slots());
  }

  @Test
  void aPauseInEverySecondChangesNothing() {
    assertEquals(8, cores(10, true, tick -> tick % 10 < 3 ? 400 : 30));
  }

  @Test
  void settlesAtTheCoresThatHoldTheLatency() {
    cores(10, false, _ -> 10);
    assertEquals(3, cores(20, true, _ -> 20 + 20 * throttle.cores()), 0.1);
    assertEquals(9, throttle.slots(), 1);
  }

  @Test
  void coresThatIdleBesideASlowDiskDoNotCountAtTheStart() {
    IntToDoubleFunction millis =
        _ -> {
          throttle.observeIdle(0.5, 40e6);
          return 60;
        };
    cores(5, false, millis);
    throttle.observe(60_000_000, true);

    assertEquals(0.5, throttle.cores(), 0.1);
  }

  @Test
  void neverStopsAndTakesEverythingBackInSeconds() {
    assertEquals(0.5, cores(4, true, _ -> 750));
    assertEquals(2, throttle.slots());
    assertEquals(8, cores(6, true, _ -> 5));
  }

  @Test
  void doesNotGiveWayToAppendsThatAreAsSlowWithoutIt() {
    assertEquals(8, cores(60, true, _ -> 110), 2);
  }

  @Test
  void givesWayToVerySlowAppendsEvenIfTheyWereAsSlowBefore() {
    cores(10, false, _ -> 400);
    assertEquals(0.5, cores(10, true, _ -> 400));
  }

  @Test
  void holdsTheUsualLatencyAgainOnceASlowSpellHasPassed() {
    cores(10, false, _ -> 100);
    assertEquals(3, cores(1200, true, _ -> 20 + 20 * throttle.cores()), 0.1);
  }

  @Test
  void aMomentWithNoTaskOrAtTheFloorDoesNotRaiseTheLatencyThatIsHeld() {
    cores(10, false, _ -> 10);
    cores(2, true, _ -> 750);
    cores(1, false, _ -> 120);
    assertEquals(3, cores(6, true, _ -> 20 + 20 * throttle.cores()), 0.3);
  }

  @Test
  void aSmallNodeToleratesSlowerAppendsIfTheyWereAsSlowBefore() {
    throttle = new Throttle(2, 8L << 30);
    cores(10, false, _ -> 200);
    assertEquals(2, cores(10, true, _ -> 250));
  }

  @Test
  void aLullInAppendsDoesNotWipeOutWhatWasLearntOfThem() {
    throttle = new Throttle(2, 8L << 30);
    cores(10, false, _ -> 200);
    cores(1, true, _ -> 0);
    assertEquals(2, cores(4, true, _ -> 250));
  }

  @Test
  void beginsWithATaskForEachCoreAndAddsOneForEachThatEnds() {
    assertEquals(8, throttle.slots());
    throttle.taskEnded(0);
    assertEquals(9, throttle.slots());
    cores(10, true, _ -> 5);
    cores(10, false, _ -> 5);
    assertEquals(8, throttle.slots());
  }

  @Test
  void aNodeWhoseTasksAreSlowTakesFewerOfThem() {
    cores(10, true, _ -> 5);
    for (int task = 0; task < 30; task++) {
      throttle.taskEnded(4_000_000_000L);
    }
    assertEquals(8, throttle.slots());
  }

  @Test
  void aStarvedSmallNodeKeepsTwoTasksUntilTheyAreQuickerAgain() {
    throttle = new Throttle(1, 8L << 30);
    cores(10, true, _ -> 5);
    throttle.taskEnded(20_000_000_000L);
    assertEquals(2, throttle.slots());
    cores(1, true, _ -> 5);
    assertEquals(8, throttle.slots());
  }

  @Test
  void memoryBoundsTheTasks() {
    assertEquals(10, new Throttle(64, 1L << 30).slots());
  }
}
