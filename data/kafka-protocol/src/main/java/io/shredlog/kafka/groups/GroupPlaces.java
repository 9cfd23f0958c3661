package io.shredlog.kafka.groups;

import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.readers.GroupOrigin;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of one group on one stream, and so why it lacks a position in a partition.
 *
 * @param origin read before the positions, since it is written after them
 * @param stored what its shard has, by partition
 * @param reset the partitions where it has committed "no offset", as kafkajs does to go to the end
 * @param onlyCopied whether all that it may have had are copies, which an import's source still has
 */
record GroupPlaces(
    @Nullable GroupOrigin origin,
    List<OffsetFetchResponsePartitions> stored,
    Set<Integer> reset,
    boolean onlyCopied) {

  enum Lack {
    /** It has a position after all. */
    NONE,
    /** It asked for the start. kafkajs commits -2 for that. */
    REWOUND,
    /** It asked for the end. */
    RESET,
    /** Where it began is recorded. */
    BEGUN,
    /** It is new here, and where the partition ended when it first asked is stored. */
    NOTED,
    /** It had a position, and nobody knows where. */
    LOST,
    /** The partition is younger than the group. */
    ADDED,
    NEW
  }

  Lack lackIn(int partition) {
    OffsetFetchResponsePartitions at = stored.get(partition);
    if (at.committedOffset() >= 0) {
      return Lack.NONE;
    }
    if (at.committedOffset() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      return Lack.REWOUND;
    }
    if (reset.contains(partition)) {
      return Lack.RESET;
    }
    if (firstIn(partition) >= 0) {
      return Lack.BEGUN;
    }
    if (at.committedLeaderEpoch() == CommittedOffsets.FIRST) {
      return Lack.NOTED;
    }
    if (origin == null) {
      return Lack.NEW;
    }
    if (origin.wasPlacedIn(partition)
        || firstIn(partition) == GroupOrigin.LOST
        || (firsts().isEmpty() && !onlyCopied && hasNothing())) {
      return Lack.LOST;
    }
    return partition < origin.partitions() ? Lack.NEW : Lack.ADDED;
  }

  List<Integer> partitionsThatAre(Lack lack) {
    return IntStream.range(0, stored.size()).filter(p -> lackIn(p) == lack).boxed().toList();
  }

  /** Where it stands or began, if that is known. */
  OptionalLong placeIn(int partition) {
    return switch (lackIn(partition)) {
      case NONE -> OptionalLong.of(stored.get(partition).committedOffset());
      case BEGUN -> OptionalLong.of(firstIn(partition));
      case NOTED -> OptionalLong.of(Long.parseLong(stored.get(partition).metadata()));
      default -> OptionalLong.empty();
    };
  }

  /** A position is stored only after the keepers have saved the first ones. */
  boolean hasSavedFirsts() {
    return !firsts().isEmpty()
        && stored.stream().anyMatch(one -> one.committedOffset() >= 0)
        && !firsts().contains(GroupOrigin.UNBEGUN);
  }

  /** Its row, if it begins now. */
  GroupOrigin asOrigin(String group) {
    List<Long> firsts =
        IntStream.range(0, stored.size())
            .mapToObj(p -> placeIn(p).orElse(lackIn(p) == Lack.LOST ? GroupOrigin.LOST : 0))
            .toList();
    return new GroupOrigin(group, firsts.size(), firsts, false);
  }

  private long firstIn(int partition) {
    return origin == null ? GroupOrigin.UNBEGUN : origin.firstIn(partition);
  }

  private List<Long> firsts() {
    return origin == null ? List.of() : origin.firsts();
  }

  private boolean hasNothing() {
    return reset.isEmpty()
        && stored.stream().allMatch(one -> one.committedOffset() == Committed.NONE);
  }
}
