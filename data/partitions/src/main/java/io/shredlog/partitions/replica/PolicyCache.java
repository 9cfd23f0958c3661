package io.shredlog.partitions.replica;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.policy.Amendment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Parses each policy once for all the partitions of its stream. Thread-safe. */
public final class PolicyCache {
  private static final Duration KEPT_UNUSED = Duration.ofMinutes(1);

  private final Keys keys;
  private final Metadata metadata;
  private final AgreedTime time;
  private final MissingSchemas schemas;
  private final Quarantines quarantines;
  private final StreamRules.ErasureEntries erasureEntries;

  // By the texts of the policies that came before, and then its own.
  private final RecentlyUsed<List<String>, Policy> parsed = new RecentlyUsed<>();
  private final RecentlyUsed<List<String>, Amendment.Effect> effects = new RecentlyUsed<>();

  PolicyCache(NodeContext node, Keys keys) {
    schemas = new MissingSchemas(node);
    this.keys = keys;
    metadata = node.metadata();
    time = node.time();
    erasureEntries = keys.erasureEntries();
    quarantines = new Quarantines(node, keys);
    node.env()
        .threads()
        .controlLoop()
        .every(
            KEPT_UNUSED,
            () -> {
              parsed.sweep();
              effects.sweep();
            });
  }

  /** Don't keep the result: the quarantine key moves on when it is destroyed. */
  StreamRules rules(String streamId, List<String> earlier, String policy) {
    return rules(streamId, earlier, policy, false);
  }

  /** The cluster's own stream is the erasure topic. */
  StreamRules rules(String streamId, List<String> earlier, String policy, boolean own) {
    var lineage = new ArrayList<>(earlier);
    lineage.add(policy);

    Policy found = parsed.get(lineage, PolicyCache::parse);
    return new StreamRules(
            found,
            own ? keys.hasher().ofDays() : keys.hasher(),
            quarantines.currentKey(streamId),
            erasureEntries,
            schemas.of(streamId),
            StreamRules.Assigned.NONE,
            metadata.releaseInUse(),
            found.anonymous().isEmpty() ? 0 : today(found))
        .requirePurposesStarted();
  }

  /**
   * Clocks that were ahead may have expired today already. Its events then go with a later day's.
   */
  private long today(Policy policy) {
    return LongStream.iterate(AnonymousKey.dayOf(time.bestGuess()), day -> day + 1)
        .filter(
            day ->
                policy.anonymous().values().stream()
                    .map(life -> new AnonymousKey(day, life.inSeconds()).id())
                    .allMatch(id -> keys.erasedAt(id.hi(), id.lo()) == 0))
        .findFirst()
        .orElseThrow();
  }

  /** Without what the policies before it add. */
  public Policy parsed(AttachedPolicy policy) {
    return parsed.get(List.of(policy.text()), PolicyCache::parse);
  }

  private static Policy parse(List<String> lineage) {
    List<Policy> earlier = lineage.stream().limit(lineage.size() - 1L).map(Policy::parse).toList();
    return Policy.succeeding(earlier, lineage.getLast());
  }

  /** What an amended policy means for the events that an earlier version has sealed. */
  public Amendment.Effect effect(AttachedPolicy earlier, AttachedPolicy amended) {
    if (earlier.version() == amended.version()) {
      return Amendment.Effect.NONE;
    }

    return effects.get(
        List.of(earlier.text(), amended.text()),
        _ -> Policy.parse(amended.text()).effectOn(Policy.parse(earlier.text())));
  }
}
