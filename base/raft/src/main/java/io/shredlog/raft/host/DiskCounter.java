package io.shredlog.raft.host;

import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.Rollback;
import io.shredlog.raft.Standing;
import io.shredlog.raft.core.Timing;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this disk is an old copy of itself.
 *
 * <p>The disk syncs a rising count and then tells its witnesses. One that heard a higher count than
 * the disk has at boot proves a rollback, which starts a new era. So does one that has heard
 * another of the node's disks serve since. Otherwise the disk is in doubt until the {@link
 * Testimony} is enough, or an operator vouches for it. The doubt is synced with the first count, so
 * that it outlives a restart and is part of any copy. Proof that comes after the disk was trusted
 * starts no era, since its groups may have gone on, but see {@link #standingLeft}.
 */
final class DiskCounter {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCounter.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration ASK_AGAIN = Duration.ofMillis(100);

  /** A slower witness may know more than those that vouch, so it is given this long to answer. */
  private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(1);

  /** After this long, a disk in doubt asks only with each count. */
  private static final Duration EAGERNESS = Duration.ofSeconds(10);

  /** A count that too few witnesses have answered by then is told to the node's peers. */
  private static final Duration WAIT_FOR_WITNESSES = Duration.ofMillis(300);

  /** The least time between two reports of one count. */
  private static final Duration REPORT_GAP = Duration.ofMillis(400);

  /** For this long a node may have yet to open the groups that name its peers. */
  private static final Duration OPENING = Duration.ofMinutes(1);

  private final Env env;
  private final Loop loop;
  private final Supplier<List<NodeId>> appointed;
  private final Predicate<NodeId> outsiders;

  private final String cluster;
  private final Supplier<ServingDisks.Service> service;
  private final Supplier<List<String>> leaderless;
  private final UnservedGroups unserved = new UnservedGroups();
  private final SparedGroups spared = new SparedGroups();
  private final BooleanSupplier switched;
  private final DiskId id;
  private final long eraAtBoot;
  private final CountFiles files;
  private final EndProof end;
  private final Witness.Run run;
  private final Supplier<CommitPeers> commitPeers;
  private final CommitPeers lastRun;
  private final long partitionEraAtBoot;
  private final boolean refutedAtBoot;
  private final long bootNanos;
  private final Testimony testimony;
  private final Set<NodeId> asking = new HashSet<>();
  private final Set<NodeId> told = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Long> era = new CompletableFuture<>();
  private final CompletableFuture<Long> partitionEra = new CompletableFuture<>();
  private final CompletableFuture<Void> foundOld = new CompletableFuture<>();
  private final CompletableFuture<Rollback> rollback = new CompletableFuture<>();
  private volatile Set<NodeId> longDead = Set.of();
  private final Set<NodeId> agreeing = ConcurrentHashMap.newKeySet();
  private volatile boolean believed;
  private volatile boolean screened;
  private volatile long rollbacks;
  private final long[] writeNanos = new long[5];
  private int writesTimed;

  /** The highest generation that a witness has named of another of this node's disks. */
  private long rival;

  private StoredCount stored;
  private CompletableFuture<Void> writes = Futures.done();
  private volatile boolean counted;
  private volatile long reportedNanos;
  private volatile boolean disproved;
  private volatile boolean disprovedByInsider;
  private boolean vouchedFor;

  /** What was stored when the doubt ended. */
  private @Nullable StoredCount atVerdict;

  private boolean waitingForAll;
  private boolean waitingForOutsiders;
  private volatile boolean judged;
  private boolean shownOld;
  private boolean refuted;
  private boolean stopped;

  /** Blocks on the disk. */
  DiskCounter(
      Env env,
      String cluster,
      Supplier<List<NodeId>> witnesses,
      Predicate<NodeId> outsiders,
      Supplier<CommitPeers> commitPeers,
      Supplier<ServingDisks.Service> service,
      Supplier<List<String>> leaderless,
      BooleanSupplier switched) {
    this.switched = switched;
    this.cluster = cluster;
    this.service = service;
    this.commitPeers = commitPeers;

    this.outsiders = outsiders;
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.appointed = witnesses;
    env.disk().syncFolder("");
    files = new CountFiles(env.disk());
    var idFiles = new IdFiles(env.disk());
    Optional<DiskId> known = idFiles.read();
    if (known.isPresent()) {
      id = known.get();
      stored = readCount();
    } else {
      id = new DiskId(env.entropy().hex(8));
      stored = StoredCount.first(0, 0, ServingDisks.UNUSED);
      files.forgetSpares();
      files.save(stored);
    }
    idFiles.save(id);
    // Nothing on the disk says where an earlier run has counted.
    this.leaderless = known.isEmpty() ? leaderless : List::of;
    bootNanos = env.clock().nanos();
    eraAtBoot = stored.era();
    partitionEraAtBoot = stored.eraOfPartitions();
    lastRun = stored.commitPeers();
    testimony = new Testimony(lastRun);
    end = new EndProof(env.disk(), id, stored);
    run =
        new Witness.Run(
            env.entropy().nextLong() | 1,
            stored.count(),
            stored.inDoubt(),
            !end.wasFound(),
            stored.generation() == ServingDisks.UNUSED);
    judged = known.isEmpty() || witnesses().isEmpty();
    stored = stored.started(!judged, run.id());
    screened = outsideWitnesses().isEmpty();
    refuted = stored.refuted();
    refutedAtBoot = refuted;
    if (judged) {
      era.complete(eraAtBoot);
      settlePartitions();
    }
    if (eraAtBoot != 0 || stored.everOld()) {
      foundOld.complete(null);
    }
  }

  void start() {
    loop.execute(this::count);
  }

  DiskId id() {
    return id;
  }

  /**
   * The mean time of the last few counts' saves, but for the slowest. Called on the control loop.
   */
  long syncNanos() {
    int counted = writeNanos.length - 1;
    return LongStream.of(writeNanos).sorted().limit(counted).sum() / counted;
  }

  /** The era, once the disk is durably trusted, or known to be old. */
  CompletableFuture<Long> era() {
    return era;
  }

  /** The era of partitions, or of the other groups. */
  CompletableFuture<Long> era(boolean ofPartitions) {
    return ofPartitions ? partitionEra : era;
  }

  /** The era as far as is known now. */
  long presumedEra(boolean ofPartitions) {
    return era(ofPartitions).getNow(ofPartitions ? partitionEraAtBoot : eraAtBoot);
  }

  /** Whether the doubt is over, or this run was heard by most witnesses or by all of these. */
  boolean isKnownToRun(List<NodeId> voters) {
    if (era.isDone()
        || voters.stream().allMatch(node -> node.equals(env.self()) || told.contains(node))) {
      return true;
    }
    List<NodeId> witnesses = witnesses();
    return witnesses.stream().filter(told::contains).count()
        >= Testimony.answersNeeded(witnesses.size());
  }

  /**
   * Whether the witnesses vouch for the disk, and one of these has answered with no objection. A
   * lone voter has no other to hear from.
   */
  boolean isBelievedFor(List<NodeId> voters) {
    return believed
        && !judged
        && (voters.equals(List.of(env.self())) || voters.stream().anyMatch(agreeing::contains));
  }

  /** Whether the outsiders have had their say. If they know better, partitions have a new era. */
  boolean isScreened() {
    return screened;
  }

  /**
   * The best that a replica which has not caught up can be, given what was heard after the disk was
   * trusted. As before that, outsiders leave the groups other than partitions a unanimous election.
   */
  Standing standingLeft(boolean ofPartitions) {
    if (!disproved) {
      return Standing.SOUND;
    }
    return ofPartitions || disprovedByInsider ? Standing.BEHIND : Standing.UNPROVEN;
  }

  /** See {@link UnservedGroups}. */
  boolean mayServe(String group) {
    return !unserved.mayBeBelievedOf(group);
  }

  /** Whether a replica that was sound in that era is still whole, though the disk was replaced. */
  boolean spares(String group, boolean ofPartitions, long soundInEra) {
    return spared.include(group)
        && !refutedAtBoot
        && soundInEra == (ofPartitions ? partitionEraAtBoot : eraAtBoot);
  }

  /** Gives the witnesses a chance to stop a process that has gone back in time, before it votes. */
  void reportAgain() {
    reportUnlessWithin(REPORT_GAP);
  }

  /** The same when the vote may come too soon for that, once for all the replicas of a tick. */
  void reportNow() {
    reportUnlessWithin(Timing.TICK);
  }

  private void reportUnlessWithin(Duration gap) {
    long now = env.clock().nanos();
    if (counted && now - reportedNanos >= gap.toNanos()) {
      reportedNanos = now;
      loop.execute(
          () ->
              witnesses().stream()
                  .filter(node -> !stopped && !asking.contains(node))
                  .forEach(this::tell));
    }
  }

  /**
   * The most old disks that any witness has met. Unlike a disk's own record, it never goes back.
   */
  long rollbacks() {
    return rollbacks;
  }

  /**
   * Once the era is known: if this node's last run ended in a cut of all power, the nodes that had
   * stopped well before it.
   */
  Set<NodeId> longDead() {
    return longDead;
  }

  CompletableFuture<Void> whenFoundOld() {
    return foundOld.copy();
  }

  CompletableFuture<Rollback> whenRolledBack() {
    return rollback.copy();
  }

  Optional<Rollback> rollback() {
    return rollback.isDone() ? Optional.of(rollback.resultNow()) : Optional.empty();
  }

  /** Ends the doubt, if there is any, without the witnesses. */
  CompletableFuture<Void> trust() {
    return loop.compose(
        () -> {
          judge(old -> old.judged(old.era()));
          return era.thenRun(() -> {});
        });
  }

  /** Ends the doubt on an operator's word, unless the disk is known to be old. Gives whether. */
  CompletableFuture<Boolean> vouch() {
    return loop.compose(
        () -> {
          if (disproved || (refuted && !judged)) {
            return CompletableFuture.completedFuture(false);
          }
          vouchedFor |= !judged;
          return trust().thenApply(_ -> true);
        });
  }

  /** Counts once more, so that no copy made while the node ran passes for the disk. */
  CompletableFuture<Void> close() {
    return loop.compose(
        () -> {
          stopped = true;
          return advance()
              .thenCompose(_ -> Futures.all(witnesses().stream().map(this::tell).toList()))
              .handle((_, _) -> true)
              .thenRun(() -> {});
        });
  }

  private StoredCount readCount() {
    try {
      return files.load();
    } catch (DamagedException damage) {
      LOG.warn("{} The disk is treated as an old copy.", damage.getMessage());
      files.forgetSpares();
      return StoredCount.first(-1, witnesses().isEmpty() ? 0 : newEra(), 0);
    }
  }

  private List<NodeId> witnesses() {
    return appointed.get().stream().filter(node -> !node.equals(env.self())).toList();
  }

  private void count() {
    if (!stopped) {
      loop.when(advance(), _ -> report(), _ -> loop.after(PERIOD, this::count));
    }
  }

  private List<NodeId> outsideWitnesses() {
    return witnesses().stream().filter(outsiders).toList();
  }

  /** Those who may know that the disk is old. */
  private List<NodeId> informed() {
    return CommitPeers.union(witnesses(), lastRun.all());
  }

  private CompletableFuture<Void> advance() {
    CommitPeers now = commitPeers.get();
    boolean opening = env.clock().nanos() - bootNanos < OPENING.toNanos();
    CommitPeers peers = opening ? now.and(lastRun.withNoneHeard()) : now;
    boolean last = stopped;
    long generation = generationEarned();

    return write(
        old -> {
          StoredCount next = old.next(old.inDoubt() ? peers.and(lastRun) : peers, generation);
          return last ? end.atStop(next) : next;
        });
  }

  private long generationEarned() {
    ServingDisks.Service now = service.get();
    if (now == ServingDisks.Service.NONE) {
      return ServingDisks.UNUSED;
    }
    // A node that went back to 0.6.0 on an empty folder would have a lower one on its later disk.
    if (!switched.getAsBoolean()) {
      return 0;
    }
    // A disk that was found old has become sound by catching up, as a new one does.
    return now == ServingDisks.Service.JOINED || stored.everOld()
        ? Math.max(rival, ServingDisks.FOUNDING) + 1
        : ServingDisks.FOUNDING;
  }

  private void report() {
    unserved.set(stored.generation() > ServingDisks.FOUNDING ? leaderless.get() : List.of());
    List<NodeId> witnesses = witnesses();
    var replies = witnesses.stream().map(this::tell).toList();
    reportedNanos = env.clock().nanos();
    loop.after(WAIT_FOR_WITNESSES, () -> tellPeersIfUnheard(witnesses, replies));
    loop.after(PERIOD, this::count);
    if (!counted) {
      counted = true;
      askUntil(env.clock().nanos() + EAGERNESS.toNanos());
    } else if (!judged) {
      ask();
    } else if (vouchedFor) {
      // The operator spoke for peers that were away, and those may yet know better.
      stored.commitPeers().all().stream()
          .filter(peer -> !told.contains(peer) && !asking.contains(peer))
          .forEach(this::tell);
    }
  }

  /** The witnesses that have not heard this count could vouch for a copy that lacks it. */
  private void tellPeersIfUnheard(
      List<NodeId> witnesses, List<CompletableFuture<Witness.Answer>> replies) {
    long unheard = replies.stream().filter(reply -> reply.state() != Future.State.SUCCESS).count();
    if (!stopped && unheard >= Testimony.answersNeeded(witnesses.size())) {
      stored.commitPeers().all().stream()
          .filter(peer -> !witnesses.contains(peer))
          .forEach(this::tell);
    }
  }

  private void askUntil(long endNanos) {
    if (!judged && !stopped && env.clock().nanos() < endNanos) {
      ask();
      loop.after(ASK_AGAIN, () -> askUntil(endNanos));
    }
  }

  private void ask() {
    List<NodeId> witnesses = witnesses();
    informed().stream()
        .filter(node -> testimony.awaits(node, witnesses.contains(node)) && !asking.contains(node))
        .forEach(this::tell);
  }

  private CompletableFuture<Witness.Answer> tell(NodeId node) {
    asking.add(node);
    var report =
        new Witness.Report(
            id,
            stored.count(),
            run,
            stored.inDoubt(),
            stored.trustedCount(),
            env.clock().epochMillis(),
            shownOld,
            cluster,
            stored.generation(),
            unserved.tell(node, witnesses()));
    var reply = env.rpc().call(node, Witness.REPORT, report, PERIOD);
    loop.when(
        reply,
        answer -> {
          unserved.heard(node, report.unserved(), witnesses());
          heard(node, answer);
        },
        _ -> asking.remove(node));
    return reply;
  }

  private void heard(NodeId node, Witness.Answer answer) {
    asking.remove(node);
    if (answer.runCount() > stored.count()) {
      // The next start finds the disk old, since its count is behind too.
      throw env.halt()
          .now(
              "This process has gone back in time, as if resumed from a snapshot",
              new IllegalStateException("node " + node + " has heard a later count from it"));
    }
    told.add(node);
    rollbacks = Math.max(rollbacks, answer.rollbacks());
    rival = Math.max(rival, answer.rival());
    // Counting goes on during the doubt, so an old disk may have passed the count that it lacks.
    boolean overtaken = !judged && answer.trustedCount() > stored.trustedCount();
    StoredCount doubted = judged ? atVerdict : stored;
    if (doubted != null && doubted.lacks(answer.earlierRun(), answer.earlierCount())) {
      recordRollback(node, Math.max(answer.trustedCount(), answer.earlierCount()), List.of());
    } else if (answer.earlierCount() > run.foundCount() || overtaken) {
      recordRollback(node, answer.trustedCount(), List.of());
    } else if (answer.replaced()) {
      // A witness that has forgotten this disk can't tell it from an image of it.
      boolean remembers = answer.earlierCount() > 0;
      recordRollback(node, answer.trustedCount(), remembers ? answer.spared() : List.of());
    }
    if (answer.earlierCount() >= stored.count()) {
      write(old -> old.atLeast(answer.earlierCount() + 1));
    }
    if (!judged) {
      testimony.add(node, witnesses().contains(node), answer);
      if (!refuted) {
        agreeing.add(node);
      }
      weighOutsiders();
      weighVouchers();
    }
  }

  // Nodes that were all restored together are old to outsiders alone. Their partitions wait for an
  // operator, who needs the other groups: those stay in doubt, and elect unanimously.
  private void recordRollback(NodeId node, long laterCount, List<String> exceptIn) {
    spared.hear(node, exceptIn, witnesses(), outsideWitnesses());
    if (!shownOld) {
      LOG.warn("This data folder is an old copy.");
      disproved = judged;
      rollback.complete(new Rollback(env.self(), id, run.id()));
    }
    if (disproved && !outsiders.test(node)) {
      disprovedByInsider = true;
    }
    if (!shownOld || (!judged && laterCount > stored.trustedCount())) {
      long fresh = shownOld || judged ? 0 : newEra();
      record(
          old -> old.shownOld(laterCount, fresh == 0 ? old.partitionEra() : fresh),
          () -> {
            if (fresh != 0) {
              settlePartitions();
            }
          });
    }
    shownOld = true;
    refuted = true;
    believed = false;
    if (!outsiders.test(node)) {
      judge(old -> old.judged(newEra()));
    }
  }

  private void weighOutsiders() {
    List<NodeId> outside = outsideWitnesses();
    if (testimony.allAnswered(outside)) {
      outsidersHeard();
    } else if (testimony.halfAnswered(outside) && !waitingForOutsiders) {
      waitingForOutsiders = true;
      loop.after(WAIT_FOR_ALL, this::outsidersHeard);
    }
  }

  private void outsidersHeard() {
    screened |= !shownOld;
  }

  private void settlePartitions() {
    partitionEra.complete(stored.eraOfPartitions());
    screened = true;
  }

  private void weighVouchers() {
    if (!testimony.vouches(witnesses()) || !testimony.halfAnswered(outsideWitnesses())) {
      return;
    }
    if (believed || testimony.allAnswered(informed())) {
      believeVouchers();
    } else if (!waitingForAll) {
      waitingForAll = true;
      askUntil(env.clock().nanos() + WAIT_FOR_ALL.toNanos());
      loop.after(WAIT_FOR_ALL, this::believeVouchers);
    }
  }

  private void believeVouchers() {
    if (!judged && !refuted) {
      longDead = testimony.longDead();
      believed = true;
      if (testimony.eachGroupAnswered()) {
        judge(old -> old.judged(old.era()));
      }
    }
  }

  private void judge(UnaryOperator<StoredCount> verdict) {
    if (!judged) {
      judged = true;
      atVerdict = stored;
      record(
          verdict,
          () -> {
            era.complete(stored.era());
            settlePartitions();
          });
    }
  }

  /** Writes a change that must not be dropped, however long the disk stays full. */
  private void record(UnaryOperator<StoredCount> change, Runnable then) {
    loop.when(
        write(change),
        _ -> {
          then.run();
          if (stored.era() != 0 || stored.everOld()) {
            foundOld.complete(null);
          }
        },
        _ -> loop.after(PERIOD, () -> record(change, then)));
  }

  /** Writes after any earlier write, and completes on the loop. */
  private CompletableFuture<Void> write(UnaryOperator<StoredCount> change) {
    writes = writes.handle((_, _) -> change.apply(stored)).thenCompose(this::store);
    return writes;
  }

  private CompletableFuture<Void> store(StoredCount next) {
    long began = env.clock().nanos();
    return env.threads()
        .disk()
        .run(() -> save(next))
        .thenRunAsync(
            () -> {
              stored = next;
              writeNanos[writesTimed++ % writeNanos.length] = env.clock().nanos() - began;
            },
            loop);
  }

  private void save(StoredCount next) {
    end.note(next);
    try {
      files.save(next);
    } catch (UncheckedIOException failure) {
      end.withdraw();
      throw failure;
    }
  }

  private long newEra() {
    return env.entropy().nextLong() | 1;
  }
}
