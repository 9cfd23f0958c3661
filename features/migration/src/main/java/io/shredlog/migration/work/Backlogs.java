package io.shredlog.migration.work;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ranks a node's partitions by the work that they have left. Work leaves a slow node only through
 * the partitions that it shares, so a backfill ends everywhere at once only if each node always
 * serves its very longest. See journal/the-last-tenth.md.
 */
final class Backlogs {
  private Backlogs() {}

  /** Those in which something has happened, the longest first. */
  static List<Assignment> stirred(List<Assignment> all) {
    return all.stream()
        .filter(one -> one.stirred)
        .sorted(Comparator.comparingLong(one -> -one.unverified))
        .toList();
  }

  /** For each stream's id, the longest of the partitions that may be asked for a range now. */
  static Map<String, Assignment> longest(List<Assignment> all, long nanos) {
    var longest = new HashMap<String, Assignment>();
    for (Assignment one : all) {
      if (one.offersSealing(nanos)) {
        longest.merge(one.streamId, one, (a, b) -> b.unclaimed() > a.unclaimed() ? b : a);
      }
    }
    return longest;
  }

  /** Whether a partition has a quarter more left than half of its stream's on this node. */
  static boolean isBehind(Assignment one, Collection<Assignment> all) {
    long lead = 0;
    for (Assignment other : all) {
      if (other.streamId.equals(one.streamId)) {
        lead += other.unverified + other.unverified / 4 < one.unverified ? 1 : -1;
      }
    }
    return lead >= 0;
  }
}
