package io.shredlog.cluster.health;

import io.shredlog.runtime.Env;
import io.shredlog.runtime.RecentTimes;
import java.time.Duration;

/**
 * Times how late a task reaches the Raft loop, by way of a timer. The workers' queues are left out,
 * because they show a node's load, which would follow its leaders to any other node.
 */
final class CoreWaits {
  private static final long LEAST_REST_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MOST_REST_NANOS = Duration.ofMillis(100).toNanos();

  private CoreWaits() {}

  static RecentTimes start(Env env) {
    var times = new RecentTimes(env.clock());
    sampleLater(env, times);
    return times;
  }

  /** After a random time, so as not to fall into step with a quota's period. */
  private static void sampleLater(Env env, RecentTimes times) {
    long rest = env.entropy().nextLong(LEAST_REST_NANOS, MOST_REST_NANOS);
    long dueNanos = env.clock().nanos() + rest;
    Runnable arrive =
        () -> {
          times.end(dueNanos);
          sampleLater(env, times);
        };
    env.threads()
        .controlLoop()
        .after(
            Duration.ofNanos(rest),
            () -> {
              times.begin();
              env.threads().raftLoop().execute(arrive);
            });
  }
}
