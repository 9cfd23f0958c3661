package io.shredlog.partitions.fetch;

import io.shredlog.env.Clock;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Lets a crowd's answers go at an even rate of bytes. Sent at once, a tick's megabytes would
 * overflow the shortest queue on their way: see {@code journal/spreading-answers.md}. It belongs to
 * the loop.
 */
final class AnswerSpreader {
  /** So much may go ahead of its time. */
  private static final long BURST_BYTES = 64 << 10;

  /** An answer of a few packets never waits. */
  private static final long SMALL_BYTES = 4 << 10;

  /** 400 Mbit/s. */
  private static final double LEAST_BYTES_A_NANO = 0.05;

  private static final long SHORTEST_PAUSE_NANOS = 1_000_000;

  private record Waiting(long bytes, Runnable send) {}

  private final Clock clock;
  private final Loop loop;
  private final LongSupplier spreadNanos;
  private final Queue<Waiting> waiting = new ArrayDeque<>();

  /** Those that wait, and those that have gone ahead of their time. */
  private double owedBytes;

  private long waitingBytes;
  private double bytesANano = LEAST_BYTES_A_NANO;
  private long countedNanos;
  private boolean scheduled;

  AnswerSpreader(Clock clock, Loop loop, LongSupplier spreadNanos) {
    this.spreadNanos = spreadNanos;
    this.clock = clock;
    this.loop = loop;
    countedNanos = clock.nanos();
  }

  /** Sends an answer in its turn. The rate rises so that none waits longer than the spread. */
  void add(long bytes, Runnable send) {
    if (bytes <= SMALL_BYTES) {
      send.run();
      return;
    }
    count();
    waiting.add(new Waiting(bytes, send));
    waitingBytes += bytes;
    owedBytes += (double) bytes;
    bytesANano = Math.max(bytesANano, owedBytes / (double) spreadNanos.getAsLong());
    if (!scheduled) {
      sendDue();
    }
  }

  private void count() {
    long now = clock.nanos();
    owedBytes = Math.max(0, owedBytes - bytesANano * (double) Math.max(0, now - countedNanos));
    countedNanos = now;
    if (owedBytes == 0 && waiting.isEmpty()) {
      bytesANano = LEAST_BYTES_A_NANO;
    }
  }

  private void sendDue() {
    count();
    while (!waiting.isEmpty() && aheadBytes() <= BURST_BYTES) {
      Waiting first = waiting.remove();
      waitingBytes -= first.bytes();
      first.send().run();
    }
    scheduled = !waiting.isEmpty();
    if (scheduled) {
      long nanos = (long) ((aheadBytes() - BURST_BYTES) / bytesANano);
      loop.after(Duration.ofNanos(Math.max(nanos, SHORTEST_PAUSE_NANOS)), this::sendDue);
    }
  }

  private double aheadBytes() {
    return owedBytes - (double) waitingBytes;
  }
}
