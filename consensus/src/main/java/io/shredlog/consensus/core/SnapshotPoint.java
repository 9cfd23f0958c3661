package io.shredlog.consensus.core;

import io.shredlog.consensus.Membership;

/**
 * Where a snapshot stands in the log.
 *
 * @param index the last entry that it covers
 * @param baseIndex the entry just before the log that goes with it; at most {@code index}
 */
public record SnapshotPoint(long index, Membership membership, long baseIndex, long baseTerm) {}
