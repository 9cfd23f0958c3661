package io.shredlog.migration.work;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Cuts offsets into ranges of equal span. A file with a huge gap, such as a recovery leaves, is a
 * range by itself: counting its offsets would put all other events into one or two ranges.
 */
final class RangeBounds {
  private record Stretch(long from, long to) {}

  /** A file of events, which begin at the end of the file before. */
  record File(long endOffset, long bytes) {}

  private RangeBounds() {}

  /**
   * Cuts further each range that would have over twice the bytes wanted, because its events are
   * larger than the others. A file's bytes are taken to be spread evenly over its offsets.
   */
  static List<Long> cutHeavy(List<Long> bounds, List<File> files, long wantedBytes) {
    var weights = new Weights(bounds.getFirst(), files);
    var cut = new TreeSet<>(bounds);
    for (int index = 1; index < bounds.size(); index++) {
      long from = bounds.get(index - 1);
      long to = bounds.get(index);
      if (weights.between(from, to) > 2.0 * wantedBytes) {
        for (; from < to; from = weights.reach(from, to, wantedBytes)) {
          cut.add(from);
        }
      }
    }
    return List.copyOf(cut);
  }

  /** About how many bytes lie before each offset. */
  private static final class Weights {
    private final TreeMap<Long, Long> before = new TreeMap<>();

    Weights(long start, List<File> files) {
      before.put(start, 0L);
      for (File file : files) {
        if (file.endOffset > before.lastKey()) {
          before.put(file.endOffset, before.lastEntry().getValue() + file.bytes);
        }
      }
    }

    double between(long from, long to) {
      return at(to) - at(from);
    }

    /** The furthest offset, past the first and up to the limit, within that many bytes. */
    long reach(long from, long limit, long bytes) {
      long low = from + 1;
      for (long high = limit; low < high; ) {
        long middle = high - (high - low) / 2;
        if (between(from, middle) <= bytes) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }

    private double at(long offset) {
      Map.Entry<Long, Long> low = Objects.requireNonNull(before.floorEntry(offset));
      Map.Entry<Long, Long> high = before.higherEntry(offset);
      return high == null
          ? low.getValue()
          : low.getValue()
              + (double) (high.getValue() - low.getValue())
                  * (offset - low.getKey())
                  / (high.getKey() - low.getKey());
    }
  }

  /**
   * The first offset of each range, and then the boundary.
   *
   * @param fileEnds the offset after each of the files that hold the events, in order
   * @param count about how many ranges to make
   */
  static List<Long> of(long start, long boundary, List<Long> fileEnds, long count) {
    List<Stretch> sparse = new ArrayList<>();
    long from = start;
    for (long end : fileEnds) {
      long to = Math.clamp(end, from, boundary);
      if (to - from > Integer.MAX_VALUE) {
        sparse.add(new Stretch(from, to));
      }
      from = to;
    }
    long dense = boundary - start - sparse.stream().mapToLong(file -> file.to - file.from).sum();
    long span = Math.max(1, Math.ceilDiv(dense, count));
    sparse.add(new Stretch(boundary, boundary));

    List<Long> bounds = new ArrayList<>();
    long next = start;
    for (Stretch file : sparse) {
      for (; next < file.from; next += span) {
        bounds.add(next);
      }
      bounds.add(file.from);
      next = file.to;
    }
    return bounds;
  }
}
