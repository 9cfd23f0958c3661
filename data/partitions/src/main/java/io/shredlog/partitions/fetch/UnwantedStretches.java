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

  /** The least recently extended first. */
  private final List<Stretch> stretches = new ArrayList<>();

  /** The first offset, from one on, that is not known to be unwanted. */
  long skipFrom(long offset, List<String> types, int policies) {
    for (Stretch known : stretches) {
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
    for (var each = stretches.iterator(); each.hasNext(); ) {
      Stretch known = each.next();
      if (!known.holdsFor(last.types, last.policies)) {
        each.remove();
      } else if (known.from <= last.to && known.to >= askedOffset) {
        each.remove();
        if (known.to >= last.from) {
          from = Math.min(from, known.from);
          to = Math.max(to, known.to);
        }
      }
    }
    if (from < to) {
      stretches.add(new Stretch(last.types, last.policies, from, to));
    }
    if (stretches.size() > MOST) {
      stretches.removeFirst();
    }
  }
}
