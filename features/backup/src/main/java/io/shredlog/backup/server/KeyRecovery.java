package io.shredlog.backup.server;

import io.shredlog.backup.api.KeyRecoveryRoutes;
import io.shredlog.backup.api.KeyRecoveryRoutes.Damage;
import io.shredlog.backup.api.KeyRecoveryRoutes.Damaged;
import io.shredlog.backup.api.KeyRecoveryRoutes.Loss;
import io.shredlog.backup.api.KeyRecoveryRoutes.MendRows;
import io.shredlog.backup.api.KeyRecoveryRoutes.Shards;
import io.shredlog.backup.api.RestoreRoutes.Unaccounted;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.cluster.recovery.StartingNodes;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.shard.ShardTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Brings back key shards that have lost rows, as a takeover would but in place. The keepers begin
 * an epoch, and hold those shards to be short of it. Their tables are then made as long as any
 * copy, the slots past their ends are destroyed, and they go on under the epoch's slots.
 */
final class KeyRecovery {
  private static final int ROWS_PER_CALL = 1 << 16;

  private final NodeContext node;
  private final Keys keys;
  private final KeyTables tables;
  private final Ledger ledger;
  private final PartitionRecovery groups;
  private final CarriedRows imports;
  private final KeyGaps gaps;

  KeyRecovery(NodeContext node, Keys keys, CarriedRows imports) {
    this.imports = imports;
    this.node = node;
    this.keys = keys;
    this.tables = keys.tables();
    this.ledger = tables.ledger();
    this.gaps = new KeyGaps(node, tables);
    this.groups = new PartitionRecovery(node);
  }

  void serve(AdminApi admin) {
    admin.serve(KeyRecoveryRoutes.SURVEY, (_, _) -> survey());
    admin.serve(KeyRecoveryRoutes.BEGIN, (_, request) -> begin(request));
    admin.serve(KeyRecoveryRoutes.KEYS, (_, load) -> load(load));
    admin.serve(KeyRecoveryRoutes.GIVE_UP, (_, request) -> gaps.note(request));
    admin.serve(
        KeyRecoveryRoutes.UNACCOUNTED,
        (_, request) -> unaccounted(request).thenApply(KeyRecovery::array));
    admin.serve(
        KeyRecoveryRoutes.COMPLETE,
        (_, request) -> complete(request).thenApply(KeyRecovery::array));
  }

  private CompletableFuture<Damage> survey() {
    return owner()
        .thenCompose(
            identity ->
                damaged(IntStream.range(0, identity.shards()).boxed().toList())
                    .thenCombine(
                        Catalogue.read(ledger),
                        (shards, catalogue) ->
                            new Damage(
                                identity.epoch(),
                                shards,
                                catalogue.newestCompleteKeys(node.metadata().image()))));
  }

  private CompletableFuture<Identity> owner() {
    return tables
        .identity()
        .thenApply(
            identity -> {
              if (keys.readOnly()) {
                throw Refusal.conflict(
                    "This cluster is a drill, or is being restored. Restore into a new cluster instead.");
              }
              return identity;
            });
  }

  private CompletableFuture<List<Damaged>> damaged(List<Integer> shards) {
    return Futures.all(shards.stream().map(this::examine).toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  // The keepers are asked first, so a table that is merely growing is never short of their answer.
  private CompletableFuture<Optional<Damaged>> examine(int shard) {
    return furthest(shard)
        .thenCompose(
            furthest ->
                replicas(shard)
                    .thenCompose(
                        survey ->
                            PartitionRecovery.lostMajority(survey)
                                ? CompletableFuture.completedFuture(
                                    damaged(shard, Loss.MAJORITY, survey))
                                : tables
                                    .extent(shard)
                                    .thenApply(
                                        extent ->
                                            extent.shortOf(furthest)
                                                ? damaged(shard, Loss.ROWS, survey)
                                                : Optional.<Damaged>empty())));
  }

  private static Optional<Damaged> damaged(int shard, Loss loss, Survey survey) {
    StartingNodes.requireNone(survey.starting());
    List<String> silent =
        survey.replicas().stream()
            .filter(view -> view.standing() == null)
            .map(PartitionRecovery.ReplicaView::node)
            .toList();
    return Optional.of(new Damaged(shard, loss, survey.best(), silent));
  }

  /**
   * The keepers stop the shards first, or a survivor that went on alone could take itself for
   * whole.
   */
  private CompletableFuture<Shards> begin(Shards request) {
    return owner()
        .thenCompose(_ -> damaged(request.shards()))
        .thenCompose(
            damaged -> {
              if (damaged.isEmpty() || damaged.size() < request.shards().size()) {
                throw changed();
              }
              damaged.forEach(KeyRecovery::requireSurvivor);
              return ledger.recoverShards(request.epoch(), request.shards());
            })
        .thenCombine(
            Catalogue.read(ledger),
            (identity, catalogue) ->
                gather(new Shards(identity.epoch(), request.shards()), catalogue))
        .thenCompose(gathered -> gathered);
  }

  private static void requireSurvivor(Damaged shard) {
    if (shard.survivor() == null) {
      throw Refusal.conflict(
          "No replica that answered has any of key shard %d. Start a node that has, or restore a backup with --takeover."
              .formatted(shard.shard()));
    }
  }

  private CompletableFuture<Shards> gather(Shards begun, Catalogue catalogue) {
    return Futures.all(
            begun.shards().stream().map(shard -> gather(shard, begun.epoch(), catalogue)).toList())
        .thenApply(_ -> begun);
  }

  private CompletableFuture<?> gather(int shard, int epoch, Catalogue catalogue) {
    CompletableFuture<?> led =
        requireRecovering(shard, epoch)
            .thenCompose(_ -> replicas(shard))
            .thenCompose(
                survey ->
                    PartitionRecovery.lostMajority(survey)
                        ? groups.recover(survey)
                        : CompletableFuture.completedFuture(survey));
    // An image may be from before earlier recoveries, and have rows whose slots they destroyed.
    for (BackupFact.TakenOver earlier : catalogue.all(BackupFact.TakenOver.class)) {
      led = led.thenCompose(_ -> tables.cut(shard, earlier.epoch(), earlier.keyRows().get(shard)));
    }
    // This cut drops nothing. It tells the replicas that take part that they may serve again.
    return led.thenCompose(_ -> tables.cut(shard, epoch, Integer.MAX_VALUE))
        .thenCompose(_ -> gaps.of(shard))
        .thenCompose(
            earlier ->
                Futures.all(
                    earlier.stream()
                        .map(gap -> tables.cut(shard, gap.recovery(), gap.row()))
                        .toList()))
        .thenCompose(_ -> tables.extent(shard))
        .thenCompose(extent -> salvage(shard, epoch, extent.rows(), catalogue));
  }

  private CompletableFuture<KeyTables.Rows> mend(int shard, int epoch, int first, byte[] rows) {
    return gaps.screen(shard, rows, left -> tables.mend(shard, epoch, first, left));
  }

  /** A replica that has not followed the present leader may have more than it. */
  private CompletableFuture<Void> salvage(int shard, int epoch, int size, Catalogue catalogue) {
    return tables
        .salvage(shard, size, ROWS_PER_CALL)
        .thenCompose(
            rows -> {
              long kept = (long) catalogue.keyRowLimit(shard, rows.extent().epoch()) - size;
              int bytes = Math.clamp(kept * ShardTable.ROW_BYTES, 0, rows.bytes().length);
              return bytes == 0
                  ? Futures.done()
                  : mend(shard, epoch, size, Arrays.copyOf(rows.bytes(), bytes))
                      .thenCompose(
                          table ->
                              table.size() > size
                                  ? salvage(shard, epoch, table.size(), catalogue)
                                  : Futures.done());
            });
  }

  private CompletableFuture<KeyTables.Rows> load(MendRows load) {
    return requireRecovering(load.shard(), load.epoch())
        .thenCompose(_ -> mend(load.shard(), load.epoch(), load.first(), load.rows()));
  }

  /** Leaves out the shards whose recovery has ended. */
  private CompletableFuture<List<Unaccounted>> unaccounted(Shards request) {
    return Futures.all(
            request.shards().stream().map(shard -> unaccounted(shard, request.epoch())).toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Unaccounted>> unaccounted(int shard, int epoch) {
    return furthest(shard)
        .thenCompose(
            furthest ->
                tables
                    .extent(shard)
                    .thenApply(
                        extent -> {
                          if (!extent.shortOf(furthest)) {
                            return Optional.empty();
                          }
                          if (!furthest.equals(ShardExtent.recovering(epoch))) {
                            throw changed();
                          }
                          return Optional.of(
                              new Unaccounted(
                                  shard,
                                  extent.rows(),
                                  extent.nextSlot(),
                                  epoch * Identity.SLOTS_PER_EPOCH));
                        }));
  }

  /**
   * A key past the end of a table is in no row here, so no erasure would ever puncture its slot.
   * Every such slot goes before the shard reports on another erasure.
   */
  private CompletableFuture<List<Unaccounted>> complete(Shards request) {
    return owner()
        .thenCompose(
            identity ->
                unaccounted(request)
                    .thenCompose(
                        lost ->
                            lost.isEmpty()
                                ? CompletableFuture.completedFuture(lost)
                                : tellImports()
                                    .thenCompose(_ -> Catalogue.read(ledger))
                                    .thenCompose(
                                        catalogue ->
                                            Catalogue.write(
                                                ledger,
                                                kept(request.epoch(), identity, lost, catalogue)))
                                    .thenCompose(
                                        _ ->
                                            Futures.all(
                                                lost.stream()
                                                    .map(slots -> destroy(slots, request.epoch()))
                                                    .toList()))
                                    .thenApply(_ -> lost)));
  }

  /** It comes before the slots go, since a run after that may find nothing left to do. */
  private CompletableFuture<?> tellImports() {
    return node.metadata()
        .update(imports::keysAreGivenUp)
        .thenCompose(_ -> node.metadata().awaitSpread());
  }

  /** An earlier run may have ended the recovery of other shards in this epoch. */
  private static BackupFact.TakenOver kept(
      int epoch, Identity identity, List<Unaccounted> lost, Catalogue catalogue) {
    var rows =
        new ArrayList<>(
            catalogue.all(BackupFact.TakenOver.class).stream()
                .filter(fact -> fact.epoch() == epoch)
                .map(BackupFact.TakenOver::keyRows)
                .findAny()
                .orElseGet(() -> Collections.nCopies(identity.shards(), Integer.MAX_VALUE)));
    lost.forEach(slots -> rows.set(slots.shard(), Math.min(rows.get(slots.shard()), slots.keys())));
    return new BackupFact.TakenOver(epoch, rows);
  }

  private CompletableFuture<?> destroy(Unaccounted slots, int epoch) {
    return gaps.destroy(slots.shard())
        .thenCompose(_ -> ledger.destroySlots(slots.shard(), slots.fromSlot(), slots.toSlot()))
        .thenCompose(_ -> tables.enter(slots.shard(), epoch, slots.keys()))
        .thenCompose(table -> ledger.witness(slots.shard(), table.extent()));
  }

  private CompletableFuture<Void> requireRecovering(int shard, int epoch) {
    return furthest(shard)
        .thenAccept(
            furthest -> {
              if (!furthest.equals(ShardExtent.recovering(epoch))) {
                throw changed();
              }
            });
  }

  private CompletableFuture<ShardExtent> furthest(int shard) {
    return ledger.witness(shard, ShardExtent.EMPTY);
  }

  private CompletableFuture<Survey> replicas(int shard) {
    return groups.survey(GroupKind.KEY_SHARD.group(shard));
  }

  private static Refusal changed() {
    return Refusal.conflict(
        "The key shards are not as this recovery found them. Run `shredlog key-shard recover` again.");
  }

  private static Unaccounted[] array(List<Unaccounted> slots) {
    return slots.toArray(Unaccounted[]::new);
  }
}
