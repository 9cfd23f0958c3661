package io.shredlog.log.replica;

import io.shredlog.keys.Keys;
import io.shredlog.log.PartitionState.AttachedPolicy;
import io.shredlog.sealing.PersonHasher;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Parses each attached policy once for all the partitions of its stream. Thread-safe. */
final class Rulebook {
  private static final int LIMIT = 4096;

  private record Key(String streamId, AttachedPolicy policy) {}

  private final Keys keys;
  private final Map<Key, StreamRules> parsed = new ConcurrentHashMap<>();

  Rulebook(Keys keys) {
    this.keys = keys;
  }

  /** Refuses as unavailable until the node has heard from the keepers. */
  StreamRules rules(String streamId, AttachedPolicy policy) {
    if (parsed.size() > LIMIT) {
      parsed.clear();
    }
    return parsed.computeIfAbsent(
        new Key(streamId, policy),
        _ -> {
          PersonHasher hasher = keys.hasher();
          return new StreamRules(
              Policy.parse(policy.text()),
              hasher,
              hasher.quarantine(streamId, policy.generation()));
        });
  }
}
