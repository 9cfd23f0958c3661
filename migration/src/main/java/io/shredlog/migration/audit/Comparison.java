package io.shredlog.migration.audit;

import io.shredlog.log.EventPage;
import io.shredlog.log.Partition;
import io.shredlog.log.View;
import io.shredlog.migration.api.Mismatch.Cause;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Repeat;
import io.shredlog.sealing.Policy;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass over both streams, in step by offset. Its steps run one after another.
 *
 * <p>Invariant: a difference counts only if this node has reached the ledger's end since both pages
 * were read, and no tombstone has overtaken either. Then both were masked for the same people.
 */
final class Comparison {
  /** The offsets to compare, between a generation and the one before it. */
  record Extent(Partition partition, int generation, long from, long to, int sealedPageBytes) {}

  /** Room for a page of each side. */
  record Scratch(EventPage oldPage, EventPage newPage) {
    Scratch(int largestEventBytes) {
      this(new EventPage(largestEventBytes), new EventPage(largestEventBytes));
    }
  }

  private final Extent extent;
  private final Side old;
  private final Side fresh;

  private final LedgerEnd ledgerEnd;
  private final Tallies tallies = new Tallies();
  private boolean caughtUp;

  Comparison(Extent extent, Scratch scratch, LedgerEnd ledgerEnd) {
    this.ledgerEnd = ledgerEnd;
    this.extent = extent;

    this.fresh = new Side(extent, new View(extent.generation, true, true), scratch.newPage);
    this.old = new Side(extent, new View(extent.generation - 1, true, true), scratch.oldPage);
  }

  CompletableFuture<Auditor.Verdict> run(Env env) {
    return Repeat.on(env.threads().bulk(), this::step)
        .thenApply(_ -> tallies.verdict(extent.partition.id().index(), env.entropy()));
  }

  private CompletableFuture<Boolean> step() {
    while (!old.needsPage() && !fresh.needsPage()) {
      long offset = Math.min(old.offset(), fresh.offset());
      if (offset == Side.END) {
        return Repeat.STOP;
      }
      Cause difference = differenceAt(offset);
      if (difference != null && !caughtUp) {
        caughtUp = true;
        return ledgerEnd.reach().thenApply(_ -> true);
      }
      if (difference != null && (old.isOvertaken() || fresh.isOvertaken())) {
        old.rewindTo(offset);
        fresh.rewindTo(offset);
      } else {
        take(offset, difference);
      }
    }
    caughtUp = false;
    return (old.needsPage() ? old : fresh).readPage().thenApply(_ -> true);
  }

  private @Nullable Cause differenceAt(long offset) {
    if (old.offset() != offset) {
      return Cause.EXTRA;
    }
    if (fresh.offset() != offset) {
      return Cause.MISSING;
    }
    if (old.isUnopenable() && fresh.isUnopenable()) {
      // That is no difference, and retirement loses nothing.
      return null;
    }
    if (old.isUnopenable() || fresh.isUnopenable()) {
      return Cause.UNOPENABLE;
    }
    return sameContent(old.events(), old.event(), fresh.events(), fresh.event()) && sameType()
        ? null
        : Cause.CHANGED;
  }

  private static boolean sameContent(EventBatch a, int i, EventBatch b, int j) {
    return a.timestamp(i) == b.timestamp(j) && a.sameBody(i, b, j);
  }

  /** Filters go by the type. Only a later policy, or an amendment, may rightly give another. */
  private boolean sameType() {
    return old.type().equals(fresh.type())
        || extent.generation > 1
        || fresh.type().equals(Policy.UNKNOWN_TYPE);
  }

  private void take(long offset, @Nullable Cause difference) {
    if (difference != null) {
      takeDifferent(offset, difference);
      return;
    }
    if (!old.isUnopenable()) {
      tallies.of(old.type()).addBoth(old.events(), old.event());
    }
    old.advance();
    fresh.advance();
  }

  private void takeDifferent(long offset, Cause difference) {
    String type = (old.offset() == offset ? old : fresh).type();
    tallies.of(type).differs(offset, difference);
    if (fresh.offset() == offset) {
      if (!fresh.isUnopenable()) {
        tallies.of(fresh.type()).addNew(fresh.events(), fresh.event());
        tallies.of(fresh.type()).differs(offset, Cause.EXTRA);
      }
      fresh.advance();
    }
    if (old.offset() == offset) {
      if (!old.isUnopenable()) {
        tallies.of(type).addOld(old.events(), old.event());
      }
      old.advance();
    }
  }
}
