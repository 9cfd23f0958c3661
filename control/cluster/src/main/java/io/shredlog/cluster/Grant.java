package io.shredlog.cluster;

import io.shredlog.env.Release;

/** A right. Each is separate, and denied by default on a secure cluster. */
public enum Grant {
  WRITE,
  READ,
  OPEN,
  QUARANTINE,
  EXPORT,
  ERASE,
  ADMIN,
  /** Seeing a stream in the metrics, and nothing else. */
  MONITOR,
  /** Producing under a transactional id. Its pattern is of ids, not streams. */
  TRANSACT,
  /** Making, changing, purging and deleting a stream that a {@link StreamRule} covers. */
  MANAGE,
  /** Looking at streams and groups through Kafka's calls, without reading or changing anything. */
  DESCRIBE;

  /** The oldest release that can read it, of those that this build runs beside. */
  public Release firstRelease() {
    return compareTo(MONITOR) < 0 ? Release.PREVIOUS : Release.V0_4;
  }
}
