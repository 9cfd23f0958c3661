package io.shredlog.migration.scrub;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Threads;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.History;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.ScrubFloor;
import io.shredlog.migration.model.ScrubReach;
import io.shredlog.migration.retire.LocalCopy;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.ScrubStamp;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One pass over this disk's plaintext of a stream. It removes the values of everyone erased up to a
 * ledger position, and then says so in the disk's row of the copies.
 */
final class ScrubPass {
  /** A file whose stamp is short of the position. */
  record Dirty(
      Partition partition, PartitionState.AttachedPolicy policy, Partition.Segment segment) {}

  private final LocalCopy copy;
  private final Keys keys;
  private final ScrubStamp stamp;
  private final long position;
  private final int policyVersion;
  private final BooleanSupplier yielding;
  private final RewriteTurns turns;
  private final AuditedSeals seals;
  private final Queue<Dirty> unstamped = new ConcurrentLinkedQueue<>();
  private final AtomicLong filesDone = new AtomicLong();
  private volatile boolean clean = true;

  ScrubPass(
      LocalCopy copy,
      Keys keys,
      RewriteTurns turns,
      AuditedSeals seals,
      ScrubStamp stamp,
      int policyVersion,
      BooleanSupplier yielding) {
    this.copy = copy;
    this.keys = keys;
    this.turns = turns;
    this.seals = seals;
    this.stamp = stamp;
    this.position = stamp.position();
    this.policyVersion = policyVersion;
    this.yielding = yielding;
  }

  /** Gives false if findings keep the disk from being clean. See {@link Enrolment}. */
  CompletableFuture<Boolean> run(boolean enrolling) {
    Threads threads = copy.node().env().threads();
    return threads
        .bulk()
        .submit(() -> copy.replicas().stream().flatMap(this::dirtyFiles).toList())
        .thenCompose(
            files ->
                (files.isEmpty() ? Futures.done() : announce())
                    .thenCompose(
                        _ ->
                            Repeat.forEach(
                                threads.bulk(),
                                threads.cores(),
                                files,
                                file -> scrub(file, enrolling))))
        .thenRunAsync(this::stamp, threads.bulk())
        .thenComposeAsync(_ -> clean ? report() : Futures.done(), threads.bulk())
        .thenApply(_ -> clean);
  }

  long filesDone() {
    return filesDone.get();
  }

  private CompletableFuture<Void> announce() {
    String id = copy.stream().id();
    Metadata metadata = copy.node().metadata();
    if (ScrubReach.of(metadata.image(), id) >= position) {
      return Futures.done();
    }
    return metadata.update(
        tx -> {
          if (OrderedPolicy.versionOf(tx, copy.stream()) != policyVersion) {
            throw behind();
          }
          if (ScrubReach.of(tx, id) < position) {
            new ScrubReach(position).saveIn(tx, id);
          }
        });
  }

  /** A replica that is behind does not keep the others from being scrubbed. */
  private Stream<Dirty> dirtyFiles(History replica) {
    Partition partition = replica.partition();
    PartitionState state = partition.state();
    PartitionState.AttachedPolicy policy = state.policy();
    List<Partition.Segment> files = LocalCopy.plaintextOf(partition);
    if (files == null
        || state.generation() == 0
        || policy == null
        || policy.version() < policyVersion) {
      return Stream.empty();
    }
    return files.stream()
        .filter(segment -> !segment.stamp().covers(stamp))
        .map(segment -> new Dirty(partition, policy, segment));
  }

  /** A replica may know the boundary from a snapshot while its plaintext is still on the way. */
  private static boolean hasAllPlaintext(History replica) {
    PartitionState state = replica.partition().state();
    List<Partition.Segment> segments = LocalCopy.plaintextOf(replica.partition());
    if (segments == null || state.generation() == 0) {
      return false;
    }
    return (segments.isEmpty() ? state.storedFrom(0) : segments.getLast().endOffset())
        >= state.boundary(1);
  }

  private CompletableFuture<Void> scrub(Dirty file, boolean enrolling) {
    var scrub = new SegmentScrub(copy.node(), keys, file, stamp, enrolling, yielding);
    return turns
        .run(file.segment.bytes(), scrub::run)
        .thenAccept(
            result -> {
              filesDone.incrementAndGet();
              switch (result) {
                case NEEDS_STAMP -> unstamped.add(file);
                case UNATTRIBUTED -> clean = false;
                case REWRITTEN -> {}
              }
            });
  }

  /** With one write for each replica. */
  private void stamp() {
    for (History replica : copy.replicas()) {
      List<Partition.Segment> files =
          unstamped.stream()
              .filter(file -> file.partition.equals(replica.partition()))
              .map(Dirty::segment)
              .toList();
      if (!files.isEmpty()) {
        replica.partition().files().markClean(files, stamp);
      }
    }
  }

  private CompletableFuture<Void> report() {
    // A file may have been replaced, by a repair or a catch-up, since its turn.
    if (!copy.replicas().stream().allMatch(ScrubPass::hasAllPlaintext)
        || !copy.replicas().stream().allMatch(this::hasVoidedRanges)
        || copy.cleanThrough(stamp.policyVersion()) < position
        || !copy.coversDisk()) {
      throw behind();
    }
    long through = Math.min(position, seals.vouch(copy));
    PlaintextCopy known = copy.row(copy.node().metadata().image());
    if (known == null || known.cleanThrough() >= through) {
      return Futures.done();
    }
    return copy.node()
        .metadata()
        .update(
            tx -> {
              PlaintextCopy row = copy.row(tx);
              if (!copy.coversPlacements(tx)
                  || OrderedPolicy.versionOf(tx, copy.stream()) != policyVersion) {
                throw behind();
              }
              if (row != null && row.cleanThrough() < through) {
                ScrubFloor.move(tx, copy.stream().id(), row, through);
              }
            });
  }

  /** Until then it keeps files that were sealed before an amendment. */
  private boolean hasVoidedRanges(History replica) {
    Migration migration = Migration.find(copy.node().metadata().image(), replica.streamId());
    BackfillState build = replica.build(1);
    return migration == null
        || build == null
        || build.round() >= migration.orders().discardBefore();
  }

  private static Refusal behind() {
    return Refusal.unavailable("A replica on this disk is still catching up.");
  }
}
