package io.shredlog.partitions.fetch;

import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The consumers that have lately fetched one partition. Thread-safe. */
public final class RecentConsumers {
  private static final int LIMIT = 4096;

  /** Past the limit, so many of the least recently seen go. */
  private static final int FORGOTTEN_TOGETHER = 64;

  private final LinkedHashMap<String, ConsumerProgress> byName = new LinkedHashMap<>();
  private long asked;
  private long forgottenBefore;

  /** The map's values, or null if it has changed since they were listed. */
  private @Nullable List<ConsumerProgress> listed;

  public synchronized ConsumerProgress of(String consumer) {
    ConsumerProgress progress = byName.get(consumer);
    if (progress == null) {
      progress = new ConsumerProgress(this, consumer);
      byName.put(consumer, progress);
      listed = null;
    }
    progress.asked = ++asked;
    if (byName.size() > LIMIT) {
      long[] order = byName.values().stream().mapToLong(each -> each.asked).sorted().toArray();
      forgottenBefore = order[FORGOTTEN_TOGETHER];
      byName.values().removeIf(each -> each.asked < forgottenBefore);
    }
    return progress;
  }

  /** Whether {@link #of} would give this again. If so, it counts as asked for. */
  synchronized boolean stillHas(ConsumerProgress progress) {
    if (!equals(progress.audience) || progress.asked < forgottenBefore) {
      return false;
    }
    progress.asked = ++asked;
    return true;
  }

  /** The furthest offset that a consumer has asked for or been served up to, or -1. */
  public synchronized long reachOf(String consumer) {
    ConsumerProgress progress = byName.get(consumer);
    return progress == null ? -1 : progress.reach();
  }

  public synchronized List<ConsumerProgress> all() {
    if (listed == null) {
      listed = List.copyOf(byName.values());
    }
    return listed;
  }
}
