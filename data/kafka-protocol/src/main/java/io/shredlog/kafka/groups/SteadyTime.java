package io.shredlog.kafka.groups;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/** The coordinator measures its waits in wall time, so it is given one that is never set back. */
final class SteadyTime implements Time {
  private final long startMillis = Time.SYSTEM.milliseconds();
  private final long startNanos = Time.SYSTEM.nanoseconds();

  @Override
  public long milliseconds() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(nanoseconds() - startNanos);
  }

  @Override
  public long nanoseconds() {
    return Time.SYSTEM.nanoseconds();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }

  @Override
  public void waitObject(Object lock, Supplier<Boolean> condition, long deadlineMillis)
      throws InterruptedException {
    long leftMillis = deadlineMillis - milliseconds();
    Time.SYSTEM.waitObject(lock, condition, Time.SYSTEM.milliseconds() + leftMillis);
  }
}
