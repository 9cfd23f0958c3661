package io.shredlog.partitions.fetch;

import io.shredlog.partitions.PartitionState;
import java.util.Arrays;

/** Where a partition ended some seconds ago. It belongs to the loop. */
final class TailWindow {
  /** The window has what was appended since this many sweeps ago, and a little before. */
  private static final int SWEEPS = 20;

  /** As long as a page is cached. */
  private static final int TAIL_SWEEPS = 6;

  private static final long SLACK_OFFSETS = 1000;

  /** The newest first. */
  private final long[] ends = new long[SWEEPS + 1];

  private long start;
  private long tailStart;

  TailWindow(PartitionState state) {
    Arrays.fill(ends, state.stableEnd());
    sweep(state);
  }

  void sweep(PartitionState state) {
    System.arraycopy(ends, 0, ends, 1, SWEEPS);
    ends[0] = state.stableEnd();
    start = withSlack(ends[SWEEPS], state);
    tailStart = withSlack(ends[TAIL_SWEEPS], state);
  }

  /** The slack stops at migrated history, which may be a few very large events. */
  private static long withSlack(long end, PartitionState state) {
    return Math.max(end - SLACK_OFFSETS, Math.min(end, state.boundary(state.generation())));
  }

  /** Nobody who reads from here on is replaying. */
  long start() {
    return start;
  }

  /** See {@link ConsumerProgress#followsFrom}. */
  Distance distanceOf(long offset, long followsFrom) {
    if (offset >= tailStart) {
      return Distance.TAIL;
    }
    return offset >= Math.min(start, followsFrom) ? Distance.LATE : Distance.HISTORY;
  }
}
