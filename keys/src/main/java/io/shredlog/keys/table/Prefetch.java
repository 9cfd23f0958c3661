package io.shredlog.keys.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/**
 * Reads ahead, since Java has no prefetch instruction. Places are gathered first and then read in a
 * loop so short that the processor waits for many at once. For one thread.
 */
public final class Prefetch {
  /** The most look-ups to gather for: enough to overlap, and few enough to stay cached. */
  public static final int GROUP = 64;

  private static final int PLACES = 2 * GROUP;

  private final MemorySegment[] segments = new MemorySegment[PLACES];
  private final long[][] arrays = new long[PLACES][];
  private final long[] offsets = new long[PLACES];
  private final int[] indexes = new int[PLACES];
  private int segmentCount;
  private int arrayCount;

  @SuppressWarnings("UnusedVariable") // Written only so that the compiler keeps the reads.
  private volatile long sink;

  void want(MemorySegment segment, long offset) {
    segments[segmentCount] = segment;
    offsets[segmentCount++] = offset;
  }

  void want(long[] array, int index) {
    arrays[arrayCount] = array;
    indexes[arrayCount++] = index;
  }

  /** Reads every place asked for since the last call. */
  public void fetch() {
    long sum = 0;
    for (int i = 0; i < segmentCount; i++) {
      sum += segments[i].get(JAVA_LONG, offsets[i]);
    }
    for (int i = 0; i < arrayCount; i++) {
      sum += arrays[i][indexes[i]];
    }
    segmentCount = 0;
    arrayCount = 0;
    if (sum == Long.MIN_VALUE) {
      sink = sum;
    }
  }
}
