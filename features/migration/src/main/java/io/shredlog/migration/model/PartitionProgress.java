package io.shredlog.migration.model;

import io.shredlog.env.Method;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.TypeTally;
import io.shredlog.raft.GroupId;
import java.util.List;

/**
 * What a partition's leader says of one generation.
 *
 * @param policyVersion the newest attached, or 0
 * @param round the build's round, or -1 until the boundary is committed and the ranges are planned
 * @param rangesUnconfirmed ranges whose key ids have yet to be confirmed for retirement
 * @param awaitsTransaction one that spans the boundary keeps the ranges from being planned
 */
public record PartitionProgress(
    int policyVersion,
    int round,
    long eventsTotal,
    long eventsSealed,
    long eventsVerified,
    int rangesUnverified,
    int rangesBlocked,
    int rangesUnconfirmed,
    List<FindingGroup> findings,
    List<Mismatch> mismatches,
    List<TypeTally> historyTallies,
    List<Opened> liveTallies,
    boolean awaitsTransaction) {

  /** Asks a partition's leader. */
  public static final Method<Query, PartitionProgress> ASK =
      Method.of("migration.progress", Method.Lane.LIVE, Query.class, PartitionProgress.class);

  /** Which generation of which partition. */
  public record Query(GroupId group, int generation) {}

  /** The progress of a partition that has no ranges yet. */
  public static PartitionProgress unplanned(
      int policyVersion, long eventsTotal, boolean awaitsTransaction) {
    return new PartitionProgress(
        policyVersion,
        -1,
        eventsTotal,
        0,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        awaitsTransaction);
  }

  /** The progress of a partition that was added in that generation. */
  public static PartitionProgress withoutHistory(int policyVersion, int round) {
    return new PartitionProgress(
        policyVersion, round, 0, 0, 0, 0, 0, 0, List.of(), List.of(), List.of(), List.of(), false);
  }
}
