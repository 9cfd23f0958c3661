package io.shredlog.partitions.pages;

import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.View;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * One page of stored events, while a newer policy calls some of their clear fields personal. An
 * envelope is bound to the clear fields, so they can't simply be blanked: an event that shows
 * something of an erased person is served sealed afresh, and the others as they are.
 */
final class Resealing {

  private final Keys keys;
  private final RandomGenerator entropy;
  private final PageMaker.Order order;
  private final StreamRules rules;
  private final StoredTypes storedTypes;
  private final EventBatch stored;
  private EventBatch opened = new EventBatch();
  private final EventBatch changed = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = new SealPlan();
  private final List<String> types = new ArrayList<>();
  private long endOffset;

  Resealing(
      Keys keys,
      RandomGenerator entropy,
      PageMaker.Order order,
      StreamRules rules,
      StoredTypes storedTypes,
      EventBatch stored) {
    this.keys = keys;
    this.entropy = entropy;
    this.order = order;
    this.rules = rules;
    this.storedTypes = storedTypes;
    this.stored = stored;
  }

  /** Appends the events to be served. */
  CompletableFuture<ErasureGuard> run(EventBatch out) {
    opening.collect(stored, people);
    return resolve(Keys.Need.FIND)
        .thenComposeAsync(
            _ -> keys.open(opening, people, true, opened, order.workers()), order.workers())
        .thenCompose(_ -> resealErased(out))
        .whenComplete((_, _) -> people.clear());
  }

  /** The offset from which it has left events out, since they would have grown too much. */
  long endOffset() {
    return endOffset;
  }

  /** The type that the newer policy gives an event that was appended. */
  String type(int event) {
    return types.get(event);
  }

  private CompletableFuture<ErasureGuard> resolve(Keys.Need need) {
    return keys.resolve(people, need, order.priority().urgency);
  }

  private CompletableFuture<ErasureGuard> resealErased(EventBatch out) {
    var mended = new EventBatch();
    if (storedTypes.mendBranches(opened, opening::type, mended)) {
      opened = mended;
    }
    plan.within(SealPlan.WINDOW_GROWTH_BYTES, Long.MAX_VALUE)
        .scan(rules, opened, Form.MASKED, people.clear());
    if (order.isOnlyReadAnew()) {
      plan.trustWhatWasDecoded(opening);
    }
    endOffset = plan.endOffset(Long.MAX_VALUE);
    stored.keep(Long.MIN_VALUE, endOffset);
    UnaryOperator<ErasureGuard> guard = UnknownSchemaTicket.guarding(plan, keys);
    return resolve(Keys.Need.ERASED_OR_NOT)
        .thenComposeAsync(ticket -> reseal(ticket, out), order.workers())
        .thenApply(guard);
  }

  private CompletableFuture<ErasureGuard> reseal(ErasureGuard ticket, EventBatch out) {
    var masked = new EventBatch();
    plan.mask(masked);
    if (order.view().masking() == View.Masking.AND_QUARANTINED) {
      var withheld = new EventBatch();
      Withholding.withholdFindings(plan, masked, withheld);
      masked = withheld;
    }
    for (int event = 0; event < opened.count(); event++) {
      types.add(plan.type(event));
      if (!opened.sameBody(event, masked, event)) {
        changed.add(masked, event);
      }
    }
    plan.within(Long.MAX_VALUE, Long.MAX_VALUE)
        .scan(sealer(), changed, Form.MASKED, people.clear());

    return resolve(Keys.Need.CREATE)
        .thenApplyAsync(
            created -> {
              merge(out);
              return new BothGuards(ticket, created);
            },
            order.workers());
  }

  /** A drill makes no keys, and its backup has only those that the stored form needed. */
  private StreamRules sealer() {
    StreamRules older = order.newer() == null ? null : order.newer().sealedBy();
    return keys.readOnly() && older != null ? older : rules;
  }

  private void merge(EventBatch merged) {
    var resealed = new EventBatch();
    plan.sealMasked(entropy, resealed);

    int next = 0;
    for (int event = 0; event < stored.count(); event++) {
      if (next < resealed.count() && resealed.offset(next) == stored.offset(event)) {
        merged.add(resealed, next++);
      } else {
        merged.add(stored, event);
      }
    }
  }
}
