package io.shredlog.cluster;

import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * The groups to which the cluster has given a stream's end as their first position. A takeover from
 * an earlier backup lacks those positions, and must not let them begin afresh. A stream's groups
 * are spread over many rows, so that noting one writes little.
 */
public record BegunGroups(String key, List<String> groups) {
  private static final Table<BegunGroups> TABLE = new Table<>("begun-groups", BegunGroups.class);

  /** A multiple of the number of shards, so that one shard has all the groups of a row. */
  private static final int ROWS = 192;

  private static final int ROW_CHARS = 32 << 10;
  private static final int CHARS_BESIDE_NAME = 24;
  private static final Duration WAIT = Duration.ofMillis(500);
  private static final Duration RETRY = Duration.ofSeconds(5);

  /** All of a stream's. */
  public static List<String> of(Rows rows, String streamId) {
    return rows.withPrefix(TABLE, streamId + "/").stream()
        .flatMap(row -> row.groups.stream())
        .toList();
  }

  /** With those that only a later commit shows, as before release 0.5.0 or with no controller. */
  public static Set<String> knownOn(Rows rows, String streamId) {
    var groups = new LinkedHashSet<>(of(rows, streamId));
    for (Readership reader : Readership.of(rows, streamId)) {
      ConsumerInfo consumer = rows.get(ConsumerInfo.TABLE, reader.key());
      if (consumer != null && consumer.habits().start() == ConsumerInfo.Start.LATEST) {
        groups.addAll(reader.groups());
      }
    }
    return groups;
  }

  /** Those in the row where a group belongs. */
  public static List<String> beside(Rows rows, StreamInfo stream, String group) {
    BegunGroups row = rows.get(TABLE, keyOf(stream, group));
    return row == null ? List.of() : row.groups;
  }

  /** Whether a group is noted, or may be. */
  public static boolean hasRoom(Rows rows, StreamInfo stream, String group) {
    List<String> row = beside(rows, stream, group);
    return row.contains(group)
        || row.stream().mapToInt(name -> CHARS_BESIDE_NAME + name.length()).sum() < ROW_CHARS;
  }

  /** Notes groups, whatever room there is. */
  public static void add(MetadataEdit tx, StreamInfo stream, Collection<String> groups) {
    if (StreamInfo.withId(tx, stream.id()) != null) {
      change(tx, stream, groups, Set::addAll);
    }
  }

  /** For a stream that is being deleted. */
  public static void forgetAll(MetadataEdit tx, String streamId) {
    tx.withPrefix(TABLE, streamId + "/").forEach(row -> tx.delete(TABLE, row.key));
    DoubtedStarts.forgetAll(tx, streamId);
  }

  /**
   * Forgets a deleted group, whose name may begin afresh. It waits only a moment and never fails.
   */
  public static CompletableFuture<Void> forgetDeleted(NodeContext node, String group) {
    Image image = node.metadata().image();
    List<StreamInfo> streams =
        image.all(StreamInfo.TABLE).stream()
            .filter(
                stream ->
                    beside(image, stream, group).contains(group)
                        || DoubtedStarts.has(image, stream, group, 0))
            .toList();
    if (streams.isEmpty()) {
      return Futures.done();
    }
    var forgotten = new CompletableFuture<Void>();
    RequestScope.apart(
        () ->
            Futures.forward(node.metadata().update(tx -> forgetOn(tx, streams, group)), forgotten));
    return node.env().threads().sharedLoop().within(WAIT, forgotten, "").exceptionally(_ -> null);
  }

  private static void forgetOn(MetadataEdit tx, List<StreamInfo> streams, String group) {
    for (StreamInfo stream : streams) {
      change(tx, stream, List.of(group), Set::removeAll);
      DoubtedStarts.forget(tx, stream, group);
    }
  }

  private static void change(
      MetadataEdit tx,
      StreamInfo stream,
      Collection<String> groups,
      BiPredicate<Set<String>, List<String>> change) {
    groups.stream()
        .collect(Collectors.groupingBy(group -> keyOf(stream, group)))
        .forEach(
            (key, some) -> {
              var row = new LinkedHashSet<>(beside(tx, stream, some.getFirst()));
              if (change.test(row, some)) {
                tx.put(TABLE, key, new BegunGroups(key, List.copyOf(row)));
              }
            });
  }

  static String keyOf(StreamInfo stream, String group) {
    return stream.id() + "/" + Math.abs(group.hashCode() % ROWS);
  }

  /**
   * One node's writes. Reads go on without the controller, so they don't wait long. Thread-safe.
   */
  public static final class Notes {
    private record Name(String streamId, String group) {}

    private final Metadata metadata;
    private final Loop loop;
    private final Map<Name, CompletableFuture<Void>> unsaved = new ConcurrentHashMap<>();

    public Notes(NodeContext node) {
      metadata = node.metadata();
      loop = node.env().threads().sharedLoop();
    }

    /** It waits only a moment and never fails, but goes on trying. */
    public CompletableFuture<Void> note(StreamInfo stream, String group) {
      var name = new Name(stream.id(), group);
      Image image = metadata.image();
      if (!beside(image, stream, group).contains(group)
          && Releases.allows(image, Release.V0_5)
          && unsaved.putIfAbsent(name, new CompletableFuture<>()) == null) {
        RequestScope.apart(() -> save(stream, name));
      }
      CompletableFuture<Void> saving = unsaved.get(name);
      return saving == null
          ? Futures.done()
          : loop.within(WAIT, saving.copy(), "").exceptionally(_ -> null);
    }

    private void save(StreamInfo stream, Name name) {
      var saved =
          metadata
              .update(tx -> add(tx, stream, List.of(name.group)))
              .thenCompose(_ -> metadata.awaitSavedByKeepers().exceptionally(_ -> null));
      loop.when(
          saved,
          _ -> Objects.requireNonNull(unsaved.remove(name)).complete(null),
          _ -> loop.after(RETRY, () -> save(stream, name)));
    }

    /** Forgets deleted groups, in the background. */
    public void forget(StreamInfo stream, Collection<String> groups) {
      if (!groups.isEmpty()) {
        RequestScope.apart(() -> metadata.update(tx -> change(tx, stream, groups, Set::removeAll)));
      }
    }
  }
}
