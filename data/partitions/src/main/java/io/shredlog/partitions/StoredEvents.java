package io.shredlog.partitions;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.SealPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/**
 * Decodes a stored page in bounded steps, which end inside a batch if it is large. Used by one
 * thread at a time.
 */
public final class StoredEvents {
  private final Deque<StoredBatch> batches = new ArrayDeque<>();
  private final Deque<StoredBatch> lastDecoded = new ArrayDeque<>();
  private final long end;
  private final int largestEventBytes;
  private Predicate<String> types = _ -> true;
  private long next;

  /** The page's events from one offset up to another. See {@link LargeEvents} for the limit. */
  public StoredEvents(StoredPage page, long from, long to, int largestEventBytes) {
    this.end = Math.min(to, page.endOffset());
    this.largestEventBytes = largestEventBytes;
    this.next = from;
    for (StoredBatch batch : page.batches()) {
      if (batch.endOffset() > from && batch.baseOffset() < end) {
        batches.add(batch);
      }
    }
  }

  /** Lets {@link #decode} leave out sealed events of other entity types, where that saves work. */
  public StoredEvents only(Predicate<String> types) {
    this.types = types;
    return this;
  }

  /** Whether there is something to {@link #decode}. */
  public boolean hasMore() {
    return !batches.isEmpty();
  }

  /** Every event before this offset has been decoded. */
  public long position() {
    return hasMore() ? Math.max(next, batches.element().baseOffset()) : end;
  }

  /**
   * Appends events, all of the form that it returns and close enough for one batch, until they and
   * their index take about that many bytes. It may go one window past that.
   */
  public Form decode(EventBatch into, long bytes) {
    Form form = batches.element().form();
    long from = next;
    lastDecoded.clear();
    do {
      StoredBatch batch = batches.element();
      next = batch.readWindow(into, next, end, largestEventBytes, types);
      if (next < Math.min(end, batch.endOffset())) {
        break;
      }
      lastDecoded.push(batches.remove());
    } while (hasMore()
        && into.heldBytes() < bytes
        && batches.element().form() == form
        && batches.element().endOffset() - from <= Integer.MAX_VALUE);
    return form;
  }

  /** Takes back the events that a plan has dropped from those last decoded. */
  public void resumeAfter(SealPlan plan) {
    next = plan.endOffset(next);
    while (plan.isCut() && !lastDecoded.isEmpty() && lastDecoded.element().endOffset() > next) {
      batches.push(lastDecoded.remove());
    }
  }
}
