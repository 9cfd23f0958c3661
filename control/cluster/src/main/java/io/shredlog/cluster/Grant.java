package io.shredlog.cluster;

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
  MONITOR
}
