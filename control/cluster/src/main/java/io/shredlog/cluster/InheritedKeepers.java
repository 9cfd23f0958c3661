package io.shredlog.cluster;

import io.shredlog.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keepers that a cluster has taken over. They witness its disks from then on, though they hold
 * none of its metadata until they are adopted. A drill has none, or its nodes would be awaited
 * after a power cut of the cluster that it tries out.
 */
public record InheritedKeepers(List<NodeId> hosts) {
  private static final Table<InheritedKeepers> TABLE =
      new Table<>("inherited-keepers", InheritedKeepers.class);
  private static final String KEY = "ledger";

  /** Those that are not yet adopted, if there are any. */
  public static @Nullable InheritedKeepers unadopted(Rows rows) {
    return Placement.find(rows, GroupKind.LEDGER.group(0)) == null ? rows.get(TABLE, KEY) : null;
  }

  public void record(Transaction tx) {
    if (!equals(tx.get(TABLE, KEY))) {
      tx.put(TABLE, KEY, this);
    }
  }
}
