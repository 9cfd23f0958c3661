package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OpenReadsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final OpenReads reads = new OpenReads(nanos::get);
  private final Semaphore repeats = new Semaphore(0);

  private boolean areBlockedAfter(Duration time) {
    nanos.addAndGet(time.toNanos());
    return reads.areBlocked();
  }

  @Test
  void aReadThatIsLateTwiceIsBlockedUntilTenSecondsAfterItEnds() throws InterruptedException {
    var disk = new Semaphore(0);
    try (var _ = reads.begin(disk::acquireUninterruptibly)) {
      assertThat(areBlockedAfter(Duration.ofSeconds(1))).isFalse();
      assertThat(areBlockedAfter(Duration.ofSeconds(1))).isTrue();
      assertThat(areBlockedAfter(Duration.ofMinutes(5))).isTrue();
    }
    disk.release();
    assertThat(areBlockedAfter(Duration.ofSeconds(9))).isTrue();
    // The repeat ends on its own thread.
    for (int tries = 0; tries < 1000 && areBlockedAfter(Duration.ofSeconds(10)); tries++) {
      Thread.sleep(10);
    }
    assertThat(reads.areBlocked()).isFalse();
  }

  @Test
  void aReaderThatOnlyWaitsForACoreIsNotBlocked() throws InterruptedException {
    try (var _ = reads.begin(repeats::release)) {
      for (int second = 0; second < 5; second++) {
        // With the clock still, a second repeat shows that the first has ended.
        nanos.addAndGet(Duration.ofMillis(second == 0 ? 1000 : 900).toNanos());
        repeats.drainPermits();
        while (repeats.availablePermits() < 2) {
          assertThat(reads.areBlocked()).isFalse();
          Thread.sleep(1);
        }
      }
    }
  }
}
