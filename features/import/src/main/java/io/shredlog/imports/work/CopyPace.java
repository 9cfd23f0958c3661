package io.shredlog.imports.work;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportJob;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/** Keeps a node's copiers of one link to its equal share of their source's limit. Thread-safe. */
public final class CopyPace {
  /** What a node has copied from one source, over however many links, and has yet to wait for. */
  public static final class Debt {
    private double bytes;
    private long paidAtNanos = System.nanoTime();

    synchronized void add(int more) {
      bytes += more;
    }

    synchronized boolean remainsAt(double bytesPerSecond) {
      long now = System.nanoTime();
      bytes =
          bytesPerSecond == 0 ? 0 : Math.max(0, bytes - (now - paidAtNanos) / 1e9 * bytesPerSecond);
      paidAtNanos = now;
      return bytes > 0;
    }
  }

  private final Metadata metadata;
  private final Supplier<List<Import>> imports;
  private final ConcurrentMap<String, Debt> debtsByAddress;

  CopyPace(
      Metadata metadata,
      Supplier<List<Import>> imports,
      ConcurrentMap<String, Debt> debtsByAddress) {
    this.metadata = metadata;
    this.imports = imports;
    this.debtsByAddress = debtsByAddress;
  }

  void count(int bytes) {
    job().ifPresent(job -> debtOf(job).add(bytes));
  }

  /** Whether the copiers are ahead of the limit as it now stands. */
  boolean isAhead() {
    return job()
        .filter(
            job ->
                debtOf(job)
                    .remainsAt(
                        (double) job.maxRate()
                            / NodeInfo.withRole(metadata.image(), Role.LOG).size()))
        .isPresent();
  }

  private Optional<ImportJob> job() {
    Image image = metadata.image();
    return imports.get().stream().flatMap(row -> ImportJob.of(image, row).stream()).findFirst();
  }

  private Debt debtOf(ImportJob job) {
    return debtsByAddress.computeIfAbsent(job.servers(), _ -> new Debt());
  }
}
