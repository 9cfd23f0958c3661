package io.shredlog.partitions.watch;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Readership;
import io.shredlog.cluster.Rows;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.RecentConsumers;
import io.shredlog.partitions.replica.LocalPartition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Works out, for one stream, the first offset that each consumer has yet to handle. Clients fetch
 * far ahead of their programs, so one that commits stands at its groups' lowest commit, and only
 * one that doesn't stands where it fetches. Once it has begun, it is expected on every partition.
 */
final class Standings {
  /**
   * One consumer on one partition.
   *
   * @param mark its commit or, without one, what stands for that
   * @param offset the mark, moved past what is deleted or is known to be unwanted
   * @param group whose commits it is judged by, if any
   */
  record Standing(ConsumerInfo consumer, long mark, long offset, @Nullable String group) {}

  private record Mark(long offset, @Nullable String group) {}

  private final List<ConsumerInfo> consumers;
  private final Map<String, Readership> begun = new HashMap<>();
  private final Map<String, Map<Integer, Long>> commits;

  Standings(Rows rows, String streamId, GroupCommits commits) {
    consumers =
        rows.withPrefix(ConsumerInfo.TABLE, ConsumerInfo.keyOf(streamId, "")).stream()
            .map(consumer -> consumer.asServed(rows))
            .toList();
    Readership.of(rows, streamId).forEach(row -> begun.put(row.consumer(), row));
    this.commits = commits.byGroup();
  }

  /** Whether all that the consumer has committed is known. */
  boolean knows(String consumer) {
    return commits.keySet().containsAll(groupsOf(consumer));
  }

  /** Those that are expected on a partition that this node leads. */
  List<Standing> on(LocalPartition partition, RecentConsumers audience) {
    Map<String, ConsumerProgress> fetched = new HashMap<>();
    Map<String, Long> groupsBegan = new HashMap<>();
    for (ConsumerProgress progress : audience.all()) {
      if (progress.position() >= 0) {
        fetched.put(progress.consumer(), progress);
        groupsOf(progress.consumer())
            .forEach(group -> groupsBegan.merge(group, progress.began(), Math::max));
      }
    }
    PartitionState state = partition.state();
    List<Standing> all = new ArrayList<>();
    for (ConsumerInfo consumer : consumers) {
      ConsumerProgress progress = fetched.get(consumer.name());
      if (progress == null
          && (consumer.habits().somePartitions() || !begun.containsKey(consumer.name()))) {
        continue;
      }
      Mark mark =
          lowestCommit(consumer, partition.id().index(), groupsBegan)
              .orElseGet(() -> new Mark(progress == null ? 0 : uncommitted(progress), null));
      long offset = Math.max(mark.offset, state.startOffset());
      if (progress != null) {
        // Some clients commit only the events that they are given.
        offset = progress.pastUnwanted(offset, consumer.types(), state.policies().size());
      }
      all.add(new Standing(consumer, mark.offset, offset, mark.group));
    }
    return all;
  }

  /** Only while it runs can one that has yet to commit be taken for one that never does. */
  private long uncommitted(ConsumerProgress progress) {
    Readership row = begun.get(progress.consumer());
    return row != null && row.startsOver() && !progress.isRunning()
        ? progress.began()
        : progress.position();
  }

  /**
   * A group with no commit on this partition has handled nothing since a member began to fetch it,
   * which may have been at its end.
   */
  private Optional<Mark> lowestCommit(
      ConsumerInfo consumer, int partition, Map<String, Long> groupsBegan) {
    List<Mark> committed = new ArrayList<>();
    List<Mark> uncommitted = new ArrayList<>();
    for (String group : groupsOf(consumer.name())) {
      Map<Integer, Long> offsets = commits.getOrDefault(group, Map.of());
      Long commit = offsets.get(partition);
      if (commit != null) {
        committed.add(new Mark(commit, group));
      } else if (!offsets.isEmpty()) {
        uncommitted.add(new Mark(groupsBegan.getOrDefault(group, 0L), group));
      }
    }
    if (committed.isEmpty() || !consumer.habits().somePartitions()) {
      committed.addAll(uncommitted);
    }
    return committed.stream().min(Comparator.comparingLong(Mark::offset));
  }

  private List<String> groupsOf(String consumer) {
    Readership row = begun.get(consumer);
    return row == null ? List.of() : row.groups();
  }
}
