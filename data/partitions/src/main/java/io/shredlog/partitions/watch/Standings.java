package io.shredlog.partitions.watch;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.readers.AskedGroups;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Readership;
import io.shredlog.cluster.readers.UnclaimedGroup;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out, for one stream, the first offset that each consumer has yet to handle. Clients fetch
 * far ahead of their programs, so one that commits stands at its groups' lowest commit, and only
 * one that doesn't stands where it fetches. Once it has begun, it is expected on every partition.
 * An {@link UnclaimedGroup} counts for the consumer of its name, or else as one itself.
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

  private final List<ConsumerInfo> consumers = new ArrayList<>();
  private final Set<String> unclaimed;
  private final Map<String, Readership> begun = new HashMap<>();
  private final Map<String, List<String>> asked = new HashMap<>();
  private final Map<String, Map<Integer, Long>> commits;

  Standings(Rows rows, String streamId, GroupCommits commits) {
    rows.withPrefix(ConsumerInfo.TABLE, ConsumerInfo.keyOf(streamId, "")).stream()
        .map(consumer -> consumer.asServed(rows))
        .forEach(consumers::add);
    Readership.of(rows, streamId).forEach(row -> begun.put(row.consumer(), row));
    begun.forEach((name, row) -> asked.put(name, AskedGroups.countingFor(row, rows)));
    this.commits = commits.byGroup();
    unclaimed = new TreeSet<>(UnclaimedGroup.on(rows, streamId));
    if (!unclaimed.isEmpty()) {
      consumers.addAll(standIns(streamId));
    }
  }

  /**
   * Each may be any reader's that is in no group, so it has all their types and the longest limit.
   */
  private List<ConsumerInfo> standIns(String streamId) {
    List<ConsumerInfo> owners =
        consumers.stream()
            .filter(one -> begun.containsKey(one.name()) && claimedBy(one.name()).isEmpty())
            .toList();
    List<String> types =
        owners.stream().anyMatch(one -> one.types().isEmpty())
            ? List.of()
            : owners.stream().flatMap(one -> one.types().stream()).distinct().sorted().toList();
    long limitMillis =
        owners.stream()
            .mapToLong(ConsumerInfo::maxStallMillis)
            .max()
            .orElse(ConsumerInfo.DEFAULT_MAX_STALL_MILLIS);
    Set<String> names = new TreeSet<>(unclaimed);
    consumers.forEach(one -> names.remove(one.name()));
    return names.stream()
        .map(
            name ->
                new ConsumerInfo(
                    name, streamId, false, ConsumerInfo.Reads.SEALED, types, limitMillis, 0))
        .toList();
  }

  /** The names of those that it doesn't {@link #knows know}. */
  List<String> unknown() {
    return consumers.stream().map(ConsumerInfo::name).filter(name -> !knows(name)).toList();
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
          && !hasUnclaimedCommit(consumer.name(), partition.id().index())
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

  private boolean hasUnclaimedCommit(String name, int partition) {
    return unclaimed.contains(name) && commits.getOrDefault(name, Map.of()).containsKey(partition);
  }

  private List<String> groupsOf(String consumer) {
    List<String> claimed = claimedBy(consumer);
    List<String> own = claimed.isEmpty() ? asked.getOrDefault(consumer, List.of()) : claimed;
    return unclaimed.contains(consumer)
        ? Stream.concat(own.stream(), Stream.of(consumer)).toList()
        : own;
  }

  private List<String> claimedBy(String consumer) {
    Readership row = begun.get(consumer);
    return row == null ? List.of() : row.groups();
  }
}
