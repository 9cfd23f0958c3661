package io.shredlog.partitions.compaction;

/** The share of a node's memory that its passes take between them. Thread-safe. */
public final class PassMemory {
  private final long totalBytes;
  private long freeBytes;

  public PassMemory(long nodeBytes) {
    totalBytes = nodeBytes / 8;
    freeBytes = totalBytes;
  }

  /** The size of the map for that many keys. The largest leaves room for small passes beside it. */
  public long mapBytes(long keys) {
    return Math.min(KeyMap.bytesFor(keys), totalBytes / 8 * 7);
  }

  /** Takes the room for a pass with such a map, if it is free. */
  public synchronized boolean take(long mapBytes) {
    if (freeBytes < costOf(mapBytes)) {
      return false;
    }
    freeBytes -= costOf(mapBytes);
    return true;
  }

  public synchronized void giveBack(long mapBytes) {
    freeBytes += costOf(mapBytes);
  }

  /** A pass also has buffers, so fewer than 32 run at once. */
  private long costOf(long mapBytes) {
    return mapBytes + totalBytes / 32;
  }
}
