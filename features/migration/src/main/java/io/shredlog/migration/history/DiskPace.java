package io.shredlog.migration.history;

import java.time.Duration;

/**
 * For what share of the time drafts may keep the disk busy: all of it, until appends' syncs grow
 * slow. A share of time is few bytes on a disk that is full, and many on one whose syncs are slow
 * for some other reason. See journal/sharing-a-slow-disk.md.
 */
final class DiskPace {
  static final Duration TICK = Duration.ofMillis(100);

  /** An append waits for three or four syncs in turn, and a consumer may lag by a second. */
  private static final double SLOW_NANOS = Duration.ofMillis(50).toNanos();

  /** A migration must end. */
  private static final double LEAST_SHARE = 1.0 / 8;

  /** A write that met a stall says nothing about the next. */
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  private static final double FALL = 0.8;
  private static final double RISE = 1.1;

  private double share = 1;
  private double usedRate;
  private long writtenBytes;

  /** Takes how long appends' syncs have just taken. Call it at each tick. */
  void observe(double syncNanos) {
    usedRate += ((double) writtenBytes * 1e9 / (double) TICK.toNanos() - usedRate) / 3;
    writtenBytes = 0;
    share = Math.clamp(share * (syncNanos > SLOW_NANOS ? FALL : RISE), LEAST_SHARE, 1);
  }

  /** Counts a write that has ended, and gives how long to wait before the one in its place. */
  Duration restAfter(long bytes, long tookNanos) {
    writtenBytes += bytes;
    long nanos = (long) ((double) tookNanos * (1 / share - 1));
    return Duration.ofNanos(Math.min(nanos, LONGEST_REST_NANOS));
  }

  @Override
  public String toString() {
    return "writing %s%.0f MB/s".formatted(share < 1 ? "held to " : "", usedRate / 1e6);
  }
}
