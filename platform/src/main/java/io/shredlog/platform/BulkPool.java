package io.shredlog.platform;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * The threads for background work, which can be held to some number of cores. Held to one and a
 * half, one thread works, a second rests as long as it works, and the others wait.
 *
 * <p>A low priority is not enough: Linux can leave such threads a core to themselves while urgent
 * ones queue on the next, and it does nothing for the disk or the network.
 */
final class BulkPool implements Executor {
  private static final long LONGEST_REST_NANOS = 1_000_000_000;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private volatile double cores;

  BulkPool(int threads, ThreadFactory factory) {
    cores = threads;
    for (int each = 0; each < threads; each++) {
      int rank = each;
      factory.newThread(() -> work(rank)).start();
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  synchronized void limit(double most) {
    if (!(most > 0)) {
      throw new IllegalArgumentException("background work must go on");
    }
    if (most != cores) {
      cores = most;
      notifyAll();
    }
  }

  /** How long the thread of this rank rests, to keep to its part of the limit. */
  static long restNanos(double cores, int rank, long workedNanos) {
    double part = cores - rank;
    return part >= 1 || part <= 0
        ? 0
        : Math.min((long) ((double) workedNanos * (1 / part - 1)), LONGEST_REST_NANOS);
  }

  private void work(int rank) {
    try {
      while (true) {
        awaitTurn(rank);
        Runnable task = tasks.take();
        long began = System.nanoTime();
        task.run();
        TimeUnit.NANOSECONDS.sleep(restNanos(cores, rank, System.nanoTime() - began));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void awaitTurn(int rank) throws InterruptedException {
    while (cores <= rank) {
      wait();
    }
  }
}
