package io.shredlog.erasureapi;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.readers.ConsumerNotes;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.NotedConsumers;
import java.util.concurrent.CompletableFuture;

/** Takes an operator's word that a consumer no longer has what it was once served. */
record PurgeHandler(NodeContext node, NotedConsumers notes) {
  void serve(AdminApi admin) {
    admin.serve(ConsumerRoutes.PURGED, (_, asked) -> purged(asked.name()).thenApply(_ -> asked));
  }

  /** Says whether the consumer is one whose commits a receipt goes by. */
  private CompletableFuture<Boolean> noteRebuilt(String name) {
    return Purges.uncommitted(notes, node.streams().restoreGuard(), node.metadata()::latest)
        .thenCompose(
            purges ->
                purges.knows(name)
                        || purges.told().containsKey(name)
                        || purges.missed().containsKey(name)
                    ? notes.noteRebuilt(name).thenApply(_ -> purges.confirming().contains(name))
                    : CompletableFuture.completedFuture(false));
  }

  /** It answers once no node goes by the deleted notes, so that any later read is noted afresh. */
  private CompletableFuture<Void> purged(String name) {
    Metadata metadata = node.metadata();
    return metadata
        .latest()
        .thenCompose(
            image ->
                Recipients.of(image).contains(name)
                    ? metadata.update(tx -> Recipients.purged(tx, name)).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(known -> noteRebuilt(name).thenApply(noted -> known || noted))
        .thenCompose(known -> notes.forget(name).thenApply(noted -> known || noted))
        .thenCompose(
            known ->
                node.streams()
                    .restoreGuard()
                    .forgetDrillReader(name)
                    .thenApply(read -> known || read))
        .thenCompose(
            found ->
                node.env()
                    .threads()
                    .sharedLoop()
                    .sleep(ConsumerNotes.FORGOTTEN_AFTER)
                    .thenApply(_ -> found))
        .thenAccept(
            found -> {
              if (!found) {
                throw Refusal.notFound(
                    "No consumer '" + name + "' is known to have personal data.");
              }
            });
  }
}
