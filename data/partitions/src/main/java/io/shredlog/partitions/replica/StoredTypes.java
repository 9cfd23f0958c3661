package io.shredlog.partitions.replica;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives sealed events their entity types. Release 0.1.0 stored every record with no value as {@code
 * no_value}, even if a header names its type, so those are typed again. That needs no key.
 */
final class StoredTypes {
  private final SealPlan plan = new SealPlan();
  private final EventBatch single = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private @Nullable StreamRules rules;

  /** The rules are null if they give no type to a record with no value. */
  void use(@Nullable StreamRules rules) {
    this.rules = rules;
  }

  /** Whether an event that is stored with a type may be of a wanted one. */
  boolean mayBeAmong(List<String> wanted, String stored) {
    return wanted.contains(stored) || (rules != null && stored.equals(Policy.NO_VALUE));
  }

  /** The event may be sealed still, or opened. */
  String of(String stored, EventBatch events, int event) {
    if (rules == null || !stored.equals(Policy.NO_VALUE)) {
      return stored;
    }
    single.clear().add(events, event);
    plan.scan(rules, single, Form.MASKED, people.clear());
    return plan.type(0);
  }
}
