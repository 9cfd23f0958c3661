package io.shredlog.migration.audit;

import io.shredlog.log.Partition;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.TypeTally;
import io.shredlog.migration.flow.Pool;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether the old and new streams agree over some offsets. It reads both back from this
 * replica's disk through the consumers' read path, and knows nothing of the backfill.
 *
 * <p>An erasure can reach the two sides at different moments. But within a lease period this node
 * either has the tombstone or stops reading, so a difference that outlasts one is real.
 */
public final class Auditor {
  private static final List<Duration> WAITS =
      List.of(Duration.ofMillis(200), Duration.ofSeconds(6));

  /**
   * The tallies of every type, the types that differ, and the first offset that opens in neither
   * stream, or -1.
   */
  public record Verdict(List<TypeTally> tallies, List<Mismatch> mismatches, long firstUnopenable) {}

  private final Env env;
  private final Loop loop;
  private final Pool<Comparison.Scratch> scratches = new Pool<>(Comparison.Scratch::new);

  public Auditor(Env env, Loop loop) {
    this.env = env;
    this.loop = loop;
  }

  /** Compares a generation with the one before it, from one offset up to another. */
  public CompletableFuture<Verdict> audit(Partition partition, int generation, long from, long to) {
    var extent = new Comparison.Extent(partition, generation, from, to);
    return compare(extent).thenCompose(verdict -> settle(extent, verdict, 0));
  }

  /** Lets go of the buffers. */
  public void rest() {
    scratches.empty();
  }

  private CompletableFuture<Verdict> settle(Comparison.Extent extent, Verdict last, int waits) {
    if (last.mismatches.isEmpty() || waits == WAITS.size()) {
      return CompletableFuture.completedFuture(last);
    }
    return loop.sleep(WAITS.get(waits))
        .thenCompose(_ -> compare(extent))
        .thenCompose(
            again -> {
              List<Mismatch> lasting =
                  again.mismatches.stream().filter(last.mismatches::contains).toList();
              if (lasting.isEmpty() && !again.mismatches.isEmpty()) {
                throw Refusal.unavailable("Erasures keep overtaking the audit.");
              }
              return settle(
                  extent, new Verdict(again.tallies, lasting, again.firstUnopenable), waits + 1);
            });
  }

  private CompletableFuture<Verdict> compare(Comparison.Extent extent) {
    return scratches.lend(scratch -> new Comparison(extent, scratch).run(env));
  }
}
