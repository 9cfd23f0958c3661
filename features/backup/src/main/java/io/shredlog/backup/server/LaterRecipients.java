package io.shredlog.backup.server;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Recipients} in the ledger, so that a cluster that takes over also knows those
 * that its backup lacks: its receipts name them, and its erasures wait for what they may have kept.
 */
final class LaterRecipients {
  private static final String ALL = "recipient";
  private static final String NAMED = ALL + "/";
  private static final String SEALED = ALL + "-sealed/";
  private static final String KEPT = ALL + "-kept/";
  private static final byte[] PRESENT = {1};
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final Loop loop;
  private boolean noting;
  private long seenVersion;
  private @Nullable Set<String> noted;

  LaterRecipients(NodeContext node, Keys keys) {
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
    this.loop = node.env().threads().controlLoop();
  }

  /** Gives a cluster that is taking over all that is noted. */
  static CompletableFuture<?> inherit(Ledger ledger, Metadata metadata) {
    return ledger.notes(ALL).thenCompose(notes -> metadata.update(tx -> inherit(tx, notes)));
  }

  private static void inherit(Transaction tx, Map<String, byte[]> notes) {
    Recipients.inherit(tx, namesIn(notes, NAMED));
    namesIn(notes, KEPT)
        .forEach(
            id ->
                PlaintextCopy.NOTE.decode(Objects.requireNonNull(notes.get(KEPT + id))).listIn(tx));
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      namesIn(notes, sealedIn(stream))
          .forEach(name -> Recipients.wasSealed(tx, stream.id(), stream.name(), name));
    }
  }

  private static List<String> namesIn(Map<String, byte[]> notes, String prefix) {
    return notes.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }

  void start() {
    LogDuty.start(node, loop, this::keepNoting);
  }

  private Timer keepNoting() {
    noted = null;
    return loop.every(LOOK_EVERY, this::look);
  }

  private void look() {
    Image image = node.metadata().image();
    long version = Recipients.versionIn(image);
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
            there ->
                node.metadata()
                    .latest()
                    .thenCompose(rows -> replace(there.keySet(), notesOf(rows))));
  }

  private static Map<String, byte[]> notesOf(Rows rows) {
    var notes = new TreeMap<String, byte[]>();
    Recipients.of(rows).forEach(name -> notes.put(NAMED + name, PRESENT));
    Recipients.kept(rows)
        .forEach(copy -> notes.put(KEPT + copy.id(), PlaintextCopy.NOTE.encode(copy)));
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      if (stream.policy() != null) {
        Recipients.sealedConsumers(rows, stream.id())
            .forEach(name -> notes.put(sealedIn(stream) + name, PRESENT));
      }
    }
    return notes;
  }

  private static String sealedIn(StreamInfo stream) {
    return SEALED + stream.id() + "/";
  }

  private CompletableFuture<Set<String>> replace(Set<String> there, Map<String, byte[]> wanted) {
    return Futures.all(
            Stream.concat(wanted.keySet().stream(), there.stream().sorted())
                .filter(name -> wanted.containsKey(name) != there.contains(name))
                .map(name -> ledger.note(name, wanted.getOrDefault(name, new byte[0])))
                .toList())
        .thenApply(_ -> wanted.keySet());
  }
}
