package io.shredlog.env;

import java.time.Duration;

/**
 * Says whether the next of a series of rounds should begin before the last has ended. Nearby it
 * should not: whoever comes meanwhile shares the next, so busy machines do fewer. Between sites
 * that wait is half a round trip on average, and spares no work. Not thread-safe.
 *
 * <p>See journal/long-links.md.
 */
public final class RoundOverlap {
  /** The least time between the starts of rounds that overlap. */
  public static final Duration GAP = Duration.ofMillis(3);

  private static final long FAR_NANOS = Duration.ofMillis(20).toNanos();

  /** Load slows only some rounds and distance all, so this falls at once, and rises slowly. */
  private long leastNanos;

  /** Takes the length of a round that succeeded. */
  public void took(long nanos) {
    long believed = Math.min(nanos, 2 * Math.max(FAR_NANOS, leastNanos));
    leastNanos = Math.min(nanos, leastNanos + (believed - leastNanos) / 32);
  }

  public boolean pays() {
    return leastNanos >= FAR_NANOS;
  }
}
