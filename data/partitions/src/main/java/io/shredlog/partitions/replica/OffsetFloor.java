package io.shredlog.partitions.replica;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.RestoredPartition;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.PartitionId;

/**
 * The least offset that a partition's first produced event may have, by one image of the metadata.
 * Consumers may stand at any offset that an earlier log gave out: that of a deleted stream of the
 * same name, of a copy's original, or of a partition that was lost.
 */
public final class OffsetFloor {
  private final Image image;
  private final Streams streams;
  private final PartitionId id;
  private final String streamId;

  OffsetFloor(Image image, Streams streams, PartitionId id, String streamId) {
    this.image = image;
    this.streams = streams;
    this.id = id;
    this.streamId = streamId;
  }

  /** Where an empty log goes on from, unless it is loaded. */
  long start() {
    return UsedOffsets.isImported(image, streamId, id.index())
        ? 0
        : UsedOffsets.firstIn(image, id.stream(), streamId);
  }

  /** How many times a log that ends there must skip {@link LostOffsets#SKIP} offsets. */
  long skipsFrom(long endOffset) {
    return Math.max(
        Math.max(ownSkipsFrom(endOffset), LostOffsets.skipsFrom(image, streamId, endOffset)),
        UsedOffsets.skipsPastLostNames(image, streamId, id.index(), endOffset));
  }

  /** Whether the partition has been restored in place, to go on from beyond a log's end. */
  boolean restoreHasPassed(long endOffset) {
    return ownSkipsFrom(endOffset) > 0;
  }

  private long ownSkipsFrom(long endOffset) {
    RestoredPartition restored = RestoredPartition.find(image, streamId, id.index());
    return restored == null ? 0 : restored.era() - endOffset / LostOffsets.SKIP;
  }

  /** Whether another log's events may yet be loaded, at their own offsets. */
  boolean awaitsLoad() {
    return id.stream().startsWith(StreamInfo.OWN_PREFIX)
        || streams.isMirror(image, id.stream())
        || Restoring.find(image) != null
        || LostOffsets.marked(image, streamId, id.index());
  }

  /** Whether producers may have written to an earlier stream of this name. */
  public boolean hadNamesake() {
    return UsedOffsets.hadNamesake(image, id.stream(), streamId);
  }
}
