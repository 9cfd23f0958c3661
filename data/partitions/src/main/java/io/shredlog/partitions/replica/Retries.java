package io.shredlog.partitions.replica;

import io.shredlog.transactions.Opening;
import java.util.LinkedHashMap;

/**
 * Notices the transactions in which a producer may have sent a batch again: a sequence came twice,
 * or its connection changed. It belongs to the replica's loop.
 */
final class Retries {
  private static final int MOST_PRODUCERS = 4096;

  private record Last(Opening opening, long connection, int sequence, boolean retried) {}

  private final LinkedHashMap<Long, Last> byProducer = new LinkedHashMap<>();

  void note(Opening opening, long connection, int sequence) {
    Last last = byProducer.get(opening.producer().id());
    boolean retried =
        last != null
            && last.opening.producer().equals(opening.producer())
            && (last.connection != connection
                || (last.opening.equals(opening) && (last.retried || last.sequence == sequence)));
    byProducer.putLast(opening.producer().id(), new Last(opening, connection, sequence, retried));
    if (byProducer.size() > MOST_PRODUCERS) {
      byProducer.pollFirstEntry();
    }
  }

  /** Whether the transaction has sent batches here, and each only once. */
  boolean areRuledOut(Opening opening) {
    Last last = byProducer.get(opening.producer().id());
    return last != null && last.opening.equals(opening) && !last.retried;
  }
}
