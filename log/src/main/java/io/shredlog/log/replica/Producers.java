package io.shredlog.log.replica;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The windows of a partition's most recent producers. None expires by time. */
final class Producers {
  static final int LIMIT = 10_000;

  /** Least recently written first. */
  private final LinkedHashMap<Long, ProducerWindow> windows = new LinkedHashMap<>();

  Producers(List<ProducerWindow> saved) {
    saved.forEach(window -> windows.put(window.producerId(), window));
  }

  void add(EventsEntry entry) {
    Sequence sequence = entry.sequence();
    if (sequence.idempotent()) {
      Long id = sequence.producerId();
      windows.putLast(id, ProducerWindow.after(windows.get(id), entry));
      if (windows.size() > LIMIT) {
        windows.pollFirstEntry();
      }
    }
  }

  @Nullable ProducerWindow of(long producerId) {
    return windows.get(producerId);
  }

  /** Whether a producer that has no window may have had one. */
  boolean mayHaveForgotten() {
    return windows.size() == LIMIT;
  }

  List<ProducerWindow> all() {
    return List.copyOf(windows.values());
  }
}
