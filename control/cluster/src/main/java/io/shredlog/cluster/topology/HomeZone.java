package io.shredlog.cluster.topology;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The zone that leaders of every kind prefer, by their {@link LeadRank}. It ends with the cluster,
 * since an heir has zones of its own.
 *
 * @param zone null if there is none
 */
public record HomeZone(@Nullable String zone) {
  private static final Table<HomeZone> TABLE = new Table<>("home-zone", HomeZone.class);
  private static final String KEY = "leaders";

  public static HomeZone of(Rows rows) {
    HomeZone home = rows.get(TABLE, KEY);
    return home == null ? new HomeZone(null) : home;
  }

  /** Refuses a zone that none of these is in. */
  public void requireAmong(Collection<NodeInfo> nodes) {
    List<String> zones = nodes.stream().map(NodeInfo::zone).distinct().sorted().toList();
    if (zone != null && !zones.contains(zone)) {
      throw Refusal.invalid(
          "No node is in that zone, so it can't be the home. Choose one of %s."
              .formatted(Objections.some(zones)));
    }
  }

  public void putIn(MetadataEdit tx) {
    if (zone == null) {
      tx.delete(TABLE, KEY);
    } else {
      tx.put(TABLE, KEY, this);
    }
  }

  boolean leavesOut(NodeInfo node) {
    return zone != null && !zone.equals(node.zone());
  }
}
