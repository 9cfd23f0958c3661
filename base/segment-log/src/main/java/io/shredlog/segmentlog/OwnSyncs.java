package io.shredlog.segmentlog;

import io.shredlog.env.Workers;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Syncs many logs' own files, a few at a time. Each waits in the disk's queue three times: for its
 * bytes, its length and a flush. One by one, a busy disk's checkpoint would outlast the journal's
 * file, which would then grow into fresh blocks.
 */
final class OwnSyncs {
  private static final int AT_ONCE = 3;

  private static final class Due {
    private final SegmentLog log;
    private boolean synced;

    Due(SegmentLog log) {
      this.log = log;
    }

    synchronized void sync() {
      if (!synced) {
        log.sync();
        synced = true;
      }
    }
  }

  private OwnSyncs() {}

  /** Blocks on the disk until all are synced. It never waits for a worker to become free. */
  static void run(List<SegmentLog> logs, Workers disk) {
    List<Due> all = logs.stream().map(Due::new).toList();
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
