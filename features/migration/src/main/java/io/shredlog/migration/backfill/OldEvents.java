package io.shredlog.migration.backfill;

import io.shredlog.env.Repeat;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** A range of the old stream's events, in plaintext. Used by one thread at a time. */
final class OldEvents {
  private static final int PAGE_BYTES = 896 << 10;

  private final LongFunction<CompletableFuture<StoredPage>> pages;
  private final long to;
  private final int largestEventBytes;
  private StoredEvents page;

  OldEvents(Partition partition, int generation, long from, long to, int largestEventBytes) {
    this(
        next -> partition.readPlaintext(generation, next, to, PAGE_BYTES, largestEventBytes),
        from,
        to,
        largestEventBytes);
  }

  /** Those of one page, none of which may be a large event. */
  OldEvents(StoredPage page, long from) {
    this(
        _ -> CompletableFuture.completedFuture(page),
        from,
        page.endOffset(),
        LargeEvents.ORDINARY_BYTES);
  }

  private OldEvents(
      LongFunction<CompletableFuture<StoredPage>> pages,
      long from,
      long to,
      int largestEventBytes) {
    this.pages = pages;
    this.to = to;
    this.largestEventBytes = largestEventBytes;
    this.page = new StoredEvents(new StoredPage(List.of(), from), from, to, largestEventBytes);
  }

  int largestEventBytes() {
    return largestEventBytes;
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
    return pages
        .apply(next)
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

  /** See {@link StoredEvents#resumeAfter}. */
  void resumeAfter(SealPlan plan) {
    page.resumeAfter(plan);
  }
}
