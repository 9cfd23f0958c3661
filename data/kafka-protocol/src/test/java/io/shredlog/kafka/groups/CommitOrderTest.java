package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.PartitionId;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.junit.jupiter.api.Test;

class CommitOrderTest {
  private final CommitOrder order =
      new CommitOrder(
          (GroupCoordinator)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {GroupCoordinator.class},
                  (_, _, _) -> new CompletableFuture<>()));

  private CompletableFuture<OffsetCommitResponseData> commit(String group, int partition) {
    var one = new OffsetCommitRequestPartition().setPartitionIndex(partition);
    var topic = new OffsetCommitRequestTopic().setName("s").setPartitions(List.of(one));
    var data = new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(topic));
    return order.commit(
        CommittedOffsets.ownRequest(new OffsetCommitRequest(data, (short) 9)), data);
  }

  @Test
  void aWatchSeesItsGroupsUnansweredCommitsButNotItsOwn() {
    var _ = commit("g", 0);
    try (var watch = order.watch("g")) {
      var _ = commit("g", 1);
      var _ = commit("other", 2);
      var _ = watch.exclusively(_ -> commit("g", 3));

      Set<PartitionId> seen = watch.exclusively(committed -> committed);
      assertThat(seen).containsExactly(new PartitionId("s", 1));
    }
  }
}
