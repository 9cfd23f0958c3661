package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that a group has had a position on a stream. The keepers have it, so it outlasts whatever
 * loses that position, and such a group is never taken for a new one. It goes when the group, its
 * offsets there or the stream are deleted.
 *
 * @param partitions how many the stream had when the group began
 * @param firsts where it began in each, if it was given the ends. Otherwise it is empty.
 * @param committed whether it has had more than a declared start
 */
public record GroupOrigin(String group, int partitions, List<Long> firsts, boolean committed) {
  /** A first position that an earlier release didn't record. Alone, it stands for them all. */
  public static final long LOST = -1;

  /** By {@link ConsumerInfo#keyOf} the stream and the group. */
  public static final Table<GroupOrigin> TABLE =
      Table.lastingByStream("group-origins", GroupOrigin.class);

  private static final int BYTES_BESIDE_NAME = 90;
  private static final int BYTES_OF_OFFSET = 6;

  /** For a group that has positions of which nothing more is known. */
  public static GroupOrigin ordinary(StreamInfo stream, String group, boolean committed) {
    return new GroupOrigin(group, stream.partitions(), List.of(), committed);
  }

  /** Null for a group that is new to the stream. */
  public static @Nullable GroupOrigin of(Rows rows, StreamInfo stream, String group) {
    GroupOrigin row = rows.get(TABLE, ConsumerInfo.keyOf(stream.id(), group));
    return row == null ? EarlierGroups.originOf(rows, stream, group) : row;
  }

  /** The names of a stream's groups that have commits. */
  static List<String> committingOn(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, ConsumerInfo.keyOf(streamId, "")).stream()
        .filter(GroupOrigin::committed)
        .map(GroupOrigin::group)
        .toList();
  }

  /** Adds what this says to what is known. First positions that are known stand. */
  public void addTo(MetadataEdit tx, StreamInfo stream) {
    StreamInfo now = tx.get(StreamInfo.TABLE, stream.name());
    if (now == null || !now.id().equals(stream.id())) {
      return;
    }
    merge(tx, stream.id(), of(tx, stream, group));
  }

  void merge(MetadataEdit tx, String streamId, @Nullable GroupOrigin known) {
    GroupOrigin begun =
        known == null || (known.firsts.isEmpty() && !firsts.isEmpty()) ? this : known;
    tx.put(
        TABLE,
        ConsumerInfo.keyOf(streamId, group),
        new GroupOrigin(
            group,
            begun.partitions,
            begun.firsts,
            committed || (known != null && known.committed)));
  }

  /** Lets a group begin afresh. */
  public static void forget(MetadataEdit tx, StreamInfo stream, String group) {
    tx.delete(TABLE, ConsumerInfo.keyOf(stream.id(), group));
    EarlierGroups.forget(tx, stream, group);
  }

  /** For a stream that is being deleted. */
  static void forgetAll(MetadataEdit tx, String streamId) {
    tx.withPrefix(TABLE, ConsumerInfo.keyOf(streamId, ""))
        .forEach(row -> tx.delete(TABLE, ConsumerInfo.keyOf(streamId, row.group)));
    EarlierGroups.forgetAll(tx, streamId);
  }

  /** About how much of the metadata it takes. */
  public long bytes() {
    return BYTES_BESIDE_NAME + 2L * group.length() + (long) BYTES_OF_OFFSET * firsts.size();
  }
}
