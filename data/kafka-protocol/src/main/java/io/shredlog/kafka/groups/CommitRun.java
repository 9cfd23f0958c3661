package io.shredlog.kafka.groups;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.audit.AuditedCall.Outcome;
import io.shredlog.env.Futures;
import io.shredlog.env.RequestScope;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection's commits for one group, after its first. Those that are not recorded one by one
 * share a record, made once they pause. Each record doubles the pause that the next needs, so a
 * consumer soon makes no more until it stops. Thread-safe.
 */
final class CommitRun {

  private static final Duration FIRST_PAUSE = Duration.ofMillis(1500);
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  /** After so many skips, the sender is a program that commits for others. */
  private static final int MOST_SKIPS = 16;

  /** The offsets that are stored or, if in doubt, may be. */
  record Taken(Map<PartitionId, Long> offsets, boolean inDoubt) {
    static final Taken NONE = new Taken(Map.of(), false);
  }

  private final NodeContext node;
  private final CommitSender sender;
  private final Map<PartitionId, Long> unrecorded = new LinkedHashMap<>();
  private long commits;
  private boolean inDoubt;
  private long lastAtNanos;
  private long pauseNanos = FIRST_PAUSE.toNanos();
  private boolean waiting;
  private int skips;
  private int underWay;
  private CompletableFuture<?> turn = Futures.done();

  // Invariant: it is on the disk while any commit is under way or unrecorded.
  private AuditedCall.@Nullable StandIn standIn;

  CommitRun(NodeContext node, CommitSender sender) {
    this.node = node;
    this.sender = sender;
  }

  synchronized boolean recordsEachSkip() {
    return skips < MOST_SKIPS;
  }

  synchronized void countSkip() {
    skips++;
  }

  /** Makes the shared record at once, as before a commit that has its own and may undo these. */
  synchronized void recordNow() {
    if (unrecorded.isEmpty()) {
      return;
    }
    var taken = new Taken(new LinkedHashMap<>(unrecorded), inDoubt);
    long count = commits;
    var details = details(taken.offsets(), Long.toString(count));
    Outcome outcome = inDoubt ? Outcome.TIMED_OUT : Outcome.DONE;
    unrecorded.clear();
    commits = 0;
    inDoubt = false;
    underWay++;
    RequestScope.regardless(
            () ->
                AuditedCall.owing(
                    node, sender.user(), sender.operation(), details, Futures::done, _ -> outcome))
        .whenComplete((_, error) -> add(error == null ? Taken.NONE : taken, count, false));
  }

  /** Makes a commit that has no record of its own. */
  synchronized <R> CompletableFuture<R> commit(
      Map<PartitionId, Long> offsets,
      Supplier<CompletableFuture<R>> commit,
      Function<R, Taken> taken) {
    if (standIn == null) {
      standIn =
          AuditedCall.standIn(
              node, sender.user(), sender.operation(), details(offsets, "1 or more"));
      turn = standIn.kept();
    }
    underWay++;
    // Commits that wait for the disk together keep their order.
    var begun = turn.thenApply(_ -> commit.get());
    turn = CompletableFuture.allOf(begun.exceptionally(_ -> null), standIn.kept());
    return begun
        .thenCompose(reply -> reply)
        .whenComplete(
            (reply, error) -> add(error == null ? taken.apply(reply) : Taken.NONE, 1, true));
  }

  /** Ends a commit, or a record that leaves these offsets unrecorded since it failed. */
  private synchronized void add(Taken taken, long count, boolean latest) {
    underWay--;
    if (!taken.offsets().isEmpty()) {
      inDoubt |= taken.inDoubt();
      taken.offsets().forEach(latest ? unrecorded::put : unrecorded::putIfAbsent);
      commits += count;
      lastAtNanos = node.env().clock().nanos();
      if (!waiting) {
        lookAfter(pauseNanos);
      }
    }
    dropStandInIfDone();
  }

  private synchronized void dropStandInIfDone() {
    if (standIn != null && underWay == 0 && unrecorded.isEmpty()) {
      standIn.drop().run();
      standIn = null;
    }
  }

  private Map<String, String> details(Map<PartitionId, Long> offsets, String count) {
    var details = new TreeMap<>(sender.details(offsets));
    details.put("commits", count);
    return details;
  }

  private synchronized void lookAfter(long nanos) {
    waiting = true;
    RequestScope.apart(
        () -> node.env().threads().sharedLoop().after(Duration.ofNanos(nanos), this::look));
  }

  private synchronized void look() {
    long leftNanos = lastAtNanos + pauseNanos - node.env().clock().nanos();
    waiting = false;
    if (unrecorded.isEmpty()) {
      return;
    }
    if (leftNanos > 0) {
      lookAfter(leftNanos);
    } else {
      pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos());
      recordNow();
    }
  }
}
