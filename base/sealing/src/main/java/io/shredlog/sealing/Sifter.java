package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.policy.Entity;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Picks the stored events that may name some people, with no key. An id is either in the clear or
 * sealed for the person whom it names, so a sealed event shows everyone in it. It also picks each
 * event of which that can't be said: one that is quarantined, assigned, a finding, or has lost
 * values. Used by one thread at a time.
 */
public final class Sifter {
  /** How much is copied for one scan. A larger event is picked unread. */
  private static final int SCAN_BYTES = 256 << 10;

  private static final int UNBOUNDED = Integer.MAX_VALUE;

  private final StreamRules rules;
  private final Predicate<KeyId> wanted;
  private final Set<String> types;
  private final Opening opening = new Opening();
  private final SealPlan plan = new SealPlan().refusingNothing();
  private final KeyBatch people = new KeyBatch();
  private final EventBatch unsure = new EventBatch();
  private final Map<String, Integer> mostPeopleByType = new HashMap<>();

  /** For plaintext, and for events that these rules would still read as their sealer did. */
  public Sifter(StreamRules rules, Predicate<KeyId> wanted) {
    this(rules, wanted, Set.of());
  }

  /** The same, and it picks every event of these types, whomever that names. */
  public Sifter(StreamRules rules, Predicate<KeyId> wanted, Set<String> types) {
    this.types = Set.copyOf(types);
    this.rules = rules;
    this.wanted = wanted;
  }

  /** The events' numbers in their batch. */
  public BitSet pick(EventBatch events, Form form) {
    var picked = new BitSet();
    var toScan = new BitSet();
    boolean sealed = form == Form.SEALED;
    if (sealed) {
      opening.collect(events, people.clear());
    }
    for (int event = 0; event < events.count(); event++) {
      if (isInDoubt(events, event, form)
          || (sealed && (isOfTypes(opening.type(event)) || anyWanted(opening.owners(event))))) {
        picked.set(event);
      } else if (!sealed || !envelopesShowEveryone(event)) {
        toScan.set(event);
      }
    }
    pickByClearIds(events, sealed ? Form.MASKED : form, toScan, picked);
    return picked;
  }

  private boolean isInDoubt(EventBatch events, int event, Form form) {
    int headers = OwnHeaders.producerHeaders(events, event, form);
    return events.bodyLength(event) > SCAN_BYTES
        || OwnHeaders.find(events, event, headers, OwnHeaders.QUARANTINED) >= 0
        || OwnHeaders.find(events, event, headers, OwnHeaders.LOST) >= 0
        || !rules.assigned().ownersAt(events.offset(event)).isEmpty();
  }

  private boolean isOfTypes(String type) {
    return !types.isEmpty() && types.contains(type);
  }

  private boolean anyWanted(List<KeyId> ids) {
    for (KeyId id : ids) {
      if (wanted.test(id)) {
        return true;
      }
    }
    return false;
  }

  /** Whether each of the type's roles has an envelope of its own. Most events end here. */
  private boolean envelopesShowEveryone(int event) {
    return opening.soleOwners(event)
        == mostPeopleByType.computeIfAbsent(opening.type(event), this::mostPeople);
  }

  private int mostPeople(String type) {
    Entity entity = rules.policy().compiled().byName().get(type);
    return entity == null || entity.roles().stream().anyMatch(role -> role.wildcards() > 0)
        ? UNBOUNDED
        : entity.roles().size();
  }

  private void pickByClearIds(EventBatch events, Form form, BitSet toScan, BitSet picked) {
    int[] places = toScan.stream().toArray();
    for (int first = 0; first < places.length; first += unsure.count()) {
      unsure.clear();
      while (first + unsure.count() < places.length && unsure.sizeBytes() < SCAN_BYTES) {
        unsure.add(events, places[first + unsure.count()]);
      }
      plan.scan(rules, unsure, form, people.clear());
      for (int event = 0; event < unsure.count(); event++) {
        if (isOfTypes(plan.type(event)) || anyWanted(plan.named(event))) {
          picked.set(places[first + event]);
        }
      }
      for (Finding finding : plan.findings()) {
        picked.set(places[first + finding.event()]);
      }
    }
  }
}
