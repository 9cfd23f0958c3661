package io.shredlog.migration.model;

import io.shredlog.keys.Keys;
import io.shredlog.log.PartitionState.AttachedPolicy;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;

/** Makes the rules by which a stream's events are attributed. */
public final class Rules {
  private Rules() {}

  public static StreamRules of(Keys keys, String streamId, AttachedPolicy policy) {
    return new StreamRules(
        Policy.parse(policy.text()),
        keys.hasher(),
        keys.hasher().quarantine(streamId, policy.generation()));
  }
}
