package io.shredlog.segmentlog;

import io.shredlog.raft.Entry;

/**
 * What a log's owner tells the store about its commands. A command may carry two labels, an offset
 * and a time, by which it can be found again.
 */
public interface Layout {
  /** The label of an entry that has none. */
  long NONE = Long.MIN_VALUE;

  /** For a log that snapshots keep short. It is checked whole each time it is opened. */
  Layout PLAIN = new Layout() {};

  /** The size at which a new segment is started. */
  default long segmentBytes() {
    return 32 << 20;
  }

  /**
   * Whether full segments get an index file, so that opening the log does not read them. Their
   * damage is then found by reads, and the owner must repair it.
   */
  default boolean indexed() {
    return false;
  }

  /** The offset that follows the command. It never falls along the log. */
  default long endOffset(Entry command) {
    return NONE;
  }

  /** The latest time in the command. Times may come in any order. */
  default long maxTime(Entry command) {
    return NONE;
  }

  /** Whether the {@link Journal} may hold a copy of the command for some seconds. */
  default boolean mayJournal(Entry command) {
    return true;
  }

  /**
   * Whether the disk may take the command now. If not, appending it fails as on a full disk.
   *
   * @param awaited see {@link io.shredlog.raft.LogStore#appendAwaited}
   */
  default boolean hasRoomFor(Entry command, boolean awaited) {
    return true;
  }

  /** Whether the command must be first in its file, so that all before it can be deleted. */
  default boolean startsSegment(Entry command) {
    return false;
  }
}
