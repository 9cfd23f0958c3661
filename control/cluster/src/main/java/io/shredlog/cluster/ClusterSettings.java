package io.shredlog.cluster;

import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.env.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What every node of a cluster is told before it first starts.
 *
 * @param keyShards how many key shards there are, for the life of the cluster
 * @param groupShards how many Raft groups share the consumer groups
 * @param secure whether clients authenticate; if not, the cluster listens on loopback alone
 * @param founders the first nodes; {@link NodeInfo#TABLE} has the present ones
 * @param borrowedKeepers another cluster's keepers, which a restored cluster uses; usually none
 * @param homeZone the first {@link HomeZone}, if any
 */
public record ClusterSettings(
    String clusterId,
    int keyShards,
    int groupShards,
    boolean secure,
    List<NodeInfo> founders,
    List<NodeInfo> borrowedKeepers,
    @Nullable String homeZone) {

  /** The first user's name. */
  public static final String ADMINISTRATOR = "admin";

  /** The id of a local cluster's first keeper. */
  public static final int FIRST_KEEPER = 101;

  /** The most processes in a local cluster. */
  public static final int MOST_LOCAL_PROCESSES = 20;

  /** A cluster with no home zone. */
  public ClusterSettings(
      String clusterId,
      int keyShards,
      int groupShards,
      boolean secure,
      List<NodeInfo> founders,
      List<NodeInfo> borrowedKeepers) {
    this(clusterId, keyShards, groupShards, secure, founders, borrowedKeepers, null);
  }

  /** The same, with keepers of its own. */
  public ClusterSettings(
      String clusterId, int keyShards, int groupShards, boolean secure, List<NodeInfo> founders) {
    this(clusterId, keyShards, groupShards, secure, founders, List.of());
  }

  /**
   * A cluster on loopback, each process its own failure domain. Kafka ports start at {@code port},
   * and peer and admin ports follow in blocks of {@link #MOST_LOCAL_PROCESSES}.
   */
  public static ClusterSettings local(
      String clusterId, int nodes, int keepers, int port, boolean secure) {
    var founders = new ArrayList<NodeInfo>();
    for (int i = 0; i < nodes + keepers; i++) {
      boolean log = i < nodes;
      String name = log ? "node-" + (i + 1) : "keeper-" + (i - nodes + 1);
      List<Role> roles =
          !log
              ? List.of(Role.KEEPER)
              : i < 3
                  ? List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER)
                  : List.of(Role.LOG, Role.KEY_SHARD);
      founders.add(
          new NodeInfo(
              new NodeId(log ? i + 1 : FIRST_KEEPER + i - nodes),
              name,
              roles,
              name,
              "127.0.0.1",
              port + MOST_LOCAL_PROCESSES + i,
              log ? port + i : 0,
              log ? port + 2 * MOST_LOCAL_PROCESSES + i : 0,
              null,
              false));
    }
    return new ClusterSettings(clusterId, 3, 3, secure, List.copyOf(founders));
  }

  /** The same cluster, whose last log nodes are stores with no other role. */
  public ClusterSettings endingInStores(int stores) {
    List<NodeId> logs = foundersWith(Role.LOG);
    List<NodeId> last = logs.subList(logs.size() - stores, logs.size());
    List<NodeInfo> nodes =
        founders.stream()
            .map(node -> last.contains(node.id()) ? node.withRole(Role.LOG).asStore(true) : node)
            .toList();
    return new ClusterSettings(
        clusterId, keyShards, groupShards, secure, nodes, borrowedKeepers, homeZone);
  }

  /** The same cluster with no keepers of its own, using those of one with that many key shards. */
  public ClusterSettings borrowing(List<NodeInfo> keepers, int theirKeyShards) {
    List<NodeInfo> own = founders.stream().filter(node -> !node.has(Role.KEEPER)).toList();
    return new ClusterSettings(
        clusterId, theirKeyShards, groupShards, secure, own, keepers, homeZone);
  }

  /** The same cluster, with its first nodes' ids counted from this one. */
  public ClusterSettings numberedFrom(int firstId) {
    List<NodeInfo> numbered =
        IntStream.range(0, founders.size())
            .mapToObj(n -> founders.get(n).withId(new NodeId(firstId + n)))
            .toList();
    return new ClusterSettings(
        clusterId, keyShards, groupShards, secure, numbered, borrowedKeepers, homeZone);
  }

  /** The same cluster, whose leaders prefer that zone. */
  public ClusterSettings atHomeIn(@Nullable String zone) {
    return new ClusterSettings(
        clusterId, keyShards, groupShards, secure, founders, borrowedKeepers, zone);
  }

  /** The first nodes that have a role. */
  public List<NodeId> foundersWith(Role role) {
    return founders.stream().filter(node -> node.has(role)).map(NodeInfo::id).toList();
  }

  /** Where to look for the controller or the ledger before the metadata says where it is. */
  public List<NodeId> firstHostsOf(GroupKind kind) {
    return kind == GroupKind.LEDGER && !borrowedKeepers.isEmpty()
        ? borrowedKeepers.stream().map(NodeInfo::id).toList()
        : foundersWith(kind.role());
  }
}
