package io.shredlog.partitions.append;

import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.append.ProducerTrails.Producer;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Offer;
import io.shredlog.partitions.replica.Sequence;
import io.shredlog.transactions.Opening;
import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lets one connection's batches only into the transactions for which they were sent. Thread-safe.
 *
 * <p>librdkafka and kafkajs can give a batch up, abort, and go on in the same epoch. If that batch
 * was only delayed, it has just the sequence that is due in their next transaction. So after an
 * abort a batch is refused until it comes again, which shows that its client still listens here.
 * The Java client takes a new epoch instead.
 */
final class TransactionGate {
  private static final Result SEND_AGAIN =
      Result.failed(
          Outcome.TRY_AGAIN,
          "The batch may be left over from an aborted transaction. Send it again.");
  private static final int MOST = 8192;

  /**
   * The refusal that the connection has given since an abort, and whether it was answered. After
   * its term, the answer may have gone to another leader.
   */
  private record Asked(short epoch, int aborts, int sequence, long term, boolean answered) {}

  private final LinkedHashMap<Producer, Asked> asked = new LinkedHashMap<>();
  private final long connection;

  TransactionGate(long connection) {
    this.connection = connection;
  }

  /** What to answer in place of offering the batch, if anything. Call it on the replica's loop. */
  @Nullable Result refusal(Submission batch, LocalPartition partition) {
    Sequence sequence = batch.sequence();
    if (!sequence.idempotent() && batch.offer().content() instanceof Offer.Declined) {
      return null;
    }
    if (batch.transactionalId != null && sequence.mayBeReused() && !batch.noted) {
      batch.noted = true;
      partition.participant().arrived(sequence, connection);
    }
    Result refusal = partition.participant().refusal(batch.transactionalId, sequence);
    if (refusal != null || batch.transactionalId == null || batch.abortsCleanly) {
      return refusal;
    }
    Opening opening =
        Objects.requireNonNull(partition.participant().openingOf(sequence.producerId()));
    long term = partition.replica().status().term();
    return opening.aborts() == 0 || isHeard(batch, opening.aborts(), term) ? null : SEND_AGAIN;
  }

  private synchronized boolean isHeard(Submission batch, int aborts, long term) {
    Producer producer = Producer.of(batch);
    Sequence sequence = batch.sequence();
    Asked last = asked.get(producer);
    boolean current = last != null && last.epoch == sequence.epoch() && last.aborts == aborts;
    int past = last != null && current ? Sequence.distance(last.sequence, sequence.first()) : -1;
    boolean heard = past == 0 || (last != null && current && last.answered);
    batch.resumesAfterAbort = past == 0 && !sequence.mayBeReused();
    if (heard || past < 0 || (last != null && last.term != term)) {
      asked.putLast(producer, new Asked(sequence.epoch(), aborts, sequence.first(), term, heard));
    }
    if (asked.size() > MOST) {
      asked.pollFirstEntry();
    }
    return heard;
  }
}
