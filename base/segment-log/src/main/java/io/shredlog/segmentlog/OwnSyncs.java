package io.shredlog.segmentlog;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Syncs many logs' own files, a few at a time. Each waits in the disk's queue three times: for its
 * bytes, its length and a flush. One by one, a busy disk's checkpoint would outlast the journal's
 * file, which would then grow into fresh blocks.
 */
final class OwnSyncs {
  private static final int AT_ONCE = 3;

  private static final class Due {
    private final Runnable work;
    private boolean synced;

    Due(Runnable work) {
      this.work = work;
    }

    synchronized void sync() {
      if (!synced) {
        work.run();
        synced = true;
      }
    }
  }

  private OwnSyncs() {}

  /** Blocks on the disk until all are synced. It never waits for a worker to become free. */
  static void run(List<Runnable> syncs, Executor disk) {
    List<Due> all = syncs.stream().map(Due::new).toList();
    Queue<Due> untaken = new ConcurrentLinkedQueue<>(all);
    for (int n = 1; n < Math.min(AT_ONCE, all.size()); n++) {
      disk.execute(() -> syncEach(untaken));
    }
    syncEach(untaken);
    all.forEach(Due::sync);
  }

  private static void syncEach(Queue<Due> untaken) {
    for (Due due = untaken.poll(); due != null; due = untaken.poll()) {
      due.sync();
    }
  }
}
