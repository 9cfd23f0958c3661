package io.shredlog.cluster;

/** The space that a node keeps from events, for erasures, scrubs and elections. */
public final class DiskReserve {
  private static final long MOST_BYTES = 1L << 30;
  private static final int ONE_PART_IN = 25;

  private DiskReserve() {}

  /** The reserve of a disk of this size. */
  public static long of(long totalBytes) {
    return Math.min(MOST_BYTES, totalBytes / ONE_PART_IN);
  }
}
