package io.shredlog.partitions.replica;

import io.shredlog.cluster.LostOffsets;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.raft.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives batches their offsets during one term of leadership, on the replica's loop.
 *
 * <p>It decides on the state that the log will have once all its proposals commit. That is safe
 * because no proposal of a term is skipped: if one fails, all later ones do.
 */
final class Sequencer {

  private static final Result UNCERTAIN =
      Result.failed(Outcome.TIMED_OUT, "The leader changed, and the batch may have been written.");
  private static final Result GAP =
      Result.failed(Outcome.TRY_AGAIN, "An earlier batch of this producer has to come first.");
  private static final Result RENUMBER =
      Result.failed(Outcome.OUT_OF_ORDER, "An earlier batch of this producer is missing.");
  private static final Result BEHIND =
      Result.failed(Outcome.OUT_OF_ORDER, "The producer has already written later sequences.");
  private static final Result FENCED =
      Result.failed(Outcome.OLD_PRODUCER_EPOCH, "The producer has written with a newer epoch.");
  private static final Result CROWDED =
      Result.failed(
          Outcome.TRY_AGAIN,
          "The node remembers as many producers as it can, until some have been idle for a while. Use fewer, longer-lived producers.");
  private static final Result MISPLACED =
      Result.failed(
          Outcome.OUT_OF_ORDER, "The log does not end there, or producers have appended to it.");
  private static final Result DISK_FULL =
      Result.failed(Outcome.DISK_FULL, "The leader's disk is nearly full. Add space.");
  private static final Result FOLLOWERS_FULL =
      Result.failed(
          Outcome.DISK_FULL, "Too few of the partition's replicas have room on disk. Add space.");

  private final Replica<PartitionState> replica;
  private final long term;
  private final long termStart;
  private final PartitionMachine machine;
  private final DiskSpace space;
  private final ProducerBudget room;
  private final IntSupplier replicasHere;
  private final OffsetAge leastIdle = new OffsetAge();
  private final OffsetAge usualIdle = new OffsetAge();
  private final LongUnaryOperator firstSkipsFrom;
  private final LongSupplier usedByName;
  private final BooleanSupplier madeAgain;
  private final BooleanSupplier imported;
  private final BooleanSupplier awaitsLoad;

  /** The windows of producers that have uncommitted batches. */
  private final Map<Long, ProducerWindow> uncommitted = new HashMap<>();

  private volatile PartitionState draft;
  private volatile boolean beginning;
  private boolean hasClientEvents;
  private long recoveries;
  private @Nullable Long shelfAgedAtNanos;
  private CompletableFuture<PartitionState> lastProposal;

  Sequencer(
      Replica<PartitionState> replica,
      long term,
      PartitionMachine machine,
      DiskSpace space,
      ProducerBudget room,
      IntSupplier replicasHere,
      LongUnaryOperator firstSkipsFrom,
      LongSupplier usedByName,
      BooleanSupplier madeAgain,
      BooleanSupplier imported,
      BooleanSupplier awaitsLoad) {
    this.awaitsLoad = awaitsLoad;
    this.imported = imported;
    this.madeAgain = madeAgain;
    this.usedByName = usedByName;
    this.room = room;
    this.replicasHere = replicasHere;
    this.firstSkipsFrom = firstSkipsFrom;
    this.replica = replica;
    this.term = term;
    this.machine = machine;
    this.space = space;
    draft = machine.applied().state();
    termStart = draft.appendedEnd();
    hasClientEvents = machine.applied().hasClientEvents();
    recoveries = machine.applied().recoveriesBy(term);
    lastProposal = CompletableFuture.completedFuture(draft);
  }

  /** The policy that the next batch must be sealed by, if any. Any thread may ask. */
  @Nullable AttachedPolicy sealingPolicy() {
    PartitionState state = draft;
    return state.policyOf(state.generation());
  }

  /** See {@link LocalPartition#isPastEnd}. Any thread may ask. */
  boolean isPastEnd(long offset) {
    Applied applied = machine.applied();
    long end = applied.state().appendedEnd();
    return offset > end
        && (applied.hasClientEvents()
            || (end == machine.firstOffset() && !awaitsLoad.getAsBoolean()))
        && !applied.recoveredBy(term);
  }

  /** See {@link LocalPartition#offer}. */
  Optional<CompletableFuture<Result>> offer(Offer offer, Offer.Sender sender) {
    return switch (offer.origin()) {
      case Sequence sequence -> append(sequence, offer.content(), sender);
      case Origin.Stretch stretch -> load(stretch, offer.content());
    };
  }

  private Optional<CompletableFuture<Result>> load(Origin.Stretch stretch, Offer.Content content) {
    if (!hasClientEvents && stretch.endOffset() <= draft.appendedEnd()) {
      return Optional.of(once(lastProposal, stretch.fromOffset()));
    }
    boolean follows =
        draft.appendedEnd() == stretch.fromOffset()
            || (stretch.opens() && draft.appendedEnd() == 0);
    return admit(
        content,
        follows && !hasClientEvents ? null : MISPLACED,
        entry -> {
          if (draft.appendedEnd() < stretch.fromOffset()) {
            propose(EventsEntry.gap(new Origin.Stretch(0, stretch.fromOffset(), false)));
            propose(new StateChange.Trim(stretch.fromOffset(), 1, true));
          }
          return once(propose(entry), stretch.fromOffset());
        });
  }

  private Optional<CompletableFuture<Result>> append(
      Sequence sequence, Offer.Content content, Offer.Sender sender) {
    ProducerWindow window = sequence.idempotent() ? windowOf(sequence.producerId()) : null;
    ProducerWindow.Written repeated = window == null ? null : window.find(sequence);
    if (repeated != null) {
      return Optional.of(acknowledgeRepeat(repeated.baseOffset()));
    }
    Result outOfOrder = checkOrder(sequence, window, sender);
    // A final error has its client renumber the batches before it, which may yet be stored.
    if (outOfOrder != null
        && !sequence.mayBeReused()
        && content instanceof Offer.Declined(Result result)
        && result.outcome().isFinal()) {
      return Optional.of(CompletableFuture.completedFuture(outOfOrder));
    }
    return admit(content, outOfOrder, entry -> write(entry, window));
  }

  private Optional<CompletableFuture<Result>> admit(
      Offer.Content content,
      @Nullable Result outOfOrder,
      Function<EventsEntry, CompletableFuture<Result>> write) {
    return switch (content) {
      case Offer.Declined(Result result) -> Optional.of(CompletableFuture.completedFuture(result));
      case Offer.Ready ready -> {
        Result refusal = lackOfRoom().orElse(outOfOrder);
        if (refusal != null) {
          yield Optional.of(CompletableFuture.completedFuture(refusal));
        }
        // This check, made in log order, is what keeps plaintext out of the log from a boundary on.
        yield Objects.equals(ready.sealedBy(), sealingPolicy())
            ? Optional.of(write.apply(ready.entry()))
            : Optional.empty();
      }
    };
  }

  private Optional<Result> lackOfRoom() {
    if (!space.takesAppends()) {
      return Optional.of(DISK_FULL);
    }
    return space.needsFullFollower(replica.status())
        ? Optional.of(FOLLOWERS_FULL)
        : Optional.empty();
  }

  /**
   * Shelves or forgets idle producers. Only time under a leader counts: a client can't retry while
   * the partition has none.
   */
  void forgetIdleProducers(long nowNanos) {
    long end = machine.applied().state().appendedEnd();
    long early = leastIdle.olderThan(room.leastIdle, nowNanos, end);
    long usual = usualIdle.olderThan(room.usualIdle, nowNanos, end);
    Producers producers = machine.producers();
    long passed = producers.anyShelved() ? takeShelfTime(nowNanos) : 0;
    if (producers.anyIdleSince(usual) || passed > 0) {
      propose(new StateChange.Forget(usual, 0, passed));
    }
    if (room.wantsShelving() && producers.anyIdleSince(early)) {
      // The next ageing counts time from before they were shelved, for which they had been idle.
      propose(new StateChange.Forget(early, room.usualIdle.toMillis(), 0));
    }
    if (!producers.anyShelved()) {
      shelfAgedAtNanos = null;
    }
  }

  /** The milliseconds by which the shelf is due to age, if any. */
  private long takeShelfTime(long nowNanos) {
    if (shelfAgedAtNanos != null && nowNanos - shelfAgedAtNanos < room.leastIdle.toNanos()) {
      return 0;
    }
    long millis = shelfAgedAtNanos == null ? 0 : room.leastIdle.toMillis();
    shelfAgedAtNanos = nowNanos;
    return millis;
  }

  boolean hasWritten(Sequence sequence) {
    ProducerWindow window = windowOf(sequence.producerId());
    return window != null && window.find(sequence) != null;
  }

  @Nullable ProducerWindow windowOf(long producerId) {
    ProducerWindow window = uncommitted.get(producerId);
    return window != null ? window : machine.producers().of(producerId);
  }

  private @Nullable Result checkOrder(
      Sequence sequence, @Nullable ProducerWindow window, Offer.Sender sender) {
    if (!sequence.idempotent()) {
      return null;
    }
    Result outOfOrder = checkSequence(sequence, window, sender);
    long id = sequence.producerId();
    boolean takesRoom = !uncommitted.containsKey(id) && !machine.producers().isActive(id);
    return outOfOrder == null
            && takesRoom
            && !room.admitsTo(machine.producers().size(), replicasHere.getAsInt())
        ? CROWDED
        : outOfOrder;
  }

  private @Nullable Result checkSequence(
      Sequence sequence, @Nullable ProducerWindow window, Offer.Sender sender) {
    if (window == null) {
      boolean forgotten = machine.producers().mayHaveForgotten() && sender.mayBeginAnywhere();
      boolean lost = sender.retriesEarliest() && (lostEventsSince(0) || madeAgain.getAsBoolean());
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
      return sender.retriesEarliest() && lostEventsSince(window.batches().getLast().baseOffset())
          ? null
          : gap(sender);
    }
    return sequence.mayBeReused() && window.beginsAt(sequence.first()) ? Result.REUSED : BEHIND;
  }

  /** Whether a recovery or a takeover came after that offset, and may have lost batches. */
  private boolean lostEventsSince(long offset) {
    return skipsOwed() > 0 || draft.appendedEnd() / LostOffsets.SKIP > offset / LostOffsets.SKIP;
  }

  private long skipsOwed() {
    return recoveries + (hasClientEvents ? 0 : firstSkipsFrom.applyAsLong(draft.appendedEnd()));
  }

  /**
   * The batch that fills a gap usually comes again. A client that may have given it up is told to
   * renumber, but not by a deposed leader, whose successor may have stored both.
   */
  private Result gap(Offer.Sender sender) {
    return sender.mayRenumber() && replica.hasLeaderLease() ? RENUMBER : GAP;
  }

  private CompletableFuture<Result> acknowledgeRepeat(long baseOffset) {
    PartitionState committed = machine.applied().state();
    return baseOffset < committed.appendedEnd()
        ? CompletableFuture.completedFuture(written(baseOffset, committed))
        : once(lastProposal, baseOffset);
  }

  private static CompletableFuture<Result> once(
      CompletableFuture<PartitionState> committed, long baseOffset) {
    return committed.handle(
        (state, error) -> error == null ? written(baseOffset, state) : UNCERTAIN);
  }

  private CompletableFuture<Result> write(EventsEntry entry, @Nullable ProducerWindow before) {
    begin();
    if (draft.appendedEnd() == 0 && firstOffset() > 0) {
      // No load came. The start stays at 0, where clients have been told that it is.
      propose(EventsEntry.gap(new Origin.Stretch(0, firstOffset(), false)));
    }
    // A consumer that had read further in the lost log would skip events at the offsets that it
    // passed. The gap waits for an event to follow it, as some clients never get past one that
    // doesn't.
    long skips = skipsOwed();
    if (skips > 0) {
      long end = draft.appendedEnd();
      propose(EventsEntry.gap(new Origin.Stretch(end, end + skips * LostOffsets.SKIP, false)));
      recoveries = 0;
    }
    long baseOffset = draft.appendedEnd();
    entry.placeAt(baseOffset);
    hasClientEvents = true;
    long producerId = entry.sequence().producerId();
    ProducerWindow window = ProducerWindow.after(before, entry, termStart);
    if (entry.sequence().idempotent()) {
      uncommitted.put(producerId, window);
    }
    return propose(entry)
        .handle(
            (state, error) -> {
              if (error != null) {
                return Refusal.of(error).kind() == Refusal.Kind.TIMED_OUT
                    ? UNCERTAIN
                    : Result.NOT_LEADER;
              }
              uncommitted.remove(producerId, window);
              return written(baseOffset, state);
            });
  }

  /** Passes over the offsets at which consumers of a deleted stream may still stand. */
  void begin() {
    long offset = hasClientEvents || beginning ? 0 : owedBeginning(draft.appendedEnd());
    if (offset > 0) {
      beginning = true;
      if (draft.appendedEnd() == 0) {
        propose(EventsEntry.gap(new Origin.Stretch(0, offset, false)));
      }
      propose(new StateChange.Begin(offset));
      propose(new StateChange.Trim(offset, 1, true)).thenRun(() -> beginning = false);
    }
  }

  /** See {@link LocalPartition#hasBegun}. Any thread may ask. */
  boolean hasBegun() {
    Applied applied = machine.applied();
    return applied.hasClientEvents()
        || (owedBeginning(applied.state().appendedEnd()) == 0 && !beginning);
  }

  /** Where a log with no clients' events has yet to begin, or 0. A leader may have got half way. */
  private long owedBeginning(long endOffset) {
    long offset = machine.firstOffset() > 0 ? 0 : firstOffset();
    return offset > 0 && (endOffset == 0 || endOffset == offset) && !awaitsLoad.getAsBoolean()
        ? offset
        : 0;
  }

  private long firstOffset() {
    return imported.getAsBoolean() ? 0 : usedByName.getAsLong();
  }

  private static Result written(long baseOffset, PartitionState state) {
    return new Result(Outcome.OK, baseOffset, state.startOffset(), null, List.of());
  }

  private CompletableFuture<PartitionState> propose(EventsEntry entry) {
    draft = draft.endingAt(entry.endOffset());
    return propose(entry.command());
  }

  private CompletableFuture<PartitionState> propose(byte[] command) {
    lastProposal = replica.propose(term, command);
    return lastProposal;
  }

  /** See {@link Proposals#settle}. */
  CompletableFuture<Void> settle() {
    return lastProposal.thenAccept(_ -> {});
  }

  /** See {@link Proposals#nextOffset}. */
  CompletableFuture<Long> nextOffset() {
    long next = draft.appendedEnd() + skipsOwed() * LostOffsets.SKIP;
    return settle().thenApply(_ -> next);
  }

  /** Proposes a command, and gives the state just after it. */
  CompletableFuture<PartitionState> propose(StateChange control) {
    draft = control.applyTo(draft);
    return propose(control.encode()).copy();
  }
}
