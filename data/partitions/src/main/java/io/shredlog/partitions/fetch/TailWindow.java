package io.shredlog.partitions.fetch;

import io.shredlog.partitions.PartitionState;
import java.util.Arrays;

/** Where a partition ended some seconds ago. It belongs to the loop. */
final class TailWindow {
  /** The window has what was appended since this many sweeps ago, and a little before. */
  private static final int SWEEPS = 20;

  /** As long as a page is cached. */
  private static final int TAIL_SWEEPS = 6;

  /** Ten minutes. */
  private static final int LATE_SWEEPS = 1200;

  private static final long SLACK_OFFSETS = 1000;

  /** The newest first. */
  private final long[] ends = new long[SWEEPS + 1];

  private long start;
  private long tailStart;
  private long nearStart;
  private int sweepsSeen = -1;

  // From the first on, a reader is late whatever is known of it, and between the other two.
  private long recentStart;
  private long historyEnd;
  private long expiringEnd;

  TailWindow(PartitionState state) {
    Arrays.fill(ends, state.stableEnd());
    sweep(state);
  }

  void sweep(PartitionState state) {
    System.arraycopy(ends, 0, ends, 1, SWEEPS);
    ends[0] = state.stableEnd();
    start = withSlack(ends[SWEEPS], state);
    tailStart = withSlack(ends[TAIL_SWEEPS], state);
    // By the present rate, which a new leader or a restarted node knows within a sweep.
    sweepsSeen = Math.min(sweepsSeen + 1, SWEEPS);
    long recentOffsets = (ends[0] - ends[SWEEPS]) * LATE_SWEEPS / Math.max(1, sweepsSeen);
    nearStart = Math.min(start, ends[0] - recentOffsets / 10);
    historyEnd = state.boundary(state.generation());
    recentStart = Math.min(start, Math.max(historyEnd, ends[0] - recentOffsets));
    expiringEnd = state.expiredOffset() == 0 ? 0 : state.expiredOffset() + recentOffsets;
  }

  /** The slack stops at migrated history, which may be a few very large events. */
  private static long withSlack(long end, PartitionState state) {
    return Math.max(end - SLACK_OFFSETS, Math.min(end, state.boundary(state.generation())));
  }

  /** Nobody who reads from here on is replaying. */
  long start() {
    return start;
  }

  /** Whether an offset is within a minute of appends of the end. */
  boolean isNear(long offset) {
    return offset >= nearStart;
  }

  boolean isMigrated(long offset) {
    return offset >= 0 && offset < historyEnd;
  }

  /**
   * A reader is only late if it has {@linkplain ConsumerProgress#followsFrom fallen behind}, or is
   * within ten minutes of appends of what retention has deleted, or of the log's end.
   *
   * @param replaying whether it has come from migrated history, so that the end doesn't count
   */
  Distance distanceOf(long offset, long followsFrom, boolean replaying) {
    if (offset >= tailStart) {
      return Distance.TAIL;
    }
    boolean late =
        offset >= Math.min(replaying ? start : recentStart, followsFrom)
            || (offset >= historyEnd && offset < expiringEnd);
    return late ? Distance.LATE : Distance.HISTORY;
  }
}
