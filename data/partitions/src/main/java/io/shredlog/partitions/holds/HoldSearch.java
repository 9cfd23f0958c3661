package io.shredlog.partitions.holds;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.Partitions;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks through a partition that this node leads for any held person's event. A long search goes on
 * between calls, and the next call takes it up. Thread-safe.
 */
public final class HoldSearch {
  /**
   * What a search has come to.
   *
   * @param refs some holds that an event is under, or none
   * @param unattributed whether there are events of which nobody can tell whose they are
   * @param offset that event's
   * @param attributed the offset of an event under the keys that the policy no longer quarantines
   */
  record Found(
      boolean finished,
      List<String> refs,
      boolean unattributed,
      @Nullable Long offset,
      @Nullable Long attributed) {}

  /** A partition's events below an offset: all, or those that are sealed under one of some keys. */
  record Stretch(GroupId group, long before, @Nullable KeyIds under) {}

  /** All that decides what a search finds in the events that it has already read. */
  private record Question(
      Partition partition,
      Map<KeyId, List<String>> held,
      long before,
      Set<KeyId> under,
      int generation,
      List<AttachedPolicy> policies,
      long assignments) {}

  static final Method<Stretch, Found> SEARCH =
      Method.of("log.find-held", Method.Lane.BULK, Stretch.class, Found.class);
  static final Duration ANSWER_WITHIN = Duration.ofSeconds(8);

  private static final Found UNFINISHED = new Found(false, List.of(), false, null, null);
  private static final Duration POLICY_WAIT = Duration.ofSeconds(2);
  private static final Duration TRANSACTION_WAIT = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Partitions partitions;
  private final LegalHolds holds;
  private final Workers bulk;
  private final Map<GroupId, Search> searches = new HashMap<>();

  public HoldSearch(NodeContext node, Partitions partitions, LegalHolds holds) {
    this.node = node;
    this.partitions = partitions;
    this.holds = holds;
    bulk = node.env().threads().bulk();
  }

  public void serve() {
    node.env()
        .rpc()
        .serve(
            SEARCH,
            (_, stretch) ->
                settle(partitions.requireLed(stretch.group()))
                    .thenCompose(
                        hasPolicy ->
                            hasPolicy
                                ? holds.latest().thenCompose(held -> answer(stretch, held))
                                : CompletableFuture.completedFuture(UNFINISHED)));
  }

  /**
   * After this, a stream that is {@link Closing} has all the events that it will have. Says whether
   * the partition has the stream's policy too.
   */
  private CompletableFuture<Boolean> settle(Partition partition) {
    return node.metadata()
        .latest()
        .thenAccept(
            rows ->
                RestoredPartition.requireLoaded(rows, partition.streamId(), partition.id().index()))
        .thenCompose(_ -> partition.commands().settle())
        .thenCompose(
            _ ->
                Repeat.until(
                        partition.replica().loop(), POLICY_WAIT, () -> hasPolicy(partition), "")
                    .handle((_, error) -> error == null));
  }

  private boolean hasPolicy(Partition partition) {
    StreamInfo stream = StreamInfo.withId(node.metadata().image(), partition.streamId());
    AttachedPolicy attached = partition.state().policy();
    return stream == null
        || stream.policy() == null
        || (attached != null && attached.text().equals(stream.policy()));
  }

  private synchronized CompletableFuture<Found> answer(Stretch stretch, LegalHolds.Held held) {
    Partition partition = partitions.requireLed(stretch.group());
    searches.keySet().removeIf(other -> partitions.find(other).isEmpty());
    var question =
        new Question(
            partition,
            held.people(),
            stretch.before(),
            stretch.under() == null ? Set.of() : Set.copyOf(stretch.under().toList()),
            partition.state().oldestGeneration(),
            partition.state().policies(),
            partition.assignmentChanges());
    Search search =
        searches.compute(
            stretch.group(),
            (_, old) -> old != null && old.question.equals(question) ? old : new Search(question));
    var answer = new CompletableFuture<Found>();
    Futures.forward(search.resume(), answer);
    partition.replica().loop().after(ANSWER_WITHIN, () -> answer.complete(UNFINISHED));
    return answer;
  }

  private final class Search {
    final Question question;
    private final Partition partition;
    private CompletableFuture<?> running = Futures.done();
    private List<String> refs = List.of();
    private @Nullable Long offset;
    private @Nullable Long attributed;
    private boolean unattributed;
    private boolean mustWait;
    private long next;

    Search(Question question) {
      this.question = question;
      partition = question.partition;
    }

    /** Reads on to the present end, once any earlier call's reading has ended. */
    CompletableFuture<Found> resume() {
      PartitionState state = partition.state();
      long end = Math.min(question.before, state.appendedEnd());
      if (state.policy() == null) {
        return CompletableFuture.completedFuture(
            new Found(true, List.of(), state.startOffset() < end, null, null));
      }
      if (question.held.isEmpty() && !mayHaveOutgrownItsStorage(state)) {
        return CompletableFuture.completedFuture(new Found(true, List.of(), false, null, null));
      }
      CompletableFuture<Found> found =
          running
              .handle((_, _) -> lookAgain())
              .thenCompose(_ -> Repeat.on(bulk, () -> step(end)))
              // Release 0.3.0 knows nothing of `attributed`, and must not take the rest as
              // searched.
              .thenApply(_ -> new Found(attributed == null, refs, unattributed, offset, attributed))
              // A partition that can't be read may be overridden. One that waits for keys, or for a
              // transaction to end, may not.
              .exceptionallyCompose(
                  error ->
                      mustWait
                          ? CompletableFuture.completedFuture(UNFINISHED)
                          : CompletableFuture.failedFuture(error));
      running = found;
      return found;
    }

    /** Whether its policy is, or in the cluster that it was restored from was, an amended one. */
    private boolean mayHaveOutgrownItsStorage(PartitionState state) {
      return state.versionsOf(question.generation).size() > 1
          || LostOffsets.marked(
              node.metadata().image(), partition.streamId(), partition.id().index());
    }

    /** The event that was attributed may since have been erased or deleted. */
    private long lookAgain() {
      next = attributed == null ? next : Math.min(next, attributed);
      attributed = null;
      mustWait = false;
      return next;
    }

    private CompletableFuture<Boolean> step(long end) {
      PartitionState state = partition.state();
      if (offset != null && offset < state.startOffset()) {
        refs = List.of();
        offset = null;
        next = 0;
      }
      next = Math.max(next, state.startOffset());
      if (next >= end || !refs.isEmpty() || attributed != null) {
        return Repeat.STOP;
      }
      // Some jobs always have a transaction open, so one is waited for only if its fate matters.
      boolean undecided = next >= state.stableEnd();
      HeldEvents events = new HeldEvents(partition, question.held, next).onlyUnder(question.under);
      return (undecided
              ? events.withOpenBefore(end).readTo(end, bulk)
              : events.readTo(Math.min(end, state.stableEnd()), bulk))
          .whenComplete((_, _) -> mustWait = events.lackedKeys())
          .thenCompose(
              read -> {
                if (undecided && (!read.refs().isEmpty() || read.firstAttributed() != null)) {
                  return awaitTransaction();
                }
                next = read.endOffset();
                refs = List.copyOf(read.refs());
                offset = read.firstPicked();
                attributed = read.firstAttributed();
                unattributed |= read.anyUnattributed();
                return CompletableFuture.completedFuture(true);
              });
    }

    private CompletableFuture<Boolean> awaitTransaction() {
      return Repeat.until(
              partition.replica().loop(),
              TRANSACTION_WAIT,
              () -> partition.state().stableEnd() > next,
              "")
          .whenComplete((_, error) -> mustWait = error != null)
          .thenApply(_ -> true);
    }
  }
}
