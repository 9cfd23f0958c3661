package io.shredlog.migration.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.DiskLoad;
import java.time.Duration;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** A disk with one queue, which appends and drafts share. Rates are in MB a second. */
class DiskPaceTest {
  private static final double WANTED = 300;
  private static final double STEP_MB = 2;

  private final DiskPace pace = new DiskPace();
  private double queuedMb;
  private double meanSyncMillis;

  @Test
  void aQuickDiskTakesAllThatComes() {
    assertThat(rateOn(1200, 400, _ -> 2)).isEqualTo(WANTED);
  }

  @Test
  void aSlowDiskGivesDraftsWhatAppendsLeaveUntilItRecovers() {
    rateOn(1200, 400, _ -> 2);
    assertThat(rateOn(500, 400, _ -> 2)).isBetween(95.0, 105.0);
    assertThat(meanSyncMillis).isLessThan(45);
    assertThat(rateOn(1200, 400, _ -> 2)).isGreaterThan(0.95 * WANTED);
  }

  @Test
  void aDiskThatAppendsFillStillTakesSome() {
    assertThat(rateOn(400, 400, _ -> 2)).isBetween(3.7, 4.1);
  }

  @Test
  void draftsYieldOnceTheyHaveMadeSyncsSlow() {
    assertThat(rateOn(100, 80, _ -> 2)).isBetween(18.0, 21.0);
    assertThat(meanSyncMillis).isLessThan(60);
  }

  @Test
  void aPauseInEverySecondCostsNothing() {
    assertThat(rateOn(1200, 400, tick -> tick % 10 == 9 ? 500 : 2)).isEqualTo(WANTED);
  }

  @Test
  void slowSyncsThatDraftsDidNotCauseDoNotStarveThem() {
    assertThat(rateOn(1200, 400, _ -> 35)).isEqualTo(WANTED);
    assertThat(rateOn(1200, 400, _ -> 300)).isGreaterThan(0.99 * WANTED);
  }

  @Test
  void slowSyncsLeaveDraftsAQuarterOfAnIdleDisk() {
    assertThat(rateOn(600, 0, _ -> 300)).isBetween(140.0, 160.0);
  }

  @Test
  void aWriteThatStalledIsFollowedByAShortRest() {
    rateOn(1200, 400, _ -> 300);
    assertThat(pace.restAfter(1, Duration.ofMinutes(1).toNanos())).hasSeconds(1);
  }

  /** The drafts' mean rate over 30 s, with writers that each wait for the queue. */
  private double rateOn(double disk, double appends, IntToDoubleFunction ownMillis) {
    double total = 0;
    meanSyncMillis = 0;
    for (int tick = 0; tick < 300; tick++) {
      double took = Math.max(queuedMb, pace.writers() * STEP_MB) / disk;
      double rest = (double) pace.restAfter(0, (long) (took * 1e9)).toNanos() / 1e9;
      double mb = Math.min(WANTED, pace.writers() * STEP_MB / (took + rest)) / 10;
      total += mb;
      queuedMb = Math.max(0, queuedMb + mb + (appends - disk) / 10);
      double millis = ownMillis.applyAsDouble(tick) + 1000 * queuedMb / disk;
      meanSyncMillis += millis / 300;
      pace.observe(DiskLoad.at(1e6 * millis));
    }
    return total / 30;
  }
}
