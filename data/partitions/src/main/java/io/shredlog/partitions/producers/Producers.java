package io.shredlog.partitions.producers;

import io.shredlog.partitions.replica.EventsEntry;
import io.shredlog.partitions.replica.Sequence;
import io.shredlog.partitions.replica.StateChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The windows of a partition's producers. Only a {@link StateChange.Forget} drops any. */
public final class Producers {
  /** Release 0.1.0 dropped the oldest window when it had more than this many. */
  private static final int FORMER_LIMIT = 10_000;

  /** The term of the last entry with events, and the offset at which that term's began. */
  public record Tenure(long term, long startOffset) {
    static final Tenure UNKNOWN = new Tenure(0, 0);
  }

  /** Least recently written first. */
  private final LinkedHashMap<Long, ProducerWindow> windows = new LinkedHashMap<>();

  /** Nobody is both here and among the windows. */
  private final ProducerShelf shelf = new ProducerShelf();

  private final ProducerBudget room;
  private long rowsCounted;
  private Tenure tenure = Tenure.UNKNOWN;
  private boolean forgotAny;
  private boolean closed;

  public Producers(ProducerBudget room) {
    this.room = room;
  }

  /** Replaces every window. Releases before 0.3.0 saved no tenure. */
  public void restore(
      List<ProducerWindow> saved, boolean forgotBefore, @Nullable Tenure savedTenure) {
    tenure = Objects.requireNonNullElse(savedTenure, Tenure.UNKNOWN);
    count(weightOf(saved) - weightOf(windows.values()));
    windows.clear();
    saved.forEach(window -> windows.put(window.producerId(), window));
    forgotAny = forgotBefore || saved.size() == FORMER_LIMIT;
  }

  public void restoreShelf(List<long[]> saved) {
    shelf.restore(saved);
    countShelf();
  }

  public void add(EventsEntry entry, long entryTerm) {
    if (entryTerm != tenure.term) {
      tenure = new Tenure(entryTerm, entry.baseOffset());
    }
    Sequence sequence = entry.sequence();
    if (sequence.idempotent()) {
      Long id = sequence.producerId();
      long keptBelow = room.isFull() ? 0 : tenure.startOffset;
      ProducerWindow known = windows.get(id);
      if (known == null) {
        known = shelf.take(id);
        countShelf();
      }
      ProducerWindow after = ProducerWindow.after(known, entry, keptBelow);
      ProducerWindow before = windows.putLast(id, after);
      count(after.weight() - (before == null ? 0 : before.weight()));
    }
  }

  /** Whether any producer's last batch began below an offset. */
  boolean anyIdleSince(long offset) {
    return !windows.isEmpty()
        && windows.firstEntry().getValue().batches().getLast().baseOffset() < offset;
  }

  public void forget(StateChange.Forget command) {
    if (command.passedMillis() > 0) {
      shelf.age(command.passedMillis());
    }
    List<ProducerWindow> idle = new ArrayList<>();
    while (anyIdleSince(command.offset())) {
      idle.add(windows.pollFirstEntry().getValue());
      forgotAny = true;
    }
    count(-weightOf(idle));
    if (command.shelfMillis() > 0) {
      shelf.add(idle, command.shelfMillis());
    }
    countShelf();
  }

  /** Gives the room back. Commands may still be applied until the replica is deleted. */
  public void close() {
    count(-weightOf(windows.values()));
    restoreShelf(List.of());
    closed = true;
  }

  private void countShelf() {
    if (!closed) {
      room.addShelved(shelf.rows() - rowsCounted);
      rowsCounted = shelf.rows();
    }
  }

  private static long weightOf(Collection<ProducerWindow> some) {
    return some.stream().mapToLong(ProducerWindow::weight).sum();
  }

  private void count(long more) {
    if (more != 0 && !closed) {
      room.add(more);
    }
  }

  public @Nullable ProducerWindow of(long producerId) {
    ProducerWindow window = windows.get(producerId);
    return window != null ? window : shelf.find(producerId);
  }

  /** Whether the producer has a window that is not on the shelf. */
  boolean isActive(long producerId) {
    return windows.containsKey(producerId);
  }

  boolean anyShelved() {
    return shelf.rows() > 0;
  }

  public List<long[]> shelved() {
    return shelf.saved();
  }

  public Tenure tenure() {
    return tenure;
  }

  int size() {
    return windows.size();
  }

  /** Whether a producer that has no window may have had one. */
  public boolean mayHaveForgotten() {
    return forgotAny;
  }

  public List<ProducerWindow> all() {
    return List.copyOf(windows.values());
  }
}
