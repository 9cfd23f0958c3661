package io.shredlog.log.fetch;

import io.shredlog.keys.KeyTicket;
import io.shredlog.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;

/** Bounds the cached pages of all partitions by size and by age, dropping the oldest first. */
final class PageBudget {
  private static final long MAX_AGE_NANOS = 3_000_000_000L;
  private static final int OVERHEAD_BYTES = 1024;

  private record Held(Page page, long sinceNanos, Runnable evict) {}

  private final Clock clock;
  private final long limitBytes;
  private final Deque<Held> held = new ArrayDeque<>();
  private long bytes;

  PageBudget(Clock clock, long limitBytes) {
    this.clock = clock;
    this.limitBytes = limitBytes;
  }

  synchronized void add(Page page, Runnable evict) {
    held.addLast(new Held(page, clock.nanos(), evict));
    bytes += weightOf(page);
    while (bytes > limitBytes) {
      evict(held.removeFirst());
    }
  }

  /** Lets go of old pages, and of opened data that may no longer be served. */
  synchronized void sweep() {
    long now = clock.nanos();
    held.removeIf(
        entry -> {
          boolean due =
              now - entry.sinceNanos() > MAX_AGE_NANOS
                  || entry.page().check() != KeyTicket.State.VALID;
          if (due) {
            evict(entry);
          }
          return due;
        });
  }

  private void evict(Held entry) {
    bytes -= weightOf(entry.page());
    entry.evict().run();
  }

  private static long weightOf(Page page) {
    return (1L + Page.COPIES) * page.bytes() + OVERHEAD_BYTES;
  }
}
