package io.shredlog.migration.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.log.LargeEvents;
import io.shredlog.log.Partition;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.TypeTally;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Pool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Decides whether the old and new streams agree over some offsets. It reads both back from this
 * replica's disk through the consumers' read path, and knows nothing of the backfill.
 */
public final class Auditor {
  /** The tallies of every type, and the types that differ. */
  public record Verdict(List<TypeTally> tallies, List<Mismatch> mismatches) {}

  /**
   * What opened of some live events.
   *
   * @param firstUnopenable the first offset that does not open, or -1
   */
  public record LiveVerdict(List<Opened> opened, long firstUnopenable) {}

  private final Env env;
  private final LedgerEnd ledgerEnd;
  private final int sealedPageBytes;
  private final Pool<Comparison.Scratch> scratches;

  public Auditor(NodeContext node, LedgerEnd ledgerEnd, int mostAtOnce) {
    this.scratches =
        new Pool<>(mostAtOnce, () -> new Comparison.Scratch(LargeEvents.ORDINARY_BYTES));
    this.env = node.env();
    // A small page stays in a core's cache, but each asks every key shard that is not on this node.
    this.sealedPageBytes =
        Math.clamp(node.settings().keyShards() * (32L << 10), 320 << 10, 3 << 20);
    this.ledgerEnd = ledgerEnd;
  }

  /** Compares a generation with the one before it, from one offset up to another. */
  public CompletableFuture<Verdict> audit(Partition partition, int generation, long from, long to) {
    var extent = new Comparison.Extent(partition, generation, from, to, sealedPageBytes);
    return withScratch(partition, scratch -> new Comparison(extent, scratch, ledgerEnd).run(env));
  }

  /** Opens events from a generation's marker on, which both streams share. */
  public CompletableFuture<LiveVerdict> open(
      Partition partition, int generation, long from, long to) {
    var extent = new Comparison.Extent(partition, generation, from, to, sealedPageBytes);
    return withScratch(partition, scratch -> new LiveCheck(extent, scratch.newPage()).run(env));
  }

  private <T> CompletableFuture<T> withScratch(
      Partition partition, Function<Comparison.Scratch, CompletableFuture<T>> work) {
    return partition
        .largeEvents()
        .run(
            env.threads().bulk(),
            limit ->
                limit > LargeEvents.ORDINARY_BYTES
                    ? work.apply(new Comparison.Scratch(limit))
                    : scratches.lend(work));
  }

  /** Lets go of the buffers. */
  public void rest() {
    scratches.empty();
  }
}
