package io.shredlog.raft.core;

import io.shredlog.env.Room;
import io.shredlog.raft.Entry;
import java.util.ArrayList;
import java.util.List;

/** The newest entries of a log, so that applying and sending them needs no read. */
final class Tail {
  private static final long MAX_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final List<Entry> entries = new ArrayList<>();
  private final Room room;
  private long bytes;

  /** All of a node's logs share the room. */
  Tail(Room room) {
    this.room = room;
  }

  static long weight(List<Entry> entries) {
    long sum = 0;
    for (Entry entry : entries) {
      sum += weight(entry);
    }
    return sum;
  }

  /** What an entry costs to hold or to send. */
  static int weight(Entry entry) {
    return entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  void add(List<Entry> added) {
    entries.addAll(added);
    count(weight(added));
  }

  private void count(long change) {
    bytes += change;
    room.add(change);
  }

  /** A run of entries that starts at {@code from}, or none if that one is not held. */
  List<Entry> slice(long from, long to, int maxBytes) {
    if (entries.isEmpty() || from < entries.getFirst().index()) {
      return List.of();
    }
    var slice = new ArrayList<Entry>();
    long taken = 0;
    for (long index = from; index <= to && taken < maxBytes; index++) {
      Entry entry = entries.get((int) (index - entries.getFirst().index()));
      slice.add(entry);
      taken += weight(entry);
    }
    return slice;
  }

  void dropFrom(long index) {
    while (!entries.isEmpty() && entries.getLast().index() >= index) {
      count(-weight(entries.removeLast()));
    }
  }

  /** Drops entries up to the index, and more if this log or the node has too many. */
  void dropThrough(long index) {
    int count = 0;
    while (count < entries.size()
        && (entries.get(count).index() <= index || bytes > MAX_BYTES || room.freeBytes() < 0)) {
      count(-weight(entries.get(count++)));
    }
    if (count > 0) {
      entries.subList(0, count).clear();
    }
  }
}
