package io.shredlog.cluster.placement;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.env.FoundingId;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The controller's first duty: it lists the founders and, once all have enrolled, places the first
 * groups. A cluster whose founders all run this release begins switched to it.
 */
public final class Founding {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  private final Loop loop;
  private final Metadata metadata;
  private final ClusterSettings settings;
  private final User administrator;
  private boolean busy;

  private Founding(Loop loop, Metadata metadata, ClusterSettings settings, User administrator) {
    this.loop = loop;
    this.metadata = metadata;
    this.settings = settings;
    this.administrator = administrator;
  }

  public static void start(
      Loop loop, Metadata metadata, ClusterSettings settings, User administrator) {
    var founding = new Founding(loop, metadata, settings, administrator);
    metadata.whileLeading(loop, () -> metadata.watch(loop, _ -> founding.proceed()));
  }

  /** Whether the first groups have been placed. */
  public static boolean isOver(Rows rows) {
    return Placement.find(rows, GroupKind.CONTROLLER.group(0)) != null;
  }

  /**
   * Keeps this node apart from any other founding, once these rows show its own. Every founder must
   * enrol for a second one, so a cluster whose first keepers have left can have none. One that
   * began with borrowed keepers takes its metadata back from them.
   */
  public static void keepApart(Rpc rpc, ClusterSettings settings, Rows rows) {
    Placement ledger = Placement.find(rows, GroupKind.LEDGER.group(0));
    if (ledger != null && settings.borrowedKeepers().isEmpty()) {
      rpc.belongTo(new FoundingId(settings.clusterId(), ledger.foundingDisks()));
    }
  }

  private static boolean isDue(Rows rows) {
    return !isOver(rows) && rows.all(NodeInfo.TABLE).stream().allMatch(node -> node.disk() != null);
  }

  private void proceed() {
    if (!busy && isDue(metadata.image())) {
      busy = true;
      loop.when(
          metadata.update(this::step), _ -> resume(), _ -> loop.after(RETRY_PAUSE, this::resume));
    }
  }

  private void resume() {
    busy = false;
    proceed();
  }

  private void step(MetadataEdit tx) {
    if (tx.all(NodeInfo.TABLE).isEmpty()) {
      administrator.saveIn(tx);
      settings.founders().forEach(node -> node.saveIn(tx));
      new HomeZone(settings.homeZone()).putIn(tx);
    } else if (isDue(tx)) {
      placeFirstGroups(tx);
      Releases.switchIfDue(tx);
      Recipients.markWhole(tx);
      UsedOffsets.addEarlier(tx, Set.of());
    }
  }

  private void placeFirstGroups(MetadataEdit tx) {
    for (GroupKind kind : List.of(GroupKind.CONTROLLER, GroupKind.LEDGER)) {
      List<NodeId> founders = settings.foundersWith(kind.role());
      if (!founders.isEmpty()) {
        Placements.put(tx, new Planner(tx, kind, Set.of(), Room.ANY).founded(null, 0, founders));
      }
    }
    placeShards(tx, GroupKind.AUDIT, 1);
    placeShards(tx, GroupKind.KEY_SHARD, settings.keyShards());
    placeShards(tx, GroupKind.GROUP_SHARD, settings.groupShards());
  }

  /** Every founder has just enrolled, and none holds anything. */
  private static void placeShards(MetadataEdit tx, GroupKind kind, int count) {
    new Planner(tx, kind, Set.of(), Room.ANY)
        .place(null, count)
        .forEach(shard -> Placements.put(tx, shard));
  }
}
