package io.shredlog.env;

import java.time.Duration;

/**
 * How slow a node's disk is for appends, by its {@linkplain Threads#syncTimes syncs}. Whatever
 * gives way to a slow disk does so at one of these steps, and the cheaper cures come first. See
 * {@code base/raft/load.md}.
 */
public enum DiskLoad {
  QUICK(0),

  /** Syncs gather work by themselves, so the Raft loop needn't. */
  BUSY(12),

  /** A new person's append waits for three syncs in turn, so a migration writes less. */
  FULL(25),

  /** That has not helped. The disk is short of bytes, so the journal writes fewer twice. */
  OVERRUN(100);

  private final long fromNanos;

  DiskLoad(int fromMillis) {
    fromNanos = Duration.ofMillis(fromMillis).toNanos();
  }

  /**
   * The present load. It is full from one slow tenth of a second, overrun only after a whole second
   * of them, and stays busy until two seconds' mean has fallen.
   */
  public static DiskLoad of(RecentTimes syncs) {
    DiskLoad latest = at(syncs.latest().orElse(0));
    if (at(syncs.best().orElse(0)) == OVERRUN) {
      return OVERRUN;
    } else if (latest.isAtLeast(FULL)) {
      return FULL;
    }
    return latest == BUSY || at(syncs.usual().orElse(0)) != QUICK ? BUSY : QUICK;
  }

  /** The load of a disk whose every sync takes that long. */
  public static DiskLoad at(double syncNanos) {
    DiskLoad reached = QUICK;
    for (DiskLoad load : values()) {
      reached = syncNanos > (double) load.fromNanos ? load : reached;
    }
    return reached;
  }

  public boolean isAtLeast(DiskLoad other) {
    return compareTo(other) >= 0;
  }
}
