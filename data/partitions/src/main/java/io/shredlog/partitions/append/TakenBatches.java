package io.shredlog.partitions.append;

import io.shredlog.env.Clock;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Sequence;
import io.shredlog.records.BatchHeader;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The large batches that this node's logs have lately taken, so that a retry isn't sealed again.
 * Otherwise producers that time out keep a node busy with nothing but their retries.
 *
 * <p>It only saves work: the partition still decides what is a repeat. After a wrong guess the
 * producer is told to try again, and that try is sealed. Thread-safe.
 */
final class TakenBatches {
  private static final int LEAST_BYTES = 8 << 10;
  private static final int MOST = 8192;
  private static final long KEPT_NANOS = Duration.ofMinutes(5).toNanos();

  private record Key(String streamId, int partition, long producer, short epoch, int first) {}

  private final Clock clock;
  private final LinkedHashMap<Key, Long> takenNanos = new LinkedHashMap<>();

  TakenBatches(Clock clock) {
    this.clock = clock;
  }

  /** Notes a batch that has been offered, unless that fails. */
  void note(Submission batch, CompletableFuture<Result> answer) {
    Sequence sequence = batch.sequence();
    Key key = sequence.idempotent() && !sequence.mayBeReused() ? keyOf(batch) : null;
    if (key != null) {
      add(key);
      answer.thenAccept(
          result -> {
            if (result.outcome() != Outcome.OK) {
              remove(key);
            }
          });
    }
  }

  /** Whether the batch needn't be prepared. If so, it is made ready to be offered as a repeat. */
  boolean spares(Submission batch) {
    Key key = keyOf(batch);
    if (key == null || !has(key) || !BatchHeader.isSound(batch.bytes)) {
      return false;
    }
    batch.identify();
    return true;
  }

  private synchronized void add(Key key) {
    takenNanos.putLast(key, clock.nanos());
    if (takenNanos.size() > MOST) {
      takenNanos.pollFirstEntry();
    }
  }

  private synchronized void remove(Key key) {
    takenNanos.remove(key);
  }

  private synchronized boolean has(Key key) {
    Long taken = takenNanos.get(key);
    return taken != null && clock.nanos() - taken < KEPT_NANOS;
  }

  private static @Nullable Key keyOf(Submission batch) {
    LocalPartition partition = batch.partition;
    return partition == null || batch.isLoad() || batch.bytes.remaining() < LEAST_BYTES
        ? null
        : new Key(
            partition.streamId(),
            batch.id.index(),
            BatchHeader.producerId(batch.bytes),
            BatchHeader.producerEpoch(batch.bytes),
            BatchHeader.baseSequence(batch.bytes));
  }
}
