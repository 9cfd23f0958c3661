package io.shredlog.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client connection's appends. Call it from one thread, in request order. It needs no close.
 */
public interface Appender {
  /** The largest batch accepted, as received. */
  int MAX_BATCH_BYTES = 16 << 20;

  /**
   * Appends one request. It is checked whole first: if any batch is invalid, none is written.
   * Requests are prepared in parallel and enter each log in call order, so don't wait for one
   * before giving the next; bound the bytes in flight instead.
   *
   * @return one result for each batch, in order, once a majority has synced it. It never fails.
   */
  CompletableFuture<List<Result>> append(List<Batch> request);

  /** One Kafka v2 record batch in a heap buffer, which the caller gives up. */
  record Batch(PartitionId partition, ByteBuffer bytes) {}

  /** With {@link Outcome#OK}, the batch's first offset; otherwise both offsets are -1. */
  record Result(
      Outcome outcome,
      long baseOffset,
      long logStartOffset,
      @Nullable String message,
      List<RecordError> recordErrors) {

    /** A batch that was not acknowledged. */
    public static Result failed(Outcome outcome, String message) {
      return new Result(outcome, -1, -1, message, List.of());
    }
  }

  /** Why the record at an index of its batch was refused. The message holds no values. */
  record RecordError(int index, String message) {}
}
