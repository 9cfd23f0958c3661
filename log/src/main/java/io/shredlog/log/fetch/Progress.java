package io.shredlog.log.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far one consumer has come on one partition, as its leader sees it. Thread-safe. */
public final class Progress {
  /** No event of these types lies from one offset up to another, under this many policies. */
  record Unwanted(List<String> types, int policies, long from, long to) {}

  private final String consumer;

  private final Map<String, long[]> delivered = new HashMap<>();
  private Unwanted unwanted = new Unwanted(List.of(), 0, 0, 0);
  private long position = -1;

  Progress(String consumer) {
    this.consumer = consumer;
  }

  /**
   * Notes a fetch, and gives the offset to search from. A client that takes no empty batches asks
   * for the same offset until an event comes, and the search must not start over each time.
   */
  synchronized long resume(long offset, List<String> types, int policies) {
    boolean searched =
        offset >= unwanted.from()
            && offset < unwanted.to()
            && unwanted.policies() == policies
            && unwanted.types().equals(types);
    position = searched ? unwanted.to() : offset;
    return position;
  }

  synchronized void sent(List<Cut> cuts, Unwanted after) {
    unwanted = after;
    for (Cut cut : cuts) {
      cut.counts()
          .forEach((type, count) -> delivered.computeIfAbsent(type, _ -> new long[1])[0] += count);
    }
  }

  public String consumer() {
    return consumer;
  }

  /** Takes the position that another node, the leader, has seen. */
  public synchronized void standAt(long offset) {
    position = offset;
  }

  /** The consumer has all that it wants before this offset; -1 if it has not fetched. */
  public synchronized long position() {
    return position;
  }

  /** Events sent, by entity type. One that was fetched twice counts twice. */
  public synchronized Map<String, Long> delivered() {
    Map<String, Long> counts = new TreeMap<>();
    delivered.forEach((type, count) -> counts.put(type, count[0]));
    return counts;
  }
}
