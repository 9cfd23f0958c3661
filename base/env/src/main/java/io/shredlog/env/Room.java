package io.shredlog.env;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of one use of memory against a limit, which is lower while other uses have the
 * heap. It makes nobody wait. Thread-safe.
 */
public final class Room {
  /** In place of what a room must leave in the pool: it takes its ceiling regardless. */
  static final long OVERDRAWS = Long.MIN_VALUE / 2;

  private final long floorBytes;
  private final long ceilingBytes;
  private final int weight;
  private final AtomicLong freePoolBytes;
  private final long leftInPoolBytes;
  private volatile long usedBytes;

  Room(
      long floorBytes,
      long ceilingBytes,
      int weight,
      AtomicLong freePoolBytes,
      long leftInPoolBytes) {
    this.floorBytes = floorBytes;
    this.ceilingBytes = ceilingBytes;
    this.weight = weight;
    this.freePoolBytes = freePoolBytes;
    this.leftInPoolBytes = leftInPoolBytes;
  }

  /** A room whose limit never changes. */
  public static Room of(long bytes) {
    return new Room(bytes, bytes, 1, new AtomicLong(), 0);
  }

  public long ceilingBytes() {
    return ceilingBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  /** The most that it may hold now. */
  public long limitBytes() {
    long more = (freePoolBytes.get() - leftInPoolBytes) / weight;
    return Math.clamp(Math.max(usedBytes, floorBytes) + more, floorBytes, ceilingBytes);
  }

  /** It is negative while the room is overfull. */
  public long freeBytes() {
    return limitBytes() - usedBytes;
  }

  public boolean isFull() {
    return freeBytes() <= 0;
  }

  /** Takes all of the bytes or none, and says which. */
  public synchronized boolean takeIfFree(long bytes) {
    boolean free = bytes <= Math.max(0, freeBytes());
    add(free ? bytes : 0);
    return free;
  }

  /** The same, for work that must be done: an empty room takes any number. */
  public synchronized boolean take(long bytes) {
    if (usedBytes > 0) {
      return takeIfFree(bytes);
    }
    add(bytes);
    return true;
  }

  /** Counts bytes whether or not they fit. */
  public synchronized void add(long bytes) {
    set(usedBytes + bytes);
  }

  public void giveBack(long bytes) {
    add(-bytes);
  }

  /** For a use that is weighed now and then. */
  public synchronized void set(long bytes) {
    long borrowed = Math.max(bytes, floorBytes) - Math.max(usedBytes, floorBytes);
    usedBytes = bytes;
    if (borrowed != 0) {
      freePoolBytes.addAndGet(-weight * borrowed);
    }
  }
}
