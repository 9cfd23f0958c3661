package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.EarlierGroups;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.kafka.groups.OriginWriter.Note;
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
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;

/**
 * Keeps the {@link GroupOrigin}s of the groups that this node answers for in step with what {@link
 * FirstCommits} doesn't see: declared starts, an import's copies, deletions, and positions from
 * before an upgrade or a takeover. Thread-safe.
 */
final class OriginNotes {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A search decodes a whole shard. It finds the groups that nobody has used since they came. */
  private static final Duration SEARCH_EVERY = Duration.ofMinutes(1);

  private static final int MOST_PENDING = 50_000;
  private static final int AT_ONCE = 200;

  private final NodeContext node;
  private final Metadata metadata;
  private final EmbeddedCoordinator coordinator;
  private final IntFunction<CompletableFuture<List<Assignment>>> placedIn;
  private final OriginWriter writer;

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
    writer = coordinator.firstCommits().writer;
    node.env().threads().sharedLoop().every(PERIOD, this::tick);
  }

  /** Soon notes the group, if it has a position on the stream. Cheap if it is noted. */
  void check(String group, String name) {
    Image image = metadata.image();
    StreamInfo stream = OriginWriter.recordedStream(image, name);
    if (stream == null) {
      return;
    }
    GroupOrigin known = GroupOrigin.of(image, stream, group);
    if (known == null || !known.committed() || known.placed() == null) {
      synchronized (this) {
        if (pending.size() < MOST_PENDING) {
          pending.add(new Assignment(group, name));
        }
      }
    }
  }

  /** Completes once most of the keepers have a group's first positions, or earlier ones. */
  CompletableFuture<Void> begin(StreamInfo stream, GroupOrigin origin) {
    var note = new Note(stream, origin);
    if (!writer.fits(note)) {
      String message =
          "New groups with `--start latest` wait, since the cluster has too many groups. Delete the consumer groups that are no longer used.";
      node.alarms().raise(Alarm.of("group-waiting", message).onStream(stream.name()));
      throw Refusal.unavailable(message);
    }
    return writer.add(note);
  }

  /**
   * Lets a group begin afresh, once it has been deleted.
   *
   * @return whether it was noted on any stream
   */
  CompletableFuture<Boolean> forget(String group) {
    return change(
        group,
        metadata.image().all(StreamInfo.TABLE),
        (tx, stream) -> GroupOrigin.forget(tx, stream, group));
  }

  /** The same in some partitions of a stream, once its offsets there are deleted. */
  CompletableFuture<Boolean> forget(String group, StreamInfo stream, List<Integer> deleted) {
    return coordinator
        .positions(group, stream, false)
        .thenApply(stored -> stored.stream().anyMatch(one -> one.committedOffset() >= 0))
        .thenCompose(
            othersLeft ->
                change(
                    group,
                    List.of(stream),
                    (tx, _) -> GroupOrigin.forgetIn(tx, stream, group, deleted, othersLeft)));
  }

  private CompletableFuture<Boolean> change(
      String group, Collection<StreamInfo> streams, BiConsumer<MetadataEdit, StreamInfo> edit) {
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
                      .filter(
                          one ->
                              writer.isUnsaved(one, group)
                                  || GroupOrigin.of(image, one, group) != null)
                      .toList();
              return noted.isEmpty()
                  ? CompletableFuture.completedFuture(false)
                  : writer
                      .edit(tx -> noted.forEach(one -> edit.accept(tx, one)))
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
    Futures.forward(attempt.exceptionally(_ -> lookAgain(these)), written);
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
        .positions(group, stream, false)
        .thenApply(stored -> noteOf(group, stream, stored))
        .exceptionally(
            _ -> {
              lookAgain(List.of(reading));
              return Optional.empty();
            });
  }

  /**
   * A source may drop a group's offsets again, so until the promotion a copy only dates the group.
   */
  private Optional<Note> noteOf(
      String group, StreamInfo stream, List<OffsetFetchResponsePartitions> stored) {
    Image image = metadata.image();
    boolean follows = node.streams().isMirror(image, stream.name());
    var positions = stored.stream().filter(one -> one.committedOffset() >= 0).toList();
    var own =
        positions.stream()
            .filter(one -> one.committedLeaderEpoch() != CommittedOffsets.COPIED || !follows)
            .toList();
    // Release 0.6.0 takes any row for proof of a position.
    if ((Releases.allows(image, Release.V0_7) ? positions : own).isEmpty()) {
      return Optional.empty();
    }
    boolean committed =
        own.stream().anyMatch(one -> one.committedLeaderEpoch() != CommittedOffsets.FIRST);
    return Optional.of(
        new Note(
            stream,
            GroupOrigin.ordinary(stream, group, committed)
                .alsoPlacedIn(
                    own.stream().map(OffsetFetchResponsePartitions::partitionIndex).toList())));
  }

  private CompletableFuture<Boolean> write(List<Optional<Note>> found, boolean converts) {
    var writes = new ArrayList<CompletableFuture<Void>>();
    if (converts) {
      writes.add(writer.edit(EarlierGroups::convertSome));
    }
    found.stream().flatMap(Optional::stream).forEach(note -> writes.add(writer.addIfItFits(note)));
    return Futures.all(writes).thenApply(_ -> true);
  }
}
