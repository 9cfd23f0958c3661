package io.shredlog.partitions.append;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.ServedEvents;
import io.shredlog.partitions.View;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.UnopenableException;
import java.util.concurrent.CompletableFuture;

/**
 * Reads back the batch that another seems to repeat, for a producer that may have given its
 * sequence to other events. A digest in the log would be quicker, but would outlive an erasure and
 * let a guess at the erased values be tested.
 */
record RepeatCheck(LocalPartition partition, Submission batch, AppendPath path) {
  private static final Result GONE =
      Result.failed(
          Outcome.OUT_OF_ORDER,
          "The events that the producer wrote with this sequence have been deleted, so these can't be compared with them. Make a new producer.");
  private static final Result UNREADABLE =
      Result.failed(Outcome.TIMED_OUT, "The batch may have been written. Try again.");

  /** The acknowledgement of a repeat, or what to answer in its place. */
  CompletableFuture<Result> confirm(Result repeat) {
    if (repeat.outcome() != Outcome.OK) {
      return CompletableFuture.completedFuture(repeat);
    }
    long base = repeat.baseOffset();
    return partition
        .largeEvents()
        .run(path.env.threads().bulk(), limit -> isSame(base, limit))
        .handle((same, error) -> error != null ? unreadable(error) : same ? repeat : Result.REUSED)
        .thenApply(result -> hasExpired(base) && !result.equals(repeat) ? GONE : result);
  }

  private CompletableFuture<Boolean> isSame(long base, int largestEventBytes) {
    return partition
        .hadBeforeCompaction(base, batch.bytes, largestEventBytes)
        .thenCompose(
            had ->
                had
                    ? CompletableFuture.completedFuture(true)
                    : sameFrom(base, base, largestEventBytes));
  }

  private boolean hasExpired(long offset) {
    PartitionState state = partition.state();
    return offset < Math.max(state.startOffset(), state.movedOffset());
  }

  private Result unreadable(Throwable error) {
    Throwable cause = Futures.cause(error);
    if (cause instanceof Refusal
        || cause instanceof BadBatchException
        || cause instanceof UnopenableException) {
      return UNREADABLE;
    }
    throw path.env.halt().now("a repeated batch could not be compared", cause);
  }

  private CompletableFuture<Boolean> sameFrom(long offset, long baseOffset, int largestEventBytes) {
    long end = baseOffset + batch.sequence().count();
    var view = new View(partition.state().oldestGeneration(), true, true);
    var page = new EventPage(largestEventBytes);
    return partition
        .asOf(LogCut.at(end))
        .readInto(page, view, offset, end, batch.bytes.remaining())
        .thenApplyAsync(
            _ ->
                page.events().count() == Math.min(page.endOffset(), end) - offset
                    && same(page.events(), baseOffset, largestEventBytes),
            path.env.threads().bulk())
        .thenCompose(
            same ->
                same && page.endOffset() < end
                    ? sameFrom(page.endOffset(), baseOffset, largestEventBytes)
                    : CompletableFuture.completedFuture(same));
  }

  // Timestamps are left out, since kafkajs draws them anew for each try.
  private boolean same(EventBatch written, long baseOffset, int largestEventBytes) {
    var sent = new EventBatch();
    long first = 0;
    ServedEvents served = ServedEvents.of(partition, path.keys);
    for (int event = 0; event < written.count(); event++) {
      long number = written.offset(event) - baseOffset;
      if (number >= first + sent.count()) {
        first = number;
        sent.clear().readWindow(batch.bytes, first, Long.MAX_VALUE, largestEventBytes);
      }
      if (!served.same(written, event, sent, (int) (number - first))) {
        return false;
      }
    }
    return true;
  }
}
