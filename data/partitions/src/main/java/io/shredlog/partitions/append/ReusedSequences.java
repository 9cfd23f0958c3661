package io.shredlog.partitions.append;

import io.shredlog.env.Clock;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.append.ProducerTrails.Producer;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * Ends one connection's refusals of a reused sequence, once its first batch is overdue. If kafkajs
 * has sends at two leaders, its count can fall behind for good, onto a batch that it will never
 * send again. Thread-safe.
 */
final class ReusedSequences {
  /** Four times kafkajs's longest pause between tries, and its time limit for one, by default. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** More than the partitions that a node can hold. */
  private static final int MOST = 8192;

  private static final Result LOST_COUNT =
      Result.failed(
          Outcome.OUT_OF_ORDER,
          "The producer has written other events with this sequence, and does not repeat them. These may be stored under another. Make a new producer.");

  /** The producer has had no other answer here since then. */
  private record Refused(int sequence, long sinceNanos) {}

  private final LinkedHashMap<Producer, Refused> refused = new LinkedHashMap<>();
  private final Clock clock;

  ReusedSequences(Clock clock) {
    this.clock = clock;
  }

  /** The answer, or a final error in its place. */
  synchronized Result unlessOverdue(Submission batch, Result answer) {
    Producer producer = Producer.of(batch);
    if (!answer.equals(Result.REUSED)) {
      refused.remove(producer);
      return answer;
    }
    int sequence = batch.sequence().first();
    Refused before = refused.get(producer);
    if (before != null && before.sequence() == sequence) {
      return clock.nanos() - before.sinceNanos() < PATIENCE.toNanos() ? answer : LOST_COUNT;
    }
    refused.putLast(producer, new Refused(sequence, clock.nanos()));
    if (refused.size() > MOST) {
      refused.pollFirstEntry();
    }
    return answer;
  }
}
