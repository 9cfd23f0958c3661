package io.shredlog.migration.audit;

import io.shredlog.env.Env;
import io.shredlog.env.Repeat;
import io.shredlog.keyshards.LedgerEnd;
import io.shredlog.migration.api.Mismatch.Cause;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealCheck;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.AnonymousKey;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over both streams, in step by offset. Its steps run one after another.
 *
 * <p>Invariant: a difference counts only if this node has reached the ledger's end since both pages
 * were read, and no erasure entry has overtaken either. Then both were masked for the same people.
 */
final class StreamComparison {
  /** A block's events are several pages of the old side. These take about 4 ms. */
  private static final int PAGES_A_TASK = 8;

  private final Extent extent;
  private final OldSide old;
  private final SealedSide fresh;
  private final SealCheck check;
  private final Consumer<KeyBatch> lookUp;
  private final LedgerEnd ledgerEnd;
  private final Tallies tallies = new Tallies();
  private boolean caughtUp;

  // Whether each side has an event that opens, at the offset last looked at.
  private boolean hasOld;
  private boolean hasFresh;

  StreamComparison(
      Extent extent, OldSide old, SealedSide fresh, SealCheck check, LedgerEnd ledgerEnd) {
    this.extent = extent;
    this.old = old;
    this.fresh = fresh;
    this.check = check;
    this.lookUp = old::lookUp;
    this.ledgerEnd = ledgerEnd;
  }

  CompletableFuture<Auditor.Verdict> run(Env env) {
    return Repeat.inRuns(env.threads().bulk(), PAGES_A_TASK, this::step)
        .thenApply(_ -> tallies.verdict(extent.partition().id().index(), env.entropy()));
  }

  private CompletableFuture<Boolean> step() {
    while (!old.needsPage() && !fresh.needsPage()) {
      long offset = Math.min(old.offset(), fresh.offset());
      if (offset == Extent.END) {
        return Repeat.STOP;
      }
      Cause difference = differenceAt(offset);
      if (difference == null) {
        takeSame(offset);
      } else if (!caughtUp) {
        caughtUp = true;
        return ledgerEnd.reach().thenApply(_ -> true);
      } else if (old.isOvertaken() || fresh.isOvertaken()) {
        old.rewindTo(offset);
        return fresh.rewindTo(offset).thenApply(_ -> true);
      } else {
        takeDifferent(offset, difference);
      }
    }
    caughtUp = false;
    return (fresh.needsPage() ? fresh.readPage() : old.readPage()).thenApply(_ -> true);
  }

  private @Nullable Cause differenceAt(long offset) {
    hasOld = old.offset() == offset && !old.isUnopenable();
    if (hasOld) {
      check.expect(old.plan(), old.event());
    }
    hasFresh = fresh.offset() == offset && check.open(fresh.page(), fresh.event());
    if (old.offset() != offset) {
      return Cause.EXTRA;
    }
    if (fresh.offset() != offset) {
      return Cause.MISSING;
    }
    if (!hasOld || !hasFresh) {
      // If neither opens, that is no difference, and retirement loses nothing.
      return hasOld == hasFresh ? null : Cause.UNOPENABLE;
    }
    SealCheck.Flaw flaw = check.flawWithHindsight(lookUp);
    if (flaw != null && expectOnItsDay()) {
      flaw = check.flawWithHindsight(lookUp);
    }
    // An erasure since the sealing takes from the old stream all that the old policy gave that
    // person.
    // And a replica may have been sent its plaintext as an earlier version of the policy scrubbed
    // it.
    EventBatch sealedEarlier =
        flaw == SealCheck.Flaw.CHANGED
                && (extent.generation() > 1 || extent.partition().isAmended(extent.generation()))
            ? check.unlessErasedSince(extent.generation() == 1)
            : null;
    if (sealedEarlier != null) {
      check.expect(
          new SealPlan(),
          rulesOfItsDay().orElse(old.plan().rules()),
          sealedEarlier,
          Form.MASKED,
          lookUp);
      flaw = check.flawWithHindsight(lookUp);
    }
    if (flaw == null) {
      return sameType() ? null : Cause.CHANGED;
    }
    return switch (flaw) {
      case CHANGED -> Cause.CHANGED;
      case IN_THE_CLEAR -> Cause.IN_THE_CLEAR;
      case WRONG_KEY -> Cause.WRONG_KEY;
    };
  }

  /** An anonymous event may have been sealed on another day than this. Says whether it was. */
  private boolean expectOnItsDay() {
    Optional<StreamRules> rules = rulesOfItsDay();
    if (rules.isPresent()) {
      var original = new EventBatch();
      original.add(old.events(), old.event());
      check.expect(new SealPlan(), rules.get(), original, old.plan().form(), lookUp);
    }
    return rules.isPresent();
  }

  private Optional<StreamRules> rulesOfItsDay() {
    return AnonymousKey.of(fresh.page().events(), fresh.event())
        .map(key -> old.plan().rules().onDay(key.epochDay()));
  }

  /** Filters go by the type. Only a later policy, or an amendment, may rightly give another. */
  private boolean sameType() {
    return old.type().equals(fresh.type())
        || extent.generation() > 1
        || fresh.type().equals(Policy.UNKNOWN_TYPE);
  }

  private void takeSame(long offset) {
    if (hasOld) {
      tallies.of(old.type()).addBoth(freshSummary(offset));
    }
    old.advance();
    fresh.advance();
  }

  private void takeDifferent(long offset, Cause difference) {
    String freshType = hasFresh ? fresh.type() : Policy.UNKNOWN_TYPE;
    String type = old.offset() == offset ? old.type() : freshType;
    tallies.of(type).differs(offset, difference);
    if (hasFresh) {
      tallies.of(freshType).addNew(freshSummary(offset));
      tallies.of(freshType).differs(offset, Cause.EXTRA);
    }
    if (hasOld) {
      tallies.of(type).addOld(Tallies.summary(offset, old.timestamp(), check.expectedChecksum()));
    }
    if (fresh.offset() == offset) {
      fresh.advance();
    }
    if (old.offset() == offset) {
      old.advance();
    }
  }

  private long freshSummary(long offset) {
    return Tallies.summary(offset, fresh.timestamp(), check.openedChecksum());
  }
}
