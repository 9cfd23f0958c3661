package io.shredlog.partitions.replica;

import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.RefusalCause;
import io.shredlog.partitions.producers.ProducerOrder;
import io.shredlog.partitions.producers.ProducerWindow;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one decision on whether a batch enters a leader's log, during one term. It reads the node's
 * {@link Permit}, the partition's {@link Orders} and the {@link Sequencer}'s state, and changes
 * nothing.
 */
final class Admission {
  sealed interface Decision {}

  /** A producer's batch, which follows those of the window. */
  record Write(EventsEntry entry, @Nullable ProducerWindow before) implements Decision {}

  record Load(EventsEntry entry, long fromOffset) implements Decision {}

  record Repeated(long baseOffset) implements Decision {}

  record Loaded(long fromOffset) implements Decision {}

  record Refuse(Result why) implements Decision {}

  record SealAgain() implements Decision {}

  private static final Result LEASE_IS_LATE = Result.NOT_LEADER.because(RefusalCause.LEADER_LEASE);
  private static final Result CLOSING =
      Result.failed(Outcome.TRY_AGAIN, "The stream is about to be deleted or promoted.");
  private static final Result RESTORING =
      Result.failed(Outcome.TRY_AGAIN, "The partition is being restored from a backup.");
  private static final Result REPLACED =
      Result.failed(
          Outcome.TRY_AGAIN,
          "The leader's log is from before the partition's recovery or restore.");
  private static final Result UNREGISTERED =
      Result.failed(
              Outcome.TRY_AGAIN, "The keepers have yet to register the partition's new leader.")
          .because(RefusalCause.NEW_LEADER);
  private static final Result LACKS_GENERATION =
      Result.failed(
          Outcome.TRY_AGAIN,
          "The partition is catching up with its stream's migration. Try again.");
  private static final Result MISPLACED =
      Result.failed(
          Outcome.OUT_OF_ORDER, "The log does not end there, or producers have appended to it.");
  private static final Result DISK_FULL =
      Result.failed(Outcome.DISK_FULL, "The leader's disk is nearly full. Add space.");
  private static final Result FOLLOWERS_FULL =
      Result.failed(
          Outcome.DISK_FULL, "Too few of the partition's replicas have room on disk. Add space.");

  /** Well under the loyalty that a leader asks for in its term's first seconds. */
  private static final Duration NO_SUCCESSOR_FOR = Duration.ofMillis(750);

  private final Replicas host;
  private final LocalPartition partition;
  private final long term;
  private final long electedAtNanos;
  private final PartitionMachine machine;
  private final Sequencer sequencer;
  private final ProducerOrder order;

  Admission(
      Replicas host,
      LocalPartition partition,
      long term,
      PartitionMachine machine,
      Sequencer sequencer) {
    this.host = host;
    this.partition = partition;
    this.term = term;
    this.machine = machine;
    this.sequencer = sequencer;
    order = new ProducerOrder(host, partition, machine, sequencer);
    electedAtNanos = partition.replica().electedAtNanos();
  }

  /** See {@link LocalPartition#obstacle}. Any thread may ask. */
  @Nullable Result obstacle() {
    Result lack = host.permit.lack();
    return lack == null
            && partition.orders().outdateSealingBy(machine.applied(), term, partition.history())
        ? LACKS_GENERATION
        : lack;
  }

  /**
   * Call it on the replica's loop, and act on it in the same task.
   *
   * @param window the last batches of the offer's producer, if the leader remembers any
   */
  Decision decide(Offer offer, @Nullable ProducerWindow window, Offer.Sender sender) {
    if (mayBeDeposed()) {
      return new Refuse(LEASE_IS_LATE);
    }
    if (sequencer.isReplaced()) {
      return new Refuse(REPLACED);
    }
    return switch (offer.origin()) {
      case Sequence sequence -> onAppend(sequence, offer.content(), window, sender);
      case Origin.Stretch stretch -> onLoad(stretch, offer.content());
    };
  }

  private Decision onAppend(
      Sequence sequence,
      Offer.Content content,
      @Nullable ProducerWindow window,
      Offer.Sender sender) {
    ProducerWindow.Written repeated = window == null ? null : window.find(sequence);
    if (repeated != null) {
      return new Repeated(repeated.baseOffset());
    }
    if (partition.orders().closing()) {
      return new Refuse(CLOSING);
    }
    if (partition.orders().restoring()) {
      return new Refuse(RESTORING);
    }
    Result outOfOrder = order.check(sequence, window, sender);
    return switch (content) {
      // A final error has its client renumber the batches before it, which may yet be stored.
      case Offer.Declined(Result why) ->
          new Refuse(
              outOfOrder != null && !sequence.mayBeReused() && why.outcome().isFinal()
                  ? outOfOrder
                  : why);
      case Offer.Ready ready ->
          partition.isUnregistered()
              ? new Refuse(UNREGISTERED)
              : unlessBarred(ready, outOfOrder, new Write(ready.entry(), window));
    };
  }

  private Decision onLoad(Origin.Stretch stretch, Offer.Content content) {
    long end = sequencer.end();
    if (!sequencer.hasClientEvents() && stretch.endOffset() <= end) {
      return new Loaded(stretch.fromOffset());
    }
    if (partition.orders().closing()) {
      return new Refuse(CLOSING);
    }
    boolean follows = end == stretch.fromOffset() || (stretch.opens() && end == 0);
    Result outOfOrder = follows && !sequencer.hasClientEvents() ? null : MISPLACED;
    return switch (content) {
      case Offer.Declined(Result why) -> new Refuse(why);
      case Offer.Ready ready ->
          unlessBarred(ready, outOfOrder, new Load(ready.entry(), stretch.fromOffset()));
    };
  }

  private Decision unlessBarred(Offer.Ready ready, @Nullable Result outOfOrder, Decision entering) {
    Result refusal = obstacle();
    refusal = refusal != null ? refusal : lackOfRoom();
    refusal = refusal != null ? refusal : outOfOrder;
    if (refusal != null) {
      return new Refuse(refusal);
    }
    String expected = partition.orders().expectedPolicy();
    if (expected != null && entering instanceof Write && !expected.equals(ready.heeded())) {
      // The search that precedes that policy may have passed the log's end.
      return new SealAgain();
    }
    // This check, made in log order, is what keeps plaintext out of the log from a boundary on.
    return Objects.equals(ready.sealedBy(), sequencer.sealingPolicy()) ? entering : new SealAgain();
  }

  private @Nullable Result lackOfRoom() {
    DiskSpace space = host.layout.space();
    if (!space.takesAppends()) {
      return DISK_FULL;
    }
    return space.needsFullFollower(partition.replica().status()) ? FOLLOWERS_FULL : null;
  }

  /**
   * A successor may have committed a boundary, and what this log takes after that would be on its
   * disk in the clear. A new leader has no lease for one round trip, and no successor either.
   */
  boolean mayBeDeposed() {
    return !partition.replica().hasLeaderLease()
        && host.node.env().clock().nanos() - electedAtNanos > NO_SUCCESSOR_FOR.toNanos();
  }
}
