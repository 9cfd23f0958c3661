package io.shredlog.partitions.replica;

import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Counters;
import io.shredlog.partitions.RefusalCause;
import java.util.EnumMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/** Keeps a node's {@link Counters}. Thread-safe. */
public final class Meter {
  private final LongAdder appendedEvents = new LongAdder();
  private final LongAdder appendedBytes = new LongAdder();
  private final AtomicLongArray refusedBatches = new AtomicLongArray(RefusalCause.values().length);
  private final LongAdder lateWrites = new LongAdder();
  private final LongAdder drifted = new LongAdder();
  private final LongAdder deliveredEvents = new LongAdder();
  private final LongAdder pagesFromMemory = new LongAdder();
  private final LongAdder pagesMissed = new LongAdder();
  private final LongAdder sharedAnswers = new LongAdder();
  private volatile LongConsumer appendTimer = _ -> {};

  void committed(int events, Tally tally) {
    appendedEvents.add(events);
    lateWrites.add(tally.lateWrites());
    drifted.add(tally.drifted());
  }

  public void answered(Appender.Result result, int bytes) {
    RefusalCause cause = result.cause();
    if (cause == null) {
      appendedBytes.add(bytes);
    } else {
      refusedBatches.incrementAndGet(cause.ordinal());
    }
  }

  public void timeAppends(LongConsumer timer) {
    appendTimer = timer;
  }

  public void appendTook(long nanos) {
    appendTimer.accept(nanos);
  }

  public void delivered(int events) {
    deliveredEvents.add(events);
  }

  public void shared() {
    sharedAnswers.increment();
  }

  public void soughtInMemory(boolean found) {
    (found ? pagesFromMemory : pagesMissed).increment();
  }

  public Counters read() {
    var refused = new EnumMap<RefusalCause, Long>(RefusalCause.class);
    for (RefusalCause cause : RefusalCause.values()) {
      refused.put(cause, refusedBatches.get(cause.ordinal()));
    }
    return new Counters(
        appendedEvents.sum(),
        appendedBytes.sum(),
        refused,
        lateWrites.sum(),
        drifted.sum(),
        deliveredEvents.sum(),
        pagesFromMemory.sum(),
        pagesMissed.sum(),
        sharedAnswers.sum());
  }
}
