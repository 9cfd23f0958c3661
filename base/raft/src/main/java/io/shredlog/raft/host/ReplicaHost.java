package io.shredlog.raft.host;

import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.RecentTimes;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.raft.Fitness;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Replica;
import io.shredlog.raft.Rollback;
import io.shredlog.raft.core.Timing;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The one implementation of {@link GroupHost}: it routes messages and ticks to replicas. */
public final class ReplicaHost implements GroupHost {
  private static final long LATELY_NANOS = Duration.ofSeconds(3).toNanos();

  /** Longer than a leader keeps its place without a turn of its loop. */
  private static final long STUCK_NANOS = Duration.ofSeconds(3).toNanos();

  private final Env env;
  private final LogStore.Factory logs;
  private final HostResources resources;
  private final DiskCounter counter;
  private final NavigableMap<String, HostedReplica<?>> replicas = new ConcurrentSkipListMap<>();
  private final Map<NodeId, Long> heardNanos = new ConcurrentHashMap<>();
  private final CommitMarks marks;
  private final Timer ticks;
  private volatile Predicate<GroupId> reopener = _ -> false;
  private volatile Function<GroupId, CompletableFuture<List<NodeId>>> hostFinder =
      _ -> CompletableFuture.completedFuture(List.of());
  private volatile long tickedAtNanos;

  /** Closed replicas' peers matter to the next start. */
  private volatile CommitPeers atClosing = CommitPeers.NONE;

  /** See {@link GroupHost#start}. */
  public ReplicaHost(
      Env env,
      String cluster,
      NodeMemory memory,
      LogStore.Factory logs,
      Supplier<List<NodeId>> witnesses,
      Predicate<NodeId> outsiders,
      BooleanSupplier switched) {
    this.env = env;
    this.logs = logs;
    var transport = new Transport(env);
    resources =
        new HostResources(
            memory,
            new LoadTurns(env, memory),
            transport,
            new SharedVotes(env),
            new ElectionLimit(),
            new FitnessExchange(env, this::peers),
            new ClosedPorts(env),
            env.threads().syncTimes(),
            group -> reopener.test(group),
            group -> hostFinder.apply(group));
    var witness = new Witness(env);
    counter =
        new DiskCounter(
            env,
            cluster,
            witnesses,
            outsiders,
            this::commitPeers,
            () ->
                replicas.values().stream()
                    .map(HostedReplica::service)
                    .max(Comparator.naturalOrder())
                    .orElse(ServingDisks.Service.NONE),
            () ->
                replicas.values().stream()
                    .filter(HostedReplica::isUnserved)
                    .map(replica -> replica.id().name())
                    .toList(),
            switched);
    marks = new CommitMarks(env, this::noteCommitted);
    env.rpc().serve(Witness.REPORT, witness::hear);
    env.rpc().serve(Rollback.ASK_DISK, (_, disk) -> testify(witness, disk));
    env.rpc().serve(PeerCalls.SNAPSHOT, (_, request) -> hosted(request.group()).serve(request));
    env.rpc().serve(PeerCalls.ENTRIES, (_, request) -> hosted(request.group()).serve(request));
    transport.listen(this::deliver);
    counter.start();
    new Patrol(env, replicas).start();
    tickedAtNanos = env.clock().nanos();
    ticks = env.threads().raftLoop().every(Timing.TICK, this::tick);
  }

  private CompletableFuture<Rollback[]> testify(Witness witness, DiskId disk) {
    if (!disk.equals(diskId())) {
      return CompletableFuture.failedFuture(
          Refusal.notFound("This node no longer runs on disk " + disk + "."));
    }
    Rollback own = rollback().orElse(null);
    if (own != null) {
      return witness
          .met()
          .thenApply(met -> Stream.concat(Stream.of(met), Stream.of(own)).toArray(Rollback[]::new));
    }
    return diskIsInDoubt()
        ? CompletableFuture.failedFuture(Refusal.unavailable("This node's disk may be old."))
        : witness.met();
  }

  @Override
  public LogStore.Factory logs() {
    return logs;
  }

  @Override
  public DiskId diskId() {
    return counter.id();
  }

  @Override
  public CompletableFuture<Void> whenDiskFoundOld() {
    return counter.whenFoundOld();
  }

  @Override
  public CompletableFuture<Rollback> whenRolledBack() {
    return counter.whenRolledBack();
  }

  @Override
  public Optional<Rollback> rollback() {
    return counter.rollback();
  }

  @Override
  public CompletableFuture<Long> partitionEra() {
    return counter.era(true).copy();
  }

  @Override
  public long presumedEra() {
    return counter.presumedEra(false);
  }

  @Override
  public boolean diskIsInDoubt() {
    return !counter.era().isDone();
  }

  @Override
  public boolean diskIsScreened() {
    return counter.isScreened();
  }

  @Override
  public long rollbacksMet() {
    return counter.rollbacks();
  }

  @Override
  public CompletableFuture<Void> trustDisk() {
    return counter.trust();
  }

  @Override
  public CompletableFuture<Boolean> vouchForDisk() {
    return counter
        .vouch()
        .thenApply(
            taken -> {
              if (taken) {
                replicas.values().forEach(HostedReplica::vouchedFor);
              }
              return taken;
            });
  }

  @Override
  public <R> Replica<R> open(GroupSpec<R> spec) {
    String name = spec.id().name();
    requireNotOpen(spec.id());
    LogStore store = spec.log() == null ? logs.open(env, spec.id().logFolder()) : spec.log();
    var replica = new HostedReplica<>(env, resources, spec, store, counter);
    replica.start(marks.of(name), marks.abandonedBy(name));
    replicas.put(name, replica);
    replica.whenClosed().whenComplete((_, _) -> replicas.remove(name, replica));
    replica.whenClosed().thenRun(() -> marks.forget(name));
    return replica;
  }

  @Override
  public void reopenWith(Predicate<GroupId> reopener) {
    this.reopener = reopener;
  }

  @Override
  public void findHostsWith(Function<GroupId, CompletableFuture<List<NodeId>>> finder) {
    hostFinder = finder;
  }

  @Override
  public void rankLeadersWith(ToIntFunction<NodeId> rank) {
    resources.fitness().rankWith(rank);
  }

  // Whoever has closed a replica may hear of that before it has left the list.
  @Override
  public Optional<Replica<?>> find(GroupId id) {
    HostedReplica<?> replica = replicas.get(id.name());
    return replica == null || replica.whenClosed().isDone()
        ? Optional.empty()
        : Optional.of(replica);
  }

  @Override
  public List<Replica<?>> replicas() {
    return List.copyOf(replicas.values());
  }

  @Override
  public List<GroupId> stored() {
    return GroupId.stored(env.disk());
  }

  @Override
  public CompletableFuture<Void> delete(GroupId id) {
    requireNotOpen(id);
    return env.threads().disk().run(new GroupFiles(env.disk(), resources.votes(), id)::delete);
  }

  @Override
  public void giveWayTo(Predicate<NodeId> worthIt) {
    resources.fitness().giveWayTo(worthIt);
  }

  @Override
  public void declare(Fitness fitness) {
    resources.fitness().declare(fitness);
  }

  @Override
  public boolean isFit(NodeId node) {
    return resources.fitness().isFit(node);
  }

  @Override
  public boolean isUnfitAlone() {
    return resources.fitness().isUnfitAlone();
  }

  @Override
  public CompletableFuture<Void> close() {
    marks.close();
    atClosing = commitPeers().withNoneHeard();
    var closing =
        replicas.values().stream()
            .map(
                replica -> replica.handOver().handle((_, _) -> replica).thenCompose(Replica::close))
            .toList();
    return Futures.all(closing)
        .thenCompose(
            _ -> {
              ticks.cancel();
              return counter.close();
            });
  }

  @Override
  public boolean isStuck() {
    return env.clock().nanos() - tickedAtNanos > STUCK_NANOS;
  }

  private void tick() {
    tickedAtNanos = env.clock().nanos();
    resources.transport().tick();
    int elections = (int) replicas.values().stream().filter(HostedReplica::isElecting).count();
    String first = resources.elections().beginRound(elections);
    replicas.tailMap(first).values().forEach(HostedReplica::tick);
    replicas.headMap(first).values().forEach(HostedReplica::tick);
  }

  @Override
  public long idleSyncNanos() {
    return counter.syncNanos();
  }

  @Override
  public RecentTimes syncTimes() {
    return resources.syncTimes();
  }

  @Override
  public Set<NodeId> peers() {
    var peers = new TreeSet<NodeId>();
    replicas.values().forEach(replica -> peers.addAll(replica.status().membership().all()));
    peers.remove(env.self());
    return peers;
  }

  private CommitPeers commitPeers() {
    return presentCommitPeers().and(atClosing);
  }

  private CommitPeers presentCommitPeers() {
    long since = env.clock().nanos() - LATELY_NANOS;
    return new CommitPeers(
        List.copyOf(peers()),
        heardNanos.entrySet().stream()
            .filter(heard -> heard.getValue() > since)
            .map(Map.Entry::getKey)
            .sorted()
            .toList(),
        replicas.values().stream()
            .mapToInt(HostedReplica::harmlessPeers)
            .min()
            .orElse(Integer.MAX_VALUE),
        replicas.values().stream()
            .map(this::otherVoters)
            .filter(voters -> !voters.isEmpty())
            .distinct()
            .toList());
  }

  private List<Integer> otherVoters(Replica<?> replica) {
    return replica.status().membership().voters().stream()
        .filter(voter -> !voter.equals(env.self()))
        .map(NodeId::value)
        .sorted()
        .toList();
  }

  private void noteCommitted(CommitMarks into) {
    replicas.values().forEach(replica -> replica.noteCommitted(into));
  }

  private void deliver(NodeId from, List<Wire.Addressed> batch) {
    heardNanos.put(from, env.clock().nanos());
    env.threads()
        .raftLoop()
        .execute(
            () -> {
              for (Wire.Addressed addressed : batch) {
                HostedReplica<?> replica = replicas.get(addressed.group());
                if (replica != null) {
                  replica.receive(from, addressed.message());
                }
              }
            });
  }

  private void requireNotOpen(GroupId id) {
    if (find(id).isPresent()) {
      throw new IllegalStateException("group " + id + " is open");
    }
  }

  private HostedReplica<?> hosted(GroupId id) {
    HostedReplica<?> replica = replicas.get(id.name());
    if (replica == null) {
      throw Refusal.unavailable("Group " + id + " is not open on this node.");
    }
    return replica;
  }
}
