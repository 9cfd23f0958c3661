package io.shredlog.envos;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A disk's reads that are under way, and whether one is blocked. A background thread may only be
 * waiting for a core, and the process may have been paused. So a late read is repeated on a thread
 * of its own, and the disk is blamed only if that is late too. Thread-safe.
 */
final class OpenReads {
  private static final long LATE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Reads that are each blocked for a while are one trouble. */
  private static final long REMEMBERED_NANOS = Duration.ofSeconds(10).toNanos();

  /** A read that may be made twice. */
  @FunctionalInterface
  interface Repeatable {
    void again() throws IOException;
  }

  /** One read, until it is closed. */
  final class Read implements AutoCloseable {
    private final long beganNanos = clock.getAsLong();
    private final Repeatable read;

    private Read(Repeatable read) {
      this.read = read;
    }

    @Override
    public void close() {
      open.remove(this);
    }
  }

  private record Repeat(long beganNanos, CompletableFuture<Void> ended) {}

  private final LongSupplier clock;
  private final Set<Read> open = ConcurrentHashMap.newKeySet();
  private @Nullable Repeat repeat;
  private long blockedAtNanos;

  OpenReads(LongSupplier nanos) {
    clock = nanos;
    blockedAtNanos = nanos.getAsLong() - REMEMBERED_NANOS;
  }

  Read begin(Repeatable read) {
    var begun = new Read(read);
    open.add(begun);
    return begun;
  }

  /** See {@link io.shredlog.env.Disk#blocksReads}. */
  synchronized boolean areBlocked() {
    long now = clock.getAsLong();
    if (repeat == null || repeat.ended().isDone()) {
      repeat =
          open.stream()
              .filter(read -> now - read.beganNanos >= LATE_NANOS)
              .findAny()
              .map(late -> new Repeat(now, repeat(late.read)))
              .orElse(null);
    } else if (now - repeat.beganNanos() >= LATE_NANOS) {
      blockedAtNanos = now;
    }
    return now - blockedAtNanos < REMEMBERED_NANOS;
  }

  private static CompletableFuture<Void> repeat(Repeatable read) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            read.again();
          } catch (IOException _) {
            // An error is an answer too, and the first reader deals with it.
          }
        },
        Thread.ofPlatform().name("read-again").daemon()::start);
  }
}
