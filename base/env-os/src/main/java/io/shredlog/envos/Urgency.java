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
  /** Gets a fifteenth. Any less, and others wait too long for its locks and safepoints. */
  SLIGHT(Libc.SCHED_BATCH, 12, 0),
  /** Runs only on a core that no other thread wants, and leaves it the moment that one does. */
  IDLE(Libc.SCHED_IDLE, 0, 0);

  private final int policy;
  private final int niceness;
  private final long turnNanos;

  Urgency(int policy, int niceness, long turnNanos) {
    this.policy = policy;
    this.niceness = niceness;
    this.turnNanos = turnNanos;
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
