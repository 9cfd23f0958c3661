package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.EarlierGroups;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;

/**
 * Writes the {@link GroupOrigin}s of the groups that this node answers for. No commit waits for
 * one. Thread-safe.
 */
final class OriginNotes {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A search decodes a whole shard. It finds the groups that nobody has used since they came. */
  private static final Duration SEARCH_EVERY = Duration.ofMinutes(1);

  private static final int MOST_PENDING = 50_000;
  private static final int AT_ONCE = 200;

  /** Clients can draw new names without end, and every node holds every row. */
  private static final long MOST_BYTES = 12 << 20;

  /** The rest is for groups that start at the end, which can't begin without a row. */
  private static final long MOST_ORDINARY_BYTES = 8 << 20;

  private record Note(StreamInfo stream, GroupOrigin origin) {}

  private record Size(long version, long bytes) {}

  private final NodeContext node;
  private final Metadata metadata;
  private final EmbeddedCoordinator coordinator;
  private final IntFunction<CompletableFuture<List<Assignment>>> placedIn;
  private volatile Size size = new Size(-1, 0);

  // Confined to the shared loop.
  private final Map<Integer, Long> searchedAtNanos = new HashMap<>();

  // Guarded by this.
  private final Set<Assignment> pending = new LinkedHashSet<>();
  private List<Assignment> batch = List.of();
  private CompletableFuture<Boolean> writing = CompletableFuture.completedFuture(true);

  /**
   * Starts writing.
   *
   * @param placedIn gives a shard's groups, with the streams on which they have positions
   */
  OriginNotes(
      NodeContext node,
      EmbeddedCoordinator coordinator,
      IntFunction<CompletableFuture<List<Assignment>>> placedIn) {
    this.node = node;
    this.coordinator = coordinator;
    this.placedIn = placedIn;
    metadata = node.metadata();
    node.env().threads().sharedLoop().every(PERIOD, this::tick);
  }

  /** Soon notes the group, if it has a position on the stream. Cheap if it is noted. */
  void check(String group, String name) {
    Image image = metadata.image();
    StreamInfo stream = image.get(StreamInfo.TABLE, name);
    if (stream == null || stream.isOwn()) {
      return;
    }
    GroupOrigin known = GroupOrigin.of(image, stream, group);
    if (known == null || !known.committed()) {
      synchronized (this) {
        if (pending.size() < MOST_PENDING) {
          pending.add(new Assignment(group, name));
        }
      }
    }
  }

  /** Completes once most of the keepers have a group's first positions, or earlier ones. */
  CompletableFuture<Void> begin(StreamInfo stream, GroupOrigin origin) {
    // A drill's rows end with it.
    if (!metadata.isHeldByKeepers()) {
      return Futures.done();
    }
    if (GroupOrigin.of(metadata.image(), stream, origin.group()) == null
        && bytesUsed() + origin.bytes() > MOST_BYTES) {
      String message =
          "New groups with `--start latest` wait, since the cluster has too many groups. Delete the consumer groups that are no longer used.";
      node.alarms().raise(Alarm.of("group-waiting", message).onStream(stream.name()));
      throw Refusal.unavailable(message);
    }
    return metadata.update(tx -> origin.addTo(tx, stream));
  }

  /**
   * Lets a group begin afresh on some streams, once its offsets there are deleted.
   *
   * @return whether it was noted on any
   */
  CompletableFuture<Boolean> forget(String group, Collection<StreamInfo> streams) {
    CompletableFuture<?> noting;
    synchronized (this) {
      noting = batch.stream().anyMatch(one -> one.group().equals(group)) ? writing : Futures.done();
    }
    return noting
        .thenCompose(_ -> metadata.recent())
        .thenCompose(
            image -> {
              List<StreamInfo> noted =
                  streams.stream()
                      .filter(one -> GroupOrigin.of(image, one, group) != null)
                      .toList();
              return noted.isEmpty()
                  ? CompletableFuture.completedFuture(false)
                  : metadata
                      .update(tx -> noted.forEach(one -> GroupOrigin.forget(tx, one, group)))
                      // It may have positions left in other partitions.
                      .thenRun(() -> noted.forEach(one -> check(group, one.name())))
                      .thenApply(_ -> true);
            });
  }

  private void tick() {
    if (!metadata.isHeldByKeepers()) {
      return;
    }
    searchIfDue();
    boolean converts = coordinator.answersFor(0) && EarlierGroups.awaitConversion(metadata.image());
    var written = new CompletableFuture<Boolean>();
    List<Assignment> these;
    synchronized (this) {
      if (!writing.isDone() || (pending.isEmpty() && !converts)) {
        return;
      }
      these = pending.stream().limit(AT_ONCE).toList();
      these.forEach(pending::remove);
      batch = these;
      writing = written;
    }
    var attempt =
        Futures.done()
            .thenCompose(_ -> Futures.all(these.stream().map(this::look).toList()))
            .thenCompose(notes -> write(notes, converts));
    Futures.forward(
        node.alarms().watch("record consumer groups", attempt).exceptionally(_ -> lookAgain(these)),
        written);
  }

  private void searchIfDue() {
    long now = node.env().clock().nanos();
    for (int shard = 0; shard < node.settings().groupShards(); shard++) {
      Long last = searchedAtNanos.get(shard);
      if (!coordinator.answersFor(shard)) {
        searchedAtNanos.remove(shard);
      } else if (last == null || now - last >= SEARCH_EVERY.toNanos()) {
        searchedAtNanos.put(shard, now);
        var _ =
            placedIn
                .apply(shard)
                .thenAccept(all -> all.forEach(one -> check(one.group(), one.stream())));
      }
    }
  }

  private synchronized Boolean lookAgain(List<Assignment> these) {
    return pending.addAll(these);
  }

  /** A row without a position behind it would make the group wait, so the shard is asked. */
  private CompletableFuture<Optional<Note>> look(Assignment reading) {
    String group = reading.group();
    StreamInfo stream = metadata.image().get(StreamInfo.TABLE, reading.stream());
    if (stream == null || !coordinator.answersFor(group)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return coordinator
        .positions(group, stream, true)
        .thenCompose(
            coming ->
                coordinator
                    .positions(group, stream, false)
                    .thenApply(stored -> noteOf(group, stream, coming, stored)))
        .exceptionally(
            _ -> {
              lookAgain(List.of(reading));
              return Optional.empty();
            });
  }

  private Optional<Note> noteOf(
      String group,
      StreamInfo stream,
      List<OffsetFetchResponsePartitions> coming,
      List<OffsetFetchResponsePartitions> stored) {
    Image image = metadata.image();
    boolean follows = node.streams().isMirror(image, stream.name());
    List<Integer> kinds =
        stored.stream()
            .filter(one -> one.committedOffset() >= 0)
            .map(OffsetFetchResponsePartitions::committedLeaderEpoch)
            .filter(kind -> kind != CommittedOffsets.COPIED || !follows)
            .toList();
    boolean committed = kinds.stream().anyMatch(kind -> kind != CommittedOffsets.FIRST);
    if (!committed
        && coming.stream()
            .anyMatch(one -> one.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code())) {
      lookAgain(List.of(new Assignment(group, stream.name())));
    }
    return kinds.isEmpty() || (!committed && GroupOrigin.of(image, stream, group) != null)
        ? Optional.empty()
        : Optional.of(new Note(stream, GroupOrigin.ordinary(stream, group, committed)));
  }

  private CompletableFuture<Boolean> write(List<Optional<Note>> found, boolean converts) {
    var notes = new ArrayList<Note>();
    long room = MOST_ORDINARY_BYTES - bytesUsed();
    for (Note note : found.stream().flatMap(Optional::stream).toList()) {
      if (GroupOrigin.of(metadata.image(), note.stream, note.origin.group()) != null) {
        notes.add(note);
      } else if (note.origin.bytes() <= room) {
        room -= note.origin.bytes();
        notes.add(note);
      } else {
        String message =
            "The cluster has too many consumer groups to record new ones. If a recovery loses such a group's commits, it goes by auto.offset.reset, and may skip events. Delete the groups that are no longer used.";
        node.alarms().raise(Alarm.of("groups-unrecorded", message), SEARCH_EVERY.multipliedBy(2));
      }
    }
    if (notes.isEmpty() && !converts) {
      return CompletableFuture.completedFuture(true);
    }
    return metadata.transact(
        tx -> {
          if (converts) {
            EarlierGroups.convertSome(tx);
          }
          notes.forEach(note -> note.origin.addTo(tx, note.stream));
          return true;
        });
  }

  private long bytesUsed() {
    Image image = metadata.image();
    Size known = size;
    if (known.version != image.versionOf(GroupOrigin.TABLE)) {
      long bytes = image.all(GroupOrigin.TABLE).stream().mapToLong(GroupOrigin::bytes).sum();
      known = new Size(image.versionOf(GroupOrigin.TABLE), bytes);
      size = known;
    }
    return known.bytes;
  }
}
