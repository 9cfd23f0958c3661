package io.shredlog.cluster.health;

import static io.shredlog.cluster.metadata.ControllerCalls.GROUP;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.DiskReserve;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.HealthCalls.Lead;
import io.shredlog.cluster.health.HealthCalls.MemoryUse;
import io.shredlog.cluster.health.HealthCalls.NodeHealth;
import io.shredlog.cluster.health.HealthCalls.Overview;
import io.shredlog.cluster.health.HealthCalls.Report;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Release;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a node's alarms, and reports them with its free space every second. */
public final class HealthReporter implements Alarms {
  private static final Logger LOG = LoggerFactory.getLogger(HealthReporter.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private static final long PAUSE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MOST_OF_A_KIND = 1000;
  private static final Alarm NO_CONTROLLER =
      Alarm.of(
          "controller-unreachable",
          "No controller answers, so other nodes' alarms are missing. Start the controller nodes.");

  private record Raised(Alarm alarm, long atNanos, long untilNanos) {}

  private final Env env;
  private final GroupHost groups;
  private final GroupSizes sizes;
  private final Metadata metadata;
  private final Leaders leaders;
  private final int partitionCapacity;
  private final ConcurrentSkipListMap<String, Raised> raised = new ConcurrentSkipListMap<>();

  private final AtomicInteger checksExpected = new AtomicInteger();
  private final FailingWork failing;
  private final PastAlarms past;
  private final AtomicLong lookedAtNanos;
  private List<Lead> leads = List.of();
  private long reportDueNanos;
  // A node that has yet to host anything lacks all of it.
  private volatile LongSupplier lacking = () -> 1;
  private volatile Supplier<List<MemoryUse>> memory = List::of;

  public HealthReporter(
      Env env, GroupHost groups, Metadata metadata, Leaders leaders, int partitionCapacity) {
    this.partitionCapacity = partitionCapacity;
    this.groups = groups;
    this.sizes = new GroupSizes(env, groups);
    this.env = env;
    this.metadata = metadata;
    this.leaders = leaders;
    this.failing =
        new FailingWork(env.clock(), this, () -> NodeInfo.nameOf(metadata.image(), env.self()));
    this.lookedAtNanos = new AtomicLong(env.clock().nanos());
    this.past = new PastAlarms(env);
    past.load(this::raise);
    this.reportDueNanos = env.clock().nanos();
    env.threads().controlLoop().after(PERIOD, this::tick);
    env.rpc()
        .serve(HealthCalls.IS_WHOLE, (_, _) -> env.threads().live().submit(() -> lagging() == 0));
  }

  /** Says what time alarms about past events go by. */
  public void dateBy(AgreedTime time) {
    past.dateBy(time::known);
  }

  /** Says how to count the replicas that lack something which their logs don't show. */
  public void countLackingBy(LongSupplier count) {
    lacking = count;
  }

  /** Says how to weigh the shards that are held in memory. */
  public void weighBy(Supplier<List<MemoryUse>> scales) {
    memory = scales;
  }

  @Override
  public void raise(Alarm alarm, Duration lasts) {
    String identity = alarm.identity();
    if (!raised.containsKey(identity)) {
      // Bounded by kind, so that a flood of one kind hides no other.
      if (raised.subMap(alarm.kind() + '\n', alarm.kind() + '\u000b').size() >= MOST_OF_A_KIND) {
        return;
      }
      LOG.warn("Alarm {}: {}", alarm.kind(), alarm.message());
    }
    long now = env.clock().nanos();
    raised.put(identity, new Raised(alarm, now, now + lasts.toNanos()));
  }

  @Override
  public void remember(Alarm alarm, Duration lasts) {
    raise(alarm, lasts);
    past.add(alarm, lasts);
  }

  @Override
  public void clear(Alarm alarm) {
    raised.remove(alarm.identity());
  }

  @Override
  public <T> CompletableFuture<T> watch(
      String work, CompletableFuture<T> attempt, LongSupplier steps) {
    failing.watch(work, attempt, steps);
    return attempt;
  }

  @Override
  public void expect(CompletableFuture<?> firstCheck) {
    checksExpected.incrementAndGet();
    firstCheck.whenComplete((_, _) -> checksExpected.decrementAndGet());
  }

  boolean expectsMore() {
    return checksExpected.get() > 0;
  }

  @Override
  public CompletableFuture<List<Alarm>> list() {
    return overview()
        .handle(
            (overview, error) -> {
              Stream<Alarm> others =
                  error != null
                      ? Stream.of(NO_CONTROLLER)
                      : overview.nodes().stream().flatMap(this::alarmsOf);
              Map<String, Alarm> all = new TreeMap<>();
              Stream.concat(others, own().stream()).forEach(a -> all.put(a.identity(), a));
              return List.copyOf(all.values());
            });
  }

  /** What the controller knows of every node. */
  public CompletableFuture<Overview> overview() {
    return HealthCalls.overview(leaders);
  }

  /** The nodes that report, or else answer: one that has just started has yet to report. */
  public CompletableFuture<Set<NodeId>> running() {
    return overview()
        .thenCompose(all -> Futures.all(all.nodes().stream().map(this::ifRunning).toList()))
        .thenApply(all -> all.stream().flatMap(Optional::stream).collect(Collectors.toSet()));
  }

  private CompletableFuture<Optional<NodeId>> ifRunning(NodeHealth one) {
    CompletableFuture<?> answer =
        one.up()
            ? Futures.done()
            : env.rpc().call(one.node(), HealthCalls.IS_WHOLE, Nothing.NOTHING, PERIOD);
    return answer.handle((_, error) -> error == null ? Optional.of(one.node()) : Optional.empty());
  }

  /**
   * Whether every node is up and whole, by its report and then by its own word. A report may be
   * seconds old, and of a process whose disk has since been emptied. Keepers that are not yet
   * adopted send none.
   */
  CompletableFuture<Boolean> areWhole(List<NodeHealth> nodes) {
    if (nodes.isEmpty()
        || !nodes.stream().allMatch(one -> one.up() && one.report().lagging() == 0)) {
      return CompletableFuture.completedFuture(false);
    }
    InheritedKeepers inherited = InheritedKeepers.unadopted(metadata.image());
    Stream<NodeId> keepers = inherited == null ? Stream.empty() : inherited.hosts().stream();
    return Futures.all(
            Stream.concat(nodes.stream().map(NodeHealth::node), keepers)
                .map(this::isWholeNow)
                .toList())
        .thenApply(answers -> !answers.contains(false));
  }

  private CompletableFuture<Boolean> isWholeNow(NodeId node) {
    return env.rpc()
        .call(node, HealthCalls.IS_WHOLE, Nothing.NOTHING, PERIOD)
        .exceptionally(_ -> false);
  }

  private Stream<Alarm> alarmsOf(NodeHealth health) {
    if (health.node().equals(env.self())) {
      return Stream.empty();
    }
    String name = NodeInfo.nameOf(metadata.image(), health.node());
    return health.up()
        ? health.report().alarms().stream()
        : Stream.of(
            Alarm.of("node-down", name + " is not answering. Start it, or remove it.").about(name));
  }

  /** The alarms of this node alone. */
  public List<Alarm> own() {
    long now = env.clock().nanos();
    skipPause(now);
    raised.values().removeIf(entry -> entry.untilNanos() - now < 0);
    Stream<Alarm> damage =
        groups.replicas().stream()
            .filter(replica -> replica.damage() == Replica.Damage.STUCK)
            .limit(MOST_OF_A_KIND)
            .map(replica -> damagedLog(replica.id()));
    return Stream.concat(raised.values().stream().map(Raised::alarm), damage).toList();
  }

  /** Nothing could raise an alarm again while the process was frozen, so none runs out for that. */
  private void skipPause(long now) {
    long gap = now - lookedAtNanos.getAndSet(now);
    if (gap > PAUSE_NANOS) {
      long began = now - gap;
      raised.replaceAll(
          (identity, old) ->
              past.has(identity) || old.atNanos() - began > PERIOD.toNanos()
                  ? old
                  : new Raised(old.alarm(), now, old.untilNanos() + gap));
    }
  }

  private Alarm damagedLog(GroupId group) {
    Image image = metadata.image();
    Placement placed = Placement.find(image, group);
    StreamInfo stream =
        placed == null || placed.streamId() == null
            ? null
            : StreamInfo.withId(image, placed.streamId());
    String name =
        placed == null || stream == null ? group.name() : stream.name() + "-" + placed.number();
    String where = name + " on " + NodeInfo.nameOf(image, env.self());
    String message =
        "A file of %s is damaged, and no peer has a good copy to give. Check the other replicas."
            .formatted(where);
    Alarm alarm = Alarm.of("damaged-log", message).about(where);
    return stream == null ? alarm : alarm.onStream(stream.name());
  }

  /** Reports when it is time, and at once when the {@link LeaderTable} needs to know. */
  private void tick() {
    boolean listed = LeaderTable.isKept(metadata.image());
    List<Lead> now = listed ? groups.replicas().stream().flatMap(this::leadOf).toList() : List.of();
    if (!now.equals(leads) || env.clock().nanos() - reportDueNanos >= 0) {
      leads = now;
      reportDueNanos = env.clock().nanos() + PERIOD.toNanos();
      env.threads().disk().execute(() -> report(now));
    }
    env.threads().controlLoop().after(listed ? LeaderTable.PERIOD : PERIOD, this::tick);
  }

  private Stream<Lead> leadOf(Replica<?> replica) {
    ReplicaStatus status = replica.status();
    return status.leading()
        ? Stream.of(new Lead(replica.id(), env.self(), status.term()))
        : Stream.empty();
  }

  private void report(List<Lead> led) {
    long free = env.disk().freeBytes();
    long total = env.disk().totalBytes();
    if (free < DiskReserve.of(total) || env.disk().latelyLackedRoom()) {
      raise(diskFull(), PERIOD.multipliedBy(2));
    }
    failing.lookForHangs();
    past.date(this::remember);
    var report =
        new Report(
            own(),
            free,
            total,
            (int) lagging(),
            sizes.latest(),
            led,
            partitionCapacity,
            Release.CURRENT,
            groups.replicas().stream().flatMap(HealthReporter::lagsOf).toList(),
            memory.get(),
            groups.replicas().stream().flatMap(this::unsettledVotersOf).toList());
    leaders.call(GROUP, HealthCalls.REPORT, report, PERIOD, PERIOD);
    past.save(raised);
  }

  private Stream<HealthCalls.Voters> unsettledVotersOf(Replica<?> replica) {
    ReplicaStatus status = replica.status();
    Image image = metadata.image();
    Placement placed = status.leading() ? Placement.find(image, replica.id()) : null;
    List<NodeId> voters = status.membership().voters();
    return placed == null
            || (voters.size() == placed.replicas().size() && voters.containsAll(placed.replicas()))
            || !Releases.allows(image, Release.V0_7)
        ? Stream.empty()
        : Stream.of(new HealthCalls.Voters(replica.id(), voters));
  }

  private long lagging() {
    return groups.replicas().stream().filter(HealthReporter::lags).count() + lacking.getAsLong();
  }

  private static boolean lags(Replica<?> replica) {
    ReplicaStatus status = replica.status();
    return replica.damage() != Replica.Damage.NONE
        || status.standing() == Standing.UNPROVEN
        || status.standing() == Standing.BEHIND
        || status.peers().stream().anyMatch(peer -> !peer.inSync());
  }

  private Alarm diskFull() {
    NodeInfo self = NodeInfo.find(metadata.image(), env.self());
    String name = NodeInfo.nameOf(metadata.image(), env.self());
    String effect = self != null && self.has(Role.LOG) ? ", so it refuses appends" : "";
    String message = "The disk of " + name + " is nearly full" + effect + ". Add space.";
    return Alarm.of("disk-full", message).about(name);
  }

  private static Stream<LaggingReplicas.Lag> lagsOf(Replica<?> replica) {
    return replica.status().peers().stream()
        .filter(peer -> !peer.inSync())
        .map(peer -> new LaggingReplicas.Lag(replica.id(), peer.node()));
  }
}
