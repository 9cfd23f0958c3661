package io.shredlog.cluster.placement;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.HealthBoard;
import io.shredlog.consensus.GroupId;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The controller's duty of moving replicas off lost and draining nodes, and evening the rest. */
public final class Balancer {
  /** Long enough for a restart or a short cut-off to cost no copying. */
  public static final Duration LOST_AFTER = Duration.ofSeconds(90);

  // The ledger moves only by an operator's order, since its members hold shares.
  private static final List<GroupKind> KINDS =
      Stream.of(GroupKind.values()).filter(kind -> kind != GroupKind.LEDGER).toList();

  private final Metadata metadata;
  private final HealthBoard health;
  private boolean busy;

  private Balancer(Metadata metadata, HealthBoard health) {
    this.metadata = metadata;
    this.health = health;
  }

  public static void start(Loop loop, Metadata metadata, HealthBoard health) {
    var balancer = new Balancer(metadata, health);
    metadata.whileLeading(loop, () -> loop.every(Duration.ofSeconds(1), () -> balancer.tick(loop)));
  }

  private void tick(Loop loop) {
    Set<NodeId> silent = health.silentFor(HealthBoard.DOWN_AFTER);
    Set<NodeId> lost = health.silentFor(LOST_AFTER);
    Map<GroupId, Long> sizes = health.sizes();
    if (!busy && !moves(metadata.image(), silent, lost, sizes).isEmpty()) {
      busy = true;
      loop.when(
          metadata.update(
              tx -> moves(tx, silent, lost, sizes).forEach(move -> Placements.put(tx, move))),
          _ -> busy = false,
          _ -> busy = false);
    }
  }

  /** The placements to change now. */
  private static List<Placement> moves(
      Rows rows, Set<NodeId> silent, Set<NodeId> lost, Map<GroupId, Long> sizes) {
    var moves = new ArrayList<Placement>();
    for (GroupKind kind : KINDS) {
      var planner = new Planner(rows, kind, silent);
      rows.all(Placement.TABLE).stream()
          .filter(placement -> placement.kind() == kind)
          .forEach(placement -> planner.improve(placement, lost).ifPresent(moves::add));
    }
    return moves.isEmpty() ? ByteEvener.exchange(rows, silent, sizes) : moves;
  }
}
