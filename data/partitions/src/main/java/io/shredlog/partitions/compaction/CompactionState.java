package io.shredlog.partitions.compaction;

import io.shredlog.partitions.replica.StateChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far a partition has been compacted. It is replicated, and says nothing of any key.
 *
 * @param ledMillis the partition's own clock, which counts steady time under a leader
 * @param covered by that clock, when passes first reached some offsets, in order
 * @param mapFrom no record below this supersedes another that is left
 * @param firstTombstone the first that only its time keeps
 * @param pass the one that has begun, which any leader goes on with
 * @param passes how many have ended
 * @param rewrites how many entries have changed what is left
 * @param keptFor if the last round kept records only for the legal holds, a hash of those holds,
 *     and otherwise 0. It decides only when a pass is due.
 * @param young what the last round kept only for its youth. It too decides only when a pass is due.
 * @param dirt the age of uncovered events that their timestamps don't tell
 */
public record CompactionState(
    long ledMillis,
    List<Covered> covered,
    long mapFrom,
    long firstTombstone,
    @Nullable Pass pass,
    long passes,
    long rewrites,
    int keptFor,
    Sieve.@Nullable Young young,
    @Nullable Dirt dirt) {
  public static final CompactionState NONE =
      new CompactionState(0, List.of(), 0, Long.MAX_VALUE, null, 0, 0, 0, null, null);

  /** Stands for no holds: the last round kept what an interrupted one had written. */
  static final int KEPT_FOR_NOTHING = -1;

  private static final int MOST_TIMES = 64;

  /** By that time, a pass had covered the offsets below that one. */
  public record Covered(long through, long atMillis) {}

  /** By that time, there were events from that offset on. */
  public record Dirt(long from, long sinceMillis) {}

  /** A pass up to a goal, whose present round has written what is left below {@code reached}. */
  public record Pass(long goal, long reached) {}

  /** A pass has covered every offset below this. */
  long through() {
    return covered.isEmpty() ? 0 : covered.getLast().through;
  }

  /** No record below this supersedes one that a coming pass will drop, unless a hold ends. */
  long settledBelow() {
    return young != null || keptFor == KEPT_FOR_NOTHING ? mapFrom : through();
  }

  /** The offset below which every tombstone had been covered by a time. */
  long coveredBy(long millis) {
    return covered.stream()
        .takeWhile(mark -> mark.atMillis <= millis)
        .mapToLong(Covered::through)
        .max()
        .orElse(0);
  }

  /** Whether a tombstone that only its time keeps had been covered by a time. */
  boolean hasTombstoneCoveredBy(long millis) {
    return firstTombstone < coveredBy(millis);
  }

  public CompactionState after(StateChange.Compact begun) {
    return pass != null && pass.goal >= begun.goal()
        ? this
        : with(new Pass(begun.goal(), 0), rewrites);
  }

  /** After the survivors between two offsets, of a partition that starts at a third. */
  public CompactionState afterSurvivors(long from, long to, long start) {
    boolean followsOn = pass != null && from <= Math.max(pass.reached, start);
    return with(pass != null && followsOn ? new Pass(pass.goal, to) : pass, rewrites + 1);
  }

  public CompactionState after(StateChange.Compacted round) {
    Pass next =
        pass == null || round.last() || pass.goal <= round.through()
            ? null
            : new Pass(pass.goal, 0);
    return new CompactionState(
        round.atMillis(),
        coveredAfter(round),
        round.mapFrom(),
        round.firstTombstone(),
        next,
        next == null ? passes + 1 : passes,
        rewrites,
        round.keptFor(),
        round.young(),
        dirt);
  }

  public CompactionState after(StateChange.Led led) {
    return new CompactionState(
        led.millis(),
        covered,
        mapFrom,
        firstTombstone,
        pass,
        passes,
        rewrites,
        keptFor,
        young,
        led.dirt());
  }

  private List<Covered> coveredAfter(StateChange.Compacted round) {
    var times = new TreeMap<Long, Long>();
    covered.forEach(
        mark -> times.putIfAbsent(Math.min(mark.through, round.timedFrom()), mark.atMillis));
    times.putIfAbsent(Math.max(through(), round.through()), round.atMillis());
    return thinned(
        times.tailMap(Math.min(round.spentBelow(), round.timedFrom())).entrySet().stream()
            .map(mark -> new Covered(mark.getKey(), mark.getValue()))
            .toList());
  }

  /** After a migration, or retention, has laid out anew what a round had written. */
  public CompactionState withRoundUndone() {
    return pass == null ? this : with(new Pass(pass.goal, 0), rewrites);
  }

  private CompactionState with(@Nullable Pass next, long rewritten) {
    return new CompactionState(
        ledMillis, covered, mapFrom, firstTombstone, next, passes, rewritten, keptFor, young, dirt);
  }

  /**
   * Forgets the time whose neighbours are closest. Its tombstones take the next, and stay longer.
   */
  private static List<Covered> thinned(List<Covered> marks) {
    if (marks.size() <= MOST_TIMES) {
      return marks;
    }
    int closest =
        IntStream.range(1, marks.size() - 1)
            .boxed()
            .min(
                Comparator.comparingLong(
                    at -> marks.get(at + 1).atMillis - marks.get(at - 1).atMillis))
            .orElseThrow();
    var fewer = new ArrayList<>(marks);
    fewer.remove(closest);
    return fewer;
  }
}
