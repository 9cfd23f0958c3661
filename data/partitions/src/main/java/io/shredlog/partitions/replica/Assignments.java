package io.shredlog.partitions.replica;

import io.shredlog.env.Refusal;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The quarantined events whose owners an operator has named. A partition's files are immutable, so
 * each is kept here, sealed under its owners' keys, and is read in place of the stored one. A later
 * generation seals it so itself. They are replicated state: the loop changes them, and any thread
 * reads.
 */
public final class Assignments {
  /** They are kept in memory and in every snapshot. */
  static final long MOST_BYTES = 16 << 20;

  private final NavigableMap<Long, StateChange.Assign> byOffset = new ConcurrentSkipListMap<>();
  private volatile long bytes;

  Assignments(Collection<StateChange.Assign> saved) {
    saved.forEach(this::put);
  }

  /**
   * Takes it unless a migration has begun, the offset has one already, or there is no room. A
   * restore gives only the owners, and does so in a migration too, before its backfill.
   */
  void add(StateChange.Assign assign, PartitionState state) {
    if ((!state.migrating() || assign.batch().length == 0)
        && assign.generation() == state.generation()
        && !byOffset.containsKey(assign.offset())
        && hasRoomFor(assign)) {
      put(assign);
    }
  }

  private void put(StateChange.Assign assign) {
    byOffset.put(assign.offset(), assign);
    long before = bytes;
    bytes = before + assign.batch().length;
  }

  private boolean hasRoomFor(StateChange.Assign assign) {
    return bytes + assign.batch().length <= MOST_BYTES;
  }

  void requireRoomFor(StateChange.Assign assign) {
    if (!hasRoomFor(assign)) {
      throw Refusal.conflict(
          "A partition's assigned events may take up to 16 MiB. Run `shredlog migrate run --again`, which makes room, or destroy the rest.");
    }
  }

  List<KeyId> ownersAt(long offset) {
    StateChange.Assign assign = byOffset.isEmpty() ? null : byOffset.get(offset);
    return assign == null ? List.of() : assign.owners();
  }

  /** Forgets those that have expired, and the events of retired generations. */
  void prune(PartitionState state) {
    byOffset.headMap(state.startOffset()).clear();
    byOffset.replaceAll(
        (offset, assign) ->
            assign.generation() < state.oldestGeneration()
                ? new StateChange.Assign(assign.generation(), offset, assign.owners(), new byte[0])
                : assign);
    bytes = byOffset.values().stream().mapToLong(assign -> assign.batch().length).sum();
  }

  List<StateChange.Assign> all() {
    return List.copyOf(byOffset.values());
  }

  /** A page that was stored in a generation, as it is to be read. */
  public StoredPage applyTo(StoredPage page, int generation, int largestEventBytes) {
    if (byOffset.isEmpty()) {
      return page;
    }
    var batches = new ArrayList<StoredBatch>();
    for (StoredBatch batch : page.batches()) {
      if (byOffset.subMap(batch.baseOffset(), batch.endOffset()).values().stream()
          .noneMatch(assign -> replaces(assign, generation))) {
        batches.add(batch);
      } else {
        rewrite(batch, generation, largestEventBytes, batches);
      }
    }
    return new StoredPage(batches, page.endOffset());
  }

  /** One that a restore has loaded has no event, since the stored one is its owners' already. */
  private static boolean replaces(StateChange.Assign assign, int generation) {
    return assign.generation() == generation && assign.batch().length > 0;
  }

  private void rewrite(
      StoredBatch batch, int generation, int largestEventBytes, List<StoredBatch> into) {
    var whole = new StoredPage(List.of(batch), batch.endOffset());
    var source = new StoredEvents(whole, batch.baseOffset(), batch.endOffset(), largestEventBytes);
    var events = new EventBatch();
    while (source.hasMore()) {
      source.decode(events.clear(), 0);
      var writer = new BatchWriter(Compression.ZSTD_TEXT);
      for (int event = 0; event < events.count(); event++) {
        StateChange.Assign assign = byOffset.get(events.offset(event));
        if (assign == null || !replaces(assign, generation)) {
          writer.add(events, event);
        } else {
          writer.addAll(new EventBatch().read(ByteBuffer.wrap(assign.batch())));
        }
      }
      if (events.count() > 0) {
        into.add(new StoredBatch(writer.buffer(), Form.SEALED));
      }
    }
  }
}
