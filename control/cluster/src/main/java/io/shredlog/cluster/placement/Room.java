package io.shredlog.cluster.placement;

import io.shredlog.cluster.DiskReserve;
import io.shredlog.cluster.health.HealthCalls.Report;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.util.HashMap;
import java.util.Map;

/**
 * The space that nodes have for events, and that groups take, as last reported.
 *
 * @param spareBytes what each has above its reserve. One that has not said is taken to have room.
 */
public record Room(Map<NodeId, Long> spareBytes, Map<GroupId, Long> sizes) {
  /** Before any node has reported. */
  static final Room ANY = new Room(Map.of(), Map.of());

  /** From each node's last report. */
  public static Room of(Map<NodeId, Report> reports) {
    var spare = new HashMap<NodeId, Long>();
    var sizes = new HashMap<GroupId, Long>();
    reports.forEach(
        (node, report) -> {
          spare.put(node, report.freeBytes() - DiskReserve.of(report.totalBytes()));
          report.led().forEach(size -> sizes.merge(size.group(), size.bytes(), Math::max));
        });
    return new Room(spare, sizes);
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
