package io.shredlog.backup.server;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Repeat;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.schemas.SchemaRoutes.Page;
import io.shredlog.schemas.StoredSchema;
import java.util.concurrent.CompletableFuture;

/** Gives a drill, which takes no schemas of its own, those that the owner has gained. */
final class LaterSchemas {
  private LaterSchemas() {}

  /** Call it after the backup's are loaded. */
  static CompletableFuture<Void> inherit(NodeContext node, Catalogue catalogue) {
    // An heir may have lacked a schema of this backup, and used its id again.
    boolean backupsStand = !catalogue.heirs().isEmpty();
    return node.metadata()
        .inherit(
            catalogue.heirs(),
            Succession::isDue,
            from ->
                Page.of(
                    from.old().all(StoredSchema.TABLE).stream()
                        .filter(row -> isDue(row, from.tx(), backupsStand))))
        .thenCompose(
            due ->
                Repeat.forEach(
                    node.env().threads().live(),
                    due,
                    page -> node.admin().call("restore", SchemaRoutes.RESTORE, page)));
  }

  private static boolean isDue(StoredSchema row, Rows here, boolean backupsStand) {
    StoredSchema held = here.get(StoredSchema.TABLE, row.name());
    return held == null || (!backupsStand && held.addedAtMillis() != row.addedAtMillis());
  }
}
