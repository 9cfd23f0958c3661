package io.shredlog.partitions.watch;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.View;
import io.shredlog.partitions.ViewPage;
import io.shredlog.records.EventBatch;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Counts by entity type the events that wait at one place in a partition. It reads them from the
 * disk when asked, so appends and fetches pay nothing for it. Thread-safe.
 */
final class Backlog {
  static final int PAGE_BYTES = 128 << 10;

  /** What a page is charged for each offset that has no event. It may hold an aborted one. */
  private static final int EMPTY_OFFSET_BYTES = 256;

  record Waiting(long events, long oldestOffset, long oldestTimestamp) {}

  /** Those who stand at one place have the same backlog. With no types, all are wanted. */
  record Place(Partition partition, long offset, List<String> types) {}

  private final Partition partition;
  private final List<String> wanted;
  private final Map<String, Waiting> byType = new TreeMap<>();
  private volatile long next;
  private long eventsCounted;
  private long bytesRead;

  Backlog(Place place) {
    partition = place.partition();
    wanted = place.types();
    next = place.offset();
  }

  /** Every event before this offset has been counted. */
  long countedTo() {
    return Math.max(next, partition.state().startOffset());
  }

  synchronized Map<String, Waiting> byType() {
    return new TreeMap<>(byType);
  }

  /**
   * The events of any type before that offset. Where none were counted, each offset is taken for
   * one.
   */
  synchronized long size(long endOffset) {
    return eventsCounted + LostOffsets.between(countedTo(), endOffset);
  }

  /** About how much the count has cost. */
  synchronized long bytesRead() {
    return bytesRead;
  }

  /** Counts up to an offset, or for some pages, or until a read fails. One call at a time. */
  CompletableFuture<Void> count(long endOffset, int pages) {
    if (pages == 0 || countedTo() >= endOffset) {
      return Futures.done();
    }
    PartitionState state = partition.state();
    return partition
        .read(new View(state.oldestGeneration(), false, false), countedTo(), endOffset, PAGE_BYTES)
        .thenAccept(this::add)
        .thenCompose(_ -> count(endOffset, pages - 1))
        .exceptionally(_ -> null);
  }

  private synchronized void add(ViewPage page) {
    EventBatch events = new EventBatch().readAll(page.batch().duplicate());
    for (int event = 0; event < events.count(); event++) {
      String type = page.types().get(event);
      if (wanted.isEmpty() || wanted.contains(type)) {
        byType.merge(
            type,
            new Waiting(1, events.offset(event), events.timestamp(event)),
            (some, one) ->
                new Waiting(some.events() + 1, some.oldestOffset(), some.oldestTimestamp()));
      }
    }
    long empty = page.endOffset() - page.baseOffset() - events.count();
    eventsCounted += events.count();
    bytesRead +=
        page.batch().remaining()
            + Math.min(PAGE_BYTES / EMPTY_OFFSET_BYTES, empty) * EMPTY_OFFSET_BYTES;
    next = page.endOffset();
  }
}
