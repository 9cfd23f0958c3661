package io.shredlog.kafka.source;

import io.shredlog.log.Partition;
import io.shredlog.log.PartitionId;
import io.shredlog.log.Partitions;
import java.util.Map;
import java.util.TreeMap;

/** The partitions of an imported stream for which this node does the work. */
record LedPartitions(Partitions partitions, Import row) {
  /** Those that it leads now, by number. */
  Map<Integer, Partition> now() {
    Map<Integer, Partition> led = new TreeMap<>();
    for (int index = 0; index < row.startOffsets().size(); index++) {
      partitions
          .find(new PartitionId(row.stream(), index))
          .filter(partition -> partition.streamId().equals(row.streamId()))
          .filter(partition -> partition.replica().status().leading())
          .ifPresent(partition -> led.put(partition.id().index(), partition));
    }
    return led;
  }
}
