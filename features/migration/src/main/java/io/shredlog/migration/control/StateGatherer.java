package io.shredlog.migration.control;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.RoleReach;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.migration.model.Hosts;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.PartitionProgress;
import io.shredlog.migration.model.Stage;
import io.shredlog.migration.retire.Readiness;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks a stream's partitions and replicas how they stand. Its futures never fail. */
record StateGatherer(NodeContext node) {
  private static final Duration PER_TRY = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofSeconds(4);

  CompletableFuture<MigrationState> survey(Rows rows, StreamInfo stream, Migration migration) {
    return progress(stream)
        .thenCombine(
            unready(rows, stream, migration),
            (answers, unready) ->
                new MigrationState(
                    rows,
                    stream,
                    migration,
                    answers.stream().flatMap(Optional::stream).toList(),
                    IntStream.range(0, answers.size())
                        .filter(partition -> answers.get(partition).isEmpty())
                        .mapToObj(Integer::toString)
                        .toList(),
                    unready));
  }

  /** Each partition's answer, in order. */
  CompletableFuture<List<Optional<PartitionProgress>>> progress(StreamInfo stream) {
    return Futures.all(
        stream.groups().stream().map(group -> ask(group, stream.newestGeneration())).toList());
  }

  private CompletableFuture<Optional<PartitionProgress>> ask(GroupId group, int generation) {
    return node.leaders()
        .call(
            group,
            PartitionProgress.ASK,
            new PartitionProgress.Query(group, generation),
            PER_TRY,
            LIMIT)
        .handle((progress, _) -> Optional.ofNullable(progress));
  }

  private CompletableFuture<List<String>> unready(
      Rows rows, StreamInfo stream, Migration migration) {
    Map<NodeId, List<GroupId>> hosts =
        migration.stage() == Stage.CHECKING ? Hosts.replicasByNode(rows, stream) : Map.of();
    return Futures.all(
            hosts.entrySet().stream()
                .map(host -> unready(rows, migration, host.getKey(), host.getValue()))
                .toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<String>> unready(
      Rows rows, Migration migration, NodeId host, List<GroupId> replicas) {
    var query = new Readiness.Query(replicas, migration.generation(), migration.orders().round());
    String name = NodeInfo.nameOf(rows, host);
    return node.env()
        .rpc()
        .call(host, Readiness.ASK, query, LIMIT)
        .thenApply(answer -> describe(name, answer))
        .exceptionallyCompose(
            _ ->
                node.env()
                    .rpc()
                    .call(host, RoleReach.PING, Nothing.NOTHING, PER_TRY)
                    .handle((_, error) -> Optional.of(unanswered(name, error != null))));
  }

  private static Optional<String> describe(String name, Readiness.Answer answer) {
    return answer.replicasUnready() == 0
        ? Optional.empty()
        : Optional.of(
            "Waiting for %s to fetch and read back the new stream in %d partitions."
                .formatted(name, answer.replicasUnready()));
  }

  /** A busy node can miss a time limit too, and must not be taken for one to remove. */
  private static String unanswered(String name, boolean silent) {
    return silent
        ? "Waiting for %s, which does not answer. Start it, or see `shredlog node remove`."
            .formatted(name)
        : "Waiting for %s to check its replicas.".formatted(name);
  }
}
