package io.shredlog.migration.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.TableMark;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.lending.CoreBorrower;
import io.shredlog.migration.lending.CoreLender;
import io.shredlog.migration.lending.Loan;
import io.shredlog.migration.lending.SentBatch;
import io.shredlog.migration.lending.Wanted;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.View;
import io.shredlog.partitions.quarantine.HistoryDay;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Audits a range here or, if this node is slow, has a lender compare what it reads from this node's
 * disk. A lender can only say that all matches. A difference is judged again by the replica.
 */
public final class RangeAudits {
  /** A verdict, with marks that stand for the keys that it used, unless track of them was lost. */
  public record Traced(Auditor.Verdict verdict, @Nullable List<TableMark> keySources) {}

  /** A range of the first generation, and how it should have been sealed. */
  private record Order(
      long loan,
      String streamId,
      PartitionId partition,
      String policy,
      @Nullable KeyId destroyedQuarantineKey,
      int format,
      RangeRef range) {}

  private record Read(long loan, boolean sealed, long offset) {}

  private record Page(List<SentBatch> batches, long endOffset) {}

  private record OnLoan(Partition partition, long to) {}

  private static final Method<Order, Traced> AUDIT =
      Method.of("migration.audit-range", Method.Lane.BULK, Order.class, Traced.class);
  private static final Method<Read, Page> READ =
      Method.of("migration.audit-page", Method.Lane.FILES, Read.class, Page.class);

  /** Each read costs a round trip, so they are few. */
  private static final int PAGE_BYTES = 3 << 20;

  private static final Duration LONGEST_LOAN = Duration.ofSeconds(30);

  private final NodeContext node;
  private final Keys keys;
  private final Partitions partitions;
  private final Auditor auditor;
  private final CoreBorrower borrower;
  private final Map<Long, OnLoan> onLoan = new ConcurrentHashMap<>();

  public RangeAudits(
      NodeContext node, CoreBorrower borrower, Keys keys, Partitions partitions, Auditor auditor) {
    this.node = node;
    this.keys = keys;
    this.partitions = partitions;
    this.auditor = auditor;
    this.borrower = borrower;
  }

  public void start(CoreLender lender) {
    node.env()
        .rpc()
        .serve(AUDIT, (from, order) -> lender.use(order.loan, true, () -> auditFor(from, order)));
    node.env().rpc().serve(READ, (_, read) -> read(read));
  }

  /** Audits a sealed range, on any node but its sealer. */
  public CompletableFuture<Traced> audit(History history, Range range, Wanted wanted) {
    RangeRef file = Objects.requireNonNull(range.file());
    Function<Wanted, CompletableFuture<Traced>> here =
        still -> traced(() -> auditor.audit(history, file, still));
    // Only a replica can open an earlier generation, or knows quarantined events' assignments.
    return file.generation() > 1 || !range.findings().isEmpty()
        ? here.apply(wanted)
        : borrower.run(
            history.streamId(),
            CoreBorrower.Offer.ONLY_WHEN_SLOW,
            id -> !id.equals(range.sealedBy()),
            wanted,
            here,
            loan -> lend(loan, history, file));
  }

  private CompletableFuture<Traced> traced(Supplier<CompletableFuture<Auditor.Verdict>> audit) {
    Supplier<Optional<List<TableMark>>> keySources = keys.trace();
    return audit.get().thenApply(verdict -> new Traced(verdict, keySources.get().orElse(null)));
  }

  private CompletableFuture<Traced> lend(Loan loan, History history, RangeRef file) {
    Partition partition = history.partition();
    onLoan.put(loan.number(), new OnLoan(partition, file.to()));
    return node.env()
        .threads()
        .chores()
        .submit(
            () ->
                new Order(
                    loan.number(),
                    history.streamId(),
                    partition.id(),
                    Auditor.policyOf(partition, file).text(),
                    Quarantines.destroyedKeyOf(
                        node.metadata().image(), keys, history.streamId(), file.generation()),
                    history.rangeFiles().format(file),
                    file))
        .thenCompose(order -> node.env().rpc().call(loan.lender(), AUDIT, order, LONGEST_LOAN))
        .whenComplete((_, _) -> onLoan.remove(loan.number()));
  }

  private CompletableFuture<Page> read(Read read) {
    OnLoan lent = onLoan.get(read.loan);
    if (lent == null) {
      throw Refusal.unavailable("The loan has ended.");
    }
    return CoreLender.unlessTooLarge(
            lent.partition.readToLend(read.sealed ? 1 : 0, read.offset, PAGE_BYTES))
        .thenApply(
            page -> new Page(SentBatch.of(page, lent.to), Math.min(lent.to, page.endOffset())));
  }

  private CompletableFuture<Traced> auditFor(NodeId replica, Order order) {
    StreamRules usual = partitions.rules(order.streamId, List.of(), order.policy);
    Long day = HistoryDay.of(node.metadata().image(), order.streamId, order.range.generation());
    StreamRules rules = Quarantines.forHistory(usual, order.destroyedQuarantineKey, day);
    return traced(
            () ->
                auditor.compare(
                    new Remote(node.env(), keys, replica, order),
                    order.range,
                    () -> rules,
                    () -> order.format))
        .thenApply(
            found -> {
              if (!found.verdict.mismatches().isEmpty()) {
                throw leftToReplica();
              }
              return found;
            });
  }

  private static Refusal leftToReplica() {
    return Refusal.unavailable("Only a replica can judge this range.");
  }

  private record Remote(Env env, Keys keys, NodeId replica, Order order) implements AuditedReplica {
    @Override
    public PartitionId id() {
      return order.partition;
    }

    @Override
    public <T> CompletableFuture<T> withEventLimit(
        Workers workers, IntFunction<CompletableFuture<T>> work) {
      return work.apply(LargeEvents.ORDINARY_BYTES);
    }

    @Override
    public boolean isAmended(int generation) {
      return false;
    }

    @Override
    public CompletableFuture<StoredPage> readStored(
        int generation, long offset, int maxBytes, int largestEventBytes) {
      return env.rpc()
          .call(replica, READ, new Read(order.loan, generation > 0, offset), LONGEST_LOAN)
          .thenApplyAsync(
              page -> SentBatch.toPage(page.batches, page.endOffset, keys::hasher),
              env.threads().bulk());
    }

    @Override
    public CompletableFuture<Void> readInto(
        EventPage page, View view, long offset, long endOffset, int maxBytes) {
      throw leftToReplica();
    }
  }
}
