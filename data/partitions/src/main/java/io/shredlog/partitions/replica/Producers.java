package io.shredlog.partitions.replica;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The windows of a partition's producers. Only a {@link Control.Forget} drops any. */
final class Producers {
  /** Release 0.1.0 dropped the oldest window when it had more than this many. */
  private static final int FORMER_LIMIT = 10_000;

  /** The term of the last entry with events, and the offset at which that term's began. */
  record Tenure(long term, long startOffset) {
    static final Tenure UNKNOWN = new Tenure(0, 0);
  }

  /** Least recently written first. */
  private final LinkedHashMap<Long, ProducerWindow> windows = new LinkedHashMap<>();

  private final ProducerBudget room;
  private Tenure tenure = Tenure.UNKNOWN;
  private boolean forgotAny;
  private boolean closed;

  Producers(ProducerBudget room) {
    this.room = room;
  }

  /** Replaces every window. Releases before 0.3.0 saved no tenure. */
  void restore(List<ProducerWindow> saved, boolean forgotBefore, @Nullable Tenure savedTenure) {
    tenure = Objects.requireNonNullElse(savedTenure, Tenure.UNKNOWN);
    count(weightOf(saved) - weightOf(windows.values()));
    windows.clear();
    saved.forEach(window -> windows.put(window.producerId(), window));
    forgotAny = forgotBefore || saved.size() == FORMER_LIMIT;
  }

  void add(EventsEntry entry, long entryTerm) {
    if (entryTerm != tenure.term) {
      tenure = new Tenure(entryTerm, entry.baseOffset());
    }
    Sequence sequence = entry.sequence();
    if (sequence.idempotent()) {
      Long id = sequence.producerId();
      long keptBelow = room.isFull() ? 0 : tenure.startOffset;
      ProducerWindow after = ProducerWindow.after(windows.get(id), entry, keptBelow);
      ProducerWindow before = windows.putLast(id, after);
      count(after.weight() - (before == null ? 0 : before.weight()));
    }
  }

  /** Whether any producer's last batch began below an offset. */
  boolean anyIdleSince(long offset) {
    return !windows.isEmpty()
        && windows.firstEntry().getValue().batches().getLast().baseOffset() < offset;
  }

  void forgetIdleSince(long offset) {
    while (anyIdleSince(offset)) {
      count(-windows.pollFirstEntry().getValue().weight());
      forgotAny = true;
    }
  }

  /** Gives the room back. Commands may still be applied until the replica is deleted. */
  void close() {
    count(-weightOf(windows.values()));
    closed = true;
  }

  private static long weightOf(Collection<ProducerWindow> some) {
    return some.stream().mapToLong(ProducerWindow::weight).sum();
  }

  private void count(long more) {
    if (more != 0 && !closed) {
      room.add(more);
    }
  }

  @Nullable ProducerWindow of(long producerId) {
    return windows.get(producerId);
  }

  Tenure tenure() {
    return tenure;
  }

  int size() {
    return windows.size();
  }

  /** Whether a producer that has no window may have had one. */
  boolean mayHaveForgotten() {
    return forgotAny;
  }

  List<ProducerWindow> all() {
    return List.copyOf(windows.values());
  }
}
