package io.shredlog.cluster.placement;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.health.HealthReporter;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Release;
import java.util.EnumMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The admin operations that add nodes, take them away, and choose where leaders are. Each may be
 * repeated.
 */
public final class NodeRoutes {
  /** A node to drain or, with {@code cancel}, to put back in use. */
  public record Drain(String name, boolean cancel) {}

  public record Named(String name) {}

  /** What a node still holds. It is {@code removed} once it is no longer a member. */
  public record Remaining(String name, int replicas, int plaintextCopies, boolean removed) {}

  public static final Route<Nothing, NodeInfo[]> LIST =
      Route.query(
          "node/list", "List the nodes' addresses.", Grant.ADMIN, Nothing.class, NodeInfo[].class);
  public static final Route<NodeInfo, NodeInfo> ADD =
      Route.action("node/add", "Let a new node join.", Grant.ADMIN, NodeInfo.class, NodeInfo.class);
  public static final Route<Drain, Remaining> DRAIN =
      Route.action(
          "node/drain",
          "Start moving a node's replicas away.",
          Grant.ADMIN,
          Drain.class,
          Remaining.class);
  public static final Route<Named, Remaining> REMAINING =
      Route.query(
          "node/remaining",
          "Show what a node still holds.",
          Grant.ADMIN,
          Named.class,
          Remaining.class);
  public static final Route<Named, Remaining> REMOVE =
      Route.action(
          "node/remove",
          "Forget a node that holds nothing.",
          Grant.ADMIN,
          Named.class,
          Remaining.class);

  public static final Route<HomeZone, HomeZone> HOME =
      Route.action(
          "cluster/home",
          "Have leaders prefer a zone, or none.",
          Grant.ADMIN,
          HomeZone.class,
          HomeZone.class);

  private NodeRoutes() {}

  public static void serve(AdminApi admin, Metadata metadata, HealthReporter health) {
    admin.serve(
        LIST,
        (_, _) -> metadata.latest().thenApply(i -> i.all(NodeInfo.TABLE).toArray(NodeInfo[]::new)));
    admin.serve(ADD, (_, node) -> metadata.transact(tx -> add(tx, node)));
    admin.serve(HOME, (_, home) -> metadata.transact(tx -> moveHome(tx, home)));
    admin.serve(
        DRAIN,
        (_, drain) ->
            health.running().thenCompose(all -> metadata.transact(tx -> drain(tx, drain, all))));
    admin.serve(
        REMAINING,
        (_, named) ->
            health
                .running()
                .thenCombine(
                    metadata.latest(),
                    (all, image) -> remaining(image, require(image, named.name()), all)));
    admin.serve(
        REMOVE,
        (by, named) ->
            health
                .running()
                .thenCompose(all -> metadata.transact(tx -> remove(tx, named.name(), all, by))));
  }

  private static NodeInfo add(MetadataEdit tx, NodeInfo node) {
    if (node.disk() != null || node.draining()) {
      throw Refusal.invalid("A new node has no disk yet, and is not draining.");
    }

    NodeInfo same = named(tx, node.name()).orElse(NodeInfo.find(tx, node.id()));
    if (same != null && !same.equals(node)) {
      throw Refusal.conflict(same.name() + " has that name or id already. Choose another.");
    }
    if (same == null) {
      // Of the nodes that releases before 0.7.0 removed, only groups' founders are remembered.
      if (Releases.hasKnown(tx, node.id())
          || tx.all(Placement.TABLE).stream().anyMatch(p -> p.founders().contains(node.id()))) {
        throw Refusal.because(Refusal.Kind.CONFLICT, "A removed node", RefusalReason.USED_ID);
      }
      Places.requireFit(node, tx.all(NodeInfo.TABLE));
    }
    node.saveIn(tx);
    return node;
  }

  private static HomeZone moveHome(MetadataEdit tx, HomeZone home) {
    home.requireAmong(tx.all(NodeInfo.TABLE));
    home.putIn(tx);
    return home;
  }

  private static Remaining drain(MetadataEdit tx, Drain drain, Set<NodeId> running) {
    NodeInfo node = require(tx, drain.name());
    if (!drain.cancel()) {
      requireRoomElsewhere(tx, node, running);
    }
    boolean givenUp = !running.contains(node.id()) && Releases.allows(tx, Release.V0_7);
    node.withDraining(!drain.cancel()).withGivenUp(givenUp).saveIn(tx);
    return new Remaining(node.name(), hostedBy(tx, node).size(), 0, false);
  }

  /** Even a node that holds nothing may be the room on which another's drain was allowed. */
  private static void requireRoomElsewhere(Rows rows, NodeInfo node, Set<NodeId> running) {
    var replicas = new EnumMap<Role, Integer>(Role.class);
    for (Placement placement : rows.all(Placement.TABLE)) {
      if (placement.kind() != GroupKind.LEDGER) {
        replicas.merge(placement.kind().role(), placement.replicas().size(), Math::max);
      } else if (placement.replicas().contains(node.id())) {
        throw Refusal.conflict(node.name() + " is a keeper. Use `shredlog keeper replace`.");
      }
    }
    replicas.forEach(
        (role, most) -> {
          if (node.has(role) && node.disk() != null) {
            requireOthers(rows, node, role, Math.min(Planner.REPLICAS, most), running);
          }
        });
  }

  /**
   * The zone of a node that is down may be lost for good, and then that node must be able to go.
   */
  private static void requireOthers(
      Rows rows, NodeInfo node, Role role, int needed, Set<NodeId> running) {
    List<NodeInfo> others =
        NodeInfo.withRole(rows, role).stream()
            .filter(
                other -> !other.draining() && other.disk() != null && !other.id().equals(node.id()))
            .toList();
    if (others.size() < needed) {
      throw Refusal.conflict(
          "Too few other nodes could take the replicas of %s. First cancel any drain, or use `shredlog node add`, and start the new node."
              .formatted(node.name()));
    }
    Set<String> runningZones = zonesOf(others, other -> running.contains(other.id()));
    if (running.contains(node.id())
        && !runningZones.contains(node.zone())
        && runningZones.size() < Planner.REPLICAS
        && zonesOf(others, other -> !other.zone().equals(node.zone())).size()
            >= Planner.REPLICAS - 1) {
      throw Refusal.conflict(
          "%s is the last of its kind that runs in zone %s, and without it one zone would hold most replicas. First use `shredlog node add`, and start the new node."
              .formatted(node.name(), node.zone()));
    }
  }

  private static Set<String> zonesOf(List<NodeInfo> nodes, Predicate<NodeInfo> counted) {
    return nodes.stream().filter(counted).map(NodeInfo::zone).collect(Collectors.toSet());
  }

  private static Remaining remove(
      MetadataEdit tx, String name, Set<NodeId> running, String principal) {
    NodeInfo node = named(tx, name).orElse(null);
    if (node != null) {
      Remaining left = remaining(tx, node, running);
      if (left.replicas() > 0 || left.plaintextCopies() > 0) {
        throw Refusal.conflict(name + " still holds data. First use `shredlog node drain`.");
      }
      if (!node.draining()) {
        requireRoomElsewhere(tx, node, running);
      }
      if (!running.contains(node.id())) {
        OldImages.doubt(tx, node);
      }
      OldImages.writeOff(tx, node, principal);
      NodeInfo.remove(tx, node.id());
      Releases.forget(tx, node.id());
      DiskEra.forget(tx, node.id());
      Placements.loseCopies(tx, node.id(), DiskId.NONE);
    }
    return new Remaining(name, 0, 0, true);
  }

  /** Only a node that is up can delete its copies, so those of one that is down aren't awaited. */
  private static Remaining remaining(Rows rows, NodeInfo node, Set<NodeId> running) {
    boolean up = running.contains(node.id());
    long copies =
        rows.all(PlaintextCopy.TABLE).stream()
            .filter(
                copy ->
                    up && copy.kind().equals(PlaintextCopy.DISK) && node.id().equals(copy.node()))
            .count();
    return new Remaining(node.name(), hostedBy(rows, node).size(), (int) copies, false);
  }

  private static List<Placement> hostedBy(Rows rows, NodeInfo node) {
    return rows.all(Placement.TABLE).stream().filter(p -> p.hosts().contains(node.id())).toList();
  }

  private static Optional<NodeInfo> named(Rows rows, String name) {
    return rows.all(NodeInfo.TABLE).stream().filter(node -> node.name().equals(name)).findAny();
  }

  private static NodeInfo require(Rows rows, String name) {
    return named(rows, name)
        .orElseThrow(
            () ->
                Refusal.notFound(
                    "There is no node '" + name + "'. See `shredlog cluster status`."));
  }
}
