package io.shredlog.kafka.events;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;

/** One connection's appends, which enter each partition's log in the order in which they came. */
public final class ProduceApi {
  private static final Result HELD_BACK =
      Result.failed(Outcome.TRY_AGAIN, "Another batch of the request was refused.");

  /** One partition's line in the reply. */
  private record Line(String topic, PartitionProduceResponse response) {
    boolean failed() {
      return response.errorCode() != Errors.NONE.code();
    }

    boolean failedForGood() {
      return failed()
          && !(Errors.forCode(response.errorCode()).exception() instanceof RetriableException);
    }
  }

  private final Appender appender;
  private final Metadata metadata;
  private final Guard guard;
  private final BatchChecks checks;
  private final LeaderHints hints;
  private final UnansweredAppends unanswered;

  public ProduceApi(Appender appender, NodeContext node, Guard guard, WaitingAppends held) {
    this.appender = appender;
    this.metadata = node.metadata();
    this.guard = guard;
    this.checks = new BatchChecks(node);
    this.hints = new LeaderHints(node);
    this.unanswered = new UnansweredAppends(node, appender, held);
  }

  public List<Api<?>> apis() {
    return List.of(
        // Versions 0 to 2 aren't served, but older librdkafka won't compress unless 0 is listed.
        new Api<>(ApiKeys.PRODUCE, 0, 11, ProduceRequest.class, this::produce));
  }

  private CompletableFuture<Reply> produce(Request<ProduceRequest> request) {
    ProduceRequestData data = request.body().data();
    Image image = metadata.image();
    List<Appender.Batch> checked = new ArrayList<>();
    List<Line> lines = new ArrayList<>();
    Set<PartitionId> named = new HashSet<>();
    for (var topic : data.topicData()) {
      Errors denial = check(request, topic.name());
      for (var partition : topic.partitionData()) {
        var id = new PartitionId(topic.name(), partition.index());
        if (!named.add(id)) {
          // Each batch costs more than its bytes, and the node's partitions bound their number.
          return CompletableFuture.completedFuture(new Reply.HangUp());
        } else if (denial != Errors.NONE) {
          lines.add(failed(id, denial));
        } else {
          ByteBuffer bytes =
              partition.records() instanceof MemoryRecords records
                  ? records.buffer()
                  : ByteBuffer.allocate(0);
          Result refusal = data.acks() == 0 ? null : checks.admit(image, id, bytes);
          boolean within =
              data.transactionalId() != null && BatchHeader.takeTransactionalFlag(bytes);
          checked.add(
              new Appender.Batch(id, bytes, refusal, within ? data.transactionalId() : null));
        }
      }
    }
    if (data.acks() == 0) {
      DroppedAppends drops = unanswered.dropsOf(request);
      lines.forEach(
          line ->
              drops.report(line.topic(), Errors.forCode(line.response().errorCode()).message()));
      return unanswered
          .append(checked, drops)
          .thenApply(
              misdirected ->
                  misdirected
                          || lines.stream()
                              .anyMatch(
                                  line ->
                                      UnansweredAppends.needsMetadata(line.response().errorCode()))
                      ? new Reply.HangUp()
                      : new Reply.Silence());
    }
    if (checked.isEmpty()) {
      return CompletableFuture.completedFuture(reply(lines));
    }
    // After a final error kafkajs reuses the sequences of every partition in the request, for other
    // events. Had we written any, those events would be acknowledged as duplicates, and lost.
    boolean refused =
        !lines.isEmpty()
            || checked.stream().anyMatch(batch -> BatchChecks.TOO_LARGE.equals(batch.refusal()));
    List<Appender.Batch> batches =
        refused ? checked.stream().map(ProduceApi::heldBack).toList() : checked;
    boolean takesHints = request.requestVersion() >= LeaderHints.FIRST_VERSION;
    return appender
        .append(batches, request.peer().isJava())
        .thenCompose(
            results -> {
              for (int i = 0; i < results.size(); i++) {
                PartitionId id = batches.get(i).partition();
                Line line = line(id, results.get(i), request.peer());
                if (!line.failed() && BatchChecks.hasAppendTime(image, id)) {
                  line.response().setLogAppendTimeMs(results.get(i).appendMillis());
                }
                lines.add(line);
              }
              Reply reply = reply(lines);
              return takesHints
                      && results.stream().anyMatch(result -> result.outcome() == Outcome.NOT_LEADER)
                      && reply instanceof Reply.Plain(ProduceResponseData response)
                  ? hints.addTo(response, image).thenApply(_ -> reply)
                  : CompletableFuture.completedFuture(reply);
            });
  }

  private static Appender.Batch heldBack(Appender.Batch batch) {
    return batch.refusal() != null
        ? batch
        : new Appender.Batch(batch.partition(), batch.bytes(), HELD_BACK, batch.transactionalId());
  }

  private Errors check(Request<ProduceRequest> request, String topic) {
    ProduceRequestData data = request.body().data();
    if (!guard.allows(request, Grant.WRITE, topic)) {
      return guard.denial(Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    if (data.transactionalId() != null && !guard.mayTransactAs(request, data.transactionalId())) {
      return guard.denial(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }
    return data.acks() < -1 || data.acks() > 1 ? Errors.INVALID_REQUIRED_ACKS : Errors.NONE;
  }

  private static Line failed(PartitionId id, Errors error) {
    return new Line(
        id.stream(),
        new PartitionProduceResponse()
            .setIndex(id.index())
            .setErrorCode(error.code())
            .setBaseOffset(-1));
  }

  private static Line line(PartitionId id, Result result, Peer peer) {
    // For any other code, franz-go waits up to 5 s for new metadata before it sends again.
    Outcome outcome =
        peer.isFranzGo() && result.equals(Result.SEND_AGAIN) ? Outcome.TIMED_OUT : result.outcome();
    var response =
        new PartitionProduceResponse()
            .setIndex(id.index())
            .setErrorCode(outcome.kafkaCode())
            .setBaseOffset(result.baseOffset())
            .setLogStartOffset(result.logStartOffset())
            .setErrorMessage(result.message());
    for (Appender.RecordError error : result.recordErrors()) {
      response
          .recordErrors()
          .add(
              new BatchIndexAndErrorMessage()
                  .setBatchIndex(error.index())
                  .setBatchIndexErrorMessage(error.message()));
    }
    return new Line(id.stream(), response);
  }

  private static Reply reply(List<Line> lines) {
    // kafkajs acts on the first error alone, so the one that retrying can't cure goes first.
    lines.sort(Comparator.comparing(line -> !line.failedForGood()));
    Map<String, TopicProduceResponse> topics = new LinkedHashMap<>();
    for (Line line : lines) {
      topics
          .computeIfAbsent(line.topic(), name -> new TopicProduceResponse().setName(name))
          .partitionResponses()
          .add(line.response());
    }
    var response = new ProduceResponseData();
    topics.values().forEach(response.responses()::add);
    return Reply.of(response);
  }
}
