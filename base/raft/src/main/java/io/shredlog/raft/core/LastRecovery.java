package io.shredlog.raft.core;

/**
 * Finds the last recovery that went on from a log. A leader's term doesn't tell: replicas that were
 * given up can hear of the later term, and elect each other in it.
 */
final class LastRecovery {
  private LastRecovery() {}

  /**
   * Its number, or 0. A snapshot says it for the entries that it covers. If it is too old to, those
   * that have been dropped are taken at their term's word.
   */
  static long upTo(RaftLog log, long index) {
    Long covered = index >= log.snapshot().index() ? log.snapshot().lastRecovery() : null;
    long floor = covered == null ? log.firstIndex() - 1 : log.snapshot().index();
    long last = Math.max(index, floor);
    while (last > floor && Terms.recoveries(log.term(last)) > 0) {
      // Only the survivor leads in a recovery's first term.
      long firstTerm = Terms.lastRecovery(log.term(last));
      long before = Math.max(floor, log.lastAtMost(last, firstTerm - 1));
      if (log.term(before + 1) == firstTerm) {
        return Terms.recoveries(firstTerm);
      }
      last = before;
    }
    return last == floor && covered != null ? covered : Terms.recoveries(log.term(last));
  }
}
