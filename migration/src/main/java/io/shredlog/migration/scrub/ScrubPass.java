package io.shredlog.migration.scrub;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.keys.Keys;
import io.shredlog.log.Partition;
import io.shredlog.log.PartitionState;
import io.shredlog.log.StoredBatch;
import io.shredlog.log.quarantine.Quarantines;
import io.shredlog.migration.flow.Repeat;
import io.shredlog.migration.history.History;
import io.shredlog.migration.retire.LocalCopy;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.Futures;
import io.shredlog.runtime.Refusal;
import io.shredlog.runtime.Workers;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Plan;
import io.shredlog.sealing.StreamRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One pass over this disk's plaintext of a stream, a segment at a time. It removes the values of
 * everyone erased up to a ledger position, and then says so in the disk's row of the copies.
 */
final class ScrubPass {
  /** A segment cannot be called clean while nobody knows whose one of its events is. */
  private static final class UnattributedException extends RuntimeException {}

  private final LocalCopy copy;
  private final Keys keys;
  private final long position;
  private final int policyVersion;
  private final BooleanSupplier yielding;
  private final Workers bulk;
  private final EventBatch events = new EventBatch();
  private final EventBatch scrubbed = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Plan plan = new Plan();
  private final BatchWriter writer = new BatchWriter(Compression.ZSTD_TEXT);
  private final Quarantines quarantines;
  private boolean attributed = true;

  ScrubPass(LocalCopy copy, Keys keys, long position, int policyVersion, BooleanSupplier yielding) {
    this.copy = copy;
    this.keys = keys;
    this.quarantines = new Quarantines(copy.node().metadata(), keys);
    this.position = position;
    this.policyVersion = policyVersion;
    this.yielding = yielding;
    this.bulk = copy.node().env().threads().bulk();
  }

  /** Gives false if findings keep the disk from being clean. What they do not touch is scrubbed. */
  CompletableFuture<Boolean> run() {
    return Repeat.forEach(bulk, copy.replicas(), this::scrub)
        .thenComposeAsync(_ -> attributed ? report() : Futures.done(), bulk)
        .thenApply(_ -> attributed);
  }

  private CompletableFuture<Void> scrub(History replica) {
    Partition partition = replica.partition();
    PartitionState state = partition.state();
    PartitionState.AttachedPolicy policy = state.policy();
    if (state.generation() == 0 || policy == null || policy.version() < policyVersion) {
      throw behind();
    }
    long marker = state.marker(1);
    List<Partition.Segment> segments = partition.segmentsBelow(marker);
    // A replica may know the marker from a snapshot while its plaintext is still on the way.
    long reached = segments.isEmpty() ? state.startOffset() : segments.getLast().endOffset();
    if (reached < marker) {
      throw behind();
    }
    StreamRules rules = partition.rules(policy);
    return Repeat.forEach(
        bulk,
        segments.stream().filter(segment -> segment.cleanThrough() < position).toList(),
        segment -> scrub(partition, segment, rules));
  }

  private CompletableFuture<Void> scrub(
      Partition partition, Partition.Segment segment, StreamRules rules) {
    return partition
        .rewrite(segment, position, page -> scrub(page, rules, true))
        .exceptionallyCompose(
            error -> {
              if (!(Futures.cause(error) instanceof UnattributedException)) {
                return CompletableFuture.failedFuture(error);
              }
              attributed = false;
              return partition.rewrite(
                  segment, segment.cleanThrough(), page -> scrub(page, rules, false));
            });
  }

  private CompletableFuture<List<StoredBatch>> scrub(
      List<StoredBatch> page, StreamRules rules, boolean strict) {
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
        ? quarantines.declare(copy.stream().id(), rules.quarantineKey()).thenApply(_ -> result)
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

  private CompletableFuture<Void> report() {
    if (!copy.coversDisk()) {
      throw behind();
    }
    return copy.node()
        .metadata()
        .update(
            tx -> {
              PlaintextCopy row = copy.row(tx);
              if (!copy.coversPlacements(tx)) {
                throw behind();
              }
              if (row != null && row.cleanThrough() < position) {
                tx.put(PlaintextCopy.TABLE, row.id(), row.cleanedThrough(position));
              }
            });
  }

  private static Refusal behind() {
    return Refusal.unavailable("A replica on this disk is still catching up.");
  }
}
