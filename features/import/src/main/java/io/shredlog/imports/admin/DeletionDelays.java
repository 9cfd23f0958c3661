package io.shredlog.imports.admin;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Times how long sources have lacked their topics. A broker reports none of a deleted topic's files
 * while it keeps them. A node that restarts, or is asked instead, begins again. Thread-safe.
 */
final class DeletionDelays {
  /** For the deleting itself. */
  private static final Duration SLACK = Duration.ofSeconds(1);

  private final LongSupplier nanos;

  /** By the id of the source's copy, for as long as it is found gone each time. */
  private final Map<String, Long> goneAtNanos = new ConcurrentHashMap<>();

  DeletionDelays(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** How much longer a topic that has just been found gone may have files. It may be negative. */
  Duration leftFor(String copyId, Duration delay) {
    long now = nanos.getAsLong();
    return delay.plus(SLACK).minusNanos(now - goneAtNanos.computeIfAbsent(copyId, _ -> now));
  }

  /** For a topic that may still be there, or whose copy is no longer listed. */
  void forget(String copyId) {
    goneAtNanos.remove(copyId);
  }
}
