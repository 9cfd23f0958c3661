package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;

/**
 * Destroys backups' secrets. A secret is gone once that is committed, but is noted as revoked, and
 * frees erasures, only after a change of the root. That can take as long as keepers are away, so a
 * {@link LogDuty} finishes whatever has begun.
 */
final class Revoker {
  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final Duration SWEEP_EVERY = Duration.ofSeconds(5);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final BackupCopies copies;
  private boolean sweeping;
  private long sweptVersion;
  private long sweptAtNanos;

  Revoker(NodeContext node, Keys keys, BackupCopies copies) {
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
    this.copies = copies;
  }

  void start() {
    Loop loop = node.env().threads().controlLoop();
    LogDuty.start(node, loop, () -> loop.every(LOOK_EVERY, () -> sweepIfDue(loop)));
  }

  /** Destroys the secrets of all of a backup's streams. */
  CompletableFuture<?> revoke(Begun backup) {
    return Futures.all(backup.held().stream().map(held -> revoke(backup, held)).toList());
  }

  /** Revokes what a retirement has made needless, and finishes revocations that were cut short. */
  CompletableFuture<Void> sweep() {
    return Catalogue.read(ledger)
        .thenCompose(
            catalogue -> {
              var steps = new ArrayList<CompletableFuture<Void>>();
              for (Begun backup : catalogue.all(Begun.class)) {
                backup.held().stream()
                    .filter(held -> !catalogue.revoked(backup, held))
                    .filter(
                        held ->
                            catalogue.unreadable(backup, held)
                                || isNeedless(catalogue, backup, held))
                    .forEach(held -> steps.add(revoke(backup, held)));
              }
              return steps.isEmpty()
                  ? CompletableFuture.completedFuture(catalogue)
                  : Futures.all(steps).thenCompose(_ -> Catalogue.read(ledger));
            })
        .thenCompose(copies::unlistSettled);
  }

  private void sweepIfDue(Loop loop) {
    long version = node.metadata().image().versionOf(StreamInfo.TABLE);
    long now = node.env().clock().nanos();
    boolean due = version != sweptVersion || now - sweptAtNanos > SWEEP_EVERY.toNanos();
    if (due && !sweeping && keys.leased() && !keys.readOnly()) {
      sweeping = true;
      sweptVersion = version;
      sweptAtNanos = now;
      loop.when(
          node.alarms().watch("finish revoking backups", sweep()),
          _ -> sweeping = false,
          _ -> sweeping = false);
    }
  }

  /** Whether the stream has left that copy's form behind, and a later backup takes its place. */
  private boolean isNeedless(Catalogue catalogue, Begun backup, Held held) {
    Rows rows = node.metadata().image();
    StreamInfo stream = StreamInfo.withId(rows, held.streamId());
    if (stream == null || stream.policy() == null) {
      return false;
    }
    int oldest = RestoredGenerations.shift(rows, stream) + stream.oldestGeneration();
    boolean retired = oldest > held.generation();
    if (!retired && (stream.migrating() || catalogue.laterPolicy(held).isEmpty())) {
      return false;
    }
    boolean restorable = catalogue.state(backup) == BackupInfo.State.COMPLETE;
    var descent = new Descent(catalogue, stream.id());
    // The later backup may be damaged, which the ledger can't know, so the stream must have them
    // too.
    if (restorable && !descent.leadsToPresent(backup, Recoveries.of(rows, stream))) {
      return false;
    }
    return catalogue.covers(
        stream.id(),
        (later, copy) ->
            (retired ? copy.generation() >= oldest : catalogue.laterPolicy(copy).isEmpty())
                && (!restorable || descent.leads(backup, later)));
  }

  private CompletableFuture<Void> revoke(Begun backup, Held held) {
    return ledger
        .destroySecret(ChunkCipher.secretName(backup.backup(), held.streamId()))
        .thenCompose(
            _ ->
                Catalogue.write(
                    ledger, new BackupFact.StreamRevoked(backup.backup(), held.streamId())));
  }
}
