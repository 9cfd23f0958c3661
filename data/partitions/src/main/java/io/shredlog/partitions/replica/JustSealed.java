package io.shredlog.partitions.replica;

import io.shredlog.env.Clock;
import io.shredlog.env.Room;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealPlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the batches that this node has just sealed open to, so that the tail's pages need no keys
 * and no decryption. Thread-safe.
 *
 * <p>Invariant: a batch is found only by all of its stored bytes. So the log alone decides what is
 * read, and nothing here has to follow truncations, aborts, assignments or compaction.
 */
public final class JustSealed {
  private static final long KEPT_NANOS = 2_000_000_000;
  private static final int LARGEST_BYTES = 1 << 20;
  private static final int OVERHEAD_BYTES = 512;

  /** The front of a stored page, as opening it would give. */
  record Opened(StoredPage page, List<String> types, ErasureGuard ticket) {}

  /** A stored batch without its base offset, which it is given later. */
  private record Key(ByteBuffer bytes) {
    static Key of(ByteBuffer batch) {
      return new Key(batch.slice(batch.position() + Long.BYTES, batch.remaining() - Long.BYTES));
    }

    /** The header has a checksum of the rest. */
    @Override
    public int hashCode() {
      return bytes.slice(0, BatchHeader.SIZE - Long.BYTES).hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && bytes.equals(key.bytes);
    }
  }

  private record Kept(
      ByteBuffer opened, List<String> types, ErasureGuard ticket, int weight, long sinceNanos) {}

  private final Clock clock;
  private final Keys keys;
  private final Map<Key, Kept> kept = new HashMap<>();
  private final Room room;

  JustSealed(Clock clock, Keys keys, Room room) {
    this.clock = clock;
    this.keys = keys;
    this.room = room;
  }

  /**
   * Keeps a producer's events, unless some are quarantined, which open differently for each reader.
   *
   * @param plan has sealed them into the entry, with the keys that the ticket is for
   * @param spare is overwritten
   */
  public void keep(
      EventsEntry entry, EventBatch events, SealPlan plan, ErasureGuard ticket, EventBatch spare) {
    if (!plan.findings().isEmpty() || !isSmall(events, plan) || !hasRoom()) {
      return;
    }
    EventBatch open = events;
    if (!plan.masksNothing()) {
      plan.mask(spare.clear());
      open = spare;
    }
    List<String> types = new ArrayList<>(open.count());
    for (int event = 0; event < open.count(); event++) {
      types.add(plan.type(event));
    }
    var opened = ByteBuffer.wrap(BatchWriter.uncompressed(open, 0));
    int weight = opened.remaining() + entry.command().length + OVERHEAD_BYTES;
    put(Key.of(entry.batch().bytes()), new Kept(opened, types, ticket, weight, clock.nanos()));
  }

  /** Whether the events are of a size to be kept. */
  public static boolean isSmall(EventBatch events, SealPlan plan) {
    return events.heldBytes() + plan.growthBytes() <= LARGEST_BYTES;
  }

  private synchronized boolean hasRoom() {
    return !room.isFull();
  }

  private synchronized void put(Key key, Kept batch) {
    if (kept.putIfAbsent(key, batch) == null) {
      room.add(batch.weight);
    }
  }

  private synchronized @Nullable Kept remove(Key key) {
    Kept batch = kept.remove(key);
    room.giveBack(batch == null ? 0 : batch.weight);
    return batch;
  }

  /** Gives up the page's first batches, as far as they are here and no erasure has touched them. */
  @Nullable Opened take(StoredPage stored) {
    List<StoredBatch> batches = new ArrayList<>();
    List<String> types = new ArrayList<>();
    List<ErasureGuard> tickets = new ArrayList<>();
    long end = stored.endOffset();
    for (StoredBatch batch : stored.batches()) {
      Kept found = batch.form() == Form.SEALED ? remove(Key.of(batch.bytes())) : null;
      if (found == null || found.ticket.check() != ErasureGuard.State.VALID) {
        end = batch.baseOffset();
        break;
      }
      BatchHeader.setBaseOffset(found.opened, batch.baseOffset());
      batches.add(new StoredBatch(found.opened, Form.MASKED));
      types.addAll(found.types);
      tickets.add(found.ticket);
    }
    return batches.isEmpty()
        ? null
        : new Opened(new StoredPage(batches, end), types, new AllGuards(keys, tickets));
  }

  /** Lets go of what nobody has come for, and of values that may no longer be served. */
  public synchronized void sweep() {
    long now = clock.nanos();
    for (var each = kept.values().iterator(); each.hasNext(); ) {
      Kept batch = each.next();
      if (now - batch.sinceNanos > KEPT_NANOS || batch.ticket.check() != ErasureGuard.State.VALID) {
        each.remove();
        room.giveBack(batch.weight);
      }
    }
  }
}
