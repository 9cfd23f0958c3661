package io.shredlog.cluster;

import io.shredlog.cluster.placement.Founding;
import io.shredlog.env.DiskId;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Rpc;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Which release each node runs, and the release whose formats and calls the cluster uses.
 *
 * <p>The cluster switches to a release once every node is running it, keepers included. It never
 * switches back, and from then on turns older nodes away. So a stale image errs only towards the
 * older formats, which every node reads.
 *
 * <p>This build always uses what the previous release does. A cluster that has yet to switch to
 * that one is upgraded with every node stopped: this build talks to no earlier one there, and its
 * first node to enrol records that switch, without waiting for nodes that are down.
 */
public final class Releases {
  /** A node's release counts only for the disk on which it was started. */
  record Started(Release release, DiskId disk) {}

  private static final Table<Started> NODES = new Table<>("node-releases", Started.class);
  private static final Table<Release> CLUSTER = new Table<>("release", Release.class);
  private static final String IN_USE = "in-use";

  public static final Method<Nothing, Release> ASK =
      Method.of("node.release", Method.Lane.CONTROL, Nothing.class, Release.class);

  private Releases() {}

  /** Tells this node's release to a cluster that borrows it, and so has no record of it. */
  static void answer(Rpc rpc) {
    rpc.serve(ASK, (_, _) -> CompletableFuture.completedFuture(Release.CURRENT));
  }

  /** Whether every node can read that release's formats and answer its calls. Cheap. */
  public static boolean allows(Rows rows, Release release) {
    return inUse(rows).covers(release);
  }

  /**
   * Refuses something that needs a release which some node lacks.
   *
   * @param what begins the refusal, such as "Assigning a quarantined event"
   */
  public static void require(Rows rows, Release release, String what) {
    if (!allows(rows, release)) {
      String names =
          behind(rows, release).stream()
              .map(NodeInfo::name)
              .limit(10)
              .collect(Collectors.joining(", "));
      throw Refusal.conflict(
          "%s needs release %s on every node. %s"
              .formatted(
                  what,
                  release.version(),
                  names.isEmpty()
                      ? "Start or upgrade those that `shredlog cluster status` shows as down or older."
                      : "Upgrade these first: " + names + "."));
    }
  }

  /** The release whose formats and calls the cluster uses. */
  public static Release inUse(Rows rows) {
    return isLeftBehind(rows)
        ? Release.PREVIOUS
        : Objects.requireNonNull(rows.get(CLUSTER, IN_USE));
  }

  /**
   * The oldest release that a peer may run. Until its own switch, a node of the previous release
   * behaves as an older one does, and passes on what it is sent to older ones.
   */
  public static Release oldestPeer(Rows rows) {
    return awaitsStoppedUpgrade(rows) ? Release.CURRENT : inUse(rows);
  }

  /**
   * Whether the cluster is from before the previous release, and no node of this one has enrolled.
   */
  public static boolean awaitsStoppedUpgrade(Rows rows) {
    return isLeftBehind(rows) && Founding.isOver(rows);
  }

  private static boolean isLeftBehind(Rows rows) {
    return predates(rows, Release.PREVIOUS);
  }

  /** Whether the rows were last written by a cluster that had yet to switch to that release. */
  public static boolean predates(Rows rows, Release release) {
    Release recorded = rows.get(CLUSTER, IN_USE);
    return recorded == null || !recorded.covers(release);
  }

  /** What stands for a stopped cluster's past, until the searches of it are listed one by one. */
  private static List<PlaintextCopy> unsearched(Rows rows) {
    return predates(rows, Release.V0_3)
        ? List.of(PlaintextCopy.UNORDERED_SEARCH, PlaintextCopy.UNREAD_TRAIL)
        : List.of(PlaintextCopy.UNORDERED_SEARCH);
  }

  /** The release on which a node last started. Release 0.1.0 left no record. */
  public static Release of(Rows rows, NodeInfo node) {
    Started started = rows.get(NODES, node.id().toString());
    if (started != null && started.disk().equals(node.disk())) {
      return started.release();
    }
    return node.disk() == null ? inUse(rows) : Release.V0_1;
  }

  /** Records that a node has started on this build. Refuses one that is older than the cluster. */
  public static void record(MetadataEdit tx, NodeId node, DiskId disk) {
    Release inUse = inUse(tx);
    if (!Release.CURRENT.covers(inUse)) {
      throw Release.CURRENT.tooOldFor(inUse);
    }
    if (awaitsStoppedUpgrade(tx)) {
      for (PlaintextCopy copy : unsearched(tx)) {
        copy.saveIn(tx);
      }
    }
    if (isLeftBehind(tx)) {
      tx.put(CLUSTER, IN_USE, Release.PREVIOUS);
    }
    tx.put(NODES, node.toString(), new Started(Release.CURRENT, disk));
  }

  /** Forgets all but the id of a node that has been removed. */
  public static void forget(MetadataEdit tx, NodeId node) {
    tx.put(NODES, node.toString(), new Started(Release.PREVIOUS, DiskId.NONE));
  }

  /** Whether a node has started or been removed under this id. */
  public static boolean hasKnown(Rows rows, NodeId node) {
    return rows.get(NODES, node.toString()) != null;
  }

  /** Whether every node has recorded this build's release, and the cluster hasn't switched. */
  public static boolean switchIsDue(Rows rows) {
    return !allows(rows, Release.CURRENT) && behind(rows, Release.CURRENT).isEmpty();
  }

  /** Switches the cluster to this build's release, if every node has recorded it. */
  public static void switchIfDue(MetadataEdit tx) {
    if (switchIsDue(tx)) {
      tx.put(CLUSTER, IN_USE, Release.CURRENT);
    }
  }

  /** A node that has never started holds nothing up: if it is too old, it will be turned away. */
  private static List<NodeInfo> behind(Rows rows, Release release) {
    return rows.all(NodeInfo.TABLE).stream()
        .filter(node -> node.disk() != null && !of(rows, node).covers(release))
        .sorted(Comparator.comparing(NodeInfo::id))
        .toList();
  }
}
