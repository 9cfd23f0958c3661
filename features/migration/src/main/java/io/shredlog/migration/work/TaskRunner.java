package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.LedgerEnd;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.audit.Auditor;
import io.shredlog.migration.audit.KeyCheck;
import io.shredlog.migration.audit.RangeAudits;
import io.shredlog.migration.backfill.Sealer;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.MigrationRecord;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.history.RangeTransfer;
import io.shredlog.migration.lending.CoreBorrower;
import io.shredlog.migration.lending.CoreLender;
import io.shredlog.migration.lending.Wanted;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.Partitions;
import io.shredlog.sealing.Policy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Does a task on this replica, and gives the note that records its result. */
public final class TaskRunner {
  private static final Duration CATCH_UP = Duration.ofSeconds(2);

  /** A range with more offsets than this is probably mostly gaps. */
  private static final long MOST_EVENTS_GUESSED = 100_000;

  private final NodeContext node;
  private final Loop loop;
  private final RangeTransfer shipping;
  private final Sealer sealer;
  private final Auditor auditor;
  private final RangeAudits audits;
  private final CoreLender lender;
  private final Keys keys;
  private final KeyCheck keyCheck;
  private final UnopenableEvents unopenable;

  public TaskRunner(
      NodeContext node,
      Loop loop,
      Keys keys,
      Partitions partitions,
      Sealer sealer,
      CoreBorrower borrower,
      CoreLender lender,
      RangeTransfer shipping,
      int mostAtOnce) {
    this.node = node;
    this.loop = loop;
    this.keys = keys;
    this.shipping = shipping;
    this.sealer = sealer;
    var ledgerEnd = new LedgerEnd(node, loop, keys);
    this.auditor = new Auditor(node, keys, ledgerEnd, mostAtOnce);
    this.audits = new RangeAudits(node, borrower, keys, partitions, auditor);
    this.lender = lender;
    this.keyCheck = new KeyCheck(node, loop, keys, ledgerEnd);
    this.unopenable = new UnopenableEvents(node, loop, auditor);
  }

  /** Starts keeping the alarms for what earlier tasks have found, and working for borrowers. */
  public void start(Histories histories) {
    unopenable.start(histories);
    sealer.start(lender);
    audits.start(lender);
  }

  /**
   * The consumer is shown any part that another node is doing. A sealed file is then only on this
   * replica.
   */
  CompletableFuture<Optional<MigrationRecord>> perform(
      History history, Task task, RateLimit limit, Consumer<CompletableFuture<?>> elsewhere) {
    return Repeat.until(loop, CATCH_UP, () -> isReady(history, task), "This replica is behind.")
        .thenCompose(
            _ ->
                switch (task.kind()) {
                  case SEAL ->
                      unlessDone(
                          history,
                          task,
                          range -> range.file() != null,
                          wanted -> paced(history, task, limit, wanted, elsewhere));
                  case AUDIT ->
                      unlessDone(
                          history, task, Range::verified, wanted -> audit(history, task, wanted));
                  case AUDIT_TAIL -> auditTail(history, task).thenApply(Optional::of);
                  case CONFIRM_KEYS -> confirmKeys(history, task);
                });
  }

  /**
   * Ends a task with no note once another replica's has been applied. A range that looks done from
   * the start only shows that this replica is behind.
   */
  private static CompletableFuture<Optional<MigrationRecord>> unlessDone(
      History history,
      Task task,
      Predicate<Range> done,
      Function<Wanted, CompletableFuture<MigrationRecord>> work) {
    BooleanSupplier isDone =
        () -> {
          BackfillState build = history.build(task.generation());
          return build != null
              && build.round() == task.round()
              && done.test(build.ranges().get(task.index()));
        };
    boolean behind = isDone.getAsBoolean();
    Wanted wanted = () -> behind || !isDone.getAsBoolean();
    return work.apply(wanted)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof Refusal && !wanted.still()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(error));
  }

  /** The ranges of a build whose keys the shards can vouch for all at once. */
  CompletableFuture<BitSet> proveKeys(History history, BackfillState build) {
    return keyCheck.provenRanges(history, build);
  }

  boolean isLending() {
    return !lender.isIdle();
  }

  int keyEpoch() {
    return keys.epoch();
  }

  /** Lets go of the buffers, for there is no migration now, unless borrowers use them. */
  void rest() {
    if (lender.isIdle()) {
      sealer.rest();
      auditor.rest();
    }
  }

  /** Whether this replica has applied all that the leader had when it gave the task. */
  private static boolean isReady(History history, Task task) {
    BackfillState build = history.build(task.generation());
    if (build == null
        || build.round() != task.round()
        || TaskDispatcher.policyVersion(history.partition().state()) < task.policyVersion()) {
      return false;
    }
    return switch (task.kind()) {
      case SEAL -> true;
      case AUDIT, CONFIRM_KEYS -> build.ranges().get(task.index()).file() != null;
      case AUDIT_TAIL -> history.partition().state().stableEnd() >= task.to();
    };
  }

  /** The wait comes before the sealing, so that a low rate never delays a range's audit. */
  private CompletableFuture<MigrationRecord> paced(
      History history,
      Task task,
      RateLimit limit,
      Wanted wanted,
      Consumer<CompletableFuture<?>> elsewhere) {
    long guess = Math.min(task.to() - task.from(), MOST_EVENTS_GUESSED);
    return loop.compose(() -> limit.admit(guess))
        .thenCompose(_ -> seal(history, task, wanted, elsewhere))
        .thenApplyAsync(
            note -> {
              if (note instanceof MigrationRecord.Sealed sealed) {
                limit.refund(guess - sealed.file().events());
              }
              return note;
            },
            loop);
  }

  private CompletableFuture<MigrationRecord> seal(
      History history, Task task, Wanted wanted, Consumer<CompletableFuture<?>> elsewhere) {
    AttachedPolicy policy = Objects.requireNonNull(history.partition().state().policy());
    return sealer
        .seal(history, build(history, task), task.index(), policy, wanted, elsewhere)
        .thenApply(
            outcome -> {
              RangeRef file = outcome.file();
              NodeId self = node.env().self();
              return file == null
                  ? new MigrationRecord.Blocked(
                      task.generation(),
                      task.round(),
                      task.index(),
                      policy.version(),
                      outcome.findings())
                  : new MigrationRecord.Sealed(
                      task.generation(),
                      task.round(),
                      file,
                      self,
                      List.of(self),
                      outcome.findings());
            });
  }

  private CompletableFuture<MigrationRecord> audit(History history, Task task, Wanted wanted) {
    return shipping
        .obtain(history, file(history, task))
        .thenCompose(
            _ -> audits.audit(history, build(history, task).ranges().get(task.index()), wanted))
        .thenApply(
            found ->
                new MigrationRecord.Audited(
                    task.generation(),
                    task.round(),
                    task.index(),
                    found.verdict().tallies(),
                    found.verdict().mismatches(),
                    found.keySources()));
  }

  private CompletableFuture<MigrationRecord> auditTail(History history, Task task) {
    return auditor
        .open(history.partition(), task.generation(), task.from(), task.to())
        .thenCompose(
            verdict -> {
              long first = verdict.firstUnopenable();
              CompletableFuture<Void> noted =
                  first < 0
                      ? Futures.done()
                      : unopenable.note(history, task.generation(), first, task.to());
              return noted.thenApply(
                  _ ->
                      new MigrationRecord.TailAudited(
                          task.generation(),
                          task.round(),
                          task.from(),
                          task.to(),
                          verdict.opened()));
            });
  }

  private CompletableFuture<Optional<MigrationRecord>> confirmKeys(History history, Task task) {
    RangeRef file = file(history, task);
    var lost =
        new Mismatch(
            history.partition().id().index(),
            Policy.UNKNOWN_TYPE,
            file.from(),
            file.events(),
            file.events(),
            Mismatch.Cause.NO_KEY);
    MigrationRecord failed =
        new MigrationRecord.Audited(
            task.generation(), task.round(), task.index(), List.of(), List.of(lost), null);
    return shipping
        .obtain(history, file)
        .thenCompose(_ -> keyCheck.everyKeyExists(history, file))
        .thenApply(exists -> exists ? Optional.empty() : Optional.of(failed));
  }

  private static BackfillState build(History history, Task task) {
    BackfillState build = history.build(task.generation());
    if (build == null || build.round() != task.round()) {
      throw Refusal.conflict("The migration has moved on.");
    }
    return build;
  }

  private static RangeRef file(History history, Task task) {
    return Objects.requireNonNull(build(history, task).ranges().get(task.index()).file());
  }
}
