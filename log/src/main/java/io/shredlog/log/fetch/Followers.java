package io.shredlog.log.fetch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/** The consumers that have lately fetched one partition from this node. Thread-safe. */
final class Followers {
  private static final int LIMIT = 2048;

  /** Least recently seen first. */
  private final LinkedHashMap<String, Progress> byName = new LinkedHashMap<>(16, 0.75f, true);

  synchronized Progress of(String consumer) {
    Progress progress = byName.computeIfAbsent(consumer, Progress::new);
    if (byName.size() > LIMIT) {
      byName.pollFirstEntry();
    }
    return progress;
  }

  synchronized List<Progress> all() {
    return new ArrayList<>(byName.values());
  }
}
