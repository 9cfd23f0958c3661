package io.shredlog.kafka.groups;

import static org.apache.kafka.common.utils.internals.BufferSupplier.NO_CACHING;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.kafka.wire.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.coordinator.group.GroupCoordinator;

/**
 * Deletes offsets, and then the record that their group had any. So a group that its shard has lost
 * can still be deleted, and a deletion that failed halfway can be repeated.
 */
record GroupDeletions(GroupCoordinator kafka, Metadata metadata, OriginNotes origins) {
  CompletableFuture<DeletableGroupResultCollection> deleteGroup(Request<?> request, String group) {
    return kafka
        .deleteGroups(request, List.of(group), NO_CACHING)
        .thenCompose(
            results -> {
              var result = results.iterator().next();
              if (!isGone(result.errorCode())) {
                return CompletableFuture.completedFuture(results);
              }
              return origins
                  .forget(group)
                  .thenApply(
                      wasNoted -> {
                        if (wasNoted) {
                          result.setErrorCode(Errors.NONE.code());
                        }
                        return results;
                      });
            });
  }

  CompletableFuture<OffsetDeleteResponseData> deleteOffsets(
      Request<?> request, OffsetDeleteRequestData wanted) {
    return kafka
        .deleteOffsets(request, wanted, NO_CACHING)
        .thenCompose(
            reply -> {
              if (!isGone(reply.errorCode())) {
                return CompletableFuture.completedFuture(reply);
              }
              var done = reply.errorCode() == Errors.NONE.code() ? reply : allDone(wanted);
              return Futures.all(
                      done.topics().stream().map(topic -> forget(wanted.groupId(), topic)).toList())
                  .thenApply(wasNoted -> wasNoted.contains(true) ? done : reply);
            });
  }

  private static boolean isGone(short error) {
    return error == Errors.NONE.code() || error == Errors.GROUP_ID_NOT_FOUND.code();
  }

  private static OffsetDeleteResponseData allDone(OffsetDeleteRequestData wanted) {
    var done = new OffsetDeleteResponse.Builder();
    for (var topic : wanted.topics()) {
      done.addPartitions(
          topic.name(),
          topic.partitions(),
          OffsetDeleteRequestPartition::partitionIndex,
          Errors.NONE);
    }
    return done.build().data();
  }

  private CompletableFuture<Boolean> forget(String group, OffsetDeleteResponseTopic topic) {
    StreamInfo stream = metadata.image().get(StreamInfo.TABLE, topic.name());
    List<Integer> deleted =
        topic.partitions().stream()
            .filter(one -> one.errorCode() == Errors.NONE.code())
            .map(OffsetDeleteResponsePartition::partitionIndex)
            .toList();
    return stream == null || deleted.isEmpty()
        ? CompletableFuture.completedFuture(false)
        : origins.forget(group, stream, deleted);
  }
}
