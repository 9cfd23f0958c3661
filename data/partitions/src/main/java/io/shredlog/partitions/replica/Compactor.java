package io.shredlog.partitions.replica;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.compaction.CompactionPause;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.partitions.compaction.KeyMap;
import io.shredlog.partitions.compaction.Pins;
import io.shredlog.partitions.compaction.Sieve;
import io.shredlog.partitions.holds.HeldEvents;
import io.shredlog.sealing.KeyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compacts a partition during one term of leadership, in the {@link Trimmer}'s queue. A {@link
 * Sieve} finds what stays, which goes to the log's end at its own offsets, and then the old files
 * go whole. Call it on the replica's loop.
 */
final class Compactor {
  private static final int PIECE_BYTES = 512 << 10;
  private static final int SAVES_PER_TOMBSTONE = 32;
  private static final long OVERDUE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long RETRY_MILLIS = Duration.ofSeconds(3).toMillis();
  private static final String IN_BACKUP = "A backup is copying events.";

  private final Replicas host;
  private final NodeContext node;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;
  private final Loop loop;
  private final Workers bulk;
  private final CompactionSchedule schedule;

  private final long electedAtNanos;
  private final long ledBeforeMillis;

  private @Nullable String failure;
  private long failingSinceMillis;
  private long retryAtMillis;

  Compactor(
      Replicas host, LocalPartition partition, PartitionMachine machine, Sequencer sequencer) {
    this.host = host;
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
    node = host.node;
    loop = partition.replica().loop();
    bulk = node.env().threads().bulk();
    schedule = new CompactionSchedule(host.layout.segmentBytes(), this::ledMillis);
    electedAtNanos = node.env().clock().nanos();
    ledBeforeMillis = machine.applied().compaction().ledMillis();
  }

  /**
   * No clock that is set, and no outage, takes from the time that consumers have to read a
   * tombstone.
   */
  private long ledMillis() {
    return ledBeforeMillis
        + Duration.ofNanos(node.env().clock().nanos() - electedAtNanos).toMillis();
  }

  private Optional<CompletableFuture<?>> saveTimeIfDue(Cleanup cleanup) {
    CompactionState state = machine.applied().compaction();
    return state.firstTombstone() < Long.MAX_VALUE
            && ledMillis() - state.ledMillis() > cleanup.tombstoneMillis() / SAVES_PER_TOMBSTONE
        ? Optional.of(sequencer.propose(new StateChange.Led(ledMillis())))
        : Optional.empty();
  }

  /** Does the pass that has begun or is due, if any. */
  Optional<CompletableFuture<?>> tick(StreamInfo stream, long nowMillis) {
    if (!stream.compacted()
        || (failure != null && ledMillis() < retryAtMillis)
        || standsStill(node.metadata().image(), stream, nowMillis)) {
      return Optional.empty();
    }
    Cleanup cleanup = Cleanup.of(stream.topicSettings());
    boolean begun = machine.applied().compaction().pass() != null;
    if (!begun && due(cleanup, partition.state().stableEnd(), nowMillis).isEmpty()) {
      return saveTimeIfDue(cleanup);
    }
    CompletableFuture<?> beginning =
        begun
            ? Futures.done()
            : firstTooYoung(cleanup, nowMillis)
                .thenComposeAsync(limit -> begin(due(cleanup, limit, nowMillis)), loop);
    return Optional.of(
        beginning
            .thenComposeAsync(_ -> pass(stream, cleanup), loop)
            .whenCompleteAsync((_, error) -> report(stream, error), loop));
  }

  private boolean standsStill(Image image, StreamInfo stream, long nowMillis) {
    return !Releases.allows(image, Release.V0_4)
        || node.streams().isMirror(image, stream.name())
        || CompactionPause.stands(image, nowMillis);
  }

  private OptionalLong due(Cleanup cleanup, long limit, long nowMillis) {
    return schedule.due(
        cleanup,
        machine.applied(),
        partition.log().spans(),
        partition.history().bytes(),
        limit,
        nowMillis);
  }

  private CompletableFuture<Long> firstTooYoung(Cleanup cleanup, long nowMillis) {
    Applied applied = machine.applied();
    PartitionState state = applied.state();
    if (cleanup.leastLagMillis() == 0) {
      return CompletableFuture.completedFuture(state.stableEnd());
    }
    long young = nowMillis - cleanup.leastLagMillis();
    long boundary = state.boundary(state.generation());
    long inHistory =
        boundary > state.movedOffset()
            ? partition.history().offsetNear(state.generation(), young)
            : boundary;
    if (inHistory < boundary) {
      return CompletableFuture.completedFuture(inHistory);
    }
    var reader = new LogReader(partition.log());
    return host.largeEvents
        .run(bulk, limit -> bulk.submit(() -> reader.offsetNear(applied, young, limit)))
        .thenApply(offset -> Math.min(offset, state.stableEnd()));
  }

  private CompletableFuture<?> begin(OptionalLong goal) {
    return goal.isEmpty()
        ? Futures.done()
        : sequencer.propose(
            new StateChange.Compact(
                Math.max(goal.getAsLong(), machine.applied().compaction().through())));
  }

  /** See {@link Proposals#compaction}. */
  CompletableFuture<?> force() {
    return node.metadata()
        .latest()
        .thenApply(
            image -> Cleanup.of(StreamInfo.require(image, partition.id().stream()).topicSettings()))
        .thenCompose(
            cleanup ->
                node.time()
                    .awaitReached()
                    .thenComposeAsync(now -> firstTooYoung(cleanup, now), loop))
        .thenComposeAsync(limit -> begin(OptionalLong.of(limit)), loop);
  }

  CompactionRoutes.Progress progress() {
    CompactionState state = machine.applied().compaction();
    CompactionState.Pass pass = state.pass();
    String waitsFor =
        CompactionPause.stands(node.metadata().image(), node.time().bestGuess())
            ? IN_BACKUP
            : partition.state().migrating() ? "The stream is being migrated." : failure;
    return pass == null
        ? new CompactionRoutes.Progress(
            partition.id().index(), state.through(), state.passes(), null, 0, null)
        : new CompactionRoutes.Progress(
            partition.id().index(),
            state.through(),
            state.passes(),
            pass.goal(),
            pass.reached(),
            waitsFor);
  }

  private CompletableFuture<Void> pass(StreamInfo stream, Cleanup cleanup) {
    CompactionState state = machine.applied().compaction();
    if (state.pass() == null) {
      return Futures.done();
    }
    long mapBytes =
        host.passMemory.mapBytes(
            state.pass().goal() - Math.max(state.mapFrom(), partition.state().startOffset()));
    if (!host.passMemory.take(mapBytes)) {
      return Futures.done();
    }
    // This node's metadata may be of any age.
    return node.metadata()
        .latest()
        .thenCompose(_ -> heldIn(stream, host.holds::refresh))
        .thenComposeAsync(
            held -> new Pass(stream, cleanup, held.people(), state.mapFrom()).run(mapBytes), loop)
        .whenComplete((_, _) -> host.passMemory.giveBack(mapBytes));
  }

  private CompletableFuture<LegalHolds.Held> heldIn(
      StreamInfo stream, Supplier<CompletableFuture<LegalHolds.Held>> ask) {
    return stream.mayHoldPersonalData()
        ? ask.get()
        : CompletableFuture.completedFuture(
            new LegalHolds.Held(Map.of(), node.env().clock().nanos()));
  }

  private void report(StreamInfo stream, @Nullable Throwable error) {
    long millis = ledMillis();
    retryAtMillis = millis + RETRY_MILLIS;
    failingSinceMillis = failure == null ? millis : failingSinceMillis;
    failure =
        error == null || standsStill(node.metadata().image(), stream, node.time().bestGuess())
            ? null
            : Refusal.of(error).getMessage();
    if (failure != null && millis - failingSinceMillis > OVERDUE_MILLIS) {
      node.alarms()
          .raise(
              Alarm.of("compaction-overdue", "The stream is not being compacted. " + failure)
                  .onStream(stream.name()));
    }
  }

  /** Goes on for as long as the stream's settings and the legal holds are the same. */
  private final class Pass {
    private final StreamInfo stream;
    private final Cleanup cleanup;
    private final Map<KeyId, List<String>> held;
    private final boolean keepsNameless;
    private final int generation = partition.state().oldestGeneration();
    private long mappedTo;

    Pass(StreamInfo stream, Cleanup cleanup, Map<KeyId, List<String>> held, long mapFrom) {
      this.stream = stream;
      this.cleanup = cleanup;
      this.held = held;
      mappedTo = mapFrom;
      keepsNameless =
          !held.isEmpty() && !HoldStamp.isOverridden(node.metadata().image(), stream.id());
    }

    CompletableFuture<Void> run(long mapBytes) {
      requireWanted();
      if (generation == 0 && keepsNameless) {
        throw Refusal.conflict(
            "A legal hold stands, and nobody can tell whose its events are. Give them owners with `shredlog migrate run`. If you know that none is a held person's, run `shredlog stream alter %s --override-holds`."
                .formatted(stream.name()));
      }
      var pins =
          new Pins(
              held.isEmpty() || generation == 0
                  ? null
                  : from ->
                      new HeldEvents(partition, held, from)
                          .withNamelessFrom(keepsNameless ? 0 : Long.MAX_VALUE));
      int pieceBytes = (int) Math.min(PIECE_BYTES, host.layout.segmentBytes() / 4);
      return bulk.submit(
              () -> new Sieve(node.env(), partition, new KeyMap(mapBytes), pins, pieceBytes))
          .thenCompose(sieve -> Repeat.on(bulk, () -> round(sieve)));
    }

    /** Gives whether another is needed. */
    private CompletableFuture<Boolean> round(Sieve sieve) {
      CompactionState state = machine.applied().compaction();
      CompactionState.Pass begun = state.pass();
      if (begun == null) {
        return Repeat.STOP;
      }
      long spentBelow = state.coveredBy(ledMillis() - cleanup.tombstoneMillis());
      return sieve
          .map(mappedTo, begun.goal())
          .thenCompose(
              through ->
                  sift(sieve, new Sieve.Round(begun.reached(), through, spentBelow), begun.goal()));
    }

    private CompletableFuture<Boolean> sift(Sieve sieve, Sieve.Round round, long goal) {
      mappedTo = round.through();
      return sieve
          .sift(round, piece -> propose(() -> sequencer.propose(piece)))
          .thenApplyAsync(
              _ ->
                  new StateChange.Compacted(
                      mappedTo,
                      ledMillis(),
                      partition.log().seekOffset(mappedTo),
                      Math.min(mappedTo, sieve.firstGuard()),
                      sieve.firstTombstone(),
                      round.spentBelow(),
                      sieve.firstSuperseder()),
              bulk)
          .thenCompose(ended -> propose(() -> sequencer.propose(ended)))
          .thenApply(_ -> mappedTo < goal);
    }

    private CompletableFuture<PartitionState> propose(
        Supplier<CompletableFuture<PartitionState>> proposal) {
      return heldIn(stream, host.holds::recent)
          .thenComposeAsync(
              now -> {
                host.holds.requireNoneBut(held, now);
                requireWanted();
                return proposal.get();
              },
              loop);
    }

    private void requireWanted() {
      sequencer.requireOnly(generation);
      Image image = node.metadata().image();
      if (!stream.equals(image.get(StreamInfo.TABLE, stream.name()))
          || Restoring.find(image) != null) {
        throw Refusal.unavailable("The stream has changed.");
      }
      if (standsStill(image, stream, node.time().bestGuess())) {
        throw Refusal.unavailable(IN_BACKUP);
      }
      if (!partition.serves() || partition.mayBeOutdated()) {
        throw Refusal.unavailable("The leader is out of touch with the cluster.");
      }
      DiskSpace space = host.layout.space();
      if (!space.takesAppends() || space.needsFullFollower(partition.replica().status())) {
        throw Refusal.unavailable("A disk has no room for a second copy of what stays. Add space.");
      }
    }
  }
}
