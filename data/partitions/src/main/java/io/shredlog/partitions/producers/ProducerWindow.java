package io.shredlog.partitions.producers;

import io.shredlog.partitions.replica.EventsEntry;
import io.shredlog.partitions.replica.Origin;
import io.shredlog.partitions.replica.Sequence;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches that an idempotent producer may still repeat on one partition, oldest first. They are
 * its last five, and its last five under each of up to three earlier leaders: a client goes on with
 * the next leader while a silent one still holds its requests, and repeats those much later.
 *
 * @param latestTimestamp no event of the epoch has a later one. It is 0 if that is not known, as
 *     after the shelf or release 0.3.0.
 */
public record ProducerWindow(
    long producerId, short epoch, List<Written> batches, long latestTimestamp) {
  private static final int IN_FLIGHT = 5;
  private static final int MOST_BATCHES = 4 * IN_FLIGHT;

  private static final int HALF_OF_EPOCHS = 1 << 14;
  private static final int LATE_EPOCHS = 1 << 10;

  public record Written(int firstSequence, int count, long baseOffset) {}

  /**
   * The window after a batch, given the one before it, if any.
   *
   * @param termStart the offset below which earlier leaders wrote
   */
  public static ProducerWindow after(
      @Nullable ProducerWindow before, EventsEntry entry, long termStart) {
    Sequence sequence = entry.sequence();
    List<Written> batches = new ArrayList<>(IN_FLIGHT);
    long latest = entry.maxTimestamp();
    if (before != null && before.epoch == sequence.epoch()) {
      latest = before.latestTimestamp == 0 ? 0 : Math.max(latest, before.latestTimestamp);
      batches.addAll(before.batches);
      int leaving = batches.size() - IN_FLIGHT;
      if (leaving >= 0 && batches.get(leaving).baseOffset() >= termStart) {
        batches.remove(leaving);
      } else if (batches.size() >= MOST_BATCHES) {
        batches.removeFirst();
      }
    }
    batches.add(new Written(sequence.first(), sequence.count(), entry.baseOffset()));
    return new ProducerWindow(sequence.producerId(), sequence.epoch(), batches, latest);
  }

  /** The batch that this one repeats, if any. Sequences wrap, so one that is due repeats none. */
  public @Nullable Written find(Sequence sequence) {
    if (sequence.epoch() == epoch && distanceTo(sequence.first()) < 0) {
      for (Written batch : batches.reversed()) {
        if (batch.firstSequence() == sequence.first() && batch.count() == sequence.count()) {
          return batch;
        }
      }
    }
    return null;
  }

  /** The batches, if this one is the first of a later epoch. */
  public LastBatches leftBy(Sequence sequence, long latestInPartition) {
    if (sequence.first() != 0 || sequence.epoch() == epoch || supersedes(sequence.epoch())) {
      return LastBatches.NONE;
    }
    return new LastBatches(
        batches.stream()
            .map(one -> new Origin.Stretch(one.baseOffset(), one.baseOffset() + one.count(), false))
            .toList(),
        latestTimestamp == 0 ? latestInPartition : latestTimestamp);
  }

  /** Whether a remembered batch begins at a sequence. */
  boolean beginsAt(int sequence) {
    return batches.stream().anyMatch(batch -> batch.firstSequence() == sequence);
  }

  /**
   * Whether another epoch is an earlier one. librdkafka takes the next after every refused batch,
   * and goes on from the highest to 0, so a much lower one is later and a much higher one earlier.
   */
  boolean supersedes(short other) {
    int behind = (epoch - other) & Short.MAX_VALUE;
    return behind > 0 && behind <= (other < epoch ? HALF_OF_EPOCHS : LATE_EPOCHS);
  }

  /** As how many ordinary windows it counts in a {@link ProducerBudget}. */
  int weight() {
    return Math.ceilDiv(batches.size(), IN_FLIGHT);
  }

  /** How far a sequence is past the one that is due; negative if behind. */
  public int distanceTo(int sequence) {
    Written last = batches.getLast();
    return Sequence.distance(last.firstSequence() + last.count(), sequence);
  }
}
