package io.shredlog.partitions.replica;

import io.shredlog.cluster.Metadata;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.BatchScrubber;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.raft.Entry;
import io.shredlog.sealing.StreamRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Scrubs plaintext on its way to another replica. This disk may be an old image that still holds
 * people who have been reported erased, and they must not spread from it to a clean one.
 */
final class OutboundScrub {
  private final Metadata metadata;
  private final Keys keys;
  private @Nullable CompletableFuture<?> confirmation;

  OutboundScrub(Metadata metadata, Keys keys) {
    this.metadata = metadata;
    this.keys = keys;
  }

  /** The entries as a peer may have them, or none while the node can't tell who is erased. */
  List<Entry> scrub(Partition partition, List<Entry> entries) {
    AttachedPolicy policy = partition.state().policyOf(1);
    if (policy == null || entries.stream().noneMatch(OutboundScrub::isPlaintext)) {
      return entries;
    }
    try {
      boolean confirmed = isConfirmed();
      StreamRules rules = partition.rules(policy);
      var scrubber = new BatchScrubber(keys, Integer.MAX_VALUE);
      List<Entry> scrubbed =
          entries.stream()
              .map(
                  entry ->
                      isPlaintext(entry)
                          ? Rewriting.withBatch(
                              entry,
                              scrubber.scrub(
                                  rules,
                                  BatchScrubber.afterEarlierScrubs(
                                      partition, keys, EventsEntry.in(entry).batch())))
                          : entry)
              .toList();
      return confirmed || !scrubber.metUnknownSchema() ? scrubbed : List.of();
    } catch (Refusal _) {
      return List.of();
    }
  }

  /**
   * Whether this process has had the controller's metadata. An old image may lack the schema of an
   * event from which someone has been erased. One that the cluster lacks holds erasures up.
   */
  private synchronized boolean isConfirmed() {
    if (confirmation == null || confirmation.isCompletedExceptionally()) {
      confirmation = metadata.latest();
    }
    return confirmation.state() == Future.State.SUCCESS;
  }

  private static boolean isPlaintext(Entry entry) {
    return Rewriting.hasBatch(entry) && !EventsEntry.in(entry).sealed();
  }
}
