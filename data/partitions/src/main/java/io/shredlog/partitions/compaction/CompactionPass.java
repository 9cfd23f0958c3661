package io.shredlog.partitions.compaction;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.holds.HeldEvents;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.replica.Sequencer;
import io.shredlog.partitions.replica.StateChange;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One attempt at the pass that has begun. It goes on for as long as the stream's settings and the
 * legal holds are the same.
 */
final class CompactionPass {
  static final String IN_BACKUP = "A backup is copying events.";

  private static final int PIECE_BYTES = 512 << 10;

  /** What the passes of one term of leadership share. */
  record Office(
      Replicas host,
      LocalPartition partition,
      PartitionMachine machine,
      Sequencer sequencer,
      CopyRoom room,
      LongSupplier ledMillis) {}

  private final Office office;
  private final Replicas host;
  private final NodeContext node;
  private final LocalPartition partition;
  private final Workers bulk;
  private final StreamInfo stream;
  private final Map<KeyId, List<String>> held;
  private final Sieve.Terms terms;
  private final boolean keepsNameless;
  private final int generation;
  private long mappedTo;
  private volatile long firstSuperseder;
  private volatile boolean endedRound;

  CompactionPass(
      Office office, StreamInfo stream, Map<KeyId, List<String>> held, Sieve.Terms terms) {
    this.office = office;
    this.stream = stream;
    this.held = held;
    this.terms = terms;
    host = office.host;
    node = host.node;
    partition = office.partition;
    bulk = node.env().threads().bulk();
    generation = partition.state().oldestGeneration();
    mappedTo = terms.mapFrom();
    firstSuperseder = terms.firstSuperseder();
    keepsNameless = keepsNameless(node.metadata().image(), stream, held);
  }

  static boolean keepsNameless(Image image, StreamInfo stream, Map<KeyId, List<String>> held) {
    return !held.isEmpty() && !HoldStamp.isOverridden(image, stream.id());
  }

  /** See {@link CompactionState#keptFor}. It is positive. */
  static int hashOf(Map<KeyId, List<String>> held, boolean keepsNameless) {
    return Math.max(
        1, (held.keySet().hashCode() + Boolean.hashCode(keepsNameless)) & Integer.MAX_VALUE);
  }

  static boolean standsStill(NodeContext node, StreamInfo stream, long nowMillis) {
    Image image = node.metadata().image();
    return node.streams().isMirror(image, stream.name())
        || CompactionPause.stands(image, nowMillis);
  }

  static CompletableFuture<LegalHolds.Held> heldIn(
      NodeContext node, StreamInfo stream, Supplier<CompletableFuture<LegalHolds.Held>> ask) {
    return stream.mayHoldPersonalData()
        ? ask.get()
        : CompletableFuture.completedFuture(
            new LegalHolds.Held(Map.of(), node.env().clock().nanos()));
  }

  /** Call it on the replica's loop. */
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
            () -> new Sieve(node.env(), partition, new KeyMap(mapBytes), pins, pieceBytes, terms))
        .thenCompose(
            sieve ->
                Repeat.on(bulk, () -> round(sieve))
                    .whenComplete((_, _) -> firstSuperseder = sieve.firstSuperseder()));
  }

  /** Once it has stopped, see {@link Sieve#firstSuperseder}. */
  long firstSuperseder() {
    return firstSuperseder;
  }

  boolean hasEndedRound() {
    return endedRound;
  }

  /** Gives whether another is needed. */
  private CompletableFuture<Boolean> round(Sieve sieve) {
    CompactionState state = office.machine.applied().compaction();
    CompactionState.Pass begun = state.pass();
    if (begun == null) {
      return Repeat.STOP;
    }
    long spentBelow =
        state.coveredBy(
            office.ledMillis.getAsLong() - Cleanup.of(stream.topicSettings()).tombstoneMillis());
    return sieve
        .map(mappedTo, begun.goal())
        .thenCompose(through -> sift(sieve, new Sieve.Round(begun.reached(), through, spentBelow)))
        .thenApply(
            _ -> {
              endedRound = true;
              return mappedTo < begun.goal() && !sieve.metYoung();
            });
  }

  private CompletableFuture<PartitionState> sift(Sieve sieve, Sieve.Round round) {
    mappedTo = round.through();
    return office
        .room
        .take(() -> bulk.compose(() -> weigh(sieve, round)))
        .thenComposeAsync(
            _ -> partition.compactedBatches.note(office.machine.producers().all(), round.through()),
            partition.replica().loop())
        .thenComposeAsync(_ -> sieve.sift(round, this::write), bulk)
        .thenApplyAsync(_ -> endOf(sieve, round), bulk)
        .thenCompose(ended -> ifWanted(() -> office.sequencer.propose(ended)));
  }

  /** Sifts, and only counts the bytes that would be written. */
  private CompletableFuture<Long> weigh(Sieve sieve, Sieve.Round round) {
    var bytes = new AtomicLong();
    return sieve
        .sift(
            round,
            piece -> ifWanted(Futures::done).thenRun(() -> bytes.addAndGet(piece.batch().length)))
        .thenApply(_ -> bytes.get());
  }

  private CompletableFuture<PartitionState> write(Sieve.Piece piece) {
    return office
        .room
        .spend(piece.batch().length)
        .thenCompose(_ -> ifWanted(() -> office.sequencer.propose(piece)));
  }

  private StateChange.Compacted endOf(Sieve sieve, Sieve.Round round) {
    int holds = sieve.keptForHold() ? hashOf(held, keepsNameless) : 0;
    return new StateChange.Compacted(
        mappedTo,
        office.ledMillis.getAsLong(),
        partition.log().seekOffset(mappedTo),
        Math.min(mappedTo, sieve.firstGuard()),
        sieve.firstTombstone(),
        round.spentBelow(),
        sieve.firstSuperseder(),
        sieve.keptAsWritten() ? CompactionState.KEPT_FOR_NOTHING : holds,
        sieve.young(),
        sieve.metYoung());
  }

  /** Takes a step on the loop, unless a change that forbids it has been acknowledged. */
  private <T> CompletableFuture<T> ifWanted(Supplier<CompletableFuture<T>> step) {
    return node.metadata()
        .latest()
        .thenCompose(_ -> heldIn(node, stream, host.holds::recent))
        .thenComposeAsync(
            now -> {
              host.holds.requireNoneBut(held, now);
              requireWanted();
              return step.get();
            },
            partition.replica().loop());
  }

  private void requireWanted() {
    office.sequencer.requireOnly(generation);
    Image image = node.metadata().image();
    if (!stream.equals(image.get(StreamInfo.TABLE, stream.name()))
        || Restoring.find(image) != null) {
      throw Refusal.unavailable("The stream has changed.");
    }
    if (!keepsNameless && keepsNameless(image, stream, held)) {
      throw Refusal.unavailable("A further legal hold has ended the override.");
    }
    if (standsStill(node, stream, node.time().bestGuess())) {
      throw Refusal.unavailable(IN_BACKUP);
    }
    if (!partition.serves() || partition.mayBeOutdated()) {
      throw Refusal.unavailable("The leader is out of touch with the cluster.");
    }
    if (office.room.isUsedUp()) {
      throw Refusal.unavailable(CopyRoom.USED_UP);
    }
  }
}
