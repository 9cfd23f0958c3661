package io.shredlog.policytools.check;

import io.shredlog.policytools.check.CheckReport.MisreadKeys;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.PersonRule;
import java.util.Optional;

/**
 * Tests a policy's word on whether record keys are in a schema registry's framing. One key can't
 * tell: a binary one that starts with a zero may look just like it.
 */
final class KeyCheck {
  private KeyCheck() {}

  static Optional<MisreadKeys> of(Entity entity, CompiledPolicy policy, FieldSummary keys) {
    long framed = keys.count(Trait.FRAMED);
    for (PersonRule role : entity.roles()) {
      if (role.ids().stream().noneMatch(id -> id.area() == FieldPath.Area.KEY)) {
        continue;
      }
      boolean decodes = policy.typedBySchema() && role.as() == null;
      if (decodes && keys.count(Trait.BINARY) > 0) {
        return Optional.of(
            new MisreadKeys(
                "In %s, some keys are binary and not in a schema's framing. One that starts with a zero would be taken for a framed one, and name someone else. Give the id `as: bytes`, `int64` or `uuid`."
                    .formatted(entity.name()),
                framed > 0));
      }
      if (!decodes && framed > 0 && framed == keys.scalars()) {
        return Optional.of(
            new MisreadKeys(
                "In %s, every key reads as a schema's, but people would be named by its raw bytes, and no erasure would reach them. List `schema` under `type`, and give the id `as: schema`."
                    .formatted(entity.name()),
                false));
      }
    }
    return Optional.empty();
  }
}
