package io.shredlog.kafka.topics;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamRule;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsRequest;

/** Creates, deletes and describes streams for Kafka's admin clients. */
public final class TopicAdminApi {

  private final NodeContext node;
  private final Guard guard;

  public TopicAdminApi(NodeContext node, Guard guard) {
    this.node = node;
    this.guard = guard;
  }

  public List<Api<?>> apis() {
    return List.of(
        Api.of(ApiKeys.CREATE_TOPICS, 2, 7, CreateTopicsRequest.class, this::createAll),
        Api.of(ApiKeys.DELETE_TOPICS, 1, 6, DeleteTopicsRequest.class, this::deleteAll));
  }

  private CompletableFuture<ApiMessage> createAll(Request<CreateTopicsRequest> request) {
    var data = request.body().data();
    var response = new CreateTopicsResponseData();
    var changes =
        new TopicChanges(node, guard, request, Errors.INVALID_REQUEST, Errors.TOPIC_ALREADY_EXISTS);
    for (CreatableTopic topic : data.topics()) {
      var result = new CreatableTopicResult().setName(topic.name()).setErrorMessage(null);
      response.topics().add(result);
      changes.add(
          topic.name(),
          () ->
              node.metadata()
                  .latest()
                  .thenCompose(_ -> create(changes, data.validateOnly(), topic, result)),
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    return changes.then(response);
  }

  private CompletableFuture<Void> create(
      TopicChanges changes,
      boolean validateOnly,
      CreatableTopic topic,
      CreatableTopicResult result) {
    Topic.validate(topic.name());
    int replicas = BrokerConfigs.replicas(node.metadata().image());
    if (!topic.assignments().isEmpty()) {
      throw new InvalidReplicaAssignmentException("Shredlog places replicas itself.");
    }
    int wanted = topic.replicationFactor();
    if (wanted > replicas || (wanted < 1 && wanted != -1)) {
      throw new InvalidReplicationFactorException("Streams have " + replicas + " replicas here.");
    }
    boolean unruled = changes.isByAdministrator() && passesAsPlaintext(topic.name());
    NewStream stream = TopicConfigs.parse(topic, unruled ? StreamInfo.Contents.PLAINTEXT : null);
    if (stream.partitions() < 1) {
      throw new InvalidPartitionsException("A stream needs at least one partition.");
    }
    check(stream);
    result.setNumPartitions(stream.partitions()).setReplicationFactor((short) replicas);
    result.setConfigs(TopicConfigs.describe(stream));
    return validateOnly
        ? Futures.done()
        : changes
            .call(StreamRoutes.CREATE, stream)
            .thenAccept(
                _ ->
                    result.setTopicId(
                        Topics.idOf(StreamInfo.require(node.metadata().image(), stream.name()))));
  }

  /**
   * Once any stream is sealed, a job may copy opened values into a topic that it makes. Then only a
   * rule can say what that holds.
   */
  private boolean passesAsPlaintext(String name) {
    Image image = node.metadata().image();
    return StreamRule.covering(image, name).isEmpty()
        && image.all(StreamInfo.TABLE).stream()
            .noneMatch(stream -> stream.policy() != null && !stream.isOwn());
  }

  /** What is wrong only with the settings has an error of its own. */
  private void check(NewStream stream) {
    node.streams()
        .check(new NewStream(stream.name(), stream.partitions(), stream.contents(), null, 0, 0));
    try {
      node.streams().check(stream);
    } catch (Refusal refusal) {
      throw refusal.kind() == Refusal.Kind.INVALID
          ? new InvalidConfigurationException(refusal.getMessage(), refusal)
          : refusal;
    }
  }

  private CompletableFuture<ApiMessage> deleteAll(Request<DeleteTopicsRequest> request) {
    var response = new DeleteTopicsResponseData();
    var changes =
        new TopicChanges(node, guard, request, Errors.INVALID_REQUEST, Errors.POLICY_VIOLATION);
    for (DeleteTopicState topic : request.body().topics()) {
      var result = new DeletableTopicResult().setName(topic.name()).setTopicId(topic.topicId());
      response.responses().add(result);
      changes.add(
          nameOf(topic),
          () -> delete(changes, topic),
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    return changes.then(response);
  }

  /** Empty for an id that this node doesn't know, and which only an administrator may name. */
  private String nameOf(DeleteTopicState topic) {
    if (topic.name() != null) {
      return topic.name();
    }
    StreamInfo stream = Topics.withId(node.metadata().image(), topic.topicId());
    return stream == null ? "" : stream.name();
  }

  private CompletableFuture<?> delete(TopicChanges changes, DeleteTopicState topic) {
    if (topic.name() != null) {
      return changes.call(StreamRoutes.DELETE, new StreamRoutes.Deletion(topic.name(), null));
    }
    return node.metadata()
        .latest()
        .thenCompose(
            image -> {
              StreamInfo stream = Topics.withId(image, topic.topicId());
              if (stream == null) {
                throw Errors.UNKNOWN_TOPIC_ID.exception();
              }
              return changes.call(
                  StreamRoutes.DELETE, new StreamRoutes.Deletion(stream.name(), null, stream.id()));
            });
  }
}
