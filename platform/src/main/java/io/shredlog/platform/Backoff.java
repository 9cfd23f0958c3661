package io.shredlog.platform;

import io.shredlog.runtime.Loop;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Rests the bulk workers while a busy loop is kept waiting for a core. A low priority is not
 * enough: Linux can leave low-priority threads a core to themselves while the others queue on the
 * next. The rest is bounded, so bulk work always goes on.
 */
final class Backoff {
  private static final Duration PROBE_EVERY = Duration.ofMillis(50);
  private static final long TOLERATED_NANOS = 4_000_000;

  /** Each further delay of this much makes a worker rest once more for as long as it worked. */
  private static final long STEP_NANOS = 500_000;

  private static final long MOST_RESTS_A_TASK = 30;
  private static final long LONGEST_REST_NANOS = 1_000_000_000;
  private static final int SMOOTHING = 4;

  /** Loaded only on a machine that needs it. */
  private static final class Cpu {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  }

  private volatile long delayNanos;

  /** Starts measuring how late the loop runs its timers. */
  void watch(Loop loop) {
    long due = System.nanoTime() + PROBE_EVERY.toNanos();
    loop.after(
        PROBE_EVERY,
        () -> {
          observe(System.nanoTime() - due);
          watch(loop);
        });
  }

  /**
   * One long pause, such as a collection, counts for no more than the delay that rests the most.
   */
  void observe(long lateNanos) {
    long counted = Math.min(lateNanos, TOLERATED_NANOS + MOST_RESTS_A_TASK * STEP_NANOS);
    long before = delayNanos;
    delayNanos = before + (counted - before) / SMOOTHING;
  }

  /** Runs the task, and then rests if the loop is late. */
  void run(Runnable task) {
    if (delayNanos <= TOLERATED_NANOS) {
      task.run();
      return;
    }
    long before = Cpu.THREADS.getCurrentThreadCpuTime();
    task.run();
    LockSupport.parkNanos(restNanos(Cpu.THREADS.getCurrentThreadCpuTime() - before));
  }

  long restNanos(long workedNanos) {
    double rests = (double) (delayNanos - TOLERATED_NANOS) / (double) STEP_NANOS;
    return Math.clamp((long) (rests * (double) workedNanos), 0, LONGEST_REST_NANOS);
  }
}
