package io.shredlog.migration.work;

import static io.shredlog.env.Nothing.NOTHING;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Rpc;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.MigrationRecord;
import io.shredlog.migration.history.Range;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.history.RangeTransfer;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.PartitionProgress;
import io.shredlog.partitions.PartitionState;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Membership;
import io.shredlog.schemas.HeldSchemas;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * The leader's side of the work, for the partitions that this node leads: it hands out tasks, puts
 * their results in the log, and reports progress. Runs on the loop.
 */
public final class TaskDispatcher {
  private static final Duration TIDY_PERIOD = Duration.ofSeconds(10);

  private final NodeContext node;
  private final Loop loop;
  private final Histories histories;
  private final TaskRunner runner;
  private final Map<GroupId, TaskClaims> claimsByGroup = new HashMap<>();

  public TaskDispatcher(NodeContext node, Loop loop, Histories histories, TaskRunner runner) {
    this.runner = runner;
    this.node = node;
    this.loop = loop;
    this.histories = histories;
  }

  public void start() {
    Rpc rpc = node.env().rpc();
    rpc.serve(Task.CLAIM, (from, claim) -> loop.submit(() -> claim(from, claim)));
    rpc.serve(
        Task.RENEW,
        (from, holding) ->
            loop.submit(
                () -> each(holding, (taskClaims, task) -> taskClaims.renew(from, task, now()))));
    rpc.serve(
        Task.ABANDON,
        (from, holding) ->
            loop.submit(
                () -> each(holding, (taskClaims, task) -> taskClaims.abandon(from, task, now()))));
    rpc.serve(Task.FINISH, (_, result) -> loop.compose(() -> finish(result)));
    rpc.serve(PartitionProgress.ASK, (_, query) -> loop.submit(() -> progress(query)));
    loop.every(TIDY_PERIOD, this::forgetClaimsNotLed);
  }

  static int policyVersion(PartitionState state) {
    PartitionState.AttachedPolicy policy = state.policy();
    return policy == null ? 0 : policy.version();
  }

  private Task.Offer claim(NodeId worker, Task.Claim claim) {
    History history = led(claim.group());
    Migration migration = CatchUp.migrationOf(history, node.metadata().image());
    BackfillState build = migration == null ? null : history.build(migration.generation());
    Membership members = history.partition().replica().status().membership();
    if (migration == null
        || build == null
        || !migration.auditable()
        || build.round() != migration.orders().round()
        || !members.voters().contains(worker)) {
      return new Task.Offer(null);
    }
    PartitionState state = history.partition().state();
    var facts =
        new TaskClaims.Facts(
            migration,
            build,
            policyVersion(state),
            this::holdsSchema,
            state.appendedEnd(),
            members.voters().size(),
            now());
    TaskClaims taskClaims = taskClaims(history, build);
    List<NodeId> stores = members.voters().stream().filter(this::isStore).toList();
    // An audit sends nothing over a front's link, and frees a slow store from half of the tasks.
    Task task =
        !stores.contains(worker) && taskClaims.isLeftTo(stores, facts)
            ? taskClaims.claim(worker, false, claim.behind() ? claim.atHand() : List.of(), facts)
            : taskClaims.claim(worker, claim.maySeal(), claim.atHand(), facts);
    return new Task.Offer(
        task == null && claim.spare() ? taskClaims.relieve(worker, claim.idle(), facts) : task);
  }

  private boolean isStore(NodeId id) {
    return NodeInfo.isStore(node.metadata().image(), id);
  }

  private Nothing each(Task.Holding holding, BiConsumer<TaskClaims, Task> action) {
    History history = led(holding.group());
    for (Task task : holding.tasks()) {
      BackfillState build = history.build(task.generation());
      if (build != null) {
        action.accept(taskClaims(history, build), task);
      }
    }
    return NOTHING;
  }

  private CompletableFuture<Nothing> finish(Task.Result result) {
    History history = led(result.group());

    MigrationRecord note = result.note();
    BackfillState build = history.build(result.task().generation());
    if (build == null) {
      return CompletableFuture.completedFuture(NOTHING);
    }
    if (note instanceof MigrationRecord.Sealed sealed) {
      admit(history, sealed);
    }
    CompletableFuture<Void> noted =
        note == null
            ? Futures.done()
            : history.partition().commands().note(MigrationRecord.FORMAT.encode(note));
    TaskClaims taskClaims = taskClaims(history, build);
    return noted.thenApplyAsync(
        _ -> {
          taskClaims.finished(result.task());
          return NOTHING;
        },
        loop);
  }

  private void admit(History history, MigrationRecord.Sealed sealed) {
    Migration migration = CatchUp.migrationOf(history, node.metadata().image());
    if (migration == null || !migration.backfilling()) {
      throw Refusal.conflict("The backfill has stopped.");
    }
    Membership members = history.partition().replica().status().membership();
    if (!RangeTransfer.areMajority(sealed.holders(), members)) {
      throw Refusal.conflict("The replicas changed while the range was being sealed.");
    }
  }

  private PartitionProgress progress(PartitionProgress.Query query) {
    History history = led(query.group());
    PartitionState state = history.partition().state();
    int policyVersion = policyVersion(state);
    BackfillState build = history.build(query.generation());
    Migration ordered = Migration.find(node.metadata().image(), history.streamId());
    if (build == null && ordered != null && state.oldestGeneration() >= query.generation()) {
      return PartitionProgress.withoutHistory(policyVersion, ordered.orders().round());
    }
    if (build == null) {
      return PartitionProgress.unplanned(
          policyVersion,
          state.appendedEnd() - state.startOffset(),
          state.generation() >= query.generation()
              && state.stableEnd() < state.boundary(query.generation()));
    }
    long total = 0;
    long verified = 0;
    for (int index = 0; index < build.ranges().size(); index++) {
      Range range = build.ranges().get(index);
      RangeRef file = range.file();
      long events = file == null ? build.to(index) - build.from(index) : file.events();
      total += events;
      verified += range.verified() ? events : 0;
    }
    // A range that an amendment may yet attribute has no findings until it has been tried again.
    var settled =
        build.ranges().stream()
            .filter(r -> !r.awaitsSealing(policyVersion, this::holdsSchema))
            .toList();
    return new PartitionProgress(
        policyVersion,
        build.round(),
        total,
        build.files().mapToLong(RangeRef::events).sum(),
        verified,
        (int) build.ranges().stream().filter(range -> !range.verified()).count(),
        (int) settled.stream().filter(r -> r.file() == null || !r.mismatches().isEmpty()).count(),
        confirmKeys(history, build),
        FindingGroup.merge(settled.stream().flatMap(r -> r.findings().stream()).toList()),
        build.mismatches(),
        build.tallies(),
        build.tail().tallies(),
        false);
  }

  /** Whether this leader has confirmed every range's keys. Asking gets that under way. */
  boolean keysAreConfirmed(History history, BackfillState build) {
    return confirmKeys(history, build) == 0;
  }

  /** Gives how many ranges are left. */
  private int confirmKeys(History history, BackfillState build) {
    TaskClaims taskClaims = taskClaims(history, build);
    Migration migration = CatchUp.migrationOf(history, node.metadata().image());
    if (migration != null) {
      taskClaims.observe(migration, now());
      taskClaims.prove(() -> runner.proveKeys(history, build), this::now);
    }
    return taskClaims.rangesUnconfirmed(build, now());
  }

  /** The lease keeps a deposed leader from saying that all is well. */
  private History led(GroupId group) {
    History history = histories.require(group);
    if (!history.partition().speaksForLog()) {
      throw Refusal.notLeader(history.partition().replica().status().leader());
    }
    return history;
  }

  private TaskClaims taskClaims(History history, BackfillState build) {
    int keyEpoch = runner.keyEpoch();
    return claimsByGroup.compute(
        history.group(),
        (_, taskClaims) ->
            taskClaims != null && taskClaims.serves(build, keyEpoch)
                ? taskClaims
                : new TaskClaims(build, keyEpoch, now()));
  }

  private void forgetClaimsNotLed() {
    claimsByGroup
        .keySet()
        .retainAll(
            histories.all().stream()
                .filter(history -> history.partition().replica().status().leading())
                .map(History::group)
                .collect(Collectors.toSet()));
  }

  private boolean holdsSchema(String name) {
    return HeldSchemas.has(node.metadata().image(), name);
  }

  private long now() {
    return node.env().clock().nanos();
  }
}
