package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The share of a node's memory that its consumer-group shards may take. Thread-safe. */
final class GroupRoom {
  private final Set<GroupShard> shards = ConcurrentHashMap.newKeySet();
  private final long limitBytes;

  GroupRoom(long nodeMemoryBytes) {
    limitBytes = nodeMemoryBytes / 8;
  }

  void add(GroupShard shard) {
    shards.add(shard);
  }

  void remove(GroupShard shard) {
    shards.remove(shard);
  }

  /** Whether no offset may be added, or grow. */
  boolean isFull() {
    return usedBytes() >= limitBytes;
  }

  /** Moves stop short of full, which leaves room for new offsets. */
  long mostByMoves() {
    return limitBytes * 7 / 8;
  }

  /** What to raise while three quarters are used. */
  Optional<Alarm> alarm(String node) {
    long percent = 100 * usedBytes() / limitBytes;
    String message =
        ("Committed offsets take %d%% of their room on %s. When it is full, new ones are refused."
                + " Delete the consumer groups that are no longer used, or raise memory_mb.")
            .formatted(percent, node);
    return percent < 75
        ? Optional.empty()
        : Optional.of(Alarm.of("offsets-large", message).about(node));
  }

  private long usedBytes() {
    return shards.stream().mapToLong(GroupShard::heapBytes).sum();
  }
}
