package io.shredlog.cluster.time;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.cluster.topology.LeadRank;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.env.RoundOverlap;
import io.shredlog.env.Rpc;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that this node's clock has not stood still, as that of a paused virtual machine may. Its
 * leases go by that clock, and only another machine can tell. Thread-safe.
 *
 * <p>Invariant: a round is confirmed only if a witness's clock, read in that round, has run no
 * further than this one's since a reading that was itself confirmed. Once it has run further, none
 * is confirmed until every lease from before has run out. First readings are believed, since the
 * {@link LeaseGate} lets no earlier lease hold.
 *
 * <p>A witness may have been paused too, above all if it shares this node's machine. So one of a
 * round's witnesses must be in another zone, and only those keep the series of readings unbroken.
 * And no erasure or revocation outlasts a lease unless most of the keepers are awake, so half of
 * them must be among the witnesses, or all that this node has lately heard. One that has stopped or
 * restarted since still counts, as it may have been awake in the pause. A node that has lately
 * heard fewer than half has no lease from them.
 */
public final class ClockPauseDetector {
  private static final Logger LOG = LoggerFactory.getLogger(ClockPauseDetector.class);

  /** The same question from one Raft loop to another, in the packets that they send anyway. */
  private static final Method<Nothing, Rpc.SteadyTime> BESIDE_APPENDS =
      Method.of(Rpc.STEADY_TIME.name(), Method.Lane.APPEND, Nothing.class, Rpc.SteadyTime.class);

  private static final int WITNESSES = 6;
  private static final Duration ASK_ALL_EVERY = Duration.ofSeconds(1);

  /** A node that is back from a cut has no lease until it has been told the time. */
  private static final Duration ASK_AGAIN_AFTER = Duration.ofMillis(300);

  private static final long QUIET_NANOS = 2 * ASK_ALL_EVERY.toNanos();

  /** Asking every witness costs several rounds' work, which is what busy cores are short of. */
  private static final int ASK_ALL_AFTER_ROUNDS = 4;

  private static final long SOONEST_ASK_ALL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long LATEST_ASK_ALL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long ROUND_GAP_NANOS = Duration.ofMillis(1).toNanos();

  /**
   * A large cluster's nodes ask less often, so that the keepers get 20,000 rounds a second at most
   * from those of each {@link LeadRank}.
   */
  private static final long GAP_A_NODE_NANOS = 50_000;

  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLACK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long NO_ROUND = 0;
  private static final long ROUND_DUE = Long.MAX_VALUE;

  /** A witness's clock, which was read between two times of this node's. */
  private record Sample(Rpc.SteadyTime theirs, long askedNanos, long heardNanos) {
    /** Clocks run within a tenth of each other's rate. */
    boolean showsPauseSince(Sample earlier) {
      long own = heardNanos - earlier.askedNanos;
      return theirs.nanos() - earlier.theirs.nanos() > own + own / 8 + SLACK_NANOS;
    }
  }

  /**
   * What a witness has said.
   *
   * @param anchor the last of a chain of samples that don't overlap. Each comparison has its slack,
   *     so a pause could otherwise be spread over all the rounds that were under way.
   * @param round the one in which it was read
   * @param firstRound the last round that had begun when the witness was first heard, or -1 if that
   *     needs no confirming
   * @param firstNanos when that was
   */
  private record Reading(
      Sample latest, Sample anchor, long round, long firstRound, long firstNanos) {
    long askedNanos() {
      return latest.askedNanos;
    }

    Reading then(Sample next, long nextRound) {
      boolean apart = next.askedNanos - anchor.heardNanos >= 0;
      return new Reading(next, apart ? next : anchor, nextRound, firstRound, firstNanos);
    }
  }

  private record Waiter(
      long mark,
      long sinceNanos,
      boolean append,
      BooleanSupplier worthWaiting,
      CompletableFuture<Void> awake) {}

  private final Env env;
  private final Metadata metadata;
  private final KeeperDirectory directory;
  private final Loop loop;
  private final long leaseNanos;
  private final LeaseGate.Series series;
  private final LeaseGate.Series keeperSeries;
  private final Map<NodeId, Reading> readings = new HashMap<>();

  /** When each keeper was last asked for a reading that could be trusted. */
  private final Map<NodeId, Long> keeperHeardNanos = new HashMap<>();

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private List<NodeId> witnesses = List.of();
  private List<NodeId> keepers = List.of();
  private List<NodeId> inOtherZones = List.of();
  private List<NodeId> quickest = List.of();
  private long crowdGapNanos;
  private int spare;
  private volatile long rounds;
  private long confirmed;
  private long usualRoundNanos;
  private long freshNanos;
  private long begunNanos;
  private long doubtedUntilNanos;

  // Invariant: one round at a time is due or awaited for the waiters, and only its own end, or a
  // later round's, begins the next. If a late answer did too, the rounds would multiply. Only where
  // the witnesses are far, and answer, does a waiter that came too late for it begin another.
  private long awaited = NO_ROUND;
  private final RoundOverlap overlap = new RoundOverlap();
  private boolean overlapping;

  /** While rounds overlap, only an answer moves this on, or silence would never be noticed. */
  private long awaitedFromNanos;

  private boolean watching;

  /** {@code lease} is the longest that this node holds. */
  public ClockPauseDetector(NodeContext node, Duration lease) {
    env = node.env();
    metadata = node.metadata();
    directory = node.leaders().keepers();
    loop = env.threads().controlLoop();
    leaseNanos = lease.toNanos();
    doubtedUntilNanos = env.clock().nanos();
    begunNanos = doubtedUntilNanos;
    var silence = Duration.ofNanos(longestLeasedSilence());
    series = metadata.leases().require(silence);
    keeperSeries = metadata.leases().requireOfKeepers(silence);
    if (NodeInfo.find(metadata.image(), env.self()) == null) {
      excuse();
    }
    loop.execute(this::chooseAndAsk);
    loop.every(ASK_ALL_EVERY, this::chooseAndAsk);
  }

  /** Names the present moment, for {@link #confirmSince}. */
  public long mark() {
    return rounds;
  }

  /** The same as {@link #confirmSince} now. */
  public CompletableFuture<Void> confirm() {
    return confirmSince(mark());
  }

  /**
   * The same, for a rare request whose sender waits for each answer. It has a round of its own,
   * since the next that others share may be a slow beat away.
   */
  public CompletableFuture<Void> confirmAtOnce() {
    CompletableFuture<Void> awake = confirm();
    List<NodeId> first;
    long round;
    synchronized (this) {
      if (awake.isDone() || quickest.isEmpty()) {
        return awake;
      }
      first = quickest;
      round = beginRound();
    }
    ask(first, round, Rpc.STEADY_TIME);
    return awake;
  }

  /**
   * Succeeds once a lease that is valid by this node's clock surely was so at the mark. Fails
   * retriably if that can't be shown within a second.
   */
  public CompletableFuture<Void> confirmSince(long mark) {
    return await(mark, false, () -> false);
  }

  /**
   * The same as {@link #confirm}, for an append. One round serves all that the caller's thread
   * reads in its turn, and the Raft loop, where appends go next, both asks and hears the answers.
   *
   * @param worthWaiting while it is true, witnesses that are merely late get more than the second.
   *     Any thread may ask it.
   */
  public CompletableFuture<Void> confirmForAppend(BooleanSupplier worthWaiting) {
    return await(mark(), true, worthWaiting);
  }

  private synchronized CompletableFuture<Void> await(
      long mark, boolean append, BooleanSupplier worthWaiting) {
    long now = env.clock().nanos();
    // A node that has heard from nobody for that long has no lease, and serves only what needs
    // none.
    if (confirmed > mark || series.isBroken(now)) {
      return Futures.done();
    }
    var waiter = new Waiter(mark, now, append, worthWaiting, new CompletableFuture<>());
    waiters.add(waiter);
    askSoon();
    return RequestScope.rejoin(waiter.awake);
  }

  private void askSoon() {
    if (waiters.isEmpty() || (awaited != NO_ROUND && !shouldOverlap())) {
      return;
    }
    overlapping = awaited != NO_ROUND;
    long now = env.clock().nanos();
    // A Raft loop can be blocked by its disk, so a second try never depends on one.
    boolean besideAppends = !quickest.isEmpty() && waiters.stream().anyMatch(Waiter::append);
    long gap = besideAppends ? crowdGapNanos : Math.max(ROUND_GAP_NANOS, crowdGapNanos);
    gap = overlapping ? Math.max(gap, RoundOverlap.GAP.toNanos()) : gap;
    long rest = Math.max(0, begunNanos + gap - now);
    awaited = ROUND_DUE;
    awaitedFromNanos = overlapping ? awaitedFromNanos : now + rest;
    Runnable asking = () -> askForWaiters(besideAppends ? BESIDE_APPENDS : Rpc.STEADY_TIME);
    if (besideAppends && rest == 0) {
      Loop raft = env.threads().raftLoop();
      raft.executeTogether(() -> raft.executeOffBeat(asking));
    } else {
      loop.after(Duration.ofNanos(rest), asking);
    }
    if (!watching) {
      watching = true;
      loop.after(Duration.ofNanos(askAllAfterNanos()), this::giveUpIfLate);
    }
  }

  private boolean shouldOverlap() {
    return awaited != ROUND_DUE
        && overlap.pays()
        && !quickest.isEmpty()
        && waiters.stream().anyMatch(waiter -> waiter.mark >= awaited);
  }

  private long askAllAfterNanos() {
    return Math.clamp(
        ASK_ALL_AFTER_ROUNDS * usualRoundNanos, SOONEST_ASK_ALL_NANOS, LATEST_ASK_ALL_NANOS);
  }

  /** Those who were enough last time are asked, and the rest only if they are slow. */
  private void askForWaiters(Method<Nothing, Rpc.SteadyTime> method) {
    List<NodeId> first;
    long round;
    synchronized (this) {
      if (awaited != ROUND_DUE) {
        return;
      }

      first = quickest;
      round = beginRound();
      awaited = round;
      awaitedFromNanos = overlapping ? awaitedFromNanos : begunNanos;
    }
    ask(first.isEmpty() ? witnesses : first, round, method);
  }

  /** One timer watches every round, since setting one for each would wake the loop for each. */
  private void giveUpIfLate() {
    var late = new ArrayList<Waiter>();
    synchronized (this) {
      long now = env.clock().nanos();
      long left = awaitedFromNanos + askAllAfterNanos() - now;
      watching = awaited != NO_ROUND && left > 0;
      if (watching) {
        loop.after(Duration.ofNanos(Math.max(left, ROUND_GAP_NANOS)), this::giveUpIfLate);
      }
      if (watching || awaited == NO_ROUND) {
        return;
      }
      for (int unseen = waiters.size(); unseen > 0; unseen--) {
        Waiter waiter = waiters.remove();
        boolean waitsOn =
            now - waiter.sinceNanos <= PATIENCE_NANOS
                || (isUnbrokenSince(waiter) && waiter.worthWaiting.getAsBoolean());
        (waitsOn ? waiters : late).add(waiter);
      }
      quickest = List.of();
      awaited = NO_ROUND;
      askSoon();
    }
    late.forEach(waiter -> answerTo(waiter, false).run());
  }

  /**
   * Whether no pause has been found, and no series begun afresh, since the waiter began. Otherwise
   * a round shows only that the leases which its caller went by have since run out.
   */
  private boolean isUnbrokenSince(Waiter waiter) {
    return waiter.sinceNanos - doubtedUntilNanos >= 0 && waiter.sinceNanos - freshNanos >= 0;
  }

  private static Runnable answerTo(Waiter waiter, boolean awake) {
    return awake
        ? () -> waiter.awake.complete(null)
        : () ->
            waiter.awake.completeExceptionally(
                Refusal.unavailable("This node can't tell whether it was paused. Try another."));
  }

  /**
   * The keepers, the nearest by id in other zones, and one more that changes while it is silent.
   */
  private void chooseAndAsk() {
    Image image = metadata.image();
    NodeInfo self = NodeInfo.find(image, env.self());
    if (self == null) {
      excuse();
      return;
    }
    List<NodeId> others =
        image.all(NodeInfo.TABLE).stream()
            .filter(node -> !node.id().equals(self.id()))
            .sorted(
                Comparator.comparing((NodeInfo node) -> node.zone().equals(self.zone()))
                    .thenComparing(node -> node.id().compareTo(self.id()) < 0)
                    .thenComparing(NodeInfo::id))
            .map(NodeInfo::id)
            .toList();
    var chosen = new ArrayList<>(others.subList(0, Math.min(WITNESSES, others.size())));
    if (others.size() > WITNESSES) {
      List<NodeId> rest = others.subList(WITNESSES, others.size());
      if (isSilent(rest.get(spare % rest.size()))) {
        spare++;
      }
      chosen.add(rest.get(spare % rest.size()));
    }
    List<NodeId> hosts = directory.hosts();
    witnesses = Stream.concat(chosen.stream(), hosts.stream()).distinct().toList();
    List<NodeId> far = witnesses.stream().filter(farFrom(self.zone(), image)).toList();
    synchronized (this) {
      keepers = hosts;
      inOtherZones = far;
      crowdGapNanos =
          hosts.isEmpty() ? 0 : GAP_A_NODE_NANOS * (LeadRank.crowdOf(image, self.id()) - 1);
    }
    ask(witnesses, beginRound(), Rpc.STEADY_TIME);
    loop.after(ASK_AGAIN_AFTER, this::askIfQuiet);
    loop.after(ASK_AGAIN_AFTER.multipliedBy(2), this::askIfQuiet);
  }

  /** A zone with half of the keepers, which no layout has, could go on with no other. */
  private Predicate<NodeId> farFrom(String zone, Image image) {
    List<NodeId> all = directory.hosts();
    boolean needsOthers =
        2 * all.stream().filter(node -> isIn(zone, node, image)).count() < all.size();
    return node -> !needsOthers || !isIn(zone, node, image);
  }

  private boolean isIn(String zone, NodeId witness, Image image) {
    return Stream.concat(Stream.ofNullable(NodeInfo.find(image, witness)), directory.all().stream())
        .anyMatch(node -> node.id().equals(witness) && node.zone().equals(zone));
  }

  private void askIfQuiet() {
    long now = env.clock().nanos();
    if (Math.max(series.silentNanos(now), keeperSeries.silentNanos(now)) > QUIET_NANOS) {
      ask(witnesses, beginRound(), Rpc.STEADY_TIME);
    }
  }

  private synchronized boolean isSilent(NodeId witness) {
    Reading last = readings.get(witness);
    return last == null || env.clock().nanos() - last.askedNanos() > QUIET_NANOS;
  }

  private synchronized long beginRound() {
    long round = rounds + 1;
    rounds = round;
    begunNanos = env.clock().nanos();
    return round;
  }

  private void ask(List<NodeId> whom, long round, Method<Nothing, Rpc.SteadyTime> method) {
    long now = env.clock().nanos();
    for (NodeId witness : whom) {
      env.rpc()
          .call(witness, method, Nothing.NOTHING, ASK_ALL_EVERY)
          .thenAccept(theirs -> heard(witness, theirs, round, now).forEach(Runnable::run));
    }
  }

  private void excuse() {
    series.excuse();
    keeperSeries.excuse();
  }

  /** Gives the answers to those who need wait no longer. */
  private synchronized List<Runnable> heard(
      NodeId witness, Rpc.SteadyTime theirs, long round, long asked) {
    long now = env.clock().nanos();
    Reading last = readings.get(witness);
    if (last != null && asked - last.askedNanos() < 0) {
      return List.of();
    }
    // No lease outlasts such a silence, so nothing from before it needs vouching for.
    boolean isFar = inOtherZones.contains(witness);
    boolean afresh = isFar && series.isBroken(now);
    if (afresh) {
      freshNanos = now;
      readings.clear();
      keeperHeardNanos.clear();
      series.begin(now);
    }
    if (isFar) {
      series.heard(now);
    }
    var sample = new Sample(theirs, asked, now);
    if (afresh || last == null || theirs.run() != last.latest.theirs.run()) {
      boolean believed = now - freshNanos < LeaseGate.GATHER_FOR.toNanos();
      readings.put(witness, new Reading(sample, sample, round, believed ? -1 : rounds, now));
      noteKeepers(now);
      return List.of();
    }
    readings.put(witness, last.then(sample, round));
    if (sample.showsPauseSince(last.latest) || sample.showsPauseSince(last.anchor)) {
      if (now - doubtedUntilNanos >= 0) {
        LOG.warn("This node's clock has stood still, so it waits for its leases to run out.");
      }
      doubtedUntilNanos = now + leaseNanos;
    }
    noteKeepers(now);
    if (!isTrusted(last, now) || now - doubtedUntilNanos < 0 || round <= confirmed) {
      return List.of();
    }
    List<NodeId> ofKeepers = vouchersAmong(keepers, round, now);
    List<NodeId> far = vouchersAmong(inOtherZones, round, now);
    if (far.isEmpty() || ofKeepers.size() < Math.min(keepersHeard(now).size(), halfOfKeepers())) {
      return List.of();
    }
    // Without half of the keepers, a lease of theirs that held when a waiter began is not shown.
    boolean byHalf = ofKeepers.size() >= halfOfKeepers();
    List<Runnable> ready =
        waiters.stream()
            .filter(waiter -> waiter.mark < round)
            .map(
                waiter ->
                    answerTo(
                        waiter,
                        (byHalf || keeperSeries.isBroken(waiter.sinceNanos))
                            && (now - waiter.sinceNanos <= PATIENCE_NANOS
                                || isUnbrokenSince(waiter))))
            .toList();
    confirmed = round;
    usualRoundNanos += (now - asked - usualRoundNanos) / 8;
    overlap.took(now - asked);
    awaitedFromNanos = overlapping ? now : awaitedFromNanos;
    noteKeepers(now);
    quickest =
        Stream.concat(
                ofKeepers.stream(),
                far.stream().limit(ofKeepers.stream().anyMatch(far::contains) ? 0 : 1))
            .toList();
    waiters.removeIf(waiter -> waiter.mark < round);
    if (round >= awaited) {
      awaited = NO_ROUND;
    }
    askSoon();
    return ready;
  }

  private void noteKeepers(long now) {
    for (NodeId keeper : keepers) {
      Reading last = readings.get(keeper);
      if (last != null && isTrusted(last, now)) {
        keeperHeardNanos.put(keeper, last.askedNanos());
      }
    }
    List<Long> ages = keepersHeard(now);
    if (ages.size() >= halfOfKeepers()) {
      if (keeperSeries.isBroken(now)) {
        keeperSeries.begin(now);
      }
      keeperSeries.heard(keepers.isEmpty() ? now : now - ages.get(halfOfKeepers() - 1));
    }
  }

  /** How long ago each of the keepers that were lately heard was asked, the latest first. */
  private List<Long> keepersHeard(long now) {
    return keepers.stream()
        .flatMap(keeper -> Stream.ofNullable(keeperHeardNanos.get(keeper)))
        .map(asked -> now - asked)
        .filter(age -> age < longestLeasedSilence())
        .sorted()
        .toList();
  }

  private int halfOfKeepers() {
    return Math.ceilDiv(keepers.size(), 2);
  }

  private boolean isTrusted(Reading reading, long now) {
    return confirmed > reading.firstRound || now - reading.firstNanos >= leaseNanos;
  }

  /** A lease may have been renewed until the time was next asked. */
  private long longestLeasedSilence() {
    return leaseNanos + ASK_ALL_EVERY.toNanos();
  }

  private List<NodeId> vouchersAmong(List<NodeId> some, long round, long now) {
    return some.stream()
        .filter(one -> isInTouch(readings.get(one), now) && wasReadIn(one, round))
        .toList();
  }

  private boolean isInTouch(@Nullable Reading last, long now) {
    return last != null && isTrusted(last, now) && now - last.askedNanos() < longestLeasedSilence();
  }

  private boolean wasReadIn(NodeId witness, long round) {
    Reading last = readings.get(witness);
    return last != null && last.round >= round;
  }
}
