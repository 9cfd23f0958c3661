package io.shredlog.migration.backfill;

import io.shredlog.log.Partition;
import io.shredlog.log.StoredEvents;
import io.shredlog.log.StoredPage;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Repeat;
import io.shredlog.sealing.Form;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A range of the old stream's events, in plaintext. Used by one thread at a time. */
final class OldEvents {
  private static final int PAGE_BYTES = 896 << 10;

  private final Partition partition;
  private final int generation;
  private final long to;
  private final int largestEventBytes;
  private StoredEvents page;

  OldEvents(Partition partition, int generation, long from, long to, int largestEventBytes) {
    this.partition = partition;
    this.generation = generation;
    this.to = to;
    this.largestEventBytes = largestEventBytes;
    this.page = new StoredEvents(new StoredPage(List.of(), from), from, to, largestEventBytes);
  }

  /** Whether there is something to {@link #decode}. */
  boolean hasBatch() {
    return page.hasMore();
  }

  /** Whether every batch has been decoded. */
  boolean isSpent() {
    return !hasBatch() && page.position() >= to;
  }

  /** Once a page is decoded, reads the next, which may be empty. Gives false at the range's end. */
  CompletableFuture<Boolean> readMore() {
    if (isSpent()) {
      return Repeat.STOP;
    }
    long next = page.position();
    return partition
        .readPlaintext(generation, next, to, PAGE_BYTES, largestEventBytes)
        .thenApply(
            read -> {
              page = new StoredEvents(read, next, to, largestEventBytes);
              return true;
            });
  }

  /** Decodes about that many bytes of events, all of the form that it returns. */
  Form decode(EventBatch into, int bytes) {
    return page.decode(into, bytes);
  }
}
