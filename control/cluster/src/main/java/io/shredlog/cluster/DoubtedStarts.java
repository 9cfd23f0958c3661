package io.shredlog.cluster;

import io.shredlog.env.Futures;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The groups that had begun at a stream's end before a recovery that may have lost their positions.
 * One that lacks a position is not new, and would skip events if it were given the end again.
 *
 * @param key that of the same groups' row of {@link BegunGroups}
 * @param groups for each, how many partitions the stream had at the recovery
 */
public record DoubtedStarts(String key, SortedMap<String, Integer> groups) {
  private static final Table<DoubtedStarts> TABLE =
      new Table<>("doubted-starts", DoubtedStarts.class);
  private static final int ROWS_AT_ONCE = 16;

  private record Share(StreamInfo stream, List<String> groups) {
    boolean isIn(Rows rows) {
      return groups.stream().allMatch(group -> has(rows, stream, group, stream.partitions() - 1));
    }

    void addTo(MetadataEdit tx) {
      if (StreamInfo.withId(tx, stream.id()) != null && !isIn(tx)) {
        String key = BegunGroups.keyOf(stream, groups.getFirst());
        var all = new TreeMap<>(of(tx, key));
        groups.forEach(group -> all.merge(group, stream.partitions(), Math::max));
        tx.put(TABLE, key, new DoubtedStarts(key, all));
      }
    }
  }

  /** Whether the group may have had a position in that partition. */
  public static boolean has(Rows rows, StreamInfo stream, String group, int partition) {
    return partition < of(rows, BegunGroups.keyOf(stream, group)).getOrDefault(group, 0);
  }

  /** All of a stream's. */
  public static Set<String> on(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, streamId + "/").stream()
        .flatMap(row -> row.groups.keySet().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Puts groups in doubt in all of a stream's partitions. */
  public static void add(MetadataEdit tx, StreamInfo stream, Collection<String> groups) {
    groups.stream()
        .collect(Collectors.groupingBy(group -> BegunGroups.keyOf(stream, group)))
        .forEach((_, some) -> new Share(stream, some).addTo(tx));
  }

  /** Call it before one shard of the consumer groups is recovered. */
  public static CompletableFuture<Void> noteShard(NodeContext node, int shard) {
    int shards = node.settings().groupShards();
    return note(node, _ -> true, group -> Math.abs(group.hashCode() % shards) == shard);
  }

  /**
   * Call it before a partition goes on from an image. If all the nodes were restored together, the
   * consumer groups have gone back too, though they need no recovery.
   */
  public static CompletableFuture<Void> noteStream(NodeContext node, String streamId) {
    return note(node, stream -> stream.id().equals(streamId), _ -> true);
  }

  private static CompletableFuture<Void> note(
      NodeContext node, Predicate<StreamInfo> streams, Predicate<String> groups) {
    Image image = node.metadata().image();
    var due = new ArrayList<Share>();
    for (StreamInfo stream : image.all(StreamInfo.TABLE).stream().filter(streams).toList()) {
      BegunGroups.knownOn(image, stream.id()).stream()
          .filter(groups)
          .collect(Collectors.groupingBy(group -> BegunGroups.keyOf(stream, group)))
          .forEach((_, some) -> due.add(new Share(stream, some)));
    }
    due.removeIf(share -> share.isIn(image));
    if (due.isEmpty() || !Releases.allows(image, Release.V0_5)) {
      return Futures.done();
    }
    return Repeat.forEach(
        node.env().threads().live(),
        due.stream().gather(Gatherers.windowFixed(ROWS_AT_ONCE)).toList(),
        some -> node.metadata().update(tx -> some.forEach(share -> share.addTo(tx))));
  }

  /** For a group that has been deleted. */
  static void forget(MetadataEdit tx, StreamInfo stream, String group) {
    String key = BegunGroups.keyOf(stream, group);
    var left = new TreeMap<>(of(tx, key));
    if (left.remove(group) != null) {
      tx.put(TABLE, key, new DoubtedStarts(key, left));
    }
  }

  /** For a stream that is being deleted. */
  static void forgetAll(MetadataEdit tx, String streamId) {
    tx.withPrefix(TABLE, streamId + "/").forEach(row -> tx.delete(TABLE, row.key));
  }

  private static Map<String, Integer> of(Rows rows, String key) {
    DoubtedStarts row = rows.get(TABLE, key);
    return row == null ? Map.of() : row.groups;
  }
}
