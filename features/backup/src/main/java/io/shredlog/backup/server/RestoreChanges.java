package io.shredlog.backup.server;

import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.api.MigrationRoutes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The ordinary changes that a restore makes. They are taken only while it loads: a command can be
 * suspended while another finishes, and would put a live cluster back to the backup.
 */
record RestoreChanges(NodeContext node, KeyTables tables) {
  void serve() {
    node.admin().serve(RestoreRoutes.OFFSETS, this::setOffsets);
    node.admin()
        .serve(
            RestoreRoutes.AMEND, (by, asked) -> whileLoading().thenCompose(_ -> amend(by, asked)));
  }

  private CompletableFuture<RestoreRoutes.Amended> amend(String by, MigrationRoutes.Amend asked) {
    return node.admin()
        .call(by, MigrationRoutes.AMEND, asked)
        .thenApply(_ -> new RestoreRoutes.Amended(true))
        .exceptionally(
            error -> {
              Refusal refusal = Refusal.of(error);
              if (refusal.kind() != Refusal.Kind.CONFLICT
                  && refusal.kind() != Refusal.Kind.INVALID) {
                throw refusal;
              }
              return new RestoreRoutes.Amended(false);
            });
  }

  private CompletableFuture<Nothing> setOffsets(String by, OffsetRoutes.Offsets page) {
    return whileLoading()
        .thenAcceptBoth(
            tables.identity(),
            (rows, identity) -> {
              if (identity.owner()) {
                requireUnloaded(rows, page);
              }
            })
        .thenCompose(_ -> node.admin().call(by, OffsetRoutes.SET, page));
  }

  /** Once the old cluster is fenced, the groups on a loaded stream may be the real ones. */
  private static void requireUnloaded(Rows rows, OffsetRoutes.Offsets page) {
    List<String> loaded = Drills.loadedIn(rows, Drills.mark(rows));
    if (page.offsets().stream()
        .map(OffsetRoutes.Committed::stream)
        .distinct()
        .anyMatch(name -> loaded.contains(StreamInfo.require(rows, name).id()))) {
      throw overtaken();
    }
  }

  private CompletableFuture<Rows> whileLoading() {
    return node.metadata()
        .latest()
        .thenApply(
            rows -> {
              Restoring restoring = Drills.mark(rows);
              if (!restoring.loading()) {
                throw overtaken();
              }
              return rows;
            });
  }

  private static Refusal overtaken() {
    return Refusal.conflict("Another run of the restore has overtaken this one. Run it again.");
  }
}
