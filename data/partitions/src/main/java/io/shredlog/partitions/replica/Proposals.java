package io.shredlog.partitions.replica;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.Deletions;
import io.shredlog.partitions.PartitionCommands;
import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.partitions.compaction.Compactor;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Puts commands in a partition's log, through its leader. */
final class Proposals implements PartitionCommands {
  private final Env env;
  private final LocalPartition partition;
  private final PartitionMachine machine;

  Proposals(Env env, LocalPartition partition, PartitionMachine machine) {
    this.env = env;
    this.partition = partition;
    this.machine = machine;
  }

  @Override
  public CompletableFuture<Void> attachPolicy(AttachedPolicy policy) {
    Predicate<PartitionState> attached =
        state -> state.policies().stream().anyMatch(other -> other.version() >= policy.version());
    return env.threads()
        .live()
        .run(() -> Policy.parse(policy.text()))
        .thenCompose(_ -> reach(attached, new StateChange.Attach(policy)))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Long> startSealing(int generation) {
    return reach(state -> state.generation() >= generation, new StateChange.Boundary(generation))
        .thenApply(state -> state.boundary(generation));
  }

  @Override
  public CompletableFuture<Void> retireBefore(int generation) {
    return reach(
            state -> state.oldestGeneration() >= generation, new StateChange.Retire(generation))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Long> dropBefore(long offset) {
    return partition.replica().loop().compose(() -> partition.trimmer().dropBefore(offset, true));
  }

  @Override
  public CompletableFuture<Long> expireBefore(long offset) {
    return partition.replica().loop().compose(() -> partition.trimmer().dropBefore(offset, false));
  }

  @Override
  public CompletableFuture<CompactionRoutes.Progress> compaction(boolean force) {
    Loop loop = partition.replica().loop();
    return loop.compose(
        () -> {
          Compactor compactor = partition.trimmer().compactor;
          return (force ? compactor.force() : Futures.done())
              .thenApplyAsync(_ -> compactor.progress(), loop);
        });
  }

  @Override
  public CompletableFuture<AnonymousKey[]> awaitedDays(List<AnonymousKey> due) {
    return partition
        .replica()
        .confirmLeadership()
        .thenComposeAsync(
            _ -> partition.trimmer().compactor.awaited(due), partition.replica().loop());
  }

  @Override
  public CompletableFuture<Void> settle() {
    return partition.replica().loop().compose(() -> partition.sequencer().settle());
  }

  @Override
  public CompletableFuture<Long> nextOffset() {
    return partition.replica().loop().compose(() -> partition.sequencer().nextOffset());
  }

  @Override
  public CompletableFuture<Void> note(byte[] note) {
    return propose(new StateChange.Note(note)).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> assign(
      int generation, long offset, List<KeyId> owners, byte[] batch) {
    var assign = new StateChange.Assign(generation, offset, owners, batch);
    machine.assignments().requireRoomFor(assign);
    return propose(assign)
        .thenRun(
            () -> {
              if (!partition.assignedTo(offset).equals(owners)) {
                throw Refusal.conflict("The event was assigned, or a migration began, meanwhile.");
              }
            });
  }

  @Override
  public CompletableFuture<Void> inherit(Deletions deletions) {
    return propose(new StateChange.Begin(deletions.firstOffset()))
        .thenCompose(
            _ ->
                propose(
                    new StateChange.Absent(
                        deletions.absentFrom(), deletions.absentTo(), deletions.absentFor())))
        .thenAccept(_ -> {});
  }

  private CompletableFuture<PartitionState> reach(
      Predicate<PartitionState> goal, StateChange step) {
    if (goal.test(partition.state())) {
      return CompletableFuture.completedFuture(partition.state());
    }
    return propose(step)
        .thenApply(
            state -> {
              if (!goal.test(state)) {
                throw Refusal.conflict(
                    "Partition " + partition.id() + " has not taken the step before this one.");
              }
              return state;
            });
  }

  private CompletableFuture<PartitionState> propose(StateChange control) {
    return partition.replica().loop().compose(() -> partition.sequencer().propose(control));
  }
}
