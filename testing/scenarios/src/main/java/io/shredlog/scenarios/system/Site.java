package io.shredlog.scenarios.system;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.ClusterMember;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.model.Migration;
import io.shredlog.node.Node;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import io.shredlog.scenarios.Boot;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Violations;
import io.shredlog.scenarios.kafka.Sockets;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cluster of production nodes, and the ways that clients reach it. */
final class Site {
  private static final long MEMORY_BYTES = 32 << 20;

  /** Makes caches evict, and a storm of erasures fill the ledger. */
  private static final long SCANT_MEMORY_BYTES = 128 << 10;

  private static final long SEGMENT_BYTES = 8 << 10;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(8);
  static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Secrets.Scram NO_LOGIN = new Secrets.Scram(new byte[0], new byte[0]);
  private static final Secrets.Verifiers NOBODY =
      new Secrets.Verifiers(new byte[0], 1, NO_LOGIN, NO_LOGIN, "");

  private final SimWorld world;
  private final ClusterSettings settings;
  private final Violations violations;
  private final Coverage coverage;
  private final long memoryBytes;
  private long keepersMemoryBytes;
  private final Map<NodeId, NodeInfo> members = new TreeMap<>();
  private final Map<NodeId, ClusterSettings> heirsSettings = new TreeMap<>();
  private final Map<NodeId, Node> started = new TreeMap<>();
  private final Map<NodeId, Metadata> metadata = new TreeMap<>();

  private @Nullable NodeId shunned;
  private @Nullable Sockets sockets;

  Site(SimWorld world, ClusterSettings settings, Coverage coverage) {
    this.world = world;
    this.coverage = coverage;
    this.settings = settings;
    violations = new Violations(world);
    // A run has too few people and events to fill a cache of any real size.
    memoryBytes = world.random().nextInt(6) == 0 ? SCANT_MEMORY_BYTES : MEMORY_BYTES;
    keepersMemoryBytes = memoryBytes;
    settings.founders().forEach(this::add);
  }

  SimWorld world() {
    return world;
  }

  ClusterSettings settings() {
    return settings;
  }

  Violations violations() {
    return violations;
  }

  void reached(Trap trap) {
    coverage.reached(trap.label());
  }

  Coverage coverage() {
    return coverage;
  }

  /** Starts a new member. */
  void add(NodeInfo node) {
    members.put(node.id(), node);
    boot(world.machine(node.id()));
  }

  /** Switches a member off for good. Its disk stays in the world. */
  void remove(NodeId node) {
    world.machine(node).kill();
    members.remove(node);
    metadata.remove(node);
  }

  /** From now on, clients reach the nodes of a cluster that has taken this one's keepers over. */
  void handOverTo(Site heir) {
    heir.members.keySet().forEach(id -> heirsSettings.put(id, heir.settings));
    members.putAll(heir.members);
    started.putAll(heir.started);
    metadata.putAll(heir.metadata);
  }

  void boot(SimMachine machine) {
    started.remove(machine.id());
    NodeInfo self = Objects.requireNonNull(members.get(machine.id()));
    Boot.start(
        machine,
        env ->
            env.threads()
                .controlLoop()
                .when(
                    new ClusterMember(
                            env,
                            Node.setup(
                                self,
                                heirsSettings.getOrDefault(self.id(), settings),
                                NOBODY,
                                new NodeMemory(
                                    self.has(Role.KEEPER) ? keepersMemoryBytes : memoryBytes)))
                        .join(),
                    context -> {
                      metadata.put(machine.id(), context.metadata());
                      Boot.step(machine, () -> start(context));
                    },
                    error -> {
                      throw env.halt().now("the node can't join", error);
                    }));
  }

  /** Starts every member that is down. */
  void bootAll() {
    members.keySet().stream().map(world::machine).filter(one -> !one.running()).forEach(this::boot);
  }

  private void start(NodeContext context) {
    Node node = Node.start(context, SEGMENT_BYTES);
    started.put(context.self().id(), node);
    if (sockets != null) {
      if (node.partitions() != null) {
        sockets.listen(node);
      }
      return;
    }
    // Consumer groups belong to the Kafka listener. Without it, a backup finds none.
    context
        .admin()
        .serve(OffsetRoutes.LIST, (_, _) -> completedFuture(new OffsetRoutes.Committed[0]));
    context.admin().serve(OffsetRoutes.SET, (_, _) -> completedFuture(Nothing.NOTHING));
  }

  /** Gives every log node a Kafka listener. Call it before the world first runs. */
  Sockets listen() {
    sockets = new Sockets(world, coverage, this::isUp);
    return sockets;
  }

  boolean hasAlarm(String kind) {
    return new Terminal(this)
        .persist(() -> ask(logNodes().getFirst(), node -> node.context().alarms().list())).stream()
            .anyMatch(alarm -> alarm.kind().equals(kind));
  }

  boolean keepersHaveScantMemory() {
    return keepersMemoryBytes < MEMORY_BYTES;
  }

  /** Does as the alarm of a large ledger says. */
  void raiseKeepersMemory() {
    keepersMemoryBytes = MEMORY_BYTES;
    for (SimMachine keeper : machines(Role.KEEPER)) {
      keeper.kill();
      boot(keeper);
      world.runFor(Duration.ofSeconds(3));
    }
  }

  List<SimMachine> machines(Role role) {
    return members(role).stream().map(node -> world.machine(node.id())).toList();
  }

  Collection<NodeInfo> members() {
    return members.values();
  }

  List<NodeInfo> members(Role role) {
    return members.values().stream().filter(node -> node.has(role)).toList();
  }

  boolean isMember(NodeId node) {
    return members.containsKey(node);
  }

  /** The node, if its services have started. */
  Optional<Node> node(NodeId id) {
    return Optional.ofNullable(started.get(id)).filter(node -> machineOf(node).running());
  }

  /** What a node's replica of a group says of itself, if it is open. */
  Optional<ReplicaStatus> status(NodeId id, GroupId group) {
    return node(id).flatMap(node -> node.context().groups().find(group)).map(Replica::status);
  }

  /** The nodes that believe that they lead a group. */
  List<NodeId> leadersOf(GroupId group) {
    return members.keySet().stream()
        .filter(id -> status(id, group).filter(ReplicaStatus::leading).isPresent())
        .toList();
  }

  /** Has a group's leader hand over to a follower, if one is in sync. */
  void handOver(NodeId leader, GroupId group) {
    Replica<?> replica = node(leader).orElseThrow().context().groups().find(group).orElseThrow();
    replica.status().peers().stream()
        .filter(ReplicaStatus.Peer::inSync)
        .findFirst()
        .ifPresent(peer -> replica.transferLeadership(peer.node()));
  }

  /** Runs the world until the condition holds or the time is up, and gives which. */
  boolean within(Duration limit, BooleanSupplier condition) {
    long deadline = world.nanos() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (world.nanos() > deadline) {
        return false;
      }
      world.runFor(Duration.ofMillis(100));
    }
    return true;
  }

  /** Fails the run, describing the state, unless the condition comes to hold within a minute. */
  void demand(String what, BooleanSupplier condition, Supplier<String> state) {
    demand(what, PATIENCE, condition, state);
  }

  void demand(String what, Duration limit, BooleanSupplier condition, Supplier<String> state) {
    if (!within(limit, condition)) {
      throw new AssertionError(
          "at %.0f s, still not so: %s: %s".formatted(world.nanos() / 1e9, what, state.get()));
    }
  }

  String describeReplicas() {
    return "started "
        + nodes().stream().map(node -> node.context().self().id()).toList()
        + ", unwell "
        + replicas().stream()
            .filter(
                replica ->
                    replica.status().leader() == null
                        || replica.status().standing() != Standing.SOUND)
            .map(replica -> replica.id() + " " + replica.status())
            .toList();
  }

  /** Holds up the replies of the methods whose names start so, until the network heals. */
  void delayReplies(String method, Duration delay) {
    world
        .network()
        .intercept((_, _, name, reply) -> reply && name.startsWith(method) ? delay : Duration.ZERO);
  }

  /** Cuts a node off from the others that have a role, until the network heals. */
  void cutOff(NodeId node, Role from) {
    world.network().partition(List.of(node), members(from).stream().map(NodeInfo::id).toList());
  }

  /** The nodes whose services have started, frozen ones included. */
  List<Node> nodes() {
    return started.values().stream().filter(node -> machineOf(node).running()).toList();
  }

  /** The metadata as each node has it, or last had it. */
  List<Image> images() {
    return metadata.values().stream().map(Metadata::image).toList();
  }

  /** The stream's latest migration, by the newest metadata that any node has. */
  Optional<Migration> migration() {
    return images().stream()
        .max(Comparator.comparingLong(image -> image.versionOf(Migration.TABLE)))
        .flatMap(image -> image.all(Migration.TABLE).stream().findAny());
  }

  /** The machines that lead any group. */
  List<SimMachine> leaders() {
    return nodes().stream()
        .filter(
            node ->
                node.context().groups().replicas().stream()
                    .anyMatch(replica -> replica.status().leading()))
        .map(this::machineOf)
        .toList();
  }

  /** A run writes too little for any group to take a snapshot by itself. */
  CompletableFuture<?> snapshotSomething() {
    List<Replica<?>> replicas = replicas();
    if (!replicas.isEmpty()) {
      replicas
          .get(world.random().nextInt(replicas.size()))
          .snapshotNow()
          .thenRun(() -> coverage.reached("snapshot taken"));
    }
    return Futures.done();
  }

  boolean allStarted() {
    return nodes().size() == members.size();
  }

  /** Whether every node has started, and every replica is sound. */
  boolean isWhole() {
    return allStarted()
        && replicas().stream().allMatch(replica -> replica.status().standing() == Standing.SOUND);
  }

  SimMachine machineOf(Node node) {
    return world.machine(node.context().self().id());
  }

  List<Replica<?>> replicas() {
    return nodes().stream().flatMap(node -> node.context().groups().replicas().stream()).toList();
  }

  static Partitions partitions(Node node) {
    return Objects.requireNonNull(node.partitions());
  }

  static Keys keys(Node node) {
    return Objects.requireNonNull(node.keys());
  }

  /** A node that believes that it leads the partition, or now and then any log node. */
  @Nullable Node pickFor(PartitionId id) {
    List<Node> leaders =
        logNodes().stream()
            .filter(
                node ->
                    partitions(node)
                        .find(id)
                        .filter(found -> found.replica().status().leading())
                        .isPresent())
            .toList();
    return pick(leaders.isEmpty() || world.random().nextInt(20) == 0 ? logNodes() : leaders);
  }

  /** Runs a request as a task of the node. The client gives up if it hears nothing. */
  <T> CompletableFuture<T> ask(@Nullable Node node, Function<Node, CompletableFuture<T>> request) {
    var answer = new CompletableFuture<T>();
    if (node != null) {
      Futures.forward(
          node.context().env().threads().live().compose(() -> request.apply(node)), answer);
    }
    watch(node, answer, world.nanos() + CLIENT_TIMEOUT.toNanos());
    // What the client does next must not run inside the node, which could swallow its failure.
    var seen = new CompletableFuture<T>();
    answer.whenComplete(
        (_, error) -> {
          violations.require(
              error == null || Refusal.of(error).kind() != Refusal.Kind.INTERNAL || !isUp(node),
              () -> "a request failed with " + Futures.cause(error));
          world.after(Duration.ZERO, () -> Futures.forward(answer, seen));
        });
    return seen;
  }

  /** Has the operator keep away from one node, or with null from none. */
  void shun(@Nullable NodeId node) {
    shunned = node;
  }

  <Q, R> CompletableFuture<R> admin(Route<Q, R> route, Q request) {
    return ask(pick(unshunned()), node -> node.context().admin().call("operator", route, request));
  }

  /** The log nodes that the operator may ask. */
  List<Node> unshunned() {
    return logNodes().stream().filter(node -> !node.context().self().id().equals(shunned)).toList();
  }

  /**
   * Does the work again and again, with a random rest after each time, whether or not it failed.
   */
  void repeat(int longestRestMillis, Supplier<CompletableFuture<?>> work) {
    world.after(
        Duration.ofMillis(1 + world.random().nextInt(longestRestMillis)),
        () -> violations.watch(work.get().whenComplete((_, _) -> repeat(longestRestMillis, work))));
  }

  private void watch(@Nullable Node node, CompletableFuture<?> answer, long deadlineNanos) {
    world.after(
        Duration.ofMillis(200),
        () -> {
          if (!isUp(node) || world.nanos() > deadlineNanos) {
            answer.completeExceptionally(Refusal.timedOut("The node did not answer."));
          } else if (!answer.isDone()) {
            watch(node, answer, deadlineNanos);
          }
        });
  }

  private boolean isUp(@Nullable Node node) {
    return node != null
        && machineOf(node).running()
        && node.equals(started.get(node.context().self().id()));
  }

  List<Node> logNodes() {
    return nodes().stream().filter(node -> node.partitions() != null).toList();
  }

  private @Nullable Node pick(List<Node> nodes) {
    return nodes.isEmpty() ? null : nodes.get(world.random().nextInt(nodes.size()));
  }
}
