package io.shredlog.partitions.append;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.block.Cuts;
import java.nio.ByteBuffer;

/**
 * Stores an appended batch as a templated block, where that saves bytes and costs little: see
 * {@code journal/live-blocks.md}. Reusable, and used by one thread at a time.
 */
final class LiveBlocks {
  /** Fewer don't repay the templates that each block must carry. */
  private static final int FEWEST_EVENTS = 12;

  /** A reader of one event decodes its whole block. */
  private static final int MOST_BYTES = 1 << 20;

  private final BlockWriter writer = new BlockWriter();

  /**
   * Whether to plan these events {@linkplain SealPlan#forBlocks for a block}. The cluster's own
   * streams hash their ids in another way than a block's reader does.
   */
  static boolean maySuit(PartitionId partition, EventBatch events) {
    return events.count() >= FEWEST_EVENTS
        && events.heldBytes() <= MOST_BYTES
        && !partition.stream().startsWith(StreamInfo.OWN_PREFIX);
  }

  /** Whether what a plan has just sealed should be a block. An event with no cuts is dear there. */
  static boolean suits(SealPlan plan, EventBatch sealed) {
    return plan.cuts().count() > sealed.count() / 2
        && sealed.heldBytes() <= MOST_BYTES
        && sealed.offset(sealed.count() - 1) - sealed.offset(0) <= Integer.MAX_VALUE;
  }

  /** The block of events that it {@link #suits}, good until the next. */
  ByteBuffer encode(SealPlan plan, EventBatch sealed) {
    Cuts cuts = plan.cuts();
    writer.begin(plan.rules());
    for (int event = 0; event < sealed.count(); event++) {
      writer.add(sealed, event, cuts);
    }
    return writer.finish();
  }
}
