package io.shredlog.cluster.recovery;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.metadata.KeeperMetadataQuorum;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Repeat;
import io.shredlog.env.RequestScope;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's way out for a group that has lost a majority of its replicas for good. For a key
 * shard it is only one step, since the survivor can't know who was given a key that it lacks.
 */
public final class PartitionRecovery {
  /** A stream's partition or, with no stream, a shard of the consumer groups. */
  public record Target(@Nullable String stream, int partition) {}

  /**
   * One replica. The rest is absent or 0 if it did not answer.
   *
   * @param voters how many the group has, as far as this replica knows
   * @param votes it is one of them, by the best replica's log too
   * @param usable it has entries, and its log reaches its snapshot
   * @param givenUp its log lacks the group's last recovery or restore
   */
  public record ReplicaView(
      NodeId id,
      String node,
      @Nullable Standing standing,
      boolean hasLeader,
      int voters,
      boolean votes,
      boolean usable,
      long lastTerm,
      long lastIndex,
      boolean givenUp) {
    private ReplicaView removed() {
      return new ReplicaView(
          id, node, standing, hasLeader, voters, false, usable, lastTerm, lastIndex, givenUp);
    }
  }

  private record Answer(ReplicaView view, List<NodeId> voters, boolean starting) {}

  /**
   * A group's replicas.
   *
   * @param best the node whose log is furthest ahead, which a recovery keeps
   * @param doubts after a recovery, what it can't vouch for
   * @param starting the nodes that run, but have yet to open their replicas
   */
  public record Survey(
      GroupId group,
      List<ReplicaView> replicas,
      @Nullable String best,
      List<String> doubts,
      List<String> starting) {
    /** Release 0.3.0 names no doubts, and 0.4.0 no starting nodes. */
    public Survey {
      doubts = Objects.requireNonNullElse(doubts, List.of());
      starting = Objects.requireNonNullElse(starting, List.of());
    }

    Survey(GroupId group, List<ReplicaView> replicas, @Nullable String best, List<String> doubts) {
      this(group, replicas, best, doubts, List.of());
    }
  }

  private record Recovered(List<String> doubts) {
    Recovered {
      doubts =
          Objects.requireNonNullElse(
              doubts,
              List.of(
                  "It runs release 0.3.0, which doesn't say whether it keeps entries that it never saw committed."));
    }
  }

  public static final Route<Target, Survey> SHOW =
      Route.query(
          "partition/show",
          "Show a partition's replicas.",
          Grant.ADMIN,
          Target.class,
          Survey.class);
  public static final Route<Target, Survey> RECOVER =
      Route.action(
          "partition/recover",
          "Restart a partition from its best surviving replica.",
          Grant.ADMIN,
          Target.class,
          Survey.class);

  public static final Route<Nothing, Survey[]> RECOVER_ALL =
      Route.action(
          "partition/recover-all",
          "Restart every partition that has lost its majority. One with no survivor has no best replica.",
          Grant.ADMIN,
          Nothing.class,
          Survey[].class);
  public static final Route<Nothing, Survey[]> RECOVER_CONTROLLER =
      Route.action(
          "cluster/recover",
          "Restart the controller and the audit trail from their best surviving replicas.",
          Grant.ADMIN,
          Nothing.class,
          Survey[].class);

  /** With what each then lacks. */
  private static final Map<GroupKind, String> MAY_START_EMPTY =
      Map.of(
          GroupKind.GROUP_SHARD,
          "groups' commits",
          GroupKind.TRANSACTION_SHARD,
          "transactional ids");

  private static final int GROUPS_AT_ONCE = 256;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A recovery may have to outlast the lease of a node that is silent. */
  private static final Duration TO_RECOVER = Duration.ofSeconds(15);

  private static final Duration WAIT_FOR_STARTS = Duration.ofSeconds(10);
  private static final Duration BETWEEN_SURVEYS = Duration.ofMillis(500);
  private static final Method<GroupId, ReplicaStatus> STATUS =
      Method.of("recovery.status", Method.Lane.CONTROL, GroupId.class, ReplicaStatus.class);
  private static final Method<GroupId, Recovered> GO_ALONE =
      Method.of("recovery.alone", Method.Lane.CONTROL, GroupId.class, Recovered.class).asChange();

  private static final Method<GroupId, Nothing> GO_EMPTY =
      Method.of("recovery.empty", Method.Lane.CONTROL, GroupId.class, Nothing.class).asChange();

  private final NodeContext context;

  public PartitionRecovery(NodeContext context) {
    this.context = context;
  }

  /**
   * Serves the routes, and answers for this node's replicas, of which it had those at its start.
   */
  public static void serve(NodeContext context, Set<GroupId> stored) {
    GivenUpLogs.watch(context);
    var recovery = new PartitionRecovery(context);
    var rpc = context.env().rpc();
    rpc.serve(
        STATUS,
        (_, group) -> {
          if (!stored.contains(group) && context.groups().find(group).isEmpty()) {
            throw Refusal.unavailable("The node has nothing of that group.");
          }
          return CompletableFuture.completedFuture(recovery.hosted(group).status());
        });
    rpc.serve(
        GO_ALONE,
        (_, group) ->
            recovery
                .numbered(
                    group,
                    numbering ->
                        recovery
                            .hosted(group)
                            .recoverAlone(
                                RecoveryCount.inForce(context.metadata().image(), group),
                                numbering))
                .thenApply(Recovered::new));
    rpc.serve(
        GO_EMPTY,
        (_, group) ->
            recovery
                .numbered(group, recovery.hosted(group)::recoverEmpty)
                .thenApply(_ -> Nothing.NOTHING));
    context.admin().serve(RECOVER_CONTROLLER, (_, _) -> recovery.recoverController());
    context
        .admin()
        .serve(
            RECOVER_ALL,
            (_, _) -> context.metadata().witnessed().thenCompose(recovery::recoverAll));
    context.admin().serve(SHOW, (_, target) -> recovery.survey(target));
    context.admin().serve(RECOVER, (_, target) -> recovery.recover(target));
  }

  private CompletableFuture<Survey> recover(Target target) {
    return surveyOnceStarted(target).thenCompose(this::recover);
  }

  /** Asks a partition's replicas. If it seems lost, it waits a while for its starting nodes. */
  public CompletableFuture<Survey> surveyOnceStarted(Target target) {
    return context
        .metadata()
        .latest()
        .thenCompose(image -> surveyOnceStarted(image, placement(image, target)));
  }

  private CompletableFuture<Survey> survey(Target target) {
    return context
        .metadata()
        .latest()
        .thenCompose(image -> survey(image, placement(image, target)));
  }

  /** Asks the replicas of a group, wherever this node last heard that they are. */
  public CompletableFuture<Survey> survey(GroupId group) {
    Rows rows = context.metadata().image();
    Placement placement = Placement.find(rows, group);
    return placement == null
        ? CompletableFuture.failedFuture(
            Refusal.unavailable(group + " is not placed yet. Try again."))
        : survey(rows, placement);
  }

  private CompletableFuture<Survey> survey(Rows rows, Placement placement) {
    return Futures.all(placement.hosts().stream().map(node -> view(rows, node, placement)).toList())
        .thenApply(
            answers -> {
              List<ReplicaView> views = withoutRemovedVotes(answers);
              return new Survey(
                  placement.group(),
                  views,
                  ranked(views).stream().map(ReplicaView::node).findFirst().orElse(null),
                  List.of(),
                  answers.stream().filter(Answer::starting).map(one -> one.view.node).toList());
            });
  }

  /** If the group seems lost, it waits a while for its starting nodes, and then refuses. */
  private CompletableFuture<Survey> surveyOnceStarted(Rows rows, Placement placement) {
    return surveyOnceStarted(
        rows, placement, context.env().clock().nanos() + WAIT_FOR_STARTS.toNanos());
  }

  private CompletableFuture<Survey> surveyOnceStarted(
      Rows rows, Placement placement, long deadlineNanos) {
    return survey(rows, placement)
        .thenCompose(
            survey -> {
              if (survey.starting().isEmpty() || !lostMajority(survey)) {
                return CompletableFuture.completedFuture(survey);
              }
              if (context.env().clock().nanos() - deadlineNanos >= 0) {
                StartingNodes.requireNone(survey.starting());
              }
              return context
                  .env()
                  .threads()
                  .sharedLoop()
                  .sleep(BETWEEN_SURVEYS)
                  .thenCompose(_ -> surveyOnceStarted(rows, placement, deadlineNanos));
            });
  }

  private CompletableFuture<Survey[]> recoverAll(Rows rows) {
    // The coordinators of transactions go first, to be asked about the others.
    Map<Boolean, List<Placement>> byCoordinating =
        rows.all(Placement.TABLE).stream()
            .filter(placement -> placement.kind().role() == Role.LOG)
            .collect(
                Collectors.partitioningBy(
                    placement -> placement.kind() == GroupKind.TRANSACTION_SHARD));
    var coordinators =
        recoverLost(rows, byCoordinating.getOrDefault(true, List.of()), Futures.done());
    var lost = new ArrayList<Survey>();
    return Repeat.forEach(
            context.env().threads().live(),
            byCoordinating.getOrDefault(false, List.of()).stream()
                .gather(Gatherers.windowFixed(GROUPS_AT_ONCE))
                .toList(),
            batch -> recoverLost(rows, batch, coordinators).thenAccept(lost::addAll))
        .thenCombine(
            coordinators,
            (_, first) -> Stream.concat(first.stream(), lost.stream()).toArray(Survey[]::new));
  }

  /** Surveys some groups at once, and recovers the lost ones when something else has succeeded. */
  private CompletableFuture<List<Survey>> recoverLost(
      Rows rows, List<Placement> groups, CompletableFuture<?> first) {
    return Futures.all(
            groups.stream()
                .map(
                    placement ->
                        surveyOnceStarted(rows, placement)
                            .thenCombine(first, (survey, _) -> survey)
                            .thenCompose(this::recoverIfLost))
                .toList())
        .thenApply(surveys -> surveys.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Survey>> recoverIfLost(Survey survey) {
    Optional<Survey> lost = Optional.of(survey).filter(PartitionRecovery::needsRecovery);
    return lost.isPresent()
            && (survey.best() != null
                || ownStreamOf(survey).isPresent()
                || lossOfEmptyShard(survey).isPresent())
        ? recover(survey).thenApply(Optional::of)
        : CompletableFuture.completedFuture(lost);
  }

  private CompletableFuture<Survey[]> recoverController() {
    Image rows = context.metadata().image();
    return Futures.all(
            rows.all(Placement.TABLE).stream()
                .filter(placement -> placement.kind().role() == Role.CONTROLLER)
                .map(placement -> surveyOnceStarted(rows, placement))
                .toList())
        .thenCompose(
            surveys -> {
              // Otherwise one group would be recovered, and the other left without a word.
              if (surveys.stream().anyMatch(PartitionRecovery::isAboutToLoseLeader)) {
                throw Refusal.conflict(
                    "A replica still knows of a leader, though too few of its voters answer. Try again in a few seconds, and if this lasts, check the network.");
              }
              List<Survey> lost = surveys.stream().filter(PartitionRecovery::lostMajority).toList();
              if (lost.isEmpty()) {
                throw Refusal.conflict(
                    "The controller and the audit trail each have a leader or a sound majority, so they need no recovery.");
              }
              var keepers = new KeeperMetadataQuorum(context.env(), context.settings().clusterId());
              boolean ofMetadata =
                  lost.stream().anyMatch(one -> one.group().equals(GroupKind.CONTROLLER.group(0)));
              CompletableFuture<?> safe = ofMetadata ? keepers.requireHalf(rows) : Futures.done();
              return safe.thenCompose(_ -> Futures.all(lost.stream().map(this::recover).toList()));
            })
        .thenApply(recovered -> recovered.toArray(Survey[]::new));
  }

  /** Whether the group has no leader, and too few sound voters answer to elect one. */
  public static boolean lostMajority(Survey survey) {
    List<ReplicaView> views = survey.replicas();
    // The lone voter that a recovery left may be unable to elect itself, however sound its learners
    // are.
    boolean alone = views.stream().anyMatch(view -> view.voters() == 1);
    int voters = ranked(views).stream().findFirst().map(ReplicaView::voters).orElse(views.size());
    return (alone || sound(views) <= voters / 2)
        && views.stream().noneMatch(ReplicaView::hasLeader);
  }

  private static boolean needsRecovery(Survey survey) {
    return lostMajority(survey) || (followsGivenUpLog(survey) && allAnswer(survey));
  }

  /** Whether the group has a leader, which serves nothing. */
  private static boolean followsGivenUpLog(Survey survey) {
    List<ReplicaView> led = survey.replicas().stream().filter(ReplicaView::hasLeader).toList();
    return !led.isEmpty() && led.stream().allMatch(ReplicaView::givenUp);
  }

  private static boolean allAnswer(Survey survey) {
    return survey.replicas().stream().allMatch(view -> view.standing() != null);
  }

  private static boolean isAboutToLoseLeader(Survey survey) {
    List<ReplicaView> views = survey.replicas();
    return views.stream()
        .anyMatch(
            view ->
                view.hasLeader()
                    && view.standing() == Standing.SOUND
                    && sound(views) <= view.voters() / 2);
  }

  private static long sound(List<ReplicaView> views) {
    return views.stream().filter(view -> view.votes() && view.standing() == Standing.SOUND).count();
  }

  /** Makes the best replica the only voter of a group that has no majority, or a given-up log. */
  public CompletableFuture<Survey> recover(Survey survey) {
    if (!needsRecovery(survey)) {
      throw Refusal.conflict(
          followsGivenUpLog(survey)
              ? "The leader's log was given up, and a replica that doesn't answer may have the later one. Start its node, on an empty folder if its disk is lost, or remove it."
              : "The partition has a leader or a sound majority, so it needs no recovery. If it is not serving, check the network between its nodes.");
    }
    StartingNodes.requireNone(survey.starting());
    return restart(survey);
  }

  private CompletableFuture<Survey> restart(Survey survey) {
    List<ReplicaView> views = survey.replicas();
    Optional<StreamInfo> own = ownStreamOf(survey);
    if (survey.best() == null && own.isPresent()) {
      var refilled = new Survey(survey.group(), views, "the keepers' ledger", List.of());
      return context.streams().discardOwn(own.get()).thenApply(_ -> refilled);
    }
    Optional<String> loss = lossOfEmptyShard(survey);
    if (loss.isPresent()) {
      return goEmpty(survey)
          .thenApply(
              doubts ->
                  new Survey(
                      survey.group(), views, "nothing, with none of its " + loss.get(), doubts));
    }
    if (survey.best() == null) {
      throw Refusal.conflict(
          "No replica that answered has any of %s. Start a node that has, or restore a backup: for one partition, with `shredlog partition restore`."
              .formatted(survey.group()));
    }
    NodeId best = ranked(views).getFirst().id();
    return Tears.around(
            context,
            survey.group(),
            best,
            () ->
                context
                    .env()
                    .rpc()
                    .call(best, GO_ALONE, survey.group(), TO_RECOVER)
                    .thenApply(Recovered::doubts))
        .thenApply(doubts -> new Survey(survey.group(), views, survey.best(), doubts));
  }

  /**
   * Restarts a partition with nothing in it. Gives sentences on the transactions that this tears.
   */
  public CompletableFuture<List<String>> restartEmpty(Survey survey) {
    requireAllEmpty(survey);
    return goEmpty(survey);
  }

  private CompletableFuture<List<String>> goEmpty(Survey survey) {

    NodeId first =
        survey.replicas().stream()
            .filter(PartitionRecovery::isEmpty)
            .findFirst()
            .orElseThrow()
            .id();
    return Tears.around(
        context,
        survey.group(),
        first,
        () ->
            context
                .env()
                .rpc()
                .call(first, GO_EMPTY, survey.group(), TO_RECOVER)
                .thenApply(_ -> List.of()));
  }

  /** Refuses to give up on a group of which some replica has anything, or may have. */
  public static void requireAllEmpty(Survey survey) {
    if (survey.best() != null) {
      throw Refusal.conflict(
          "%s still has a replica of the partition. Run `shredlog partition recover`, which loses less."
              .formatted(survey.best()));
    }
    List<String> others =
        survey.replicas().stream().filter(view -> !isEmpty(view)).map(ReplicaView::node).toList();
    if (!others.isEmpty()) {
      throw Refusal.conflict(
          "These nodes may still have the partition: %s. Start them, on empty folders if their disks are lost."
              .formatted(String.join(", ", others)));
    }
  }

  /** Only if it says so, since one that is down may have everything. */
  private static boolean isEmpty(ReplicaView view) {
    return view.standing() != null && view.lastIndex() == 0;
  }

  /** A silent replica may have everything, unless the operator has given its node up. */
  private Optional<String> lossOfEmptyShard(Survey survey) {
    Rows rows = context.metadata().image();
    List<ReplicaView> kept =
        survey.replicas().stream()
            .filter(view -> view.standing() != null || !NodeInfo.isGivenUp(rows, view.id()))
            .toList();
    return Optional.ofNullable(Placement.find(rows, survey.group()))
        .filter(_ -> !kept.isEmpty() && kept.stream().allMatch(PartitionRecovery::isEmpty))
        .map(placement -> MAY_START_EMPTY.get(placement.kind()));
  }

  /** The cluster's own stream is a copy of the ledger, so it needs no survivor. */
  private Optional<StreamInfo> ownStreamOf(Survey survey) {
    return context.metadata().image().withPrefix(StreamInfo.TABLE, StreamInfo.OWN_PREFIX).stream()
        .filter(stream -> stream.groups().contains(survey.group()))
        .findAny();
  }

  private CompletableFuture<Answer> view(Rows rows, NodeId node, Placement placement) {
    String name = NodeInfo.nameOf(rows, node);
    return context
        .env()
        .rpc()
        .call(node, STATUS, placement.group(), TIMEOUT)
        .thenApply(
            status -> {
              boolean usable =
                  status.lastIndex() > 0 && status.lastIndex() >= status.appliedIndex();
              var view =
                  new ReplicaView(
                      node,
                      name,
                      status.standing(),
                      status.leader() != null,
                      status.membership().voters().size(),
                      status.membership().voters().contains(node),
                      usable,
                      status.lastTerm(),
                      status.lastIndex(),
                      status.lastRecovery() < RecoveryCount.inForce(rows, placement.group()));
              return new Answer(view, status.membership().voters(), false);
            })
        .exceptionallyCompose(
            failure -> {
              var blank = new ReplicaView(node, name, null, false, 0, false, false, 0, 0, false);
              return StartingNodes.includes(context.env().rpc(), node, placement, failure)
                  .thenApply(starting -> new Answer(blank, List.of(), starting));
            });
  }

  /** A voter is never sent its own removal. */
  private static List<ReplicaView> withoutRemovedVotes(List<Answer> answers) {
    List<ReplicaView> views = answers.stream().map(Answer::view).toList();
    if (ranked(views).isEmpty()) {
      return views;
    }
    List<NodeId> voters = answers.get(views.indexOf(ranked(views).getFirst())).voters;
    return views.stream().map(view -> voters.contains(view.id) ? view : view.removed()).toList();
  }

  /**
   * Its number gives up every other log before it takes effect, so that no crash leaves them free
   * to serve, and no node that is only cut off. A replica that then refuses, having found a leader,
   * takes that back.
   */
  private <T> CompletableFuture<T> numbered(
      GroupId group,
      Function<LongFunction<CompletableFuture<Long>>, CompletableFuture<T>> recovery) {
    Metadata metadata = context.metadata();
    var claimed = new AtomicLong();
    return recovery
        .apply(
            least ->
                RecoveryCount.claim(metadata, group, least)
                    .thenCompose(
                        number -> {
                          claimed.set(number);
                          return (RecoveryCount.isKeptFor(metadata.image(), group)
                                  ? metadata.awaitEnforced()
                                  : Futures.done())
                              .thenApply(_ -> number);
                        }))
        .exceptionallyCompose(
            error -> {
              long number = claimed.get();
              CompletableFuture<Void> withdrawn =
                  number == 0 || !RecoveryCount.isKeptFor(metadata.image(), group)
                      ? Futures.done()
                      : RequestScope.regardless(
                          () -> metadata.update(tx -> RecoveryCount.withdraw(tx, group, number)));
              return withdrawn.thenCompose(_ -> CompletableFuture.failedFuture(error));
            });
  }

  private Replica<?> hosted(GroupId group) {
    return context
        .groups()
        .find(group)
        .orElseThrow(() -> Refusal.because(Refusal.Kind.UNAVAILABLE, "", RefusalReason.UNOPENED));
  }

  private static List<ReplicaView> ranked(List<ReplicaView> views) {
    return views.stream()
        .filter(ReplicaView::usable)
        .sorted(
            // A log that was given up may have heard of the later term, and gone further in it.
            Comparator.comparing((ReplicaView view) -> !view.givenUp())
                .thenComparingLong(ReplicaView::lastTerm)
                .thenComparingLong(ReplicaView::lastIndex)
                .reversed())
        .toList();
  }

  private static Placement placement(Rows rows, Target target) {
    String stream = target.stream();
    GroupId group =
        stream == null
            ? GroupKind.GROUP_SHARD.group(target.partition())
            : StreamInfo.require(rows, stream).group(target.partition());
    Placement placement = Placement.find(rows, group);
    if (placement == null) {
      throw Refusal.notFound(
          "There is no partition " + target.partition() + ". They are numbered from 0.");
    }
    return placement;
  }
}
