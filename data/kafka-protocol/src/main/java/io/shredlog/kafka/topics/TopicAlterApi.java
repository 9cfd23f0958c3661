package io.shredlog.kafka.topics;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.Alteration;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.holds.EventDeletion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;

/** Adds partitions, changes settings and deletes the oldest events, for Kafka's admin clients. */
public final class TopicAlterApi {
  private final NodeContext node;
  private final Guard guard;

  public TopicAlterApi(NodeContext node, Guard guard) {
    this.node = node;
    this.guard = guard;
  }

  public List<Api<?>> apis() {
    return List.of(
        Api.of(ApiKeys.CREATE_PARTITIONS, 0, 3, CreatePartitionsRequest.class, this::addPartitions),
        Api.of(ApiKeys.ALTER_CONFIGS, 0, 2, AlterConfigsRequest.class, this::replaceSettings),
        Api.of(
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            0,
            1,
            IncrementalAlterConfigsRequest.class,
            this::changeSettings),
        Api.of(ApiKeys.DELETE_RECORDS, 0, 2, DeleteRecordsRequest.class, this::deleteEvents));
  }

  private CompletableFuture<ApiMessage> addPartitions(Request<CreatePartitionsRequest> request) {
    var data = request.body().data();
    var changes = changes(request, Errors.INVALID_PARTITIONS);
    var response = new CreatePartitionsResponseData();
    for (CreatePartitionsTopic topic : data.topics()) {
      var result = new CreatePartitionsTopicResult().setName(topic.name());
      response.results().add(result);
      changes.add(
          topic.name(),
          () -> alter(changes, topic.name(), data.validateOnly(), stream -> grown(stream, topic)),
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    return changes.then(response);
  }

  private static Alteration grown(StreamInfo stream, CreatePartitionsTopic topic) {
    if (topic.assignments() != null && !topic.assignments().isEmpty()) {
      throw new InvalidReplicaAssignmentException("Shredlog places replicas itself.");
    }
    if (topic.count() == stream.partitions()) {
      throw new InvalidPartitionsException("Topic already has " + topic.count() + " partitions.");
    }
    return new Alteration(stream.name(), topic.count(), null, null, null, null);
  }

  private CompletableFuture<ApiMessage> replaceSettings(Request<AlterConfigsRequest> request) {
    var data = request.body().data();
    var changes = changes(request, Errors.INVALID_CONFIG);
    var response = new AlterConfigsResponseData();
    for (var resource : data.resources()) {
      var result =
          new AlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName())
              .setErrorMessage(null);
      response.responses().add(result);
      changes.add(
          resource.resourceName(),
          () ->
              alter(
                  changes,
                  topic(resource.resourceType(), resource.resourceName()),
                  data.validateOnly(),
                  stream -> replaced(stream, resource)),
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    return changes.then(response);
  }

  /** The settings that the request leaves out go back to their defaults. */
  private static Alteration replaced(
      StreamInfo stream, AlterConfigsRequestData.AlterConfigsResource resource) {
    Map<String, String> values = new HashMap<>();
    TopicConfigs.of(stream).keySet().forEach(name -> values.put(name, ""));
    resource
        .configs()
        .forEach(
            config -> values.put(config.name(), Objects.requireNonNullElse(config.value(), "")));
    return TopicConfigs.parse(stream, values);
  }

  private CompletableFuture<ApiMessage> changeSettings(
      Request<IncrementalAlterConfigsRequest> request) {
    var data = request.body().data();
    var changes = changes(request, Errors.INVALID_CONFIG);
    var response = new IncrementalAlterConfigsResponseData();
    for (var resource : data.resources()) {
      var result =
          new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName())
              .setErrorMessage(null);
      response.responses().add(result);
      changes.add(
          resource.resourceName(),
          () ->
              alter(
                  changes,
                  topic(resource.resourceType(), resource.resourceName()),
                  data.validateOnly(),
                  stream -> changed(stream, resource)),
          (code, message) -> result.setErrorCode(code).setErrorMessage(message));
    }
    return changes.then(response);
  }

  private static Alteration changed(
      StreamInfo stream, IncrementalAlterConfigsRequestData.AlterConfigsResource resource) {
    Map<String, String> values = new HashMap<>();
    for (var config : resource.configs()) {
      String value = Objects.requireNonNullElse(config.value(), "");
      if (config.configOperation() == OpType.DELETE.id()) {
        values.put(config.name(), "");
      } else if (config.configOperation() == OpType.SET.id() && !value.isEmpty()) {
        values.put(config.name(), value);
      } else if (config.name().equals(Cleanup.POLICY) && !value.isEmpty()) {
        values.put(
            config.name(),
            cleanupAfter(stream, config.configOperation() == OpType.APPEND.id(), value));
      } else {
        throw new InvalidConfigurationException(
            "Set " + config.name() + " to a value, or delete it.");
      }
    }
    return TopicConfigs.parse(stream, values);
  }

  /** It is the only setting that is a list, which can be appended to or subtracted from. */
  private static String cleanupAfter(StreamInfo stream, boolean appends, String items) {
    String present = stream.topicSettings().getOrDefault(Cleanup.POLICY, Cleanup.DELETE);
    var policy = new TreeSet<>(List.of(present.split(" *, *")));
    List.of(items.split(" *, *")).forEach(appends ? policy::add : policy::remove);
    if (policy.isEmpty()) {
      throw new InvalidConfigurationException(Cleanup.POLICY + " can't be empty.");
    }
    return String.join(",", policy);
  }

  private static String topic(byte resourceType, String name) {
    if (resourceType != ConfigResource.Type.TOPIC.id()) {
      throw new InvalidRequestException("Only a topic's settings can be changed.");
    }
    return name;
  }

  private CompletableFuture<?> alter(
      TopicChanges changes,
      String name,
      boolean validateOnly,
      Function<StreamInfo, Alteration> wanted) {
    return node.metadata()
        .latest()
        .thenCompose(
            image -> {
              Alteration change = wanted.apply(StreamInfo.require(image, name));
              if (validateOnly) {
                node.streams().check(change);
                return Futures.done();
              }
              return changes.call(StreamRoutes.ALTER, change).thenAccept(_ -> {});
            });
  }

  private CompletableFuture<ApiMessage> deleteEvents(Request<DeleteRecordsRequest> request) {
    var changes = changes(request, Errors.OFFSET_OUT_OF_RANGE);
    var response = new DeleteRecordsResponseData();
    for (var topic : request.body().data().topics()) {
      var results = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(results);
      for (var partition : topic.partitions()) {
        var result =
            new DeleteRecordsPartitionResult()
                .setPartitionIndex(partition.partitionIndex())
                .setLowWatermark(-1);
        results.partitions().add(result);
        var trim =
            new EventDeletion.Trim(
                topic.name(),
                partition.partitionIndex(),
                partition.offset(),
                null,
                changes.isByAdministrator() ? null : true);
        changes.add(
            topic.name(),
            () ->
                changes
                    .call(EventDeletion.TRIM, trim)
                    .thenAccept(left -> result.setLowWatermark(left.startOffset())),
            (code, _) -> result.setErrorCode(code));
      }
    }
    return changes.then(response);
  }

  private TopicChanges changes(Request<?> request, Errors invalid) {
    return new TopicChanges(node, guard, request, invalid, Errors.POLICY_VIOLATION);
  }
}
