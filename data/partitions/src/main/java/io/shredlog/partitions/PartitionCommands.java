package io.shredlog.partitions;

import io.shredlog.keeper.AnonymousTables;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.raft.Replica;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Changes to a partition other than appends. They need the leader: they complete once applied here,
 * fail as {@link Replica#propose} does, and can safely be repeated. Thread-safe.
 */
public interface PartitionCommands {
  /** Attaches a policy, unless that version or a later one is attached. Reads are then masked. */
  CompletableFuture<Void> attachPolicy(PartitionState.AttachedPolicy policy);

  /** Commits the generation's boundary, whose policy must be attached, and gives its offset S. */
  CompletableFuture<Long> startSealing(int generation);

  /**
   * Drops the committed events below an offset as retention does, and gives the first offset that
   * is left. Refused during a migration.
   */
  CompletableFuture<Long> dropBefore(long offset);

  /** The same, for events that nobody has checked: those that may be a held person's stay too. */
  CompletableFuture<Long> expireBefore(long offset);

  /** How compaction stands. If forced, a pass over all that is old enough is begun first. */
  CompletableFuture<CompactionRoutes.Progress> compaction(boolean force);

  /** See {@link AnonymousTables#AWAITED}. */
  CompletableFuture<AnonymousKey[]> awaitedDays(List<AnonymousKey> due);

  /** Completes once every batch that has been given offsets is applied here. */
  CompletableFuture<Void> settle();

  /** The same, and gives the offset that the next event would get, past any that were lost. */
  CompletableFuture<Long> nextOffset();

  /** Gives the bytes to {@link PartitionHistory#apply} on every replica, in log order. */
  CompletableFuture<Void> note(byte[] note);

  /**
   * Records whose a quarantined event is. Its generation is then read with the batch, which has
   * only that event sealed under their keys, in its place. Refused during a migration.
   */
  CompletableFuture<Void> assign(int generation, long offset, List<KeyId> owners, byte[] batch);

  /** Takes over what the original of a restored partition knew of its deleted offsets. */
  CompletableFuture<Void> inherit(Deletions deletions);

  /** Retires every generation before this one. Each replica then deletes its log below S. */
  CompletableFuture<Void> retireBefore(int generation);
}
