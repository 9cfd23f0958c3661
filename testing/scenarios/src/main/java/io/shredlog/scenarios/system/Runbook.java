package io.shredlog.scenarios.system;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.KeyRecoveryRoutes;
import io.shredlog.backup.client.KeyRecoveryJob;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.Nothing;
import io.shredlog.erasureapi.KeeperHandler;
import io.shredlog.keeper.ledger.LedgerQueries;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The commands of the manual's page on recovery, as an operator runs them. */
record Runbook(Site site) {
  /** Long enough for a replica to notice that it has no leader, or a shard that it lacks rows. */
  private static final Duration NOTICE = Duration.ofSeconds(5);

  /** Starts two nodes again, after {@code cluster recover} if both were controllers. */
  void restartOnEmptyFolders(List<NodeInfo> lost) {
    if (lost.stream().allMatch(node -> node.has(Role.CONTROLLER))) {
      new Terminal(site).insist(PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING);
    }
    site.demand(
        "the nodes start on empty folders",
        () -> {
          site.bootAll();
          return site.allStarted();
        },
        site::describeReplicas);
  }

  /** Runs {@code cluster status} until it says {@code healthy}. */
  void awaitHealthy() {
    site.demand(
        "the cluster is healthy",
        () -> new Terminal(site).call(StatusRoutes.STATUS, Nothing.NOTHING).healthy(),
        site::describeReplicas);
  }

  /** Runs {@code backup revoke} for all but those. */
  void revokeBackupsBut(List<String> kept) {
    var terminal = new Terminal(site);
    for (BackupInfo backup : terminal.call(BackupRoutes.LIST, Nothing.NOTHING)) {
      if (backup.state() != BackupInfo.State.REVOKED && !kept.contains(backup.id())) {
        terminal.call(BackupRoutes.REVOKE, new BackupRoutes.Of(backup.id()));
      }
    }
  }

  /** Runs {@code cluster recover}, if the controller or the audit trail finds no leader. */
  void recoverControllerIfLost() {
    boolean led =
        site.within(
            NOTICE.multipliedBy(3),
            () ->
                Stream.of(GroupKind.CONTROLLER, GroupKind.AUDIT)
                    .noneMatch(kind -> site.leadersOf(kind.group(0)).isEmpty()));
    if (!led) {
      new Terminal(site).insist(PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING);
    }
  }

  /** Runs {@code partition recover-all}. */
  void recoverPartitions() {
    site.world().runFor(NOTICE);
    new Terminal(site).call(PartitionRecovery.RECOVER_ALL, Nothing.NOTHING);
  }

  /** Runs {@code keeper write-off}, if lost disks could open an old root. */
  void writeOffLostShares() {
    Supplier<LedgerQueries.Status> status =
        () -> new Terminal(site).call(KeeperHandler.STATUS, Nothing.NOTHING);
    site.demand(
        "every keeper has the root",
        () -> status.get().keepers().stream().allMatch(LedgerQueries.KeeperRow::holdsRoot),
        () -> status.get().toString());
    if (!status.get().unconfirmedShares().isEmpty()) {
      new Terminal(site).insist(KeeperHandler.WRITE_OFF, new KeeperHandler.WriteOff("destroyed"));
    }
  }

  /** Runs {@code key-shard recover}, and gives whether any shard needed it. */
  boolean recoverKeyShards(Consumer<KeyRecoveryJob> meanwhile) {
    site.world().runFor(NOTICE);
    var terminal = new Terminal(site);
    KeyRecoveryRoutes.Damage damage = terminal.call(KeyRecoveryRoutes.SURVEY, Nothing.NOTHING);
    if (damage.shards().isEmpty()) {
      return false;
    }
    var job = new KeyRecoveryJob(terminal, terminal, damage);
    meanwhile.accept(job);
    job.complete();
    return true;
  }
}
