package io.shredlog.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackoffTest {
  private static final long MILLI = 1_000_000;

  private final Backoff backoff = new Backoff();

  private long restAfterSteadyDelay(long delayNanos, long workedNanos) {
    for (int probe = 0; probe < 100; probe++) {
      backoff.observe(delayNanos);
    }
    return backoff.restNanos(workedNanos);
  }

  @Test
  void restGrowsWithTheLoopsDelayIsBoundedAndEndsWithIt() {
    assertThat(restAfterSteadyDelay(3 * MILLI, MILLI)).isZero();
    assertThat(restAfterSteadyDelay(6 * MILLI, MILLI)).isBetween(3 * MILLI, 4 * MILLI);
    assertThat(restAfterSteadyDelay(60_000 * MILLI, MILLI)).isBetween(29 * MILLI, 30 * MILLI);
    assertThat(backoff.restNanos(10_000 * MILLI)).isEqualTo(1000 * MILLI);
    assertThat(restAfterSteadyDelay(0, MILLI)).isZero();
  }
}
