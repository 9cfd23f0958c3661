package io.shredlog.raft.core;

import io.shredlog.raft.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Where a snapshot stands in the log.
 *
 * @param index the last entry that it covers
 * @param term no entry that it covers is of a later term
 * @param baseIndex the entry just before the log that goes with it; at most {@code index}
 * @param lastRecovery see {@link LastRecovery}; absent before release 0.7.0
 */
public record SnapshotPoint(
    long index,
    long term,
    Membership membership,
    long baseIndex,
    long baseTerm,
    @Nullable Long lastRecovery) {
  /** This snapshot, to go with the other's log. */
  public SnapshotPoint withBaseOf(SnapshotPoint other) {
    return new SnapshotPoint(
        index, term, membership, other.baseIndex, other.baseTerm, lastRecovery);
  }
}
