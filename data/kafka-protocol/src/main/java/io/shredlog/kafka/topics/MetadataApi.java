package io.shredlog.kafka.topics;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.health.LaggingReplicas;
import io.shredlog.cluster.health.LaggingReplicas.Lag;
import io.shredlog.cluster.health.SilentNodes;
import io.shredlog.env.NodeId;
import io.shredlog.kafka.Directions;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.IdleAdministrators;
import io.shredlog.kafka.Operations;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.raft.GroupId;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Tells clients the live nodes, the streams and who leads each partition. A leader epoch is the
 * Raft term, so a client can tell a stale answer. Asking never creates a stream.
 */
public final class MetadataApi {
  private static final int FIRST_VERSION_WITH_NULL_NAMES = 12;

  private final NodeContext node;
  private final Guard guard;
  private final SilentNodes silentNodes;
  private final LaggingReplicas lagging;

  public MetadataApi(NodeContext node, Guard guard) {
    this.node = node;
    this.guard = guard;
    this.silentNodes = new SilentNodes(node.env().clock(), node.leaders());
    this.lagging = new LaggingReplicas(node);
  }

  public List<Api<?>> apis() {
    return List.of(
        new Api<>(ApiKeys.METADATA, 0, 12, MetadataRequest.class, this::metadata),
        Api.of(ApiKeys.DESCRIBE_CLUSTER, 0, 2, DescribeClusterRequest.class, this::describeCluster)
            .whenRecent(node.metadata()));
  }

  private CompletableFuture<Reply> metadata(Request<MetadataRequest> request) {
    if (request.body().isAllTopics()) {
      return node.metadata()
          .recent()
          .thenCompose(recent -> answer(request, recent, Errors.UNKNOWN_TOPIC_OR_PARTITION));
    }
    Image image = node.metadata().image();
    if (request.body().data().topics().stream().allMatch(topic -> isKnown(image, topic))) {
      return answer(request, image, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }
    // Some clients give up on an unknown topic, and this node may only be late to hear of it.
    return Directions.reachesController(node)
        .thenApply(near -> near ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.LEADER_NOT_AVAILABLE)
        .thenCompose(ifMissing -> answer(request, node.metadata().image(), ifMissing));
  }

  private CompletableFuture<ApiMessage> describeCluster(Request<DescribeClusterRequest> request) {
    var asked = request.body().data();
    if (asked.endpointType() != EndpointType.BROKER.id()) {
      return CompletableFuture.completedFuture(request.refuse(Errors.MISMATCHED_ENDPOINT_TYPE));
    }
    var response =
        new DescribeClusterResponseData()
            .setClusterId(node.settings().clusterId())
            .setControllerId(node.self().id().value());
    if (asked.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(new Operations(guard, request).onCluster());
    }
    return deadNodes(silentNodes.get())
        .thenApply(
            dead -> {
              ListedBrokers.of(node.metadata().image(), dead, List.of(node.self().id())).stream()
                  .filter(broker -> asked.includeFencedBrokers() || !dead.contains(broker.id()))
                  .map(
                      broker ->
                          new DescribeClusterResponseData.DescribeClusterBroker()
                              .setBrokerId(broker.id().value())
                              .setHost(broker.forClients().getHostString())
                              .setPort(broker.forClients().getPort())
                              .setRack(broker.zone())
                              .setIsFenced(dead.contains(broker.id())))
                  .forEach(response.brokers()::add);
              return response;
            });
  }

  private static boolean isKnown(Image image, MetadataRequestTopic topic) {
    String name = Objects.requireNonNullElse(topic.name(), "");
    return name.isEmpty()
        ? Topics.withId(image, topic.topicId()) != null
        : image.get(StreamInfo.TABLE, name) != null;
  }

  private CompletableFuture<Reply> answer(
      Request<MetadataRequest> request, Image image, Errors ifMissing) {
    // Any node does topic administration, so each names itself as the controller, if any will do.
    var response =
        new MetadataResponseData()
            .setClusterId(node.settings().clusterId())
            .setControllerId(node.self().id().value());
    Set<StreamInfo> streams = choose(request, image, ifMissing, response);
    List<GroupId> groups = streams.stream().flatMap(stream -> stream.groups().stream()).toList();
    CompletableFuture<Set<Lag>> lags = lagging.get();
    CompletableFuture<Set<NodeId>> unheard = silentNodes.get();
    return node.leaders()
        .locate(groups)
        .thenCombine(
            deadNodes(unheard).thenCombine(lags, (silent, _) -> silent),
            (leaders, silent) -> {
              Set<NodeId> dead = new HashSet<>(silent);
              leaders.values().forEach(leader -> dead.remove(leader.node()));
              IdleAdministrators.controllerFor(request.peer(), image, unheard.resultNow())
                  .ifPresent(named -> response.setControllerId(named.value()));
              listBrokers(image, dead, leaders.values(), response);
              streams.forEach(
                  stream ->
                      response
                          .topics()
                          .add(describe(image, stream, leaders, dead, lags.resultNow())));
              addOperations(request, response);
              return Directions.give(
                  node, request, response, !groups.isEmpty() && leaders.isEmpty());
            })
        .thenCompose(reply -> reply);
  }

  private void addOperations(Request<MetadataRequest> request, MetadataResponseData response) {
    var operations = new Operations(guard, request);
    if (request.body().data().includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(operations.onCluster());
    }
    if (request.body().data().includeTopicAuthorizedOperations()) {
      for (MetadataResponseTopic topic : response.topics()) {
        topic.setTopicAuthorizedOperations(
            topic.errorCode() == Errors.NONE.code() ? operations.onTopic(topic.name()) : 0);
      }
    }
  }

  /**
   * Tools ask every listed node for its groups, and fail if one is dead. A node that the controller
   * can't hear may yet coordinate groups, and then must be asked.
   */
  private CompletableFuture<Set<NodeId>> deadNodes(CompletableFuture<Set<NodeId>> unheard) {
    return unheard.thenCompose(
        silent -> {
          if (silent.isEmpty()) {
            return CompletableFuture.completedFuture(silent);
          }
          return node.leaders()
              .locate(Directions.groupShards(node))
              .thenApply(
                  coordinators -> {
                    Set<NodeId> dead = new HashSet<>(silent);
                    dead.remove(node.self().id());
                    coordinators.values().forEach(leader -> dead.remove(leader.node()));
                    return dead;
                  });
        });
  }

  private static void listBrokers(
      Image image,
      Set<NodeId> dead,
      Collection<Leaders.Leader> leaders,
      MetadataResponseData response) {
    var named = new HashSet<>(Set.of(new NodeId(response.controllerId())));
    leaders.forEach(leader -> named.add(leader.node()));
    for (NodeInfo broker : ListedBrokers.of(image, dead, named)) {
      if (!dead.contains(broker.id())) {
        response
            .brokers()
            .add(
                new MetadataResponseBroker()
                    .setNodeId(broker.id().value())
                    .setHost(broker.forClients().getHostString())
                    .setPort(broker.forClients().getPort())
                    .setRack(broker.zone()));
      }
    }
  }

  /** The streams to describe. Those that can't be go into the response as errors. */
  private Set<StreamInfo> choose(
      Request<MetadataRequest> request,
      Image image,
      Errors ifMissing,
      MetadataResponseData response) {
    Set<StreamInfo> streams = new LinkedHashSet<>();
    if (request.body().isAllTopics()) {
      streams.addAll(image.all(StreamInfo.TABLE));
      streams.removeIf(stream -> !guard.maySee(request, stream.name()));
      return streams;
    }
    for (MetadataRequestTopic asked : new LinkedHashSet<>(request.body().data().topics())) {
      // The Java client sends an empty name beside an id.
      String name = Objects.requireNonNullElse(asked.name(), "");
      boolean byId = name.isEmpty() && request.requestVersion() >= FIRST_VERSION_WITH_NULL_NAMES;
      StreamInfo stream =
          byId ? Topics.withId(image, asked.topicId()) : image.get(StreamInfo.TABLE, name);
      var line =
          new MetadataResponseTopic().setName(byId ? null : name).setTopicId(asked.topicId());
      if (!guard.maySee(request, stream == null ? name : stream.name())) {
        Errors denied =
            guard.isCurrent() ? Errors.TOPIC_AUTHORIZATION_FAILED : Errors.LEADER_NOT_AVAILABLE;
        response.topics().add(line.setErrorCode(denied.code()));
      } else if (stream == null) {
        boolean sure = ifMissing == Errors.UNKNOWN_TOPIC_OR_PARTITION;
        Errors unknown = byId && sure ? Errors.UNKNOWN_TOPIC_ID : ifMissing;
        response.topics().add(line.setErrorCode(unknown.code()));
      } else {
        streams.add(stream);
      }
    }
    return streams;
  }

  private static MetadataResponseTopic describe(
      Image image,
      StreamInfo stream,
      Map<GroupId, Leaders.Leader> leaders,
      Set<NodeId> dead,
      Set<Lag> lags) {
    var topic = new MetadataResponseTopic().setName(stream.name()).setTopicId(Topics.idOf(stream));
    for (int index = 0; index < stream.partitions(); index++) {
      GroupId group = stream.group(index);
      Placement placement = Placement.find(image, group);
      List<Integer> replicas =
          placement == null ? List.of() : placement.hosts().stream().map(NodeId::value).toList();
      Leaders.Leader leader = leaders.get(group);
      List<Integer> inSync =
          replicas.stream()
              .map(NodeId::new)
              .filter(id -> !dead.contains(id))
              .filter(
                  id ->
                      !lags.contains(new Lag(group, id))
                          || (leader != null && leader.node().equals(id)))
              .map(NodeId::value)
              .toList();
      var partition =
          new MetadataResponsePartition()
              .setPartitionIndex(index)
              .setReplicaNodes(replicas)
              .setIsrNodes(inSync)
              .setOfflineReplicas(
                  replicas.stream().filter(id -> dead.contains(new NodeId(id))).toList());
      if (leader == null || NodeInfo.find(image, leader.node()) == null) {
        partition.setLeaderId(-1).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
      } else {
        partition
            .setLeaderId(leader.node().value())
            .setLeaderEpoch(Topics.epochOf(image, stream, leader.term()));
      }
      topic.partitions().add(partition);
    }
    return topic;
  }
}
