package io.shredlog.backup.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Moment;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partitions;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.PausedCommits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a {@link Moment} for a backup. Transactions overlap, so no choice of ends alone would keep
 * each one whole. Commits are held back while every partition names its end and its open ones.
 */
record WholeTransactions(NodeContext node, Partitions partitions) {
  private static final Method<GroupId, LogCut> CUT =
      Method.of("backup.cut", Method.Lane.LIVE, GroupId.class, LogCut.class);

  void serve() {
    node.env()
        .rpc()
        .serve(
            CUT,
            (_, group) -> {
              Partition partition = partitions.requireLed(group);
              Replica<?> replica = partition.replica();
              return replica.confirmLeadership().thenCompose(_ -> partition.cut());
            });
    node.admin()
        .serve(
            BackupRoutes.MOMENT,
            (principal, asked) ->
                node.metadata()
                    .latest()
                    .thenCompose(
                        rows ->
                            TransactionShards.exist(rows)
                                ? PausedCommits.during(
                                    node,
                                    () ->
                                        look(
                                            principal,
                                            asked.streamIds().stream()
                                                .distinct()
                                                .flatMap(
                                                    id ->
                                                        Stream.ofNullable(
                                                            StreamInfo.withId(rows, id)))
                                                .toList()))
                                : completedFuture(new Moment(false, Map.of(), List.of()))));
  }

  /** The offsets come first, since a consumer outside any transaction goes on committing. */
  private CompletableFuture<Moment> look(String principal, List<StreamInfo> streams) {
    return node.admin()
        .call(principal, OffsetRoutes.LIST, Nothing.NOTHING)
        .thenCompose(
            offsets ->
                Futures.all(streams.stream().map(this::cutsOf).toList())
                    .thenApply(
                        cuts ->
                            new Moment(
                                true,
                                cuts.stream()
                                    .collect(
                                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                                List.of(offsets))));
  }

  private CompletableFuture<Map.Entry<String, List<LogCut>>> cutsOf(StreamInfo stream) {
    return Futures.all(
            stream.groups().stream().map(group -> node.leaders().call(group, CUT, group)).toList())
        .thenApply(cuts -> Map.entry(stream.id(), cuts));
  }
}
