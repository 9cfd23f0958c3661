package io.shredlog.raft.host;

import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import io.shredlog.raft.StateMachine;
import io.shredlog.raft.Succession;
import io.shredlog.raft.core.CommittedEntries.Mark;
import io.shredlog.raft.core.Effects;
import io.shredlog.raft.core.Leader;
import io.shredlog.raft.core.MembershipChange;
import io.shredlog.raft.core.Message;
import io.shredlog.raft.core.RaftCore;
import io.shredlog.raft.core.RaftLog;
import io.shredlog.raft.core.Terms;
import io.shredlog.raft.core.VoteRecord;
import io.shredlog.raft.host.TermWaiters.Proposal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a core to its loop, disk, network and state machine. */
final class HostedReplica<R> implements Replica<R> {
  private static final Logger LOG = LoggerFactory.getLogger(HostedReplica.class);
  private static final long ANY_TERM = -1;
  private static final Duration DISK_RETRY = Duration.ofMillis(500);

  /**
   * An unfit node leaves the others this long to elect a leader. It may have the only whole log.
   */
  private static final long GIVE_WAY_NANOS = Duration.ofSeconds(3).toNanos();

  /** Proposals wait during a handover, so one that fails is not tried again at once. */
  private static final long HAND_OVER_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

  /** A replica of a group that has a leader hears from it well within this time. */
  private static final long LEADER_DUE_NANOS = Duration.ofSeconds(1).toNanos();

  private final Env env;
  private final HostResources resources;
  private final DiskCounter counter;
  private final boolean oneOfMany;
  private final boolean prompt;
  private final GroupSpec.Origin origin;

  private final int leastVoters;
  private final OptionalLong foundingEra;
  private final GroupFiles files;
  private final LogStore store;
  private final Loop loop;
  private final StateMachine<R> machine;
  private final ReplicaExecutor executor;
  private final RaftLog log;
  private final RaftCore core;
  private final Applier<R> applier;
  private final Snapshots snapshots;
  private final LogReads reads;
  private final Upkeep upkeep;
  private final ReplacedEntries replaced;
  private final PlacedHosts placed;
  private final OptionalLong soundInEra;
  private final boolean endedInDoubt;
  private final boolean begunAfterDisproof;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final AtomicBoolean tickQueued = new AtomicBoolean();
  // The host lists a replica before its first step has run, and a message may be ahead of that
  // step.
  private boolean started;
  private boolean superseded;
  private boolean knownToRun;
  private boolean eraKnown;
  private boolean cleared;
  private boolean appendQueued;
  private long handOverAtNanos = Long.MIN_VALUE;
  private volatile boolean neverCounted;
  private volatile long leaderHeardNanos;
  private volatile ReplicaStatus status;
  private volatile long leaseEndNanos = Long.MIN_VALUE;

  /** Reads the replica's files. Nothing runs until {@link #start}. */
  HostedReplica(
      Env env, HostResources resources, GroupSpec<R> spec, LogStore store, DiskCounter counter) {
    this.counter = counter;
    this.env = env;
    this.resources = resources;
    oneOfMany = spec.oneOfMany();
    prompt = spec.prompt();
    origin = spec.origin();
    leastVoters = spec.leastVoters();
    foundingEra =
        oneOfMany && spec.origin() == GroupSpec.Origin.FOUNDER
            ? OptionalLong.of(spec.foundingEra())
            : OptionalLong.empty();
    this.store = store;
    files = new GroupFiles(env.disk(), resources.votes(), spec.id());
    machine = spec.machine();
    loop = env.threads().raftLoop();
    executor = new ReplicaExecutor(loop, this::settle);
    var effects = new World();
    endedInDoubt = store.endsInDoubt();
    GroupFiles.Found found = files.load(spec, store, counter.presumedEra(oneOfMany));
    soundInEra = found.soundInEra();
    neverCounted = found.isNew();
    leaderHeardNanos = env.clock().nanos();
    log = new RaftLog(store, effects, found.snapshot(), found.changes(), resources.memory());
    begunAfterDisproof = log.lastIndex() == 0 && counter.standingLeft(true) != Standing.SOUND;
    var random = new SplittableRandom(env.entropy().nextLong());
    core = new RaftCore(env.self(), env.clock(), random, log, found.vote(), effects);
    applier = new Applier<>(machine, core, this::loadToApply, executor, this::publish);
    snapshots = new Snapshots(env, files, store, core, machine, applier, executor);
    reads = new LogReads(env, spec.id(), store, resources.loads(), core, snapshots, executor);
    replaced = new ReplacedEntries(env.clock(), machine, core, executor);
    placed = new PlacedHosts(env.clock(), executor, () -> resources.hostFinder().apply(id()));
    upkeep = new Upkeep(env, this, files, store);
    publish();
  }

  void start(Mark committed, Mark abandoned) {
    executor.post(
        () -> {
          // One that is behind may have forgotten its term, and so may meet a deposed leader.
          if (core.standing() != Standing.BEHIND) {
            core.committedEntries().recall(committed);
          }
          core.abandonedEntries().recall(abandoned);
          machine.attach(this);
          snapshots.restore();
          started = true;
        });
    counter
        .era(oneOfMany)
        .thenAccept(
            era ->
                executor.post(
                    () -> {
                      // What it lost must be more recent than the deaths, or only the dead may have
                      // it.
                      boolean lostLittle =
                          endedInDoubt && log.lastIndex() >= Math.max(1, committed.index());
                      core.afterPowerCut(counter.longDead(), lostLittle);
                      core.witnessed(era);
                      eraKnown = true;
                    }));
    tick();
  }

  void tick() {
    if (!tickQueued.getAndSet(true)) {
      executor.post(
          () -> {
            tickQueued.set(false);
            clearIfItsVotersAgree();
            heedWitnesses();
            hastenIfLeaderRefuses();
            core.tick();
            handOverIfUnfit();
            publish();
            upkeep.tick();
          });
    }
  }

  ServingDisks.Service service() {
    ReplicaStatus now = status;
    if (now.standing() != Standing.SOUND || now.lastIndex() == 0) {
      return ServingDisks.Service.NONE;
    }
    return switch (origin) {
      case BOOTSTRAP -> ServingDisks.Service.NONE;
      case FOUNDER -> ServingDisks.Service.FOUNDED;
      case JOINER -> ServingDisks.Service.JOINED;
    };
  }

  /** Whether it has never counted on this disk, and has no leader to catch up with. */
  boolean isUnserved() {
    return neverCounted && env.clock().nanos() - leaderHeardNanos > LEADER_DUE_NANOS;
  }

  Upkeep upkeep() {
    return upkeep;
  }

  @Override
  public Damage damage() {
    return upkeep.damage();
  }

  /** Whether it takes a place of the node's {@link ElectionLimit}. Called on the loop. */
  boolean isElecting() {
    return oneOfMany && core.isElecting();
  }

  /** Called on the loop. */
  void receive(NodeId from, Message message) {
    if (started && !superseded && isKnownToRun() && mayHear(message)) {
      executor.run(() -> core.receive(from, message));
    }
  }

  private boolean mayHear(Message message) {
    if (message instanceof Message.VoteRequest) {
      return mayVote();
    }
    if (message instanceof Message.VoteReply) {
      return true;
    }
    if (neverCounted) {
      leaderHeardNanos = env.clock().nanos();
    }
    return counter.mayServe(id().name());
  }

  /** Called on the loop. */
  void noteCommitted(CommitMarks marks) {
    if (started && !executor.isClosed()) {
      marks.set(id().name(), core.committedEntries().latest(), core.abandonedEntries().first());
    }
  }

  void vouchedFor() {
    executor.post(core::vouchedFor);
  }

  CompletableFuture<Void> whenClosed() {
    return closed;
  }

  CompletableFuture<Void> handOver() {
    return asLeader(leadership -> leadership.transferToAnyone(resources.fitness()::bestOf));
  }

  CompletableFuture<PeerCalls.Piece> serve(PeerCalls.PieceRequest request) {
    return onLoop(() -> snapshots.serve(request));
  }

  CompletableFuture<PeerCalls.Entries> serve(PeerCalls.EntriesRequest request) {
    if (status.standing() == Standing.CONTRADICTED) {
      throw Refusal.unavailable("This replica of " + id() + " differs from its leader.");
    }
    return onLoop(() -> reads.serve(request));
  }

  @Override
  public GroupId id() {
    return files.id();
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public ReplicaStatus status() {
    return status;
  }

  @Override
  public boolean hasLeaderLease() {
    return env.clock().nanos() < leaseEndNanos;
  }

  @Override
  public long electedAtNanos() {
    return Objects.requireNonNull(core.asLeader()).electedNanos();
  }

  @Override
  public CompletableFuture<R> propose(byte[] command) {
    return propose(ANY_TERM, command);
  }

  @Override
  public CompletableFuture<R> propose(long term, byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException("a command of " + command.length + " bytes is too large");
    }
    var proposal = new Proposal<R>(command, new CompletableFuture<>());
    loop.execute(() -> hold(term, proposal));
    return proposal.result();
  }

  @Override
  public CompletableFuture<Long> confirmLeadership() {
    return asLeader(TermWaiters::confirm);
  }

  @Override
  public CompletableFuture<Void> addLearner(NodeId node) {
    return asLeader(leadership -> leadership.change(members -> members.withLearner(node)));
  }

  @Override
  public CompletableFuture<Void> promote(NodeId node) {
    return asLeader(leadership -> leadership.change(members -> members.withVoter(node)));
  }

  @Override
  public CompletableFuture<Void> promote(NodeId node, NodeId replaced) {
    return asLeader(leadership -> leadership.change(members -> members.withVoter(node, replaced)));
  }

  @Override
  public CompletableFuture<Void> remove(NodeId node) {
    if (node.equals(env.self())) {
      return handOver().thenCompose(_ -> CompletableFuture.failedFuture(Refusal.notLeader(null)));
    }
    return asLeader(leadership -> leadership.change(members -> without(members, node)));
  }

  private Membership without(Membership members, NodeId node) {
    if (members.voters().contains(node) && members.voters().size() <= leastVoters) {
      throw Refusal.conflict(
          "The group needs " + leastVoters + " voters. Add one before removing node " + node + ".");
    }
    return members.without(node);
  }

  /**
   * So many peers and this node can commit nothing. Today's majority is no guide: the group may
   * shrink after a disk is copied, and half of an even number of voters can remove one of the rest.
   */
  int harmlessPeers() {
    int fewestVoters = Math.min(leastVoters, status.membership().voters().size());
    return Math.max(0, fewestVoters / 2 - 1);
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId to) {
    return asLeader(
        leadership -> to.equals(env.self()) ? Futures.done() : leadership.transferTo(to));
  }

  @Override
  public CompletableFuture<Void> snapshotNow() {
    return onLoop(snapshots::request);
  }

  @Override
  public CompletableFuture<List<Entry>> readFromPeer(long from, long to) {
    return onLoop(() -> reads.fromPeers(from, to));
  }

  @Override
  public CompletableFuture<List<String>> recoverAlone(
      long inForce, LongFunction<CompletableFuture<Long>> numbering) {
    return machine
        .successions()
        .thenCompose(
            successions ->
                onLoop(() -> doubts(successions))
                    .thenCompose(
                        doubts ->
                            recover(false, inForce, successions, numbering)
                                .thenApply(_ -> doubts)));
  }

  private CompletableFuture<List<String>> doubts(List<Succession> successions) {
    long committed = core.knownCommitted();
    long kept = core.lastStanding(successions);
    return env.threads().disk().submit(() -> machine.doubts(store, committed, kept));
  }

  @Override
  public CompletableFuture<Void> recoverEmpty(LongFunction<CompletableFuture<Long>> numbering) {
    return recover(true, 0, List.of(), numbering);
  }

  private CompletableFuture<Void> recover(
      boolean empty,
      long inForce,
      List<Succession> successions,
      LongFunction<CompletableFuture<Long>> numbering) {
    return onLoop(
            () -> {
              requireRecoverable(empty, inForce);
              long next = Terms.recoveries(core.term()) + 1;
              return numbering.apply(Math.max(next, oneOfMany ? leastRecoveries(successions) : 0));
            })
        .thenCompose(
            recoveries ->
                onLoop(
                    () -> {
                      requireRecoverable(empty, inForce);
                      core.recoverAlone(recoveries, successions);
                      return Futures.done();
                    }));
  }

  private void requireRecoverable(boolean empty, long inForce) {
    if (core.knownLeader() != null && log.lastRecovery() >= inForce) {
      throw Refusal.conflict("Group " + id() + " has a leader, so it needs no recovery.");
    }
    if ((log.lastIndex() == 0) != empty || log.lastIndex() < log.snapshot().index()) {
      throw Refusal.conflict("This replica of " + id() + " has no usable log. Choose another.");
    }
  }

  /** More than a history that was given up counts, so that its terms are not used again. */
  private long leastRecoveries(List<Succession> successions) {
    return successions.stream()
        .mapToLong(other -> Terms.recoveries(other.term()) + 1)
        .reduce(counter.rollbacks(), Math::max);
  }

  @Override
  public CompletableFuture<Void> close() {
    loop.execute(
        () -> {
          if (!executor.isClosed()) {
            core.resign();
            applier.stopLeading();
            snapshots.close(closedRefusal());
            log.giveBackMemory();
            publish();
            var released =
                executor.close().thenCompose(_ -> env.threads().disk().run(this::closeFiles));
            loop.when(released, closed::complete, closed::completeExceptionally);
          }
        });
    return closed.copy();
  }

  private void closeFiles() {
    files.close();
    store.close();
  }

  @Override
  public CompletableFuture<Void> delete() {
    return close()
        .thenCompose(_ -> env.threads().disk().run(files::delete))
        .thenRunAsync(() -> {}, loop);
  }

  private void handOverIfUnfit() {
    TermWaiters<R> leadership = applier.leadership();
    if (leadership == null || !leadership.leader().equals(core.asLeader()) || !givesWay()) {
      return;
    }
    long now = env.clock().nanos();
    FitnessExchange fitness = resources.fitness();
    List<NodeId> fit = fitness.bestOf(fitness.betterAmong(leadership.successors()));
    if (now >= handOverAtNanos && !fit.isEmpty() && takesTurn(false)) {
      handOverAtNanos = now + HAND_OVER_EVERY_NANOS;
      try {
        leadership.leader().transferTo(fit.get(env.entropy().nextInt(fit.size())));
      } catch (Refusal _) {
        // Being in sync is a matter of time, which has moved on since the successors were listed.
      }
    }
  }

  /**
   * Replicas that were all rolled back would agree in a unanimous election. So a partition's holds
   * back until it knows whether the outsiders have heard more.
   */
  private boolean mayVote() {
    return !oneOfMany
        || core.standing() != Standing.UNPROVEN
        || eraKnown
        || (counter.isScreened() && !counter.era(true).isDone());
  }

  /**
   * The witnesses may have seen the last run end, and would then vouch for an image of it. So this
   * run does nothing until whoever could be asked about that image has heard of it.
   */
  private boolean isKnownToRun() {
    knownToRun = knownToRun || counter.isKnownToRun(log.membership().voters());
    return knownToRun;
  }

  /** The disk may stay in doubt for the sake of another group, whose other voters are all away. */
  private void clearIfItsVotersAgree() {
    if (started && !eraKnown && !cleared && counter.isBelievedFor(log.membership().voters())) {
      cleared = true;
      core.knownWhole();
    }
  }

  private void heedWitnesses() {
    Standing most = counter.standingLeft(oneOfMany);
    if (eraKnown && most != Standing.SOUND && !begunAfterDisproof) {
      core.disproved(most);
    }
    core.spared(
        soundInEra.isPresent() && counter.spares(id().name(), oneOfMany, soundInEra.getAsLong()));
    if (core.maySoonVote()) {
      counter.reportAgain();
    }
  }

  private void hastenIfLeaderRefuses() {
    NodeId missed = core.missedLeader();
    if (missed != null && resources.ports().refuses(missed)) {
      counter.reportNow();
      core.leaderRefuses();
    }
  }

  private boolean givesWay() {
    return !resources.fitness().betterAmong(log.membership().voters()).isEmpty();
  }

  private boolean takesTurn(boolean again) {
    return !oneOfMany || resources.elections().admit(id(), again);
  }

  private void loadToApply(long from, long to, int maxBytes, Consumer<List<Entry>> loaded) {
    reads.toApply(from, to, maxBytes, loaded);
  }

  /** Proposals are gathered, so that those made together share a write and its packets. */
  private void hold(long term, Proposal<R> proposal) {
    TermWaiters<R> leadership = applier.leadership();
    if (leadership == null || (term != ANY_TERM && term != leadership.leader().term())) {
      proposal.result().completeExceptionally(notLeader());
      return;
    }
    leadership.hold(proposal);
    if (!appendQueued) {
      appendQueued = true;
      Runnable append = () -> executor.run(() -> appendQueued = false);
      if (prompt) {
        loop.executeLast(append);
      } else {
        loop.executeGathered(append);
      }
    }
  }

  /** Follows every step, and passes on whatever the step changed. */
  private void settle() {
    applier.advance();
    TermWaiters<R> leadership = applier.leadership();
    if (leadership != null) {
      lead(leadership);
    }
    snapshots.takeIfDue();
    if (!log.membership().equals(status.membership()) || core.standing() != status.standing()) {
      publish();
    }
  }

  private void lead(TermWaiters<R> leadership) {
    leaseEndNanos = leadership.leader().leaseEndNanos();
    try {
      if (!appendQueued) {
        leadership.appendHeld();
      }
    } catch (DiskFullException _) {
      resignForFullDisk();
    }
    leadership.settle(applier.appliedIndex());
    if (leadership.isOverloaded()) {
      core.resign();
    } else if (applier.appliedIndex() == log.lastIndex() && core.finishTransfer()) {
      leadership.handedOver();
    }
    if (core.asLeader() == null) {
      applier.advance();
    }
  }

  private void resignForFullDisk() {
    LOG.warn("This node stops leading {}, because its disk is full.", id());
    core.resign();
  }

  private void publish() {
    Leader leader = core.asLeader();
    boolean leading = leader != null && applier.leadership() != null;
    if (leader != null && leading) {
      leaseEndNanos = leader.leaseEndNanos();
      if (core.term() > 1 && !status.leading()) {
        LOG.info("This node now leads {}, in term {}.", id(), core.term());
      }
    }
    if (neverCounted && core.standing() != Standing.BEHIND) {
      neverCounted = false;
    }
    status =
        new ReplicaStatus(
            leading,
            core.term(),
            core.knownLeader(),
            core.standing(),
            log.membership(),
            log.firstIndex(),
            log.lastIndex(),
            log.lastTerm(),
            log.commitIndex(),
            applier.appliedIndex(),
            log.lastRecovery(),
            leader == null ? List.of() : leader.peers());
  }

  private <T> CompletableFuture<T> asLeader(Function<TermWaiters<R>, CompletableFuture<T>> action) {
    return onLoop(
        () -> {
          TermWaiters<R> leadership = applier.leadership();
          if (leadership == null) {
            throw notLeader();
          }
          return action.apply(leadership);
        });
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> action) {
    var result = new CompletableFuture<T>();
    Runnable step =
        () -> {
          try {
            Futures.forward(action.get(), result);
          } catch (Refusal refusal) {
            result.completeExceptionally(refusal);
          } catch (DiskFullException _) {
            result.completeExceptionally(
                Refusal.unavailable("The node's disk is full. Free some space."));
          }
        };
    loop.execute(
        () -> {
          if (executor.isClosed()) {
            result.completeExceptionally(closedRefusal());
          } else {
            executor.run(step);
          }
        });
    return result;
  }

  private Refusal notLeader() {
    return Refusal.notLeader(core.knownLeader());
  }

  private Refusal closedRefusal() {
    return Refusal.unavailable("This replica of " + id() + " is closed. Try again.");
  }

  /** Carries out the core's effects. */
  private final class World implements Effects {
    @Override
    public void send(NodeId to, Message message) {
      resources.transport().send(to, id(), message);
    }

    @Override
    public void save(VoteRecord record, Runnable saved) {
      Workers disk = env.threads().disk();
      insist(
          "vote",
          () -> oneOfMany ? files.share(record, disk) : disk.run(() -> files.save(record)),
          saved);
    }

    @Override
    public void save(List<MembershipChange> changes, Runnable saved) {
      insist("members", () -> env.threads().disk().run(() -> files.save(changes)), saved);
    }

    @Override
    public void truncate(long index, Runnable done) {
      insist("log", () -> env.threads().disk().run(() -> store.truncateFrom(index)), done);
    }

    @Override
    public void reset(long index, long term, Runnable done) {
      insist("log", () -> env.threads().disk().run(() -> store.reset(index, term)), done);
    }

    /** Repeats a write for as long as the disk is full. Any other failure stops the node. */
    private void insist(String what, Supplier<CompletableFuture<Void>> write, Runnable done) {
      executor.await(
          write.get(),
          done,
          error -> {
            if (!(error instanceof DiskFullException)) {
              throw env.halt()
                  .now("The %s of group %s can't be saved.".formatted(what, id()), error);
            }
            if (log.isBusy() && core.asLeader() != null) {
              resignForFullDisk();
            }
            executor.after(DISK_RETRY, () -> insist(what, write, done));
          });
    }

    @Override
    public Optional<List<NodeId>> placedHosts() {
      return placed.recent();
    }

    @Override
    public boolean mayWinWithoutSoundMajority() {
      return replaced.areGone();
    }

    @Override
    public boolean mayCampaign(long waitedNanos, boolean again) {
      return !superseded
          && mayVote()
          && (waitedNanos >= GIVE_WAY_NANOS || (!givesWay() && counter.mayServe(id().name())))
          && takesTurn(again);
    }

    @Override
    public long recoveriesIfForgotten() {
      return foundingEra.isPresent() && foundingEra.getAsLong() != counter.presumedEra(true)
          ? Math.max(1, counter.rollbacks())
          : machine.recoveriesToBeginAgain();
    }

    @Override
    public boolean isBeatTick() {
      return resources.transport().isBeatTick();
    }

    @Override
    public void sync(Runnable synced) {
      executor.await(
          store.sync(this::runTimed),
          synced,
          error -> {
            throw env.halt().now("The log of group " + id() + " can't be synced.", error);
          });
      if (prompt) {
        store.hurrySync();
      }
    }

    /** The waits for this loop, before and after, say nothing of the disk. */
    private void runTimed(Runnable sync) {
      long began = resources.syncTimes().begin();
      env.threads()
          .disk()
          .execute(
              () -> {
                sync.run();
                resources.syncTimes().end(began);
              });
    }

    @Override
    public void load(long from, long to, int maxBytes, Consumer<List<Entry>> loaded) {
      reads.toSend(from, to, maxBytes, loaded);
    }

    @Override
    public void fetchSnapshot(NodeId from) {
      snapshots.fetch(from);
    }

    @Override
    public void leadershipEnded() {
      leaseEndNanos = Long.MIN_VALUE;
    }

    @Override
    public void superseded() {
      files.markVoid();
      superseded = true;
      if (resources.reopener().test(id())) {
        LOG.warn("Group {} was recovered from another replica, and will be copied afresh.", id());
        return;
      }
      String reason =
          "Group "
              + id()
              + " was recovered from another replica. Start this node again to copy it.";
      throw env.halt().now(reason, new IllegalStateException(reason));
    }
  }
}
