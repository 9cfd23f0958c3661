package io.shredlog.partitions.retention;

import io.shredlog.cluster.marks.SavedOffset;
import io.shredlog.env.Futures;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.PartitionMachine;
import io.shredlog.partitions.replica.Replicas;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps {@link SavedOffset#EXPIRED} up with a leader's log, so that nothing that retention has
 * deleted comes back with an older one. It belongs to the replica's loop.
 */
final class SavedExpiry {
  private final Replicas host;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private CompletableFuture<?> saving = Futures.done();

  SavedExpiry(Replicas host, LocalPartition partition, PartitionMachine machine) {
    this.host = host;
    this.partition = partition;
    this.machine = machine;
  }

  /**
   * Starts to save the log's expired offset, if that is news. A failure waits for the next call.
   */
  void raise() {
    long offset = partition.state().expiredOffset();
    if (saving.isDone()
        && offset > Math.max(machine.firstOffset(), partition.orders().deletedTo())
        && Restoring.find(partition.orders().image()) == null) {
      saving =
          host.edits.update(
              tx ->
                  SavedOffset.EXPIRED.raise(
                      tx, partition.streamId(), partition.id().index(), offset));
    }
  }
}
