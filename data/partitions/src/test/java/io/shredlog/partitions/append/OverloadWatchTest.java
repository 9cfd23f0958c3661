package io.shredlog.partitions.append;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadWatchTest {
  private static final long QUICK = 50_000_000;
  private static final long SLOW = 3_000_000_000L;

  private final OverloadWatch watch = new OverloadWatch();
  private long acknowledged;

  private int alarmsIn(int looks, long appendNanos, long bytesEach) {
    int alarms = 0;
    for (int look = 0; look < looks; look++) {
      acknowledged += bytesEach;
      alarms += watch.look(appendNanos, acknowledged) ? 1 : 0;
    }
    return alarms;
  }

  @Test
  void aLastingFloodRaisesTheAlarmUntilItEnds() {
    assertThat(alarmsIn(14, SLOW, 1000)).isZero();
    assertThat(alarmsIn(100, SLOW, 1000)).isEqualTo(100);
    assertThat(alarmsIn(100, QUICK, 1000)).isEqualTo(5);
  }

  @Test
  void anOutageAndTheBurstAfterItDoNot() {
    assertThat(alarmsIn(100, SLOW, 0)).isZero();
    assertThat(alarmsIn(6, SLOW, 1000)).isZero();
  }
}
