package io.shredlog.cluster.placement;

import io.shredlog.cluster.DiskReserve;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.health.HealthCalls.MemoryUse;
import io.shredlog.cluster.health.HealthCalls.Report;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The space that nodes have, and that groups take, as last reported.
 *
 * @param spareBytes what each has on its disk, above its reserve. One that has not said is taken to
 *     have room.
 * @param capacities what each can hold of a kind of group: a number of partitions, or shards' bytes
 *     of memory
 * @param weights how much of that a group takes, where it is not 1
 */
public record Room(
    Map<NodeId, Long> spareBytes,
    Map<GroupId, Long> sizes,
    Map<GroupKind, Map<NodeId, Long>> capacities,
    Map<GroupId, Long> weights) {
  /** Before any node has reported. */
  static final Room ANY = new Room(Map.of(), Map.of(), Map.of(), Map.of());

  /** From each node's last report. */
  public static Room of(Map<NodeId, Report> reports) {
    var room = new Room(new HashMap<>(), new HashMap<>(), new HashMap<>(), new HashMap<>());
    reports.forEach(room::add);
    return room;
  }

  private void add(NodeId node, Report report) {
    spareBytes.put(node, report.freeBytes() - DiskReserve.of(report.totalBytes()));
    report.led().forEach(size -> sizes.merge(size.group(), size.bytes(), Math::max));
    if (report.partitionCapacity() > 0) {
      limit(node, GroupKind.PARTITION, report.partitionCapacity());
    }
    for (MemoryUse use : Objects.requireNonNullElse(report.memory(), List.<MemoryUse>of())) {
      limit(node, use.kind(), use.mostBytes());
      use.replicas().forEach(size -> weights.merge(size.group(), size.bytes(), Math::max));
    }
  }

  private void limit(NodeId node, GroupKind kind, long capacity) {
    capacities.computeIfAbsent(kind, _ -> new HashMap<>()).put(node, capacity);
  }

  /** Where others have given theirs, a node that gives none is still starting. */
  long capacityOf(NodeId node, GroupKind kind) {
    Map<NodeId, Long> given = capacities.get(kind);
    return given == null ? Long.MAX_VALUE : given.getOrDefault(node, 0L);
  }

  long weightOf(GroupId group) {
    return weights.getOrDefault(group, 1L);
  }

  boolean isFull(NodeId node) {
    return !fits(node, 0);
  }

  boolean fits(NodeId node, long bytes) {
    return spareBytes.getOrDefault(node, Long.MAX_VALUE) >= bytes;
  }

  long sizeOf(GroupId group) {
    return sizes.getOrDefault(group, 0L);
  }
}
