package io.shredlog.partitions.producers;

import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.RefusalCause;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Offer;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.replica.Sequence;
import io.shredlog.partitions.replica.Sequencer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each idempotent producer's batches in the order of their sequences, on the replica's loop.
 */
public final class ProducerOrder {
  private static final Result GAP =
      Result.failed(Outcome.TRY_AGAIN, "An earlier batch of this producer has to come first.")
          .because(RefusalCause.EARLIER_BATCH);
  private static final Result RENUMBER =
      Result.failed(Outcome.OUT_OF_ORDER, "An earlier batch of this producer is missing.")
          .because(RefusalCause.EARLIER_BATCH);
  private static final Result SKIPPED =
      Result.failed(
          Outcome.NEW_EPOCH_NEEDED,
          "An aborted transaction has left a gap in the producer's sequences. Abort this one too.");
  private static final Result BEHIND =
      Result.failed(Outcome.OUT_OF_ORDER, "The producer has already written later sequences.");
  private static final Result FENCED =
      Result.failed(Outcome.OLD_PRODUCER_EPOCH, "The producer has written with a newer epoch.");
  private static final Result CROWDED =
      Result.failed(
          Outcome.TRY_AGAIN,
          "The node remembers as many producers as it can, until some have been idle for a while. Use fewer, longer-lived producers.");

  private final Replicas host;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;

  public ProducerOrder(
      Replicas host, LocalPartition partition, PartitionMachine machine, Sequencer sequencer) {
    this.host = host;
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
  }

  /** Why the batch is not its producer's next, if it is not. */
  public @Nullable Result check(
      Sequence sequence, @Nullable ProducerWindow window, Offer.Sender sender) {
    if (!sequence.idempotent()) {
      return null;
    }
    Result outOfOrder = checkSequence(sequence, window, sender);
    long id = sequence.producerId();
    boolean takesRoom = !sequencer.hasUncommitted(id) && !machine.producers().isActive(id);
    return outOfOrder == null
            && takesRoom
            && !host.producerRoom.admitsTo(machine.producers().size(), host.count())
        ? CROWDED
        : outOfOrder;
  }

  private @Nullable Result checkSequence(
      Sequence sequence, @Nullable ProducerWindow window, Offer.Sender sender) {
    if (window == null) {
      boolean forgotten = machine.producers().mayHaveForgotten() && sender.mayBeginAnywhere();
      boolean lost =
          sender.retriesEarliest()
              && (sequencer.lostEventsSince(0) || partition.orders().floor().hadNamesake());
      return sequence.first() == 0 || forgotten || lost ? null : gap(sender);
    }
    if (window.supersedes(sequence.epoch())) {
      return FENCED;
    }
    int ahead =
        sequence.epoch() == window.epoch() ? window.distanceTo(sequence.first()) : sequence.first();
    if (ahead == 0) {
      return null;
    }
    if (ahead > 0) {
      return sender.retriesEarliest()
              && sequencer.lostEventsSince(window.batches().getLast().baseOffset())
          ? null
          : gap(sender);
    }
    return sequence.mayBeReused() && window.beginsAt(sequence.first()) ? Result.REUSED : BEHIND;
  }

  /**
   * The batch that fills a gap usually comes again. A client that may have given it up is told to
   * renumber, but not by a deposed leader, whose successor may have stored both.
   */
  private @Nullable Result gap(Offer.Sender sender) {
    if (!partition.replica().hasLeaderLease()) {
      return GAP;
    }
    return switch (sender.resumption()) {
      case NONE -> sender.mayRenumber() ? RENUMBER : GAP;
      case IN_NEW_EPOCH -> SKIPPED;
      case ACROSS_GAP -> null;
    };
  }
}
