package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A consumer that has begun to read a stream. A fetch names no group and reaches one leader, so
 * this is how every leader learns whom to expect, and whose commits say how far it has come.
 *
 * @param groups those in which it commits on the stream
 * @param startsOver it has asked a group where to go on, and the group had no position. Until it
 *     commits, it keeps nothing of what it fetches when it stops.
 */
public record Readership(
    String streamId, String consumer, List<String> groups, boolean startsOver) {
  /** By {@link ConsumerInfo#keyOf}. A row goes with its consumer's. */
  public static final Table<Readership> TABLE = new Table<>("readerships", Readership.class);

  private static final int MOST_GROUPS = 100;
  static final int LONGEST_GROUP = 1000;

  public static List<Readership> of(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, ConsumerInfo.keyOf(streamId, ""));
  }

  public String key() {
    return ConsumerInfo.keyOf(streamId, consumer);
  }

  /** The same row, if it has that group already or no room for it. */
  Readership with(@Nullable String group) {
    return group == null
            || groups.contains(group)
            || groups.size() >= MOST_GROUPS
            || group.length() > LONGEST_GROUP
        ? this
        : new Readership(
            streamId,
            consumer,
            Stream.concat(groups.stream(), Stream.of(group)).toList(),
            startsOver);
  }

  Readership without(String group) {
    return new Readership(
        streamId, consumer, groups.stream().filter(one -> !one.equals(group)).toList(), false);
  }

  Readership startingOver() {
    return new Readership(streamId, consumer, groups, true);
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, key(), this);
  }

  public static void remove(MetadataEdit tx, String key) {
    tx.delete(TABLE, key);
  }
}
