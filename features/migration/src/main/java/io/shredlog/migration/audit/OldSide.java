package io.shredlog.migration.audit;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.View;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.UnopenableException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the old stream's plaintext, with the policy applied to it. In a later migration
 * that is its events as they open, and an event that does not open still has its place.
 */
final class OldSide {
  /** Masking needs no round trip, so a page can stay in a core's cache until it is compared. */
  private static final int PAGE_BYTES = 96 << 10;

  private static final int READ_BYTES = 448 << 10;

  /** Room for one page. */
  record Scratch(EventPage page, SealPlan plan, KeyBatch people) {
    Scratch(int largestEventBytes) {
      this(new EventPage(largestEventBytes), SealPlan.forWindows(), new KeyBatch());
    }
  }

  private final Extent extent;
  private final Keys keys;
  private final StreamRules rules;
  private final EventPage page;
  private final SealPlan plan;
  private final KeyBatch people;
  private final StoredCursor plaintext;
  private @Nullable ErasureGuard ticket;
  private int event;

  /** Where the next page of an old stream that is itself sealed starts. */
  private long next;

  /** The first offset from {@code next} on that is known not to open. */
  private long unopenable = Extent.END;

  OldSide(Extent extent, Keys keys, StreamRules rules, Scratch scratch) {
    this.extent = extent;
    this.keys = keys;
    this.rules = rules;
    this.page = scratch.page.clear();
    this.plan = scratch.plan;
    this.people = scratch.people;
    this.plaintext = new StoredCursor(extent, 0, READ_BYTES);
    this.next = extent.from();
  }

  private boolean isSealed() {
    return extent.generation() > 1;
  }

  EventBatch events() {
    return page.events();
  }

  /** Whether a page must be read before anything else is asked. */
  boolean needsPage() {
    return event == events().count()
        && (isSealed() ? next < Math.min(unopenable, extent.to()) : !plaintext.isSpent());
  }

  long offset() {
    return event < events().count() ? events().offset(event) : unopenable;
  }

  boolean isUnopenable() {
    return event == events().count() && unopenable != Extent.END;
  }

  SealPlan plan() {
    return plan;
  }

  /** Says who is erased, for a plan of another event than the cursor's. */
  void lookUp(KeyBatch named) {
    var lookUp = keys.resolve(named, Keys.Need.ERASED_OR_NOT, Keys.Urgency.BULK);
    if (lookUp.isCompletedExceptionally()) {
      throw Refusal.of(lookUp.exceptionNow());
    }
  }

  int event() {
    return event;
  }

  long timestamp() {
    return events().timestamp(event);
  }

  String type() {
    return isUnopenable() ? Policy.UNKNOWN_TYPE : plan.type(event);
  }

  void advance() {
    if (isUnopenable()) {
      next = unopenable + 1;
      unopenable = Extent.END;
    } else {
      event++;
    }
  }

  /** Whether someone in the page has been erased since it was read. */
  boolean isOvertaken() {
    return Extent.isOvertaken(ticket) || Extent.isOvertaken(page.ticket());
  }

  /** Forgets the page, to read it again from an offset that has not been passed. */
  void rewindTo(long offset) {
    forget();
    plaintext.seek(offset);
    next = offset;
    unopenable = Extent.END;
  }

  private void forget() {
    page.clear();
    ticket = null;
    event = 0;
  }

  CompletableFuture<Void> readPage() {
    forget();
    return isSealed()
        ? readOpened()
        : plaintext.read().thenCompose(_ -> scan(plaintext.decode(events(), PAGE_BYTES)));
  }

  private CompletableFuture<Void> scan(Form form) {
    plan.scan(rules, events(), form, people.clear());
    plaintext.resumeAfter(plan);
    next = plan.endOffset(next);
    // The sealer had the schema, so this node is behind, and must not take that for a mismatch.
    MissingSchemas.requireNone(plan);
    return keys.resolve(people, Keys.Need.ERASED_OR_NOT, Keys.Urgency.BULK)
        .thenAccept(given -> ticket = given);
  }

  private CompletableFuture<Void> readOpened() {
    long end = Math.min(unopenable, extent.to());
    var view = View.unmasked(extent.generation() - 1);
    return extent
        .partition()
        .readInto(page, view, next, end, extent.sealedPageBytes())
        .thenCompose(
            _ -> {
              next = page.endOffset();
              return scan(Form.MASKED);
            })
        .exceptionallyCompose(
            error -> {
              forget();
              if (Futures.cause(error) instanceof UnopenableException broken
                  && broken.offset() >= next
                  && broken.offset() < end) {
                unopenable = broken.offset();
                return Futures.done();
              }
              return CompletableFuture.failedFuture(error);
            });
  }
}
