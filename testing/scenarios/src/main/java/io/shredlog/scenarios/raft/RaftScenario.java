package io.shredlog.scenarios.raft;

import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import io.shredlog.scenarios.Boot;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import io.shredlog.scenarios.Violations;
import io.shredlog.segmentlog.Journal;
import io.shredlog.segmentlog.Layout;
import io.shredlog.segmentlog.SegmentLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One Raft group on real segment files, under proposals, reads, transfers and changes of members,
 * through storms of every fault. After each storm it must recover by itself.
 */
public final class RaftScenario implements Nemesis.Target {
  private static final GroupId GROUP = new GroupId("simulated");
  private static final int STORMS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int LEAST_VOTERS = 3;

  private record SmallSegments(boolean indexed) implements Layout {
    @Override
    public long segmentBytes() {
      return 6 << 10;
    }
  }

  /** One life of a node's replica. */
  private static final class Member {
    final Replica<Long> replica;

    final LogStore log;
    long lastTerm;
    long lastCommand;

    Member(Replica<Long> replica, LogStore log) {
      this.replica = replica;

      this.log = log;
    }
  }

  private final SimWorld world;
  private final RandomGenerator random;
  private final Coverage coverage;
  private final Violations violations;
  private final History history;
  private final List<NodeId> nodes;
  private final List<NodeId> founders;
  private final boolean bootstrap;
  private final boolean keepsLog;
  private final boolean journaled;
  private final Map<NodeId, DiskId> foundingDisks = new TreeMap<>();
  private final Map<NodeId, Member> members = new TreeMap<>();
  private long commands;
  private long acknowledged;
  private boolean reshaping;
  private boolean idle;
  private final Set<NodeId> unrepaired = new TreeSet<>();

  private RaftScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    this.random = world.random();
    this.coverage = coverage;
    violations = new Violations(world);
    history = new History(violations);
    int size = random.nextBoolean() ? LEAST_VOTERS : random.nextInt(LEAST_VOTERS, 7);
    nodes = IntStream.rangeClosed(1, size).mapToObj(NodeId::new).toList();
    founders = nodes.subList(0, random.nextInt(LEAST_VOTERS, size + 1));
    bootstrap = random.nextBoolean();
    keepsLog = random.nextBoolean();
    journaled = nodes.size() % 2 == 1;
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    new RaftScenario(world, coverage).play();
  }

  private void play() {
    nodes.forEach(node -> boot(world.machine(node)));
    var nemesis = new Nemesis(world, this, EnumSet.allOf(Fault.class), coverage);
    act();
    for (int storm = 0; storm < STORMS; storm++) {
      reshaping = true;
      nemesis.storm(Duration.ofSeconds(random.nextInt(3, 15)));
      reshaping = false;
      nemesis.heal();
      if (!recovers(nemesis)) {
        coverage.reached(Coverage.CUT_SHORT);
        return;
      }
      nemesis.takeImages();
    }
    if (unrepaired.isEmpty() && important().size() == 1 && random.nextInt(4) == 0) {
      SimMachine leader = important().getFirst();
      TailLoss.stage(world, this, leader, status(leader.id()).membership());
      coverage.reached("a leader lost the end of its log, and returned to stale voters");
      nemesis.heal();
      recovers(nemesis);
    }
  }

  @Override
  public void boot(SimMachine machine) {
    members.remove(machine.id());
    Boot.start(machine, this::start);
  }

  @Override
  public List<SimMachine> important() {
    return running().stream().filter(node -> status(node).leading()).map(world::machine).toList();
  }

  /** A node whose disk has no readable id refuses to start, and its operator empties the disk. */
  @Override
  public boolean mayDamage(String path) {
    return !path.equals("disk-id");
  }

  private void start(Env env) {
    NodeId node = env.self();
    GroupHost host = GroupHost.start(env, SegmentLog::open, nodes);
    boolean founded = host.diskId().equals(foundingDisks.computeIfAbsent(node, _ -> host.diskId()));
    var machine = new DigestMachine(node, history, keepsLog, coverage);
    GroupSpec<Long> spec =
        bootstrap && founders.contains(node)
            ? GroupSpec.bootstrap(GROUP, founders, machine)
            : GroupSpec.of(GROUP, founders, founded && founders.contains(node), machine);
    LogStore log = openLog(env);
    members.put(
        node, new Member(host.open((keepsLog ? spec.asOneOfMany() : spec).withLog(log)), log));
    host.whenDiskFoundOld().thenRun(() -> coverage.reached("old disk found out"));
    env.threads().controlLoop().every(Duration.ofSeconds(1), () -> watch(node, host));
  }

  /** Does what a node does for all of its groups. */
  private void watch(NodeId node, GroupHost host) {
    Standing standing = status(node).standing();
    violations.require(
        standing != Standing.CONTRADICTED,
        () -> "a leader contradicts the committed entries of node " + node);
    if (standing != Standing.UNPROVEN && host.diskIsInDoubt()) {
      count(host.trustDisk(), "disk trusted with no witness");
    }
  }

  /** A log that is kept is stored as a partition's is: indexed, and synced through the journal. */
  private LogStore openLog(Env env) {
    var layout = new SmallSegments(keepsLog);
    return keepsLog && journaled
        ? SegmentLog.open(
            env,
            GROUP.logFolder(),
            layout,
            Journal.open(env, "journal", List.of(GROUP.logFolder()), NodeMemory.usual()))
        : SegmentLog.open(env, GROUP.logFolder(), layout);
  }

  private void act() {
    world.after(Duration.ofMillis(random.nextInt(1, 60)), this::act);
    // Steady proposals would repair, and so hide, whatever a quiet group leaves undone.
    idle ^= reshaping && random.nextInt(150) == 0;
    for (NodeId node : running()) {
      Member member = member(node);
      ReplicaStatus status = member.replica.status();
      if (member.replica.hasLeaderLease()) {
        violations.require(
            status.term() >= history.lastTerm(),
            () -> "node " + node + " kept its lease when deposed");
      }
      if (!idle && (status.leading() || random.nextInt(50) == 0)) {
        for (int burst = random.nextInt(4); burst > 0; burst--) {
          propose(member, status.term());
        }
        if (random.nextInt(4) == 0) {
          read(member.replica);
        }
        if (reshaping && random.nextInt(40) == 0) {
          reshape(member.replica, status.membership());
        }
      }
    }
  }

  private void propose(Member member, long term) {
    long command = ++commands;
    if (member.lastTerm == term) {
      history.follows(command, member.lastCommand);
    }
    if (member.replica.status().leading()) {
      member.lastTerm = term;
      member.lastCommand = command;
    }
    byte[] bytes = ByteBuffer.allocate(Long.BYTES + random.nextInt(200)).putLong(command).array();
    member
        .replica
        .propose(term, bytes)
        .whenComplete(
            (result, error) -> {
              if (error == null) {
                violations.require(result == command, () -> "a proposer got another's result");
                acknowledged++;
              } else if (Refusal.of(error).kind() == Refusal.Kind.TIMED_OUT) {
                coverage.reached("proposal left in doubt");
              } else {
                history.refused(command);
              }
            });
  }

  private void read(Replica<Long> replica) {
    long committed = history.lastIndex();
    replica
        .confirmLeadership()
        .thenAccept(
            index -> violations.require(index >= committed, () -> "a confirmed read was stale"));
  }

  private void reshape(Replica<Long> replica, Membership now) {
    NodeId node = nodes.get(random.nextInt(nodes.size()));
    if (!now.contains(node)) {
      count(replica.addLearner(node), "learner added");
    } else if (now.learners().contains(node) && random.nextBoolean()) {
      NodeId replaced = now.voters().get(random.nextInt(now.voters().size()));
      count(replica.promote(node, replaced), "learner promoted in a voter's place");
    } else if (now.learners().contains(node)) {
      count(replica.promote(node), "learner promoted");
    } else if (random.nextInt(3) == 0) {
      count(replica.snapshotNow(), "log compacted on request");
    } else if (now.voters().size() > LEAST_VOTERS && random.nextBoolean()) {
      count(replica.remove(node), "voter removed");
    } else {
      count(replica.transferLeadership(node), "leadership handed over");
    }
  }

  private void count(CompletableFuture<Void> done, String what) {
    done.thenRun(() -> coverage.reached(what));
  }

  /** Fails the run unless the group recovers, or two of its replicas have really lost data. */
  private boolean recovers(Nemesis nemesis) {
    // Nothing here repairs a segment, as a partition does, so one loss can come on top of another.
    var harmed = new TreeSet<>(unrepaired);
    nemesis.victim().ifPresent(machine -> harmed.add(machine.id()));
    long before = acknowledged;
    long applied = history.lastIndex();
    boolean recovered = within(() -> caughtUp(applied));
    idle = false;
    recovered = recovered && within(() -> acknowledged > before + 10);
    long index = history.lastIndex();
    recovered = recovered && within(() -> caughtUp(index));
    unrepaired.clear();
    running().forEach(this::checkLog);
    violations.require(
        recovered || harmed.size() > 1,
        () -> "no recovery: " + running().stream().map(this::status).toList());
    world.runFor(Duration.ofMillis(1));
    return recovered;
  }

  private boolean within(BooleanSupplier condition) {
    long deadline = world.nanos() + PATIENCE.toNanos();
    while (!condition.getAsBoolean() && world.nanos() < deadline) {
      world.runFor(Duration.ofMillis(10));
    }
    return condition.getAsBoolean();
  }

  private boolean caughtUp(long index) {
    return important().stream()
        .map(leader -> status(leader.id()).membership().all())
        .anyMatch(
            all ->
                running().containsAll(all)
                    && all.stream()
                        .map(this::status)
                        .allMatch(
                            status ->
                                status.standing() == Standing.SOUND
                                    && status.appliedIndex() >= index
                                    && status.commitIndex() >= index));
  }

  /** A partition serves whatever its log holds below the applied index. */
  private void checkLog(NodeId node) {
    Member member = member(node);
    long last = Math.min(member.log.lastIndex(), member.replica.status().appliedIndex());
    try {
      for (long next = member.log.firstIndex(); next <= last; ) {
        for (Entry entry : member.log.read(next, last, Integer.MAX_VALUE)) {
          if (entry.kind() == Entry.Kind.COMMAND) {
            history.holds(entry.index(), DigestMachine.commandOf(entry));
          }
          next++;
        }
      }
    } catch (DamagedException _) {
      coverage.reached("damage found by a read");
      unrepaired.add(node);
    }
  }

  private List<NodeId> running() {
    return members.keySet().stream().filter(node -> world.machine(node).running()).toList();
  }

  private Member member(NodeId node) {
    return Objects.requireNonNull(members.get(node));
  }

  private ReplicaStatus status(NodeId node) {
    return member(node).replica.status();
  }
}
