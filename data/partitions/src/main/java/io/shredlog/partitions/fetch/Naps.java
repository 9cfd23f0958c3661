package io.shredlog.partitions.fetch;

import io.shredlog.env.Loop;
import io.shredlog.partitions.Fetch;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps the fetches that wait out their time in step. Answered one by one, each would wake three
 * threads, and find nothing in the processor's caches. Thread-safe.
 */
final class Naps {
  static final Duration LONGEST = Duration.ofMillis(500);

  private static final Duration STARTS_APART = Duration.ofMillis(10);
  private static final Duration SHORTEST_STARTED_LATE = STARTS_APART.multipliedBy(10);

  private static final long AFTER_BEAT_NANOS = 12_000_000;

  private final Loop loop;
  private final Set<String> expected = ConcurrentHashMap.newKeySet();
  private final Queue<Runnable> unstarted = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean startIsDue = new AtomicBoolean();

  Naps(Loop loop) {
    this.loop = loop;
  }

  /**
   * When a nap ends: just after the last multiple of half its wait that allows it. A consumer that
   * asks again promptly is then answered once a wait, together with others. By then the pages of a
   * beat at that multiple have been made, so the crowd needn't look twice. The multiples count from
   * the node's phase.
   */
  static long endNanos(long arrivedNanos, Duration wait, long phaseNanos) {
    long step = Math.max(1, wait.toNanos() / 2);
    long after = phaseNanos + Math.min(step / 8, AFTER_BEAT_NANOS);
    return Math.floorDiv(arrivedNanos + wait.toNanos() - after, step) * step + after;
  }

  /** Notes that the consumer's next fetch will most likely nap, or wait for a beat. */
  void expect(String consumer) {
    expected.add(consumer);
  }

  /** Forgets the consumers that have not come back. */
  void sweep() {
    expected.clear();
  }

  /** Starts a fetch on the loop: at once, or with others if it is expected to nap. */
  void start(Fetch fetch, Runnable start) {
    if (!expected.remove(fetch.reader().name())
        || FetchPacing.isEager(fetch)
        || fetch.maxWait().compareTo(SHORTEST_STARTED_LATE) < 0) {
      loop.execute(start);
      return;
    }
    unstarted.add(start);
    if (startIsDue.compareAndSet(false, true)) {
      loop.after(STARTS_APART, this::startAll);
    }
  }

  private void startAll() {
    startIsDue.set(false);
    for (Runnable start = unstarted.poll(); start != null; start = unstarted.poll()) {
      start.run();
    }
  }
}
