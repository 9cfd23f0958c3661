package io.shredlog.raft.core;

import java.time.Duration;

/**
 * Finds out whether a group is waiting for entries that a follower had no room for. It is if they
 * come again, and the leader has committed nothing meanwhile.
 */
final class RefusedEntries {
  /** By then another follower has taken them, or the leader has heard that none has room. */
  private static final long STALLED_NANOS = Duration.ofMillis(700).toNanos();

  /** What the leader had logged behind them is awaited too, and comes within this time. */
  private static final long AWAITED_NANOS = Duration.ofSeconds(1).toNanos();

  private long stalledCommitIndex = -1;
  private long stalledSinceNanos;
  private long awaitedUntilNanos = Long.MIN_VALUE;

  /** The entries up to an index were refused, while the leader had committed this far. */
  void note(long lastIndex, long commitIndex, long nowNanos) {
    if (lastIndex > commitIndex && commitIndex != stalledCommitIndex) {
      stalledCommitIndex = commitIndex;
      stalledSinceNanos = nowNanos;
    }
  }

  /** Whether the entries up to an index are awaited. */
  boolean areAwaited(long lastIndex, long commitIndex, long nowNanos) {
    if (lastIndex <= commitIndex) {
      return false;
    }
    if (commitIndex == stalledCommitIndex && nowNanos - stalledSinceNanos >= STALLED_NANOS) {
      awaitedUntilNanos = nowNanos + AWAITED_NANOS;
    }
    return nowNanos < awaitedUntilNanos;
  }
}
