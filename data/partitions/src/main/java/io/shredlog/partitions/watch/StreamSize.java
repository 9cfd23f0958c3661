package io.shredlog.partitions.watch;

import io.shredlog.cluster.NodeContext;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * One replica's worth of a stream. Gaps count as events.
 *
 * @param whole whether every partition answered
 */
public record StreamSize(long events, long bytes, long unsealedBytes, boolean whole) {
  public static final StreamSize UNKNOWN = new StreamSize(0, 0, 0, false);

  /** Asks the partitions' leaders. The future never fails. */
  public static CompletableFuture<StreamSize> of(NodeContext node, String stream) {
    return node.admin()
        .call("the cluster", LogRoutes.STATS, new LogRoutes.OfStream(stream))
        .handle(
            (stats, error) ->
                error != null
                    ? UNKNOWN
                    : new StreamSize(
                        stats.partitions().stream()
                            .mapToLong(p -> p.endOffset() - p.startOffset())
                            .sum(),
                        stats.partitions().stream()
                            .mapToLong(LogRoutes.PartitionStats::logBytes)
                            .sum(),
                        stats.partitions().stream()
                            .mapToLong(
                                p -> Objects.requireNonNullElse(p.unsealedBytes(), p.logBytes()))
                            .sum(),
                        stats.unreachable().isEmpty()));
  }
}
