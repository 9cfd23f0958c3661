package io.shredlog.partitions.replica;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Clock;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.compaction.Sieve;
import io.shredlog.partitions.pages.JustSealed;
import io.shredlog.partitions.producers.ProducerWindow;
import io.shredlog.raft.Replica;
import io.shredlog.raft.core.Terms;
import io.shredlog.segmentlog.SegmentLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives batches their offsets during one term of leadership, on the replica's loop.
 *
 * <p>It decides on the state that the log will have once all its proposals commit. That is safe
 * because no proposal of a term is skipped: if one fails, all later ones do.
 */
public final class Sequencer {

  private static final Result UNCERTAIN =
      Result.failed(Outcome.TIMED_OUT, "The leader changed, and the batch may have been written.");

  private final Replica<PartitionState> replica;
  private final long term;
  private final long termStart;

  /** A log that began with a recovery replaces a forgotten one, which may have skipped too. */
  private final boolean begunAgain;

  private final Clock clock;
  private final long electedAtNanos;
  private final PartitionMachine machine;
  private final LocalPartition partition;
  private final JustSealed justSealed;

  /** The windows of producers that have uncommitted batches. */
  private final Map<Long, ProducerWindow> uncommitted = new HashMap<>();

  private volatile PartitionState draft;
  private volatile boolean beginning;
  private volatile boolean hasClientEvents;
  private volatile long recoveries;
  private CompletableFuture<PartitionState> lastProposal;

  Sequencer(
      LocalPartition partition,
      long term,
      PartitionMachine machine,
      Clock clock,
      JustSealed justSealed) {
    this.justSealed = justSealed;
    this.clock = clock;
    this.partition = partition;
    this.term = term;
    this.machine = machine;
    replica = partition.replica();
    // The draft leaves transactions out: whatever must stop at them goes by what is applied.
    draft = machine.applied().state().openFrom(null);
    termStart = draft.appendedEnd();
    SegmentLog log = partition.log();
    begunAgain = Terms.recoveries(log.term(Math.max(1, log.firstIndex() - 1))) > 0;

    electedAtNanos = clock.nanos();
    hasClientEvents = machine.applied().hasClientEvents();
    recoveries = machine.applied().recoveriesBy(term);
    lastProposal = CompletableFuture.completedFuture(draft);
  }

  /** Whether the partition has had no other leader for so long, or ever. */
  boolean isOnlyLeaderWithin(Duration time) {
    SegmentLog log = partition.log();
    return clock.nanos() - electedAtNanos > time.toNanos()
        || (log.firstIndex() <= 1 && log.term(1) == term);
  }

  /** Where the log will end. */
  long end() {
    return draft.appendedEnd();
  }

  /** Whether any producer has appended, as against a load. */
  boolean hasClientEvents() {
    return hasClientEvents;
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
        && (applied.hasClientEvents() || (end == machine.firstOffset() && !floor().awaitsLoad()))
        && !applied.recoveredBy(term);
  }

  /** Puts a loaded batch at its own offsets, which follow the log's or open an empty one. */
  CompletableFuture<Result> load(EventsEntry entry, long fromOffset) {
    if (draft.appendedEnd() < fromOffset) {
      propose(EventsEntry.gap(new Origin.Stretch(0, fromOffset, false)));
      propose(new StateChange.Trim(fromOffset, 1, true));
    }
    return once(propose(entry), fromOffset);
  }

  @Nullable ProducerWindow windowOf(long producerId) {
    ProducerWindow window = uncommitted.get(producerId);
    return window != null ? window : machine.producers().of(producerId);
  }

  public boolean hasUncommitted(long producerId) {
    return uncommitted.containsKey(producerId);
  }

  /** Whether a recovery or a takeover came after that offset, and may have lost batches. */
  public boolean lostEventsSince(long offset) {
    return skipsOwed() > 0 || draft.appendedEnd() / LostOffsets.SKIP > offset / LostOffsets.SKIP;
  }

  /** The era that the next append would enter, or 0 if it follows on. Any thread may ask. */
  long eraToEnter() {
    if (hasClientEvents && recoveries <= 0) {
      return 0;
    }
    long end = draft.appendedEnd();
    return (end == 0 ? floor().start() : end) / LostOffsets.SKIP + skipsOwed();
  }

  private long skipsOwed() {
    if (!hasClientEvents) {
      return recoveries + firstSkips();
    }
    // A log that was lost, and then found and recovered, must pass the one that replaced it.
    return recoveries > 0 && floor().restoreHasPassed(draft.appendedEnd())
        ? Terms.recoveries(term) + floor().skipsFrom(draft.appendedEnd())
        : recoveries;
  }

  private long firstSkips() {
    return Math.max(begunAgain ? LostOffsets.SLACK : 0, floor().skipsFrom(draft.appendedEnd()));
  }

  private OffsetFloor floor() {
    return partition.orders().floor();
  }

  /** Answers for a batch that the log has at an offset, once that is committed. */
  CompletableFuture<Result> acknowledgeRepeat(long baseOffset) {
    PartitionState committed = machine.applied().state();
    return baseOffset < committed.appendedEnd()
        ? CompletableFuture.completedFuture(written(baseOffset, committed))
        : once(lastProposal, baseOffset);
  }

  /** Answers for a load that the log has from an offset, perhaps in other batches. */
  CompletableFuture<Result> acknowledgeLoad(long fromOffset) {
    return once(lastProposal, fromOffset);
  }

  private static CompletableFuture<Result> once(
      CompletableFuture<PartitionState> committed, long baseOffset) {
    return committed.handle(
        (state, error) -> error == null ? written(baseOffset, state) : UNCERTAIN);
  }

  /** Puts a producer's batch at the end of the log, or past the offsets that it must skip. */
  CompletableFuture<Result> write(EventsEntry entry, @Nullable ProducerWindow before) {
    begin();
    if (draft.appendedEnd() == 0 && floor().start() > 0) {
      // No load came. The start stays at 0, where clients have been told that it is.
      propose(EventsEntry.gap(new Origin.Stretch(0, floor().start(), false)));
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
              justSealed.committed(partition, entry, baseOffset);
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

  /** Whether this log was given up, for another replica or a backup. Any thread may ask. */
  boolean isReplaced() {
    return replica.status().lastRecovery() < partition.orders().leastRecoveries();
  }

  /** Where a log with no clients' events has yet to begin, or 0. A leader may have got half way. */
  private long owedBeginning(long endOffset) {
    long offset = machine.firstOffset() > 0 ? 0 : floor().start();
    return offset > 0 && (endOffset == 0 || endOffset == offset) && !floor().awaitsLoad()
        ? offset
        : 0;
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
  public CompletableFuture<PartitionState> propose(StateChange control) {
    draft = control.applyTo(draft);
    return propose(control.encode()).copy();
  }

  /**
   * Refuses once a migration has begun to replace a generation. This check, made in log order,
   * keeps a pass's plaintext out of the log from a boundary on.
   */
  public void requireOnly(int generation) {
    if (draft.migrating() || draft.oldestGeneration() != generation) {
      throw Refusal.unavailable("A migration has begun.");
    }
  }

  /** Proposes what a pass has left of some offsets, once {@link #requireOnly} has let it. */
  public CompletableFuture<PartitionState> propose(Sieve.Piece piece) {
    if (piece.from() > draft.movedOffset() || piece.to() > draft.stableEnd()) {
      throw new IllegalStateException("survivors must follow on, and lie below the stable end");
    }
    var entry =
        EventsEntry.survivors(
            piece.from(), piece.to(), ByteBuffer.wrap(piece.batch()), piece.heldBytes(), draft);
    draft = draft.movedTo(piece.to());
    return propose(entry.command()).copy();
  }
}
