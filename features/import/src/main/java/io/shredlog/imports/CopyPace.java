package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;

/** Keeps a node's copiers of one link to its equal share of their job's limit. Thread-safe. */
final class CopyPace {
  private final Metadata metadata;
  private final Import.Link link;
  private double owedBytes;
  private long paidAtNanos = System.nanoTime();

  CopyPace(Metadata metadata, Import.Link link) {
    this.metadata = metadata;
    this.link = link;
  }

  synchronized void count(int bytes) {
    owedBytes += bytes;
  }

  /** Whether the copiers are ahead of the limit as it now stands. */
  synchronized boolean isAhead() {
    Image image = metadata.image();
    long rate = ImportJob.of(image, link).map(ImportJob::maxRate).orElse(0L);
    long now = System.nanoTime();
    owedBytes =
        rate == 0
            ? 0
            : Math.max(
                0,
                owedBytes
                    - (now - paidAtNanos) / 1e9 * rate / NodeInfo.withRole(image, Role.LOG).size());
    paidAtNanos = now;
    return owedBytes > 0;
  }
}
