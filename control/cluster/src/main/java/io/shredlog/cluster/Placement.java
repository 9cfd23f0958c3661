package io.shredlog.cluster;

import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a Raft group lives. {@link Hosting} brings the group's membership into line with it.
 *
 * @param streamId for a partition, its {@link StreamInfo#id}
 * @param number the partition's or shard's number
 * @param founders the group's first members, for ever
 * @param foundingDisks the founders' disks at that time
 * @param foundingEras those disks' eras at that time; null if all were 0, or none was recorded
 * @param replicas where it should be; the first is the preferred leader
 * @param leaving nodes that keep their replica until the group has removed them
 */
public record Placement(
    GroupKind kind,
    @Nullable String streamId,
    int number,
    List<NodeId> founders,
    List<DiskId> foundingDisks,
    @Nullable List<Long> foundingEras,
    List<NodeId> replicas,
    List<NodeId> leaving) {

  /** By group name. */
  public static final Table<Placement> TABLE = new Table<>("placements", Placement.class);

  /** A group's placement, if it exists. */
  public static @Nullable Placement find(Rows rows, GroupId group) {
    return rows.get(TABLE, group.name());
  }

  /** The placements of a stream's partitions, in no useful order. */
  public static List<Placement> of(Rows rows, StreamInfo stream) {
    return rows.withPrefix(TABLE, GroupKind.partitionPrefix(stream.id()));
  }

  public GroupId group() {
    return streamId == null ? kind.group(number) : GroupKind.partition(streamId, number);
  }

  /** Every node that hosts a replica now. */
  public List<NodeId> hosts() {
    return leaving.isEmpty()
        ? replicas
        : Stream.concat(replicas.stream(), leaving.stream()).toList();
  }

  /** Moves the group. Present hosts that aren't among the new replicas start leaving. */
  public Placement movedTo(List<NodeId> newReplicas) {
    List<NodeId> left = hosts().stream().filter(node -> !newReplicas.contains(node)).toList();
    return new Placement(
        kind, streamId, number, founders, foundingDisks, foundingEras, newReplicas, left);
  }

  /** The same, once the group has removed the nodes that were leaving. */
  public Placement settled() {
    // A founder that leaves deletes its replica, so if it ever returns it is a newcomer.
    List<DiskId> disks =
        IntStream.range(0, founders.size())
            .mapToObj(i -> leaving.contains(founders.get(i)) ? DiskId.NONE : foundingDisks.get(i))
            .toList();
    return new Placement(
        kind, streamId, number, founders, disks, foundingEras, replicas, List.of());
  }

  /** Whether the group was founded on this disk of this node, and has never left it. */
  public boolean foundedOn(NodeId node, DiskId disk) {
    return founders.contains(node) && foundingDisks.get(founders.indexOf(node)).equals(disk);
  }

  /** The era of a founder's disk when the group was founded, or 0. */
  public long foundingEraOf(NodeId node) {
    return foundingEras == null || !founders.contains(node)
        ? 0
        : foundingEras.get(founders.indexOf(node));
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, group().name(), this);
  }

  public static void remove(MetadataEdit tx, GroupId group) {
    tx.delete(TABLE, group.name());
  }
}
