package io.shredlog.cluster;

import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.streams.PolicyReader;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.LogStore;
import io.shredlog.segmentlog.SegmentLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A simulated cluster laid out as {@link ClusterSettings#local}: log nodes from 1, keepers from
 * {@link ClusterSettings#FIRST_KEEPER}. Each node runs the real cluster services, and a test's own.
 *
 * @param <S> what the test starts on a node
 */
public final class SimCluster<S> {
  private static final PolicyReader ANY_POLICY = _ -> List.of("order", "refund");

  private static final Secrets.Scram NO_KEYS = new Secrets.Scram(new byte[0], new byte[0]);
  private static final Secrets.Verifiers NO_SECRETS =
      new Secrets.Verifiers(new byte[0], 1, NO_KEYS, NO_KEYS, "");

  private record Running<S>(NodeContext context, S services) {}

  private final SimWorld world;
  private final ClusterSettings settings;
  private final Function<NodeContext, S> services;
  private final Map<NodeId, NodeInfo> nodes = new TreeMap<>();
  private final Map<NodeId, Running<S>> running = new TreeMap<>();
  private Function<Env, CompletableFuture<?>> beforeJoining = _ -> Futures.done();

  /** Starts every node, and runs the world until all have joined. */
  public SimCluster(SimWorld world, ClusterSettings settings, Function<NodeContext, S> services) {
    this.world = world;
    this.settings = settings;
    this.services = services;
    settings.founders().forEach(this::add);
    awaitJoined();
  }

  /** Three log nodes and four keepers. */
  public SimCluster(SimWorld world, Function<NodeContext, S> services) {
    this(world, ClusterSettings.local("sim", 3, 4, 9092, false), services);
  }

  /** For services that include no Kafka listener, which is what hosts consumer groups' shards. */
  public static ClusterSettings withoutConsumerGroups(int logNodes) {
    ClusterSettings local = ClusterSettings.local("sim", logNodes, 4, 9092, false);
    return new ClusterSettings(local.clusterId(), local.keyShards(), 0, false, local.founders());
  }

  /** From now on, a node that boots joins only once this has completed for it. */
  public void beforeJoining(Function<Env, CompletableFuture<?>> step) {
    beforeJoining = step;
  }

  /** Boots a node that isn't a founder. */
  public void add(NodeInfo node) {
    nodes.put(node.id(), node);
    start(node.id().value());
  }

  /** Boots a node that is down. It joins as the world runs. */
  public void start(int id) {
    start(id, SegmentLog::open);
  }

  /** The same, with another kind of log. */
  public void start(int id, LogStore.Factory logs) {
    var node = new NodeId(id);
    running.remove(node);
    Env env = machine(id).boot();
    var setup =
        new ClusterMember.Setup(
            nodes.get(node), settings, NO_SECRETS, new NodeMemory(64 << 20), logs, ANY_POLICY);
    var loop = env.threads().controlLoop();
    loop.execute(
        () ->
            loop.when(
                beforeJoining.apply(env).thenCompose(_ -> new ClusterMember(env, setup).join()),
                context -> running.put(node, new Running<>(context, services.apply(context))),
                error -> {
                  throw env.halt().now("the node can't join", error);
                }));
  }

  /** Boots every node that is down, and runs the world until all have joined. */
  public void startAll() {
    ids().stream().filter(id -> !machine(id).running()).forEach(this::start);
    awaitJoined();
  }

  /** Runs the world until every running node has joined. */
  public void awaitJoined() {
    world.runUntil(
        "the nodes have joined",
        () -> ids().stream().allMatch(id -> !machine(id).running() || joined(id)));
  }

  /** Whether a node is running, with its services started. */
  public boolean joined(int id) {
    return machine(id).running() && running.containsKey(new NodeId(id));
  }

  public List<Integer> ids() {
    return nodes.keySet().stream().map(NodeId::value).toList();
  }

  public SimMachine machine(int id) {
    return world.machine(id);
  }

  public NodeContext context(int id) {
    return running.get(new NodeId(id)).context();
  }

  public S services(int id) {
    return running.get(new NodeId(id)).services();
  }
}
