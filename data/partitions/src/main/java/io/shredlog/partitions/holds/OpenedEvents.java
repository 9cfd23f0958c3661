package io.shredlog.partitions.holds;

import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.policy.CompiledPolicy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Some sealed events, opened so that a policy can say whose they are. Their stored form says only
 * what the policy of their day made of them. Used by one thread at a time.
 */
final class OpenedEvents {
  private final Keys keys;
  private final int[] places;
  private final EventBatch sealed = new EventBatch();
  private final EventBatch whole = new EventBatch();
  private final EventBatch withoutQuarantine = new EventBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = new SealPlan();

  /** The chosen ones of a batch of sealed events. */
  OpenedEvents(Keys keys, EventBatch events, BitSet chosen) {
    this.keys = keys;
    places = chosen.stream().toArray();
    chosen.stream().forEach(event -> sealed.add(events, event));
  }

  /** Fails if the keys can't be had. */
  CompletableFuture<Void> open(Workers workers) {
    var people = new KeyBatch();
    opening.collect(sealed, people);
    return keys.resolve(people, Keys.Need.FIND, Keys.Urgency.BULK)
        .thenComposeAsync(_ -> keys.open(opening, people, true, whole, workers), workers)
        .thenComposeAsync(
            _ -> keys.open(opening, people, false, withoutQuarantine, workers), workers)
        .whenComplete((_, _) -> people.clear());
  }

  /** Takes everyone whom an event names, with its place in the batch that it was chosen from. */
  interface Named {
    void accept(int event, List<KeyId> people);
  }

  void forEach(StreamRules rules, Named named) {
    plan.scan(rules, whole, Form.MASKED, new KeyBatch());
    for (int event = 0; event < places.length; event++) {
      named.accept(places[event], plan.named(event));
    }
  }

  /**
   * The offset of the first event that would lose less with the quarantine key, had these rules
   * sealed it.
   *
   * @param amended whether they may make clear what an earlier version sealed
   */
  OptionalLong firstAttributed(StreamRules rules, boolean amended) {
    plan.scan(rules, whole, Form.MASKED, new KeyBatch());
    var refused = new BitSet();
    plan.findings().forEach(finding -> refused.set(finding.event(), !finding.quarantined()));
    return IntStream.range(0, places.length)
        .filter(event -> hasValuesUnder(rules.quarantineKey(), event))
        .filter(
            event -> (!refused.get(event) && hasOwners(event)) || (amended && clearsMore(event)))
        .mapToLong(sealed::offset)
        .findFirst();
  }

  private boolean hasValuesUnder(KeyId key, int event) {
    return opening.ownersByEnvelope(event).stream()
        .anyMatch(ids -> ids.contains(key) && ids.stream().noneMatch(this::isErased));
  }

  private boolean isErased(KeyId id) {
    return SealPlan.isGone(id) || keys.erasedAt(id.hi(), id.lo()) != 0;
  }

  /** Whether the plan would leave out of quarantine some values that are stored in it. */
  private boolean hasOwners(int event) {
    if (plan.mayHideSomeone(event)) {
      return plan.isPartlyQuarantined(event) && !Opening.isPartlyQuarantined(sealed, event);
    }
    return !plan.nameless(event);
  }

  private boolean clearsMore(int event) {
    var left = new EventBatch();
    plan.withhold(event, left);
    Event byPolicy = left.event(0);
    Event asStored = withoutQuarantine.event(event);
    return !Arrays.equals(byPolicy.key(), asStored.key())
        || !Arrays.equals(byPolicy.value(), asStored.value())
        || !producersHeaders(byPolicy).equals(producersHeaders(asStored));
  }

  private static List<Event.Header> producersHeaders(Event event) {
    return event.headers().stream()
        .filter(header -> !header.name().startsWith(CompiledPolicy.RESERVED_PREFIX))
        .toList();
  }
}
