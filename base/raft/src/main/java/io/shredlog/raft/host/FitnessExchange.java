package io.shredlog.raft.host;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.raft.Fitness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Knows which nodes are fit to lead. One that is not keeps telling the nodes that share its groups,
 * so a well cluster sends nothing. Thread-safe.
 */
final class FitnessExchange {
  private static final Method<Fitness, Nothing> NOT_FIT =
      Method.of("raft.not-fit", Method.Lane.CONTROL, Fitness.class, Nothing.class);
  private static final Duration TELL_EVERY = Duration.ofMillis(250);
  private static final long BELIEVED_NANOS = Duration.ofMillis(1200).toNanos();

  private record Heard(Fitness fitness, long atNanos) {}

  private final Env env;
  private final Supplier<Collection<NodeId>> peers;
  private final Map<NodeId, Heard> heard = new ConcurrentHashMap<>();
  private volatile Fitness own = Fitness.FIT;
  private volatile boolean hasFitPeer = true;
  private volatile ToIntFunction<NodeId> rank = _ -> 0;
  private volatile Predicate<NodeId> worthIt = _ -> true;

  FitnessExchange(Env env, Supplier<Collection<NodeId>> peers) {
    this.env = env;
    this.peers = peers;
    env.rpc()
        .serve(
            NOT_FIT,
            (from, fitness) -> {
              heard.put(from, new Heard(fitness, env.clock().nanos()));
              return CompletableFuture.completedFuture(Nothing.NOTHING);
            });
    env.threads().controlLoop().every(TELL_EVERY, this::tell);
  }

  void declare(Fitness fitness) {
    own = fitness;
  }

  void rankWith(ToIntFunction<NodeId> given) {
    rank = given;
  }

  void giveWayTo(Predicate<NodeId> given) {
    worthIt = given;
  }

  /** Of some nodes, all that are best to hand over to: the fit ones if any, of the lowest rank. */
  List<NodeId> bestOf(List<NodeId> nodes) {
    Comparator<NodeId> order =
        Comparator.<NodeId, Boolean>comparing(node -> !isFit(node)).thenComparingInt(rank);
    var best = new ArrayList<NodeId>();
    for (NodeId node : nodes) {
      int against = best.isEmpty() ? 0 : order.compare(node, best.getFirst());
      if (against < 0) {
        best.clear();
      }
      if (against <= 0) {
        best.add(node);
      }
    }
    return best;
  }

  boolean isFit(NodeId node) {
    return fitnessOf(node) == Fitness.FIT;
  }

  /** Whether this node should hand over, if it can. */
  boolean givesWay() {
    return own == Fitness.SLOW || own == Fitness.UNFIT;
  }

  /** Those of these voters to whom this node gives way: the fit ones, or else any that are slow. */
  List<NodeId> betterAmong(List<NodeId> voters) {
    Fitness mine = own;
    List<NodeId> fit =
        givesWay() ? voters.stream().filter(this::isFit).filter(worthIt).toList() : List.of();
    return fit.isEmpty() && mine == Fitness.UNFIT
        ? voters.stream().filter(voter -> fitnessOf(voter) == Fitness.SLOW).toList()
        : fit;
  }

  boolean isUnfitAlone() {
    return givesWay() && hasFitPeer;
  }

  private Fitness fitnessOf(NodeId node) {
    if (node.equals(env.self())) {
      return own;
    }
    Heard last = heard.get(node);
    return last == null || env.clock().nanos() - last.atNanos() > BELIEVED_NANOS
        ? Fitness.FIT
        : last.fitness();
  }

  private void tell() {
    Fitness mine = own;
    if (mine != Fitness.FIT) {
      Collection<NodeId> told = peers.get();
      // Its peers treat a crowded node just as a slow one.
      Fitness said = mine == Fitness.CROWDED ? Fitness.SLOW : mine;
      told.forEach(peer -> env.rpc().send(peer, NOT_FIT, said));
      hasFitPeer = told.isEmpty() || told.stream().anyMatch(this::isFit);
    }
  }
}
