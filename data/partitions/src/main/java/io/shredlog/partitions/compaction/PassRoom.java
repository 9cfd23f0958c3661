package io.shredlog.partitions.compaction;

import io.shredlog.cluster.DiskReserve;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Shares out each disk's room above its reserve, so that no pass's copy stops a node's appends. */
public final class PassRoom {
  private record Request(GroupId group, long bytes) {}

  private record Answer(boolean granted, boolean full) {}

  private record Claim(long bytes, long atNanos) {}

  private static final Method<Request, Answer> CLAIM =
      Method.of("log.compaction-room", Method.Lane.CONTROL, Request.class, Answer.class);
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A claim that no leader has given up ends by itself. */
  private static final long CLAIM_NANOS = Duration.ofMinutes(15).toNanos();

  private final Env env;
  private final Consumer<NodeId> noteFull;
  private final Map<GroupId, Claim> claims = new HashMap<>();

  /**
   * Each claim has the disk measured again, and tells the claimant if it is full, since a pass can
   * write much between two regular measurements.
   */
  public PassRoom(Env env, BooleanSupplier isFullNow, Consumer<NodeId> noteFull) {
    this.noteFull = noteFull;
    this.env = env;
    env.rpc()
        .serve(
            CLAIM,
            (_, request) ->
                CompletableFuture.completedFuture(
                    new Answer(grant(request), isFullNow.getAsBoolean())));
  }

  /**
   * Replaces a partition's claim on some nodes, and gives those that lack the room. A node that is
   * away holds nothing up. Claim no bytes to give the room back.
   */
  public CompletableFuture<List<NodeId>> claim(List<NodeId> nodes, GroupId group, long bytes) {
    return Futures.all(
            nodes.stream().map(node -> ifLacking(node, new Request(group, bytes))).toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<NodeId>> ifLacking(NodeId node, Request request) {
    return env.rpc()
        .call(node, CLAIM, request, PATIENCE)
        .thenApply(
            answer -> {
              if (answer.full()) {
                noteFull.accept(node);
              }
              return Optional.of(node).filter(_ -> !answer.granted());
            })
        .exceptionally(_ -> Optional.empty());
  }

  private synchronized boolean grant(Request request) {
    long now = env.clock().nanos();
    claims.remove(request.group());
    claims.values().removeIf(claim -> now - claim.atNanos() > CLAIM_NANOS);
    long spare = env.disk().freeBytes() - DiskReserve.of(env.disk().totalBytes());
    long claimed = claims.values().stream().mapToLong(Claim::bytes).sum();
    // A node that is full already has no appends to lose, and the pass may be what frees it.
    boolean fits = spare < 0 || request.bytes() <= Math.max(0, spare - claimed);
    if (fits && request.bytes() > 0) {
      claims.put(request.group(), new Claim(request.bytes(), now));
    }
    return fits;
  }
}
