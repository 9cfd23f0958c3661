package io.shredlog.kafka.transactions;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.ProducerView;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.NamedPartition;
import io.shredlog.transactions.coordinator.IdState;
import io.shredlog.transactions.coordinator.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.jspecify.annotations.Nullable;

/** The calls that describe transactions and producers (KIP-664). */
public final class TransactionViewsApi {
  private static final Set<String> KAFKAS_STATES =
      Set.of(
          "Empty",
          "Ongoing",
          "PrepareCommit",
          "PrepareAbort",
          "CompleteCommit",
          "CompleteAbort",
          "PrepareEpochFence",
          "Dead");

  private final NodeContext node;
  private final Guard guard;
  private final Partitions partitions;

  public TransactionViewsApi(NodeContext node, Guard guard, Partitions partitions) {
    this.node = node;
    this.guard = guard;
    this.partitions = partitions;
  }

  public List<Api<?>> apis() {
    return List.of(
        Api.of(ApiKeys.LIST_TRANSACTIONS, 0, 1, ListTransactionsRequest.class, this::list),
        Api.of(
            ApiKeys.DESCRIBE_TRANSACTIONS,
            0,
            0,
            DescribeTransactionsRequest.class,
            this::describeAll),
        Api.of(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, DescribeProducersRequest.class, this::producers));
  }

  private CompletableFuture<ApiMessage> list(Request<ListTransactionsRequest> request) {
    var data = request.body().data();
    var response =
        new ListTransactionsResponseData()
            .setUnknownStateFilters(
                data.stateFilters().stream()
                    .filter(state -> !KAFKAS_STATES.contains(state))
                    .toList());
    Set<String> states = new HashSet<>(data.stateFilters());
    Set<Long> producers = new HashSet<>(data.producerIdFilters());
    return partitions
        .transactions()
        .listHere()
        .handle(
            (all, error) ->
                error != null
                    ? response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code())
                    : response.setTransactionStates(
                        all.stream()
                            .filter(state -> states.isEmpty() || states.contains(stateOf(state)))
                            .filter(
                                state ->
                                    producers.isEmpty()
                                        || producers.contains(state.holder().producer().id()))
                            .filter(
                                state ->
                                    data.durationFilter() < 0
                                        || (startOf(state) >= 0
                                            && node.time().bestGuess() - startOf(state)
                                                > data.durationFilter()))
                            .filter(state -> guard.maySeeTransactionsOf(request, state.id()))
                            .map(
                                state ->
                                    new ListTransactionsResponseData.TransactionState()
                                        .setTransactionalId(state.id())
                                        .setProducerId(state.holder().producer().id())
                                        .setTransactionState(stateOf(state)))
                            .toList()));
  }

  private CompletableFuture<ApiMessage> describeAll(Request<DescribeTransactionsRequest> request) {
    return Futures.all(
            request.body().data().transactionalIds().stream()
                .distinct()
                .map(id -> describe(request, id))
                .toList())
        .thenApply(new DescribeTransactionsResponseData()::setTransactionStates);
  }

  private CompletableFuture<TransactionState> describe(Request<?> request, String id) {
    var line = new TransactionState().setTransactionalId(id);
    if (!guard.maySeeTransactionsOf(request, id)) {
      return completedFuture(
          line.setErrorCode(guard.denial(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED).code()));
    }
    return partitions
        .transactions()
        .describe(id)
        .handle(
            (found, error) ->
                error != null
                    ? line.setErrorCode(Errors.NOT_COORDINATOR.code())
                    : found
                        .map(state -> fill(line, request, state))
                        .orElseGet(
                            () -> line.setErrorCode(Errors.TRANSACTIONAL_ID_NOT_FOUND.code())));
  }

  private TransactionState fill(TransactionState line, Request<?> request, IdState state) {
    Transaction shown = shownOf(state);
    Image image = node.metadata().image();
    for (GroupId group : shown == null ? List.<GroupId>of() : shown.participants()) {
      NamedPartition.of(image, group)
          .filter(partition -> guard.maySee(request, partition.stream()))
          .ifPresent(
              partition -> {
                if (line.topics().find(partition.stream()) == null) {
                  line.topics().add(new TopicData().setTopic(partition.stream()));
                }
                line.topics().find(partition.stream()).partitions().add(partition.index());
              });
    }
    return line.setTransactionState(stateOf(state))
        .setTransactionTimeoutMs(state.holder().timeoutMillis())
        .setTransactionStartTimeMs(startOf(state))
        .setProducerId(state.holder().producer().id())
        .setProducerEpoch(state.holder().producer().epoch());
  }

  /** As in Kafka, a new epoch begins with none. */
  private static @Nullable Transaction shownOf(IdState state) {
    Transaction latest = state.latest();
    return latest != null && latest.isOver() ? state.latestOf(state.holder().producer()) : latest;
  }

  private static long startOf(IdState state) {
    Transaction shown = shownOf(state);
    return shown == null ? -1 : shown.startedAtMillis();
  }

  private static String stateOf(IdState state) {
    Transaction shown = shownOf(state);
    return shown == null
        ? "Empty"
        : switch (shown.stage()) {
          case OPEN -> "Ongoing";
          case COMMITTING -> "PrepareCommit";
          case ABORTING -> "PrepareAbort";
          case COMMITTED -> "CompleteCommit";
          case ABORTED -> "CompleteAbort";
        };
  }

  private CompletableFuture<ApiMessage> producers(Request<DescribeProducersRequest> request) {
    Set<PartitionId> asked = new HashSet<>();
    List<CompletableFuture<TopicResponse>> topics = new ArrayList<>();
    for (var topic : request.body().data().topics()) {
      var lines =
          topic.partitionIndexes().stream()
              .map(index -> new PartitionId(topic.name(), index))
              .filter(asked::add)
              .map(id -> producersOf(request, id))
              .toList();
      topics.add(
          Futures.all(lines).thenApply(new TopicResponse().setName(topic.name())::setPartitions));
    }
    return Futures.all(topics).thenApply(new DescribeProducersResponseData()::setTopics);
  }

  private CompletableFuture<PartitionResponse> producersOf(Request<?> request, PartitionId id) {
    var line = new PartitionResponse().setPartitionIndex(id.index());
    if (!guard.maySee(request, id.stream())) {
      return completedFuture(
          line.setErrorCode(guard.denial(Errors.TOPIC_AUTHORIZATION_FAILED).code()));
    }
    if (!Topics.hasPartition(node.metadata().image(), id.stream(), id.index())) {
      return completedFuture(line.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code()));
    }
    return partitions
        .producers(id)
        .handle(
            (all, error) ->
                error != null
                    ? line.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code())
                    : line.setActiveProducers(
                        all.stream().map(TransactionViewsApi::shown).toList()));
  }

  private static ProducerState shown(ProducerView producer) {
    return new ProducerState()
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.epoch())
        .setLastSequence(producer.lastSequence())
        .setLastTimestamp(producer.latestTimestamp())
        .setCoordinatorEpoch(-1)
        .setCurrentTxnStartOffset(producer.openFrom());
  }
}
