package io.shredlog.partitions.replica;

/**
 * Held people's events that have outlived retention, which one {@link StateChange.Keep} carries.
 *
 * @param from the first one's offset
 * @param to the offset after the last one's
 * @param index the command's place in the log
 */
record KeptEvents(long from, long to, long index, int bytes) {
  /** A copy below this size is a negligible part of a file. */
  static final int SMALL_BYTES = 64 << 10;
}
