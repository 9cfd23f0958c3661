package io.shredlog.backup.server;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.cluster.readers.ConsumerNotes;
import io.shredlog.cluster.readers.ConsumerNotes.Reader;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a consumer's name in the ledger from its first fetch until the keepers have saved metadata
 * that has it. Then it marks the consumer for {@link ConsumerNotes}, and deletes the note.
 */
final class RecipientNotes {
  private static final String ALL = "recipient";
  private static final String SEALED = ALL + "-sealed/";

  // Release 0.3.0 kept a note of every recipient.
  private static final String NAMED = ALL + "/";
  private static final String KEPT = ALL + "-kept/";

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final Loop loop;
  private final NotedConsumers consumers;
  private CompletableFuture<?> settling = Futures.done();
  private long settledVersion;

  RecipientNotes(NodeContext node, Keys keys) {
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
    this.consumers = new NotedConsumers(ledger);
    this.loop = node.env().threads().controlLoop();
  }

  /** Gives a cluster that is taking over all that is noted. */
  static CompletableFuture<?> inherit(Ledger ledger, Metadata metadata) {
    return ledger
        .notes(ALL)
        .thenCompose(
            notes -> metadata.update(tx -> notes.forEach((name, note) -> inherit(tx, name, note))));
  }

  private static void inherit(MetadataEdit tx, String name, byte[] note) {
    if (name.startsWith(NAMED)) {
      Recipients.inherit(tx, List.of(name.substring(NAMED.length())));
    } else if (name.startsWith(KEPT)) {
      PlaintextCopy.NOTE.decode(note).listIn(tx);
    } else if (name.startsWith(SEALED)) {
      int slash = name.indexOf('/', SEALED.length());
      Recipients.inheritSealed(
          tx, name.substring(SEALED.length(), slash), name.substring(slash + 1));
    }
  }

  void start() {
    node.consumers()
        .notes()
        .noteBy(
            node.env().clock(),
            reader -> node.alarms().watch("note a new consumer, which waits", note(reader)));
    LogDuty.start(
        node,
        loop,
        () -> {
          settledVersion = -1;
          return loop.every(LOOK_EVERY, this::look);
        });
  }

  private CompletableFuture<Void> note(Reader reader) {
    Image image = node.metadata().image();
    Restoring drill = Restoring.find(image);
    if (drill != null) {
      return new DrillReaders(ledger)
          .note(image, drill.nameIn(node.settings().clusterId()), reader);
    }
    return reader.sealedStreamId() == null
        ? consumers.noteServed(reader.name())
        : ledger.note(sealedNote(reader), new byte[] {1});
  }

  private static String sealedNote(Reader reader) {
    return SEALED + reader.sealedStreamId() + "/" + reader.name();
  }

  private void look() {
    Image image = node.metadata().image();
    long version = Recipients.versionIn(image);
    if (!settling.isDone()
        || version == settledVersion
        || !keys.leased()
        || keys.readOnly()
        || Restoring.find(image) != null) {
      return;
    }
    boolean changed = !ConsumerNotes.marked(image).equals(readersIn(image));
    if (changed) {
      // A node may note a consumer until the consumer's mark reaches it.
      loop.after(Duration.ofSeconds(2), () -> settledVersion = -1);
    }
    if (changed || settledVersion < 0) {
      settling = node.alarms().watch("note who has been given personal data", settle());
      loop.when(settling, _ -> {}, _ -> settledVersion = -1);
    }
    settledVersion = version;
  }

  /** The metadata is read last, so that it is no older than any note. */
  private CompletableFuture<?> settle() {
    return ledger
        .notes(ALL)
        .thenCompose(
            notes ->
                node.metadata()
                    .latest()
                    .thenCompose(rows -> settle(notes.keySet(), readersIn(rows))));
  }

  private CompletableFuture<?> settle(Set<String> notes, Set<Reader> readers) {
    return node.metadata()
        .awaitSavedByKeepers()
        .thenCompose(_ -> node.metadata().update(tx -> ConsumerNotes.markOnly(tx, readers)))
        .thenCompose(
            _ -> Futures.all(notes.stream().map(name -> ledger.note(name, new byte[0])).toList()))
        .thenCompose(_ -> consumers.served())
        .thenCompose(
            served ->
                Futures.all(
                    served.stream()
                        .filter(name -> readers.contains(new Reader(name, null)))
                        .map(consumers::dropServed)
                        .toList()));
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
}
