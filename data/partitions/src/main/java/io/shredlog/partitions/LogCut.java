package io.shredlog.partitions;

import java.util.List;

/**
 * A partition at one moment. It has every event below its end, but for those of the transactions
 * that were then open, whatever has become of them since.
 */
public record LogCut(long end, List<Open> open) {
  /** An open transaction that had events. */
  public record Open(long producerId, long firstOffset) {}

  /** One that leaves out only aborted events. */
  public static LogCut at(long end) {
    return new LogCut(end, List.of());
  }

  /** Below this, it is the same as the partition. */
  public long stableEnd() {
    return open.stream().mapToLong(Open::firstOffset).reduce(end, Math::min);
  }
}
