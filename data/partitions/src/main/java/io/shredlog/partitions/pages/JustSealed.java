package io.shredlog.partitions.pages;

import io.shredlog.env.Clock;
import io.shredlog.env.Room;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.EventsEntry;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Sequence;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.SealPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The batches that this node has just sealed, decoded, in the forms that their tails' readers want.
 * The tail's pages then need no file, no decompression and no key. Thread-safe.
 *
 * <p>Invariant: a batch gets its place only when the proposal of its own entry has committed. So no
 * truncation can touch it. Quarantined events, which can be assigned, are never kept, and aborts
 * are looked up as a page is made.
 */
public final class JustSealed {
  private static final long KEPT_NANOS = 2_000_000_000;
  private static final int LARGEST_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 512;

  /** One batch in one form. Its offsets count from anywhere. */
  record Kept(
      EventBatch events,
      List<String> types,
      @Nullable ErasureGuard ticket,
      long producerId,
      int offsets,
      int storedBytes,
      long sinceNanos) {
    /** With its entry, which it keeps alive if that is never committed. */
    long weight() {
      return events.heldBytes() + storedBytes + OVERHEAD_BYTES;
    }

    boolean isValid() {
      return ticket == null || ticket.check() == ErasureGuard.State.VALID;
    }
  }

  /** Batches that follow each other from a page's first offset. */
  record Stretch(List<Kept> batches, @Nullable ErasureGuard ticket) {}

  /** An entry equals no other, whatever its bytes. */
  private record Proposed(EventsEntry entry, boolean open) {}

  private record Placed(LocalPartition partition, long offset, boolean open) {}

  private final Clock clock;
  private final Keys keys;
  private final Map<Proposed, Kept> proposed = new ConcurrentHashMap<>();
  private final Map<Placed, Kept> placed = new ConcurrentHashMap<>();
  private final Room room;

  public JustSealed(Clock clock, Keys keys, Room room) {
    this.clock = clock;
    this.keys = keys;
    this.room = room;
  }

  /** Keeps a producer's events as they are stored. The plan has sealed them into the entry. */
  public void keepSealed(EventsEntry entry, EventBatch sealed, SealPlan plan) {
    if (plan.findings().isEmpty() && !room.isFull()) {
      put(entry, sealed, plan, null);
    }
  }

  /**
   * Keeps what they open to.
   *
   * @param plan has sealed them into the entry, with the keys that the ticket is for
   * @param spare is overwritten
   */
  public void keepOpen(
      EventsEntry entry, EventBatch events, SealPlan plan, ErasureGuard ticket, EventBatch spare) {
    if (!plan.findings().isEmpty() || room.isFull()) {
      return;
    }
    EventBatch open = events;
    if (!plan.masksNothing()) {
      plan.mask(spare.clear());
      open = spare;
    }
    put(entry, open, plan, ticket);
  }

  /** Whether the events are of a size to be kept. */
  public static boolean isSmall(EventBatch events, SealPlan plan) {
    return events.heldBytes() + plan.growthBytes() <= LARGEST_BYTES;
  }

  private void put(
      EventsEntry entry, EventBatch events, SealPlan plan, @Nullable ErasureGuard ticket) {
    List<String> types = new ArrayList<>(events.count());
    for (int event = 0; event < events.count(); event++) {
      types.add(plan.type(event));
    }
    Sequence sequence = entry.sequence();
    var batch =
        new Kept(
            events.copy(),
            types,
            ticket,
            sequence.producerId(),
            sequence.count(),
            entry.sizeBytes(),
            clock.nanos());
    room.add(batch.weight());
    proposed.put(new Proposed(entry, ticket != null), batch);
  }

  /** Gives a committed entry's batches their place. It takes no lock that a reader holds. */
  public void committed(LocalPartition partition, EventsEntry entry, long baseOffset) {
    if (!proposed.isEmpty()) {
      place(entry, new Placed(partition, baseOffset, true));
      place(entry, new Placed(partition, baseOffset, false));
    }
  }

  private void place(EventsEntry entry, Placed place) {
    Kept batch = proposed.remove(new Proposed(entry, place.open));
    if (batch != null) {
      placed.put(place, batch);
    }
  }

  /** Gives up a page's first batches, as far as they are here, and unaborted and unerased. */
  @Nullable Stretch take(LocalPartition partition, Applied applied, PageMaker.Order order) {
    boolean open = order.view().open();
    long to = Math.min(order.endOffset(), applied.state().stableEnd());
    List<Kept> batches = new ArrayList<>();
    List<ErasureGuard> tickets = new ArrayList<>();
    long next = order.offset();
    long weight = 0;
    long bytes = 0;
    while (next < to && bytes < order.maxBytes() && weight < order.mostDecodedBytes()) {
      Kept batch = placed.remove(new Placed(partition, next, open));
      weight += batch == null ? 0 : batch.weight();
      if (batch == null
          || next + batch.offsets > to
          || applied.aborted().have(batch.producerId, next)
          || !batch.isValid()) {
        break;
      }
      batches.add(batch);
      if (batch.ticket != null) {
        tickets.add(batch.ticket);
      }
      next += batch.offsets;
      bytes += batch.storedBytes;
    }
    room.giveBack(weight);
    return batches.isEmpty()
        ? null
        : new Stretch(batches, open ? new AllGuards(keys, tickets) : null);
  }

  /** Lets go of what nobody has come for, and of values that may no longer be served. */
  public void sweep() {
    long now = clock.nanos();
    for (Map<?, Kept> batches : List.of(proposed, placed)) {
      batches.forEach(
          (key, batch) -> {
            if ((now - batch.sinceNanos > KEPT_NANOS || !batch.isValid())
                && batches.remove(key) != null) {
              room.giveBack(batch.weight());
            }
          });
    }
  }
}
