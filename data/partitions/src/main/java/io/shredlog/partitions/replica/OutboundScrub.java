package io.shredlog.partitions.replica;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.BatchScrubber;
import io.shredlog.partitions.PartitionHistory.Scrubs;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.raft.Entry;
import io.shredlog.sealing.StreamRules;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scrubs plaintext on its way to another replica. This disk may be an old image that still holds
 * people who have been reported erased, and they must not spread from it to a clean one. It goes no
 * further than the stream's scrubs are recorded to have gone, since an amendment could spare what
 * it removed, and the other replicas would then have that.
 */
final class OutboundScrub {
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final long UNKNOWN = -1;

  private final NodeContext node;
  private final Metadata metadata;
  private final Keys keys;
  private @Nullable CompletableFuture<?> confirmation;
  private CompletableFuture<?> asking = Futures.done();

  // The keepers' word, for as long as the controller has not given its own.
  private volatile long erasedThrough = UNKNOWN;

  OutboundScrub(NodeContext node, Keys keys) {
    this.node = node;
    this.metadata = node.metadata();
    this.keys = keys;
  }

  void start() {
    node.env().threads().sharedLoop().every(ASK_EVERY, this::askKeepers);
  }

  private void askKeepers() {
    if (asking.isDone() && metadata.image().sizeOf(PlaintextCopy.TABLE) > 0 && !isConfirmed()) {
      asking = keys.tables().ledger().erasedThrough().thenAccept(at -> erasedThrough = at);
    }
  }

  /**
   * The entries as a peer may have them, or none while the node can't tell who is erased. See
   * {@link io.shredlog.partitions.LargeEvents} for the limit.
   */
  List<Entry> scrub(LocalPartition partition, List<Entry> entries, int largestEventBytes) {
    List<AttachedPolicy> attached = partition.state().versionsOf(1);
    if (attached.isEmpty() || entries.stream().noneMatch(OutboundScrub::isPlaintext)) {
      return entries;
    }
    try {
      boolean confirmed = isConfirmed();
      long reported = confirmed ? 0 : erasedThrough;
      Scrubs scrubs = partition.history().scrubs(attached.getLast().version());
      List<AttachedPolicy> versions =
          Stream.concat(attached.stream(), Stream.ofNullable(scrubs.next())).toList();
      StreamRules rules = partition.rules(versions.getLast());
      var scrubber =
          new BatchScrubber(keys, largestEventBytes).through(scrubs.throughGiven(reported));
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
                                      partition,
                                      versions,
                                      keys,
                                      EventsEntry.in(entry).batch(),
                                      largestEventBytes)))
                          : entry)
              .toList();
      boolean doubtful =
          scrubber.metUnknownSchema() || (reported == UNKNOWN && scrubber.sparedAnyone());
      return confirmed || !doubtful ? scrubbed : List.of();
    } catch (Refusal _) {
      return List.of();
    }
  }

  /**
   * Whether this process has had the controller's metadata. An old image may not know how far
   * scrubs have gone, and may lack the schema of an event from which someone has been erased. From
   * then on nobody more is reported erased until this disk has been scrubbed of them.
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
