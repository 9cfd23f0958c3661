package io.shredlog.kafka.events;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.topics.TopicConfigs;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Unanswered;
import io.shredlog.records.AppendTime;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a stream's settings say of a batch, before its partition sees it. */
record BatchChecks(NodeContext node) {
  static final Result TOO_LARGE =
      Result.failed(Outcome.TOO_LARGE, "The batch is larger than the topic's max.message.bytes.");

  static final Result UNKNOWN =
      Result.failed(Outcome.UNKNOWN_PARTITION, "There is no such partition.");

  /** Retriable, so that producers can be moved here first, and wait for the promotion. */
  private static final Result MIRROR =
      Result.failed(Outcome.TRY_AGAIN, "The stream is an import that has not been promoted.");

  /** Gives the batch its append time, if its stream has those, or else gives the refusal. */
  @Nullable Result admit(Image image, PartitionId id, ByteBuffer bytes) {
    Result refusal = refusalOf(image, id, bytes);
    return refusal == null && hasAppendTime(image, id) ? stamp(bytes) : refusal;
  }

  /**
   * The batch as it goes to its partition now. The bytes are left as they came, for another try.
   */
  Appender.Batch oneTryOf(Appender.Batch batch, @Nullable Unanswered unanswered) {
    PartitionId id = batch.partition();
    ByteBuffer bytes = batch.bytes();
    Image image = node.metadata().image();
    ByteBuffer given = hasAppendTime(image, id) ? copyOf(bytes) : bytes.duplicate();
    return new Appender.Batch(
        id, given, admit(image, id, given), batch.transactionalId(), unanswered);
  }

  static ByteBuffer copyOf(ByteBuffer bytes) {
    return ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
  }

  /** Retention and compaction go by the stamp, so no wrong clock may set it. Gives any refusal. */
  private @Nullable Result stamp(ByteBuffer bytes) {
    OptionalLong agreed = node.time().stamp();
    if (agreed.isEmpty()) {
      return Result.failed(Outcome.TRY_AGAIN, AgreedTime.UNKNOWN);
    }
    AppendTime.stamp(bytes, agreed.getAsLong());
    return null;
  }

  static boolean hasAppendTime(Image image, PartitionId id) {
    StreamInfo stream = image.get(StreamInfo.TABLE, id.stream());
    return stream != null && stream.appendTime();
  }

  private @Nullable Result refusalOf(Image image, PartitionId id, ByteBuffer bytes) {
    if (node.streams().isMirror(image, id.stream())) {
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
    return node.metadata().isInformed() ? TOO_LARGE : Result.NOT_LEADER;
  }
}
