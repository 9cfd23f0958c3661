package io.shredlog.backup.server;

import io.shredlog.cluster.ConsumerNotes;
import io.shredlog.cluster.ConsumerNotes.Reader;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import io.shredlog.env.Timer;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Recipients} in the ledger, so that a cluster that takes over also knows those
 * that its backup lacks: its receipts name them, and its erasures wait for what they may have kept.
 * It marks in the metadata whom the ledger has, for {@link ConsumerNotes}.
 */
final class LaterRecipients {
  private static final String ALL = "recipient";
  private static final String NAMED = ALL + "/";
  private static final String SEALED = ALL + "-sealed/";
  private static final String KEPT = ALL + "-kept/";
  private static final byte[] PRESENT = {1};
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  /** A node may note a consumer until the consumer's mark reaches it. */
  private static final Duration TIDY_AFTER = Duration.ofSeconds(2);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final Loop loop;
  private final NotedConsumers consumers;

  private boolean noting;
  private boolean marking;
  private long seenVersion;
  private @Nullable Set<String> noted;

  LaterRecipients(NodeContext node, Keys keys) {
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
    this.consumers = new NotedConsumers(ledger);
    this.loop = node.env().threads().controlLoop();
  }

  /** Gives a cluster that is taking over all that is noted. */
  static CompletableFuture<?> inherit(Ledger ledger, Metadata metadata) {
    return ledger.notes(ALL).thenCompose(notes -> metadata.update(tx -> inherit(tx, notes)));
  }

  private static void inherit(MetadataEdit tx, Map<String, byte[]> notes) {
    Recipients.inherit(tx, namesIn(notes, NAMED));
    namesIn(notes, KEPT)
        .forEach(
            id ->
                PlaintextCopy.NOTE.decode(Objects.requireNonNull(notes.get(KEPT + id))).listIn(tx));
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      namesIn(notes, sealedIn(stream.id()))
          .forEach(name -> Recipients.wasSealed(tx, stream.id(), stream.name(), name));
      if (stream.migrating()) {
        Recipients.countOnceSealed(tx, stream.id());
      }
    }
  }

  private static List<String> namesIn(Map<String, byte[]> notes, String prefix) {
    return notes.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  void start() {
    node.consumers()
        .notes()
        .noteBy(
            node.env().clock(),
            reader -> node.alarms().watch("note a new consumer, which waits", noteNew(reader)));
    LogDuty.start(node, loop, this::keepNoting);
  }

  private CompletableFuture<Void> noteNew(Reader reader) {
    Image image = node.metadata().image();
    Restoring drill = Restoring.find(image);
    if (drill != null) {
      return new DrillReaders(ledger)
          .note(image, drill.nameIn(node.settings().clusterId()), reader);
    }
    return reader.sealedStreamId() == null
        ? consumers.noteServed(reader.name())
        : ledger.note(nameOf(reader), PRESENT);
  }

  private Timer keepNoting() {
    noted = null;
    return loop.every(LOOK_EVERY, this::look);
  }

  private void look() {
    Image image = node.metadata().image();
    long version = Recipients.versionIn(image);
    if (!noting && !marking && Releases.allows(image, Release.V0_4)) {
      marking = true;
      noted = null;
    }
    if (noting
        || (noted != null && version == seenVersion)
        || !keys.leased()
        || keys.readOnly()
        || Restoring.find(image) != null) {
      return;
    }
    seenVersion = version;
    if (!notesOf(image).keySet().equals(noted)) {
      noting = true;
      loop.when(
          node.alarms().watch("note who has been given personal data", note()),
          this::finished,
          _ -> finished(null));
    }
  }

  private void finished(@Nullable Set<String> names) {
    noting = false;
    noted = names;
  }

  /** The metadata is read last, so that it is no older than any note. */
  private CompletableFuture<Set<String>> note() {
    return ledger
        .notes(ALL)
        .thenCompose(
            there -> node.metadata().latest().thenCompose(rows -> replace(there.keySet(), rows)));
  }

  private static Set<Reader> readersIn(Rows rows) {
    var readers = new LinkedHashSet<Reader>();
    Recipients.of(rows).forEach(name -> readers.add(new Reader(name, null)));
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      if (stream.policy() != null) {
        Recipients.sealedConsumers(rows, stream.id())
            .forEach(name -> readers.add(new Reader(name, stream.id())));
      }
    }
    return readers;
  }

  private static Map<String, byte[]> notesOf(Rows rows) {
    var notes = new TreeMap<String, byte[]>();
    readersIn(rows).forEach(reader -> notes.put(nameOf(reader), PRESENT));
    Recipients.kept(rows)
        .forEach(copy -> notes.put(KEPT + copy.id(), PlaintextCopy.NOTE.encode(copy)));
    return notes;
  }

  private static String nameOf(Reader reader) {
    String streamId = reader.sealedStreamId();
    return (streamId == null ? NAMED : sealedIn(streamId)) + reader.name();
  }

  private static String sealedIn(String streamId) {
    return SEALED + streamId + "/";
  }

  /** A note is written before its mark, and deleted after it. */
  private CompletableFuture<Set<String>> replace(Set<String> there, Rows rows) {
    Map<String, byte[]> wanted = notesOf(rows);
    List<String> lacking = wanted.keySet().stream().filter(name -> !there.contains(name)).toList();
    List<String> spare = there.stream().filter(name -> !wanted.containsKey(name)).toList();
    if (!lacking.isEmpty()) {
      loop.after(TIDY_AFTER, () -> noted = null);
    }
    return write(lacking, wanted)
        .thenCompose(_ -> mark(rows))
        .thenCompose(_ -> write(spare, wanted))
        .thenCompose(_ -> consumers.served())
        .thenCompose(
            served ->
                Futures.all(
                    served.stream()
                        .filter(name -> wanted.containsKey(NAMED + name))
                        .map(consumers::dropServed)
                        .toList()))
        .thenApply(_ -> wanted.keySet());
  }

  private CompletableFuture<?> write(List<String> names, Map<String, byte[]> wanted) {
    return Futures.all(
        names.stream()
            .map(name -> ledger.note(name, wanted.getOrDefault(name, new byte[0])))
            .toList());
  }

  private CompletableFuture<Void> mark(Rows rows) {
    Set<Reader> readers = readersIn(rows);
    return Releases.allows(rows, Release.V0_4)
        ? node.metadata().update(tx -> ConsumerNotes.markOnly(tx, readers))
        : Futures.done();
  }
}
