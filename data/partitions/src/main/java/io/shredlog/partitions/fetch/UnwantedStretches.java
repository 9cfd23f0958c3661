package io.shredlog.partitions.fetch;

import java.util.ArrayList;
import java.util.List;

/**
 * Where a consumer has lately found nothing that it wants. Several clients may share its name and
 * stand far apart, so each place has a stretch of its own.
 */
final class UnwantedStretches {
  private static final int MOST = 32;

  /** No event of these types lies from one offset up to another, under this many policies. */
  record Stretch(List<String> types, int policies, long from, long to) {
    boolean holdsFor(List<String> wanted, int attached) {
      return policies == attached && types.equals(wanted);
    }
  }

  /** All but the latest, the least recently extended first. */
  private final List<Stretch> earlier = new ArrayList<>();

  private boolean hasEarlier;

  // The latest, which is usually the only one, lies here. It may be empty.
  private List<String> latestTypes = List.of();
  private int latestPolicies;
  private long latestFrom;
  private long latestTo;

  long touch() {
    return latestTo;
  }

  /** The first offset, from one on, that is not known to be unwanted. */
  long skipFrom(long offset, List<String> types, int policies) {
    for (int i = 0; i <= earlierCount(); i++) {
      Stretch known = get(i);
      if (offset >= known.from && offset < known.to && known.holdsFor(types, policies)) {
        return known.to;
      }
    }
    return offset;
  }

  /** A client has been answered from an offset, and has nothing to get in the last stretch. */
  void passed(long askedOffset, Stretch last) {
    long from = last.from;
    long to = last.to;
    List<Stretch> kept = new ArrayList<>();
    for (int i = 0; i <= earlierCount(); i++) {
      Stretch known = get(i);
      if (known.from >= known.to || !known.holdsFor(last.types, last.policies)) {
        continue;
      }
      if (known.from > last.to || known.to < askedOffset) {
        kept.add(known);
      } else if (known.to >= last.from) {
        from = Math.min(from, known.from);
        to = Math.max(to, known.to);
      }
    }
    if (from < to && kept.size() >= MOST) {
      kept.removeFirst();
    }
    if (hasEarlier || !kept.isEmpty()) {
      earlier.clear();
      hasEarlier = earlier.addAll(kept);
    }
    // Storing a reference costs the collector work, even if it is the same.
    if (!latestTypes.equals(last.types)) {
      latestTypes = last.types;
    }
    latestPolicies = last.policies;
    latestFrom = from;
    latestTo = to;
  }

  private int earlierCount() {
    return hasEarlier ? earlier.size() : 0;
  }

  private Stretch get(int index) {
    return index < earlierCount()
        ? earlier.get(index)
        : new Stretch(latestTypes, latestPolicies, latestFrom, latestTo);
  }
}
