package io.shredlog.migration.work;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.MigrationRecord;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.raft.GroupId;
import io.shredlog.schemas.MissingSchemas;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings the log of each partition that this node leads into line with the controller's orders, one
 * entry at a time, and keeps the alarms for what those logs record. Runs on the loop.
 */
public final class Reconciler {
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration ALARM_PERIOD = Duration.ofSeconds(1);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(8);

  /** About a third of a second's work, which is what a crash or a lost claim wastes. */
  private static final long RANGE_BYTES = 8 << 20;

  /** A long partition has larger ranges, so that the state in its snapshots stays small. */
  private static final int MANY_RANGES = 1024;

  /** Larger files would leave memory before their audit, which a starved node would be long at. */
  private static final long LARGEST_RANGE_BYTES = 16 << 20;

  /** A short partition is still cut up, so that it uses several cores and shows its progress. */
  private static final int FEWEST_RANGES = 8;

  /** Each range costs several syncs on every replica, so many short partitions are cut up less. */
  private static final int ENOUGH_RANGES_OF_A_STREAM = 512;

  private static final int SHORTEST_RANGE = 250;

  private final NodeContext node;
  private final Loop loop;
  private final Histories histories;
  private final TaskDispatcher tasks;
  private final Set<GroupId> proposing = new HashSet<>();

  /** The first round that a recovered partition began in a term, to redo its mismatches. */
  private record Redo(long term, int round) {}

  private final Map<GroupId, Redo> redos = new HashMap<>();

  public Reconciler(NodeContext node, Loop loop, Histories histories, TaskDispatcher tasks) {
    this.tasks = tasks;
    this.node = node;
    this.loop = loop;
    this.histories = histories;
  }

  public void start() {
    node.metadata().watch(loop, _ -> histories.all().forEach(this::reconcile));
    loop.every(TICK, () -> histories.all().forEach(this::reconcile));
    loop.every(ALARM_PERIOD, () -> histories.all().forEach(this::raiseAlarms));
  }

  private void reconcile(History history) {
    if (!history.partition().replica().status().leading() || proposing.contains(history.group())) {
      return;
    }
    CompletableFuture<?> proposal;
    try {
      proposal = nextChange(history, node.metadata().image());
    } catch (Refusal notNow) {
      // The next tick tries again.
      proposal = CompletableFuture.failedFuture(notNow);
    }
    if (proposal != null) {
      proposing.add(history.group());
      loop.when(
          node.alarms().watch("migrate " + history.partition().id(), proposal),
          _ -> {
            proposing.remove(history.group());
            reconcile(history);
          },
          _ -> proposing.remove(history.group()));
    }
  }

  private @Nullable CompletableFuture<?> nextChange(History history, Rows rows) {
    Partition partition = history.partition();
    PartitionState state = partition.state();
    PartitionState.AttachedPolicy policy = CatchUp.policyOf(history, rows);
    // An assignment or a trim can't be taken once the next migration has begun.
    boolean next = policy != null && policy.generation() > state.generation();
    if (next && !state.migrating() && (history.lacksAssignments() || partition.lacksTrim())) {
      return null;
    }
    if (policy != null && TaskDispatcher.policyVersion(state) < policy.version()) {
      return partition.commands().attachPolicy(policy);
    }
    Migration migration = CatchUp.migrationOf(history, rows);
    if (migration == null || migration.stage().isBefore(Stage.MARKING)) {
      return null;
    }
    int generation = migration.generation();
    if (state.oldestGeneration() >= generation) {
      return null;
    }

    if (state.generation() < generation) {
      return partition.commands().startSealing(generation);
    }
    BackfillState build = history.build(generation);
    Migration.Orders orders = migration.orders();
    if (build == null) {
      // A transaction may span the boundary, and range files hold only committed events.
      return state.stableEnd() < state.boundary(generation)
          ? null
          : partition
              .commands()
              .note(MigrationRecord.FORMAT.encode(plan(history, generation, orders.round())));
    }
    if (build.round() < orders.round()) {
      boolean discard = build.round() < orders.discardBefore();
      MigrationRecord round =
          build.round() < orders.redoBefore()
              ? new MigrationRecord.NewRound(generation, orders.round(), discard)
              : new MigrationRecord.TasksGivenUp(generation, orders.round());
      return partition.commands().note(MigrationRecord.FORMAT.encode(round));
    }
    boolean provesAgain = CatchUp.provesAgain(history, rows);
    if (provesAgain && build.isSettled() && !build.mismatches().isEmpty()) {
      return redoOnce(history, build);
    }
    // Whatever the stage, the old stream goes only where this replica has all of the new one.
    boolean retires =
        (provesAgain
                ? tasks.keysAreConfirmed(history, build)
                : !migration.stage().isBefore(Stage.DELETING))
            && build.ranges().stream().allMatch(Range::verified)
            && history.completeness().getAsBoolean();
    return retires ? partition.commands().retireBefore(generation) : null;
  }

  /** Each range is redone once in a term, whenever its mismatch is found. */
  private @Nullable CompletableFuture<?> redoOnce(History history, BackfillState build) {
    var now = new Redo(history.partition().replica().status().term(), build.round() + 1);
    Redo first = redos.merge(history.group(), now, (last, _) -> last.term == now.term ? last : now);
    if (build
        .files()
        .filter(file -> !build.ranges().get(file.index()).mismatches().isEmpty())
        .allMatch(file -> file.round() >= first.round)) {
      return null;
    }
    var redo = new MigrationRecord.NewRound(build.generation(), build.round() + 1, false);
    return history.partition().commands().note(MigrationRecord.FORMAT.encode(redo));
  }

  /** Sizes the ranges from the files' sizes alone. No event is read before the backfill. */
  private MigrationRecord plan(History history, int generation, int round) {
    PartitionState state = history.partition().state();
    long boundary = state.boundary(generation);
    long start = Math.min(state.startOffset(), boundary);
    List<RangeBounds.File> files =
        Stream.concat(
                history.namedFiles().map(file -> new RangeBounds.File(file.to(), file.bytes())),
                history.partition().files().weightsBelow(boundary).stream()
                    .map(part -> new RangeBounds.File(part.to(), part.bytes())))
            .sorted(Comparator.comparingLong(RangeBounds.File::endOffset))
            .toList();
    long bytes = files.stream().mapToLong(RangeBounds.File::bytes).sum();
    StreamInfo stream = StreamInfo.withId(node.metadata().image(), history.streamId());
    int share = Math.ceilDiv(ENOUGH_RANGES_OF_A_STREAM, stream == null ? 1 : stream.partitions());
    long fewest =
        Math.clamp((boundary - start) / SHORTEST_RANGE, 1, Math.min(FEWEST_RANGES, share));
    long rangeBytes = Math.clamp(bytes / MANY_RANGES, RANGE_BYTES, LARGEST_RANGE_BYTES);
    long count = Math.max(fewest, Math.ceilDiv(bytes, rangeBytes));
    List<Long> fileEnds = files.stream().map(RangeBounds.File::endOffset).toList();
    var bounds =
        new TreeSet<>(
            RangeBounds.cutHeavy(
                RangeBounds.of(start, boundary, fileEnds, count), files, rangeBytes));
    // Retention drops whole ranges, so the events that only a hold has kept share none with others.
    bounds.add(Math.clamp(state.expiredOffset(), start, boundary));
    return new MigrationRecord.Planned(generation, round, List.copyOf(bounds));
  }

  private void raiseAlarms(History history) {
    Migration migration = CatchUp.migrationOf(history, node.metadata().image());
    BackfillState build = migration == null ? null : history.build(migration.generation());
    if (build == null || !history.partition().replica().status().leading()) {
      return;
    }
    String stream = history.partition().id().stream();
    for (Mismatch mismatch : build.mismatches()) {
      String message =
          "%s Cutover and retirement are blocked. %s"
              .formatted(mismatch.message(), mismatch.advice(stream));
      raise("mismatch", stream, mismatch.entityType(), message);
    }
    for (Range range : build.ranges()) {
      for (FindingGroup finding : range.findings()) {
        if (!finding.quarantined()) {
          String message =
              finding.schemas() != null
                  ? "History can't be sealed. " + MissingSchemas.lacking(finding.schemas())
                  : "%s See `shredlog findings list %s`, then amend the policy with `shredlog policy apply`."
                      .formatted(finding.message(), stream);
          raise("finding", stream, finding.entityType(), message);
        }
      }
    }
  }

  private void raise(String kind, String stream, String entityType, String message) {
    node.alarms().raise(Alarm.of(kind, message).onStream(stream).onType(entityType), ALARM_LASTS);
  }
}
