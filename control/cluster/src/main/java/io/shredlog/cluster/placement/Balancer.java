package io.shredlog.cluster.placement;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.HealthBoard;
import io.shredlog.cluster.health.LaggingReplicas;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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
  private final Leaders leaders;
  private final Alarms alarms;
  private boolean busy;

  private Balancer(Metadata metadata, HealthBoard health, Leaders leaders, Alarms alarms) {
    this.metadata = metadata;
    this.health = health;
    this.leaders = leaders;
    this.alarms = alarms;
  }

  public static void start(
      Loop loop, Metadata metadata, HealthBoard health, Leaders leaders, Alarms alarms) {
    var balancer = new Balancer(metadata, health, leaders, alarms);
    metadata.whileLeading(loop, () -> loop.every(Duration.ofSeconds(1), () -> balancer.tick(loop)));
  }

  private void tick(Loop loop) {
    if (!busy && health.knowsOfAll()) {
      busy = true;
      loop.when(
          alarms.watch("move replicas", leaderless().thenComposeAsync(this::move, loop)),
          _ -> busy = false,
          _ -> busy = false);
    }
  }

  /** Of the groups that are moving or have lost a node, those that have no leader. */
  private CompletableFuture<Set<GroupId>> leaderless() {
    Set<NodeId> lost = health.silentFor(LOST_AFTER);
    List<GroupId> doubtful =
        metadata.image().all(Placement.TABLE).stream()
            .filter(p -> !p.leaving().isEmpty() || p.replicas().stream().anyMatch(lost::contains))
            .map(Placement::group)
            .toList();
    return leaders
        .locate(doubtful)
        .thenApply(
            led ->
                doubtful.stream()
                    .filter(group -> !led.containsKey(group))
                    .collect(Collectors.toSet()));
  }

  private CompletableFuture<Void> move(Set<GroupId> leaderless) {
    Set<NodeId> silent = health.silentFor(HealthBoard.DOWN_AFTER);
    Set<NodeId> lost = health.silentFor(LOST_AFTER);
    Room room = Room.of(health.reports());
    Set<GroupId> stalled = stalled(silent);
    Image image = metadata.image();
    return moves(image, silent, lost, leaderless, stalled, room).isEmpty()
            && returned(image, silent).isEmpty()
        ? Futures.done()
        : metadata.update(
            tx -> {
              // A node that was given up since that image may have gone down since, too.
              for (NodeInfo node : returned(image, silent)) {
                if (node.equals(NodeInfo.find(tx, node.id()))) {
                  node.withGivenUp(false).saveIn(tx);
                }
              }
              moves(tx, silent, lost, leaderless, stalled, room)
                  .forEach(move -> Placements.put(tx, move));
            });
  }

  /** The operator's word was about one outage, and doesn't cover the next. */
  private static List<NodeInfo> returned(Rows rows, Set<NodeId> silent) {
    return rows.all(NodeInfo.TABLE).stream()
        .filter(node -> node.givenUp() != null && !silent.contains(node.id()))
        .toList();
  }

  /** The moving groups that have a silent replica, and no running one that is catching up. */
  private Set<GroupId> stalled(Set<NodeId> silent) {
    Set<GroupId> copying =
        health.reports().entrySet().stream()
            .filter(report -> !silent.contains(report.getKey()))
            .flatMap(report -> report.getValue().lags().stream())
            .filter(lag -> !silent.contains(lag.node()))
            .map(LaggingReplicas.Lag::group)
            .collect(Collectors.toSet());
    return metadata.image().all(Placement.TABLE).stream()
        .filter(p -> !p.leaving().isEmpty() && p.replicas().stream().anyMatch(silent::contains))
        .map(Placement::group)
        .filter(group -> !copying.contains(group))
        .collect(Collectors.toSet());
  }

  private void sayStuck(String name) {
    String message =
        "No running node in a zone that suits has the disk space or memory for a replica of %s. Start or add one, or cancel the drain. If it has been lost since, drain it again to let another zone hold a majority."
            .formatted(name);
    alarms.raise(Alarm.of("drain-stuck", message).about(name), HealthBoard.DOWN_AFTER);
  }

  private void sayAwaited(String zone) {
    String message =
        "Replicas that were lost in zone %s are not rebuilt, since no running node has room for them there, or in a zone that has no other replica. Bring its nodes back, or add some there or in a new zone. To let another zone hold a majority instead, see that it has a spare node, and run `shredlog node drain` on each lost node."
            .formatted(zone);
    alarms.raise(Alarm.of("rebuild-waiting", message).about(zone), HealthBoard.DOWN_AFTER);
  }

  /** The placements to change now. */
  private List<Placement> moves(
      Rows rows,
      Set<NodeId> silent,
      Set<NodeId> lost,
      Set<GroupId> leaderless,
      Set<GroupId> stalled,
      Room room) {
    var moves = new ArrayList<Placement>();
    for (GroupKind kind : KINDS) {
      var planner = new Planner(rows, kind, silent, room, leaderless, stalled);
      var streams = new TreeMap<String, List<Placement>>();
      for (Placement placement : rows.all(Placement.TABLE)) {
        if (placement.kind() == kind) {
          planner.improve(placement, lost).ifPresent(moves::add);
          streams
              .computeIfAbsent(String.valueOf(placement.streamId()), _ -> new ArrayList<>())
              .add(placement);
        }
      }
      planner.undrainable().forEach(this::sayStuck);
      planner.awaitedZones().forEach(this::sayAwaited);
      if (moves.isEmpty()) {
        streams.values().forEach(stream -> moves.addAll(planner.evenLeaders(stream)));
      }
    }
    return moves.isEmpty() ? ByteEvener.exchange(rows, silent, room) : moves;
  }
}
