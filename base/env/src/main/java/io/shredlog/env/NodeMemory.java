package io.shredlog.env;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One life of a node's memory, as a {@link Room} for each {@link Budget}. Thread-safe.
 *
 * <p>The heap is half of the memory, and the ceilings add up to several times that. So a use owns
 * only a floor, and borrows the rest from one pool. The floors and the pool fit the heap. No use
 * waits for another, since each can go on within its floor.
 */
public final class NodeMemory {
  private static final int FLOORS_IN_A_CEILING = 20;

  /** A smaller node's fixed buffers alone would use up a pool in proportion to it. */
  private static final long LEAST_POOL_BYTES = 128 << 20;

  private final long bytes;
  private final Map<Budget, Room> rooms = new ConcurrentSkipListMap<>();
  private final long poolBytes;
  private final AtomicLong freePoolBytes;

  /** For a process that aims to stay within so many bytes, heap included. */
  public NodeMemory(long bytes) {
    this.bytes = bytes;
    poolBytes = Math.max(LEAST_POOL_BYTES, bytes / 64 * 21);
    freePoolBytes = new AtomicLong(poolBytes);
  }

  /** That of a log node with the default settings. */
  public static NodeMemory usual() {
    return new NodeMemory(2048L << 20);
  }

  public long bytes() {
    return bytes;
  }

  public Room room(Budget budget) {
    return rooms.computeIfAbsent(budget, this::make);
  }

  /** The rooms that this node's services have asked for. */
  public Map<Budget, Room> rooms() {
    return Collections.unmodifiableMap(rooms);
  }

  private Room make(Budget budget) {
    long ceiling = budget.ceilingBytes(bytes);
    long floor = ceiling / FLOORS_IN_A_CEILING;
    return switch (budget.kind) {
      case WORK -> new Room(floor, ceiling, budget.weight, freePoolBytes, 0);
      case CACHE -> new Room(floor, ceiling, budget.weight, freePoolBytes, poolBytes / 4);
      case STORED -> new Room(0, ceiling, budget.weight, freePoolBytes, Room.OVERDRAWS);
      case NATIVE -> Room.of(ceiling);
    };
  }
}
