package io.shredlog.keeper.ledger;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * By reference and purpose, the people who were asked for after another request had got their
 * erasure entries.
 */
final class Repeats {
  private static final int REF_BYTES = 300;
  private static final int POSITION_BYTES = 64;

  /**
   * Who last added to a reference, and when. The positions rise.
   *
   * @param purpose if that alone was asked for. The positions are then those of the ids for it.
   * @param ofExactIds those of the positions that each count as a person. Before release 0.7.0 they
   *     were noted only with a purpose, and otherwise every exact id counts.
   * @param awaited for each position, that of the command which asked for it again, or 0 if that
   *     was before release 0.7.0; absent if all were
   */
  record Repeat(
      String ref,
      String principal,
      long atMillis,
      long[] positions,
      @Nullable String purpose,
      long @Nullable [] ofExactIds,
      long @Nullable [] awaited) {
    LongStream eachAwaited() {
      return awaited == null ? LongStream.empty() : LongStream.of(awaited).filter(at -> at > 0);
    }

    long lastAwaited() {
      return eachAwaited().reduce(positions[positions.length - 1], Math::max);
    }

    int people(LongPredicate isExact) {
      long unnoted =
          IntStream.range(0, purpose == null ? positions.length : 0)
              .filter(n -> (awaited == null || awaited[n] == 0) && isExact.test(positions[n]))
              .count();
      return (int) unnoted + (ofExactIds == null ? 0 : ofExactIds.length);
    }

    long heapBytes() {
      return heapBytesOf(ref, positions.length);
    }
  }

  /** What a {@link Repeat} says of one position. Those of one command share two of these. */
  private record Noted(boolean ofExactId, long awaited) {}

  private record Entry(String principal, long atMillis, NavigableMap<Long, Noted> positions) {}

  private record Key(String ref, @Nullable String purpose) {}

  private final NavigableMap<Key, Entry> byRef =
      new TreeMap<>(
          Comparator.comparing(Key::ref).thenComparing(key -> Objects.toString(key.purpose, "")));
  private long heapBytes;

  /** Of some positions, and of their reference if it is given. */
  static long heapBytesOf(@Nullable String ref, int positions) {
    return (ref == null ? 0 : REF_BYTES + ref.length()) + (long) POSITION_BYTES * positions;
  }

  long heapBytes() {
    return heapBytes;
  }

  boolean has(String ref, @Nullable String purpose, long position) {
    Entry entry = byRef.get(new Key(ref, purpose));
    return entry != null && entry.positions.containsKey(position);
  }

  /** The position that the repeat of another waits for, or 0 if there is none. */
  long awaitedFor(String ref, @Nullable String purpose, long position) {
    Entry entry = byRef.get(new Key(ref, purpose));
    Noted noted = entry == null ? null : entry.positions.get(position);
    return noted == null ? 0 : noted.awaited;
  }

  void add(Repeat repeat) {
    var key = new Key(repeat.ref, repeat.purpose);
    Entry old = byRef.get(key);
    NavigableMap<Long, Noted> positions = old == null ? new TreeMap<>() : old.positions;
    heapBytes -= old == null ? 0 : heapBytesOf(repeat.ref, positions.size());
    Set<Long> exact =
        repeat.ofExactIds == null
            ? Set.of()
            : LongStream.of(repeat.ofExactIds).boxed().collect(Collectors.toSet());
    var shared = new HashMap<Noted, Noted>();
    for (int n = 0; n < repeat.positions.length; n++) {
      long position = repeat.positions[n];
      var noted =
          new Noted(exact.contains(position), repeat.awaited == null ? 0 : repeat.awaited[n]);
      positions.putIfAbsent(position, shared.computeIfAbsent(noted, first -> first));
    }
    heapBytes += heapBytesOf(repeat.ref, positions.size());
    byRef.put(key, new Entry(repeat.principal, repeat.atMillis, positions));
  }

  /** That of whole people comes first. */
  List<Repeat> of(String ref) {
    return byRef.tailMap(new Key(ref, null)).entrySet().stream()
        .takeWhile(entry -> entry.getKey().ref.equals(ref))
        .map(Repeats::repeatOf)
        .toList();
  }

  /** The newest few whose references contain a text, which is in lower case. */
  Stream<Repeat> newestLike(String text) {
    return newest(entry -> entry.getKey().ref.toLowerCase(Locale.ROOT).contains(text));
  }

  /** The newest few that asked again for any of these positions. */
  Stream<Repeat> newestOf(long[] positions) {
    return newest(
        entry -> Arrays.stream(positions).anyMatch(entry.getValue().positions::containsKey));
  }

  private Stream<Repeat> newest(Predicate<Map.Entry<Key, Entry>> wanted) {
    return byRef.entrySet().stream()
        .filter(wanted)
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().atMillis))
        .limit(LedgerQueries.MOST_REPEATS)
        .map(Repeats::repeatOf);
  }

  List<Repeat> all() {
    return byRef.entrySet().stream().map(Repeats::repeatOf).toList();
  }

  private static Repeat repeatOf(Map.Entry<Key, Entry> one) {
    Key key = one.getKey();
    Entry entry = one.getValue();
    long[] positions = entry.positions.keySet().stream().mapToLong(Long::longValue).toArray();
    long[] awaited = entry.positions.values().stream().mapToLong(Noted::awaited).toArray();
    boolean anyAwaited = LongStream.of(awaited).anyMatch(at -> at > 0);
    return new Repeat(
        key.ref,
        entry.principal,
        entry.atMillis,
        positions,
        key.purpose,
        key.purpose == null && !anyAwaited
            ? null
            : entry.positions.entrySet().stream()
                .filter(noted -> noted.getValue().ofExactId)
                .mapToLong(Map.Entry::getKey)
                .toArray(),
        anyAwaited ? awaited : null);
  }
}
