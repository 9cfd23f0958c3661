package io.shredlog.policytools.check;

import io.shredlog.env.Refusal;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.KeyRule;
import io.shredlog.sealing.policy.PersonRule;
import java.util.Optional;

/** What the {@linkplain KeyRule rule for keys} makes of a compacted stream's policy. */
public final class TableCheck {
  private TableCheck() {}

  /** Why a compacted stream can't have it, and what to change. */
  public static Optional<String> breach(Policy policy) {
    try {
      policy.requireCompactable();
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.ofNullable(refusal.getMessage());
    }
  }

  /** What an erasure does to a row, under a policy that keeps the rule. */
  public static String effect(Policy policy) {
    if (!KeyRule.sealsKeys(policy.compiled())) {
      return "Record keys are clear, so an erased person's row stays, and its key can still be read.";
    }
    PersonRule owner = policy.compiled().declared().getFirst().roles().getFirst();
    return "Record keys are sealed, so a row goes only when you erase `%sID`, with the ID at %s. Erasing the person by another id leaves it."
        .formatted(owner.idPrefix(), owner.ids().getFirst());
  }
}
