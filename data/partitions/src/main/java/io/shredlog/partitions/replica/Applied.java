package io.shredlog.partitions.replica;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.compaction.CompactionState;
import io.shredlog.raft.core.Terms;
import io.shredlog.segmentlog.Span;
import java.util.Arrays;
import java.util.Collections;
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
 * @param kept all that is left below the moved offset, in order of offset
 * @param spent the copies that are in force no more and still take room
 * @param trimOwed whether events have been dropped since the files last were
 */
public record Applied(
    PartitionState state,
    long index,
    @JsonProperty("markerIndexes") List<Long> boundaryIndexes,
    long keepFrom,
    long maxTimestamp,
    Tally tally,
    long appendTerm,
    List<KeptEvents> kept,
    List<KeptEvents> spent,
    boolean trimOwed,
    CompactionState compaction,
    AbortedSpans aborted) {
  /** Release 0.1.0 stored no kept events, and none before 0.4.0 compacted. */
  public Applied {
    compaction = Objects.requireNonNullElse(compaction, CompactionState.NONE);
    kept = Objects.requireNonNullElse(kept, List.of());
    aborted = Objects.requireNonNullElse(aborted, AbortedSpans.NONE);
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
        state,
        0,
        boundaryIndexes,
        1,
        -1,
        Tally.ZERO,
        0,
        List.of(),
        List.of(),
        false,
        CompactionState.NONE,
        AbortedSpans.NONE);
  }

  /** With another stable end, or other aborted events. */
  Applied hiding(PartitionState next, AbortedSpans spans) {
    return new Applied(
        next,
        index,
        boundaryIndexes,
        keepFrom,
        maxTimestamp,
        tally,
        appendTerm,
        kept,
        spent,
        trimOwed,
        compaction,
        spans);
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
        trimOwed,
        compaction,
        aborted);
  }

  /** The {@link Sequencer} has seen to it that they fit. */
  Applied afterSurvivors(long entryIndex, EventsEntry survivors) {
    long from = survivors.baseOffset();
    long to = survivors.endOffset();
    return new Applied(
        state.movedTo(to),
        entryIndex,
        boundaryIndexes,
        keepFrom,
        maxTimestamp,
        tally,
        appendTerm,
        Copies.replacing(kept, from, to, survivors.keptAt(entryIndex)),
        spentAfter(Copies.within(kept, from, to), keepFrom),
        trimOwed,
        compaction.afterSurvivors(from, to, state.startOffset()),
        aborted);
  }

  Applied after(long entryIndex, StateChange control) {
    PartitionState next = control.applyTo(state);
    boolean marked = next.generation() > state.generation();
    long keep = Math.max(keepFrom, boundaryIndex(next.oldestGeneration()));
    List<KeptEvents> left = kept;
    List<KeptEvents> replaced = List.of();
    boolean owed = trimOwed;
    CompactionState compacted = compaction;
    if (next.oldestGeneration() > state.oldestGeneration()) {
      left = List.of();
      replaced = kept;
      owed = false;
      compacted = compaction.withRoundUndone();
    } else if (control instanceof StateChange.Keep copy && copy.fits(state)) {
      left = Copies.replacing(kept, copy.from(), copy.to(), copy.keptAt(entryIndex));
      replaced = Copies.within(kept, copy.from(), copy.to());
      owed = true;
      compacted = compaction.withRoundUndone();
    } else if (control instanceof StateChange.Trim trim && trim.fits(state)) {
      left = Copies.replacing(kept, state.expiredOffset(), trim.offset(), null);
      replaced = Copies.within(kept, state.expiredOffset(), trim.offset());
      keep =
          Math.max(
              keep,
              firstNeeded(left, trim.offset() == next.appendedEnd() ? entryIndex : trim.index()));
      owed = false;
    } else if (control instanceof StateChange.Compact begun) {
      compacted = compaction.after(begun);
    } else if (control instanceof StateChange.Led led) {
      compacted = compaction.after(led);
    } else if (control instanceof StateChange.Compacted round) {
      keep = Math.max(keep, firstNeeded(kept, round.index()));
      compacted = compaction.after(round);
    }
    long expired = next.expiredOffset();
    next =
        next.expiring(
            left.isEmpty() ? expired : Math.min(expired, left.getFirst().from()), expired);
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
        spentAfter(replaced, keep),
        owed,
        compacted,
        aborted);
  }

  private static long firstNeeded(List<KeptEvents> copies, long otherwise) {
    return copies.stream().mapToLong(KeptEvents::index).reduce(otherwise, Math::min);
  }

  private List<KeptEvents> spentAfter(List<KeptEvents> replaced, long firstIndex) {
    return replaced.isEmpty() && firstIndex == keepFrom
        ? spent
        : Stream.concat(spent.stream(), replaced.stream())
            .filter(copy -> copy.index() >= firstIndex)
            .toList();
  }

  /** Every copy that counts for something in the size of the log. */
  Stream<KeptEvents> copies() {
    return Stream.concat(kept.stream(), spent.stream());
  }

  /** The copies of events that have expired, and that only a legal hold keeps. */
  public List<KeptEvents> held() {
    return kept.subList(0, Copies.firstPast(kept, state.expiredOffset()));
  }

  /** The other copies, which compaction made. */
  public List<KeptEvents> survivors() {
    return kept.subList(held().size(), kept.size());
  }

  /** How much each of the log's files takes, in order, without the copies in it. */
  public long[] appendedBytes(List<Span> files) {
    long[] bytes = files.stream().mapToLong(Span::bytes).toArray();
    long[] starts = files.stream().mapToLong(Span::firstIndex).toArray();
    copies()
        .forEach(
            copy -> {
              int found = Arrays.binarySearch(starts, copy.index());
              int file = found < 0 ? ~found - 1 : found;
              if (file >= 0) {
                bytes[file] = Math.max(0, bytes[file] - copy.bytes());
              }
            });
    return bytes;
  }
}
