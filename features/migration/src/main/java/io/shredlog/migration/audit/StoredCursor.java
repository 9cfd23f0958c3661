package io.shredlog.migration.audit;

import io.shredlog.env.Futures;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one generation's stored events from this replica's disk, as consumers' pages are read. */
final class StoredCursor {
  private final Extent extent;
  private final int generation;
  private final int readBytes;
  private StoredEvents stored;

  StoredCursor(Extent extent, int generation, int readBytes) {
    this.extent = extent;
    this.generation = generation;
    this.readBytes = readBytes;
    this.stored = emptyAt(extent.from());
  }

  void seek(long offset) {
    stored = emptyAt(offset);
  }

  private StoredEvents emptyAt(long offset) {
    return events(new StoredPage(List.of(), offset), offset);
  }

  private StoredEvents events(StoredPage page, long from) {
    return new StoredEvents(page, from, extent.to(), extent.largestEventBytes());
  }

  boolean isSpent() {
    return !stored.hasMore() && stored.position() >= extent.to();
  }

  /** Makes sure that there is something to {@link #decode}, which may be no events. */
  CompletableFuture<Void> read() {
    if (stored.hasMore()) {
      return Futures.done();
    }
    long from = stored.position();
    return extent
        .partition()
        .readStored(generation, from, readBytes, extent.largestEventBytes())
        .thenAccept(page -> stored = events(page, from));
  }

  /** Appends about that many bytes of what was read, all of the form that it returns. */
  Form decode(EventBatch into, int bytes) {
    return stored.hasMore() ? stored.decode(into, bytes) : Form.PRODUCED;
  }

  /** See {@link StoredEvents#resumeAfter}. */
  void resumeAfter(SealPlan plan) {
    stored.resumeAfter(plan);
  }
}
