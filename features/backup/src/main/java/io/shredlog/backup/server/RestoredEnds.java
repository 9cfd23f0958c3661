package io.shredlog.backup.server;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.env.Futures;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.LogBounds;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Exempts what a takeover restored from a limit of size. Migrated history counted toward none, but
 * a restored partition has no boundary to tell it by.
 */
final class RestoredEnds {
  private RestoredEnds() {}

  /** Does nothing once the takeover is complete. */
  static CompletableFuture<?> note(NodeContext node, LogBounds bounds) {
    return node.metadata().latest().thenCompose(rows -> note(node, bounds, rows));
  }

  private static CompletableFuture<?> note(NodeContext node, LogBounds bounds, Rows rows) {
    return Restoring.find(rows) == null
        ? Futures.done()
        : Futures.all(
            rows.all(StreamInfo.TABLE).stream()
                .filter(stream -> stream.policy() != null && stream.keptBytes() > 0)
                .map(stream -> note(node, bounds, stream))
                .toList());
  }

  private static CompletableFuture<Void> note(
      NodeContext node, LogBounds bounds, StreamInfo stream) {
    return Futures.all(stream.groups().stream().map(bounds::end).toList())
        .thenCompose(
            ends ->
                node.metadata()
                    .update(
                        tx ->
                            IntStream.range(0, ends.size())
                                .forEach(
                                    n ->
                                        SavedOffset.RESTORED.raise(
                                            tx, stream.id(), n, ends.get(n)))));
  }
}
