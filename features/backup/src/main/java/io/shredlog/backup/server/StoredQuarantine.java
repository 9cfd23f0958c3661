package io.shredlog.backup.server;

import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.View;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.Opening;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the events that a partition stores wholly under a quarantine key. An amendment leaves them
 * so, and they go when that key is destroyed, so a backup must not have them without it.
 */
final class StoredQuarantine {
  private static final int PAGE_BYTES = 1 << 20;

  private final PartitionEvents partition;
  private final View view;
  private final KeyId key;
  private final EventPage page;
  private final Opening opening = new Opening();
  private final Map<Long, KeyId> found = new HashMap<>();
  private long next;

  /** Take the key before the events are opened, since it may be destroyed meanwhile. */
  StoredQuarantine(PartitionEvents partition, int generation, KeyId key, int largestEventBytes) {
    this.partition = partition;
    this.view = new View(generation, false, false).masking(View.Masking.NONE);
    this.key = key;
    this.page = new EventPage(largestEventBytes);
  }

  /** The key, by the offset of each such event in a range. */
  CompletableFuture<Map<Long, KeyId>> between(long from, long to, Workers workers) {
    next = from;
    return Repeat.on(
            workers,
            () ->
                next >= to
                    ? Repeat.STOP
                    : partition.readInto(page, view, next, to, PAGE_BYTES).thenApply(_ -> take()))
        .thenApply(_ -> found);
  }

  private boolean take() {
    EventBatch events = page.events();
    opening.collect(events, new KeyBatch());
    for (int event = 0; event < events.count(); event++) {
      if (Opening.isQuarantined(events, event)
          && !Opening.isPartlyQuarantined(events, event)
          && opening.owners(event).contains(key)) {
        found.put(events.offset(event), key);
      }
    }
    next = page.endOffset();
    return true;
  }
}
