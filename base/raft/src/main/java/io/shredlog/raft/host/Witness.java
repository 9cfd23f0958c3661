package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.Rollback;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the highest count that each other node's disks have reported, and vouches for a disk
 * that starts where this node saw it stop.
 *
 * <p>An old copy also agrees with a witness that has been away since the copy was made. So a
 * witness vouches only if it has been awake since the disk's last report, or if nothing happened
 * while it was away, because every node that it was hearing stopped when it did.
 *
 * <p>A node that has fallen silent may also be working on behind a cut. So the witness calls it,
 * and says whether it saw that the process had gone. A firewall can fake that, so the disk must
 * have an {@link EndProof} too.
 */
final class Witness {
  static final Method<Report, Answer> REPORT =
      Method.of(Rollback.REPORT_NAME, Method.Lane.CONTROL, Report.class, Answer.class);

  private static final Method<Nothing, Nothing> CALL =
      Method.of("raft.alive", Method.Lane.CONTROL, Nothing.class, Nothing.class);

  private static final int DISKS_PER_NODE = 8;
  private static final int ROLLBACKS_PER_NODE = 8;
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A longer gap between two rounds shows that this process was frozen. */
  private static final long PAUSE_NANOS = Duration.ofMillis(1500).toNanos();

  /** The time to read the reports that queued up during a pause, which are no news. */
  private static final long WAKING_NANOS = Duration.ofSeconds(1).toNanos();

  /** A node that has been silent for this long is taken to have stopped. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A report is overdue this long after the one before. */
  private static final long OVERDUE_NANOS = Duration.ofMillis(1100).toNanos();

  /** A process that is gone this soon after its last report can have done little unseen. */
  private static final long ENDING_NANOS = Duration.ofSeconds(2).toNanos();

  /** A disk can stop between syncing a count and reporting it. */
  private static final long UNREPORTED_COUNTS = 1;

  /** In a power cut the latest reports are not yet saved, and machines stop a moment apart. */
  private static final long UNSAVED_COUNTS = 3;

  private static final String PATH = "witnessed-disks";
  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("SLWI", 1, Codec.cbor(Stored.class));

  /**
   * One start of a node.
   *
   * @param id drawn at random, and never 0
   * @param foundCount the count that was on the disk
   * @param foundInDoubt whether the run before ended before the disk was trusted
   * @param mayBeImage whether nothing shows that the run before ended at that count; false before
   *     release 0.3.0
   * @param foundUnused whether the disk had never served; false before release 0.7.0
   */
  record Run(
      long id, long foundCount, boolean foundInDoubt, boolean mayBeImage, boolean foundUnused) {}

  /**
   * A disk that is still in doubt may be working for some of its groups. It alone can tell whether
   * it has been through such a count: see {@link StoredCount#lacks}.
   *
   * @param trustedCount the count that it had when the doubt began
   * @param epochMillis the sender's wall clock; 0 before release 0.3.0
   * @param shownOld whether anyone has shown this run that the disk is old; false before release
   *     0.5.0
   * @param cluster null before release 0.7.0
   * @param generation see {@link ServingDisks}
   * @param unserved groups in which the disk has never counted; not all of them need be named
   */
  record Report(
      DiskId disk,
      long count,
      Run run,
      boolean inDoubt,
      long trustedCount,
      long epochMillis,
      boolean shownOld,
      @Nullable String cluster,
      long generation,
      List<String> unserved) {
    /** Release 0.6.0 sends no list. */
    Report {
      unserved = Objects.requireNonNullElse(unserved, List.of());
    }
  }

  /**
   * What a witness can say of a run's disk.
   *
   * @param earlierCount the highest that it heard before that run, or 0
   * @param trustedCount the highest that it heard while the disk was not in doubt
   * @param rollbacks how many old disks it has met, of any node
   * @param silence given if it vouches for a disk whose process it did not see end: who has been
   *     running since that fell silent
   * @param cut given to a disk in doubt, if the witness vouches because everything stopped together
   * @param runCount the highest that it has heard from this very run; 0 before release 0.3.0
   * @param earlierRun the run that reported the earlier count, or 0 if that is not known
   * @param rival see {@link ServingDisks#rivalOf}; 0 before release 0.7.0
   * @param replaced see {@link ServingDisks#showsReplaced}
   * @param spared see {@link ServingDisks#spared}
   */
  record Answer(
      long earlierCount,
      long trustedCount,
      long rollbacks,
      boolean vouches,
      @Nullable Roll silence,
      @Nullable Roll cut,
      long runCount,
      long earlierRun,
      long rival,
      boolean replaced,
      List<String> spared) {
    /** Release 0.6.0 sends no list. */
    Answer {
      spared = Objects.requireNonNullElse(spared, List.of());
    }

    Answer(
        long earlierCount,
        long trustedCount,
        long rollbacks,
        boolean vouches,
        @Nullable Roll silence,
        @Nullable Roll cut) {
      this(earlierCount, trustedCount, rollbacks, vouches, silence, cut, 0, 0, 0, false, List.of());
    }

    Answer withRuns(long count, long earlier) {
      return new Answer(
          earlierCount,
          trustedCount,
          rollbacks,
          vouches,
          silence,
          cut,
          count,
          earlier,
          rival,
          replaced,
          spared);
    }

    Answer withRival(long generation, boolean hasReplacedIt, List<String> exceptIn) {
      return new Answer(
          earlierCount,
          trustedCount,
          rollbacks,
          vouches,
          silence,
          cut,
          runCount,
          earlierRun,
          generation,
          hasReplacedIt,
          exceptIn);
    }
  }

  /** The nodes that a witness knows of, by number, as they were at some time. */
  record Roll(List<Integer> running, List<Integer> stopped) {}

  record Heard(DiskId disk, long count, long run, long trustedCount) {}

  /**
   * By node number.
   *
   * @param nodes the latest disk to report is last
   * @param running those that were not known to have stopped; absent from release 0.1.0's files
   * @param met oldest first; absent before release 0.5.0
   * @param serving absent before release 0.7.0
   */
  record Stored(
      Map<Integer, List<Heard>> nodes,
      @Nullable List<Integer> running,
      long rollbacks,
      @Nullable List<Rollback> met,
      @Nullable List<ServingDisks.Serving> serving) {}

  /** How much this node knows of the time before another's present run. */
  private enum Gap {
    /** It heard the run before to its end, and has been awake since. */
    WATCHED,
    /** That node stopped when this one did, and has done nothing since but wait. */
    SHARED,
    UNKNOWN
  }

  /**
   * A run's first report.
   *
   * @param silentNanos when an earlier run fell silent, unless that was seen to be its end
   */
  private record Arrival(
      long run, long earlierRun, long earlierCount, Gap gap, @Nullable Long silentNanos) {}

  private final Env env;
  private final Loop loop;
  private final Map<Integer, List<Heard>> nodes = new TreeMap<>();
  private final Map<Integer, Arrival> arrivals = new TreeMap<>();
  private final Map<Integer, Long> heardNanos = new TreeMap<>();
  private final Map<Integer, Long> sentMillis = new TreeMap<>();

  // Were running when this node's last run ended, and have yet to show that they stopped then too.
  private final Set<Integer> awaited = new TreeSet<>();

  // Were found not to be running just after their latest reports.
  private final Set<Integer> ended = new TreeSet<>();

  private final Map<Integer, CompletableFuture<Void>> runsSaved = new TreeMap<>();

  private final List<Rollback> met = new ArrayList<>();
  private final ServingDisks serving = new ServingDisks();
  private long rollbacks;
  private List<Integer> running = List.of();
  private @Nullable Roll lastStop;
  private long awakeNanos;
  private long roundNanos;
  private boolean changed;
  private CompletableFuture<Void> saving = Futures.done();

  /** A save that has yet to look at what is known. */
  private @Nullable CompletableFuture<Void> nextSave;

  /** Blocks on the disk. */
  Witness(Env env) {
    this.env = env;
    loop = env.threads().controlLoop();
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(this::restore);
    } catch (DamagedException _) {
      changed = true; // Every running node reports again within a second.
    }
    awakeNanos = env.clock().nanos();
    roundNanos = awakeNanos;
    env.rpc().serve(CALL, (_, _) -> CompletableFuture.completedFuture(Nothing.NOTHING));
    env.rpc().serve(Rollback.ASK, (_, _) -> met());
    loop.every(PERIOD, this::round);
  }

  /** The old disks that it remembers. */
  CompletableFuture<Rollback[]> met() {
    return loop.submit(() -> met.toArray(Rollback[]::new));
  }

  /**
   * A run relies on having been heard of, and erasures on an old disk being remembered. So an
   * answer waits until either is saved.
   */
  CompletableFuture<Answer> hear(NodeId from, Report report) {
    return loop.compose(
        () -> {
          long run = report.run().id();
          boolean isNews = lastHeard(from.value(), report.disk()).run() != run;
          boolean isFoundOld =
              showsOldDisk(from.value(), report) && meet(new Rollback(from, report.disk(), run));
          boolean isLatest = report.count() > lastHeard(from.value(), report.disk()).count();
          changed |= serving.hear(from.value(), report, isLatest);
          Answer answer =
              answer(from.value(), report)
                  .withRival(
                      serving.rivalOf(from.value(), report),
                      serving.showsReplaced(from.value(), report),
                      serving.spared(from.value(), report));
          Heard known = lastHeard(from.value(), report.disk());
          if (known.run() != run) {
            return (isFoundOld ? save() : Futures.done())
                .thenApply(_ -> answer.withRuns(0, known.run()));
          }
          Arrival arrival = arrivals.get(from.value());
          long earlierRun = arrival == null || arrival.run() != run ? 0 : arrival.earlierRun();
          if (isNews || isFoundOld) {
            runsSaved.put(from.value(), save());
          }
          return runsSaved
              .getOrDefault(from.value(), Futures.done())
              .thenApply(_ -> answer.withRuns(known.count(), earlierRun));
        });
  }

  private boolean showsOldDisk(int node, Report report) {
    long run = report.run().id();
    Heard known = lastHeard(node, report.disk());
    Arrival arrival = arrivals.get(node);
    boolean isDelayed = arrival != null && arrival.earlierRun() == run;
    boolean wasReplaced = known.count() > 0 && !disksOf(node).getLast().equals(known);
    return report.shownOld()
        || serving.showsReplaced(node, report)
        || (known.run() != run && !isDelayed && (wasReplaced || isBehind(report, known)));
  }

  private static boolean isBehind(Report report, Heard known) {
    return known.count() > report.run().foundCount()
        || (report.inDoubt() && known.trustedCount() > report.trustedCount());
  }

  /** Remembers it, and gives whether it is news. */
  private boolean meet(Rollback rollback) {
    if (met.contains(rollback)) {
      return false;
    }
    List<Rollback> earlier =
        met.stream().filter(one -> one.node().equals(rollback.node())).toList();
    if (earlier.size() >= ROLLBACKS_PER_NODE) {
      met.remove(earlier.getFirst());
    }
    return met.add(rollback);
  }

  private void restore(Stored stored) {
    met.addAll(Objects.requireNonNullElse(stored.met(), List.of()));
    serving.restore(Objects.requireNonNullElse(stored.serving(), List.of()));
    nodes.putAll(stored.nodes());
    rollbacks = stored.rollbacks();
    running = stored.running() == null ? List.copyOf(nodes.keySet()) : stored.running();
    awaited.addAll(running);
    lastStop =
        new Roll(running, nodes.keySet().stream().filter(node -> !awaited.contains(node)).toList());
  }

  private Answer answer(int node, Report report) {
    noticePause();
    long run = report.run().id();
    Heard known = lastHeard(node, report.disk());
    if (known.run() != run) {
      if (report.count() <= known.count()) {
        return withoutVouching(known.count(), known);
      }
      Gap gap = gapBefore(node, report, known);
      arrivals.put(
          node, new Arrival(run, known.run(), known.count(), gap, silenceBefore(node, report)));
      if (isBehind(report, known) || serving.showsReplaced(node, report)) {
        rollbacks++;
      }
      if (stoppedWithThisNode(node, report, known)) {
        awaited.remove(node);
      }
    }
    long trusted = Math.max(known.trustedCount(), report.inDoubt() ? 0 : report.count());
    remember(node, known, new Heard(report.disk(), report.count(), run, trusted));
    if (report.count() > known.count()) {
      sentMillis.put(node, report.epochMillis());
    }
    Arrival arrival = arrivals.get(node);
    if (arrival == null || arrival.run() != run) {
      return withoutVouching(0, known);
    }
    if (!vouchesFor(arrival) || !report.inDoubt()) {
      return withoutVouching(arrival.earlierCount(), known);
    }
    Long silentNanos = arrival.silentNanos();
    return new Answer(
        arrival.earlierCount(),
        known.trustedCount(),
        rollbacks,
        true,
        silentNanos == null ? null : rollSince(silentNanos),
        arrival.gap() == Gap.SHARED ? lastStop : null);
  }

  private Answer withoutVouching(long earlierCount, Heard known) {
    return new Answer(earlierCount, known.trustedCount(), rollbacks, false, null, null);
  }

  private @Nullable Long silenceBefore(int node, Report report) {
    Run run = report.run();
    Arrival before = arrivals.get(node);
    if (run.foundInDoubt() && before != null && before.silentNanos() != null) {
      return before.silentNanos();
    }
    boolean endWasSeen =
        run.mayBeImage()
            ? hasJustReported(node) && followsClosely(node, report)
            : hasJustReported(node) || ended.contains(node);
    return endWasSeen ? null : heardNanos.get(node);
  }

  /** By that node's own clock, since a pause that stops this one's makes an old report seem new. */
  private boolean followsClosely(int node, Report report) {
    long millis = report.epochMillis() - sentMillis.getOrDefault(node, 0L);
    return Math.abs(millis) < Duration.ofNanos(ENDING_NANOS).toMillis();
  }

  private boolean hasJustReported(int node) {
    Long lastNanos = heardNanos.get(node);
    return lastNanos != null && env.clock().nanos() - lastNanos < ENDING_NANOS;
  }

  private Roll rollSince(long nanos) {
    Map<Boolean, List<Integer>> ran =
        nodes.keySet().stream().collect(Collectors.partitioningBy(node -> mayHaveRun(node, nanos)));
    return new Roll(ran.getOrDefault(true, List.of()), ran.getOrDefault(false, List.of()));
  }

  private Heard lastHeard(int node, DiskId disk) {
    return disksOf(node).stream()
        .filter(old -> old.disk().equals(disk))
        .findFirst()
        .orElse(new Heard(disk, 0, 0, 0));
  }

  private void remember(int node, Heard known, Heard now) {
    if (now.count() > known.count()) {
      var disks = new ArrayList<>(disksOf(node));
      disks.remove(known);
      disks.add(now);
      if (disks.size() > DISKS_PER_NODE) {
        // Starts on empty folders must not push out the disk whose images may come back.
        disks.stream()
            .filter(one -> !serving.includes(one.disk()))
            .findFirst()
            .filter(oldest -> !oldest.equals(now))
            .ifPresent(disks::remove);
      }
      nodes.put(node, List.copyOf(disks));
      heardNanos.put(node, env.clock().nanos());
      ended.remove(node);
      changed = true;
    }
  }

  private Gap gapBefore(int node, Report report, Heard known) {
    Run run = report.run();
    long unheard = run.foundCount() - known.count();
    List<Heard> disks = disksOf(node);
    if (disks.isEmpty() || !disks.getLast().equals(known) || unheard < 0) {
      return Gap.UNKNOWN;
    }
    Long lastNanos = heardNanos.get(node);
    if (lastNanos == null) {
      return stoppedWithThisNode(node, report, known) && !run.foundInDoubt()
          ? Gap.SHARED
          : Gap.UNKNOWN;
    }
    Arrival before = arrivals.get(node);
    if (lastNanos < awakeNanos || unheard > UNREPORTED_COUNTS) {
      return Gap.UNKNOWN;
    }
    if (!run.foundInDoubt()) {
      return Gap.WATCHED;
    }
    return before == null ? Gap.UNKNOWN : before.gap();
  }

  private boolean stoppedWithThisNode(int node, Report report, Heard known) {
    long unheard = report.run().foundCount() - known.count();
    return !heardNanos.containsKey(node)
        && report.inDoubt()
        && known.count() > 0
        && disksOf(node).getLast().equals(known)
        && unheard >= 0
        && unheard <= UNSAVED_COUNTS;
  }

  private boolean vouchesFor(Arrival arrival) {
    return arrival.gap() == Gap.WATCHED || (arrival.gap() == Gap.SHARED && awaited.isEmpty());
  }

  private List<Heard> disksOf(int node) {
    return nodes.getOrDefault(node, List.of());
  }

  private void noticePause() {
    long now = env.clock().nanos();
    if (now - roundNanos > PAUSE_NANOS) {
      awakeNanos = now + WAKING_NANOS;
    }
    roundNanos = now;
  }

  private void round() {
    noticePause();
    heardNanos.forEach(this::callIfOverdue);
    List<Integer> now = rollSince(env.clock().nanos()).running();
    changed |= !now.equals(running);
    running = now;
    if (changed) {
      save();
    }
  }

  private void callIfOverdue(int node, long lastNanos) {
    if (env.clock().nanos() - lastNanos > OVERDUE_NANOS && hasJustReported(node)) {
      loop.when(
          env.rpc().call(new NodeId(node), CALL, Nothing.NOTHING, PERIOD),
          _ -> {},
          failure -> {
            if (RefusalReason.STOPPED.explains(failure)
                && Long.valueOf(lastNanos).equals(heardNanos.get(node))) {
              ended.add(node);
            }
          });
    }
  }

  private boolean mayHaveRun(int node, long sinceNanos) {
    long silentSince = Math.max(awakeNanos, heardNanos.getOrDefault(node, awakeNanos));
    return sinceNanos - silentSince < SILENCE_NANOS;
  }

  /** Completes after a save of all that is known now. A full disk must not stop it. */
  private CompletableFuture<Void> save() {
    if (nextSave == null) {
      nextSave = saving.thenComposeAsync(_ -> write(), loop);
      saving = nextSave;
    }
    return nextSave;
  }

  private CompletableFuture<Void> write() {
    nextSave = null;
    changed = false;
    var stored =
        new Stored(new TreeMap<>(nodes), running, rollbacks, List.copyOf(met), serving.stored());
    return env.threads()
        .disk()
        .run(() -> FORMAT.write(env.disk(), PATH, stored))
        .exceptionallyAsync(
            _ -> {
              changed = true;
              return null;
            },
            loop);
  }
}
