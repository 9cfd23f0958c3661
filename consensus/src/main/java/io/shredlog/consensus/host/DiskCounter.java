package io.shredlog.consensus.host;

import io.shredlog.runtime.Codec;
import io.shredlog.runtime.DiskId;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Futures;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.Release;
import io.shredlog.runtime.StoredFormat;
import io.shredlog.runtime.StoredFormat.DamagedException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this disk is an old copy of itself.
 *
 * <p>The disk syncs a rising count and then tells its witnesses. One that heard a higher count than
 * the disk has at boot proves a rollback, which starts a new era. Otherwise the disk is in doubt
 * until half of the witnesses, or an operator, vouch for it. The doubt is synced with the first
 * count, so that it outlives a restart and is part of any copy.
 */
final class DiskCounter {
  private static final Logger LOG = LoggerFactory.getLogger(DiskCounter.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration ASK_AGAIN = Duration.ofMillis(100);

  /** A slower witness may know more than those that vouch, so it is given this long to answer. */
  private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(1);

  /** After this long, a disk in doubt asks only with each count. */
  private static final Duration EAGERNESS = Duration.ofSeconds(10);

  // Twice, because no peer can give it back.
  private static final List<String> ID_PATHS = List.of("disk-id", "disk-id.spare");
  private static final String COUNT_PATH = "disk-count";

  /** Its version is the level of the last release to use the folder, so no earlier one opens it. */
  private static final StoredFormat<DiskId> ID =
      new StoredFormat<>("SLDI", Release.CURRENT.level(), Codec.cbor(DiskId.class));

  private static final StoredFormat<Count> COUNT =
      new StoredFormat<>("SLDC", 1, Codec.cbor(Count.class));

  /**
   * What is stored.
   *
   * @param era 0 until the first rollback, and random after it
   * @param inDoubt the disk has started, and is neither trusted nor known to be old
   * @param refuted while in doubt, an outsider has shown it to be old, so nobody can vouch for it
   * @param everOld it was once shown to be old, though no new era may have begun
   */
  record Count(long count, long era, boolean inDoubt, boolean refuted, boolean everOld) {
    Count atLeast(long least) {
      return new Count(Math.max(count, least), era, inDoubt, refuted, everOld);
    }

    Count judged(long judgedEra) {
      return new Count(count, judgedEra, false, false, everOld);
    }

    Count shownOld() {
      return new Count(count, era, inDoubt, inDoubt, true);
    }
  }

  private final Env env;
  private final Loop loop;
  private final Supplier<List<NodeId>> appointed;
  private final Predicate<NodeId> outsiders;
  private final FormerWitnessing former;
  private final DiskId id;
  private final long eraAtBoot;
  private final Witness.Run run;
  private final Set<NodeId> answered = new HashSet<>();
  private final Set<NodeId> remembering = new HashSet<>();
  private final Set<NodeId> vouchers = new HashSet<>();
  private final Set<NodeId> stoppedBeforeCut = new HashSet<>();
  private final Set<NodeId> runningAtCut = new HashSet<>();
  private final Set<NodeId> asking = new HashSet<>();
  private final CompletableFuture<Long> era = new CompletableFuture<>();
  private final CompletableFuture<Void> foundOld = new CompletableFuture<>();
  private volatile Set<NodeId> longDead = Set.of();
  private final long[] writeNanos = new long[5];
  private int writesTimed;
  private Count stored;
  private CompletableFuture<Void> writes = Futures.done();
  private boolean counted;
  private boolean waitingForAll;
  private boolean judged;
  private boolean refuted;
  private boolean stopped;

  /** Blocks on the disk. */
  DiskCounter(
      Env env,
      Supplier<List<NodeId>> witnesses,
      Predicate<NodeId> outsiders,
      FormerWitnessing former) {
    this.former = former;
    this.outsiders = outsiders;
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.appointed = witnesses;
    env.disk().syncFolder("");
    Optional<DiskId> known = readId();
    if (known.isPresent()) {
      id = known.get();
      stored = readCount();
    } else {
      id = new DiskId(env.entropy().hex(8));
      stored = new Count(0, 0, false, false, false);
      COUNT.write(env.disk(), COUNT_PATH, stored);
    }
    ID_PATHS.stream()
        .filter(
            path -> idIn(path).isEmpty() || !Arrays.equals(env.disk().read(path), ID.encode(id)))
        .forEach(path -> ID.write(env.disk(), path, id));
    eraAtBoot = stored.era();
    run = new Witness.Run(env.entropy().nextLong() | 1, stored.count(), stored.inDoubt());
    judged = known.isEmpty() || witnesses().isEmpty();
    stored =
        new Count(
            Math.max(0, stored.count()), eraAtBoot, !judged, stored.refuted(), stored.everOld());
    refuted = stored.refuted();
    if (judged) {
      era.complete(eraAtBoot);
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

  /** The era as far as is known now. */
  long presumedEra() {
    return era.getNow(eraAtBoot);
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
        () ->
            refuted && !judged
                ? CompletableFuture.completedFuture(false)
                : trust().thenApply(_ -> true));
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

  private Optional<DiskId> readId() {
    Optional<DiskId> found = ID_PATHS.stream().flatMap(path -> idIn(path).stream()).findFirst();
    if (found.isEmpty() && ID_PATHS.stream().anyMatch(env.disk()::exists)) {
      throw new DamagedException(ID_PATHS.getFirst());
    }
    return found;
  }

  private Optional<DiskId> idIn(String path) {
    try {
      return ID.read(env.disk(), path);
    } catch (DamagedException _) {
      return Optional.empty();
    }
  }

  private Count readCount() {
    try {
      return COUNT.read(env.disk(), COUNT_PATH).orElseThrow(() -> new DamagedException(COUNT_PATH));
    } catch (DamagedException damage) {
      LOG.warn("{} The disk is treated as an old copy.", damage.getMessage());
      return new Count(-1, witnesses().isEmpty() ? 0 : newEra(), false, false, false);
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

  private CompletableFuture<Void> advance() {
    return write(old -> old.atLeast(old.count() + 1));
  }

  private void report() {
    witnesses().forEach(this::tell);
    loop.after(PERIOD, this::count);
    if (!counted) {
      counted = true;
      askUntil(env.clock().nanos() + EAGERNESS.toNanos());
    }
  }

  private void askUntil(long endNanos) {
    if (!judged && !stopped && env.clock().nanos() < endNanos) {
      witnesses().stream()
          .filter(witness -> !vouchers.contains(witness) && !asking.contains(witness))
          .forEach(this::tell);
      loop.after(ASK_AGAIN, () -> askUntil(endNanos));
    }
  }

  private CompletableFuture<Witness.Answer> tell(NodeId witness) {
    asking.add(witness);
    var report = new Witness.Report(id, stored.count(), run, stored.inDoubt());
    var reply = former.tell(witness, report, PERIOD);
    loop.when(reply, answer -> heard(witness, answer), _ -> asking.remove(witness));
    return reply;
  }

  private void heard(NodeId witness, Witness.Answer answer) {
    asking.remove(witness);
    answered.add(witness);
    if (answer.earlierCount() > 0) {
      remembering.add(witness);
    }
    if (answer.vouches()) {
      vouchers.add(witness);
    }
    Witness.Roll cut = answer.cut();
    if (cut != null && !judged) {
      cut.stopped().stream().map(NodeId::new).forEach(stoppedBeforeCut::add);
      cut.running().stream().map(NodeId::new).forEach(runningAtCut::add);
      runningAtCut.add(witness);
    }
    if (answer.earlierCount() > run.foundCount()) {
      recordRollback(witness);
    }
    if (answer.earlierCount() >= stored.count()) {
      write(old -> old.atLeast(answer.earlierCount() + 1));
    }
    weighVouchers();
  }

  // Nodes that were all restored together are old to outsiders alone. Leaving them in doubt lets
  // them go on, since a unanimous election finds all that is left.
  private void recordRollback(NodeId witness) {
    if (!refuted) {
      refuted = true;
      LOG.warn("This data folder is an old copy.");
      record(Count::shownOld, () -> {});
    }
    if (!outsiders.test(witness)) {
      judge(old -> old.judged(newEra()));
    }
  }

  private void weighVouchers() {
    if (judged) {
      return;
    }
    List<NodeId> witnesses = witnesses();
    if (2 * witnesses.stream().filter(vouchers::contains).count() < witnesses.size()) {
      return;
    }
    // Those that seem to have stopped together may have been seconds apart, and the last knows
    // most.
    if (!witnesses.stream().filter(runningAtCut::contains).allMatch(remembering::contains)) {
      return;
    }
    if (answered.containsAll(witnesses)) {
      believeVouchers();
    } else if (!waitingForAll) {
      waitingForAll = true;
      askUntil(env.clock().nanos() + WAIT_FOR_ALL.toNanos());
      loop.after(WAIT_FOR_ALL, this::believeVouchers);
    }
  }

  private void believeVouchers() {
    if (!judged && !refuted) {
      stoppedBeforeCut.removeAll(runningAtCut);
      longDead = Set.copyOf(stoppedBeforeCut);
      judge(old -> old.judged(old.era()));
    }
  }

  private void judge(UnaryOperator<Count> verdict) {
    if (!judged) {
      judged = true;
      record(verdict, () -> era.complete(stored.era()));
    }
  }

  /** Writes a change that must not be dropped, however long the disk stays full. */
  private void record(UnaryOperator<Count> change, Runnable then) {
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
  private CompletableFuture<Void> write(UnaryOperator<Count> change) {
    writes = writes.handle((_, _) -> change.apply(stored)).thenCompose(this::store);
    return writes;
  }

  private CompletableFuture<Void> store(Count next) {
    long began = env.clock().nanos();
    return env.threads()
        .disk()
        .run(() -> COUNT.write(env.disk(), COUNT_PATH, next))
        .thenRunAsync(
            () -> {
              stored = next;
              writeNanos[writesTimed++ % writeNanos.length] = env.clock().nanos() - began;
            },
            loop);
  }

  private long newEra() {
    return env.entropy().nextLong() | 1;
  }
}
