package io.shredlog.platform;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.Threads;
import io.shredlog.runtime.Timer;
import io.shredlog.runtime.Workers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Real threads. They are daemons, and start when first used. */
public final class SystemThreads implements Threads {
  /** Set by the launcher when a cluster has more processes on this machine than it has cores. */
  private static final boolean CROWDED = Boolean.getBoolean("shredlog.crowded");

  private static final int BULK_NICENESS = 10;

  /** Syncs mostly wait, so there are many more of these than cores. */
  private static final int DISK_THREADS = 64;

  private final int cores;
  private final Env.Halt halt;
  private final Loop control;
  private final List<Loop> shared;
  private final AtomicInteger loopsHandedOut = new AtomicInteger();
  private final Workers live;
  private final Workers bulk;
  private final Workers disk;

  public SystemThreads(int cores, Env.Halt halt) {
    this.cores = cores;
    this.halt = halt;
    this.control = new ThreadLoop(named("control-"));
    ThreadFactory loops = named("loop-");
    this.shared =
        IntStream.range(0, Math.clamp(cores / 3, 1, 8))
            .<Loop>mapToObj(_ -> new ThreadLoop(loops))
            .toList();
    this.live = guarded(Executors.newFixedThreadPool(cores, named("live-")));
    this.bulk = guarded(bulkPool(cores, shared.getFirst()));
    this.disk = guarded(startedNow(DISK_THREADS, named("disk-")));
    control.execute(() -> {});
    shared.forEach(loop -> loop.execute(() -> {}));
    IntStream.range(0, cores).forEach(_ -> live.execute(() -> {}));
  }

  /** A thread inherits its starter's priority, so none is left for a bulk worker to start. */
  private static Executor startedNow(int threads, ThreadFactory factory) {
    Executor pool = Executors.newFixedThreadPool(threads, factory);
    IntStream.range(0, threads).forEach(_ -> pool.execute(() -> {}));
    return pool;
  }

  private static Executor bulkPool(int cores, Loop busiest) {
    Executor pool = Executors.newFixedThreadPool(CROWDED ? 1 : cores, lowPriority(named("bulk-")));
    if (!CROWDED) {
      return pool;
    }
    var backoff = new Backoff();
    backoff.watch(busiest);
    return task -> pool.execute(() -> backoff.run(task));
  }

  private static ThreadFactory lowPriority(ThreadFactory threads) {
    return work ->
        threads.newThread(
            () -> {
              Libc.yieldToOthers(BULK_NICENESS);
              work.run();
            });
  }

  private static ThreadFactory named(String prefix) {
    return Thread.ofPlatform().daemon().name(prefix, 0).factory();
  }

  private Workers guarded(Executor executor) {
    return task -> executor.execute(() -> runGuarded(task));
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      throw halt.now("A task failed", e);
    }
  }

  @Override
  public Loop sharedLoop() {
    return shared.get(Math.floorMod(loopsHandedOut.getAndIncrement(), shared.size()));
  }

  @Override
  public Loop controlLoop() {
    return control;
  }

  @Override
  public Workers live() {
    return live;
  }

  @Override
  public Workers bulk() {
    return bulk;
  }

  @Override
  public Workers disk() {
    return disk;
  }

  @Override
  public int cores() {
    return cores;
  }

  private final class ThreadLoop implements Loop {
    private final EventExecutor thread;

    ThreadLoop(ThreadFactory factory) {
      this.thread = new DefaultEventExecutor(factory);
    }

    @Override
    public void execute(Runnable task) {
      thread.execute(() -> runGuarded(task));
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
      var waiting = thread.schedule(() -> runGuarded(task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> waiting.cancel(false);
    }
  }
}
