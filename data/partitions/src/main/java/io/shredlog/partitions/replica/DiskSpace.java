package io.shredlog.partitions.replica;

import io.shredlog.cluster.DiskReserve;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Disk;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.raft.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Keeps events from taking the last of a disk, which erasures, scrubs and elections need. Below the
 * reserve a node refuses appends. Below half of it, it stops copying other leaders' events too, and
 * tells its peers. Only events that their group can't commit without it may then take more.
 */
public final class DiskSpace {
  private static final Method<Nothing, Nothing> NO_ROOM =
      Method.of("partitions.no-room", Method.Lane.CONTROL, Nothing.class, Nothing.class);
  private static final long TELL_EVERY_NANOS = Duration.ofMillis(300).toNanos();
  private static final long BELIEVED_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext node;

  /** When each peer last said that it has no room. */
  private final Map<NodeId, Long> fullPeers = new ConcurrentHashMap<>();

  private long tellAtNanos = Long.MIN_VALUE;
  private volatile boolean takesAppends = true;
  private volatile boolean storesEvents = true;
  private volatile boolean storesAwaitedEvents = true;

  DiskSpace(NodeContext node) {
    this.node = node;
    node.env()
        .rpc()
        .serve(
            NO_ROOM,
            (from, _) -> {
              noteFull(from);
              return CompletableFuture.completedFuture(Nothing.NOTHING);
            });
    measure();
    node.env().threads().sharedLoop().every(Duration.ofMillis(100), this::measure);
  }

  /** Notes that a peer stores no more events. */
  void noteFull(NodeId peer) {
    if (!peer.equals(node.self().id())) {
      fullPeers.put(peer, node.env().clock().nanos());
    }
  }

  /** Measures again, and gives whether this node stores no more events. */
  boolean isFullNow() {
    measure();
    return !storesEvents;
  }

  private synchronized void measure() {
    Disk disk = node.env().disk();
    long reserve = DiskReserve.of(disk.totalBytes());
    long free = disk.freeBytes();
    takesAppends = free >= reserve;
    storesEvents = free >= reserve / 2;
    storesAwaitedEvents = free >= reserve / 16;
    long now = node.env().clock().nanos();
    fullPeers.values().removeIf(heard -> now - heard > BELIEVED_NANOS);
    if (!storesEvents && now >= tellAtNanos) {
      tellAtNanos = now + TELL_EVERY_NANOS;
      node.groups().peers().forEach(peer -> node.env().rpc().send(peer, NO_ROOM, Nothing.NOTHING));
    }
  }

  public boolean takesAppends() {
    return takesAppends;
  }

  /**
   * Whether a leader needs a follower that has no room. An event would then stay uncommitted, and
   * so would the trim behind it that could make room.
   */
  public boolean needsFullFollower(ReplicaStatus leader) {
    if (fullPeers.isEmpty()) {
      return false;
    }
    List<NodeId> voters = leader.membership().voters();
    long able = ableFollowers(leader).count();
    return 1 + able < leader.membership().quorum()
        && voters.stream().anyMatch(fullPeers::containsKey);
  }

  /** A voter that still stores events, if this leader doesn't. */
  public Optional<NodeId> roomierVoter(ReplicaStatus leader) {
    return storesEvents ? Optional.empty() : ableFollowers(leader).findFirst();
  }

  private Stream<NodeId> ableFollowers(ReplicaStatus leader) {
    return leader.peers().stream()
        .filter(peer -> peer.inSync())
        .map(peer -> peer.node())
        .filter(
            peer -> leader.membership().voters().contains(peer) && !fullPeers.containsKey(peer));
  }

  /** See {@link io.shredlog.raft.LogStore#appendAwaited}. */
  boolean storesEvents(boolean awaited) {
    return awaited ? storesAwaitedEvents : storesEvents;
  }
}
