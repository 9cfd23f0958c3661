package io.shredlog.migration.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.marks.KeyFilter;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.partitions.CopyListings;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.GuessedKeys;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.View;
import io.shredlog.raft.GroupId;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Misplacement;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.policy.Amendment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Looks, for a while, through the events of one partition that were sealed before an amendment or
 * by an earlier release, for a value that its owner's erasure would not reach.
 */
public final class MisplacedSearch {
  /**
   * Where to look, and by what.
   *
   * @param discardBefore the ranges from before this round are being sealed again
   * @param everything whether to look at what the present version of the policy has sealed too
   * @param forHolders whether to go on past a find, for the keys that have other people's values
   */
  public record Query(
      GroupId group,
      int policyVersion,
      int discardBefore,
      boolean everything,
      long offset,
      long endOffset,
      @Nullable Boolean forHolders) {
    /** The same, for some offsets of a partition. */
    public Query at(GroupId partition, long from, long to) {
      return new Query(partition, policyVersion, discardBefore, everything, from, to, forHolders);
    }
  }

  /**
   * What was found. If it is not done, ask again for the rest.
   *
   * @param whole whether the partition has never deleted or lost an event
   * @param deletedBefore the offset below which a {@link RemainsSearch} has yet to look, or 0
   * @param aborted whether it has yet to look at aborted events
   * @param appliedIndex a replica knows which are aborted once it has applied as much
   * @param holders a {@link KeyFilter} of the keys that were asked for
   */
  public record Answer(
      boolean found,
      boolean done,
      long next,
      long endOffset,
      boolean whole,
      long deletedBefore,
      boolean aborted,
      long appliedIndex,
      @Nullable String holders) {
    public Answer withFind() {
      return new Answer(
          true, true, next, endOffset, whole, deletedBefore, aborted, appliedIndex, holders);
    }
  }

  /** Asks a partition's leader. */
  public static final Method<Query, Answer> ASK =
      Method.of("migration.misplaced", Method.Lane.BULK, Query.class, Answer.class);

  static final int PAGE_BYTES = 384 << 10;
  static final Duration ENOUGH_TIME = Duration.ofSeconds(2);
  static final Duration TRANSACTION_POLL = Duration.ofMillis(100);

  private final NodeContext node;
  private final Keys keys;
  private final Workers bulk;
  private final History history;
  private final Partition partition;
  private final PartitionState state;
  private final AttachedPolicy policy;
  private final EventPage page = new EventPage();
  private final EventBatch opened = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final Misplacement misplacement;
  private final boolean everything;
  private final @Nullable KeyFilter holders;
  private final long end;
  private long next;
  private long unopenable = -1;
  private boolean found;

  private MisplacedSearch(NodeContext node, Keys keys, History history, Query query) {
    this.node = node;
    this.keys = keys;
    this.history = history;
    bulk = node.env().threads().bulk();
    partition = history.partition();
    if (!partition.speaksForLog()) {
      throw Refusal.notLeader(partition.replica().status().leader());
    }
    state = partition.state();
    AttachedPolicy newest = state.policy();
    BackfillState build = newest == null ? null : history.build(newest.generation());
    if (newest == null
        || newest.version() != query.policyVersion()
        || (build != null && build.round() < query.discardBefore())) {
      throw Refusal.unavailable("The partition has yet to take up the latest orders.");
    }
    policy = newest;
    everything = query.everything();
    misplacement = judgeOf(state, policy.generation(), everything);
    holders = Boolean.TRUE.equals(query.forHolders()) ? gatherHolders(misplacement) : null;
    end = Math.min(query.endOffset(), state.appendedEnd());
    next =
        policy.generation() > state.generation()
            ? end
            : Math.max(query.offset(), state.startOffset());
  }

  private static KeyFilter gatherHolders(Misplacement judge) {
    var filter = new KeyFilter();
    judge.tellHolders(key -> filter.add(key.hi()));
    return filter;
  }

  static Misplacement judgeOf(PartitionState state, int generation, boolean everything) {
    List<Policy> versions =
        state.versionsOf(generation).stream().map(one -> Policy.parse(one.text())).toList();
    return new Misplacement(versions, everything);
  }

  /** Lists the copy for record keys that were read by their looks, if the judge has met any. */
  static CompletableFuture<Void> declareGuesses(
      NodeContext node, Partition partition, Misplacement judge) {
    return judge.guessedKeyIsFramed()
        ? GuessedKeys.declare(new CopyListings(node), partition.streamId())
        : Futures.done();
  }

  public static void serve(NodeContext node, Keys keys, Histories histories) {
    node.env()
        .rpc()
        .serve(
            ASK,
            (_, query) ->
                // Before it hears of the switch, a node would judge by the earlier release's rules.
                node.metadata()
                    .latest()
                    .thenComposeAsync(
                        _ ->
                            new MisplacedSearch(node, keys, histories.require(query.group()), query)
                                .run(),
                        node.env().threads().bulk()));
  }

  private CompletableFuture<Answer> run() {
    long deadline = node.env().clock().nanos() + ENOUGH_TIME.toNanos();
    return Repeat.on(
            bulk,
            () ->
                isDone() || node.env().clock().nanos() - deadline > 0
                    ? Repeat.STOP
                    : step().thenApply(_ -> true))
        .thenCompose(_ -> declareGuesses(node, partition, misplacement))
        .thenApplyAsync(
            _ ->
                new Answer(
                    found,
                    isDone(),
                    next,
                    end,
                    isWhole(),
                    deletedBefore(),
                    hasAbortedEventsInDoubt(),
                    partition.files().appliedIndex(),
                    holders == null ? null : holders.text()),
            bulk);
  }

  private boolean isDone() {
    return next >= end || (found && holders == null);
  }

  /** A generation that is being built has deleted nothing. */
  private long deletedBefore() {
    PartitionState now = partition.state();
    return policy.generation() == now.oldestGeneration() && isInDoubt(0) ? now.movedOffset() : 0;
  }

  /** They lie past the boundary, and are not sealed again when the history below it is. */
  private boolean hasAbortedEventsInDoubt() {
    return partition.files().hasAbortedEvents()
        && policy.generation() <= state.generation()
        && isInDoubt(state.boundary(policy.generation()));
  }

  private boolean isInDoubt(long offset) {
    // An assigned event is under no quarantine key, so a further person in it counts too.
    Amendment.Effect effect = partition.amendedAt(policy.generation(), offset);
    return everything || effect.reattribution() != null || effect.namesMore();
  }

  private boolean isWhole() {
    PartitionState now = partition.state();
    // A takeover's loss shows in the offsets only from the next append.
    return now.startOffset() == 0
        && now.movedOffset() == 0
        && !partition.files().hasAbortedEvents()
        && now.appendedEnd() < LostOffsets.SKIP
        && !LostOffsets.marked(
            node.metadata().image(), partition.streamId(), partition.id().index());
  }

  private CompletableFuture<Void> step() {
    int generation = policy.generation();
    boolean kept = next < state.storedFrom(generation);
    boolean inHistory = !kept && next < state.boundary(generation);
    boolean sealed = !inHistory || isSealed();
    if (!sealed || !isInDoubt(next)) {
      next = kept ? state.storedFrom(generation) : inHistory ? endOfRange() : end;
      return Futures.done();
    }
    if (next >= partition.state().stableEnd()) {
      // A search that failed would begin again with a later end, behind the next transaction.
      return partition.replica().loop().sleep(TRANSACTION_POLL);
    }
    var view = new View(generation, false, false).masking(View.Masking.NONE);
    return partition
        .readInto(page, view, next, unopenable > next ? unopenable : end, PAGE_BYTES)
        .thenCompose(
            _ -> {
              opening.collect(page.events(), people.clear());
              return keys.resolve(people, Keys.Need.FIND, Keys.Urgency.BULK);
            })
        .thenComposeAsync(_ -> keys.open(opening, people, true, opened, bulk), bulk)
        .thenRun(this::judge)
        .exceptionally(this::skipUnopenable)
        .whenComplete((_, _) -> people.clear());
  }

  /** A range that is sealed later is the auditor's to judge. */
  private boolean isSealed() {
    BackfillState build = history.build(policy.generation());
    return build != null
        && next >= build.start()
        && history.sealedBy(policy.generation(), next) > 0;
  }

  /** Nobody can read an event that does not open, so the search goes round it. */
  private @Nullable Void skipUnopenable(Throwable error) {
    unopenable = unopenableIn(error, next);
    next += unopenable == next ? 1 : 0;
    return null;
  }

  /** The offset of the event that failed a read from an offset. Any other failure is thrown. */
  static long unopenableIn(Throwable error, long from) {
    if (Futures.cause(error) instanceof UnopenableException broken && broken.offset() >= from) {
      return broken.offset();
    }
    throw new CompletionException(Futures.cause(error));
  }

  private long endOfRange() {
    BackfillState build = history.build(policy.generation());
    if (build == null) {
      return state.boundary(policy.generation());
    }
    return next < build.start() ? build.start() : build.to(build.indexOf(next));
  }

  private void judge() {
    boolean any = misplacement.isIn(partition.rules(policy), opening, opened);
    MissingSchemas.requireNone(misplacement.plan());
    found |= any;
    next = page.endOffset();
  }
}
