package io.shredlog.backup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.LostOffsets;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Restoring;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The steps by which a new cluster becomes a drill: a read-only copy of a backup. */
final class Drills {
  private final NodeContext node;
  private final KeyTables tables;
  private final Ledger ledger;

  Drills(NodeContext node, KeyTables tables) {
    this.node = node;
    this.tables = tables;
    this.ledger = tables.ledger();
  }

  CompletableFuture<RestoreRoutes.Begun> begin(RestoreRoutes.Begin request) {
    return Catalogue.read(ledger)
        .thenCombine(
            tables.identity(), (catalogue, identity) -> begin(request, catalogue, identity))
        .thenCompose(loading -> loading)
        .thenCompose(
            loading ->
                node.metadata()
                    .latest()
                    .thenApply(image -> image.all(StreamInfo.TABLE).stream().map(StreamInfo::id))
                    .thenApply(ids -> new RestoreRoutes.Begun(loading, ids.toList())));
  }

  private CompletableFuture<Boolean> begin(
      RestoreRoutes.Begin request, Catalogue catalogue, Identity identity) {
    BackupInfo backup = catalogue.check(request.claim(), identity, node.metadata().image()).info();
    backup.requireReadable(request.streams().stream().map(StreamInfo::name).toList());
    List<BackupFact.Held> held = catalogue.require(backup.id()).held();
    return node.metadata()
        .transact(tx -> mark(tx, identity, request))
        .thenCompose(
            loading ->
                loading
                    ? prepare(request, backup, identity, held).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  CompletableFuture<Void> open() {
    return Catalogue.read(ledger)
        .thenCompose(catalogue -> node.metadata().update(tx -> open(tx, catalogue)))
        .thenCompose(_ -> node.metadata().awaitSpread());
  }

  private static void open(Transaction tx, Catalogue catalogue) {
    String backup = mark(tx).backup();
    for (BackupFact.Held held : catalogue.require(backup).held()) {
      catalogue.laterPolicy(held).ifPresent(policy -> RestoredGenerations.masked(tx, policy));
    }
    tx.put(Restoring.TABLE, Restoring.KEY, new Restoring(backup, false));
  }

  /** Withdraws all that this cluster declared as a drill, since an owner lists its own disks. */
  CompletableFuture<?> end(Identity identity) {
    return declare("").thenCompose(_ -> Catalogue.write(ledger, drill("", identity, List.of())));
  }

  static void requireLoaded(Rows rows) {
    if (mark(rows).loading()) {
      throw Refusal.conflict("The backup is not wholly loaded. Run the restore again.");
    }
  }

  private static boolean mark(Transaction tx, Identity identity, RestoreRoutes.Begin request) {
    String backup = request.claim().backup();
    Restoring already = Restoring.find(tx);
    if (already != null && already.backup().equals(backup)) {
      return already.loading();
    }
    if (already == null && Takeover.tookOver(identity)) {
      throw Refusal.conflict(
          "This cluster has finished its takeover. A restore needs a new cluster.");
    }
    if (already != null
        || identity.owner()
        || tx.all(StreamInfo.TABLE).stream().anyMatch(Backups::worthSaving)) {
      throw Refusal.conflict(
          "A backup is restored only into a new cluster that shares the old one's keepers."
              + " Use `shredlog local restore`, or `shredlog cluster init --keepers-of`.");
    }
    tx.put(Restoring.TABLE, Restoring.KEY, new Restoring(backup, true));
    return true;
  }

  private static Restoring mark(Rows rows) {
    Restoring restoring = Restoring.find(rows);
    if (restoring == null) {
      throw Refusal.conflict("This cluster is not being restored. See `shredlog backup restore`.");
    }
    return restoring;
  }

  /** Plaintext is declared before any secret is asked for, so a revocation can't miss this copy. */
  private CompletableFuture<Void> prepare(
      RestoreRoutes.Begin request,
      BackupInfo backup,
      Identity identity,
      List<BackupFact.Held> held) {
    List<String> plaintext =
        request.streams().stream()
            .map(StreamInfo::name)
            .filter(backup.plaintext()::contains)
            .toList();
    String description =
        "cluster %s, a drill with plaintext of %s from backup %s"
            .formatted(node.settings().clusterId(), String.join(", ", plaintext), backup.id());
    List<String> names = request.streams().stream().map(StreamInfo::name).toList();
    List<BackupFact.Held> others =
        held.stream()
            .filter(one -> names.contains(one.stream()) && !plaintext.contains(one.stream()))
            .toList();
    return declare(plaintext.isEmpty() ? "" : description)
        .thenCompose(_ -> Catalogue.write(ledger, drill(backup.id(), identity, others)))
        .thenCompose(_ -> node.metadata().awaitSpread())
        .thenCompose(
            _ -> Repeat.forEach(node.env().threads().live(), request.streams(), this::create))
        .thenCompose(
            _ ->
                node.metadata()
                    .update(
                        tx -> {
                          held.forEach(stream -> RestoredGenerations.restored(tx, stream));
                          request.streams().forEach(stream -> LostOffsets.mark(tx, stream.id()));
                          for (ConsumerInfo consumer : request.consumers()) {
                            tx.put(ConsumerInfo.TABLE, consumer.key(), consumer.movedTo(0));
                          }
                        }));
  }

  private BackupFact.Drill drill(String backup, Identity identity, List<BackupFact.Held> held) {
    return new BackupFact.Drill(node.settings().clusterId(), backup, identity.epoch(), held);
  }

  private CompletableFuture<Void> declare(String plaintext) {
    return ledger.note(Ledger.DRILL_NOTES + node.settings().clusterId(), plaintext.getBytes(UTF_8));
  }

  /** What was backed up is sealed throughout if it has a policy, however far its migration was. */
  private CompletableFuture<?> create(StreamInfo stream) {
    if (StreamInfo.withId(node.metadata().image(), stream.id()) != null) {
      return Futures.done();
    }
    return node.streams()
        .create(
            new Streams.NewStream(
                stream.name(),
                stream.partitions(),
                stream.policy() == null ? stream.contents() : StreamInfo.Contents.SEALED,
                stream.policy(),
                stream.retentionMillis(),
                stream.retentionBytes(),
                stream.appendTime(),
                stream.topicSettings()),
            stream.id());
  }
}
