package io.shredlog.partitions.fetch;

import io.shredlog.partitions.Fetch;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each recent consumer's progress on the partitions of its last fetches. Between two fetches all of
 * it leaves the processor's cache, and from an array it comes back side by side. It belongs to the
 * loop.
 */
final class ConsumerPlaces {
  private static final int MOST_SLOTS = 256;

  private Map<String, @Nullable ConsumerProgress[]> recent = new HashMap<>();
  private Map<String, @Nullable ConsumerProgress[]> earlier = new HashMap<>();

  /** Written only so that the compiler keeps the reads which fill the cache. */
  long touched;

  /** A table for {@link #on}. */
  @Nullable ConsumerProgress[] of(Fetch fetch) {
    int slots = Math.min(MOST_SLOTS, 2 * Integer.highestOneBit(fetch.wants().size()));
    String name = fetch.reader().name();
    @Nullable ConsumerProgress[] places = recent.computeIfAbsent(name, earlier::remove);
    if (places == null || places.length < slots) {
      places = new ConsumerProgress[slots];
      recent.put(name, places);
    }
    long sum = 0;
    for (ConsumerProgress progress : places) {
      sum += progress == null ? 0 : progress.touch();
    }
    touched = sum;
    return places;
  }

  /** The consumer's progress on one partition, from its table if that has it. */
  static ConsumerProgress on(
      PartitionPages feed, @Nullable ConsumerProgress[] places, String name) {
    int slot = feed.number & (places.length - 1);
    ConsumerProgress progress = places[slot];
    if (progress == null || !feed.audience.stillHas(progress)) {
      progress = feed.audience.of(name);
      places[slot] = progress;
    }
    return progress;
  }

  /** Forgets those that haven't fetched since the sweep before. */
  void sweep() {
    earlier = recent;
    recent = HashMap.newHashMap(earlier.size());
  }
}
