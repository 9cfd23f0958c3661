package io.shredlog.cluster.keepers;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keepers that a cluster has taken over. They witness its disks from then on. A drill has none,
 * or its nodes would be awaited after a power cut of the cluster that it tries out.
 *
 * @param holdMetadata whether they keep a copy of it, which those of an earlier release can't
 */
public record InheritedKeepers(List<NodeId> hosts, boolean holdMetadata) {
  private static final Table<InheritedKeepers> TABLE =
      new Table<>("inherited-keepers", InheritedKeepers.class);
  private static final String KEY = "ledger";

  /** Whether or not they have been adopted. */
  public static @Nullable InheritedKeepers find(Rows rows) {
    return rows.get(TABLE, KEY);
  }

  /** Those that are not yet adopted, if there are any. */
  public static @Nullable InheritedKeepers unadopted(Rows rows) {
    return Placement.find(rows, GroupKind.LEDGER.group(0)) == null ? find(rows) : null;
  }

  /** None can be replaced before the adoption, so the first list stands. */
  public static void record(MetadataEdit tx, List<NodeId> hosts) {
    if (tx.get(TABLE, KEY) == null) {
      tx.put(TABLE, KEY, new InheritedKeepers(hosts, false));
    }
  }

  /** Most of them have shown that they can keep the metadata. */
  public static void noteHolding(MetadataEdit tx) {
    InheritedKeepers keepers = tx.get(TABLE, KEY);
    if (keepers != null && !keepers.holdMetadata) {
      tx.put(TABLE, KEY, new InheritedKeepers(keepers.hosts, true));
    }
  }

  /** Those that have not been removed since their adoption. */
  public List<NodeId> remainingIn(Rows rows) {
    boolean listed = unadopted(rows) == null;
    return hosts.stream().filter(keeper -> !listed || NodeInfo.find(rows, keeper) != null).toList();
  }
}
