package io.shredlog.partitions.retention;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.SourceStarts;
import io.shredlog.partitions.compaction.Compactor;
import io.shredlog.partitions.compaction.Pins;
import io.shredlog.partitions.holds.HeldEvents;
import io.shredlog.partitions.replica.Applied;
import io.shredlog.partitions.replica.KeptEvents;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.replica.Sequencer;
import io.shredlog.partitions.replica.StateChange;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies retention during one term of leadership, on the replica's loop. Before a file goes, the
 * events in it of people under a legal hold are copied to the log's end, with their offsets.
 */
public final class Trimmer {
  private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
  private static final long LOOK_FOR_RELEASES_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int REST_PER_WORK = 2;
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long OVERDUE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long NEVER = Long.MAX_VALUE;

  /** Whose events stay: these people's, and from an offset on those that may be anyone's. */
  private record Keeping(
      Map<KeyId, List<String>> people,
      long namelessFrom,
      @Nullable KeyId quarantineKey,
      long assignments) {}

  private final NodeContext node;
  private final Env env;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Sequencer sequencer;
  private final LegalHolds holds;
  private final Loop loop;

  /** New held events join a copy that is smaller than this, so that copies stay few. */
  private final long smallCopyBytes;

  /** Its passes take their turns with those of retention. */
  public final Compactor compactor;

  private final Retention retention;
  private final DeletedTypes deletedTypes;
  private final SavedExpiry savedExpiry;

  /** What every kept event is kept for, if that is known. */
  private @Nullable Keeping keptFor;

  /** In a table, the expired events that stay because they supersede held ones. */
  private volatile Set<Long> lastRecords = Set.of();

  /** How many policies the log had when a hold last put off the repeating of a trim. */
  private volatile int putOffUnder = -1;

  private volatile boolean keepsNameless;
  private @Nullable Long failingSinceNanos;

  /** Passes go one after another. */
  private CompletableFuture<?> lastPass = Futures.done();

  private boolean compactedLast;
  private long reviewedAtNanos;
  private long endedAtNanos;
  private long restNanos;

  public Trimmer(
      Replicas host, LocalPartition partition, PartitionMachine machine, Sequencer sequencer) {
    smallCopyBytes = Math.min(KeptEvents.SMALL_BYTES, host.layout.segmentBytes() / 8);
    node = host.node;
    compactor = new Compactor(host, partition, machine, sequencer);
    env = node.env();
    retention = new Retention(new UndatedEvents(partition, env.threads().bulk()));
    deletedTypes = new DeletedTypes(node, partition, machine, sequencer);
    savedExpiry = new SavedExpiry(host, partition, machine);
    this.partition = partition;
    this.machine = machine;
    this.sequencer = sequencer;
    holds = host.holds;
    loop = partition.replica().loop();
    endedAtNanos = env.clock().nanos();
    reviewedAtNanos = endedAtNanos;
  }

  /** Starts a pass, if one is due. */
  public void tick(StreamInfo stream) {
    Applied applied = machine.applied();
    long began = env.clock().nanos();
    savedExpiry.raise();
    if (lastPass.isDone() && deletedTypes.lacksConsumers()) {
      lastPass = deletedTypes.note(0, 0, Set.of());
    }
    if (!lastPass.isDone()
        || began - endedAtNanos < restNanos
        || stream.migrating()
        || Restoring.find(node.metadata().image()) != null
        || applied.state().migrating()) {
      return;
    }
    OptionalLong agreed = node.time().reached();
    if (agreed.isEmpty()) {
      return;
    }
    Optional<StateChange.Trim> due =
        retention
            .due(
                stream,
                applied,
                new Retention.Reach(
                    partition.settledIndex(),
                    Math.min(
                        partition.state().stableEnd(),
                        SourceStarts.of(
                            node.metadata().image(), stream.id(), partition.id().index())),
                    SavedOffset.RESTORED.of(
                        node.metadata().image(), stream.id(), partition.id().index())),
                partition.log().spans(),
                partition.history(),
                agreed.getAsLong(),
                began)
            .or(() -> putOff(applied));
    PartitionState state = applied.state();
    boolean expires = due.filter(trim -> trim.offset() > state.expiredOffset()).isPresent();
    boolean reviews =
        !applied.held().isEmpty() && began - reviewedAtNanos >= LOOK_FOR_RELEASES_NANOS;
    // They take turns, so that neither keeps the other waiting for good.
    Optional<CompletableFuture<?>> compaction =
        compactedLast && (due.isPresent() || reviews)
            ? Optional.empty()
            : compactor.tick(stream, agreed.getAsLong());
    compactedLast = compaction.isPresent();
    if (compaction.isPresent()) {
      lastPass = compaction.get().whenCompleteAsync((_, error) -> rest(began, error), loop);
    } else if (state.policy() == null && !(expires && stream.mayHoldPersonalData())) {
      due.ifPresent(
          trim ->
              lastPass =
                  confirm(stream, false)
                      .thenComposeAsync(_ -> sequencer.propose(trim), loop)
                      .whenCompleteAsync((_, error) -> end(stream, began, error), loop));
    } else if (due.isPresent() || reviews) {
      lastPass =
          holds
              .recent()
              .thenComposeAsync(held -> pass(stream, state, held, due), loop)
              .whenCompleteAsync((_, error) -> end(stream, began, error), loop);
    }
  }

  /** A trim whose repeat was put off is due like any other. */
  private Optional<StateChange.Trim> putOff(Applied applied) {
    long offset = partition.orders().trimOf(applied.state());
    return offset > applied.state().expiredOffset()
        ? Optional.of(
            Retention.upTo(offset, applied, partition.settledIndex(), partition.log().spans()))
        : Optional.empty();
  }

  private CompletableFuture<Void> pass(
      StreamInfo stream,
      PartitionState state,
      LegalHolds.Held held,
      Optional<StateChange.Trim> due) {
    boolean anyHeld = !held.people().isEmpty();
    boolean overridden = anyHeld && HoldStamp.isOverridden(node.metadata().image(), stream.id());
    boolean keepsUnknown = anyHeld && !overridden;
    var pass =
        new Pass(
            keeping(held, keepsUnknown ? 0 : NEVER),
            state,
            due.isEmpty() && !overridden ? Futures::done : () -> confirm(stream, overridden));
    if (state.policy() != null) {
      return pass.run(due).thenRun(() -> warnIf(keepsNameless, stream));
    }
    warnIf(keepsUnknown, stream);
    return keepsUnknown ? Futures.done() : pass.propose(due.orElseThrow());
  }

  /**
   * An event is no longer just anyone's once it is assigned, or its quarantine key is destroyed.
   */
  private Keeping keeping(LegalHolds.Held held, long namelessFrom) {
    PartitionState.AttachedPolicy policy = partition.state().policy();
    KeyId key =
        policy == null || namelessFrom == NEVER ? null : partition.rules(policy).quarantineKey();
    return new Keeping(held.people(), namelessFrom, key, partition.assignmentChanges());
  }

  private void warnIf(boolean keepsUnknown, StreamInfo stream) {
    if (keepsUnknown) {
      String message =
          "Retention keeps expired events, since nobody can tell whose they are and a legal hold stands. Give them owners with `shredlog migrate run` or `shredlog quarantine assign`. If you know that none is a held person's, run `shredlog stream alter %s --override-holds`."
              .formatted(stream.name());
      node.alarms().raise(Alarm.of("retention-held", message).onStream(stream.name()));
    }
  }

  /** Starts to repeat what a recovery or a restore took back, unless a pass is under way. */
  public void repeat(StreamInfo stream) {
    if (lastPass.isDone()) {
      long offset = partition.orders().trimOf(partition.state());
      node.alarms()
          .watch(
              "trim " + partition.id() + " again",
              afterLastPass(
                  held ->
                      checkedTo(stream, held)
                          .thenComposeAsync(checked -> repeat(offset, checked, held), loop)));
    }
  }

  /** Below what offset no event can be that of someone who is held now. */
  private CompletableFuture<Long> checkedTo(StreamInfo believed, LegalHolds.Held held) {
    if (held.people().isEmpty()) {
      return CompletableFuture.completedFuture(NEVER);
    }
    return node.metadata()
        .latest()
        .thenApply(
            image -> {
              StreamInfo stream = StreamInfo.withId(image, believed.id());
              return (stream != null && !stream.mayHoldPersonalData())
                      || HoldStamp.isOverridden(image, believed.id())
                  ? NEVER
                  : SavedOffset.TRIMMED.checkedOf(image, believed.id(), partition.id().index());
            });
  }

  /** Only the stream's present policy can pick out held people's events. */
  private CompletableFuture<?> repeat(long offset, long checkedTo, LegalHolds.Held held) {
    PartitionState state = partition.state();
    if (checkedTo >= offset
        || (state.policy() != null && !partition.orders().policyIsLackedBy(state))) {
      return dropBefore(offset, Math.min(offset, checkedTo), held);
    }
    CompletableFuture<?> checked =
        checkedTo > state.expiredOffset() ? dropBefore(checkedTo, checkedTo, held) : Futures.done();
    return checked.thenRun(() -> putOffUnder = state.policies().size());
  }

  /** Whether a hold keeps what this log has yet to trim, so that nothing is to wait for that. */
  public boolean hasPutOffRepeat(PartitionState state) {
    return putOffUnder == state.policies().size();
  }

  /**
   * See {@code Proposals#dropBefore}.
   *
   * @param checked whoever asks has had the events checked, or has overridden the holds
   */
  public CompletableFuture<Long> dropBefore(long offset, boolean checked) {
    return afterLastPass(held -> dropBefore(offset, checked ? offset : 0, held))
        .thenApply(_ -> machine.applied().state().startOffset());
  }

  private CompletableFuture<?> afterLastPass(Function<LegalHolds.Held, CompletableFuture<?>> pass) {
    lastPass =
        lastPass
            .handle((_, _) -> true)
            // A shared answer may predate a release, and would keep that person's events.
            .thenCompose(_ -> holds.refresh())
            .thenComposeAsync(pass::apply, loop);
    return lastPass;
  }

  private CompletableFuture<?> dropBefore(long offset, long checkedTo, LegalHolds.Held held) {
    Applied applied = machine.applied();
    PartitionState state = applied.state();
    var trim =
        Optional.of(
                Retention.upTo(offset, applied, partition.settledIndex(), partition.log().spans()))
            .filter(_ -> offset > state.expiredOffset());
    var pass =
        new Pass(keeping(held, held.people().isEmpty() ? NEVER : checkedTo), state, Futures::done);
    if (state.policy() == null) {
      return trim.isEmpty() || checkedTo < offset ? Futures.done() : pass.propose(trim.get());
    }
    return pass.run(trim);
  }

  /** Fails unless the retention is still the same: this node's metadata may be of any age. */
  private CompletableFuture<Void> confirm(StreamInfo believed, boolean overridden) {
    return node.metadata()
        .latest()
        .thenAccept(
            image -> {
              StreamInfo stream = StreamInfo.withId(image, believed.id());
              // A restored stream may have yet to get the policy by which holds are kept.
              if (stream == null
                  || Restoring.find(image) != null
                  || stream.migrating()
                  || stream.contents() != believed.contents()
                  || (overridden && !HoldStamp.isOverridden(image, stream.id()))
                  || stream.compacted() != believed.compacted()
                  || stream.keptMillis() != believed.keptMillis()
                  || stream.keptBytes() != believed.keptBytes()) {
                throw Refusal.unavailable("The stream's retention has changed.");
              }
            });
  }

  private static void requireSame(PartitionState state, int generation) {
    if (state.migrating() || state.oldestGeneration() != generation) {
      throw Refusal.unavailable("A migration has begun.");
    }
  }

  private void rest(long beganNanos, @Nullable Throwable error) {
    endedAtNanos = env.clock().nanos();
    restNanos = Math.min(LONGEST_REST_NANOS, REST_PER_WORK * (endedAtNanos - beganNanos));
    if (error != null && !(Futures.cause(error) instanceof Refusal)) {
      LOG.error("A pass can't read {}, and keeps its events.", partition.id(), error);
      restNanos = LONGEST_REST_NANOS;
    }
  }

  private void end(StreamInfo stream, long beganNanos, @Nullable Throwable error) {
    rest(beganNanos, error);
    reviewedAtNanos = endedAtNanos;
    if (error == null) {
      failingSinceNanos = null;
      savedExpiry.raise();
    } else if (failingSinceNanos == null) {
      failingSinceNanos = beganNanos;
    } else if (endedAtNanos - failingSinceNanos > OVERDUE_NANOS) {
      String message = "Expired events are not being deleted. " + Refusal.of(error).getMessage();
      node.alarms().raise(Alarm.of("retention-overdue", message).onStream(stream.name()));
    }
  }

  /** Each command leaves the partition right, so a pass may stop anywhere. */
  private final class Pass {
    private final Keeping keeping;
    private final Map<KeyId, List<String>> held;
    private final int generation;
    private final Supplier<CompletableFuture<Void>> stillDue;

    Pass(Keeping keeping, PartitionState state, Supplier<CompletableFuture<Void>> stillDue) {
      this.stillDue = stillDue;
      this.keeping = keeping;
      held = keeping.people;
      generation = state.oldestGeneration();
    }

    CompletableFuture<?> run(Optional<StateChange.Trim> due) {
      Supplier<CompletableFuture<Void>> work = () -> due.isEmpty() ? review(0) : trimTo(due.get());
      if (held.isEmpty() || !partition.isCompacted()) {
        keepAlso(Set.of());
      } else if (due.isPresent() || !keeping.equals(keptFor)) {
        long to =
            Math.max(
                partition.state().expiredOffset(), due.map(StateChange.Trim::offset).orElse(0L));
        return new Pins(this::heldFrom)
            .lastRecords(env, partition, to)
            .thenAcceptAsync(this::keepAlso, loop)
            .thenComposeAsync(_ -> work.get(), loop);
      }
      return work.get();
    }

    private void keepAlso(Set<Long> offsets) {
      keptFor = offsets.containsAll(lastRecords) ? keptFor : null;
      lastRecords = offsets;
    }

    private HeldEvents heldFrom(long offset) {
      return new HeldEvents(partition, held, offset).withNamelessFrom(keeping.namelessFrom);
    }

    private CompletableFuture<Void> trimTo(StateChange.Trim trim) {
      if (held.isEmpty()) {
        return review(0)
            .thenCompose(
                _ -> deletedTypes.note(partition.state().expiredOffset(), trim.offset(), Set.of()))
            .thenCompose(_ -> propose(trim));
      }
      CompletableFuture<?> apart = trim.all() ? propose(StateChange.Trim.NEW_FILE) : Futures.done();
      return apart
          .thenComposeAsync(_ -> review(trim.all() ? Long.MAX_VALUE : trim.index()), loop)
          .thenComposeAsync(_ -> keepThrough(trim.offset()), loop)
          .thenCompose(_ -> propose(new StateChange.Trim(trim.offset(), trim.index(), false)));
    }

    /** Drops the kept events of people who were released, and moves the copies before an index. */
    private CompletableFuture<Void> review(long beforeIndex) {
      boolean same = keeping.equals(keptFor);
      keepsNameless &= same;
      List<KeptEvents> doubtful =
          machine.applied().held().stream().filter(k -> !same || k.index() < beforeIndex).toList();
      keptFor = same ? keeping : null;
      return Repeat.forEach(
              env.threads().bulk(),
              doubtful,
              kept -> sift(kept.from(), kept.to(), kept.index() < beforeIndex))
          .thenRunAsync(() -> keptFor = keeping, loop);
    }

    private CompletableFuture<?> sift(long from, long to, boolean moves) {
      return read(from, to)
          .thenCompose(read -> moves || read.leftAny() ? keep(from, to, read) : Futures.done());
    }

    private CompletableFuture<Void> keep(long from, long to, HeldEvents read) {
      return deletedTypes
          .note(from, to, read.offsets())
          .thenCompose(_ -> propose(new StateChange.Keep(generation, from, to, read.batches())));
    }

    private CompletableFuture<HeldEvents> read(long from, long to) {
      return heldFrom(from)
          .withAlso(lastRecords)
          .readTo(to, env.threads().bulk())
          .thenApply(
              read -> {
                if (read.pickedNameless()) {
                  keepsNameless = true;
                }
                return read;
              });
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
            List<KeptEvents> kept = applied.held();
            boolean joins = !kept.isEmpty() && kept.getLast().bytes() < smallCopyBytes;
            long from = joins ? kept.getLast().from() : expired;
            return read(from, offset)
                .thenCompose(read -> keep(from, read.endOffset(), read))
                .thenApply(_ -> true);
          });
    }

    /** Proposes a command, unless the holds have changed or a migration has begun. */
    private CompletableFuture<Void> propose(StateChange command) {
      return stillDue
          .get()
          .thenCompose(_ -> holds.recent())
          .thenComposeAsync(
              now -> {
                holds.requireNoneBut(held, now);
                return sequencer.propose(command);
              },
              loop)
          .thenAccept(state -> requireSame(state, generation));
    }
  }
}
