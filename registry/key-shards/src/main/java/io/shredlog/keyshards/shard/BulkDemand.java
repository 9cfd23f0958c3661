package io.shredlog.keyshards.shard;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Says whether bulk work asks a replica for so many keys that unwrapping them all is cheaper. */
final class BulkDemand {
  private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Unwrapping in order costs a fraction of unwrapping at random, and bulk work lasts. */
  private static final int ROWS_FOR_EACH_TO_BEGIN = 16;

  private static final int ROWS_FOR_EACH_TO_GO_ON = 128;

  /** One replica of three audits each new key, which doesn't repay opening it on all of them. */
  private static final int NEW_ROWS_FOR_EACH_DISCOUNTED = 2;

  private final LongAdder asked = new LongAdder();
  private long sinceNanos;
  private int rowsThen;
  private boolean high;

  BulkDemand(long nowNanos) {
    this.sinceNanos = nowNanos;
  }

  /** From any thread. */
  void add(int people) {
    asked.add(people);
  }

  /** Takes back some who were asked about, and had no key here. From any thread. */
  void missed(int people) {
    asked.add(-people);
  }

  /** Called often, on one loop. */
  boolean isHigh(int rows, long nowNanos) {
    long firstReads = Math.max(0, rows - rowsThen) / NEW_ROWS_FOR_EACH_DISCOUNTED;
    high |= asked.sum() - firstReads > rows / ROWS_FOR_EACH_TO_BEGIN;
    if (nowNanos - sinceNanos >= PERIOD_NANOS) {
      high &= asked.sumThenReset() > rows / ROWS_FOR_EACH_TO_GO_ON;
      rowsThen = rows;
      sinceNanos = nowNanos;
    }
    return high;
  }
}
