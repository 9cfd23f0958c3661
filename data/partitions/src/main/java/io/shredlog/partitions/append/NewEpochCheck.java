package io.shredlog.partitions.append;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.ServedEvents;
import io.shredlog.partitions.View;
import io.shredlog.partitions.append.ProducerTrails.Producer;
import io.shredlog.partitions.append.Renumberings.Doubt;
import io.shredlog.partitions.producers.LastBatches;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Origin.Stretch;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.UnopenableException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Looks for the first event of a producer's new epoch among its last batches. After any failure,
 * librdkafka sends all that is unanswered again under new numbers, and cut into batches afresh.
 *
 * <p>Equal events that are sent on purpose look the same. Acknowledging them could lose them, so
 * they are refused. Once the client is known to have had that answer, the stored event causes no
 * other, or a program that sends the same again would never get on.
 */
record NewEpochCheck(
    LocalPartition partition,
    Submission batch,
    AppendPath path,
    long connection,
    LastBatches earlier) {
  private static final Result UNREADABLE =
      Result.failed(Outcome.TRY_AGAIN, "The producer's last batches can't be read. Try again.");

  /** What to answer in place of writing the batch, if anything. It never fails. */
  CompletableFuture<Optional<Result>> refusal() {
    long from = firstInDoubt();
    return partition
        .commands()
        .settle()
        .thenCompose(
            _ -> partition.largeEvents().run(path.env.threads().bulk(), limit -> find(from, limit)))
        .handle(
            (found, error) ->
                error != null
                    ? unreadable(from, Futures.cause(error))
                    : found.stream().mapToObj(this::refuse).findAny());
  }

  /**
   * A client that gives up waiting for an answer closes its connection, so one that goes on there
   * has had it. On another, only the producer's own timestamp can show that an event is done with.
   */
  private long firstInDoubt() {
    Doubt last = path.renumberings.doubtOf(Producer.of(batch));
    if (last == null) {
      return 0;
    }
    if (last.connection() == connection && last.epoch() != batch.sequence().epoch()) {
      return last.endOffset();
    }
    return last.fromOffset() + (last.madeAt() == BatchHeader.baseTimestamp(batch.bytes) ? 0 : 1);
  }

  /** Events that are damaged for good can't be told from these. */
  private Optional<Result> unreadable(long from, Throwable cause) {
    if (cause instanceof Refusal) {
      return Optional.of(UNREADABLE);
    } else if (cause instanceof BadBatchException || cause instanceof UnopenableException) {
      return earlier.stretches().stream()
          .filter(one -> one.endOffset() > from)
          .findFirst()
          .map(one -> refuse(Math.max(from, one.fromOffset())));
    }
    throw path.env.halt().now("a renumbered batch could not be compared", cause);
  }

  private Result refuse(long offset) {
    long left = batch.sequence().count();
    long end = offset;
    for (Stretch one : earlier.stretches()) {
      if (left > 0 && one.endOffset() > offset) {
        long from = Math.max(offset, one.fromOffset());
        end = Math.min(one.endOffset(), from + left);
        left -= end - from;
      }
    }
    var doubt =
        new Doubt(
            connection,
            batch.sequence().epoch(),
            BatchHeader.baseTimestamp(batch.bytes),
            offset,
            end);
    // The refusal may yet give way to an answer that has the client try again.
    batch.result.thenAccept(
        answer -> {
          if (answer.outcome() == Outcome.PERHAPS_STORED) {
            path.renumberings.refused(Producer.of(batch), doubt);
          }
        });
    return Result.failed(
        Outcome.PERHAPS_STORED,
        "The producer has renumbered its batches, and this one's first event may already be stored at offset %d."
            .formatted(offset));
  }

  /** Timestamps need no keys and nearly always differ, but append times have replaced them. */
  private CompletableFuture<OptionalLong> find(long from, int largestEventBytes) {
    var sent = new EventBatch();
    sent.readWindow(batch.bytes, 0, 1, largestEventBytes);
    var page = new EventPage(largestEventBytes);
    boolean untimed = BatchHeader.hasAppendTime(batch.bytes);
    IntPredicate sameTime = event -> untimed || page.events().timestamp(event) == sent.timestamp(0);
    ServedEvents served = ServedEvents.of(partition, path.keys);
    IntPredicate same = sameTime.and(event -> served.same(page.events(), event, sent, 0));
    return first(from, page, false, sameTime)
        .thenCompose(
            found ->
                found.isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : first(found.getAsLong(), page, true, same));
  }

  /**
   * The first of the earlier events, from an offset on, that passes a test, or is deleted and may
   * have.
   */
  private CompletableFuture<OptionalLong> first(
      long offset, EventPage page, boolean opened, IntPredicate test) {
    PartitionState state = partition.state();
    boolean oldEnough =
        BatchHeader.hasAppendTime(batch.bytes)
            || BatchHeader.baseTimestamp(batch.bytes) <= earlier.latestTimestamp();
    long from = oldEnough ? offset : Math.max(offset, state.movedOffset());
    Stretch next =
        earlier.stretches().stream().filter(one -> one.endOffset() > from).findFirst().orElse(null);
    if (next == null) {
      return CompletableFuture.completedFuture(OptionalLong.empty());
    }
    long start = Math.max(from, next.fromOffset());
    if (start < state.movedOffset()) {
      return CompletableFuture.completedFuture(OptionalLong.of(start));
    }
    var view = new View(state.oldestGeneration(), opened, opened);
    return partition
        .readInto(page, view, start, next.endOffset(), Appender.MAX_BATCH_BYTES)
        .thenComposeAsync(
            _ -> {
              OptionalLong found =
                  IntStream.range(0, page.events().count())
                      .filter(test)
                      .mapToLong(page.events()::offset)
                      .findFirst();
              return found.isPresent()
                  ? CompletableFuture.completedFuture(found)
                  : first(page.endOffset(), page, opened, test);
            },
            path.env.threads().bulk());
  }
}
