package io.shredlog.partitions.append;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.partitions.replica.Meter;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Raises {@code overloaded} while a node goes on acknowledging appends, but slowly. */
public final class OverloadWatch {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration LASTS = Duration.ofSeconds(5);
  private static final long SLOW_NANOS = 1_000_000_000;
  private static final int LOOKS = 20;
  private static final int SLOW_LOOKS = 15;

  /** A bit for each of the last looks. */
  private long slow;

  private long acknowledgedBytes;

  /** {@code appendNanos} gives the longest that an append has lately taken. */
  public static void start(NodeContext node, Meter meter, LongSupplier appendNanos) {
    var watch = new OverloadWatch();
    String name = node.self().name();
    String message =
        ("Node '%s' has been taking over 1 s to acknowledge appends. Slow the busiest producers"
                + " with `shredlog quota set`, or add nodes.")
            .formatted(name);
    node.env()
        .threads()
        .controlLoop()
        .every(
            PERIOD,
            () -> {
              if (watch.look(appendNanos.getAsLong(), meter.read().appendedBytes())) {
                node.alarms().raise(Alarm.of("overloaded", message).about(name), LASTS);
              }
            });
  }

  /** An outage has its own alarms, and ends in one burst of slow answers. */
  boolean look(long appendNanos, long acknowledgedBytesNow) {
    boolean slowNow = appendNanos > SLOW_NANOS && acknowledgedBytesNow > acknowledgedBytes;
    acknowledgedBytes = acknowledgedBytesNow;
    slow = (slow << 1 | (slowNow ? 1 : 0)) & ((1L << LOOKS) - 1);
    return Long.bitCount(slow) >= SLOW_LOOKS;
  }
}
