package io.shredlog.partitions.replica;

import io.shredlog.raft.core.Terms;
import io.shredlog.segmentlog.SegmentLog;

/**
 * Finds the last recovery that went on from a log. A leader's term doesn't tell: replicas that were
 * given up can hear of the later term, and elect each other in it.
 */
final class LastRecovery {
  private LastRecovery() {}

  /** Its number, or 0. Entries that have been dropped are taken at their term's word. */
  static long of(SegmentLog log) {
    long last = log.lastIndex();
    while (last >= log.firstIndex() && Terms.recoveries(log.term(last)) > 0) {
      // Only the survivor leads in a recovery's first term.
      long firstTerm = Terms.lastRecovery(log.term(last));
      long first = firstOfAtLeast(log, firstTerm, last);
      if (log.term(first) == firstTerm) {
        return Terms.recoveries(firstTerm);
      }
      last = first - 1;
    }
    return last == 0 ? 0 : Terms.recoveries(log.term(last));
  }

  private static long firstOfAtLeast(SegmentLog log, long term, long last) {
    long low = log.firstIndex();
    long high = last;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (log.term(middle) >= term) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
