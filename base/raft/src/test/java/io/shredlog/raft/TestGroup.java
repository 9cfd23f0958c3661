package io.shredlog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A group founded by nodes 1, 2 and 3. Node 9 holds no replica, and is the witness. */
final class TestGroup {
  static final GroupId ID = new GroupId("orders-0");
  static final int WITNESS = 9;
  static final List<NodeId> FOUNDERS = List.of(new NodeId(1), new NodeId(2), new NodeId(3));

  final SimWorld world;
  final List<NodeId> outsiders = new ArrayList<>();

  /** Changes what the nodes that start from now on are given. */
  UnaryOperator<Env> alteration = env -> env;

  /** Changes how the replicas that open from now on are specified. */
  UnaryOperator<GroupSpec<Integer>> specified = spec -> spec;

  List<NodeId> founders = FOUNDERS;

  /** Whose the nodes are that start from now on. */
  String cluster = "quayside";

  private final List<NodeId> witnesses;
  private final Map<Integer, GroupHost> hosts = new TreeMap<>();
  private final Map<Integer, Replica<Integer>> replicas = new TreeMap<>();
  private final Map<Integer, Journal> journals = new TreeMap<>();

  TestGroup(long seed) {
    this(seed, List.of(new NodeId(WITNESS)));
  }

  TestGroup(long seed, List<NodeId> witnesses) {
    world = new SimWorld(seed);
    this.witnesses = witnesses;
    startHost(WITNESS);
  }

  /** A group that node 1 leads. */
  static TestGroup founded(long seed) {
    var group = new TestGroup(seed);
    IntStream.rangeClosed(1, 3).forEach(node -> group.start(node, Origin.FOUNDER));
    group.awaitLeader();
    return group;
  }

  boolean switched = true;

  /** What a node that starts has. */
  Function<Integer, NodeMemory> memory = _ -> NodeMemory.usual();

  GroupHost startHost(int node) {
    hosts.put(
        node,
        GroupHost.start(
            alteration.apply(machine(node).boot()),
            cluster,
            memory.apply(node),
            WholeFileLog::new,
            () -> witnesses,
            outsiders::contains,
            () -> switched));
    return host(node);
  }

  void start(int node, Origin origin) {
    startHost(node);
    open(node, origin);
  }

  void open(int node, Origin origin) {
    journals.put(node, new Journal());
    GroupSpec<Integer> spec = new GroupSpec<>(ID, founders, origin, journal(node), null);
    replicas.put(node, host(node).open(specified.apply(spec)));
  }

  void restartOn(int node, SimDisk disk, Origin origin) {
    machine(node).replaceDisk(disk);
    start(node, origin);
  }

  SimMachine machine(int node) {
    return world.machine(node);
  }

  GroupHost host(int node) {
    return hosts.get(node);
  }

  Replica<Integer> replica(int node) {
    return replicas.get(node);
  }

  Journal journal(int node) {
    return journals.get(node);
  }

  Optional<Integer> leader() {
    return replicas.keySet().stream()
        .filter(node -> machine(node).running() && replica(node).hasLeaderLease())
        .findFirst();
  }

  int awaitLeader() {
    world.runUntil("there is a leader", () -> leader().isPresent());
    return leader().orElseThrow();
  }

  CompletableFuture<Integer> propose(int node, String line) {
    return replica(node).propose(line.getBytes(UTF_8));
  }

  void commit(String line) {
    world.await(propose(awaitLeader(), line));
  }

  void awaitLines(int node, String... lines) {
    world.runUntil(
        "node " + node + " has its lines", () -> journal(node).lines.equals(List.of(lines)));
  }

  void awaitSound(int node) {
    world.runUntil(
        "node " + node + " is sound", () -> replica(node).status().standing() == Standing.SOUND);
  }

  void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  void isolate(int node) {
    world.network().isolate(new NodeId(node));
  }
}
