package io.shredlog.segmentlog;

import io.shredlog.env.Room;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The memory in which a node's logs hold what they have yet to write. Thread-safe. */
final class Pages {
  static final int BYTES = 32 << 10;

  private final Deque<byte[]> idle = new ArrayDeque<>();
  private final Room room;

  Pages(Room room) {
    this.room = room;
  }

  /** Adds so many pages to the list; or none, and gives false, if too few are left. */
  synchronized boolean lend(int count, List<byte[]> to) {
    if (!room.takeIfFree((long) count * BYTES)) {
      return false;
    }

    for (int i = 0; i < count; i++) {
      to.add(idle.isEmpty() ? new byte[BYTES] : idle.pop());
    }
    return true;
  }

  /** Takes the pages out of the list. */
  synchronized void takeBack(List<byte[]> from) {
    room.giveBack((long) from.size() * BYTES);
    from.forEach(idle::push);
    from.clear();
  }
}
