package io.shredlog.partitions.compaction;

import io.shredlog.env.Room;

/** The share of a node's memory that its passes take between them. Thread-safe. */
public final class PassMemory {
  private final Room room;

  public PassMemory(Room room) {
    this.room = room;
  }

  /** The size of the map for that many keys. The largest leaves room for small passes beside it. */
  public long mapBytes(long keys) {
    return Math.min(KeyMap.bytesFor(keys), room.limitBytes() / 8 * 7);
  }

  /** Takes the room for a pass with such a map, if it is free. */
  public boolean take(long mapBytes) {
    return room.take(costOf(mapBytes));
  }

  public void giveBack(long mapBytes) {
    room.giveBack(costOf(mapBytes));
  }

  /** A pass also has buffers, so fewer than 32 run at once. */
  private long costOf(long mapBytes) {
    return mapBytes + room.ceilingBytes() / 32;
  }
}
