package io.shredlog.segmentlog;

import java.time.Duration;

/**
 * How much of a file to free at once. A disk that discards what is freed serves nothing else
 * meanwhile, so a sync waits for about as long as one piece takes. Thread-safe.
 */
final class DeletionPace {
  /** Smaller pieces take longer in all, and gain a sync nothing. */
  static final long LEAST_BYTES = 2 << 20;

  static final long MOST_BYTES = 64 << 20;

  private static final long QUICK_NANOS = Duration.ofMillis(10).toNanos();
  private static final long SLOW_NANOS = Duration.ofMillis(25).toNanos();

  /** A node still frees up to 500 MiB a second, however slow its syncs are for other reasons. */
  private static final Duration REST = Duration.ofMillis(4);

  /** With no sync for this long, nobody is appending. */
  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  private long pieceBytes = LEAST_BYTES;
  private long syncNanos;
  private long syncedAtNanos;
  private long freedAtNanos;

  DeletionPace(long nowNanos) {
    syncedAtNanos = nowNanos - IDLE_NANOS;
    freedAtNanos = syncedAtNanos;
  }

  /** Takes the time of one sync of the journal. Only one beside a deletion lets pieces grow. */
  synchronized void synced(long tookNanos, long nowNanos) {
    if (tookNanos > QUICK_NANOS) {
      pieceBytes = Math.max(LEAST_BYTES, pieceBytes / 2);
    } else if (freedAtNanos - syncedAtNanos > 0) {
      pieceBytes = Math.min(MOST_BYTES, pieceBytes + pieceBytes / 4);
    }
    syncNanos = tookNanos;
    syncedAtNanos = nowNanos;
  }

  /** The size of the piece that the caller now frees. */
  synchronized long nextPiece(long nowNanos) {
    freedAtNanos = nowNanos;
    return isIdle(nowNanos) ? MOST_BYTES : pieceBytes;
  }

  /** Some file systems discard later, and many pieces together. Only rests help there. */
  synchronized Duration restAfterPiece(long nowNanos) {
    return !isIdle(nowNanos) && pieceBytes == LEAST_BYTES && syncNanos > SLOW_NANOS
        ? REST
        : Duration.ZERO;
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - syncedAtNanos >= IDLE_NANOS;
  }
}
