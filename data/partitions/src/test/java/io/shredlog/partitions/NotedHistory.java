package io.shredlog.partitions;

import io.shredlog.cluster.Image;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.sealing.Form;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The simplest history: its one note is a batch of every sealed event below the boundary. */
final class NotedHistory implements PartitionHistory {
  /** Whether it breaks an invariant when a batch is checked. */
  boolean broken;

  private byte[] batch = new byte[0];

  @Override
  public int sealedEverywhere(Image image) {
    if (broken) {
      throw new IllegalStateException("planted");
    }
    return 0;
  }

  @Override
  public void apply(byte[] note) {
    batch = note;
  }

  @Override
  public byte[] snapshot() {
    return batch;
  }

  @Override
  public void restore(byte[] snapshot) {
    batch = snapshot;
  }

  @Override
  public CompletableFuture<StoredPage> read(
      int generation, long offset, int maxBytes, int largestEventBytes, Workers workers) {
    if (batch.length == 0) {
      return CompletableFuture.failedFuture(Refusal.unavailable("Not backfilled."));
    }
    var stored = new StoredBatch(ByteBuffer.wrap(batch), Form.SEALED);
    return CompletableFuture.completedFuture(new StoredPage(List.of(stored), stored.endOffset()));
  }

  @Override
  public long offsetNear(int generation, long timestamp) {
    return 0;
  }

  @Override
  public BooleanSupplier completeness() {
    return () -> true;
  }

  @Override
  public void close() {}
}
