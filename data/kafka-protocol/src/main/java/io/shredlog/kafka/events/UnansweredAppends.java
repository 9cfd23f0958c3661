package io.shredlog.kafka.events;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Unanswered;
import io.shredlog.records.BatchHeader;
import java.nio.ByteBuffer;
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

  /** A partition's line, and how many of its batches have yet to be stored, held or dropped. */
  private record Unsettled(Unanswered.Line line, int batches) {}

  private final Map<PartitionId, Unsettled> unsettled = new ConcurrentHashMap<>();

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
    var checks = new BatchChecks(node);
    if (!isUnnumbered(batch.bytes())) {
      return appender
          .append(List.of(checks.oneTryOf(batch, null)))
          .thenApply(results -> drops.settle(id.stream(), results.getFirst()));
    }
    Unanswered.Line line = join(id);
    Appender.Batch checked =
        checks.oneTryOf(batch, new Unanswered(line, true, why -> drops.report(id.stream(), why)));
    Result refusal = checked.refusal();
    if (held.waitFor(id) || (refusal != null && refusal.outcome() == Outcome.TRY_AGAIN)) {
      line.stop();
    }
    return line.isStopped()
        ? inTurn(id, Futures.done(), _ -> held.add(batch, drops))
        : inTurn(
            id,
            appender.append(List.of(checked)),
            results ->
                results.getFirst().outcome() == Outcome.TRY_AGAIN
                    ? held.add(batch, drops)
                    : CompletableFuture.completedFuture(
                        drops.settle(id.stream(), results.getFirst())));
  }

  /** A numbered batch must go whole and in its turn, so it isn't held. Stock clients send none. */
  private static boolean isUnnumbered(ByteBuffer batch) {
    return batch.remaining() >= BatchHeader.SIZE && BatchHeader.producerId(batch) < 0;
  }

  private Unanswered.Line join(PartitionId id) {
    return unsettled.merge(
            id,
            new Unsettled(new Unanswered.Line(), 1),
            (old, _) -> new Unsettled(old.line, old.batches + 1))
        .line;
  }

  /** Batches are held in the order in which they came, however their refusals arrive. */
  private <T> CompletableFuture<Boolean> inTurn(
      PartitionId id, CompletableFuture<T> ready, Function<T, CompletableFuture<Boolean>> step) {
    CompletableFuture<CompletableFuture<Boolean>> taken =
        ready
            .thenCombine(settled, (result, _) -> step.apply(result))
            .whenComplete(
                (_, _) ->
                    unsettled.computeIfPresent(
                        id,
                        (_, old) ->
                            old.batches == 1 ? null : new Unsettled(old.line, old.batches - 1)));
    settled = taken.handle((_, _) -> true);
    return taken.thenCompose(done -> done);
  }
}
