package io.shredlog.partitions.retention;

import java.time.Duration;

/**
 * Tells how much of a log has surely been there for a period, by this process's clock, whatever its
 * events' timestamps say. The answer lags by up to one more period.
 */
public final class OffsetAge {
  private boolean marked;
  private long markedAtNanos;
  private long markedOffset;
  private long aged;

  /** How old the events below {@link #aged} were at least, when it was set. */
  private Duration agedBy = Duration.ZERO;

  /** An offset below which every event is at least that old. Ask regularly. */
  public long olderThan(Duration period, long nowNanos, long endOffset) {
    if (!marked || Duration.ofNanos(nowNanos - markedAtNanos).compareTo(period) >= 0) {
      aged = markedOffset;
      agedBy = period;
      marked = true;
      markedAtNanos = nowNanos;
      markedOffset = endOffset;
    }
    return period.compareTo(agedBy) > 0 ? 0 : aged;
  }
}
