package io.shredlog.kafka.wire;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of replies that clients have yet to read. As they near the budget, fetches get
 * smaller, so that slow readers cost the others speed but never stop them. Thread-safe.
 */
public final class ReplyMemory {
  private static final int LEAST_ROOM_BYTES = 64 << 10;

  private final AtomicLong freeBytes;

  public ReplyMemory(long budgetBytes) {
    freeBytes = new AtomicLong(budgetBytes);
  }

  /** How many bytes of events one more reply may hold now. */
  public int roomBytes() {
    return Math.clamp(freeBytes.get() / 4, LEAST_ROOM_BYTES, Integer.MAX_VALUE);
  }

  /** Whether an event that is larger than {@link #roomBytes} may go now. */
  public boolean hasSpare() {
    return freeBytes.get() > 0;
  }

  void hold(int bytes) {
    freeBytes.addAndGet(-bytes);
  }

  void release(int bytes) {
    freeBytes.addAndGet(bytes);
  }
}
