package io.shredlog.keeper.ledger;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * By reference, the people who were asked for after another request had got their erasure entries.
 */
final class Repeats {
  private static final int REF_BYTES = 300;
  private static final int POSITION_BYTES = 64;
  private static final int MOST_FOUND = 20;

  /** Who last added to a reference, and when. The positions rise. */
  record Repeat(String ref, String principal, long atMillis, long[] positions) {
    long heapBytes() {
      return heapBytesOf(ref, positions.length);
    }
  }

  private record Entry(String principal, long atMillis, NavigableSet<Long> positions) {}

  private final NavigableMap<String, Entry> byRef = new TreeMap<>();
  private long heapBytes;

  /** Of some positions, and of their reference if it is given. */
  static long heapBytesOf(@Nullable String ref, int positions) {
    return (ref == null ? 0 : REF_BYTES + ref.length()) + (long) POSITION_BYTES * positions;
  }

  long heapBytes() {
    return heapBytes;
  }

  boolean has(String ref, long position) {
    Entry entry = byRef.get(ref);
    return entry != null && entry.positions.contains(position);
  }

  void add(Repeat repeat) {
    Entry old = byRef.get(repeat.ref);
    NavigableSet<Long> positions = old == null ? new TreeSet<>() : old.positions;
    heapBytes -= old == null ? 0 : heapBytesOf(repeat.ref, positions.size());
    Arrays.stream(repeat.positions).forEach(positions::add);
    heapBytes += heapBytesOf(repeat.ref, positions.size());
    byRef.put(repeat.ref, new Entry(repeat.principal, repeat.atMillis, positions));
  }

  @Nullable Repeat get(String ref) {
    Entry entry = byRef.get(ref);
    return entry == null ? null : repeatOf(ref, entry);
  }

  /** The newest few references that contain a text, which is in lower case. */
  List<String> newestLike(String text) {
    return byRef.entrySet().stream()
        .filter(entry -> entry.getKey().toLowerCase(Locale.ROOT).contains(text))
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().atMillis))
        .limit(MOST_FOUND)
        .map(Map.Entry::getKey)
        .toList();
  }

  List<Repeat> all() {
    return byRef.entrySet().stream().map(e -> repeatOf(e.getKey(), e.getValue())).toList();
  }

  private static Repeat repeatOf(String ref, Entry entry) {
    long[] positions = entry.positions.stream().mapToLong(Long::longValue).toArray();
    return new Repeat(ref, entry.principal, entry.atMillis, positions);
  }
}
