package io.shredlog.transactions;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The transactional ids that have last written to a participant. A recovery names them, since their
 * coordinator may have lost them altogether. Thread-safe.
 */
public final class RecentIds {
  private static final int MOST_CHARS = 16 << 10;
  private static final int CHARS_BESIDE_ID = 64;

  private final SequencedSet<String> ids = new LinkedHashSet<>();
  private int chars;

  public synchronized void note(String id) {
    chars += ids.contains(id) ? 0 : CHARS_BESIDE_ID + id.length();
    ids.addLast(id);
    while (chars > MOST_CHARS) {
      chars -= CHARS_BESIDE_ID + ids.removeFirst().length();
    }
  }

  /** Oldest first. */
  public synchronized List<String> all() {
    return List.copyOf(ids);
  }
}
