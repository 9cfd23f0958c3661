package io.shredlog.migration.retire;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.migration.history.History;
import io.shredlog.migration.model.Hosts;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * This disk's copy of an old stream, with the replicas that made it up when it was looked at. What
 * is done to those replicas may be claimed for the disk only while they are all that it has.
 */
public record LocalCopy(NodeContext node, StreamInfo stream, List<History> replicas) {
  /** The copy's row, if the disk is listed. */
  public @Nullable PlaintextCopy row(Rows rows) {
    return rows.get(PlaintextCopy.TABLE, PlaintextCopy.idOf(stream.id(), node.diskId()));
  }

  /**
   * Whether the stream still exists, its placements put no other replica here, and none of these
   * has been swapped.
   */
  public boolean coversPlacements(Rows rows) {
    return StreamInfo.withId(rows, stream.id()) != null
        && replicas.stream().noneMatch(History::isClosed)
        && groups().containsAll(Hosts.groupsOn(rows, stream, node.env().self()));
  }

  /**
   * Whether the disk has no log of any other replica, such as one that has left. If so, its journal
   * has nothing of one either, or of a log that a snapshot has replaced. It blocks.
   */
  public boolean coversDisk() {
    List<GroupId> known = groups();
    boolean covers =
        stream.groups().stream()
            .allMatch(
                group -> known.contains(group) || !node.env().disk().exists(group.logFolder()));
    if (covers) {
      node.groups().logs().purgeDropped();
    }
    return covers;
  }

  /**
   * The least ledger position that any of the replicas' plaintext files is scrubbed to, by that
   * version of the policy.
   */
  public long cleanThrough(int policyVersion) {
    return replicas.stream()
        .flatMapToLong(
            replica -> {
              List<Partition.Segment> files = plaintextOf(replica.partition());
              return files == null
                  ? LongStream.of(0)
                  : files.stream().mapToLong(file -> file.stamp().cleanThrough(policyVersion));
            })
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A replica's plaintext files, or null while its log has yet to catch up with its snapshot. */
  public static @Nullable List<Partition.Segment> plaintextOf(Partition partition) {
    PartitionState state = partition.state();
    try {
      return partition
          .files()
          .segmentsBelow(state.generation() == 0 ? state.appendedEnd() : state.boundary(1));
    } catch (Refusal behind) {
      return null;
    }
  }

  private List<GroupId> groups() {
    return replicas.stream().map(History::group).toList();
  }
}
