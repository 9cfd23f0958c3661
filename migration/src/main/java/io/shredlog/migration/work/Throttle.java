package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;

/** Says how many tasks this node may have in hand. */
public final class Throttle {
  /** What one task's buffers can take, with room for their garbage. */
  private static final long BYTES_PER_SLOT = 96 << 20;

  private static final int FEWEST_SLOTS = 3;

  private final int mostSlots;

  public Throttle(NodeContext node) {
    // A task spends about half its time waiting for keys, disks and peers.
    long wanted = Math.min(2L * node.env().threads().cores(), node.memoryBytes() / BYTES_PER_SLOT);
    this.mostSlots = (int) Math.max(FEWEST_SLOTS, wanted);
  }

  int slots() {
    return mostSlots;
  }
}
