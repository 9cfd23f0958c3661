package io.shredlog.partitions.replica;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.raft.core.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A partition's replicated state, but for its producers and history.
 *
 * @param index the last entry applied; later entries may be uncommitted, and are never served
 * @param boundaryIndexes the entry of each generation's boundary, generation 1 first
 * @param keepFrom no entry before this one will be read again
 * @param appendTerm the term of the last entry that a producer appended, or 0
 * @param kept all that is left below the expired offset, in order of offset
 * @param spent the large copies that are in force no more, and still take room in the log
 * @param trimOwed whether events have been dropped since the files last were
 */
record Applied(
    PartitionState state,
    long index,
    @JsonProperty("markerIndexes") List<Long> boundaryIndexes,
    long keepFrom,
    long maxTimestamp,
    Tally tally,
    long appendTerm,
    List<KeptEvents> kept,
    List<KeptEvents> spent,
    boolean trimOwed) {
  /** Release 0.1.0 stored no kept events. */
  Applied {
    kept = Objects.requireNonNullElse(kept, List.of());
    spent = Objects.requireNonNullElse(spent, List.of());
  }

  /** Whether any producer has appended, as against a load. */
  boolean hasClientEvents() {
    return appendTerm > 0;
  }

  /** Whether an operator's recovery came between the last append and a term. */
  boolean recoveredBy(long term) {
    return recoveriesBy(term) > 0;
  }

  /** How many recoveries that term counts beyond the last append's. */
  long recoveriesBy(long term) {
    return Terms.recoveries(term) - Terms.recoveries(appendTerm);
  }

  /**
   * An origin never changes, so every replica starts from the same state. Its policy counts as the
   * first version, so that any which has been ordered since is attached in turn.
   */
  static Applied initial(StreamInfo.Origin origin) {
    int generation = origin.generation();
    List<AttachedPolicy> policies =
        origin.policy() == null
            ? List.of()
            : List.of(new AttachedPolicy(generation, 1, origin.policy()));
    PartitionState state = PartitionState.empty(policies, generation);
    List<Long> boundaryIndexes = Collections.nCopies(generation, 1L);
    return new Applied(
        state, 0, boundaryIndexes, 1, -1, Tally.ZERO, 0, List.of(), List.of(), false);
  }

  long boundaryIndex(int generation) {
    return generation == 0 ? 1 : boundaryIndexes.get(generation - 1);
  }

  Applied after(long entryIndex, long term, EventsEntry events) {
    if (events.baseOffset() != state.appendedEnd()) {
      throw new IllegalStateException("entry " + entryIndex + " does not follow on in offsets");
    }
    return new Applied(
        state.endingAt(events.endOffset()),
        entryIndex,
        boundaryIndexes,
        keepFrom,
        Math.max(maxTimestamp, events.maxTimestamp()),
        tally.plus(events.tally()),
        events.loaded() ? appendTerm : term,
        kept,
        spent,
        trimOwed);
  }

  Applied after(long entryIndex, StateChange control) {
    PartitionState next = control.applyTo(state);
    boolean marked = next.generation() > state.generation();
    long keep = Math.max(keepFrom, boundaryIndex(next.oldestGeneration()));
    List<KeptEvents> left = kept;
    boolean owed = trimOwed;
    if (next.oldestGeneration() > state.oldestGeneration()) {
      left = List.of();
      owed = false;
    } else if (control instanceof StateChange.Keep copy && copy.fits(state)) {
      left = keptAfter(entryIndex, copy);
      owed = true;
    } else if (control instanceof StateChange.Trim trim && trim.fits(state)) {
      long unneeded = trim.offset() == next.appendedEnd() ? entryIndex : trim.index();
      keep = Math.max(keep, kept.stream().mapToLong(KeptEvents::index).reduce(unneeded, Math::min));
      owed = false;
    }
    long expired = next.expiredOffset();
    next = next.expiring(left.isEmpty() ? expired : left.getFirst().from(), expired);
    List<Long> indexes = marked ? StateChange.plus(boundaryIndexes, entryIndex) : boundaryIndexes;
    return new Applied(
        next,
        entryIndex,
        indexes,
        keep,
        maxTimestamp,
        tally,
        appendTerm,
        left,
        spentAfter(left, keep),
        owed);
  }

  private List<KeptEvents> spentAfter(List<KeptEvents> left, long firstIndex) {
    var inForce = new HashSet<>(left);
    return Stream.concat(spent.stream(), kept.stream().filter(copy -> !inForce.contains(copy)))
        .filter(copy -> copy.index() >= firstIndex && copy.bytes() >= KeptEvents.SMALL_BYTES)
        .toList();
  }

  /** Every copy of held events that counts for something in the size of the log. */
  Stream<KeptEvents> copies() {
    return Stream.concat(kept.stream(), spent.stream());
  }

  private List<KeptEvents> keptAfter(long entryIndex, StateChange.Keep copy) {
    var after = new ArrayList<>(kept);
    after.removeIf(old -> old.from() >= copy.from() && old.from() < copy.to());
    List<StoredBatch> batches = copy.stored();
    if (!batches.isEmpty()) {
      long from = batches.getFirst().baseOffset();
      after.add(
          new KeptEvents(from, batches.getLast().endOffset(), entryIndex, copy.batches().length));
      after.sort(Comparator.comparingLong(KeptEvents::from));
    }
    return after;
  }
}
