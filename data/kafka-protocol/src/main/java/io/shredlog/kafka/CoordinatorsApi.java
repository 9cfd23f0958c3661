package io.shredlog.kafka;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.TransactionShards;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/** Tells a client which node coordinates its consumer group, or its transactions. */
record CoordinatorsApi(NodeContext node, Guard guard, ToIntFunction<String> shardOfGroup) {
  List<Api<?>> apis() {
    return List.of(
        new Api<>(ApiKeys.FIND_COORDINATOR, 0, 5, FindCoordinatorRequest.class, this::find));
  }

  private CompletableFuture<Reply> find(Request<FindCoordinatorRequest> request) {
    var data = request.body().data();
    boolean batched = request.requestVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION;
    List<String> keys = batched ? data.coordinatorKeys() : List.of(data.key());
    boolean needsShards =
        isForTransactions(request) && keys.stream().anyMatch(key -> refusal(request, key) == null);
    return (needsShards ? TransactionShards.place(node).exceptionally(_ -> null) : Futures.done())
        .thenCompose(
            _ ->
                node.leaders()
                    .locate(keys.stream().map(key -> shardOf(request, key)).distinct().toList()))
        .thenCompose(
            leaders -> {
              var found =
                  keys.stream().map(key -> find(request, key, leaders).setKey(key)).toList();
              var response = new FindCoordinatorResponseData();
              if (batched) {
                response.setCoordinators(found);
              } else {
                var only = found.getFirst();
                response
                    .setErrorCode(only.errorCode())
                    .setErrorMessage(only.errorMessage())
                    .setNodeId(only.nodeId())
                    .setHost(only.host())
                    .setPort(only.port());
              }
              boolean leadNowhere =
                  leaders.isEmpty()
                      && found.stream()
                          .anyMatch(
                              one -> one.errorCode() == Errors.COORDINATOR_NOT_AVAILABLE.code());
              return Directions.give(node, request, response, leadNowhere);
            });
  }

  private Coordinator find(
      Request<FindCoordinatorRequest> request, String key, Map<GroupId, Leaders.Leader> leaders) {
    Coordinator refusal = refusal(request, key);
    if (refusal != null) {
      return refusal;
    }
    Leaders.Leader leader = leaders.get(shardOf(request, key));
    NodeInfo host = leader == null ? null : NodeInfo.find(node.metadata().image(), leader.node());
    return host == null
        ? nowhere(Errors.COORDINATOR_NOT_AVAILABLE)
        : new Coordinator()
            .setNodeId(host.id().value())
            .setHost(host.forClients().getHostString())
            .setPort(host.forClients().getPort());
  }

  private @Nullable Coordinator refusal(Request<FindCoordinatorRequest> request, String key) {
    if (request.body().data().keyType() == CoordinatorType.GROUP.id()) {
      return guard.maySeeGroup(request, key)
          ? null
          : nowhere(guard.denial(Errors.GROUP_AUTHORIZATION_FAILED));
    }
    if (!isForTransactions(request)) {
      return nowhere(Errors.INVALID_REQUEST).setErrorMessage("Shredlog has no share groups.");
    }
    if (!guard.maySeeTransactionsOf(request, key)) {
      return nowhere(guard.denial(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED))
          .setErrorMessage("The user lacks this id. See `shredlog grant --transactional-id`.");
    }
    return null;
  }

  private static boolean isForTransactions(Request<FindCoordinatorRequest> request) {
    return request.body().data().keyType() == CoordinatorType.TRANSACTION.id();
  }

  private GroupId shardOf(Request<FindCoordinatorRequest> request, String key) {
    return isForTransactions(request)
        ? TransactionShards.of(key)
        : GroupKind.GROUP_SHARD.group(shardOfGroup.applyAsInt(key));
  }

  private static Coordinator nowhere(Errors error) {
    return new Coordinator().setNodeId(-1).setPort(-1).setErrorCode(error.code());
  }
}
