package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;

/**
 * An assignment of a quarantined event, in the metadata. A recovery can take it out of its
 * partition's log and leave the event there, under the quarantine key.
 */
public record SavedAssignment(
    String streamId, int partition, long offset, int generation, List<KeyId> owners) {
  /** By {@link #key}. */
  public static final Table<SavedAssignment> TABLE =
      new Table<>("assignments", SavedAssignment.class);

  /** All of a partition's. */
  public static List<SavedAssignment> of(Partition partition, Rows rows) {
    return rows.withPrefix(TABLE, prefixOf(partition.streamId(), partition.id().index()));
  }

  /** Those that the partition must take before it serves its present generation, or leaves it. */
  public static List<SavedAssignment> lackedBy(Partition partition, Rows rows) {
    PartitionState state = partition.state();
    return of(partition, rows).stream()
        .filter(saved -> saved.generation == state.generation())
        .filter(saved -> saved.offset >= state.startOffset())
        .filter(saved -> partition.assignedTo(saved.offset).isEmpty())
        .toList();
  }

  public static String keyOf(String streamId, int partition, long offset) {
    return prefixOf(streamId, partition) + offset;
  }

  public static String prefixOf(String streamId, int partition) {
    return streamId + "/" + partition + "/";
  }

  public String key() {
    return keyOf(streamId, partition, offset);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, key(), this);
  }

  public static void remove(MetadataEdit tx, String key) {
    tx.delete(TABLE, key);
  }
}
