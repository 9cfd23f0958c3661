package io.shredlog.partitions;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One client connection's appends. Call it from one thread, in request order. It needs no close.
 */
public interface Appender {
  /**
   * The bit that is set in the id of a producer that may give a failed batch's sequence to other
   * events. Its repeats are told by their content too.
   */
  long REUSES_SEQUENCES = 1L << 62;

  /**
   * How far in the future a timestamp may be, where retention goes by it. It is Kafka's default.
   */
  Duration FURTHEST_AHEAD = Duration.ofHours(1);

  /** The largest batch accepted, as received. */
  int MAX_BATCH_BYTES = 16 << 20;

  /**
   * Appends one request. It is checked whole first: if any batch is invalid, none is written.
   * Requests are prepared in parallel and enter each log in call order, so don't wait for one
   * before giving the next; bound the bytes in flight instead.
   *
   * @param renumbers the client takes {@link Outcome#OUT_OF_ORDER} for a sign that it must number
   *     its batches afresh, and does so only once none before them is in doubt
   * @return one result for each batch, in order, once a majority has synced it. It never fails.
   */
  CompletableFuture<List<Result>> append(List<Batch> request, boolean renumbers);

  /** The same, for a client that doesn't renumber. */
  default CompletableFuture<List<Result>> append(List<Batch> request) {
    return append(request, false);
  }

  /**
   * Adds events that keep their own offsets, for an import or a restore, in order with this
   * appender's other calls. What the log already covers is not written again.
   *
   * @return {@link Outcome#OUT_OF_ORDER} if the log does not end at {@code fromOffset}, or if a
   *     producer has ever appended to it. After a failure, some first batches may have been
   *     written.
   */
  default CompletableFuture<Result> load(Load load) {
    return load(load, () -> true);
  }

  /**
   * The same, for a load that may cease to be wanted while it is prepared.
   *
   * @param wanted is asked on the replica's loop, just before each batch enters the log
   */
  CompletableFuture<Result> load(Load load, BooleanSupplier wanted);

  /**
   * Events for the offsets from one up to another, with any gaps.
   *
   * @param streamId a later stream of the same name is not loaded
   * @param batches Kafka v2 batches in heap buffers, one in each, which the caller gives up
   * @param stored whether they are in the partition's stored form already, and not to be sealed
   * @param opens whether a log that ends at 0 may take them, and start at their offset. Only the
   *     first load of a run may, since the log can be lost between any two.
   */
  record Load(
      String streamId,
      PartitionId partition,
      long fromOffset,
      List<ByteBuffer> batches,
      long endOffset,
      boolean stored,
      boolean opens) {
    /** One that needs no earlier load. */
    public Load(
        String streamId,
        PartitionId partition,
        long fromOffset,
        List<ByteBuffer> batches,
        long endOffset,
        boolean stored) {
      this(streamId, partition, fromOffset, batches, endOffset, stored, true);
    }
  }

  /**
   * One Kafka v2 record batch in a heap buffer, which the caller gives up.
   *
   * @param refusal why the caller won't have it written. It still takes its turn, since what its
   *     producer may be told of it, and of later batches, depends on the earlier ones.
   * @param transactionalId present if it is part of a transaction. Its bytes don't say so.
   * @param unanswered present if its producer hears of no refusal
   */
  record Batch(
      PartitionId partition,
      ByteBuffer bytes,
      @Nullable Result refusal,
      @Nullable String transactionalId,
      @Nullable Unanswered unanswered) {
    public Batch(
        PartitionId partition,
        ByteBuffer bytes,
        @Nullable Result refusal,
        @Nullable String transactionalId) {
      this(partition, bytes, refusal, transactionalId, null);
    }

    public Batch(PartitionId partition, ByteBuffer bytes, @Nullable Result refusal) {
      this(partition, bytes, refusal, null);
    }

    public Batch(PartitionId partition, ByteBuffer bytes) {
      this(partition, bytes, null);
    }
  }

  /**
   * With {@link Outcome#OK}, the batch's first offset; otherwise both offsets are -1.
   *
   * @param appendMillis the time that its events are stored with, if the node gave them one and
   *     still has them; otherwise -1
   * @param cause null with {@link Outcome#OK}
   */
  record Result(
      Outcome outcome,
      long baseOffset,
      long logStartOffset,
      @Nullable String message,
      List<RecordError> recordErrors,
      long appendMillis,
      @Nullable RefusalCause cause) {

    public Result(
        Outcome outcome,
        long baseOffset,
        long logStartOffset,
        @Nullable String message,
        List<RecordError> recordErrors) {
      this(
          outcome,
          baseOffset,
          logStartOffset,
          message,
          recordErrors,
          -1,
          outcome == Outcome.OK ? null : RefusalCause.of(outcome));
    }

    public Result appendedAt(long millis) {
      return new Result(outcome, baseOffset, logStartOffset, message, recordErrors, millis, cause);
    }

    /** The same refusal, counted under that cause. */
    public Result because(RefusalCause why) {
      return new Result(outcome, baseOffset, logStartOffset, message, recordErrors, -1, why);
    }

    public static final Result NOT_LEADER =
        failed(Outcome.NOT_LEADER, "This node does not lead the partition.");

    public static final Result REUSED =
        failed(
            Outcome.TRY_AGAIN,
            "The producer has written other events with this sequence, and must repeat them first.");

    /** Nothing is wrong with the partition, so the producer has no reason to wait. */
    public static final Result SEND_AGAIN =
        failed(
            Outcome.TRY_AGAIN,
            "The batch may be left over from an aborted transaction. Send it again.");

    /** A batch that was not acknowledged. */
    public static Result failed(Outcome outcome, String message) {
      return new Result(outcome, -1, -1, message, List.of());
    }
  }

  /** Why the record at an index of its batch was refused. The message holds no values. */
  record RecordError(int index, String message) {}
}
