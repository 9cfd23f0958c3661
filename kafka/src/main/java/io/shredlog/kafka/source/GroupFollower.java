package io.shredlog.kafka.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.kafka.groups.OffsetBook;
import io.shredlog.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Copies the source's committed offsets into the groups that this node coordinates, every second
 * and on demand. Passes run one at a time, so an older offset never overwrites a newer.
 */
final class GroupFollower implements Task {
  private final Source source;
  private final Import row;
  private final OffsetBook book;
  private final Semaphore demand = new Semaphore(0);

  // Guarded by this.
  private CompletableFuture<Void> nextPass = new CompletableFuture<>();
  private boolean failing;

  GroupFollower(Source source, Import row, OffsetBook book) {
    this.source = source;
    this.row = row;
    this.book = book;
  }

  /** Completes when a pass that starts after this call ends, or at once while passes fail. */
  synchronized CompletableFuture<Void> refresh() {
    demand.release();
    return failing ? Futures.done() : nextPass.copy();
  }

  @Override
  public void step() throws InterruptedException {
    CompletableFuture<Void> pass;
    synchronized (this) {
      demand.drainPermits();
      pass = nextPass;
      nextPass = new CompletableFuture<>();
    }
    try {
      List<Committed> offsets = source.groupOffsets(row, book::holds);
      source.requireUnchanged(row);
      source.await(book.follow(offsets));
      synchronized (this) {
        failing = false;
      }
    } finally {
      pass.complete(null);
    }
    if (demand.tryAcquire(1, SECONDS)) {
      // Lets a crowd of arriving consumers share one pass.
      Thread.sleep(10);
    }
  }

  @Override
  public synchronized void reset() {
    failing = true;
    nextPass.complete(null);
    nextPass = new CompletableFuture<>();
  }
}
