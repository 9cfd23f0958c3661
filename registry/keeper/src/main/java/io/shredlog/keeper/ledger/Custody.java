package io.shredlog.keeper.ledger;

import io.shredlog.cluster.topology.ZoneLoss;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The keepers among whom a root is shared. Half of them open it. */
public record Custody(List<Keeper> keepers) {
  private static final int FEWEST_KEEPERS = 4;

  /** A share rests on a disk, so the same node on another disk is another keeper. */
  public record Keeper(NodeId node, DiskId disk, String zone) {}

  /** Why keepers in these zones, one for each, can't hold a root safely, if they can't. */
  public static Optional<String> objectionTo(List<String> zones) {
    return zones.size() >= FEWEST_KEEPERS && mostInOneZone(zones) < zones.size() / 2
        ? Optional.empty()
        : Optional.of(
            ("Keepers in the zones %s are not safe: one zone could open the master key, or take it"
                    + " with it. Use four keepers in four zones, or six in three.")
                .formatted(zones));
  }

  /** How many shares open a root. */
  public int threshold() {
    return keepers.size() / 2;
  }

  /** Whether these keepers' shares would still open a root after the loss of any one zone. */
  public boolean safeWith(Collection<Keeper> holders) {
    return ZoneLoss.isOutlastedBy(holders.stream().map(Keeper::zone).toList(), threshold());
  }

  private static int mostInOneZone(List<String> zones) {
    var counts = new TreeMap<String, Integer>();
    zones.forEach(zone -> counts.merge(zone, 1, Integer::sum));
    return counts.values().stream().max(Integer::compare).orElse(0);
  }
}
