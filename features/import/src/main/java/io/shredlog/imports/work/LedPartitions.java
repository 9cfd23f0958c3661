package io.shredlog.imports.work;

import io.shredlog.imports.Import;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The partitions that this node leads, of the imports that share a link. */
record LedPartitions(Partitions partitions, Supplier<List<Import>> imports) {
  /** One import's, in order. */
  List<Partition> of(Import row) {
    return IntStream.range(0, row.startOffsets().size())
        .mapToObj(index -> find(row, index))
        .flatMap(Optional::stream)
        .toList();
  }

  /** The imports whose first partition it leads, so that it does what only one node need do. */
  List<Import> firstOf() {
    return imports.get().stream().filter(row -> find(row, 0).isPresent()).toList();
  }

  private Optional<Partition> find(Import row, int index) {
    return partitions
        .find(new PartitionId(row.stream(), index))
        .filter(partition -> partition.streamId().equals(row.streamId()))
        .filter(partition -> partition.replica().status().leading());
  }
}
