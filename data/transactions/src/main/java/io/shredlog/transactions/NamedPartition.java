package io.shredlog.transactions;

import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.raft.GroupId;
import java.util.Optional;

/** A participant that is a partition, as users know it. */
public record NamedPartition(String stream, int index) {
  /** Nothing if the group is no partition, or its stream has been deleted. */
  public static Optional<NamedPartition> of(Rows rows, GroupId group) {
    return Optional.ofNullable(Placement.find(rows, group))
        .flatMap(
            placement ->
                Optional.ofNullable(placement.streamId())
                    .map(id -> StreamInfo.withId(rows, id))
                    .map(stream -> new NamedPartition(stream.name(), placement.number())));
  }
}
