package io.shredlog.migration.audit;

import io.shredlog.env.Refusal;
import io.shredlog.keyshards.ErasureGuard;
import org.jspecify.annotations.Nullable;

/**
 * The offsets to audit in a generation.
 *
 * @param sealedPageBytes about how much of the sealed stream shares one look-up of keys
 * @param largestEventBytes see {@link io.shredlog.partitions.LargeEvents}
 */
record Extent(
    AuditedReplica partition,
    int generation,
    long from,
    long to,
    int sealedPageBytes,
    int largestEventBytes) {

  /** The offset of a cursor that has passed the last event. */
  static final long END = Long.MAX_VALUE;

  /** Whether someone in a look-up has been erased since. */
  static boolean isOvertaken(@Nullable ErasureGuard ticket) {
    ErasureGuard.State state = ticket == null ? ErasureGuard.State.VALID : ticket.check();
    if (state == ErasureGuard.State.NO_LEASE) {
      throw Refusal.unavailable("This node has no lease, so it cannot judge a difference.");
    }
    return state == ErasureGuard.State.STALE;
  }
}
