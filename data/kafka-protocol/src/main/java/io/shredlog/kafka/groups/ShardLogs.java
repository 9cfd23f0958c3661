package io.shredlog.kafka.groups;

import static org.apache.kafka.common.requests.OffsetCommitRequest.DEFAULT_TIMESTAMP;

import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.transactions.ProducerEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;

/** Shows the shards that this node leads to Kafka's coordinator, as the logs that it expects. */
final class ShardLogs implements PartitionWriter, CoordinatorLoader<CoordinatorRecord> {
  /**
   * The producer in whose name the cluster commits. Kafka's coordinator takes a transaction's
   * offsets whatever their group is doing. These are stored as committed, and so have no end to
   * store.
   */
  static final long OWN_PRODUCER = Long.MAX_VALUE;

  private final LogConfig config = new LogConfig(Map.of("max.message.bytes", 8 << 20));

  // The coordinator hears of an election some time after it. Until it has loaded the new tenure,
  // its writes come from its old memory, and so must go to the old tenure, which refuses them.
  private final Map<Integer, ShardTerm> elected = new ConcurrentHashMap<>();
  private final Map<Integer, ShardTerm> loaded = new ConcurrentHashMap<>();

  void elect(int shard, ShardTerm tenure) {
    elected.put(shard, tenure);
  }

  void resign(int shard) {
    elected.remove(shard);
    loaded.remove(shard);
  }

  boolean leads(int shard) {
    ShardTerm tenure = elected.get(shard);
    return tenure != null && tenure.current();
  }

  /**
   * Replays on the calling thread. The coordinator takes any finished load for its latest one, so
   * none may still be running when the next begins.
   */
  @Override
  public CompletableFuture<LoadSummary> load(
      TopicPartition shard, CoordinatorPlayback<CoordinatorRecord> playback) {
    try {
      ShardTerm tenure = require(elected, shard);
      long offset = 0;
      for (Row row : tenure.load()) {
        playback.replay(
            offset++,
            RecordBatch.NO_PRODUCER_ID,
            RecordBatch.NO_PRODUCER_EPOCH,
            timeless(row.decoded()));
      }
      for (GroupRecords.Pending write : tenure.pending()) {
        playback.replay(
            offset++,
            write.producer().id(),
            write.producer().epoch(),
            timeless(write.row().decoded()));
      }
      if (offset > 0) {
        playback.updateLastWrittenOffset(offset);
        playback.updateLastCommittedOffset(offset);
      }
      loaded.put(shard.partition(), tenure);
      return CompletableFuture.completedFuture(new LoadSummary(0, 0, 0, offset, 0));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Takes out of a record what only its writer's clock and count of images gave a meaning, so that
   * nothing waits for this node's to catch up. Offsets that earlier releases let expire are kept.
   */
  static CoordinatorRecord timeless(CoordinatorRecord record) {
    switch (record.value() == null ? null : record.value().message()) {
      case ConsumerGroupRegularExpressionValue pattern -> pattern.setVersion(0).setTimestamp(0);
      case ConsumerGroupTargetAssignmentMetadataValue target -> target.setAssignmentTimestamp(0);
      case OffsetCommitValue offset -> offset.setExpireTimestamp(DEFAULT_TIMESTAMP);
      case null, default -> {}
    }
    return record;
  }

  @Override
  public long append(
      TopicPartition shard, VerificationGuard guard, MemoryRecords records, short txnVersion) {
    ShardTerm tenure = require(loaded, shard);
    RecordBatch batch = records.firstBatch();
    boolean own = batch.producerId() == OWN_PRODUCER;
    if (batch.isControlBatch()) {
      return own
          ? tenure.appendNothing()
          : tenure.appendEnd(
              EndTransactionMarker.deserialize(batch.iterator().next()).coordinatorEpoch());
    }
    List<Row> rows = new ArrayList<>();
    for (Record record : records.records()) {
      rows.add(new Row(Utils.toArray(record.key()), Utils.toNullableArray(record.value())));
    }
    return batch.isTransactional() && !own
        ? tenure.appendPending(new ProducerEpoch(batch.producerId(), batch.producerEpoch()), rows)
        : tenure.append(rows);
  }

  @Override
  public void registerListener(TopicPartition shard, Listener listener) {
    ShardTerm tenure = loaded.get(shard.partition());
    if (tenure != null) {
      tenure.onCommit(offset -> listener.onHighWatermarkUpdated(shard, offset));
    }
  }

  /** An ended tenure tells its listener nothing, so there is nothing to undo. */
  @Override
  public void deregisterListener(TopicPartition shard, Listener listener) {}

  @Override
  public LogConfig config(TopicPartition shard) {
    return config;
  }

  /** {@link ShardParticipant} has seen to that. */
  @Override
  public CompletableFuture<VerificationGuard> maybeStartTransactionVerification(
      TopicPartition shard, String transactionalId, long producer, short epoch, int version) {
    return CompletableFuture.completedFuture(VerificationGuard.SENTINEL);
  }

  @Override
  public CompletableFuture<Void> deleteRecords(TopicPartition shard, long before) {
    return CompletableFuture.failedFuture(Errors.UNSUPPORTED_VERSION.exception());
  }

  @Override
  public void close() {}

  private static ShardTerm require(Map<Integer, ShardTerm> tenures, TopicPartition shard) {
    ShardTerm tenure = tenures.get(shard.partition());
    if (tenure == null) {
      throw new NotLeaderOrFollowerException("This node does not lead the shard.");
    }
    return tenure;
  }
}
