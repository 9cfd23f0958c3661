package io.shredlog.migration.history;

import io.shredlog.env.Refusal;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partitions;
import io.shredlog.raft.GroupId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The histories of this node's replicas. Thread-safe. */
public record Histories(Partitions partitions) {
  /** Every one, in a fixed order. */
  public List<History> all() {
    return partitions.hosted().stream()
        .map(Partition::history)
        .map(History.class::cast)
        .sorted(Comparator.comparing(History::group))
        .toList();
  }

  /** Those of one stream. */
  public List<History> of(String streamId) {
    return all().stream().filter(history -> streamId.equals(history.streamId())).toList();
  }

  /**
   * Gives each stream's by its id, as of the first question, for a look at many streams on one
   * thread.
   */
  public Function<String, List<History>> byStream() {
    Map<String, List<History>> grouped = new HashMap<>();
    return streamId -> {
      if (grouped.isEmpty()) {
        grouped.putAll(all().stream().collect(Collectors.groupingBy(History::streamId)));
      }
      return grouped.getOrDefault(streamId, List.of());
    };
  }

  /** A group's history, or a refusal that sends the caller to another replica. */
  public History require(GroupId group) {
    return (History) partitions.find(group).orElseThrow(() -> Refusal.notLeader(null)).history();
  }
}
