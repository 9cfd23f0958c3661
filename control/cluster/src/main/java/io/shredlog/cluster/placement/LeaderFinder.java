package io.shredlog.cluster.placement;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.health.LeaderTable;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.cluster.metadata.ImageCache;
import io.shredlog.cluster.topology.LeadRank;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.RequestScope;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds leaders: from this node's own replicas, from the {@link LeaderTable}, or else by asking the
 * nodes that host them.
 */
public final class LeaderFinder implements Leaders {
  private static final Method<Question, Answer> WHO_LEADS =
      Method.of("leaders.who", Method.Lane.CONTROL, Question.class, Answer.class);
  private static final Duration ASK_TIMEOUT = Duration.ofMillis(400);
  private static final long FRESH_NANOS = Duration.ofMillis(250).toNanos();
  private static final Duration RETRY_PAUSE = Duration.ofMillis(25);

  /** A term goes back when disks do, so one that nobody has confirmed for this long may be over. */
  private static final long UNCONFIRMED_NANOS = Duration.ofSeconds(10).toNanos();

  private static final Duration CHECK_EVERY = Duration.ofMillis(100);

  /** When a leader dies every node is retrying, and must not drown the replicas that are voting. */
  private static final long PAUSE_NANOS_PER_NODE = 400_000;

  private record Question(List<GroupId> groups) {}

  private record Answer(List<Sighting> sightings) {}

  private record Sighting(GroupId group, NodeId leader, long term) {}

  private record Known(Leader leader, long atNanos) {}

  private final Env env;
  private final Loop loop;
  private final GroupHost host;
  private final ClusterSettings settings;
  private final ImageCache cache;
  private final KeeperDirectory keepers;
  private final OpenTries open;
  private final Map<GroupId, Known> known = new ConcurrentHashMap<>();
  private final Map<GroupId, NodeId> lastToAnswer = new ConcurrentHashMap<>();
  private final Set<GroupId> missed = ConcurrentHashMap.newKeySet();

  public LeaderFinder(
      Env env,
      GroupHost host,
      ClusterSettings settings,
      ImageCache cache,
      KeeperDirectory keepers) {
    this.keepers = keepers;
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.host = host;
    this.settings = settings;
    this.cache = cache;
    open = new OpenTries(env.clock());
    env.rpc()
        .serve(
            WHO_LEADS,
            (_, question) -> CompletableFuture.completedFuture(ownSightings(question.groups())));
    loop.every(Duration.ofMinutes(1), this::forgetDeletedGroups);
    loop.after(CHECK_EVERY, this::checkOnSuspects);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      GroupId group, Method<Q, R> method, Q request, Duration perTry, Duration limit) {
    var call = new Call<>(group, method, request, perTry, env.clock().nanos() + limit.toNanos());
    Sighting own = ownSighting(group);
    call.attempt(own != null ? own.leader() : lastToAnswer.get(group));
    return call.result;
  }

  @Override
  public KeeperDirectory keepers() {
    return keepers;
  }

  @Override
  public CompletableFuture<Map<GroupId, Leader>> locate(List<GroupId> groups) {
    long start = env.clock().nanos();
    ownSightings(groups).sightings().forEach(this::learn);
    var questions = new TreeMap<NodeId, List<GroupId>>();
    Set<GroupId> unsettled = ConcurrentHashMap.newKeySet();
    Image listing = cache.isCurrent() ? cache.image() : null;
    for (GroupId group : groups) {
      Leader listed = listing == null ? null : LeaderTable.find(listing, group);
      if (listed != null) {
        learn(new Sighting(group, listed.node(), listed.term()));
      }
      if (fresh(group, start) == null) {
        unsettled.add(group);
        askHostsOf(group, questions);
      }
    }
    var settled = new CompletableFuture<Void>();
    var replies = new ArrayList<CompletableFuture<Void>>();
    questions.forEach(
        (node, asked) ->
            replies.add(
                env.rpc()
                    .call(node, WHO_LEADS, new Question(asked), ASK_TIMEOUT)
                    .thenAccept(
                        answer -> {
                          answer.sightings().forEach(this::learn);
                          asked.stream()
                              .filter(group -> fresh(group, start) != null)
                              .forEach(unsettled::remove);
                          if (unsettled.isEmpty()) {
                            settled.complete(null);
                          }
                        })));
    CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> settled.complete(null));
    return settled.thenApply(
        _ -> {
          unsettled.forEach(group -> forgetIfUnconfirmed(group, start));
          return freshLeaders(groups, start);
        });
  }

  private void forgetIfUnconfirmed(GroupId group, long askedNanos) {
    known.computeIfPresent(
        group, (_, last) -> askedNanos - last.atNanos() > UNCONFIRMED_NANOS ? null : last);
  }

  /**
   * The hosts of the key shards at which a try has got no answer since the last call. A leader
   * can't do without any one shard, as it can without the controller.
   */
  public List<NodeId> takeMissedShardHosts() {
    List<GroupId> groups = List.copyOf(missed);
    groups.forEach(missed::remove);
    return groups.stream()
        .map(group -> Placement.find(cache.image(), group))
        .filter(placement -> placement != null && placement.kind() == GroupKind.KEY_SHARD)
        .flatMap(placement -> placement.hosts().stream())
        .toList();
  }

  /** Asks the replicas themselves, since the controller may have gone silent too. */
  private void checkOnSuspects() {
    var questions = new TreeMap<NodeId, List<GroupId>>();
    open.suspectGroups().forEach(group -> askHostsOf(group, questions));
    questions.forEach(
        (node, asked) ->
            env.rpc()
                .call(node, WHO_LEADS, new Question(asked), ASK_TIMEOUT)
                .thenAccept(answer -> answer.sightings().forEach(this::follow)));
    loop.after(
        Duration.ofNanos(Math.max(CHECK_EVERY.toNanos(), crowdNanos())), this::checkOnSuspects);
  }

  private void follow(Sighting sighting) {
    learn(sighting);
    Known newest = known.get(sighting.group());
    if (newest != null && newest.leader().term() == sighting.term()) {
      open.redirect(sighting.group(), sighting.leader());
    }
  }

  private void askHostsOf(GroupId group, Map<NodeId, List<GroupId>> questions) {
    hosts(group)
        .forEach(node -> questions.computeIfAbsent(node, _ -> new ArrayList<>()).add(group));
  }

  private long crowdNanos() {
    int crowd = LeadRank.crowdOf(cache.image(), env.self());
    return PAUSE_NANOS_PER_NODE * (crowd == 0 ? settings.founders().size() : crowd);
  }

  private Map<GroupId, Leader> freshLeaders(List<GroupId> groups, long asOfNanos) {
    var leaders = new LinkedHashMap<GroupId, Leader>();
    for (GroupId group : groups) {
      Leader leader = fresh(group, asOfNanos);
      if (leader != null) {
        leaders.put(group, leader);
      }
    }
    return leaders;
  }

  private @Nullable Leader fresh(GroupId group, long asOfNanos) {
    Known last = known.get(group);
    return last != null && asOfNanos - last.atNanos() < FRESH_NANOS ? last.leader() : null;
  }

  private void learn(Sighting sighting) {
    var seen = new Known(new Leader(sighting.leader(), sighting.term()), env.clock().nanos());
    known.merge(
        sighting.group(), seen, (old, _) -> old.leader().term() > sighting.term() ? old : seen);
  }

  private Answer ownSightings(List<GroupId> groups) {
    return new Answer(groups.stream().flatMap(g -> Stream.ofNullable(ownSighting(g))).toList());
  }

  /** A loop that is blocked, as by a frozen disk, leaves its replicas' last word standing. */
  private @Nullable Sighting ownSighting(GroupId group) {
    if (host.isStuck()) {
      return null;
    }
    ReplicaStatus status = host.find(group).map(Replica::status).orElse(null);
    NodeId leader = status == null ? null : status.leader();
    return status == null || leader == null ? null : new Sighting(group, leader, status.term());
  }

  private List<NodeId> hosts(GroupId group) {
    Placement placement = Placement.find(cache.image(), group);
    if (placement != null) {
      return placement.hosts();
    }
    if (group.equals(GroupKind.LEDGER.group(0))) {
      return keepers.hosts();
    }
    return group.equals(ControllerCalls.GROUP) ? settings.foundersWith(Role.CONTROLLER) : List.of();
  }

  private void forgetDeletedGroups() {
    known.keySet().removeIf(group -> hosts(group).isEmpty());
    lastToAnswer.keySet().removeIf(group -> hosts(group).isEmpty());
  }

  private static boolean neverLeft(Refusal refusal) {
    return RefusalReason.UNREACHABLE.explains(refusal) || RefusalReason.STOPPED.explains(refusal);
  }

  /** One request, on its way round a group's replicas. Only one try is open at a time. */
  private final class Call<Q, R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final GroupId group;
    private final Method<Q, R> method;
    private final Q request;
    private final Duration perTry;
    private final long deadlineNanos;
    private int tries;
    private int turn;
    private String cause = "";
    private boolean mayHaveHappened;
    private @Nullable NodeId lastSilent;

    Call(GroupId group, Method<Q, R> method, Q request, Duration perTry, long deadlineNanos) {
      this.group = group;
      this.method = method;
      this.request = request;
      this.perTry = perTry;
      this.deadlineNanos = deadlineNanos;
    }

    void attempt(@Nullable NodeId hint) {
      NodeId target = hint != null ? hint : nextHost();
      if (target == null) {
        retry(Refusal.unavailable("It is not placed on any node."));
        return;
      }
      Duration left = Duration.ofNanos(Math.max(1, deadlineNanos - env.clock().nanos()));
      CompletableFuture<R> tried =
          env.rpc().call(target, method, request, left.compareTo(perTry) < 0 ? left : perTry);
      open.add(group, target, method.lane() == Method.Lane.APPEND, tried);
      CompletableFuture<R> own = RequestScope.rejoin(tried);
      own.whenComplete(
          (reply, error) -> {
            if (error == null) {
              lastToAnswer.put(group, target);
              result.complete(reply);
              return;
            }
            Refusal refusal = Refusal.of(error);
            if (refusal.kind() == Refusal.Kind.TIMED_OUT || neverLeft(refusal)) {
              missed.add(group);
            }
            if (refusal.kind() == Refusal.Kind.TIMED_OUT) {
              mayHaveHappened = true;
              lastSilent = target;
              open.timedOut(group);
              passOver(target);
            }
            retry(refusal);
          });
    }

    /** A call may end with its first try, so the next must not begin with the same silent node. */
    private void passOver(NodeId silent) {
      List<NodeId> hosts = hosts(group);
      if (!hosts.isEmpty()) {
        NodeId next = hosts.get((hosts.indexOf(silent) + 1) % hosts.size());
        lastToAnswer.compute(group, (_, last) -> last == null || last.equals(silent) ? next : last);
      }
    }

    /** Takes the hosts in turn, passing once over one that has just kept silent. */
    private @Nullable NodeId nextHost() {
      List<NodeId> hosts = hosts(group);
      if (hosts.isEmpty()) {
        return null;
      }
      NodeId next = hosts.get(turn++ % hosts.size());
      if (next.equals(lastSilent)) {
        lastSilent = null;
        return nextHost();
      }
      return next;
    }

    private void retry(Refusal refusal) {
      // A reason that a node gave says more than the silence of the last, shortest try.
      if (refusal.kind() == Refusal.Kind.UNAVAILABLE && (cause.isEmpty() || !neverLeft(refusal))) {
        cause = refusal.getMessage() + " ";
      }
      if (!refusal.retriable()
          || RefusalReason.TOO_LATE.explains(refusal)
          || RefusalReason.STOPPED_PART_WAY.explains(refusal)) {
        result.completeExceptionally(refusal);
      } else if (deadlineNanos - env.clock().nanos() <= RETRY_PAUSE.toNanos()) {
        String message =
            "Group %s is not available. %sSee `shredlog cluster status`."
                .formatted(group.name(), cause);
        result.completeExceptionally(
            mayHaveHappened ? Refusal.timedOut(message) : Refusal.unavailable(message));
      } else if (++tries == 1) {
        attempt(refusal.leader());
      } else {
        loop.after(pause(), () -> attempt(refusal.leader()));
      }
    }

    private Duration pause() {
      long least = RETRY_PAUSE.toNanos();
      long most = Math.min(crowdNanos(), deadlineNanos - env.clock().nanos() - least);
      return most <= least
          ? RETRY_PAUSE
          : Duration.ofNanos(env.entropy().nextLong(Math.max(least, most / 2), most));
    }
  }
}
