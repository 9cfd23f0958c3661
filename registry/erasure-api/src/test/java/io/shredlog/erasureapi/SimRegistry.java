package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keeper.Thief;
import io.shredlog.keeper.custody.KeyWrapper;
import io.shredlog.keeper.custody.ShareWrappers;
import io.shredlog.keeper.ledger.LedgerQueries.Status;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Real keepers and three lease holders in a simulated world. The key shards are a table kept by the
 * test, and node N feeds shard N - 1.
 */
final class SimRegistry {
  static final int SHARDS = 3;

  record Key(int shard, long slot, byte[] leaf) {}

  /** What a log node has. */
  static final class Holder implements LeaseHolder.Sink {
    final Set<KeyId> erasureEntries = new LinkedHashSet<>();
    final List<Integer> publications = new ArrayList<>(List.of(0));
    Ledger ledger;
    LeaseHolder lease;
    int wipes;

    @Override
    public void apply(ErasureEntries batch) {
      assertThat(batch.after()).isEqualTo(erasureEntries.size());
      IntStream.range(0, batch.size())
          .forEach(i -> erasureEntries.add(new KeyId(batch.hi(i), batch.lo(i))));
    }

    @Override
    public void publish() {
      publications.add(erasureEntries.size());
    }

    @Override
    public void wipe() {
      wipes++;
    }
  }

  final SimWorld world;
  final SimCluster<Holder> cluster;
  final Map<String, Key> people = new LinkedHashMap<>();

  /** Disks that have left their machines, which a thief may find. */
  final List<SimDisk> discarded = new ArrayList<>();

  /** A planted fault: the shards say that nobody had a key, so nothing is punctured. */
  boolean shardsLie;

  /** What a keeper that starts from now on is given in place of its context. */
  UnaryOperator<NodeContext> keeperView = UnaryOperator.identity();

  /** Before a name: that person in the streams that ignore letter case. */
  static final String ANY_CASE = "any case of ";

  /** Before a name: that person as releases before 0.3.0 hashed them, with no regard for days. */
  static final String BEFORE_030 = "before 0.3.0, ";

  /** Before all else: that person's next life. */
  static final String LATER = "next life of ";

  /** Between a name and a purpose: that person's key for it. */
  static final String FOR = " for ";

  private final Map<NodeId, ShareWrappers.Unlocked> unlocked = new HashMap<>();
  private final Map<KeyId, Key> table = new HashMap<>();
  private final long[] applied = new long[SHARDS];
  private final long[] nextSlot = new long[SHARDS];
  final PersonHasher hasher;

  SimRegistry(long seed) {
    this(seed, "a", "b", "c", "d");
  }

  SimRegistry(long seed, String... keeperZones) {
    world = new SimWorld(seed);
    cluster = new SimCluster<>(world, settings(keeperZones), this::start);
    hasher = new PersonHasher(persist(() -> ledger().identity()).hashKey());
    world.runUntil("leases", () -> IntStream.of(1, 2, 3).allMatch(n -> holder(n).lease.valid()));
    until(
        "every keeper holds the root",
        () -> status().keepers().stream().allMatch(k -> k.holdsRoot()));
  }

  static ClusterSettings settings(String... keeperZones) {
    var founders = new ArrayList<>(ClusterSettings.local("sim", 3, 0, 9092, false).founders());
    for (int i = 0; i < keeperZones.length; i++) {
      founders.add(keeper(i + 1, keeperZones[i]));
    }
    return new ClusterSettings("sim", SHARDS, 1, false, founders);
  }

  static NodeInfo keeper(int number, String zone) {
    var id = new NodeId(ClusterSettings.FIRST_KEEPER + number - 1);
    return new NodeInfo(
        id, "keeper-" + number, List.of(Role.KEEPER), zone, "", 0, 0, 0, null, false);
  }

  static List<String> names(int from, int to) {
    return IntStream.range(from, to).mapToObj(n -> "p" + n).toList();
  }

  /** Keepers that start from now on have these wrappers. */
  void wrapWith(Function<Env, List<KeyWrapper>> wrappers) {
    cluster.beforeJoining(
        env ->
            ShareWrappers.unlock(
                    env, keepers().contains(env.self().value()) ? wrappers.apply(env) : List.of())
                .thenAccept(shares -> unlocked.put(env.self(), shares)));
  }

  Holder holder(int node) {
    return cluster.services(node);
  }

  Ledger ledger() {
    return holder(1).ledger;
  }

  KeyId idOf(String person) {
    if (person.startsWith(LATER)) {
      int split = person.indexOf(FOR);
      KeyId life =
          Life.next(idOf(person.substring(LATER.length(), split < 0 ? person.length() : split)));
      return split < 0 ? life : new Purpose(person.substring(split + FOR.length())).idOf(life);
    }
    int split = person.indexOf(FOR);
    if (split >= 0) {
      return new Purpose(person.substring(split + FOR.length()))
          .idOf(idOf(person.substring(0, split)));
    }
    if (person.startsWith(BEFORE_030)) {
      return hasher.ofDays().hash(PersonId.parse(person.substring(BEFORE_030.length())));
    }
    return person.startsWith(ANY_CASE)
        ? hasher.hashIgnoringCase(PersonId.parse(person.substring(ANY_CASE.length())))
        : hasher.hash(PersonId.parse(person));
  }

  List<Integer> keepers() {
    return cluster.ids().stream().filter(id -> id >= ClusterSettings.FIRST_KEEPER).toList();
  }

  int leader() {
    String name = status().leader();
    return ClusterSettings.FIRST_KEEPER - 1 + Integer.parseInt(name.substring("keeper-".length()));
  }

  List<Integer> followers() {
    int leader = leader();
    return keepers().stream().filter(id -> id != leader).toList();
  }

  Status status() {
    return persist(() -> ask(KeeperHandler.STATUS, Nothing.NOTHING));
  }

  List<String> alarms() {
    return persist(() -> cluster.context(1).alarms().list()).stream().map(Alarm::kind).toList();
  }

  /** Gives people slots, this far apart, and remembers their leaves. */
  void enrol(List<String> names, int stride) {
    List<ShardKeyring> keyrings = persist(() -> keyrings(ledger()));
    for (String name : names) {
      KeyId id = idOf(name);
      int shard = Identity.shardOf(id.hi(), SHARDS);
      var key = new Key(shard, nextSlot[shard], new byte[ShardKeyring.LEAF_BYTES]);
      nextSlot[shard] += stride;
      assertThat(keyrings.get(shard).leaf(key.slot, key.leaf, 0)).isTrue();
      people.put(name, key);
      table.put(id, key);
    }
  }

  void enrol(String... names) {
    enrol(List.of(names), 1);
  }

  void list(PlaintextCopy copy) {
    world.await(
        cluster.context(1).metadata().update(tx -> tx.put(PlaintextCopy.TABLE, copy.id(), copy)));
  }

  <Q, R> CompletableFuture<R> ask(Route<Q, R> route, Q request) {
    return cluster.context(1).admin().call("officer", route, request);
  }

  <Q, R> R call(Route<Q, R> route, Q request) {
    return world.await(ask(route, request));
  }

  ErasureRoutes.Accepted erase(ErasureState until, List<String> names) {
    return persist(
        () -> ask(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(names, "T-1", until)));
  }

  ErasureRoutes.Accepted erase(ErasureState until, String... names) {
    return erase(until, List.of(names));
  }

  ErasureRoutes.Shown show(String... names) {
    return persist(() -> ask(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of(names))));
  }

  ErasureState stateOf(String name) {
    return show(name).people().getFirst().state();
  }

  NodeInfo addSpare(int number, String zone) {
    NodeInfo spare = keeper(number, zone);
    world.await(
        cluster
            .context(1)
            .metadata()
            .update(tx -> tx.put(NodeInfo.TABLE, spare.id().toString(), spare)));
    cluster.add(spare);
    cluster.awaitJoined();
    return spare;
  }

  void emptyDisk(int keeper) {
    discarded.add(cluster.machine(keeper).disk());
    cluster.machine(keeper).replaceDisk(new SimDisk());
  }

  /** A thief who has every keeper's disk as it is now, and every discarded one. */
  Thief thief() {
    var thief = new Thief();
    keepers().forEach(id -> thief.take(cluster.machine(id).disk().contents()));
    discarded.forEach(disk -> thief.take(disk.contents()));
    return thief;
  }

  /** The people whose leaves a thief can derive. */
  List<String> openedBy(Thief thief) {
    return people.keySet().stream()
        .filter(
            name -> {
              Key key = people.get(name);
              return Arrays.equals(thief.leaf(key.shard, key.slot), key.leaf);
            })
        .toList();
  }

  /** The people whose leaves a key shard that starts now is given. */
  List<String> living() {
    List<ShardKeyring> keyrings = persist(() -> keyrings(ledger()));
    return people.keySet().stream().filter(name -> opens(keyrings, people.get(name))).toList();
  }

  /** Runs the world until a condition that itself runs the world holds. */
  void until(String what, BooleanSupplier condition) {
    long deadline = world.nanos() + Duration.ofMinutes(2).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(world.nanos()).as(what).isLessThan(deadline);
      world.runFor(Duration.ofMillis(200));
    }
  }

  /** Repeats a call after retriable refusals, as a client would. */
  <T> T persist(Supplier<CompletableFuture<T>> call) {
    for (int tries = 1; ; tries++) {
      try {
        return world.await(call.get());
      } catch (Refusal refusal) {
        if (!refusal.retriable() || tries == 6) {
          throw new AssertionError(refusal.getMessage(), refusal);
        }
      }
    }
  }

  private static boolean opens(List<ShardKeyring> keyrings, Key key) {
    byte[] leaf = new byte[ShardKeyring.LEAF_BYTES];
    return keyrings.get(key.shard).leaf(key.slot, leaf, 0) && Arrays.equals(leaf, key.leaf);
  }

  private static CompletableFuture<List<ShardKeyring>> keyrings(Ledger ledger) {
    return Futures.all(IntStream.range(0, SHARDS).mapToObj(ledger::keyring).toList());
  }

  private Holder start(NodeContext node) {
    var holder = new Holder();
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(
          keeperView.apply(node),
          unlocked.getOrDefault(node.env().self(), ShareWrappers.none(node.env())));
      return holder;
    }
    int shard = node.env().self().value() - 1;
    holder.ledger = Ledger.connect(node);
    holder.lease = holder.ledger.lease(holder);
    holder.ledger.feed(shard, new TableShard(shard));
    new ReadmitHandler(node, _ -> {}).serve();
    ErasureService.start(node, ids -> keyrings(holder.ledger).thenApply(all -> inspect(all, ids)));
    return holder;
  }

  private byte[] inspect(List<ShardKeyring> keyrings, KeyIds ids) {
    byte[] answers = new byte[ids.size()];
    for (int i = 0; i < answers.length; i++) {
      Key key = table.get(ids.get(i));
      if (key != null) {
        answers[i] = opens(keyrings, key) ? KeyInspector.HAS_KEY : KeyInspector.KEY_PUNCTURED;
      }
    }
    return answers;
  }

  private final class TableShard implements Ledger.Shard {
    private final int shard;

    TableShard(int shard) {
      this.shard = shard;
    }

    @Override
    public long appliedThrough() {
      return applied[shard];
    }

    @Override
    public CompletableFuture<long[]> erase(ErasureEntries erasureEntries) {
      applied[shard] = Math.max(applied[shard], erasureEntries.through());
      return CompletableFuture.completedFuture(
          IntStream.range(0, erasureEntries.size())
              .mapToObj(i -> table.get(new KeyId(erasureEntries.hi(i), erasureEntries.lo(i))))
              .mapToLong(key -> key == null || shardsLie ? Ledger.NO_SLOT : key.slot)
              .toArray());
    }
  }
}
