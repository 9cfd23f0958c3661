package io.shredlog.partitions.replica;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.holds.HeldEvents;
import io.shredlog.sealing.KeyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies retention during one term of leadership, on the replica's loop. Before a file goes, the
 * events in it of people under a legal hold are copied to the log's end, with their offsets.
 */
final class Trimmer {
  private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
  private static final long LOOK_FOR_RELEASES_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int REST_PER_WORK = 2;
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(10).toNanos();

  private final Metadata metadata;
  private final Env env;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;
  private final LegalHolds holds;
  private final Loop loop;

  /** New held events join a copy that is smaller than this, so that copies stay few. */
  private final long smallCopyBytes;

  private final Retention retention;

  /** Every kept event is one of these people's, if that is known. */
  private @Nullable Map<KeyId, List<String>> keptFor;

  /** Passes go one after another. */
  private CompletableFuture<?> lastPass = Futures.done();

  private long endedAtNanos;
  private long restNanos;

  Trimmer(
      Metadata metadata,
      Env env,
      LocalPartition partition,
      PartitionMachine machine,
      Sequencer sequencer,
      LegalHolds holds,
      long segmentBytes) {
    smallCopyBytes = Math.min(KeptEvents.SMALL_BYTES, segmentBytes / 8);
    this.metadata = metadata;
    this.env = env;
    retention = new Retention(new UndatedEvents(partition, env.threads().bulk()));
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
    this.holds = holds;
    loop = partition.replica().loop();
    endedAtNanos = env.clock().nanos();
  }

  /**
   * Starts a pass, if one is due.
   *
   * @param canKeep whether every replica can read a copy. Until then, any hold stops retention.
   */
  void tick(StreamInfo stream, boolean canKeep) {
    Applied applied = machine.applied();
    long began = env.clock().nanos();
    if (!lastPass.isDone()
        || began - endedAtNanos < restNanos
        || stream.migrating()
        || applied.state().migrating()) {
      return;
    }
    Optional<Control.Trim> due =
        retention.due(stream, applied, partition.log().spans(), partition.history(), env.clock());
    if (applied.state().policy() == null) {
      due.ifPresent(
          trim ->
              lastPass =
                  confirm(stream)
                      .thenComposeAsync(_ -> sequencer.propose(trim), loop)
                      .whenCompleteAsync((_, error) -> end(began, error), loop));
    } else if (due.isPresent()
        || (!applied.kept().isEmpty() && began - endedAtNanos >= LOOK_FOR_RELEASES_NANOS)) {
      lastPass =
          holds
              .recent()
              .thenComposeAsync(
                  held ->
                      canKeep || held.people().isEmpty()
                          ? new Pass(
                                  held.people(),
                                  applied.state(),
                                  due.isEmpty() ? Futures::done : () -> confirm(stream))
                              .run(due)
                              .thenAccept(_ -> {})
                          : Futures.done(),
                  loop)
              .whenCompleteAsync((_, error) -> end(began, error), loop);
    }
  }

  /** See {@link Proposals#dropBefore}. */
  CompletableFuture<Long> dropBefore(long offset) {
    CompletableFuture<Long> pass =
        lastPass
            .handle((_, _) -> offset)
            // A shared answer may predate a release, and would keep that person's events.
            .thenCompose(_ -> holds.refresh())
            .thenComposeAsync(held -> dropBefore(offset, held), loop)
            .thenApply(_ -> machine.applied().state().startOffset());
    lastPass = pass;
    return pass;
  }

  private CompletableFuture<?> dropBefore(long offset, LegalHolds.Held held) {
    Applied applied = machine.applied();
    PartitionState state = applied.state();
    var trim =
        Optional.of(Retention.upTo(offset, applied, partition.log().spans()))
            .filter(_ -> offset > state.expiredOffset());
    if (state.policy() == null) {
      return trim.isEmpty()
          ? Futures.done()
          : sequencer.propose(trim.get()).thenAccept(after -> requireSame(after, 0));
    }
    return new Pass(held.people(), state, Futures::done).run(trim);
  }

  /** Fails unless the retention is still the same: this node's metadata may be of any age. */
  private CompletableFuture<Void> confirm(StreamInfo believed) {
    return metadata
        .latest()
        .thenAccept(
            image -> {
              StreamInfo stream = StreamInfo.withId(image, believed.id());
              if (stream == null
                  || stream.migrating()
                  || stream.retentionMillis() != believed.retentionMillis()
                  || stream.retentionBytes() != believed.retentionBytes()) {
                throw Refusal.unavailable("The stream's retention has changed.");
              }
            });
  }

  private static void requireSame(PartitionState state, int generation) {
    if (state.migrating() || state.oldestGeneration() != generation) {
      throw Refusal.unavailable("A migration has begun.");
    }
  }

  private void end(long beganNanos, @Nullable Throwable error) {
    endedAtNanos = env.clock().nanos();
    restNanos = Math.min(LONGEST_REST_NANOS, REST_PER_WORK * (endedAtNanos - beganNanos));
    if (error != null && !(Futures.cause(error) instanceof Refusal)) {
      LOG.error("Retention can't read {}, and keeps its events.", partition.id(), error);
      restNanos = LONGEST_REST_NANOS;
    }
  }

  /** Each command leaves the partition right, so a pass may stop anywhere. */
  private final class Pass {
    private final Map<KeyId, List<String>> held;
    private final int generation;
    private final Supplier<CompletableFuture<Void>> stillDue;

    Pass(
        Map<KeyId, List<String>> held,
        PartitionState state,
        Supplier<CompletableFuture<Void>> stillDue) {
      this.stillDue = stillDue;
      this.held = held;
      generation = state.oldestGeneration();
    }

    CompletableFuture<?> run(Optional<Control.Trim> due) {
      if (due.isEmpty()) {
        return review(0);
      }
      Control.Trim trim = due.get();
      if (held.isEmpty()) {
        return review(0).thenCompose(_ -> propose(trim));
      }
      CompletableFuture<?> apart = trim.all() ? propose(Control.Trim.NEW_FILE) : Futures.done();
      return apart
          .thenComposeAsync(_ -> review(trim.all() ? Long.MAX_VALUE : trim.index()), loop)
          .thenComposeAsync(_ -> keepThrough(trim.offset()), loop)
          .thenCompose(_ -> propose(new Control.Trim(trim.offset(), trim.index(), false)));
    }

    /** Drops the kept events of people who were released, and moves the copies before an index. */
    private CompletableFuture<Void> review(long beforeIndex) {
      boolean same = held.equals(keptFor);
      List<KeptEvents> doubtful =
          machine.applied().kept().stream().filter(k -> !same || k.index() < beforeIndex).toList();
      keptFor = same ? held : null;
      return Repeat.forEach(
              env.threads().bulk(),
              doubtful,
              kept -> sift(kept.from(), kept.to(), kept.index() < beforeIndex))
          .thenRunAsync(() -> keptFor = held, loop);
    }

    private CompletableFuture<?> sift(long from, long to, boolean moves) {
      return new HeldEvents(partition, held, from)
          .readTo(to, env.threads().bulk())
          .thenCompose(
              read ->
                  moves || read.leftAny()
                      ? propose(new Control.Keep(generation, from, to, read.batches()))
                      : Futures.done());
    }

    private CompletableFuture<Void> keepThrough(long offset) {
      return Repeat.on(
          env.threads().bulk(),
          () -> {
            Applied applied = machine.applied();
            long expired = applied.state().expiredOffset();
            if (expired >= offset) {
              return Repeat.STOP;
            }
            List<KeptEvents> kept = applied.kept();
            boolean joins = !kept.isEmpty() && kept.getLast().bytes() < smallCopyBytes;
            long from = joins ? kept.getLast().from() : expired;
            return new HeldEvents(partition, held, from)
                .readTo(offset, env.threads().bulk())
                .thenCompose(
                    read ->
                        propose(
                            new Control.Keep(generation, from, read.endOffset(), read.batches())))
                .thenApply(_ -> true);
          });
    }

    /** Proposes a command, unless the holds have changed or a migration has begun. */
    private CompletableFuture<Void> propose(Control command) {
      return stillDue
          .get()
          .thenCompose(_ -> holds.recent())
          .thenComposeAsync(
              now -> {
                if (!holds.isGood(now) || !held.keySet().containsAll(now.people().keySet())) {
                  throw Refusal.unavailable("The legal holds may have changed.");
                }
                return sequencer.propose(command);
              },
              loop)
          .thenAccept(state -> requireSame(state, generation));
    }
  }
}
