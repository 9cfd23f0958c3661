package io.shredlog.migration.control;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.Estate;
import io.shredlog.migration.api.EstateRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.ScheduledRun;
import io.shredlog.migration.model.Stage;
import io.shredlog.partitions.watch.StreamSize;
import io.shredlog.sealing.Policy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves {@link EstateRoutes}. */
final class EstateAdmin {
  private final NodeContext node;

  EstateAdmin(NodeContext node) {
    this.node = node;
  }

  void serve() {
    node.admin().serve(EstateRoutes.RUN, this::run);
    node.admin().serve(EstateRoutes.TRY, this::tryOut);
    node.admin().serve(EstateRoutes.PAUSE, (by, of) -> pause(by, of.match(), true));
    node.admin().serve(EstateRoutes.RESUME, (by, of) -> pause(by, of.match(), false));
    node.admin().serve(EstateRoutes.STATUS, (_, shown) -> status(shown));
  }

  /**
   * The policy by which a job would migrate a stream, or null if it needs no migration. It refuses
   * if the stream needs one and has none.
   */
  private static @Nullable Policy policyFor(Rows rows, StreamInfo stream, @Nullable String given) {
    OrderedPolicy ordered = OrderedPolicy.find(rows, stream.id());
    String began = ordered == null ? null : ordered.beganWith();
    String text = given == null ? stream.policy() : given;
    if (text == null && !stream.mayHoldPersonalData()) {
      return null;
    }
    if (text == null) {
      text =
          StreamRule.covering(rows, stream.name())
              .map(StreamRule::policy)
              .orElseThrow(
                  () ->
                      Refusal.invalid(
                          "There is no policy. Add STREAM.yaml to --policies or, if it holds nothing personal, see `shredlog stream classify`."));
    }
    Policy policy = Policy.given(text, stream.policy(), began).requireSettled();
    Migration last = Migration.find(rows, stream.id());
    boolean attached = policy.text().equals(stream.policy()) || policy.text().equals(began);
    return attached && (last == null || last.stage() == Stage.RETIRED) ? null : policy;
  }

  /**
   * Takes the readers step of them all in one commit, so that whatever refuses one changes none.
   */
  private CompletableFuture<Estate> run(String by, EstateRoutes.Run request) {
    if (request.until() == Step.NONE || (request.maxRate() != null && request.maxRate() < 0)) {
      throw Refusal.invalid("Give one of the five steps to stop after, and a rate of 0 or more.");
    }
    var patterns = new NamePatterns(request.match());
    long now = node.env().clock().epochMillis();
    Map<String, StreamSize> sizes = new ConcurrentSkipListMap<>();
    Consumer<MetadataEdit> scheduleAll =
        tx -> {
          var objections = new Objections();
          sizes.forEach(
              (name, size) ->
                  objections.check(name, () -> schedule(tx, name, size, request, by, now)));
          objections.requireNone("No migration has been begun.");
          tx.hurry();
        };
    return node.metadata()
        .latest()
        .thenCompose(rows -> measure(rows, patterns, request, sizes))
        .thenCompose(check -> node.metadata().update(scheduleAll.andThen(check::requireCurrent)))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenCompose(_ -> node.streams().restoreGuard().notePolicies())
        .thenCompose(_ -> status(new EstateRoutes.Shown(request.match(), true)));
  }

  private CompletableFuture<LossCheck> measure(
      Rows rows, NamePatterns patterns, EstateRoutes.Run request, Map<String, StreamSize> sizes) {
    var check = new LossCheck(node, rows, null);
    return Futures.all(
            patterns.streams(rows).stream()
                .map(
                    stream ->
                        requireNoLoss(check, rows, stream, request)
                            .thenCompose(_ -> StreamSize.of(node, stream.name()))
                            .thenAccept(size -> sizes.put(stream.name(), size)))
                .toList())
        .thenApply(_ -> check);
  }

  private static CompletableFuture<?> requireNoLoss(
      LossCheck check, Rows rows, StreamInfo stream, EstateRoutes.Run request) {
    Policy policy;
    try {
      policy = policyFor(rows, stream, request.policies().get(stream.name()));
    } catch (Refusal _) {
      // The commit refuses it, together with the other streams' objections.
      return Futures.done();
    }
    return policy == null ? Futures.done() : check.requireOfMigration(stream, policy, false);
  }

  private CompletableFuture<EstateRoutes.Trial> tryOut(String by, EstateRoutes.Run request) {
    var patterns = new NamePatterns(request.match());
    return node.metadata()
        .latest()
        .thenCompose(
            image -> {
              int cores = coresOfLogNodes(image);
              return Futures.all(
                      image.all(StreamInfo.TABLE).stream()
                          .filter(stream -> !stream.isOwn() && patterns.matches(stream.name()))
                          .map(
                              stream ->
                                  StreamSize.of(node, stream.name())
                                      .thenApplyAsync(
                                          size -> tryOut(image, stream, size, request, by),
                                          node.env().threads().bulk()))
                          .toList())
                  .thenApply(tried -> new EstateRoutes.Trial(tried, cores));
            });
  }

  private EstateRoutes.Tried tryOut(
      Image image, StreamInfo stream, StreamSize size, EstateRoutes.Run request, String by) {
    MetadataEdit scratch = image.scratch();
    String policy = null;
    String refusal = null;
    try {
      policy =
          schedule(scratch, stream.name(), size, request, by, 0)
              ? StreamInfo.require(scratch, stream.name()).policy()
              : null;
    } catch (Refusal refused) {
      refusal = refused.getMessage();
    }
    return new EstateRoutes.Tried(
        stream.name(),
        stream.partitions(),
        size.events(),
        size.bytes(),
        stream.compacted(),
        ConsumerInfo.of(image, stream).stream().map(ConsumerInfo::name).toList(),
        policy,
        refusal);
  }

  /** Says whether the stream needs a migration. */
  private boolean schedule(
      MetadataEdit tx,
      String name,
      StreamSize size,
      EstateRoutes.Run request,
      String by,
      long now) {
    StreamInfo stream = StreamInfo.require(tx, name);
    Policy policy = policyFor(tx, stream, request.policies().get(name));
    if (policy == null) {
      return false;
    }
    var steps = new Steps(tx, name, by, now);
    steps.readers(policy, false, ConsumerInfo.Reads.OPEN, false, node.streams().restoreGuard());
    Migration migration = Steps.after(tx, stream, Stage.ATTACHING);
    Optional<ScheduledRun> earlier =
        Optional.ofNullable(tx.get(ScheduledRun.TABLE, stream.id()))
            .filter(run -> run.generation() == migration.generation());
    if (migration.stage() == Stage.BACKFILLING) {
      steps.backfill(request.maxRate(), null);
    }
    new ScheduledRun(
            name,
            stream.id(),
            migration.generation(),
            Objects.requireNonNullElse(request.until(), Step.RETIRE),
            Objects.requireNonNullElse(
                request.maxRate(),
                earlier.map(ScheduledRun::maxRate).orElse(migration.orders().maxRate())),
            by,
            earlier.map(ScheduledRun::epochMillis).orElse(now),
            size.events(),
            size.bytes(),
            earlier.filter(ScheduledRun::paused).isPresent(),
            null)
        .saveIn(tx);
    return true;
  }

  private CompletableFuture<Estate> pause(String by, List<String> match, boolean paused) {
    var patterns = new NamePatterns(match);
    long now = node.env().clock().epochMillis();
    return node.metadata()
        .update(
            tx -> {
              for (StreamInfo stream : patterns.streams(tx)) {
                ScheduledRun run = tx.get(ScheduledRun.TABLE, stream.id());
                if (run != null) {
                  run.with(paused, run.problem()).saveIn(tx);
                }
                Migration migration = Migration.find(tx, stream.id());
                if (migration != null
                    && migration.stage().isWithin(Stage.BACKFILLING, Stage.CHECKING)) {
                  new Steps(tx, stream.name(), by, now).pause(paused);
                }
              }
            })
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenCompose(_ -> status(new EstateRoutes.Shown(match, false)));
  }

  private CompletableFuture<Estate> status(EstateRoutes.Shown shown) {
    return node.metadata()
        .latest()
        .thenCompose(
            rows ->
                new EstateSurvey(node, rows, Boolean.TRUE.equals(shown.brief()))
                    .of(
                        shown.match() == null
                            ? rows.all(StreamInfo.TABLE).stream()
                                .filter(stream -> !stream.isOwn())
                                .toList()
                            : new NamePatterns(shown.match()).streams(rows)));
  }

  /** Others are taken to be like this node, but for stores, which may have as little as a core. */
  private int coresOfLogNodes(Rows rows) {
    int own = node.env().threads().cores();
    var byHost = new HashMap<String, Integer>();
    for (NodeInfo one : NodeInfo.withRole(rows, Role.LOG)) {
      byHost.merge(one.host(), one.isStore() && !node.self().isStore() ? 1 : own, Math::max);
    }
    return byHost.values().stream().mapToInt(Integer::intValue).sum();
  }
}
