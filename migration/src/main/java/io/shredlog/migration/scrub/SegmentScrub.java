package io.shredlog.migration.scrub;

import io.shredlog.cluster.NodeContext;
import io.shredlog.keys.Keys;
import io.shredlog.log.BatchScrubber;
import io.shredlog.log.Partition;
import io.shredlog.log.StoredBatch;
import io.shredlog.log.quarantine.Quarantines;
import io.shredlog.runtime.Futures;
import io.shredlog.runtime.Refusal;
import io.shredlog.runtime.Workers;
import io.shredlog.sealing.StreamRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Rewrites one plaintext file of a replica's log without the values of erased people. */
final class SegmentScrub {
  /** A file cannot be called clean while nobody knows whose one of its events is. */
  private static final class UnattributedException extends RuntimeException {}

  private final Quarantines quarantines;
  private final Partition partition;
  private final StreamRules rules;
  private final BooleanSupplier yielding;
  private final Keys keys;
  private final Workers bulk;

  SegmentScrub(
      NodeContext node,
      Keys keys,
      Partition partition,
      StreamRules rules,
      BooleanSupplier yielding) {
    this.keys = keys;
    this.bulk = node.env().threads().bulk();
    this.quarantines = new Quarantines(node.metadata(), keys);
    this.partition = partition;
    this.rules = rules;
    this.yielding = yielding;
  }

  /**
   * Gives whether the file is now clean through the ledger position. If it has findings it is not,
   * though all else in it has been scrubbed.
   */
  CompletableFuture<Boolean> run(Partition.Segment segment, long position) {
    return partition
        .largeEvents()
        .run(bulk, limit -> run(segment, position, new BatchScrubber(keys, limit)));
  }

  private CompletableFuture<Boolean> run(
      Partition.Segment segment, long position, BatchScrubber scrubber) {
    return partition
        .rewrite(segment, position, page -> scrub(scrubber, page, true))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof UnattributedException
                    ? partition
                        .rewrite(
                            segment, segment.cleanThrough(), page -> scrub(scrubber, page, false))
                        .thenApply(_ -> false)
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<List<StoredBatch>> scrub(
      BatchScrubber scrubber, List<StoredBatch> page, boolean strict) {
    if (yielding.getAsBoolean()) {
      return CompletableFuture.failedFuture(Refusal.unavailable("The scrub gives way."));
    }
    var result = new ArrayList<StoredBatch>(page.size());

    for (StoredBatch batch : page) {
      result.add(scrubber.scrub(rules, batch));
      if (strict && scrubber.metUnattributed()) {
        return CompletableFuture.failedFuture(new UnattributedException());
      }
    }
    // No scrub reaches an event that names nobody, so something else must hold erasures for it.
    return scrubber.metNobodysEvent()
        ? quarantines.declare(partition.streamId(), rules.quarantineKey()).thenApply(_ -> result)
        : CompletableFuture.completedFuture(result);
  }
}
