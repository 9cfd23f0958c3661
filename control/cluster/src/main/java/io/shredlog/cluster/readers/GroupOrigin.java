package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says that a group has had a position on a stream. The keepers have it, so it outlasts whatever
 * loses that position, and such a group is never taken for a new one. It goes when the group, all
 * its offsets there or the stream are deleted.
 *
 * @param partitions how many the stream had when the group began
 * @param firsts where it began in each, if it was given the ends. Otherwise it is empty.
 * @param committed whether it has had more than a declared start, or an import's copies
 * @param placed the partitions in which it has had a position, as the words of a {@link BitSet}.
 *     Release 0.6.0 recorded none.
 */
public record GroupOrigin(
    String group,
    int partitions,
    List<Long> firsts,
    boolean committed,
    @Nullable List<Long> placed) {
  /** A first position that an earlier release didn't record. Alone, it stands for them all. */
  public static final long LOST = -1;

  /** In place of a first position where the group has none, or its offset has been deleted. */
  public static final long UNBEGUN = -2;

  /** By {@link ConsumerInfo#keyOf} the stream and the group. */
  public static final Table<GroupOrigin> TABLE =
      Table.lastingByStream("group-origins", GroupOrigin.class);

  private static final int BYTES_BESIDE_NAME = 90;
  private static final int BYTES_OF_OFFSET = 6;

  public GroupOrigin(String group, int partitions, List<Long> firsts, boolean committed) {
    this(group, partitions, firsts, committed, null);
  }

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

  /** Whether the group is known to have had a position in that partition. */
  public boolean wasPlacedIn(int partition) {
    int word = partition / Long.SIZE;
    return placed != null && word < placed.size() && (placed.get(word) & (1L << partition)) != 0;
  }

  /** An offset, {@link #LOST} or {@link #UNBEGUN}. */
  public long firstIn(int partition) {
    if (partition < firsts.size()) {
      return firsts.get(partition);
    }
    return firsts.isEmpty() || partition >= partitions ? UNBEGUN : LOST;
  }

  /** The same, with positions in those partitions too. */
  public GroupOrigin alsoPlacedIn(Collection<Integer> more) {
    BitSet bits = placedBits();
    more.forEach(bits::set);
    return withPlaced(bits);
  }

  /** Whether it says all that a row for an {@link #ordinary} group does. */
  public boolean covers(GroupOrigin ordinary) {
    BitSet lacking = ordinary.placedBits();
    lacking.andNot(placedBits());
    return lacking.isEmpty() && (committed || !ordinary.committed);
  }

  /** Adds what this says to what is known. First positions that are known stand. */
  public void addTo(MetadataEdit tx, StreamInfo stream) {
    StreamInfo now = tx.get(StreamInfo.TABLE, stream.name());
    if (now != null && now.id().equals(stream.id())) {
      merge(tx, stream.id(), of(tx, stream, group));
    }
  }

  void merge(MetadataEdit tx, String streamId, @Nullable GroupOrigin known) {
    tx.put(TABLE, ConsumerInfo.keyOf(streamId, group), known == null ? this : known.with(this));
  }

  private GroupOrigin with(GroupOrigin news) {
    BitSet bits = placedBits();
    bits.or(news.placedBits());
    GroupOrigin begun = firsts.isEmpty() && !news.firsts.isEmpty() ? news : this;
    List<Long> both =
        IntStream.range(0, begun.firsts.size())
            .mapToObj(p -> begun.firstIn(p) == UNBEGUN ? news.firstIn(p) : begun.firstIn(p))
            .toList();
    return new GroupOrigin(group, begun.partitions, both, committed || news.committed)
        .withPlaced(bits);
  }

  /** Lets a group begin afresh. */
  public static void forget(MetadataEdit tx, StreamInfo stream, String group) {
    tx.delete(TABLE, ConsumerInfo.keyOf(stream.id(), group));
    EarlierGroups.forget(tx, stream, group);
  }

  /**
   * Lets a group begin afresh in some partitions. Its age, and what is known of the others, stand.
   *
   * @param othersLeft whether its shard still has a position of it on the stream
   */
  public static void forgetIn(
      MetadataEdit tx,
      StreamInfo stream,
      String group,
      Collection<Integer> deleted,
      boolean othersLeft) {
    GroupOrigin known = of(tx, stream, group);
    GroupOrigin rest = known == null ? null : known.without(deleted);
    forget(tx, stream, group);
    if (rest != null && (othersLeft || rest.knowsOfAPosition())) {
      rest.addTo(tx, stream);
    }
  }

  private GroupOrigin without(Collection<Integer> deleted) {
    Set<Integer> gone = Set.copyOf(deleted);
    BitSet bits = placedBits();
    gone.stream().filter(p -> p >= 0).forEach(bits::clear);
    List<Long> rest =
        IntStream.range(0, firsts.isEmpty() ? 0 : partitions)
            .mapToObj(p -> gone.contains(p) ? UNBEGUN : firstIn(p))
            .toList();
    return new GroupOrigin(group, partitions, rest, committed).withPlaced(bits);
  }

  private boolean knowsOfAPosition() {
    return placed != null || firsts.stream().anyMatch(first -> first != UNBEGUN);
  }

  /** For a stream that is being deleted. */
  static void forgetAll(MetadataEdit tx, String streamId) {
    tx.withPrefix(TABLE, ConsumerInfo.keyOf(streamId, ""))
        .forEach(row -> tx.delete(TABLE, ConsumerInfo.keyOf(streamId, row.group)));
    EarlierGroups.forgetAll(tx, streamId);
  }

  /** About how much of the metadata it takes, once the group has a position in every partition. */
  public long bytes() {
    return BYTES_BESIDE_NAME
        + 2L * group.length()
        + (long) BYTES_OF_OFFSET * firsts.size()
        + partitions / Byte.SIZE;
  }

  private BitSet placedBits() {
    return BitSet.valueOf(
        Stream.ofNullable(placed).flatMap(List::stream).mapToLong(Long::longValue).toArray());
  }

  private GroupOrigin withPlaced(BitSet bits) {
    List<Long> words = bits.isEmpty() ? null : LongStream.of(bits.toLongArray()).boxed().toList();
    return new GroupOrigin(group, partitions, firsts, committed, words);
  }
}
