package io.shredlog.partitions.replica;

/**
 * Events that one command carries, away from where they were appended: held people's that have
 * outlived retention, or those that have survived compaction.
 *
 * @param from the command's events below this offset count no more
 * @param to it has none from this offset on
 * @param index the command's place in the log
 * @param maxTimestamp that of survivors
 * @param heldBytes the part of survivors' bytes that only a legal hold keeps; 0 before 0.5.0
 */
public record KeptEvents(
    long from, long to, long index, int bytes, long maxTimestamp, int heldBytes) {
  /** A copy below this size is a negligible part of a file. */
  public static final int SMALL_BYTES = 64 << 10;

  /** What counts toward a limit of size, unless the copy has expired. */
  public int unheldBytes() {
    return bytes - heldBytes;
  }

  KeptEvents notBefore(long offset) {
    return new KeptEvents(Math.max(from, offset), to, index, bytes, maxTimestamp, heldBytes);
  }
}
