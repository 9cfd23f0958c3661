package io.shredlog.kafka.groups;

import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * Where partitions ended when groups first asked for their {@link FirstPositions}, until those are
 * stored. That can take several joins, by different members. Thread-safe.
 */
final class FirstEnds {
  /** Another node may have been the coordinator since, and have deleted the group. */
  private static final Duration LIFE = Duration.ofHours(1);

  private static final int MOST = 50_000;

  private record Place(String group, GroupId partition) {}

  private record End(long offset, long atNanos) {}

  private final LinkedHashMap<Place, End> ends = new LinkedHashMap<>();

  /** Notes the present end, and gives the first. */
  synchronized long earliest(String group, GroupId partition, long end, long nowNanos) {
    while (!ends.isEmpty()
        && (ends.size() > MOST
            || nowNanos - ends.firstEntry().getValue().atNanos > LIFE.toNanos())) {
      ends.pollFirstEntry();
    }
    End first = ends.computeIfAbsent(new Place(group, partition), _ -> new End(end, nowNanos));
    return Math.min(first.offset, end);
  }

  synchronized boolean isEmpty() {
    return ends.isEmpty();
  }

  synchronized void forget(String group, GroupId partition) {
    ends.remove(new Place(group, partition));
  }

  synchronized void forget(String group) {
    ends.keySet().removeIf(place -> place.group.equals(group));
  }
}
