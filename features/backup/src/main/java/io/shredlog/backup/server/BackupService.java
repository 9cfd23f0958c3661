package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.backup.api.RestoreRoutes.Unaccounted;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.env.Env;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.compaction.CompactionPause;
import io.shredlog.partitions.quarantine.Quarantines;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts a log node's part in backups and restores. */
public final class BackupService {
  private BackupService() {}

  public static void start(
      NodeContext node, Keys keys, Partitions partitions, CarriedRows imports) {
    Env env = node.env();
    KeyTables tables = keys.tables();
    var cipher = new ChunkCipher(tables.ledger(), env.entropy(), env.threads().bulk());
    var copies = new BackupCopies(node, keys);
    var chunks = new PartitionCalls(node, keys, partitions, cipher);
    var revoker = new Revoker(node, keys, copies);
    var backups = new Backups(node, keys, cipher, copies, revoker, imports);
    var drills = new Drills(node, keys, imports);
    var takeover = new Takeover(node, keys, copies, drills, new Quarantines(node, keys), imports);
    var gaps = new KeyGaps(node, tables);
    copies.start();
    revoker.start();
    new RecipientNotes(node, keys).start();
    new DrillWatch(node, keys, copies).start();
    new OffsetEras(node, keys, partitions).start();
    new OrphanedSecrets(node, keys, imports).start();
    chunks.serve();
    new PartitionRestores(node, tables).serve();

    AdminApi admin = node.admin();
    admin.serve(
        BackupRoutes.NEW_ID,
        (_, asked) -> CompletableFuture.completedFuture(backups.newId(asked.after())));
    new KeyRecovery(node, keys, imports).serve(admin);
    admin.serve(
        BackupRoutes.BEGIN,
        (by, begin) ->
            backups
                .begin(by, begin)
                .thenCompose(
                    outline -> CompactionPause.begin(node, outline.id()).thenApply(_ -> outline)));
    admin.serve(BackupRoutes.BOUNDS, (_, place) -> chunks.bounds(place));
    admin.serve(BackupRoutes.EVENTS, (_, from) -> chunks.read(from));
    admin.serve(BackupRoutes.SHARE, (_, share) -> cipher.share(share));
    admin.serve(
        BackupRoutes.KEYS,
        (_, from) ->
            from.salvage()
                ? tables.salvage(from.shard(), from.first(), from.count())
                : tables.read(from.shard(), from.first(), from.count()));
    admin.serve(BackupRoutes.FEEDS, (_, _) -> backups.feeds());
    admin.serve(BackupRoutes.COPIES, (_, _) -> backups.copies());
    admin.serve(
        BackupRoutes.FINISH,
        (_, finish) -> thenUnpause(node, finish.backup(), backups.finish(finish)));
    admin.serve(BackupRoutes.LIST, (_, _) -> backups.list());
    admin.serve(BackupRoutes.CHECK, (_, claim) -> backups.check(claim));
    admin.serve(BackupRoutes.SEARCH, (_, search) -> chunks.search(search));
    admin.serve(BackupRoutes.SOUND, (_, stream) -> backups.noteSound(stream));
    admin.serve(
        BackupRoutes.REVOKE,
        (_, of) -> thenUnpause(node, of.backup(), backups.revoke(of.backup())));

    admin.serve(RestoreRoutes.BEGIN, (_, begin) -> drills.begin(begin));
    admin.serve(
        RestoreRoutes.KEYS,
        (_, load) ->
            gaps.screen(
                load.shard(), load.rows(), rows -> tables.load(load.shard(), load.first(), rows)));
    admin.serve(RestoreRoutes.ASSIGNMENTS, (_, load) -> chunks.assign(load));
    admin.serve(RestoreRoutes.LATER_ASSIGNMENTS, (_, place) -> chunks.assignLater(place));
    admin.serve(RestoreRoutes.DELETIONS, (_, load) -> chunks.inherit(load));
    admin.serve(RestoreRoutes.EVENTS, (_, load) -> chunks.load(load));
    new RestoreChanges(node, tables).serve();
    admin.serve(RestoreRoutes.OPEN, (_, loaded) -> drills.open(loaded));
    admin.serve(RestoreRoutes.FENCE, takeover::fence);
    admin.serve(
        RestoreRoutes.UNACCOUNTED,
        (_, _) -> takeover.unaccounted().thenApply(BackupService::array));
    admin.serve(
        RestoreRoutes.COMPLETE,
        (by, _) ->
            RestoredEnds.note(node, partitions.bounds())
                .thenCompose(_ -> gaps.destroyAll())
                .thenCompose(_ -> takeover.complete(by))
                .thenApply(BackupService::array));
  }

  private static <T> CompletableFuture<T> thenUnpause(
      NodeContext node, String backup, CompletableFuture<T> ending) {
    return ending
        .handle((_, _) -> backup)
        .thenCompose(_ -> CompactionPause.end(node, backup))
        .thenCompose(_ -> ending);
  }

  private static Unaccounted[] array(List<Unaccounted> slots) {
    return slots.toArray(Unaccounted[]::new);
  }
}
