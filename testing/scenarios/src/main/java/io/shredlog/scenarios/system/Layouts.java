package io.shredlog.scenarios.system;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The shapes of the simulated clusters. */
final class Layouts {
  private static final int ZONES = 3;
  private static final int CONTROLLERS = 3;
  private static final int KEY_SHARDS = 3;

  /** Without a Kafka listener, nobody would open the shards of consumer groups. */
  private static final int NO_GROUP_SHARDS = 0;

  private static final int RELAYS = 33;
  private static final int FIRST_SPARE = 200;
  private static final int FIRST_DRILL_NODE = 1000;

  private Layouts() {}

  /**
   * Three or four log nodes, with four keepers apart or six in three zones. Now and then there are
   * four in three zones, which is a mistake. Some clusters have controllers of their own, and a few
   * have so many key shard nodes that the log nodes hear everything through relays. In every fourth
   * seed, the last one or two log nodes are stores. In every fifth, one log node's zone is the
   * leaders' home, and in half of those the machines are so far apart that rounds overlap.
   */
  static ClusterSettings draw(SimWorld world) {
    return draw(world, true, false);
  }

  /** The same, but never with that mistake. */
  static ClusterSettings drawSound(SimWorld world) {
    return draw(world, false, false);
  }

  /** A sound one whose log nodes have no other role, so that their loss costs only partitions. */
  static ClusterSettings drawWithBareLogNodes(SimWorld world) {
    return draw(world, false, true);
  }

  private static ClusterSettings draw(SimWorld world, boolean mayErr, boolean bare) {
    RandomGenerator random = world.random();
    boolean relayed = random.nextInt(150) == 0;
    boolean dedicated = relayed || random.nextInt(12) == 0;
    var roles = new ArrayList<List<Role>>();
    roles.addAll(Collections.nCopies(dedicated ? CONTROLLERS : 0, List.of(Role.CONTROLLER)));
    roles.addAll(Collections.nCopies(relayed ? RELAYS : 0, List.of(Role.KEY_SHARD)));
    if (bare) {
      roles.addAll(
          Collections.nCopies(
              CONTROLLERS,
              dedicated ? List.of(Role.KEY_SHARD) : List.of(Role.KEY_SHARD, Role.CONTROLLER)));
    }
    for (int left = random.nextInt(3) == 0 ? (bare ? 6 : 4) : 3; left > 0; left--) {
      roles.add(
          bare
              ? List.of(Role.LOG)
              : roles.size() < CONTROLLERS
                  ? List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER)
                  : List.of(Role.LOG, Role.KEY_SHARD));
    }
    var nodes = new ArrayList<NodeInfo>();
    for (int id = 1; id <= roles.size(); id++) {
      nodes.add(node(id, roles.get(id - 1), "rack-" + id));
    }
    // By the seed's number, so that the other draws are those of a cluster without stores.
    for (int i = 1; world.seed() % 4 == 3 && i <= 1 + world.seed() / 4 % 2; i++) {
      nodes.set(nodes.size() - i, nodes.get(nodes.size() - i).asStore(true));
    }
    boolean six = random.nextInt(5) == 0;
    boolean zoned = six || (mayErr && random.nextInt(40) == 0);
    for (int i = 0; i < (six ? 6 : 4); i++) {
      nodes.add(
          node(
              ClusterSettings.FIRST_KEEPER + i,
              List.of(Role.KEEPER),
              "zone-" + (zoned ? i % ZONES : i)));
    }
    if (world.seed() % 10 == 9) {
      world.network().stretch(Duration.ofMillis(12));
    }
    return new ClusterSettings("simulated", KEY_SHARDS, NO_GROUP_SHARDS, false, nodes)
        .atHomeIn(world.seed() % 5 == 4 ? "rack-" + (roles.size() - world.seed() / 5 % 3) : null);
  }

  /** The same cluster, for nodes that have Kafka listeners. */
  static ClusterSettings withGroups(ClusterSettings cluster, int shards) {
    return new ClusterSettings(
            cluster.clusterId(), cluster.keyShards(), shards, false, cluster.founders())
        .atHomeIn(cluster.homeZone());
  }

  static String describe(Site site) {
    if (site.members().size() > RELAYS) {
      return "with relays";
    }
    return site.members(Role.CONTROLLER).getFirst().has(Role.LOG)
        ? "shared roles"
        : "dedicated controllers";
  }

  /** An empty cluster that uses the owner's keepers. */
  static ClusterSettings drillOf(Site owner) {
    List<Role> roles = List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER);
    List<NodeInfo> nodes =
        IntStream.range(FIRST_DRILL_NODE, FIRST_DRILL_NODE + CONTROLLERS)
            .mapToObj(id -> node(id, roles, "rack-" + id))
            .toList();
    return new ClusterSettings("drill", 0, 1, false, nodes)
        .borrowing(owner.members(Role.KEEPER), owner.settings().keyShards());
  }

  /** Three log nodes with no other role, three for the rest, and four keepers. */
  static ClusterSettings bare() {
    var nodes = new ArrayList<>(bareNodes(1));
    IntStream.range(0, 4)
        .mapToObj(i -> node(ClusterSettings.FIRST_KEEPER + i, List.of(Role.KEEPER), "zone-" + i))
        .forEach(nodes::add);
    return new ClusterSettings("simulated", KEY_SHARDS, NO_GROUP_SHARDS, false, nodes);
  }

  /**
   * An empty one of that shape, which uses the founder's keepers. Each number has its own nodes.
   */
  static ClusterSettings bareHeirOf(Site founder, int number) {
    return new ClusterSettings("heir-" + number, 0, 1, false, bareNodes(number * FIRST_DRILL_NODE))
        .borrowing(founder.members(Role.KEEPER), founder.settings().keyShards());
  }

  private static List<NodeInfo> bareNodes(int first) {
    return IntStream.range(first, first + 2 * CONTROLLERS)
        .mapToObj(
            id ->
                node(
                    id,
                    id < first + CONTROLLERS
                        ? List.of(Role.KEY_SHARD, Role.CONTROLLER)
                        : List.of(Role.LOG),
                    "rack-" + id))
        .toList();
  }

  /** A keeper that is not a founder. */
  static NodeInfo spareKeeper(int number, String zone) {
    return node(FIRST_SPARE + number, List.of(Role.KEEPER), zone);
  }

  private static NodeInfo node(int id, List<Role> roles, String zone) {
    int served = roles.contains(Role.LOG) ? 1 : 0;
    return new NodeInfo(
        new NodeId(id),
        "node-" + id,
        roles,
        zone,
        "node-" + id,
        1,
        2 * served,
        3 * served,
        null,
        false);
  }
}
