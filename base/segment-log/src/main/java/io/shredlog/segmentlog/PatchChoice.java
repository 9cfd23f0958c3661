package io.shredlog.segmentlog;

import java.time.Duration;

/**
 * Whether a log's new bytes go through the journal. That saves a sync, but writes them twice: in
 * the journal and in their file. Thread-safe.
 */
final class PatchChoice {
  private static final long MOST_BYTES = 256 << 10;

  /** A disk that is slow with patches this large is short of bandwidth rather than of syncs. */
  private static final long MOST_BYTES_WHILE_SLOW = 24 << 10;

  /**
   * A file's own sync also writes all that the journal has taken for it. If every log did that at
   * once, a slow disk would stall for seconds. So each leaves only once a checkpoint has synced it.
   */
  private static final int MOST_BACKLOG_PATCHES = 4;

  /** A migration yields long before this, which is a far cheaper cure. */
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

  private static final long BELIEVED_NANOS = Duration.ofSeconds(1).toNanos();

  private long usualSyncNanos;
  private long syncedAtNanos;

  /** Takes the time of one sync of the journal. A lone pause counts for no more than a slow one. */
  synchronized void synced(long tookNanos, long nowNanos) {
    usualSyncNanos += (Math.min(tookNanos, 2 * SLOW_NANOS) - usualSyncNanos) / 4;
    syncedAtNanos = nowNanos;
  }

  /** {@code backlogBytes} came before these, and are synced only in the journal. */
  synchronized boolean prefersJournal(long bytes, long backlogBytes, long nowNanos) {
    boolean slow = usualSyncNanos > SLOW_NANOS && nowNanos - syncedAtNanos < BELIEVED_NANOS;
    return bytes <= (slow ? MOST_BYTES_WHILE_SLOW : MOST_BYTES)
        || backlogBytes > MOST_BACKLOG_PATCHES * bytes;
  }
}
