package io.shredlog.backup.server;

import io.shredlog.backup.api.KeyRecoveryRoutes.GiveUp;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Restoring;
import io.shredlog.keyshards.shard.CopiedRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The ledger's notes of slots that were given up in the middle of a key table.
 *
 * <p>Invariant: once a gap is noted, no key in it is loaded again, and no takeover or recovery of
 * its shard ends before its slots are destroyed. So none of its keys outlives an erasure, and no
 * row names a slot that is gone.
 */
record KeyGaps(NodeContext node, KeyTables tables) {
  private static final String PREFIX = "key-gap/";
  private static final StoredFormat<Gap> NOTE =
      new StoredFormat<>("SLKG", 1, Codec.cbor(Gap.class));

  /**
   * Some slots, and the row at which their keys began.
   *
   * @param recovery the epoch of the recovery that gave them up. It is 0 for a takeover, whose
   *     nodes never had those rows.
   */
  record Gap(int shard, int row, long fromSlot, long toSlot, int recovery) {
    boolean has(long slot) {
      return fromSlot <= slot && slot < toSlot;
    }
  }

  CompletableFuture<Nothing> note(GiveUp request) {
    return tables
        .identity()
        .thenCompose(
            identity ->
                recoveryOf(request.shard(), identity)
                    .thenCombine(
                        tables.extent(request.shard()),
                        (recovery, table) -> gapAfter(table, request, identity, recovery)))
        .thenCompose(
            gap ->
                gap.fromSlot == gap.toSlot
                    ? Futures.done()
                    : tables
                        .ledger()
                        .note(
                            prefixOf(gap.shard) + gap.fromSlot + "/" + gap.toSlot + "/" + gap.row,
                            NOTE.encode(gap)))
        .thenApply(_ -> Nothing.NOTHING);
  }

  private CompletableFuture<Integer> recoveryOf(int shard, Identity identity) {
    if (!identity.owner() || shard < 0 || shard >= identity.shards()) {
      throw noGap();
    }
    if (Restoring.find(node.metadata().image()) != null) {
      return CompletableFuture.completedFuture(0);
    }
    return tables
        .ledger()
        .witness(shard, ShardExtent.EMPTY)
        .thenApply(
            furthest -> {
              if (!furthest.equals(ShardExtent.recovering(identity.epoch()))) {
                throw noGap();
              }
              return identity.epoch();
            });
  }

  private static Gap gapAfter(ShardExtent table, GiveUp request, Identity identity, int recovery) {
    if (table.rows() != request.row()
        || request.toSlot() < table.nextSlot()
        || request.toSlot() > identity.firstSlot()) {
      throw noGap();
    }
    return new Gap(request.shard(), request.row(), table.nextSlot(), request.toSlot(), recovery);
  }

  private static Refusal noGap() {
    return Refusal.conflict(
        "The key shard lacks no such rows. Run the takeover or the recovery again.");
  }

  /** Passes on a copy's rows, without the keys that were given up. */
  <T> CompletableFuture<T> screen(
      int shard, byte[] rows, Function<byte[], CompletableFuture<T>> load) {
    return of(shard)
        .thenComposeAsync(
            gaps ->
                load.apply(
                    gaps.isEmpty()
                        ? rows
                        : CopiedRows.without(
                            rows, slot -> gaps.stream().anyMatch(gap -> gap.has(slot)))),
            node.env().threads().bulk());
  }

  CompletableFuture<List<Gap>> of(int shard) {
    return under(prefixOf(shard));
  }

  CompletableFuture<Boolean> exist() {
    return under(PREFIX).thenApply(gaps -> !gaps.isEmpty());
  }

  CompletableFuture<?> destroy(int shard) {
    return of(shard).thenCompose(this::destroy);
  }

  CompletableFuture<?> destroyAll() {
    return under(PREFIX).thenCompose(this::destroy);
  }

  private CompletableFuture<List<Void>> destroy(List<Gap> gaps) {
    return Futures.all(
        gaps.stream()
            .map(gap -> tables.ledger().destroySlots(gap.shard, gap.fromSlot, gap.toSlot))
            .toList());
  }

  private CompletableFuture<List<Gap>> under(String prefix) {
    return tables
        .ledger()
        .notes(prefix)
        .thenApply(
            notes ->
                notes.entrySet().stream()
                    .map(note -> NOTE.decode(note.getKey(), note.getValue()))
                    .toList());
  }

  private static String prefixOf(int shard) {
    return PREFIX + shard + "/";
  }
}
