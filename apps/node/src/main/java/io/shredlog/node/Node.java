package io.shredlog.node;

import io.shredlog.backup.server.BackupService;
import io.shredlog.cluster.ClusterMember;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.QuotaRoutes;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.access.UserAdmin;
import io.shredlog.env.NodeMemory;
import io.shredlog.erasureapi.ErasureService;
import io.shredlog.erasuretopic.NoticeService;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.imports.admin.SourceInspector;
import io.shredlog.imports.restore.SavedImports;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.custody.ShareWrappers;
import io.shredlog.keylending.LendingHandler;
import io.shredlog.keyshards.KeyService;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.MigrationService;
import io.shredlog.partitions.LogService;
import io.shredlog.partitions.Partitions;
import io.shredlog.policytools.PolicyService;
import io.shredlog.segmentlog.JournaledLogs;
import io.shredlog.segmentlog.SegmentLog;
import org.jspecify.annotations.Nullable;

/**
 * The services of one node's roles, wired together. It opens no socket, so it runs unchanged in the
 * simulator.
 *
 * @param keys present on log nodes and key shards
 * @param partitions present on log nodes
 * @param grants present on log nodes
 */
public record Node(
    NodeContext context,
    @Nullable Keys keys,
    @Nullable Partitions partitions,
    @Nullable GrantLease grants) {
  /** How a node joins its cluster. */
  public static ClusterMember.Setup setup(
      NodeInfo self, ClusterSettings settings, Secrets.Verifiers administrator, NodeMemory memory) {
    return new ClusterMember.Setup(
        self,
        settings,
        administrator,
        memory,
        self.has(Role.KEEPER) ? SegmentLog::open : new JournaledLogs(memory),
        new Policies());
  }

  /**
   * Starts the services of a node that has joined. Blocks on the disk.
   *
   * @param segmentBytes the size of a log file, which a short simulation makes small
   */
  public static Node start(NodeContext context, long segmentBytes) {
    return start(context, segmentBytes, ShareWrappers.none(context.env()));
  }

  /** The same, with what a keeper's wrappers gave before it joined. */
  public static Node start(NodeContext context, long segmentBytes, ShareWrappers.Unlocked shares) {
    NodeInfo self = context.self();
    if (self.has(Role.KEEPER)) {
      KeeperService.start(context, shares);
    }
    if (self.has(Role.LOG)) {
      return startLog(context, segmentBytes);
    }
    if (self.has(Role.CONTROLLER)) {
      ErasureService.watch(context);
      MigrationService.coordinate(context);
    }
    return new Node(
        context, self.has(Role.KEY_SHARD) ? KeyService.start(context) : null, null, null);
  }

  private static Node startLog(NodeContext context, long segmentBytes) {
    Keys keys = KeyService.start(context);
    ErasureService.start(context, keys.inspector());
    MigrationService migration = MigrationService.create(context, keys);
    Partitions partitions = LogService.start(context, keys, migration.histories(), segmentBytes);
    migration.start(partitions);
    PolicyService.start(context, keys, partitions);
    SourceInspector.serve(context, keys::hasher);
    new LendingHandler(context, keys, Ledger.connect(context)).serve();
    NoticeService.start(context, partitions);
    BackupService.start(context, keys, partitions, new SavedImports());
    GrantLease grants = GrantLease.start(context);
    QuotaRoutes.serve(context.admin(), context.metadata(), context.settings().secure());
    if (context.settings().secure()) {
      UserAdmin.serve(context.admin(), context, grants::endOlderRights);
    }
    return new Node(context, keys, partitions, grants);
  }
}
