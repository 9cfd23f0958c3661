package io.shredlog.partitions.fetch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The consumers that have lately fetched one partition. Thread-safe. */
public final class RecentConsumers {
  private static final int LIMIT = 4096;

  /** Past the limit, so many of the least recently seen go. */
  private static final int FORGOTTEN_TOGETHER = 64;

  private final LinkedHashMap<String, ConsumerProgress> byName = new LinkedHashMap<>();
  private long asked;

  public synchronized ConsumerProgress of(String consumer) {
    ConsumerProgress progress = byName.computeIfAbsent(consumer, ConsumerProgress::new);
    progress.asked = ++asked;
    if (byName.size() > LIMIT) {
      long[] order = byName.values().stream().mapToLong(each -> each.asked).sorted().toArray();
      byName.values().removeIf(each -> each.asked < order[FORGOTTEN_TOGETHER]);
    }
    return progress;
  }

  /** The furthest offset that a consumer has asked for or been served up to, or -1. */
  public synchronized long reachOf(String consumer) {
    ConsumerProgress progress = byName.get(consumer);
    return progress == null ? -1 : progress.reach();
  }

  /** Where those who have fetched since a time stand, in order. */
  long[] positionsSince(long nanos) {
    return all().stream()
        .filter(progress -> progress.fetchedSince(nanos))
        .mapToLong(ConsumerProgress::position)
        .sorted()
        .toArray();
  }

  public synchronized List<ConsumerProgress> all() {
    return new ArrayList<>(byName.values());
  }
}
