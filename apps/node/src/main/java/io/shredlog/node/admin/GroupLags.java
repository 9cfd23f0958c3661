package io.shredlog.node.admin;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.partitions.watch.LogRoutes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How far each consumer group's commits are from the ends, as Kafka's tools count it. */
final class GroupLags {
  /** On one stream. Those furthest behind are kept. */
  private static final int MOST_GROUPS = 1000;

  private final CompletableFuture<Map<String, List<Committed>>> byStream;

  GroupLags(CompletableFuture<Committed[]> commits) {
    byStream =
        commits.thenApply(all -> Stream.of(all).collect(Collectors.groupingBy(Committed::stream)));
  }

  /** By group, for those that the user may see. There are none while a partition is silent. */
  CompletableFuture<Map<String, Long>> on(
      String stream, CompletableFuture<LogRoutes.StreamStats> stats, User user) {
    return byStream.thenCombine(
        stats,
        (commits, ends) -> {
          var partitions =
              ends.partitions().stream()
                  .collect(Collectors.toMap(one -> one.partition(), one -> one));
          var lags = new HashMap<String, Long>();
          for (Committed commit : commits.getOrDefault(stream, List.of())) {
            var partition = partitions.get(commit.partition());
            if (ends.unreachable().isEmpty()
                && partition != null
                && (user.has(Grant.MONITOR, stream) || user.maySeeGroup(commit.group()))) {
              lags.merge(commit.group(), partition.offsetsFrom(commit.offset()), Long::sum);
            }
          }
          return lags.entrySet().stream()
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .limit(MOST_GROUPS)
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        });
  }
}
