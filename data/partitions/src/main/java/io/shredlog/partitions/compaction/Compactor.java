package io.shredlog.partitions.compaction;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.AnonymousTables;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.LogReader;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.replica.Sequencer;
import io.shredlog.partitions.replica.StateChange;
import io.shredlog.partitions.retention.Trimmer;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compacts a partition during one term of leadership, in the {@link Trimmer}'s queue. A {@link
 * Sieve} finds what stays, which goes to the log's end at its own offsets, and then the old files
 * go whole. Call it on the replica's loop.
 */
public final class Compactor {
  private static final int SAVES_PER_PERIOD = 32;
  private static final long OVERDUE_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * Events may stay uncovered long past a shorter time for files, with their age saved all along.
   */
  private static final long SHORTEST_FILE_MILLIS = Duration.ofHours(1).toMillis();

  private static final long RETRY_MILLIS = Duration.ofSeconds(3).toMillis();
  private static final long LOOK_AT_HOLDS_MILLIS = Duration.ofSeconds(5).toMillis();
  private static final String NO_MEMORY = "Other passes have all of the memory for keys.";

  private final Replicas host;
  private final NodeContext node;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;
  private final Loop loop;
  private final Workers bulk;
  private final CompactionSchedule schedule;
  private final DirtAge dirtAge;
  private final EarlyExpiries earlyExpiries;
  private final CompactionPass.Office office;

  private final long electedAtNanos;
  private final long ledBeforeMillis;

  private @Nullable String failure;
  private long failingSinceMillis;
  private long retryAtMillis;
  private long lookAtHoldsAtMillis;
  private PartitionState.@Nullable AttachedPolicy checkedPolicy;
  private boolean hasAnonymousKeys;

  /**
   * The first record for which another may have gone since the last pass ended. Tombstones from
   * there on begin their time again.
   */
  private long firstSuperseder;

  /** A forced pass takes no earlier pass's word for what supersedes what. */
  private boolean mapsAll;

  public Compactor(
      Replicas host, LocalPartition partition, PartitionMachine machine, Sequencer sequencer) {
    this.host = host;
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
    node = host.node;
    loop = partition.replica().loop();
    bulk = node.env().threads().bulk();
    schedule = new CompactionSchedule(host.layout.segmentBytes(), this::ledMillis);
    CompactionState inherited = machine.applied().compaction();

    dirtAge = new DirtAge(partition, inherited.dirt());
    earlyExpiries = new EarlyExpiries(partition, bulk);
    office =
        new CompactionPass.Office(
            host, partition, machine, sequencer, new CopyRoom(host, partition), this::ledMillis);
    firstSuperseder = inherited.pass() == null ? Long.MAX_VALUE : inherited.mapFrom();
    electedAtNanos = node.env().clock().nanos();
    ledBeforeMillis = inherited.ledMillis();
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
    long period =
        Math.min(
            state.firstTombstone() < Long.MAX_VALUE ? cleanup.tombstoneMillis() : Long.MAX_VALUE,
            dirtAge.isMisdated()
                ? Math.min(
                    cleanup.mostLagMillis(), Math.max(cleanup.fileMillis(), SHORTEST_FILE_MILLIS))
                : Long.MAX_VALUE);
    return ledMillis() - state.ledMillis() > period / SAVES_PER_PERIOD
        ? Optional.of(sequencer.propose(new StateChange.Led(ledMillis(), dirtAge.dirt())))
        : Optional.empty();
  }

  /** Does the pass that has begun or is due, if any. */
  public Optional<CompletableFuture<?>> tick(StreamInfo stream, long nowMillis) {
    if (stream.compacted()) {
      warnOfAnonymousKeys(stream);
    }
    if (!stream.compacted()
        || (failure != null && ledMillis() < retryAtMillis)
        || CompactionPass.standsStill(node, stream, nowMillis)) {
      return Optional.empty();
    }
    Cleanup cleanup = Cleanup.of(stream.topicSettings());
    boolean begun = machine.applied().compaction().pass() != null;
    if (!begun && due(stream, partition.state().stableEnd(), nowMillis).isEmpty()) {
      return lookAtHoldsIfDue(stream).or(() -> saveTimeIfDue(cleanup));
    }
    CompletableFuture<?> beginning =
        begun
            ? Futures.done()
            : firstTooYoung(cleanup, nowMillis)
                .thenComposeAsync(limit -> begin(due(stream, limit, nowMillis)), loop);
    return Optional.of(
        beginning
            .thenComposeAsync(_ -> pass(stream, cleanup, nowMillis), loop)
            .whenCompleteAsync((_, error) -> report(stream, error), loop));
  }

  /** Release 0.4.0 let a table have such a policy. */
  private void warnOfAnonymousKeys(StreamInfo stream) {
    PartitionState.AttachedPolicy attached = partition.state().policy();
    if (attached != null && !attached.equals(checkedPolicy)) {
      hasAnonymousKeys = AnonymousTables.keysExpire(Policy.parse(attached.text()));
      checkedPolicy = attached;
    }
    if (hasAnonymousKeys) {
      node.alarms()
          .raise(
              Alarm.of(
                      "table-anonymous",
                      "The table has sealed keys and takes anonymous events, so a deleted row can come back from a backup once its tombstone has expired. Run `shredlog stream compact`, and then migrate it to a policy with clear keys, or without `anonymous`.")
                  .onStream(stream.name()));
    }
  }

  /** Begins a pass once the holds are no longer those for which the last one kept records. */
  private Optional<CompletableFuture<?>> lookAtHoldsIfDue(StreamInfo stream) {
    CompactionState state = machine.applied().compaction();
    if (state.keptFor() == 0 || ledMillis() < lookAtHoldsAtMillis) {
      return Optional.empty();
    }
    lookAtHoldsAtMillis = ledMillis() + LOOK_AT_HOLDS_MILLIS;
    return Optional.of(
        CompactionPass.heldIn(node, stream, host.holds::recent)
            .thenComposeAsync(
                held ->
                    begin(
                        haveChanged(stream, held)
                            ? OptionalLong.of(state.through())
                            : OptionalLong.empty()),
                loop));
  }

  private boolean haveChanged(StreamInfo stream, LegalHolds.Held held) {
    int keptFor = machine.applied().compaction().keptFor();
    boolean nameless = CompactionPass.keepsNameless(node.metadata().image(), stream, held.people());
    return keptFor != 0 && keptFor != CompactionPass.hashOf(held.people(), nameless);
  }

  private OptionalLong due(StreamInfo stream, long limit, long nowMillis) {
    Cleanup cleanup = Cleanup.of(stream.topicSettings());
    OptionalLong goal =
        schedule.due(
            cleanup,
            stream.keptBytes() > 0,
            machine.applied(),
            partition.log().spans(),
            partition.history().bytes(),
            limit,
            dirtAge.millis(machine.applied(), ledMillis(), nowMillis));
    CompactionState state = machine.applied().compaction();
    return goal.isEmpty() && CompactionSchedule.haveComeOfAge(state.young(), cleanup, nowMillis)
        ? OptionalLong.of(state.through())
        : goal;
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
    var reader = new LogReader(partition.log(), partition::hasher);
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

  /** See {@code Proposals#compaction}. */
  public CompletableFuture<?> force() {
    return node.metadata()
        .latest()
        .thenApply(
            image -> Cleanup.of(StreamInfo.require(image, partition.id().stream()).topicSettings()))
        .thenCompose(
            cleanup ->
                node.time()
                    .awaitReached()
                    .thenComposeAsync(now -> firstTooYoung(cleanup, now), loop))
        .thenComposeAsync(
            limit -> {
              mapsAll = true;
              return begin(OptionalLong.of(limit));
            },
            loop);
  }

  /** See {@link AnonymousTables#AWAITED}. */
  public CompletableFuture<AnonymousKey[]> awaited(List<AnonymousKey> due) {
    return earlyExpiries
        .lastOffsets(due)
        .thenComposeAsync(
            lastOffsets -> {
              var awaited = new LinkedHashMap<>(lastOffsets);
              long settled = machine.applied().compaction().settledBelow();
              awaited.values().removeIf(offset -> offset < settled);
              return (awaited.isEmpty() ? Futures.done() : cover(Collections.min(awaited.values())))
                  .thenApply(_ -> awaited.keySet().toArray(AnonymousKey[]::new));
            },
            loop);
  }

  /** Begins a pass, if none is under way and one could now cover an offset. */
  private CompletableFuture<?> cover(long offset) {
    StreamInfo stream = StreamInfo.require(node.metadata().image(), partition.id().stream());
    CompactionState state = machine.applied().compaction();
    if (partition.state().migrating() || state.pass() != null || offset < state.through()) {
      return Futures.done();
    }
    return firstTooYoung(Cleanup.of(stream.topicSettings()), node.time().bestGuess())
        .thenComposeAsync(
            limit -> begin(limit > offset ? OptionalLong.of(limit) : OptionalLong.empty()), loop);
  }

  public CompactionRoutes.Progress progress() {
    CompactionState state = machine.applied().compaction();
    CompactionState.Pass pass = state.pass();
    String waitsFor =
        CompactionPause.stands(node.metadata().image(), node.time().bestGuess())
            ? CompactionPass.IN_BACKUP
            : partition.state().migrating()
                ? "The stream is being migrated."
                : office.room().isUsedUp() ? CopyRoom.USED_UP : failure;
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

  private CompletableFuture<Void> pass(StreamInfo stream, Cleanup cleanup, long nowMillis) {
    CompactionState state = machine.applied().compaction();
    if (state.pass() == null) {
      return Futures.done();
    }
    requireFitPolicy(stream);
    long mapFrom = mapFrom(state, cleanup);
    long mapBytes =
        host.passMemory.mapBytes(
            state.pass().goal() - Math.max(mapFrom, partition.state().startOffset()));
    if (!host.passMemory.take(mapBytes)) {
      throw Refusal.unavailable(NO_MEMORY);
    }
    long youngFrom =
        cleanup.leastLagMillis() == 0 ? Long.MAX_VALUE : nowMillis - cleanup.leastLagMillis();
    // This node's metadata may be of any age.
    return node.metadata()
        .latest()
        .thenCompose(_ -> office.room().requireForLastCopy())
        .thenCompose(_ -> CompactionPass.heldIn(node, stream, host.holds::refresh))
        .thenComposeAsync(
            held -> {
              if (partition.state().expiredOffset() > 0 && haveChanged(stream, held)) {
                // Retention may just have dropped a value that was released.
                firstSuperseder = Math.min(firstSuperseder, state.mapFrom());
              }
              var terms = new Sieve.Terms(mapFrom, state.through(), youngFrom, firstSuperseder);
              return attempt(
                  new CompactionPass(office, stream, held.people(), terms), mapFrom, mapBytes);
            },
            loop)
        .whenComplete((_, _) -> host.passMemory.giveBack(mapBytes))
        .whenComplete((_, _) -> office.room().giveBack());
  }

  /** A node of release 0.3.0 may have stored the setting, with none of its checks. */
  private static void requireFitPolicy(StreamInfo stream) {
    if (stream.policy() != null) {
      Policy.parse(stream.policy()).requireFitForPasses();
    }
  }

  /** A pass drops only the tombstones that it has mapped. */
  private long mapFrom(CompactionState state, Cleanup cleanup) {
    boolean spent = state.hasTombstoneCoveredBy(ledMillis() - cleanup.tombstoneMillis());
    return mapsAll ? 0 : Math.min(state.mapFrom(), spent ? state.firstTombstone() : Long.MAX_VALUE);
  }

  private CompletableFuture<Void> attempt(CompactionPass pass, long mapFrom, long mapBytes) {
    return pass.run(mapBytes)
        .whenCompleteAsync(
            (_, error) -> {
              firstSuperseder = error == null ? Long.MAX_VALUE : pass.firstSuperseder();
              if (mapFrom == 0 && pass.hasEndedRound()) {
                mapsAll = false;
              }
            },
            loop);
  }

  private void report(StreamInfo stream, @Nullable Throwable error) {
    long millis = ledMillis();

    boolean lackedRoom = CopyRoom.USED_UP.equals(failure);
    failingSinceMillis = failure == null ? millis : failingSinceMillis;
    failure =
        error == null || CompactionPass.standsStill(node, stream, node.time().bestGuess())
            ? null
            : Refusal.of(error).getMessage();
    if (!lackedRoom && CopyRoom.USED_UP.equals(failure)) {
      office.room().handOverIfFull();
    }
    retryAtMillis = millis + (NO_MEMORY.equals(failure) ? 0 : RETRY_MILLIS);
    if (failure != null && millis - failingSinceMillis > OVERDUE_MILLIS) {
      node.alarms()
          .raise(
              Alarm.of("compaction-overdue", "The stream is not being compacted. " + failure)
                  .onStream(stream.name()));
    }
  }
}
