package io.shredlog.partitions.watch;

import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Where this node's partitions ended 10 to 15 s ago. Thread-safe. */
final class RecentEnds {
  static final Duration PERIOD = Duration.ofSeconds(5);
  private static final int SAMPLES = 3;

  private final Deque<Map<GroupId, Long>> samples = new ArrayDeque<>();

  /** To be called once a {@link #PERIOD}. */
  synchronized void sample(Replicas replicas) {
    Map<GroupId, Long> ends = new HashMap<>();
    replicas.all().forEach(one -> ends.put(one.replica().id(), one.state().stableEnd()));
    samples.addLast(ends);
    if (samples.size() > SAMPLES) {
      samples.removeFirst();
    }
  }

  /** Whether all from this offset on is known to have come since. */
  synchronized boolean isRecent(LocalPartition partition, long offset) {
    return samples.stream()
        .anyMatch(ends -> offset >= ends.getOrDefault(partition.replica().id(), Long.MAX_VALUE));
  }
}
