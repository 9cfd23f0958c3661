package io.shredlog.partitions.pages;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.blanks.ErasedBranches;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives sealed events their entity types. Release 0.1.0 stored every record with no value as {@code
 * no_value}, even if a header names its type, so those are typed again. That needs no key. Release
 * 0.2.0 stored some with a placeholder of another type: see {@link ErasedBranches}.
 */
final class StoredTypes {
  private final SealPlan plan = new SealPlan();
  private final EventBatch single = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private @Nullable StreamRules rules;
  private boolean typesNoValue;

  /** Whether an earlier release can have made either mistake under a policy. */
  static boolean mayErr(Policy policy) {
    return policy.typesRecordsWithNoValue() || policy.compiled().typedBySchema();
  }

  /** The rules are null unless it {@linkplain #mayErr can have}. */
  void use(@Nullable StreamRules rules) {
    this.rules = rules;
    typesNoValue = rules != null && rules.policy().typesRecordsWithNoValue();
  }

  /** See {@link ErasedBranches#mend}. */
  boolean mendBranches(EventBatch opened, IntFunction<String> stored, EventBatch out) {
    return rules != null
        && rules.policy().compiled().typedBySchema()
        && ErasedBranches.mend(rules, opened, stored, out);
  }

  /** Whether an event that is stored with a type may be of a wanted one. */
  boolean mayBeAmong(List<String> wanted, String stored) {
    return wanted.contains(stored) || (typesNoValue && stored.equals(Policy.NO_VALUE));
  }

  /** The event may be sealed still, or opened. */
  String of(String stored, EventBatch events, int event) {
    if (rules == null || !typesNoValue || !stored.equals(Policy.NO_VALUE)) {
      return stored;
    }
    single.clear().add(events, event);
    plan.scan(rules, single, Form.MASKED, people.clear());
    return plan.type(0);
  }
}
