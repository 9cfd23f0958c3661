package io.shredlog.kafka.topics;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;

/** Tells Kafka's tools how much of this node's disk each of its partitions takes. */
public record LogDirsApi(NodeContext node, Guard guard, Partitions partitions) {
  public Api<?> api() {
    return Api.of(
            ApiKeys.DESCRIBE_LOG_DIRS,
            1,
            4,
            DescribeLogDirsRequest.class,
            request -> node.env().threads().disk().submit(() -> describe(request)))
        .whenRecent(node.metadata());
  }

  private DescribeLogDirsResponseData describe(Request<DescribeLogDirsRequest> request) {
    var byStream = new TreeMap<String, DescribeLogDirsTopic>();
    for (Partition partition : partitions.hosted()) {
      PartitionId id = partition.id();
      StreamInfo stream = StreamInfo.withId(node.metadata().image(), partition.streamId());
      if (stream != null && asksFor(request.body(), id) && guard.maySee(request, id.stream())) {
        byStream
            .computeIfAbsent(id.stream(), name -> new DescribeLogDirsTopic().setName(name))
            .partitions()
            .add(
                new DescribeLogDirsPartition()
                    .setPartitionIndex(id.index())
                    .setPartitionSize(partition.logBytes() + partition.history().bytes()));
      }
    }
    var folder =
        new DescribeLogDirsResult()
            .setLogDir("/" + node.self().name())
            .setTopics(List.copyOf(byStream.values()));
    if (guard.maySeeCluster(request)) {
      folder
          .setTotalBytes(node.env().disk().totalBytes())
          .setUsableBytes(node.env().disk().freeBytes());
    }
    return new DescribeLogDirsResponseData().setResults(List.of(folder));
  }

  private static boolean asksFor(DescribeLogDirsRequest request, PartitionId id) {
    if (request.isAllTopicPartitions()) {
      return true;
    }
    var topic = request.data().topics().find(id.stream());
    return topic != null && topic.partitions().contains(id.index());
  }
}
