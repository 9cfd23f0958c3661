package io.shredlog.migration.history;

import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Parcel;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Asks peers for parts of range files. A thin link may take minutes over what has been asked of it,
 * so a request is given up only when the peer has fallen silent. Thread-safe.
 */
final class PeerParts {
  private record Part(GroupId group, RangeRef file, long position) {}

  private static final Method<Part, Parcel> READ =
      new Method<>("migration.read-file", Method.Lane.FILES, Codec.cbor(Part.class), Parcel.CODEC);

  private static final int PART_BYTES = 448 << 10;

  /** Waking a thread costs as much as copying a part, so several are fetched and written as one. */
  private static final int PARTS_AT_ONCE = 4;

  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);
  static final Duration MOST_PATIENCE = Duration.ofMinutes(2);

  /** A part that has been given up still shows, by arriving, how slow its link is. */
  private static final Duration LISTENING = Duration.ofMinutes(30);

  /**
   * The latest part from a peer.
   *
   * @param tookNanos since the part before it, or since it was asked for if that was later
   * @param quickestNanos the least time in which the peer has ever answered
   */
  private record Arrival(long askedAtNanos, long atNanos, long tookNanos, long quickestNanos) {
    Arrival then(Arrival next) {
      return new Arrival(
          next.askedAtNanos,
          next.atNanos,
          Math.min(next.tookNanos, next.atNanos - atNanos),
          Math.min(quickestNanos, next.quickestNanos));
    }

    /** How much longer to wait for a request. Parts come in order, so none that one has passed. */
    long patienceNanos(long requestAtNanos, long nowNanos) {
      long since = askedAtNanos - requestAtNanos > 0 ? requestAtNanos : atNanos;
      long patience = Math.clamp(3 * tookNanos, LEAST_PATIENCE.toNanos(), MOST_PATIENCE.toNanos());
      return patience - Math.min(nowNanos - since, nowNanos - requestAtNanos);
    }
  }

  private final Env env;
  private final Loop loop;
  private final Map<NodeId, Arrival> latest = new ConcurrentHashMap<>();

  PeerParts(Env env, Loop loop, Histories histories) {
    this.env = env;
    this.loop = loop;
    env.rpc()
        .serve(
            READ,
            (_, part) ->
                env.threads()
                    .chores()
                    .submit(
                        () ->
                            histories
                                .require(part.group())
                                .rangeFiles()
                                .bytes(part.file(), part.position(), PART_BYTES)));
  }

  /** The least that a part has ever taken to come from a peer, or 0 before the first. */
  long roundTripNanos(NodeId peer) {
    Arrival arrival = latest.get(peer);
    return arrival == null ? 0 : arrival.quickestNanos;
  }

  /** Lends the next few parts from a position to the taker, on the chores' threads. */
  CompletableFuture<Void> fetch(
      NodeId peer, GroupId group, RangeRef file, long position, Consumer<List<Parcel>> taker) {
    long askedAt = env.clock().nanos();
    var parts = new ArrayList<CompletableFuture<Parcel>>();
    for (long at = position; at < file.bytes() && parts.size() < PARTS_AT_ONCE; at += PART_BYTES) {
      var part = env.rpc().call(peer, READ, new Part(group, file, at), LISTENING);
      part.thenRun(() -> arrived(peer, askedAt));
      parts.add(part);
    }
    CompletableFuture<List<Parcel>> all = Futures.all(parts);
    failOnSilence(all, peer, askedAt, LEAST_PATIENCE);
    return all.thenAcceptAsync(taker, env.threads().chores())
        .whenComplete((_, _) -> parts.forEach(part -> part.thenAccept(Parcel::close)));
  }

  private void arrived(NodeId peer, long askedAtNanos) {
    long now = env.clock().nanos();
    long took = now - askedAtNanos;
    latest.merge(peer, new Arrival(askedAtNanos, now, took, took), Arrival::then);
  }

  private void failOnSilence(
      CompletableFuture<?> request, NodeId peer, long askedAtNanos, Duration after) {
    Timer timer =
        loop.after(
            after,
            () -> {
              Arrival last = latest.get(peer);
              long left = last == null ? 0 : last.patienceNanos(askedAtNanos, env.clock().nanos());
              if (left > 0) {
                failOnSilence(request, peer, askedAtNanos, Duration.ofNanos(left));
              } else {
                request.completeExceptionally(
                    Refusal.timedOut("Node " + peer + " did not answer in time."));
              }
            });
    request.whenComplete((_, _) -> timer.cancel());
  }
}
