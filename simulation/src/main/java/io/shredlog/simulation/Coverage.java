package io.shredlog.simulation;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Counts the faults and situations that runs have reached. A pass means little without them. */
public final class Coverage {
  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

  public void reached(String what) {
    counts.computeIfAbsent(what, _ -> new LongAdder()).increment();
  }

  public SortedMap<String, Long> counts() {
    var sorted = new TreeMap<String, Long>();
    counts.forEach((what, count) -> sorted.put(what, count.sum()));
    return sorted;
  }
}
