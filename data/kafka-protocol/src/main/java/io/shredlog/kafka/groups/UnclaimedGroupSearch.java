package io.shredlog.kafka.groups;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Readership;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.UnclaimedGroup;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Keeps the {@link UnclaimedGroup} rows of one shard's groups up to date, while it leads here. */
public final class UnclaimedGroupSearch {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A search decodes the whole shard, so only a newly watched stream brings one forward. */
  private static final Duration AGAIN_AFTER = Duration.ofMinutes(1);

  private static final int MOST_ON_A_STREAM = 1000;

  private final NodeContext node;
  private final EmbeddedCoordinator coordinator;
  private final CommittedOffsets offsets;
  private final int shard;
  private final Loop loop;
  private long readersVersion = -1;

  /** The ids of the streams that have a reader in no group. */
  private Set<String> watched = Set.of();

  private long dueAtNanos;
  private CompletableFuture<?> searching = Futures.done();

  private UnclaimedGroupSearch(
      NodeContext node, EmbeddedCoordinator coordinator, CommittedOffsets offsets, int shard) {
    this.node = node;
    this.coordinator = coordinator;
    this.offsets = offsets;
    this.shard = shard;
    loop = node.env().threads().sharedLoop();
    dueAtNanos = node.env().clock().nanos();
  }

  public static void start(
      NodeContext node, EmbeddedCoordinator coordinator, CommittedOffsets offsets) {
    for (int shard = 0; shard < node.settings().groupShards(); shard++) {
      var search = new UnclaimedGroupSearch(node, coordinator, offsets, shard);
      search.loop.every(PERIOD, search::look);
    }
  }

  private void look() {
    Image image = node.metadata().image();
    long now = node.env().clock().nanos();
    if (!coordinator.answersFor(shard) || !Releases.allows(image, Release.V0_5)) {
      dueAtNanos = now;
    } else if (searching.isDone()
        && (watchMore(image) || now - dueAtNanos >= 0)
        && !watched.isEmpty()) {
      dueAtNanos = now + AGAIN_AFTER.toNanos();
      searching = offsets.committingIn(shard).thenCompose(this::list);
      loop.when(searching, _ -> {}, _ -> dueAtNanos = now);
    }
  }

  /** Gives whether some stream is watched that wasn't. */
  private boolean watchMore(Image image) {
    Set<String> before = watched;
    if (readersVersion != image.versionOf(Readership.TABLE)) {
      readersVersion = image.versionOf(Readership.TABLE);
      watched =
          image.all(Readership.TABLE).stream()
              .filter(reader -> reader.groups().isEmpty())
              .map(Readership::streamId)
              .collect(Collectors.toSet());
    }
    return !before.containsAll(watched);
  }

  private CompletableFuture<Void> list(Map<String, List<String>> groupsByStream) {
    Image image = node.metadata().image();
    List<UnclaimedGroup> found =
        image.all(StreamInfo.TABLE).stream()
            .filter(stream -> groupsByStream.containsKey(stream.name()))
            .flatMap(
                stream ->
                    UnclaimedGroup.among(
                            groupsByStream.getOrDefault(stream.name(), List.of()),
                            image,
                            stream.id())
                        .stream()
                        .limit(MOST_ON_A_STREAM)
                        .map(group -> new UnclaimedGroup(stream.id(), group)))
            .toList();
    var kept = new HashSet<>(found);
    List<UnclaimedGroup> gone =
        image.all(UnclaimedGroup.TABLE).stream()
            .filter(row -> coordinator.shardOf(row.group()) == shard && !kept.contains(row))
            .toList();
    List<UnclaimedGroup> added =
        found.stream().filter(row -> image.get(UnclaimedGroup.TABLE, row.key()) == null).toList();
    if (gone.isEmpty() && added.isEmpty()) {
      return Futures.done();
    }
    return node.metadata()
        .update(
            tx -> {
              gone.forEach(row -> tx.delete(UnclaimedGroup.TABLE, row.key()));
              added.forEach(row -> tx.put(UnclaimedGroup.TABLE, row.key(), row));
            });
  }
}
