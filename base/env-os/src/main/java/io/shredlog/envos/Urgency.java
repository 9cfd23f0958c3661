package io.shredlog.envos;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;

/** How soon a thread gets a core when it wakes. Only Linux makes a difference. */
public enum Urgency {
  /** Something that an append waits for. Short turns let it interrupt other threads. */
  PROMPT(Libc.SCHED_OTHER, 0, 300_000),
  /** The system's default. */
  ORDINARY(Libc.SCHED_OTHER, 0, 0),
  /** Gets a tenth of the share of another thread, and never interrupts one. */
  SPARE(Libc.SCHED_BATCH, 10, 0),
  /** Gets a quarter of the share of another thread, and never interrupts one. */
  MODEST(Libc.SCHED_BATCH, 6, 0),
  /** Runs only on a core that no other thread wants, and leaves it the moment that one does. */
  IDLE(Libc.SCHED_IDLE, 0, 0);

  /**
   * On four cores or more, puts serving, shipping files and compiling behind appends, and heavy
   * background work in the idle class even on a shared machine. A prototype that did so once warm
   * took the median append at {@code machine} size from 151 ms to 65. It is off because it lowered
   * the rate in three runs of three there. Turn it on once runs at that size show a gain. See
   * {@code journal/the-peak-after-0.3.0.md}.
   */
  private static final String RANKS_THREADS = "shredlog.rank-threads";

  private final int policy;
  private final int niceness;
  private final long turnNanos;

  Urgency(int policy, int niceness, long turnNanos) {
    this.policy = policy;
    this.niceness = niceness;
    this.turnNanos = turnNanos;
  }

  /**
   * For long work that must go on, but that no append waits for, such as serving consumers. At an
   * equal weight it would leave the appends' threads waiting for a core as long as they run.
   */
  public static Urgency behindAppends(int cores) {
    return ranksThreads(cores) ? MODEST : ORDINARY;
  }

  static boolean ranksThreads(int cores) {
    return cores >= 4 && Boolean.getBoolean(RANKS_THREADS);
  }

  /** Starts threads that serve sockets. */
  public EventLoopGroup socketThreads(String name, int count) {
    var group = new MultiThreadIoEventLoopGroup(count, threads(name), NioIoHandler.newFactory());
    group.forEach(thread -> thread.execute(() -> {}));
    return group;
  }

  /** Makes daemon threads. One that a spare thread starts stays spare, so start them early. */
  public ThreadFactory threads(String name) {
    ThreadFactory named = new DefaultThreadFactory(name, true);
    return work ->
        named.newThread(
            () -> {
              Libc.schedule(Libc.CALLING_THREAD, policy, niceness, turnNanos);
              work.run();
            });
  }
}
