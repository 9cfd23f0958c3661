package io.shredlog.migration.model;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.sealing.KeyId;
import java.util.List;

/**
 * An assignment of a quarantined event, in the metadata. A recovery can take it out of its
 * partition's log and leave the event there, under the quarantine key.
 *
 * @param event as its owners' keys seal it, and under its generation's {@link #secret} besides,
 *     since a later policy may make its clear parts personal. It is empty if it is not kept.
 */
public record SavedAssignment(
    String streamId,
    int partition,
    long offset,
    int generation,
    List<KeyId> owners,
    byte[] nonce,
    byte[] event) {
  /** By {@link #key}. */
  public static final Table<SavedAssignment> TABLE =
      new Table<>("assignments", SavedAssignment.class);

  /** Those that the partition must take before it serves its present generation, or leaves it. */
  public static List<SavedAssignment> lackedBy(Partition partition, Rows rows) {
    PartitionState state = partition.state();
    return rows.withPrefix(TABLE, prefixOf(partition.streamId(), partition.id().index())).stream()
        .filter(saved -> saved.generation == state.generation())
        .filter(saved -> saved.offset >= state.startOffset())
        .filter(saved -> partition.assignedTo(saved.offset).isEmpty())
        .toList();
  }

  public static String keyOf(String streamId, int partition, long offset) {
    return prefixOf(streamId, partition) + offset;
  }

  private static String prefixOf(String streamId, int partition) {
    return streamId + "/" + partition + "/";
  }

  /** The name of the keepers' secret for a generation's events. */
  public static String secretOf(String streamId, int generation) {
    return "assignments/" + streamId + "/" + generation;
  }

  public String key() {
    return keyOf(streamId, partition, offset);
  }

  public String secret() {
    return secretOf(streamId, generation);
  }

  public boolean hasEvent() {
    return event.length > 0;
  }

  public SavedAssignment withoutEvent() {
    return new SavedAssignment(
        streamId, partition, offset, generation, owners, new byte[0], new byte[0]);
  }
}
