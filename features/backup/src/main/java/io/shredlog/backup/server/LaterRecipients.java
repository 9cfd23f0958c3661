package io.shredlog.backup.server;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.Restoring;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the names of the {@link Recipients} in the ledger, so that the receipts of a cluster that
 * takes over also name those that came after its backup.
 */
final class LaterRecipients {
  private static final String NOTES = "recipient/";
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

  static CompletableFuture<List<String>> read(Ledger ledger) {
    return ledger
        .notes(NOTES)
        .thenApply(
            notes -> notes.keySet().stream().map(name -> name.substring(NOTES.length())).toList());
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
    if (!Recipients.of(image).equals(noted)) {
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
    return read(ledger)
        .thenCompose(
            there ->
                node.metadata()
                    .latest()
                    .thenCompose(rows -> replace(Set.copyOf(there), Recipients.of(rows))));
  }

  private CompletableFuture<Set<String>> replace(Set<String> there, Set<String> wanted) {
    return Futures.all(
            Stream.concat(wanted.stream(), there.stream().sorted())
                .filter(name -> wanted.contains(name) != there.contains(name))
                .map(
                    name -> ledger.note(NOTES + name, there.contains(name) ? new byte[0] : PRESENT))
                .toList())
        .thenApply(_ -> wanted);
  }
}
