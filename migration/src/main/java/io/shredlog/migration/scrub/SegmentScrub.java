package io.shredlog.migration.scrub;

import io.shredlog.cluster.NodeContext;
import io.shredlog.keys.Keys;
import io.shredlog.log.Partition;
import io.shredlog.log.StoredBatch;
import io.shredlog.log.quarantine.Quarantines;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Futures;
import io.shredlog.runtime.Refusal;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Plan;
import io.shredlog.sealing.StreamRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Rewrites one plaintext file of a replica's log without the values of erased people. */
final class SegmentScrub {
  /** A file cannot be called clean while nobody knows whose one of its events is. */
  private static final class UnattributedException extends RuntimeException {}

  private final Keys keys;
  private final Quarantines quarantines;
  private final Partition partition;
  private final StreamRules rules;
  private final BooleanSupplier yielding;
  private final EventBatch events = new EventBatch();
  private final EventBatch scrubbed = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Plan plan = new Plan();
  private final BatchWriter writer = new BatchWriter(Compression.ZSTD_TEXT);

  SegmentScrub(
      NodeContext node,
      Keys keys,
      Partition partition,
      StreamRules rules,
      BooleanSupplier yielding) {
    this.keys = keys;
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
        .rewrite(segment, position, page -> scrub(page, true))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof UnattributedException
                    ? partition
                        .rewrite(segment, segment.cleanThrough(), page -> scrub(page, false))
                        .thenApply(_ -> false)
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<List<StoredBatch>> scrub(List<StoredBatch> page, boolean strict) {
    if (yielding.getAsBoolean()) {
      return CompletableFuture.failedFuture(Refusal.unavailable("The scrub gives way."));
    }
    var result = new ArrayList<StoredBatch>(page.size());
    boolean namesNobody = false;
    for (StoredBatch batch : page) {
      plan.scan(
          rules, events.clear().read(batch.bytes().duplicate()), batch.form(), people.clear());
      if (strict && !plan.sealable()) {
        return CompletableFuture.failedFuture(new UnattributedException());
      }
      var lookUp = keys.resolve(people, Keys.Need.ERASED_OR_NOT, Keys.Urgency.BULK);
      if (lookUp.isCompletedExceptionally()) {
        return CompletableFuture.failedFuture(lookUp.exceptionNow());
      }
      boolean changed =
          people.count(KeyBatch.Outcome.ERASED) > 0 && plan.scrub(scrubbed.clear()) > 0;
      result.add(changed ? replacementFor(batch) : batch);
      namesNobody |= plan.usesQuarantineKey();
    }
    // No scrub reaches an event that names nobody, so something else must hold erasures for it.
    return namesNobody
        ? quarantines.declare(partition.streamId(), rules.quarantineKey()).thenApply(_ -> result)
        : CompletableFuture.completedFuture(result);
  }

  private StoredBatch replacementFor(StoredBatch batch) {
    ByteBuffer old = batch.bytes();
    writer
        .clear()
        .producer(
            BatchHeader.producerId(old),
            BatchHeader.producerEpoch(old),
            BatchHeader.baseSequence(old))
        .addAll(scrubbed)
        .coverThrough(batch.endOffset() - 1);
    ByteBuffer bytes = ByteBuffer.wrap(writer.toArray());
    BatchHeader.setLeaderEpoch(bytes, BatchHeader.leaderEpoch(old));
    return new StoredBatch(bytes, Form.MASKED);
  }
}
