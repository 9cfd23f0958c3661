package io.shredlog.log.replica;

import io.shredlog.runtime.Clock;
import io.shredlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the proposals of one loop's partitions go in rounds. A round costs messages, wake-ups and a
 * sync on three nodes whatever it carries, so a busy loop keeps rounds apart. A quiet one never
 * waits.
 */
final class Cadence {
  private static final long LONGEST_GAP_NANOS = 4_000_000;

  /** The gap is the longest once this many proposals come in a window, and in proportion below. */
  private static final int BUSY_PROPOSALS = 100;

  private static final long WINDOW_NANOS = 100_000_000;

  final Loop loop;

  private final Clock clock;
  private List<Runnable> held = new ArrayList<>();
  private long lastRoundNanos;
  private long windowStartNanos;
  private int proposals;
  private long gapNanos;

  Cadence(Loop loop, Clock clock) {
    this.loop = loop;
    this.clock = clock;
    lastRoundNanos = clock.nanos();
    windowStartNanos = lastRoundNanos;
  }

  /** Runs the proposal in the next round, in call order. Call it on the loop. */
  void hold(Runnable proposal) {
    held.add(proposal);
    if (held.size() == 1) {
      long waitNanos = lastRoundNanos + gapNanos - clock.nanos();
      if (waitNanos > 0) {
        loop.after(Duration.ofNanos(waitNanos), this::round);
      } else {
        loop.execute(this::round);
      }
    }
  }

  private void round() {
    List<Runnable> due = held;
    held = new ArrayList<>();
    lastRoundNanos = clock.nanos();
    proposals += due.size();
    long elapsed = lastRoundNanos - windowStartNanos;
    if (elapsed >= WINDOW_NANOS) {
      double busy = (double) proposals * WINDOW_NANOS / elapsed / BUSY_PROPOSALS;
      gapNanos = (long) (Math.min(1, busy) * LONGEST_GAP_NANOS);
      windowStartNanos = lastRoundNanos;
      proposals = 0;
    }
    due.forEach(Runnable::run);
  }
}
