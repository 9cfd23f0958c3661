package io.shredlog.migration.history;

import io.shredlog.env.DiskLoad;
import java.time.Duration;

/**
 * How many writes of drafts the disk has in hand, on average: two, until it is {@link
 * DiskLoad#FULL}. On a full disk more would only lengthen its queue. The least is few bytes there,
 * and many on a disk whose syncs are slow for some other reason. See
 * journal/sharing-a-slow-disk.md.
 */
final class DiskPace {
  static final Duration TICK = Duration.ofMillis(100);

  /** A migration must end. */
  private static final double LEAST_DEPTH = 0.25;

  private static final double MOST_DEPTH = 2;

  /** A write that met a stall says nothing about the next. */
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  private static final double FALL = 0.8;
  private static final double RISE = 1.1;

  private double depth = MOST_DEPTH;
  private double usedRate;
  private long writtenBytes;

  /** Call it at each tick. */
  void observe(DiskLoad load) {
    usedRate += ((double) writtenBytes * 1e9 / (double) TICK.toNanos() - usedRate) / 3;
    writtenBytes = 0;
    double change = load.isAtLeast(DiskLoad.FULL) ? FALL : RISE;
    depth = Math.clamp(depth * change, LEAST_DEPTH, MOST_DEPTH);
  }

  /** How many may be writing or resting at once. */
  int writers() {
    return (int) Math.ceil(depth);
  }

  /** Counts a write that has ended, and gives how long to wait before the one in its place. */
  Duration restAfter(long bytes, long tookNanos) {
    writtenBytes += bytes;
    long nanos = (long) ((double) tookNanos * (writers() / depth - 1));
    return Duration.ofNanos(Math.min(nanos, LONGEST_REST_NANOS));
  }

  @Override
  public String toString() {
    return "writing %s%.0f MB/s".formatted(depth < MOST_DEPTH ? "held to " : "", usedRate / 1e6);
  }
}
