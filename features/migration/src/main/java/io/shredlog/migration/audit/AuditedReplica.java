package io.shredlog.migration.audit;

import io.shredlog.env.Futures;
import io.shredlog.env.Workers;
import io.shredlog.migration.lending.Wanted;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.StoredPage;
import io.shredlog.partitions.View;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** What an audit uses of a {@link Partition}, which may be on another node. */
interface AuditedReplica {
  PartitionId id();

  /** Whether an amendment of the policy is known, which may excuse a difference. */
  boolean isAmended(int generation);

  CompletableFuture<StoredPage> readStored(
      int generation, long offset, int maxBytes, int largestEventBytes);

  CompletableFuture<Void> readInto(
      EventPage page, View view, long offset, long endOffset, int maxBytes);

  /** Runs work that is given the size of the largest event that it may read. */
  <T> CompletableFuture<T> withEventLimit(Workers workers, IntFunction<CompletableFuture<T>> work);

  /** This node's own. Its reads fail once the audit isn't wanted. */
  record Own(Partition partition, Wanted wanted) implements AuditedReplica {
    @Override
    public PartitionId id() {
      return partition.id();
    }

    @Override
    public boolean isAmended(int generation) {
      return partition.state().versionsOf(generation).size() > 1;
    }

    @Override
    public <T> CompletableFuture<T> withEventLimit(
        Workers workers, IntFunction<CompletableFuture<T>> work) {
      return partition.largeEvents().run(workers, work);
    }

    @Override
    public CompletableFuture<StoredPage> readStored(
        int generation, long offset, int maxBytes, int largestEventBytes) {
      return Futures.done()
          .thenRun(wanted::require)
          .thenCompose(_ -> partition.readStored(generation, offset, maxBytes, largestEventBytes));
    }

    @Override
    public CompletableFuture<Void> readInto(
        EventPage page, View view, long offset, long endOffset, int maxBytes) {
      return partition.readInto(page, view, offset, endOffset, maxBytes);
    }
  }
}
