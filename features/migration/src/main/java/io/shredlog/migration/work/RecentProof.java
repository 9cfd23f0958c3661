package io.shredlog.migration.work;

import io.shredlog.env.Futures;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The key shards' proof for one partition, in one attempt at retirement. The attempt may wait for
 * hours, and a shard be lost meanwhile, so the proof lapses unless it is made again.
 */
final class RecentProof {
  private static final Duration RENEWED_AFTER = Duration.ofSeconds(10);
  private static final Duration LAPSES_AFTER = Duration.ofSeconds(30);

  private record Proof(BitSet ranges, long atNanos) {}

  private volatile @Nullable Proof latest;
  private CompletableFuture<?> asking = Futures.done();

  /** Asks for a proof, unless one is recent or on its way. */
  void renew(Supplier<CompletableFuture<BitSet>> prover, LongSupplier nanos) {
    if (asking.isDone() && (latest == null || isOlderThan(RENEWED_AFTER, nanos.getAsLong()))) {
      asking = prover.get().thenAccept(ranges -> latest = new Proof(ranges, nanos.getAsLong()));
    }
  }

  boolean hasLapsed(long nanos) {
    return isOlderThan(LAPSES_AFTER, nanos);
  }

  boolean covers(int range) {
    Proof proof = latest;
    return proof != null && proof.ranges.get(range);
  }

  /** Whether there is a proof, and it says nothing of the range. */
  boolean leavesOut(int range) {
    return latest != null && !covers(range);
  }

  private boolean isOlderThan(Duration age, long nanos) {
    Proof proof = latest;
    return proof != null && nanos - proof.atNanos > age.toNanos();
  }
}
