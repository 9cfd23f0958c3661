package io.shredlog.consensus.host;

import io.shredlog.consensus.Fitness;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Method;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.Nothing;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Knows which nodes are fit to lead. One that is not keeps telling the nodes that share its groups,
 * so a well cluster sends nothing. Thread-safe.
 */
final class FitnessExchange {
  private static final Method<Nothing, Nothing> NOT_FIT =
      Method.of("raft.not-fit", Method.Lane.CONTROL, Nothing.class, Nothing.class);
  private static final Duration TELL_EVERY = Duration.ofMillis(250);
  private static final long BELIEVED_NANOS = Duration.ofMillis(1200).toNanos();

  private final Env env;
  private final Supplier<Collection<NodeId>> peers;
  private final Map<NodeId, Long> heardAtNanos = new ConcurrentHashMap<>();
  private volatile Fitness own = Fitness.FIT;
  private volatile boolean hasFitPeer = true;

  FitnessExchange(Env env, Supplier<Collection<NodeId>> peers) {
    this.env = env;
    this.peers = peers;
    env.rpc()
        .serve(
            NOT_FIT,
            (from, _) -> {
              heardAtNanos.put(from, env.clock().nanos());
              return CompletableFuture.completedFuture(Nothing.NOTHING);
            });
    env.threads().controlLoop().every(TELL_EVERY, this::tell);
  }

  void declare(Fitness fitness) {
    own = fitness;
  }

  boolean isFit(NodeId node) {
    if (node.equals(env.self())) {
      return own == Fitness.FIT;
    }
    Long heard = heardAtNanos.get(node);
    return heard == null || env.clock().nanos() - heard > BELIEVED_NANOS;
  }

  /** Whether this node is unfit, and one of these voters is fit. */
  boolean givesWayTo(List<NodeId> voters) {
    return own == Fitness.UNFIT && voters.stream().anyMatch(this::isFit);
  }

  boolean isUnfitAlone() {
    return own == Fitness.UNFIT && hasFitPeer;
  }

  private void tell() {
    if (own != Fitness.FIT) {
      Collection<NodeId> told = peers.get();
      told.forEach(peer -> env.rpc().send(peer, NOT_FIT, Nothing.NOTHING));
      hasFitPeer = told.isEmpty() || told.stream().anyMatch(this::isFit);
    }
  }
}
