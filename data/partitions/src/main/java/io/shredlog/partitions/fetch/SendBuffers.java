package io.shredlog.partitions.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A bounded pool of memory off the heap, which sockets take without a copy. Thread-safe. */
final class SendBuffers {
  private static final byte[] ZEROS = new byte[16 << 10];

  private final NavigableMap<Integer, Deque<ByteBuffer>> freeByCapacity = new TreeMap<>();
  private long unallocatedBytes;

  SendBuffers(long limitBytes) {
    unallocatedBytes = limitBytes;
  }

  /** A copy of the bytes, unless the pool has no room. */
  @Nullable ByteBuffer copyOf(ByteBuffer bytes) {
    ByteBuffer buffer = take(Integer.highestOneBit(bytes.remaining() - 1) << 1);
    return buffer == null ? null : buffer.clear().put(bytes.duplicate()).flip();
  }

  /** Wipes a copy, which may hold personal values, and keeps its memory. */
  void giveBack(ByteBuffer copy) {
    for (int at = 0; at < copy.limit(); at += ZEROS.length) {
      copy.put(at, ZEROS, 0, Math.min(ZEROS.length, copy.limit() - at));
    }
    synchronized (this) {
      freeByCapacity.computeIfAbsent(copy.capacity(), _ -> new ArrayDeque<>()).push(copy);
    }
  }

  private synchronized @Nullable ByteBuffer take(int capacity) {
    if (!freeByCapacity.containsKey(capacity) && capacity <= unallocatedBytes) {
      unallocatedBytes -= capacity;
      return ByteBuffer.allocateDirect(capacity);
    }
    var free = freeByCapacity.ceilingEntry(capacity);
    if (free == null) {
      return null;
    }
    if (free.getValue().size() == 1) {
      freeByCapacity.remove(free.getKey());
    }
    return free.getValue().pop();
  }
}
