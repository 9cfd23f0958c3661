package io.shredlog.log.fetch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The consumers that have lately fetched one partition. Thread-safe. */
public final class Audience {
  private static final int LIMIT = 4096;

  /** Least recently seen first. */
  private final LinkedHashMap<String, Progress> byName = new LinkedHashMap<>(16, 0.75f, true);

  public synchronized Progress of(String consumer) {
    Progress progress = byName.computeIfAbsent(consumer, Progress::new);
    if (byName.size() > LIMIT) {
      byName.pollFirstEntry();
    }
    return progress;
  }

  /** Where those who have fetched since a time stand, in order. */
  long[] positionsSince(long nanos) {
    return all().stream()
        .filter(progress -> progress.fetchedSince(nanos))
        .mapToLong(Progress::position)
        .sorted()
        .toArray();
  }

  public synchronized List<Progress> all() {
    return new ArrayList<>(byName.values());
  }
}
