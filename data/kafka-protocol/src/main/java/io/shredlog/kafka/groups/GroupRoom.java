package io.shredlog.kafka.groups;

import io.shredlog.cluster.Alarm;
import io.shredlog.env.Budget;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Room;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The share of a node's memory that its consumer-group shards may take. Thread-safe. */
final class GroupRoom {
  private final Set<GroupShard> shards = ConcurrentHashMap.newKeySet();
  final UnsyncedJoins joins = new UnsyncedJoins();
  private final Room offsets;
  private final Room members;

  GroupRoom(NodeMemory memory) {
    offsets = memory.room(Budget.OFFSETS);
    members = memory.room(Budget.MEMBERS);
  }

  void add(GroupShard shard) {
    shards.add(shard);
  }

  void remove(GroupShard shard) {
    shards.remove(shard);
  }

  Stream<GroupShard> shards() {
    return shards.stream();
  }

  /** Whether no offset may be added, or grow. */
  boolean isFull() {
    return weight().bytes() >= offsets.ceilingBytes();
  }

  /** Whether no member may join, or grow. Offsets and empty groups never keep one out. */
  boolean isFullOfMembers() {
    return isFull() && weight().memberBytes() >= members.ceilingBytes();
  }

  /**
   * Whether only groups that have offsets may take members. Others each leave rows behind, until
   * the coordinator sweeps them up, which it does every ten minutes.
   */
  boolean isFullOfGroups() {
    GroupShard.Weight weight = weight();
    return Math.min(weight.groupBytes(), weight.bytes() - offsets.ceilingBytes())
        >= members.ceilingBytes();
  }

  /** Tells the node's other uses of memory how much is taken. */
  void weigh(long nowNanos) {
    joins.expire(nowNanos);
    long bytes = weight().bytes();
    offsets.set(Math.min(bytes, offsets.ceilingBytes()));
    members.set(bytes - offsets.usedBytes());
  }

  /** Moves stop short of full, which leaves room for new offsets. */
  long mostByMoves() {
    return offsets.ceilingBytes() * 7 / 8;
  }

  /** What to raise while three quarters are used. */
  Optional<Alarm> alarm(String node) {
    long percent = 100 * weight().bytes() / offsets.ceilingBytes();
    String message =
        ("Committed offsets and their groups take %d%% of their room on %s. When it is full, new ones are refused."
                + " Delete the consumer groups that are no longer used, or raise memory_mb.")
            .formatted(percent, node);
    return percent < 75
        ? Optional.empty()
        : Optional.of(Alarm.of("offsets-large", message).about(node));
  }

  private GroupShard.Weight weight() {
    long joining = joins.bytes();
    return shards.stream()
        .map(GroupShard::weight)
        .reduce(new GroupShard.Weight(joining, joining, 0), GroupShard.Weight::plus);
  }
}
