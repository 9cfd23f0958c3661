package io.shredlog.benchmark.clients;

import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Delays of the events that fell due while the clock ran, in 10 s windows. Thread-safe. */
public final class Latencies {
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_MICROS = Duration.ofHours(1).toNanos() / 1_000;

  private final ConcurrentSkipListMap<Long, Histogram> windows = new ConcurrentSkipListMap<>();
  private volatile long startedAt = Time.NEVER;
  private volatile long stoppedAt = Time.NEVER;

  public void start() {
    startedAt = Time.now();
  }

  public void stop() {
    stoppedAt = Time.now();
  }

  /** Records events that were due at {@code due} and have just been dealt with. */
  public void record(long due, int events) {
    if (due >= startedAt && due < stoppedAt) {
      windows
          .computeIfAbsent((due - startedAt) / WINDOW_NANOS, _ -> histogram())
          .recordValueWithCount(Math.clamp((Time.now() - due) / 1_000, 0, LONGEST_MICROS), events);
    }
  }

  public long count() {
    return total().getTotalCount();
  }

  public double percentileMillis(double percentile) {
    return total().getValueAtPercentile(percentile) / 1e3;
  }

  public List<Double> p99MillisByWindow() {
    return windows.values().stream().map(window -> window.getValueAtPercentile(99) / 1e3).toList();
  }

  private Histogram total() {
    Histogram total = histogram();
    windows.values().forEach(total::add);
    return total;
  }

  private static Histogram histogram() {
    return new ConcurrentHistogram(LONGEST_MICROS, 2);
  }
}
