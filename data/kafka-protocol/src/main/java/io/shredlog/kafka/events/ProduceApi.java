package io.shredlog.kafka.events;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Futures;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.topics.TopicConfigs;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.AppendTime;
import io.shredlog.records.BatchHeader;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidMetadataException;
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
import org.jspecify.annotations.Nullable;

/** One connection's appends, which enter each partition's log in the order in which they came. */
public final class ProduceApi {

  /** Retriable, so that producers can be moved here first, and wait for the promotion. */
  private static final Result MIRROR =
      Result.failed(Outcome.TRY_AGAIN, "The stream is an import that has not been promoted.");

  private static final Result UNKNOWN =
      Result.failed(Outcome.UNKNOWN_PARTITION, "There is no such partition.");
  private static final Result TOO_LARGE =
      Result.failed(Outcome.TOO_LARGE, "The batch is larger than the topic's max.message.bytes.");
  private static final Result HELD_BACK =
      Result.failed(Outcome.TRY_AGAIN, "Another batch of the request was refused.");

  /** One partition's line in the reply. */
  private record Line(String topic, PartitionProduceResponse response) {
    boolean failed() {
      return response.errorCode() != Errors.NONE.code();
    }

    boolean needsMetadata() {
      return Errors.forCode(response.errorCode()).exception() instanceof InvalidMetadataException;
    }

    boolean failedForGood() {
      return failed()
          && !(Errors.forCode(response.errorCode()).exception() instanceof RetriableException);
    }
  }

  private final Appender appender;
  private final Metadata metadata;
  private final Streams streams;
  private final Guard guard;

  private final AgreedTime time;
  private final LeaderHints hints;
  private final DroppedAppends drops;

  public ProduceApi(Appender appender, NodeContext node, Guard guard) {
    this.appender = appender;
    this.metadata = node.metadata();
    this.streams = node.streams();
    this.guard = guard;

    this.time = node.time();
    this.hints = new LeaderHints(node);
    this.drops = new DroppedAppends(node);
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
          Result refusal = refusalOf(image, id, bytes);
          if (refusal == null && hasAppendTime(image, id)) {
            refusal = stamp(bytes);
          }
          boolean within =
              data.transactionalId() != null && BatchHeader.takeTransactionalFlag(bytes);
          checked.add(
              new Appender.Batch(id, bytes, refusal, within ? data.transactionalId() : null));
        }
      }
    }
    if (data.acks() == 0) {
      return appendUnanswered(request, checked, lines);
    }
    if (checked.isEmpty()) {
      return CompletableFuture.completedFuture(reply(lines));
    }
    // After a final error kafkajs reuses the sequences of every partition in the request, for other
    // events. Had we written any, those events would be acknowledged as duplicates, and lost.
    boolean refused =
        !lines.isEmpty() || checked.stream().anyMatch(batch -> TOO_LARGE.equals(batch.refusal()));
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
                if (!line.failed() && hasAppendTime(image, id)) {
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

  /** Nothing is sent again, so each batch goes alone, and no refusal takes another with it. */
  private CompletableFuture<Reply> appendUnanswered(
      Request<ProduceRequest> request, List<Appender.Batch> batches, List<Line> denied) {
    List<CompletableFuture<Line>> lines = new ArrayList<>();
    denied.forEach(line -> lines.add(CompletableFuture.completedFuture(line)));
    for (Appender.Batch batch : batches) {
      PartitionId id = batch.partition();
      lines.add(
          appender
              .append(List.of(batch))
              .thenApply(results -> line(id, results.getFirst(), request.peer())));
    }
    String client = request.consumer();
    InetAddress address = request.clientAddress();
    return Futures.all(lines)
        .thenApply(
            all -> {
              List<Line> dropped = all.stream().filter(Line::failed).toList();
              dropped.forEach(line -> drops.report(client, address, line.topic(), line.response()));
              // The client's next append may be lost in a closed connection. That is worth it only
              // to send the client to another node.
              return dropped.stream().anyMatch(Line::needsMetadata)
                  ? new Reply.HangUp()
                  : new Reply.Silence();
            });
  }

  /** Retention and compaction go by the stamp, so no wrong clock may set it. Gives any refusal. */
  private @Nullable Result stamp(ByteBuffer bytes) {
    OptionalLong agreed = time.stamp();
    if (agreed.isEmpty()) {
      return Result.failed(Outcome.TRY_AGAIN, AgreedTime.UNKNOWN);
    }
    AppendTime.stamp(bytes, agreed.getAsLong());
    return null;
  }

  private static boolean hasAppendTime(Image image, PartitionId id) {
    StreamInfo stream = image.get(StreamInfo.TABLE, id.stream());
    return stream != null && stream.appendTime();
  }

  private @Nullable Result refusalOf(Image image, PartitionId id, ByteBuffer bytes) {
    if (streams.isMirror(image, id.stream())) {
      return MIRROR;
    }
    if (!Topics.hasPartition(image, id.stream(), id.index())) {
      return UNKNOWN;
    }
    StreamInfo stream = StreamInfo.require(image, id.stream());
    if (!TopicConfigs.isTooLarge(stream, bytes.remaining())) {
      return null;
    }
    // The refusal is final, and a node that is out of touch may lack a higher limit.
    return metadata.isInformed() ? TOO_LARGE : Result.NOT_LEADER;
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
