package io.shredlog.backup.server;

import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.View;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the events that a partition stores wholly under a quarantine key, or under a day's. They go
 * when that key is destroyed, so a backup that seals them afresh must not have them without it.
 */
final class NobodysKeys {
  private static final int PAGE_BYTES = 1 << 20;

  private final PartitionEvents partition;
  private final View view;
  private final KeyId key;
  private final EventPage page;
  private final Opening opening = new Opening();
  private final Found found = new Found(new HashMap<>(), new HashMap<>());
  private long next;

  /** Each such key, by its event's offset. */
  record Found(Map<Long, KeyId> quarantine, Map<Long, KeyId> days) {}

  /** Take the key before the events are opened, since it may be destroyed meanwhile. */
  NobodysKeys(PartitionEvents partition, int generation, KeyId key, int largestEventBytes) {
    this.partition = partition;
    this.view = new View(generation, false, false).masking(View.Masking.NONE);
    this.key = key;
    this.page = new EventPage(largestEventBytes);
  }

  CompletableFuture<Found> between(long from, long to, Workers workers) {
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
        found.quarantine.put(events.offset(event), key);
      }
      for (KeyId owner : opening.owners(event)) {
        if (AnonymousKey.is(owner)) {
          found.days.put(events.offset(event), owner);
        }
      }
    }
    next = page.endOffset();
    return true;
  }
}
