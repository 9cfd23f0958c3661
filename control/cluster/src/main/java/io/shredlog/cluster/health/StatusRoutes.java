package io.shredlog.cluster.health;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders.Leader;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.health.HealthCalls.NodeHealth;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.cluster.topology.ZoneLoss;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.raft.GroupId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The admin operations that show how the cluster is. They answer with no controller too. */
public final class StatusRoutes {
  /** Whether a node reports to the controller; unknown while no controller answers. */
  public enum NodeState {
    UP,
    DOWN,
    UNKNOWN
  }

  /** The {@code version} is that on which the node last started. */
  public record NodeView(
      int id,
      String name,
      List<Role> roles,
      String zone,
      String host,
      @Nullable String version,
      NodeState state,
      boolean draining,
      boolean store,
      int replicas,
      int leads,
      long freeBytes,
      long totalBytes) {}

  /** A Raft group. Nodes go by name. */
  public record GroupView(
      GroupKind kind,
      @Nullable String stream,
      int number,
      @Nullable String leader,
      List<String> replicas,
      List<String> leaving) {}

  /**
   * It is {@code ready} when every group has a leader, and {@code healthy} when also every node is
   * up, every replica in sync and whole, and the root on every keeper. Its {@code version} is the
   * release whose formats it writes. Its {@code zones} count the replicas that are down or behind
   * as lost too, and are absent while no controller answers.
   */
  public record ClusterStatus(
      String clusterId,
      @Nullable String version,
      boolean secure,
      boolean ready,
      boolean healthy,
      List<NodeView> nodes,
      List<GroupView> groups,
      @Nullable String homeZone,
      @Nullable List<ZoneLoss> zones) {}

  public static final Route<Nothing, ClusterStatus> STATUS =
      Route.query(
          "cluster/status",
          "Show the nodes, and each group's leader and replicas.",
          Grant.ADMIN,
          Nothing.class,
          ClusterStatus.class);
  public static final Route<Nothing, Alarm[]> ALARMS =
      Route.query("alarms", "List the alarms.", Grant.ADMIN, Nothing.class, Alarm[].class);

  private StatusRoutes() {}

  public static void serve(NodeContext context, HealthReporter health) {
    context
        .admin()
        .serve(ALARMS, (_, _) -> context.alarms().list().thenApply(l -> l.toArray(Alarm[]::new)));
    context
        .admin()
        .serve(
            STATUS,
            (_, _) ->
                health
                    .overview()
                    .thenApply(HealthCalls.Overview::nodes)
                    .exceptionally(_ -> List.of())
                    .thenCompose(
                        reports ->
                            health
                                .areWhole(reports)
                                .thenCompose(whole -> status(context, reports, whole))));
  }

  private static CompletableFuture<ClusterStatus> status(
      NodeContext context, List<NodeHealth> reports, boolean whole) {
    Image image = context.metadata().image();
    List<Placement> placements = image.all(Placement.TABLE);
    return context
        .leaders()
        .locate(placements.stream().map(Placement::group).toList())
        .thenApply(
            leaders ->
                new ClusterStatus(
                    context.settings().clusterId(),
                    Releases.inUse(image).version(),
                    context.settings().secure(),
                    leaders.size() == placements.size(),
                    leaders.size() == placements.size() && whole,
                    nodes(image, reports, leaders),
                    groups(image, leaders),
                    HomeZone.of(image).zone(),
                    reports.isEmpty()
                        ? null
                        : Quorums.of(image, context.leaders().keepers(), reports, leaders.keySet())
                            .losses()));
  }

  private static List<NodeView> nodes(
      Image image, List<NodeHealth> reports, Map<GroupId, Leader> leaders) {
    var health = new HashMap<NodeId, NodeHealth>();
    reports.forEach(report -> health.put(report.node(), report));
    var replicas = new HashMap<NodeId, Integer>();
    image
        .all(Placement.TABLE)
        .forEach(p -> p.hosts().forEach(n -> replicas.merge(n, 1, Math::addExact)));
    var leads = new HashMap<NodeId, Integer>();
    leaders.values().forEach(leader -> leads.merge(leader.node(), 1, Math::addExact));
    return image.all(NodeInfo.TABLE).stream()
        .sorted(Comparator.comparing(NodeInfo::id))
        .map(
            node -> {
              NodeHealth last = health.get(node.id());
              return new NodeView(
                  node.id().value(),
                  node.name(),
                  node.roles(),
                  node.zone(),
                  node.host(),
                  node.disk() == null ? null : Releases.of(image, node).version(),
                  last == null ? NodeState.UNKNOWN : last.up() ? NodeState.UP : NodeState.DOWN,
                  node.draining(),
                  node.isStore(),
                  replicas.getOrDefault(node.id(), 0),
                  leads.getOrDefault(node.id(), 0),
                  last == null ? 0 : last.report().freeBytes(),
                  last == null ? 0 : last.report().totalBytes());
            })
        .toList();
  }

  private static List<GroupView> groups(Image image, Map<GroupId, Leader> leaders) {
    var streamNames = new HashMap<@Nullable String, String>();
    image.all(StreamInfo.TABLE).forEach(stream -> streamNames.put(stream.id(), stream.name()));
    return image.all(Placement.TABLE).stream()
        .map(
            placement -> {
              Leader leader = leaders.get(placement.group());
              return new GroupView(
                  placement.kind(),
                  streamNames.get(placement.streamId()),
                  placement.number(),
                  leader == null ? null : NodeInfo.nameOf(image, leader.node()),
                  names(image, placement.replicas()),
                  names(image, placement.leaving()));
            })
        .sorted(
            Comparator.comparing(GroupView::kind)
                .thenComparing(group -> String.valueOf(group.stream()))
                .thenComparingInt(GroupView::number))
        .toList();
  }

  private static List<String> names(Image image, List<NodeId> nodes) {
    return nodes.stream().map(id -> NodeInfo.nameOf(image, id)).toList();
  }
}
