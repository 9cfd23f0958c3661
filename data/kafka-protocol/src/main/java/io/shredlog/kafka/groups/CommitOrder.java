package io.shredlog.kafka.groups;

import static org.apache.kafka.common.utils.internals.BufferSupplier.NO_CACHING;

import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.PartitionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.coordinator.group.GroupCoordinator;

/**
 * The one way by which commits enter the coordinator, which has no conditional write. It takes a
 * group's calls in order, so a read, and a watch that began before it, together miss no commit.
 * Thread-safe.
 */
final class CommitOrder {
  private static final short OWN_VERSION = 3;

  /** Notes where one group commits, until it is closed. */
  final class Watch implements AutoCloseable {
    private final String group;
    private final Set<PartitionId> committed = new HashSet<>();

    private Watch(String group) {
      this.group = group;
    }

    /** Runs a step that is told those partitions. No other commit enters meanwhile. */
    <T> T exclusively(Function<Set<PartitionId>, T> step) {
      synchronized (CommitOrder.this) {
        Set<PartitionId> before = Set.copyOf(committed);
        T result = step.apply(before);
        // What the step commits is no rival's.
        committed.retainAll(before);
        return result;
      }
    }

    @Override
    public void close() {
      synchronized (CommitOrder.this) {
        watches.remove(this);
      }
    }
  }

  private final GroupCoordinator kafka;
  private final List<Watch> watches = new ArrayList<>();

  CommitOrder(GroupCoordinator kafka) {
    this.kafka = kafka;
  }

  synchronized Watch watch(String group) {
    watches.add(new Watch(group));
    return watches.getLast();
  }

  synchronized CompletableFuture<OffsetCommitResponseData> commit(
      Request<?> request, OffsetCommitRequestData commit) {
    tellWatches(commit);
    return kafka.commitOffsets(request, commit, NO_CACHING);
  }

  /** The same, for those offsets of a transaction's request that may be committed. */
  synchronized CompletableFuture<OffsetCommitResponseData> commitInTransaction(
      Request<TxnOffsetCommitRequest> request, OffsetCommitRequestData allowed) {
    tellWatches(allowed);
    return kafka
        .commitTransactionalOffsets(
            request, TransactionalCommits.transactional(request.body().data(), allowed), NO_CACHING)
        .thenApply(TransactionalCommits::plain);
  }

  /** The same, for the cluster's own offsets. It needs no member, and no rebalance holds it up. */
  synchronized CompletableFuture<OffsetCommitResponseData> commitRegardless(
      OffsetCommitRequestData commit) {
    tellWatches(commit);
    var sent =
        TransactionalCommits.transactional(
            new TxnOffsetCommitRequestData()
                .setGroupId(commit.groupId())
                .setTransactionalId("shredlog")
                .setProducerId(ShardLogs.OWN_PRODUCER),
            commit);
    var request = CommittedOffsets.ownRequest(new TxnOffsetCommitRequest(sent, OWN_VERSION));
    var shard =
        new TopicPartition(Topic.GROUP_METADATA_TOPIC_NAME, kafka.partitionFor(commit.groupId()));
    return kafka
        .commitTransactionalOffsets(request, sent, NO_CACHING)
        .thenCombine(
            kafka.completeTransaction(
                shard,
                ShardLogs.OWN_PRODUCER,
                sent.producerEpoch(),
                0,
                TransactionResult.COMMIT,
                (short) 0),
            (reply, _) -> TransactionalCommits.plain(reply));
  }

  private void tellWatches(OffsetCommitRequestData commit) {
    for (Watch watch : watches) {
      if (watch.group.equals(commit.groupId())) {
        for (var topic : commit.topics()) {
          topic
              .partitions()
              .forEach(
                  one -> watch.committed.add(new PartitionId(topic.name(), one.partitionIndex())));
        }
      }
    }
  }
}
