package io.shredlog.kafka.events;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.protocol.Errors;

/**
 * One connection's appends with {@code acks=0}. Nothing is sent again, so each batch goes alone,
 * and what a client would have repeated is left to {@link WaitingAppends}.
 */
final class UnansweredAppends {
  private final NodeContext node;
  private final Appender appender;
  private final WaitingAppends held;

  /** For each partition, the last batch that went straight to its log, until that is settled. */
  private final Map<PartitionId, Object> latest = new ConcurrentHashMap<>();

  /** Completes once every earlier batch is stored, held or dropped. */
  private CompletableFuture<?> settled = Futures.done();

  UnansweredAppends(NodeContext node, Appender appender, WaitingAppends held) {
    this.node = node;
    this.appender = appender;
    this.held = held;
  }

  /**
   * The client's next append may be lost in a closed connection. That is worth it only to send the
   * client to another node.
   */
  static boolean needsMetadata(short error) {
    return Errors.forCode(error).exception() instanceof InvalidMetadataException;
  }

  DroppedAppends dropsOf(Request<?> request) {
    return new DroppedAppends(node, request.consumer(), request.clientAddress());
  }

  /** Completes once the connection may be read on, with whether the client needs new metadata. */
  CompletableFuture<Boolean> append(List<Appender.Batch> batches, DroppedAppends drops) {
    return Futures.all(batches.stream().map(batch -> append(batch, drops)).toList())
        .thenApply(all -> all.contains(true));
  }

  private CompletableFuture<Boolean> append(Appender.Batch batch, DroppedAppends drops) {
    PartitionId id = batch.partition();
    Appender.Batch checked = new BatchChecks(node).oneTryOf(id, batch.bytes());
    Result refusal = checked.refusal();
    if (WaitingAppends.isUnnumbered(batch.bytes())
        && (held.waitFor(id) || (refusal != null && WaitingAppends.isCurable(refusal)))) {
      return inTurn(Futures.done(), _ -> held.add(batch, drops));
    }
    var token = new Object();
    latest.put(id, token);
    var given = new Appender.Batch(id, checked.bytes(), refusal, batch.transactionalId());
    return inTurn(
        appender.append(List.of(given)),
        results -> settle(batch, results.getFirst(), !latest.remove(id, token), drops));
  }

  /** Batches are held in the order in which they came, however their refusals arrive. */
  private <T> CompletableFuture<Boolean> inTurn(
      CompletableFuture<T> ready, Function<T, CompletableFuture<Boolean>> step) {
    CompletableFuture<CompletableFuture<Boolean>> taken =
        ready.thenCombine(settled, (result, _) -> step.apply(result));
    settled = taken.handle((_, _) -> true);
    return taken.thenCompose(done -> done);
  }

  private CompletableFuture<Boolean> settle(
      Appender.Batch batch, Result result, boolean overtaken, DroppedAppends drops) {
    if (result.outcome() == Outcome.OK) {
      return CompletableFuture.completedFuture(false);
    }
    // In a table, a record that is stored late would replace those that overtook it.
    if (WaitingAppends.isUnnumbered(batch.bytes())
        && WaitingAppends.isCurable(result)
        && !(overtaken && held.isTable(batch.partition()))) {
      return held.add(batch, drops);
    }
    drops.report(batch.partition().stream(), result);
    return CompletableFuture.completedFuture(needsMetadata(result.outcome().kafkaCode()));
  }
}
