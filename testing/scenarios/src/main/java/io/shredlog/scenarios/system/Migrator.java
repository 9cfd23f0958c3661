package io.shredlog.scenarios.system;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Futures;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Does as {@code migrate run} does, and can be held between any two steps. Unlike the {@link
 * Operator} it never goes back, so neither may the cluster.
 */
final class Migrator {
  private static final MigrationRoutes.Of ORDERS = new MigrationRoutes.Of(Orders.STREAM);

  private final Site site;
  private final Truth truth;
  private int migrations;
  private MigrationStatus status = MigrationStatus.none(Orders.STREAM);
  private boolean held = true;
  private boolean keysMayBeLost;
  private boolean warehouseWentBack;
  private boolean cutOver;

  /** It begins held. */
  Migrator(Site site, Truth truth, int migrations) {
    this.site = site;
    this.truth = truth;
    this.migrations = migrations;
    site.repeat(400, () -> site.admin(MigrationRoutes.STATUS, ORDERS).thenCompose(this::act));
    site.repeat(3000, this::writeOffLostDisks);
  }

  /** Has it give no orders, or go on. */
  void hold(boolean hold) {
    held = hold;
  }

  /**
   * A cluster that has taken over counts migrations anew. One must end there.
   *
   * @param warehouseMoved whether the sealed consumer had a cutover that the backup is too old for
   */
  void beginAfresh(boolean warehouseMoved) {
    warehouseWentBack = warehouseMoved;
    status = MigrationStatus.none(Orders.STREAM);
    migrations = 1;
  }

  /** From now on a sealed copy may lack its key, which is a mismatch. */
  void expectLostKeys() {
    keysMayBeLost = true;
  }

  /** Whether the sealed consumer must wait for a cutover that this is held from ordering. */
  boolean keepsWarehouseWaiting() {
    return warehouseWentBack && held;
  }

  boolean isDone() {
    return status.hasFinished(Step.RETIRE) && status.generation() >= migrations;
  }

  /** Whether any cluster has said that the sealed consumer has moved. No disaster undoes that. */
  boolean isCutOver() {
    return cutOver;
  }

  @Override
  public String toString() {
    return status.toString();
  }

  private CompletableFuture<?> act(MigrationStatus now) {
    observe(now);
    if (held || isDone()) {
      return Futures.done();
    }
    if (now.mismatches() > 0) {
      site.coverage().reached("migration: ranges whose keys were lost were sealed again");
      return site.admin(
          MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(Orders.STREAM, null, true));
    }
    if (!now.hasFinished(now.step()) && now.step() != Step.CUTOVER) {
      return Futures.done();
    }
    return switch (now.step()) {
      case NONE, RETIRE ->
          site.admin(
              MigrationRoutes.READERS,
              new MigrationRoutes.Readers(
                  Orders.STREAM, truth.revisions().plan().policy(1) + "# " + truth.events(), null));
      case READERS -> site.admin(MigrationRoutes.WRITERS, ORDERS);
      case WRITERS ->
          site.admin(
              MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(Orders.STREAM, 0L, null));
      case BACKFILL -> cutOver(Reader.Kind.WAREHOUSE.name()).thenRun(() -> cutOver = true);
      case CUTOVER ->
          now.consumersMoved() < now.consumersTotal()
              ? site.admin(
                  MigrationRoutes.CUTOVER,
                  new MigrationRoutes.Cutover(Orders.STREAM, null, null, true))
              : site.admin(MigrationRoutes.RETIRE, ORDERS);
    };
  }

  private CompletableFuture<?> cutOver(String consumer) {
    return site.admin(
        MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(Orders.STREAM, consumer, null, false));
  }

  private void observe(MigrationStatus now) {
    MigrationStatus before = status;
    status = now;
    cutOver |= now.generation() > 1 || now.step() == Step.RETIRE;
    site.violations()
        .require(
            now.generation() > before.generation()
                || (now.generation() == before.generation()
                    && (!now.step().isBefore(before.step())
                        // A redo returns to the backfill.
                        || (keysMayBeLost && !now.step().isBefore(Step.BACKFILL)))),
            () -> "the migration went back from " + before + " to " + now);
    site.violations()
        .require(keysMayBeLost || now.mismatches() == 0, () -> "P4: a false mismatch: " + now);
    site.violations().require(now.findings() == 0, () -> "a finding in a sound history");
    if (now.hasFinished(Step.READERS)) {
      truth.maskingBegan();
    }
    if (now.hasFinished(Step.WRITERS)) {
      truth.sealingBegan();
    }
  }

  private CompletableFuture<?> writeOffLostDisks() {
    return site.admin(CopyHandler.LIST, new CopyHandler.Filter(null))
        .thenCompose(
            copies ->
                Futures.all(
                    Arrays.stream(copies)
                        .filter(copy -> copy.kind().equals(PlaintextCopy.LOST_DISK))
                        .map(copy -> new CopyHandler.WriteOff(copy.id(), "destroyed"))
                        .map(writeOff -> site.admin(CopyHandler.WRITE_OFF, writeOff))
                        .toList()));
  }
}
