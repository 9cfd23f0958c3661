package io.shredlog.env;

/** Bounds bytes that their holders can do without, so that nobody waits for it. Thread-safe. */
public final class ByteAllowance {
  private long freeBytes;

  public ByteAllowance(long bytes) {
    freeBytes = bytes;
  }

  /** Takes all of the bytes or none, and says which. */
  public synchronized boolean take(long bytes) {
    if (bytes > freeBytes) {
      return false;
    }
    freeBytes -= bytes;
    return true;
  }

  public synchronized void giveBack(long bytes) {
    freeBytes += bytes;
  }
}
