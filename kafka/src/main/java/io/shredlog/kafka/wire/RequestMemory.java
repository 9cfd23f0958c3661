package io.shredlog.kafka.wire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The bytes that all connections' large requests may hold, granted in order. Thread-safe. */
final class RequestMemory {
  private record Waiter(long bytes, CompletableFuture<Void> granted) {}

  // A connection waits for one request at a time, so the connection limit bounds this queue.
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long freeBytes;

  RequestMemory(long bytes) {
    freeBytes = bytes;
  }

  /** Completes once the bytes are the caller's to release. Cancel it to stop waiting. */
  CompletableFuture<Void> reserve(int requestBytes) {
    var granted = new CompletableFuture<Void>();
    if (requestBytes <= Limits.SMALL_BYTES) {
      granted.complete(null);
      return granted;
    }
    synchronized (this) {
      waiters.add(new Waiter(requestBytes, granted));
    }
    grant(0);
    return granted;
  }

  void release(int requestBytes) {
    if (requestBytes > Limits.SMALL_BYTES) {
      grant(requestBytes);
    }
  }

  private void grant(long releasedBytes) {
    List<Waiter> served = new ArrayList<>();
    synchronized (this) {
      freeBytes += releasedBytes;
      waiters.removeIf(waiter -> waiter.granted.isCancelled());
      while (!waiters.isEmpty() && waiters.getFirst().bytes <= freeBytes) {
        freeBytes -= waiters.getFirst().bytes;
        served.add(waiters.removeFirst());
      }
    }
    for (Waiter waiter : served) {
      if (!waiter.granted.complete(null)) {
        grant(waiter.bytes);
      }
    }
  }
}
