package io.shredlog.keeper.ledger;

import io.shredlog.cluster.marks.KeyMove;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the ledger that says what is kept of people who are otherwise erased. It has nothing
 * for each person: a keep covers a span of positions, and the kept ids follow from the ids there.
 *
 * <p>Invariant: for each purpose that had started when a person's own id got its erasure entry,
 * their id for it has an entry too, or is counted in the {@code left} of that position's keep.
 */
public final class Keeps {
  /** Without the basis, of which a snapshot gives each keep its own copy. */
  private static final int KEEP_BYTES = 300;

  private static final int REACH_BYTES = 80;

  /** What is kept, why, and until when. */
  public record Kept(String purpose, @Nullable String basis, long untilMillis) {}

  /**
   * One purpose of the people whose own ids are after one position, through another.
   *
   * @param ended how far its date has been acted on. Those who were held then wait for their
   *     release.
   * @param left how many of the kept ids have no erasure entry
   * @param last the last position among those that have one
   */
  record Keep(Kept what, long after, long through, long ended, int left, long last) {}

  /**
   * A request that was told to wait for one position also named ids that earlier runs have.
   *
   * @param first before release 0.5.0, the first position of those that are kept; since then, the
   *     awaited one
   * @param shared those of them that its own run's people share, as two spellings may
   * @param named from release 0.5.0, all that are kept
   */
  record Reach(long position, long first, long[] shared, long @Nullable [] named) {
    LongStream allNamed() {
      return named == null ? LongStream.empty() : LongStream.of(named);
    }
  }

  // By their spans' ends, and then by purpose. The keeps of one run have one span.
  private final NavigableMap<Long, SortedMap<String, Keep>> spans = new TreeMap<>();
  private final NavigableSet<Keep> unended =
      new TreeSet<>(
          Comparator.comparingLong((Keep keep) -> keep.what.untilMillis)
              .thenComparingLong(Keep::through)
              .thenComparing(keep -> keep.what.purpose));
  private final NavigableMap<Long, Reach> reaches = new TreeMap<>();
  private long heapBytes;
  private long left;

  long heapBytes() {
    return heapBytes + (long) REACH_BYTES * reaches.size();
  }

  /** How many erasure entries are yet to come. */
  public long left() {
    return left;
  }

  /** Those of the person at a position. */
  Collection<Keep> at(long position) {
    var span = spans.ceilingEntry(position);
    return span != null && span.getValue().firstEntry().getValue().after < position
        ? span.getValue().values()
        : List.of();
  }

  @Nullable Keep at(long position, String purpose) {
    return at(position).isEmpty() ? null : spans.ceilingEntry(position).getValue().get(purpose);
  }

  /** Those whose date has come, and has not been acted on, the earliest first. */
  private Stream<Keep> due(long nowMillis) {
    return unended.stream().takeWhile(keep -> keep.what.untilMillis <= nowMillis);
  }

  /** The same, but for those whose values are moving to a purpose that their people still keep. */
  Stream<Keep> due(long nowMillis, List<KeyMove> moves) {
    return due(nowMillis)
        .filter(keep -> moves.stream().noneMatch(move -> holdsUp(move, keep, nowMillis)));
  }

  private boolean holdsUp(KeyMove move, Keep keep, long nowMillis) {
    Keep other = move.from().equals(keep.what.purpose) ? at(keep.through, move.to()) : null;
    return other != null && other.left > 0 && other.what.untilMillis > nowMillis;
  }

  public boolean anyDue(long nowMillis, List<KeyMove> moves) {
    return due(nowMillis, moves).findAny().isPresent();
  }

  /** The moves that some date waits for. */
  public List<KeyMove> awaited(long nowMillis, List<KeyMove> moves) {
    return moves.stream()
        .filter(move -> due(nowMillis).anyMatch(keep -> holdsUp(move, keep, nowMillis)))
        .toList();
  }

  void put(Keep keep) {
    Keep old =
        spans.computeIfAbsent(keep.through, _ -> new TreeMap<>()).put(keep.what.purpose, keep);
    if (old == null) {
      heapBytes += KEEP_BYTES + Objects.toString(keep.what.basis, "").length();
    }
    left += keep.left - (old == null ? 0 : old.left);
    unended.remove(keep);
    if (keep.left > 0 && keep.ended < keep.through) {
      unended.add(keep);
    }
  }

  /** Notes that so many of a keep's ids have got their erasure entries, by a position. */
  void countErased(long through, String purpose, int count, long position) {
    Keep old = Objects.requireNonNull(at(through, purpose));
    put(new Keep(old.what, old.after, through, old.ended, old.left - count, position));
  }

  void noteEnded(long position, String purpose) {
    Keep old = Objects.requireNonNull(at(position, purpose));
    put(new Keep(old.what, old.after, old.through, position, old.left, old.last));
  }

  void add(Reach reach) {
    heapBytes += Long.BYTES * (reach.shared.length + reach.allNamed().count());
    reaches.merge(
        reach.position,
        reach,
        (old, _) ->
            new Reach(
                old.position,
                Math.min(old.first, reach.first),
                old.shared,
                reach.named == null
                    ? old.named
                    : LongStream.concat(old.allNamed(), reach.allNamed()).toArray()));
  }

  Reach reachOf(long position) {
    return reaches.getOrDefault(position, new Reach(position, position, new long[0], null));
  }

  /** Those of the people from one position through another. */
  Stream<Keep> within(long first, long last) {
    return Stream.concat(
        at(last).stream(),
        spans.subMap(first, last).values().stream().flatMap(span -> span.values().stream()));
  }

  List<Keep> all() {
    return spans.values().stream().flatMap(span -> span.values().stream()).toList();
  }

  List<Reach> reaches() {
    return List.copyOf(reaches.values());
  }
}
