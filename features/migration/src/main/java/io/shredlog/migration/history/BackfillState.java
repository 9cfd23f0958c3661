package io.shredlog.migration.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.shredlog.keyshards.TableMark;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.TypeTally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The replicated state of one generation's history in one partition. Immutable.
 *
 * <p>Invariant: the ranges tile the offsets from {@code start} to {@code boundary}, so one that is
 * missing can never pass for a gap. Within a round, a range's file never changes once named.
 *
 * @param round rises when an operator has ranges redone, or pauses; work from other rounds is
 *     ignored
 * @param bounds the first offset of each range, and then the boundary
 * @param tallies the sum over the verified ranges
 * @param keySources stand for every key in the ranges that are {@link Range#traced}
 */
public record BackfillState(
    int generation,
    int round,
    List<Long> bounds,
    List<Range> ranges,
    List<TypeTally> tallies,
    Tail tail,
    List<TableMark> keySources) {

  /** Release 0.1.0 stored no key sources. */
  public BackfillState {
    keySources = Objects.requireNonNullElse(keySources, List.of());
  }

  /** What has been opened of the events from the boundary on. */
  public record Tail(long verifiedTo, List<Opened> tallies) {
    /** Release 0.1.0 can't use a snapshot that lacks this member. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    List<Mismatch> mismatches() {
      return List.of();
    }
  }

  /** A build with nothing sealed yet. */
  public static BackfillState of(MigrationRecord.Planned plan) {

    return new BackfillState(
        plan.generation(),
        plan.round(),
        plan.bounds(),
        Collections.nCopies(plan.bounds().size() - 1, Range.UNSEALED),
        List.of(),
        new Tail(plan.bounds().getLast(), List.of()),
        List.of());
  }

  public long start() {
    return bounds.getFirst();
  }

  public long boundary() {
    return bounds.getLast();
  }

  /** The first offset of a range. */
  public long from(int index) {
    return bounds.get(index);
  }

  /** The offset after a range's last. */
  public long to(int index) {
    return bounds.get(index + 1);
  }

  /** The range that holds an offset from {@code start} up to {@code boundary}. */
  public int indexOf(long offset) {
    int found = Collections.binarySearch(bounds, offset);
    return found < 0 ? -found - 2 : found;
  }

  /** Every file that is named, in offset order. */
  public Stream<RangeRef> files() {
    return ranges.stream().map(Range::file).filter(Objects::nonNull);
  }

  /** How many offsets are in ranges that have no file. */
  public long unsealedOffsets() {
    return boundary() - start() - files().mapToLong(file -> file.to() - file.from()).sum();
  }

  /** How many offsets are in ranges that have not passed their audit. */
  public long unverifiedOffsets() {
    return IntStream.range(0, ranges.size())
        .filter(index -> !ranges.get(index).verified())
        .mapToLong(index -> to(index) - from(index))
        .sum();
  }

  /** Whether every range has been sealed, and has the auditor's verdict. */
  public boolean isSettled() {
    return ranges.stream().allMatch(range -> range.file() != null && !range.awaitsAudit());
  }

  /** Every mismatch that stands. */
  public List<Mismatch> mismatches() {
    return ranges.stream().flatMap(range -> range.mismatches().stream()).toList();
  }

  /** The state after a note of this generation. */
  public BackfillState apply(MigrationRecord note) {
    boolean current = note.round() == round;
    return switch (note) {
      case MigrationRecord.NewRound next when next.round() > round -> begin(next);
      case MigrationRecord.TasksGivenUp next when next.round() > round ->
          new BackfillState(generation, next.round(), bounds, ranges, tallies, tail, keySources);
      case MigrationRecord.Sealed sealed when current -> seal(sealed);
      case MigrationRecord.Blocked blocked when current -> block(blocked);
      case MigrationRecord.Audited audited when current -> audit(audited);
      case MigrationRecord.TailAudited audited when current -> auditTail(audited);
      case MigrationRecord.Planned _,
          MigrationRecord.NewRound _,
          MigrationRecord.TasksGivenUp _,
          MigrationRecord.Sealed _,
          MigrationRecord.Blocked _,
          MigrationRecord.Audited _,
          MigrationRecord.TailAudited _ ->
          this;
    };
  }

  /**
   * Whether a file can never be named, even by notes that this replica has yet to apply. A file
   * that is waiting for its note has been counted toward a majority, and must stay.
   */
  boolean disowns(RangeRef.Name name) {
    if (name.index() >= ranges.size()) {
      return true;
    }
    RangeRef named = ranges.get(name.index()).file();
    if (named != null && named.fileName().equals(name.rangeFile())) {
      return false;
    }
    return name.round() < round || (named != null && name.round() == round);
  }

  private BackfillState begin(MigrationRecord.NewRound next) {
    List<Range> kept =
        next.discardAll()
            ? Collections.nCopies(ranges.size(), Range.UNSEALED)
            : ranges.stream().map(r -> r.mismatches().isEmpty() ? r : r.reopened()).toList();
    return new BackfillState(
        generation,
        next.round(),
        bounds,
        kept,
        next.discardAll() ? List.of() : tallies,
        tail,
        next.discardAll() ? List.of() : keySources);
  }

  private BackfillState seal(MigrationRecord.Sealed note) {
    int index = note.file().index();
    Range range = ranges.get(index);
    return range.file() != null
        ? this
        : with(index, range.sealed(note.file(), note.by(), note.quarantined()), List.of());
  }

  private BackfillState block(MigrationRecord.Blocked note) {
    Range range = ranges.get(note.index());
    return range.blockedAtVersion() <= note.policyVersion()
            && range.awaitsSealing(note.policyVersion(), _ -> true)
        ? with(note.index(), range.blocked(note.policyVersion(), note.findings()), List.of())
        : this;
  }

  private BackfillState audit(MigrationRecord.Audited note) {
    Range range = ranges.get(note.index());
    if (range.file() == null || !range.mismatches().isEmpty()) {
      return this;
    }
    boolean counts = note.mismatches().isEmpty() && !range.tallied();
    Range audited = range.audited(note.mismatches(), note.keySources() != null);
    return with(note.index(), audited, counts ? note.tallies() : List.of())
        .keyedBy(Objects.requireNonNullElse(note.keySources(), List.of()));
  }

  private BackfillState auditTail(MigrationRecord.TailAudited note) {
    if (note.from() != tail.verifiedTo()) {
      return this;
    }
    var opened = Stream.concat(tail.tallies().stream(), note.tallies().stream()).toList();
    var next = new Tail(note.to(), Opened.sum(opened));
    return new BackfillState(generation, round, bounds, ranges, tallies, next, keySources);
  }

  private BackfillState with(int index, Range range, List<TypeTally> added) {
    var changed = new ArrayList<>(ranges);
    changed.set(index, range);
    return new BackfillState(
        generation, round, bounds, changed, sum(tallies, added), tail, keySources);
  }

  private BackfillState keyedBy(List<TableMark> sources) {
    return new BackfillState(
        generation, round, bounds, ranges, tallies, tail, TableMark.union(keySources, sources));
  }

  private static List<TypeTally> sum(List<TypeTally> some, List<TypeTally> more) {
    return TypeTally.sum(Stream.concat(some.stream(), more.stream()).toList());
  }
}
