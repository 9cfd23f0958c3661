package io.shredlog.keyshards;

import static io.shredlog.keyshards.Keys.Urgency.LIVE;

import io.shredlog.cluster.AlteredNodes;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureService;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.Thief;
import io.shredlog.keyshards.Keys.Need;
import io.shredlog.keyshards.client.Resolver;
import io.shredlog.keyshards.shard.ShardTable;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Real keepers and key shards in a simulated cluster, in the words of the tests. */
final class Registry {
  static final List<Integer> LOG_NODES = List.of(1, 2, 3);

  final SimWorld world;
  final SimCluster<Resolver> cluster;

  /** What each node has when it next starts. */
  long memoryBytes;

  private final ClusterSettings settings;
  private final PersonHasher hasher;

  Registry(long seed) {
    this(seed, 64 << 20);
  }

  Registry(long seed, long memoryBytes) {
    this(seed, memoryBytes, LOG_NODES.size());
  }

  Registry(long seed, long memoryBytes, int logNodes) {
    this.memoryBytes = memoryBytes;
    world = new SimWorld(seed);
    cluster =
        new SimCluster<>(
            world,
            SimCluster.withoutConsumerGroups(logNodes),
            node -> start(AlteredNodes.withMemory(node, this.memoryBytes)));
    awaitLeases();
    settings = cluster.context(1).settings();
    hasher = keys(1).hasher();
  }

  private static Resolver start(NodeContext node) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return null;
    }
    var keys = (Resolver) KeyService.start(node);
    ErasureService.start(node, keys.inspector());
    return keys;
  }

  Resolver keys(int node) {
    return cluster.services(node);
  }

  List<NodeId> keepers() {
    return settings.foundersWith(Role.KEEPER);
  }

  void awaitLeases() {
    world.runUntil(
        "every log node has a lease",
        () -> LOG_NODES.stream().allMatch(node -> !cluster.joined(node) || keys(node).leased()));
  }

  KeyId idOf(String person) {
    return hasher.hash(PersonId.parse(person));
  }

  KeyBatch batchOf(List<String> people) {
    var batch = new KeyBatch();
    people.forEach(person -> batch.add(idOf(person)));
    return batch;
  }

  /** Starts a look-up of one person, which gives their key in hexadecimal, or the outcome. */
  CompletableFuture<String> ask(int node, Need need, String person) {
    KeyBatch batch = batchOf(List.of(person));
    return keys(node).resolve(batch, need, LIVE).thenApply(_ -> answer(batch, 0));
  }

  String create(int node, String person) {
    return world.await(ask(node, Need.CREATE, person));
  }

  String find(int node, String person) {
    return world.await(ask(node, Need.FIND, person));
  }

  byte inspect(int node, String person) {
    return world.await(keys(node).confirm(batchOf(List.of(person))))[0];
  }

  /** Erases people, and completes once their keys are destroyed. */
  CompletableFuture<Void> erasing(int node, List<String> people) {
    var request = new ErasureRoutes.Erase(people, null, ErasureState.KEY_DESTROYED);
    return cluster
        .context(node)
        .admin()
        .call("test", ErasureRoutes.ERASE, request)
        .thenAccept(
            reply -> {
              if (reply.state() != ErasureState.KEY_DESTROYED
                  && reply.state() != ErasureState.ERASED) {
                throw Refusal.timedOut("still " + reply.state());
              }
            });
  }

  /** Whether the keepers' disks, as they are now, give the leaf of a key that the person had. */
  boolean keepersCanUnwrap(String person) {
    int shard = shardOf(person);
    var table = new ShardTable();
    table.load(0, ByteBuffer.wrap(world.await(keys(1).tables().read(shard, 0, 1 << 17)).bytes()));
    KeyId id = idOf(person);
    long slot = table.slot(table.find(id.hi(), id.lo()));
    var thief = new Thief();
    keepers().forEach(keeper -> thief.take(world.machine(keeper).disk().contents()));
    return slot != Ledger.NO_SLOT && thief.leaf(shard, slot) != null;
  }

  void snapshotShards() {
    for (int node : LOG_NODES) {
      for (int shard = 0; shard < cluster.context(node).settings().keyShards(); shard++) {
        var group = GroupKind.KEY_SHARD.group(shard);
        world.await(cluster.context(node).groups().find(group).orElseThrow().snapshotNow());
      }
    }
  }

  void erase(int node, String person) {
    world.await(erasing(node, List.of(person)));
  }

  int shardOf(String person) {
    KeyId id = idOf(person);
    return Identity.shardOf(id.hi(), settings.keyShards());
  }

  /** The node that leads a person's shard. */
  int leaderOf(String person) {
    world.runUntil("the shard has a leader", () -> leaders(person).size() == 1);
    return leaders(person).getFirst();
  }

  private List<Integer> leaders(String person) {
    var group = GroupKind.KEY_SHARD.group(shardOf(person));
    return LOG_NODES.stream()
        .filter(cluster::joined)
        .filter(
            node ->
                cluster
                    .context(node)
                    .groups()
                    .find(group)
                    .filter(r -> r.hasLeaderLease())
                    .isPresent())
        .toList();
  }

  void advance(long seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  static int otherThan(int node) {
    return node % LOG_NODES.size() + 1;
  }

  static List<String> people(int from, int to) {
    return IntStream.range(from, to).mapToObj(Integer::toString).toList();
  }

  static String answer(KeyBatch batch, int entry) {
    return batch.outcome(entry) == KeyBatch.Outcome.LIVE
        ? HexFormat.of().formatHex(batch.secretKeys(), 32 * entry, 32 * entry + 32)
        : batch.outcome(entry).name();
  }
}
