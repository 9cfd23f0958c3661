package io.shredlog.migration.audit;

import io.shredlog.keys.KeyTicket;
import io.shredlog.log.View;
import io.shredlog.log.ViewPage;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Futures;
import io.shredlog.runtime.Refusal;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.UnopenableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one stream's events, as an open consumer gets them. An event that does not open
 * still has its place, so that it can be reported under the other side's type and stepped over.
 */
final class Side {
  /** The offset of a cursor that has passed the last event. */
  static final long END = Long.MAX_VALUE;

  /** Masking needs no round trip, so its pages can be small enough to stay in a core's cache. */
  private static final int PLAINTEXT_PAGE_BYTES = 96 << 10;

  /** Each of these pages costs a look-up in the key shards. */
  private static final int SEALED_PAGE_BYTES = 256 << 10;

  private final Comparison.Extent extent;
  private final View view;
  private final EventBatch events;
  private List<String> types = List.of();
  private @Nullable KeyTicket ticket;
  private int event;

  /** Where the next page starts. */
  private long next;

  /** The first offset from {@code next} on that is known not to open. */
  private long unopenable = END;

  Side(Comparison.Extent extent, View view, EventBatch events) {
    this.extent = extent;
    this.view = view;
    this.events = events.clear();
    this.next = extent.from();
  }

  /** Whether a page must be read before anything else is asked. */
  boolean needsPage() {
    return event == events.count() && next < Math.min(unopenable, extent.to());
  }

  long offset() {
    return event < events.count() ? events.offset(event) : unopenable;
  }

  boolean isUnopenable() {
    return event == events.count() && unopenable != END;
  }

  EventBatch events() {
    return events;
  }

  int event() {
    return event;
  }

  String type() {
    return isUnopenable() ? Policy.UNKNOWN_TYPE : types.get(event);
  }

  void advance() {
    if (isUnopenable()) {
      next = unopenable + 1;
      unopenable = END;
    } else {
      event++;
    }
  }

  /** Whether someone in the page has been erased since it was read. */
  boolean isOvertaken() {
    KeyTicket.State state = ticket == null ? KeyTicket.State.VALID : ticket.check();
    if (state == KeyTicket.State.NO_LEASE) {
      throw Refusal.unavailable("This node has no lease, so it cannot judge a difference.");
    }
    return state == KeyTicket.State.STALE;
  }

  /** Forgets the page, to read it again from an offset that has not been passed. */
  void rewindTo(long offset) {
    events.clear();
    event = 0;
    ticket = null;
    next = offset;
    unopenable = END;
  }

  CompletableFuture<Void> readPage() {
    long end = Math.min(unopenable, extent.to());
    return extent
        .partition()
        .read(view, next, end, view.generation() == 0 ? PLAINTEXT_PAGE_BYTES : SEALED_PAGE_BYTES)
        .thenAccept(this::take)
        .exceptionallyCompose(
            error -> {
              if (Futures.cause(error) instanceof UnopenableException broken
                  && broken.offset() >= next
                  && broken.offset() < end) {
                unopenable = broken.offset();
                return Futures.done();
              }
              return CompletableFuture.failedFuture(error);
            });
  }

  private void take(ViewPage page) {
    events.clear().readAll(page.batch().duplicate());
    types = page.types();
    ticket = page.ticket();
    event = 0;
    next = page.endOffset();
  }
}
