package io.shredlog.cluster.placement;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting.Hosted;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.topology.LeadRank;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.raft.Membership;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** While its replica leads, brings a group's members and leader into line with its placement. */
final class MembershipReconciler {
  /** A node that has just come back gets no leadership until it has shown that it stays. */
  private static final int TICKS_BEFORE_HAND_OVER = 5;

  private final Env env;
  private final Loop loop;
  private final Metadata metadata;
  private final Hosted hosted;
  private final Replica<?> replica;
  private final Map<NodeId, Integer> ticksInSync = new HashMap<>();
  private int promotionsTried;
  private boolean busy;

  MembershipReconciler(Env env, Loop loop, Metadata metadata, Hosted hosted) {
    this.env = env;
    this.loop = loop;
    this.metadata = metadata;
    this.hosted = hosted;
    this.replica = hosted.replica();
  }

  Hosted hosted() {
    return hosted;
  }

  /** Gives whether it began a handover, which it does only to a node that may be given one. */
  boolean tick(Predicate<NodeId> mayBeGiven) {
    ReplicaStatus status = replica.status();
    Placement placement = Placement.find(metadata.image(), replica.id());
    if (busy || placement == null || !status.leading()) {
      return false;
    }
    if (!matches(status.membership(), placement)) {
      busy = true;
      loop.when(
          metadata
              .latest()
              .thenApply(image -> Placement.find(image, replica.id()))
              .thenCompose(latest -> latest == null ? Futures.done() : step(latest)),
          _ -> busy = false,
          _ -> busy = false);
      return false;
    }
    Comparator<NodeId> betterFirst = betterFirst(placement);
    List<NodeId> better =
        status.peers().stream()
            .filter(peer -> peer.inSync() && betterFirst.compare(peer.node(), env.self()) < 0)
            .map(ReplicaStatus.Peer::node)
            .sorted(betterFirst)
            .toList();
    ticksInSync.keySet().retainAll(better);
    better.forEach(node -> ticksInSync.merge(node, 1, Integer::sum));
    // It waits for the best, so that two who come back together don't cost two handovers.
    Optional<NodeId> next =
        better.stream()
            .filter(mayBeGiven)
            .findFirst()
            .filter(node -> ticksInSync.getOrDefault(node, 0) >= TICKS_BEFORE_HAND_OVER);
    next.ifPresent(
        node -> {
          ticksInSync.clear();
          replica.transferLeadership(node);
        });
    return next.isPresent();
  }

  private Comparator<NodeId> betterFirst(Placement placement) {
    Image image = metadata.image();
    // Moving these leaders evens no load, and a new ledger leader delays erasures.
    boolean anyOfARankWillDo =
        placement.kind() == GroupKind.LEDGER || placement.kind() == GroupKind.CONTROLLER;
    NodeId preferred = placement.replicas().getFirst();
    return Comparator.<NodeId>comparingInt(node -> LeadRank.of(image, node))
        .thenComparing(node -> anyOfARankWillDo || !node.equals(preferred));
  }

  private static boolean matches(Membership members, Placement placement) {
    return placement.leaving().isEmpty()
        && members.learners().isEmpty()
        && Set.copyOf(members.voters()).equals(Set.copyOf(placement.replicas()));
  }

  /** Adds before it removes, so the group is never weaker than it was. */
  private CompletableFuture<Void> step(Placement placement) {
    Membership members = replica.status().membership();
    for (NodeId node : placement.replicas()) {
      if (!members.contains(node)) {
        return replica.addLearner(node);
      }
    }
    List<NodeId> learners =
        placement.replicas().stream().filter(node -> !members.voters().contains(node)).toList();
    if (!learners.isEmpty()) {
      // In turn, so that one that is down or behind doesn't keep the others waiting.
      NodeId learner = learners.get(Math.floorMod(promotionsTried++, learners.size()));
      return provided(
          hosted.mayPromote(learner),
          () ->
              promote(learner, placement)
                  .thenCompose(
                      _ -> learners.size() == 1 ? removeSurplus(placement) : Futures.done()));
    }
    return removeSurplus(placement);
  }

  private CompletableFuture<Void> promote(NodeId learner, Placement placement) {
    return replica.status().membership().voters().stream()
        .filter(voter -> !placement.replicas().contains(voter))
        .min(Comparator.comparing(voter -> !zoneOf(voter).equals(zoneOf(learner))))
        .map(replaced -> replica.promote(learner, replaced))
        .orElseGet(() -> replica.promote(learner));
  }

  private Optional<String> zoneOf(NodeId node) {
    return Optional.ofNullable(NodeInfo.find(metadata.image(), node)).map(NodeInfo::zone);
  }

  private CompletableFuture<Void> removeSurplus(Placement placement) {
    Membership members = replica.status().membership();
    if (!members.voters().containsAll(placement.replicas())) {
      return Futures.done();
    }
    List<NodeId> surplus =
        members.all().stream().filter(node -> !placement.replicas().contains(node)).toList();
    if (!surplus.isEmpty()) {
      return provided(
          hosted.mayRemove(surplus),
          () -> replica.remove(surplus.getFirst()).thenCompose(_ -> step(placement)));
    }
    // Removing a non-member succeeds only once its removal is committed.
    return Futures.all(placement.leaving().stream().map(replica::remove).toList())
        .thenCompose(
            _ ->
                metadata.update(
                    tx -> {
                      if (placement.equals(Placement.find(tx, replica.id()))) {
                        placement.settled().saveIn(tx);
                      }
                    }));
  }

  private static CompletableFuture<Void> provided(
      CompletableFuture<Boolean> allowed, Supplier<CompletableFuture<Void>> action) {
    return allowed.thenCompose(yes -> yes ? action.get() : Futures.done());
  }
}
