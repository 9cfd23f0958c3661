package io.shredlog.migration.audit;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Env;
import io.shredlog.env.Pool;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.LedgerEnd;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.TypeTally;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.RangeFile;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.lending.Wanted;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.SealCheck;
import io.shredlog.sealing.StreamRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Decides whether the old and new streams agree over some offsets. It reads both back from this
 * replica's disk, applies the policy to the old one itself, and opens the new one as consumers do.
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

  private record Scratch(OldSide.Scratch old, SealedSide.Scratch fresh) {
    Scratch(int largestEventBytes) {
      this(new OldSide.Scratch(largestEventBytes), new SealedSide.Scratch());
    }
  }

  @FunctionalInterface
  private interface Work<T> {
    CompletableFuture<T> run(Extent extent, OldSide.Scratch old, SealedSide fresh);
  }

  private final Env env;
  private final Metadata metadata;
  private final Keys keys;
  private final LedgerEnd ledgerEnd;
  private final int sealedPageBytes;
  private final Pool<Scratch> scratches;

  public Auditor(NodeContext node, Keys keys, LedgerEnd ledgerEnd, int mostAtOnce) {
    this.scratches = new Pool<>(mostAtOnce, () -> new Scratch(LargeEvents.ORDINARY_BYTES));
    this.env = node.env();
    this.metadata = node.metadata();
    this.keys = keys;
    // A small page stays in a core's cache, but each asks every key shard that is not on this node.
    this.sealedPageBytes =
        Math.clamp(node.settings().keyShards() * (64L << 10), 320 << 10, 3 << 19);
    this.ledgerEnd = ledgerEnd;
  }

  /** Compares a range of a generation with the same offsets of the one before it. */
  CompletableFuture<Verdict> audit(History history, RangeRef range, Wanted wanted) {
    Partition partition = history.partition();
    return compare(
        new AuditedReplica.Own(partition, wanted),
        range,
        () -> rulesOf(partition, range),
        () -> history.rangeFiles().format(range));
  }

  /** The suppliers are asked on the bulk workers. */
  CompletableFuture<Verdict> compare(
      AuditedReplica replica,
      RangeRef range,
      Supplier<StreamRules> policy,
      IntSupplier fileFormat) {
    Work<Verdict> comparing =
        (extent, room, fresh) -> {
          StreamRules rules = policy.get();
          var old = new OldSide(extent, keys, rules, room);
          var check = new SealCheck(rules, fileFormat.getAsInt() == RangeFile.SPLIT);
          return new StreamComparison(extent, old, fresh, check, ledgerEnd).run(env);
        };
    return run(replica, range.generation(), range.from(), range.to(), comparing);
  }

  private StreamRules rulesOf(Partition partition, RangeRef range) {
    StreamRules rules = partition.rules(policyOf(partition, range));
    return Quarantines.forHistory(
        metadata.image(), keys, partition.streamId(), range.generation(), rules);
  }

  /** An amendment does not seal a range again, so each is held to the version that it names. */
  static AttachedPolicy policyOf(Partition partition, RangeRef range) {
    return partition.state().policies().stream()
        .filter(policy -> policy.generation() == range.generation())
        .filter(policy -> policy.version() == range.policyVersion())
        .findAny()
        .orElseThrow(() -> Refusal.conflict("A range names a policy that its generation lacks."));
  }

  /** Opens events from a generation's boundary on, which both streams share. */
  public CompletableFuture<LiveVerdict> open(
      Partition partition, int generation, long from, long to) {
    return run(
        new AuditedReplica.Own(partition, () -> true),
        generation,
        from,
        to,
        (_, _, side) -> new LiveCheck(side).run(env));
  }

  private <T> CompletableFuture<T> run(
      AuditedReplica partition, int generation, long from, long to, Work<T> work) {
    return partition.withEventLimit(
        env.threads().bulk(),
        limit -> {
          var extent = new Extent(partition, generation, from, to, sealedPageBytes, limit);
          return limit > LargeEvents.ORDINARY_BYTES
              ? runIn(new Scratch(limit), extent, work)
              : scratches.lend(scratch -> runIn(scratch, extent, work));
        });
  }

  private <T> CompletableFuture<T> runIn(Scratch scratch, Extent extent, Work<T> work) {
    var fresh = new SealedSide(extent, keys, scratch.fresh);
    CompletableFuture<T> result = work.run(extent, scratch.old, fresh);
    return result.handle((_, _) -> fresh).thenCompose(SealedSide::forget).thenCompose(_ -> result);
  }

  /** Lets go of the buffers. */
  public void rest() {
    scratches.empty();
  }
}
