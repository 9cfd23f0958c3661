package io.shredlog.partitions.replica;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Remembers results until they have gone unused from one sweep to the next. Thread-safe. */
final class RecentlyUsed<K, V> {
  private static final int LIMIT = 1024;

  private volatile Map<K, V> recent = new ConcurrentHashMap<>();
  private volatile Map<K, V> earlier = Map.of();

  V get(K key, Function<K, V> make) {
    V known = recent.get(key);
    if (known != null) {
      return known;
    }
    if (recent.size() > LIMIT) {
      sweep();
    }
    return recent.computeIfAbsent(
        key, _ -> Objects.requireNonNullElseGet(earlier.get(key), () -> make.apply(key)));
  }

  synchronized void sweep() {
    earlier = recent;
    recent = new ConcurrentHashMap<>();
  }
}
