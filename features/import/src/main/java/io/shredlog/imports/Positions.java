package io.shredlog.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.imports.restore.SavedImports;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.work.GroupFollower.Pass;
import io.shredlog.imports.work.ImportWork;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.kafka.groups.CommittedOffsets.Standing;
import io.shredlog.kafka.groups.GroupGate;
import io.shredlog.partitions.LogBounds;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Vouches for groups' positions on imported streams. A position is good if the group has committed
 * here, if it has just been copied from the source, or on the operator's word.
 */
public final class Positions implements GroupGate.Voucher {
  // Long enough for a first login to the source, and within clients' request timeouts.
  private static final Duration PASS_WAIT = Duration.ofSeconds(15);

  /** Applications move just before promotion, so their groups are often busy here then. */
  private static final Duration STORING_WAIT = Duration.ofSeconds(10);

  /** Settling takes two passes, or one more that begins within {@link #STORING_WAIT}. */
  private static final Duration SETTLE_WAIT = PASS_WAIT.multipliedBy(2);

  private static final Duration BETWEEN_TRIES = Duration.ofMillis(50);
  private static final Duration ALARM_LIFE = Duration.ofSeconds(20);
  private static final int GROUPS_NAMED = 10;
  private static final Method<Shard, Pass> SETTLE =
      Method.of("import.settle", Method.Lane.BULK, Shard.class, Pass.class);

  private static final Method<Shard, Pass> DOUBTS =
      Method.of("import.doubts", Method.Lane.BULK, Shard.class, Pass.class);

  /** The {@code ends} are those of the promotion, and absent before release 0.3.0. */
  private record Shard(String stream, int number, @Nullable List<Long> ends) {}

  private final NodeContext node;
  private final LogBounds bounds;
  private final CommittedOffsets book;
  private final Loop loop;
  private final Function<Import, @Nullable ImportWork> workOn;

  Positions(
      NodeContext node,
      LogBounds bounds,
      CommittedOffsets book,
      Loop loop,
      Function<Import, @Nullable ImportWork> workOn) {
    this.node = node;
    this.bounds = bounds;
    this.book = book;
    this.loop = loop;
    this.workOn = workOn;
    node.env().rpc().serve(SETTLE, (_, shard) -> settleHere(shard));
    node.env().rpc().serve(DOUBTS, (_, shard) -> doubtsHere(shard));
  }

  @Override
  public CompletableFuture<?> refreshAll(String clientId) {
    // If this cluster is its own source, a pass is waiting for this answer.
    if (clientId.equals(Source.CLIENT_ID)) {
      return Futures.done();
    }
    return Futures.all(
            node.metadata().image().all(Import.TABLE).stream()
                .map(row -> pass(row.stream(), List.of()))
                .toList())
        .exceptionally(_ -> List.of());
  }

  @Override
  public CompletableFuture<?> noteMoves(String group, Predicate<String> streams) {
    var rows =
        node.metadata().image().all(Import.TABLE).stream()
            .filter(row -> streams.test(row.stream()))
            .toList();
    if (rows.isEmpty()) {
      return Futures.done();
    }
    return book.standingsHere()
        .thenCompose(
            here ->
                Futures.all(
                    rows.stream()
                        .filter(
                            row ->
                                here.getOrDefault(row.stream(), Standing.none())
                                        .moved()
                                        .contains(group)
                                    || MovedGroups.committed(node.metadata(), row).has(group))
                        .map(row -> MovedGroups.committed(node.metadata(), row).noteDeletion(group))
                        .toList()));
  }

  @Override
  public CompletableFuture<Boolean> vouches(String group, String stream) {
    Image image = node.metadata().image();
    Import row = Import.of(image, stream);
    if (row == null) {
      return completedFuture(true);
    }
    return hasItsStart(image, row)
        .exceptionally(_ -> false)
        .thenCompose(has -> has ? vouches(group, row) : completedFuture(false));
  }

  /**
   * A stream that a takeover left empty begins at 0 until it is copied afresh. A position from then
   * would lie below the source's start, and its client would reset. `import-stopped` says so.
   */
  private CompletableFuture<Boolean> hasItsStart(Image image, Import row) {
    StreamInfo stream = image.get(StreamInfo.TABLE, row.stream());
    if (stream == null
        || row.finalOffsets() != null
        || row.stoppedForGood()
        || !LostOffsets.replacesPartitions(image, stream.id())) {
      return completedFuture(true);
    }
    if (SavedImports.isEmptied(row)) {
      return completedFuture(false);
    }
    List<Long> starts = row.startOffsets();
    return Futures.all(
            IntStream.range(0, Math.min(starts.size(), stream.partitions()))
                .mapToObj(p -> bounds.end(stream.group(p)).thenApply(end -> end >= starts.get(p)))
                .toList())
        .thenApply(reached -> !reached.contains(false));
  }

  private CompletableFuture<Boolean> vouches(String group, Import row) {
    String stream = row.stream();
    if (MovedGroups.committed(node.metadata(), row).mayHaveDeleted(group)) {
      return completedFuture(true);
    }
    return book.movedAmong(Set.of(group), stream)
        .thenCompose(
            moved ->
                moved.isEmpty()
                    ? pass(stream, List.of(group)).thenApply(pass -> judge(row, group, pass))
                    : completedFuture(true))
        .exceptionally(_ -> row.groups().accepts(group));
  }

  private boolean judge(Import row, String group, Pass pass) {
    // Promotion vouched for the groups that had left the source, which may since have gone away.
    // One that had committed here is judged only if its shard has lost that.
    boolean settled =
        row.finalOffsets() != null
            && !row.groups().leftBehind().contains(group)
            && !MovedGroups.committed(node.metadata(), row).has(group);
    String doubt = pass.failure() == null || settled ? pass.doubts().get(group) : pass.failure();
    String message =
        "Group '%s' waits, since its position at the source isn't known. %s To go on from its position here, run `shredlog stream accept-positions`."
            .formatted(group, doubt);
    Alarm alarm = Alarm.of("group-waiting", message).onStream(row.stream()).about(group);
    if (doubt == null || pass.excuses(group, row.groups())) {
      node.alarms().clear(alarm);
      return true;
    }
    node.alarms().raise(alarm, ALARM_LIFE);
    return false;
  }

  /**
   * Records the operator's word that groups, named or all, needn't wait on some streams. It blocks.
   */
  public void accept(List<String> streams, @Nullable List<String> named, boolean all) {
    List<String> groups = Objects.requireNonNullElse(named, List.of());
    if (groups.isEmpty() != all) {
      throw Refusal.invalid("Name the groups, or accept all, but not both.");
    }
    node.metadata()
        .update(
            tx -> {
              for (String stream : streams) {
                Import row = Import.require(tx, stream);
                row.accepting(all, groups).saveIn(tx);
                MovedGroups.keeping(node.metadata(), row).noteIn(tx, groups);
              }
            })
        .thenCompose(_ -> node.metadata().awaitSpread())
        .join();
  }

  /** Copies every group's position once more, and refuses if one is in doubt. */
  public CompletableFuture<Import.Groups> settle(Import row, List<Long> ends) {
    return askEachShard(node, SETTLE, row, ends);
  }

  /**
   * Refuses as {@link #settle} would once the source is quiet. It goes by the next routine copy.
   */
  public static CompletableFuture<?> requireNoLastingDoubt(NodeContext node, Import row) {
    return askEachShard(node, DOUBTS, row, null);
  }

  private CompletableFuture<Pass> doubtsHere(Shard shard) {
    book.requireLeading(shard.number());
    return pass(shard.stream(), List.of()).thenApply(Pass::withLastingDoubts);
  }

  private static CompletableFuture<Import.Groups> askEachShard(
      NodeContext node, Method<Shard, Pass> method, Import row, @Nullable List<Long> ends) {
    return Futures.all(
            IntStream.range(0, node.settings().groupShards())
                .mapToObj(
                    n ->
                        node.leaders()
                            .call(
                                GroupKind.GROUP_SHARD.group(n),
                                method,
                                new Shard(row.stream(), n, ends),
                                SETTLE_WAIT,
                                SETTLE_WAIT))
                .toList())
        .thenApply(passes -> settled(row, passes));
  }

  private static Import.Groups settled(Import row, List<Pass> passes) {
    Map<String, String> doubts = new TreeMap<>();
    Set<String> reading = new TreeSet<>();
    for (Pass pass : passes) {
      if (pass.failure() != null && !row.groups().allAccepted()) {
        throw Refusal.conflict("The groups' positions can't be copied. " + pass.failure());
      }
      pass.doubts().entrySet().stream()
          .filter(doubt -> !pass.excuses(doubt.getKey(), row.groups()))
          .forEach(doubt -> doubts.put(doubt.getKey(), doubt.getValue()));
      reading.addAll(pass.reading());
    }
    if (!doubts.isEmpty()) {
      String named =
          doubts.entrySet().stream()
              .limit(GROUPS_NAMED)
              .map(doubt -> "Group '%s': %s".formatted(doubt.getKey(), doubt.getValue()))
              .collect(Collectors.joining(" "));
      throw Refusal.conflict(
          "The positions of %d groups at the source aren't known. %s Remove the cause, or run `shredlog stream accept-positions`."
              .formatted(doubts.size(), named));
    }
    return row.groups().leaving(List.copyOf(reading));
  }

  private CompletableFuture<Pass> settleHere(Shard shard) {
    book.requireLeading(shard.number());
    Import row = Import.of(node.metadata().image(), shard.stream());
    if (row == null) {
      throw Refusal.unavailable("This node has not heard of the import yet. Try again.");
    }
    List<Long> ends = Objects.requireNonNullElse(shard.ends(), row.startOffsets());
    long deadlineNanos = System.nanoTime() + STORING_WAIT.toNanos();
    return passUntilSettled(row, Set.of(), deadlineNanos)
        .thenApply(pass -> pass.withUnfinished(row.startOffsets(), ends))
        .whenComplete((_, _) -> book.requireLeading(shard.number()));
  }

  /**
   * Names the doubtful groups in a further pass, so that those with members here are written too. A
   * failure may be an earlier pass's, or come from a source that was slow for a moment.
   */
  private CompletableFuture<Pass> passUntilSettled(
      Import row, Set<String> named, long deadlineNanos) {
    return pass(row.stream(), named)
        .thenCompose(
            pass -> {
              Set<String> doubtful = pass.doubts().keySet();
              if (named.isEmpty() && !doubtful.isEmpty()) {
                return passUntilSettled(row, doubtful, deadlineNanos);
              }
              boolean mayMend =
                  pass.leftSomeUnstored()
                      || (pass.failure() != null && !row.groups().allAccepted());
              return mayMend && System.nanoTime() - deadlineNanos < 0
                  ? loop.sleep(BETWEEN_TRIES)
                      .thenCompose(_ -> passUntilSettled(row, doubtful, deadlineNanos))
                  : completedFuture(pass);
            });
  }

  private CompletableFuture<Pass> pass(String stream, Collection<String> groups) {
    Import row = Import.of(node.metadata().image(), stream);
    ImportWork work = row == null ? null : workOn.apply(row);
    if (row == null || work == null) {
      String why = row == null ? null : row.stopped();
      return completedFuture(
          Pass.failed(Objects.requireNonNullElse(why, "The import has not begun.")));
    }
    return loop.within(
        PASS_WAIT, work.refreshGroups(row, groups), "The source is slow to answer. Try again.");
  }
}
