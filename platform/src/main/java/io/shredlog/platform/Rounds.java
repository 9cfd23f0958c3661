package io.shredlog.platform;

/**
 * When a thread may next read requests. Each reading sets off packets, syncs and wake-ups on
 * several nodes whatever it carries, so a busy thread reads once a round. A quiet one never waits,
 * and nor does one whose only client waits for each answer.
 */
final class Rounds {
  static final long PERIOD_NANOS = 4_000_000;

  /** With fewer requests in a usual round, waiting would save little. */
  private static final double BUSY_REQUESTS = 2;

  /** With this many, it is the requests and not their bytes that cost, so rounds are doubled. */
  private static final double CROWDED_REQUESTS = 6;

  /** How much of the usual count each round keeps. */
  private static final double MEMORY = 0.9;

  private long round;
  private int requests;
  private double usualRequests;

  void countRequest() {
    requests++;
  }

  /**
   * How long to wait after a reading. Rounds begin at multiples of the period since the epoch, so
   * that all nodes' coincide, and a follower syncs for all its leaders at once.
   */
  long waitNanos(long epochNanos) {
    long now = epochNanos / PERIOD_NANOS;
    if (now != round) {
      usualRequests *= Math.pow(MEMORY, (double) Math.abs(now - round));
      round = now;
    }
    usualRequests += (1 - MEMORY) * requests;
    requests = 0;
    long period = usualRequests < CROWDED_REQUESTS ? PERIOD_NANOS : 2 * PERIOD_NANOS;
    return usualRequests < BUSY_REQUESTS ? 0 : period - epochNanos % period;
  }
}
