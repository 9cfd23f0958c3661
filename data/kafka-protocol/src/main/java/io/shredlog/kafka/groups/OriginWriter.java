package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.env.Futures;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes this node's changes to {@link GroupOrigin}s in the order in which they came, many in one
 * edit, and bounds the rows. Each completes once most of the keepers have it. Thread-safe.
 */
final class OriginWriter {
  private static final int AT_ONCE = 200;

  private static final Duration ALARM_LASTS = Duration.ofMinutes(2);

  /** Clients can draw new names without end, and every node holds every row. */
  private static final long MOST_BYTES = 12 << 20;

  /** The rest is for groups that start at the end, which can't begin without a row. */
  private static final long MOST_ORDINARY_BYTES = 8 << 20;

  /** Something to add to a group's row. */
  record Note(StreamInfo stream, GroupOrigin origin) {}

  private record Change(Consumer<MetadataEdit> edit, CompletableFuture<Void> saved) {}

  private record Size(long version, long bytes) {}

  private final NodeContext node;
  private final Metadata metadata;
  private volatile Size size = new Size(-1, 0);

  // Guarded by this.
  private final Queue<Change> waiting = new ArrayDeque<>();
  private boolean writing;

  /** Rows whose last change the keepers may lack. The controller has it before they do. */
  private final Map<String, Change> unsaved = new HashMap<>();

  OriginWriter(NodeContext node) {
    this.node = node;
    metadata = node.metadata();
  }

  /** Null if groups get no rows on it. Every group starts at the erasure topic's first notice. */
  static @Nullable StreamInfo recordedStream(Image image, String name) {
    StreamInfo stream = image.get(StreamInfo.TABLE, name);
    return stream == null || stream.isOwn() ? null : stream;
  }

  /** Whether the group has a row, or there is room for one. If not, it raises an alarm. */
  boolean fits(Note note) {
    boolean ordinary = note.origin.firsts().isEmpty();
    if (!metadata.isHeldByKeepers()
        || known(note) != null
        || bytesUsed() + note.origin.bytes() <= (ordinary ? MOST_ORDINARY_BYTES : MOST_BYTES)) {
      return true;
    }
    String message =
        "The cluster has too many consumer groups to record new ones. Their commits are refused, and those with `--start latest` will wait. Delete the groups that are no longer used.";
    node.alarms().raise(Alarm.of("groups-unrecorded", message), ALARM_LASTS);
    return false;
  }

  /** Done at once if the keepers have all that an ordinary group's note says. */
  CompletableFuture<Void> addIfItFits(Note note) {
    GroupOrigin known = known(note);
    boolean isSaved =
        known != null && known.covers(note.origin) && !isUnsaved(note.stream, note.origin.group());
    return isSaved || !fits(note) ? Futures.done() : add(note);
  }

  CompletableFuture<Void> add(Note note) {
    // A drill's rows end with it.
    if (!metadata.isHeldByKeepers()) {
      return Futures.done();
    }
    var change = new Change(tx -> note.origin.addTo(tx, note.stream), new CompletableFuture<>());
    String key = ConsumerInfo.keyOf(note.stream.id(), note.origin.group());
    synchronized (this) {
      unsaved.put(key, change);
    }
    return submit(change).thenRun(() -> saved(key, change));
  }

  CompletableFuture<Void> edit(Consumer<MetadataEdit> edit) {
    return submit(new Change(edit, new CompletableFuture<>()));
  }

  synchronized boolean isUnsaved(StreamInfo stream, String group) {
    return unsaved.containsKey(ConsumerInfo.keyOf(stream.id(), group));
  }

  private synchronized void saved(String key, Change change) {
    unsaved.remove(key, change);
  }

  private CompletableFuture<Void> submit(Change change) {
    synchronized (this) {
      waiting.add(change);
      if (writing) {
        return change.saved;
      }
      writing = true;
    }
    writeSoon();
    return change.saved;
  }

  private void writeSoon() {
    RequestScope.apart(() -> node.env().threads().sharedLoop().execute(this::write));
  }

  private void write() {
    List<Change> batch = takeBatch();
    if (batch.isEmpty()) {
      return;
    }
    CompletableFuture<Void> written =
        Futures.done()
            .thenCompose(_ -> metadata.update(tx -> batch.forEach(one -> one.edit.accept(tx))));
    var _ =
        node.alarms()
            .watch("record consumer groups", written)
            .whenComplete(
                (_, error) -> {
                  // After a failure, those behind would each wait as long again, while their
                  // senders add more.
                  Stream.concat(
                          batch.stream(), error == null ? Stream.empty() : takeRest().stream())
                      .forEach(one -> Futures.forward(written, one.saved));
                  writeSoon();
                });
  }

  private synchronized List<Change> takeBatch() {
    var batch = new ArrayList<Change>();
    while (batch.size() < AT_ONCE && !waiting.isEmpty()) {
      batch.add(waiting.remove());
    }
    writing = !batch.isEmpty();
    return batch;
  }

  private synchronized List<Change> takeRest() {
    List<Change> rest = List.copyOf(waiting);
    waiting.clear();
    return rest;
  }

  private @Nullable GroupOrigin known(Note note) {
    return GroupOrigin.of(metadata.image(), note.stream, note.origin.group());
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
