package io.shredlog.env;

import java.util.List;

/**
 * Which founding of a cluster a node belongs to. Machines that all start on empty folders found it
 * again, under the same id. The two have groups of the same names, terms and indexes, so neither
 * could tell the other's entries from its own.
 *
 * @param disks the first keepers' disks, each {@link DiskId#NONE} once its keeper has left
 */
public record FoundingId(String cluster, List<DiskId> disks) {
  public FoundingId {
    disks = List.copyOf(disks);
  }

  /** Whether that is another founding of the same cluster. */
  boolean rivals(FoundingId other) {
    if (!cluster.equals(other.cluster)) {
      return false;
    }
    for (int i = 0; i < Math.min(disks.size(), other.disks.size()); i++) {
      DiskId own = disks.get(i);
      DiskId theirs = other.disks.get(i);
      if (!own.equals(theirs) && !own.equals(DiskId.NONE) && !theirs.equals(DiskId.NONE)) {
        return true;
      }
    }
    return false;
  }
}
