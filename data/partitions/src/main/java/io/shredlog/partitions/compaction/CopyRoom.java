package io.shredlog.partitions.compaction;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.replica.DiskSpace;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.segmentlog.Span;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Finds room on all of a partition's replicas for what a round of compaction will write. */
final class CopyRoom {
  static final String USED_UP = "A disk has no room for a second copy of what stays. Add space.";

  /** With room for this many times what is stored, the copy is not weighed. */
  private static final int AMPLE = 4;

  /** A copy that did not fit is taken to weigh the same for this long. */
  private static final long REMEMBERED_NANOS = Duration.ofMinutes(10).toNanos();

  private record Weight(long bytes, long atNanos) {}

  private final Replicas host;
  private final LocalPartition partition;
  private volatile Weight unplaced = new Weight(0, 0);

  /** What is claimed and not yet written. */
  private final AtomicLong unwritten = new AtomicLong();

  private volatile CompletableFuture<Void> renewal = Futures.done();

  CopyRoom(Replicas host, LocalPartition partition) {
    this.host = host;
    this.partition = partition;
  }

  /** Whether the disks that a piece needs are down to their reserve. */
  boolean isUsedUp() {
    DiskSpace space = host.layout.space();
    return !space.takesAppends() || space.needsFullFollower(partition.replica().status());
  }

  /** Lets a replica with room go on with the pass, if this one stores no more events. */
  void handOverIfFull() {
    host.layout
        .space()
        .roomierVoter(partition.replica().status())
        .ifPresent(
            node -> {
              var _ = partition.replica().transferLeadership(node);
            });
  }

  /** Fails, with nothing read, while the last copy that was weighed still has no room. */
  CompletableFuture<Void> requireForLastCopy() {
    Weight last = unplaced;
    return last.bytes() == 0 || nanos() - last.atNanos() > REMEMBERED_NANOS
        ? Futures.done()
        : require(replicas(), last.bytes());
  }

  /** Takes the room until {@link #giveBack}, or fails. */
  CompletableFuture<Void> take(Supplier<CompletableFuture<Long>> weigh) {
    long stored =
        partition.log().spans().stream().mapToLong(Span::bytes).sum() + partition.history().bytes();
    unwritten.set(AMPLE * stored);
    renewal = Futures.done();
    return claim(replicas(), AMPLE * stored)
        .thenCompose(
            lacking ->
                lacking.isEmpty()
                    ? Futures.done()
                    : giveBack().thenCompose(_ -> weigh.get()).thenCompose(this::takeForCopy))
        .thenRun(() -> unplaced = new Weight(0, 0));
  }

  /**
   * Counts a piece that is about to be written, and claims the rest again, since appends may take
   * the room, and a restart forgets a claim. It waits only for the replicas that are in sync.
   * Another's refusal fails a later piece.
   */
  CompletableFuture<Void> spend(long bytes) {
    long left = Math.max(bytes, unwritten.getAndAdd(-bytes));
    if (renewal.isCompletedExceptionally()) {
      return renewal;
    }
    List<NodeId> behind =
        partition.replica().status().peers().stream()
            .filter(peer -> !peer.inSync())
            .map(peer -> peer.node())
            .toList();
    if (renewal.isDone()) {
      renewal = require(behind, left);
    }
    return require(replicas().stream().filter(node -> !behind.contains(node)).toList(), left);
  }

  CompletableFuture<?> giveBack() {
    return claim(replicas(), 0);
  }

  /** An eighth more is left for what is appended meanwhile. */
  private CompletableFuture<Void> takeForCopy(long bytes) {
    unplaced = new Weight(bytes + bytes / 8, nanos());
    unwritten.set(unplaced.bytes());
    return require(replicas(), unplaced.bytes());
  }

  private CompletableFuture<Void> require(List<NodeId> nodes, long bytes) {
    return claim(nodes, bytes)
        .thenAccept(
            lacking -> {
              if (!lacking.isEmpty()) {
                throw Refusal.unavailable(
                    "Node %s has no room for a second copy of what stays, which needs %d MiB. Add space."
                        .formatted(
                            NodeInfo.nameOf(host.node.metadata().image(), lacking.getFirst()),
                            Math.ceilDiv(bytes, 1 << 20)));
              }
            });
  }

  private CompletableFuture<List<NodeId>> claim(List<NodeId> nodes, long bytes) {
    return host.passRoom.claim(nodes, partition.replica().id(), bytes);
  }

  private List<NodeId> replicas() {
    return partition.replica().status().membership().all();
  }

  private long nanos() {
    return host.node.env().clock().nanos();
  }
}
