package io.shredlog.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataTest {
  record Names(List<String> names) {}

  private static final Table<Names> LISTS = new Table<>("lists", Names.class);

  /** Reads, changes and writes one row: a lost update would drop a name. */
  private static CompletableFuture<Void> enlist(NodeContext node, String name) {
    return node.metadata()
        .update(
            tx -> {
              Names before = tx.get(LISTS, "all");
              var names = new ArrayList<>(before == null ? List.of() : before.names());
              if (!names.contains(name)) {
                names.add(name);
                tx.put(LISTS, "all", new Names(names));
              }
            });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noUpdateIsLostWhileControllersFailAndTheNetworkMisbehaves(long seed) {
    var world = new SimWorld(seed);
    var cluster = new SimCluster<>(world, Tallies::new);
    world.network().degrade(0.02, 0.05, 0.1, ofMillis(300));
    var acknowledged = new ArrayList<String>();
    for (int round = 0; round < 12; round++) {
      for (int writer : List.of(101, 102, 103)) {
        String name = round + "@" + writer;
        enlist(cluster.context(writer), name).thenRun(() -> acknowledged.add(name));
      }
      world.runFor(ofMillis(world.random().nextInt(8)));
      cluster.machine(1 + world.random().nextInt(3)).cutPower();
      world.runFor(ofSeconds(2));
      cluster.startAll();
    }
    world.network().heal();
    world.runFor(ofSeconds(15));

    assertThat(acknowledged).hasSizeGreaterThan(24);
    for (int id : cluster.ids()) {
      assertThat(cluster.context(id).metadata().image().get(LISTS, "all").names())
          .containsAll(acknowledged)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aTransactionOnANodeThatIsBehindActsOnTheLatest() {
    var world = new SimWorld(1);
    var cluster = new SimCluster<>(world, Tallies::new);
    Metadata behind = cluster.context(101).metadata();
    world.runFor(ofSeconds(1));
    world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() == 101 && method.equals("metadata.watch") ? null : Duration.ZERO);

    world.await(enlist(cluster.context(2), "a"));
    world.await(enlist(cluster.context(101), "b"));
    world.await(enlist(cluster.context(2), "c"));
    int counted = world.await(behind.transact(tx -> tx.get(LISTS, "all").names().size()));
    world.await(enlist(cluster.context(2), "d"));
    world.await(
        behind.update(
            tx -> {
              if (!tx.get(LISTS, "all").names().contains("d")) {
                throw Refusal.conflict("There is no d.");
              }
            }));

    assertThat(counted).isEqualTo(3);
    assertThat(behind.image().get(LISTS, "all").names()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(fingerprint(5)).isEqualTo(fingerprint(5)).isNotEqualTo(fingerprint(6));
  }

  private static long fingerprint(long seed) {
    var world = new SimWorld(seed);
    var cluster = new SimCluster<>(world, Tallies::new);
    cluster.machine(1).cutPower();
    world.await(enlist(cluster.context(2), "a"));
    cluster.startAll();
    return world.fingerprint();
  }

  @Test
  void aNodeStartsFromItsOwnCopyWhenNoControllerAnswers() {
    var world = new SimWorld(1);
    var cluster = new SimCluster<>(world, Tallies::new);
    world.await(enlist(cluster.context(1), "a"));
    world.runFor(ofSeconds(1));
    List.of(1, 2, 3, 101).forEach(id -> cluster.machine(id).cutPower());

    cluster.start(101);
    cluster.awaitJoined();

    NodeContext keeper = cluster.context(101);
    assertThat(keeper.metadata().image().get(LISTS, "all").names()).containsExactly("a");
    assertThatThrownBy(() -> world.await(enlist(keeper, "b")))
        .isInstanceOfSatisfying(Refusal.class, refusal -> assertThat(refusal.retriable()).isTrue());
    assertThat(world.await(keeper.alarms().list()))
        .extracting(Alarm::kind)
        .containsExactly("controller-unreachable");

    cluster.startAll();
    world.runFor(ofSeconds(10));
    assertThat(world.await(keeper.alarms().list())).isEmpty();
  }

  @Test
  void aControllerOnAnEmptyDiskForgetsNothing() {
    var world = new SimWorld(2);
    var cluster = new SimCluster<>(world, Tallies::new);
    world.network().isolate(new NodeId(3));
    world.await(enlist(cluster.context(101), "a"));

    cluster.machine(1).replaceDisk(new SimDisk());
    cluster.machine(2).pause();
    world.network().heal();
    cluster.start(1);
    world.runFor(ofSeconds(20));
    assertThat(cluster.joined(1)).as("an empty disk and a stale one made a majority").isFalse();

    cluster.machine(2).resume();
    cluster.awaitJoined();
    assertThat(world.await(cluster.context(1).metadata().latest()).get(LISTS, "all").names())
        .containsExactly("a");
  }

  @Test
  void aChangeHasSpreadToEveryNodeInTouchAndIsNotHeldUpForEver() {
    var world = new SimWorld(3);
    var cluster = new SimCluster<>(world, Tallies::new);
    cluster.machine(104).kill();
    world
        .network()
        .intercept((_, to, _, reply) -> to.value() == 103 && reply ? ofMillis(400) : ofMillis(0));

    world.await(
        enlist(cluster.context(1), "a")
            .thenCompose(_ -> cluster.context(1).metadata().awaitSpread()));

    assertThat(cluster.context(103).metadata().image().get(LISTS, "all")).isNotNull();
  }

  @Test
  void keepersTakeNothingFromAnotherClusterWhoseNodesHaveTheirControllersIds() {
    var world = new SimWorld(6);
    var old = new SimCluster<>(world, Tallies::new);
    List.of(1, 2, 3).forEach(id -> old.machine(id).replaceDisk(new SimDisk()));
    var keepers = NodeInfo.withRole(old.context(101).metadata().image(), Role.KEEPER);
    var settings = ClusterSettings.local("other", 3, 0, 9092, false).borrowing(keepers, 3);
    var other = new SimCluster<>(world, settings, Tallies::new);

    for (int change = 0; change < 40; change++) {
      world.await(enlist(other.context(1), "name-" + change));
    }
    world.runFor(ofSeconds(5));

    assertThat(old.context(101).metadata().image().all(LISTS)).isEmpty();
    assertThatThrownBy(() -> world.await(enlist(old.context(101), "stranger")))
        .hasMessageContaining("another cluster");
  }

  @Test
  void aKeeperDeletesItsLedgerOnlyOnceTheLedgerHasRemovedIt() {
    var world = new SimWorld(7);
    var cluster = new SimCluster<>(world, Tallies::new);
    world.runFor(ofSeconds(3));
    GroupId ledger = GroupKind.LEDGER.group(0);
    Metadata metadata = cluster.context(1).metadata();
    Placement placed = Placement.find(metadata.image(), ledger);

    world.await(metadata.update(tx -> tx.delete(Placement.TABLE, ledger.name())));
    world.runFor(ofSeconds(10));
    assertThat(placed.replicas())
        .allMatch(id -> cluster.context(id.value()).groups().stored().contains(ledger));

    Placement without = placed.movedTo(placed.replicas().subList(0, 3));
    world.await(metadata.update(tx -> tx.put(Placement.TABLE, ledger.name(), without)));
    world.runFor(ofSeconds(15));
    assertThat(cluster.context(placed.replicas().getLast().value()).groups().stored()).isEmpty();
  }

  @Test
  void nodesThatReachOnlyTheKeepersHaveAnEnforcedChangeOrKnowThatTheyMayNot() {
    var world = new SimWorld(8);
    var cluster =
        new SimCluster<>(world, ClusterSettings.local("sim", 5, 4, 9092, false), Tallies::new);
    List<NodeId> controllers = Stream.of(1, 2, 3).map(NodeId::new).toList();
    world.network().partition(List.of(new NodeId(4)), controllers);
    world.network().isolate(new NodeId(5));

    world.await(
        enlist(cluster.context(1), "a")
            .thenCompose(_ -> cluster.context(1).metadata().awaitEnforced()));

    assertThat(cluster.context(4).metadata().image().get(LISTS, "all")).isNotNull();
    assertThat(cluster.context(4).metadata().isInformed()).isTrue();
    assertThat(cluster.context(5).metadata().isInformed()).isFalse();

    world.network().partition(Stream.of(101, 102).map(NodeId::new).toList(), controllers);
    assertThatThrownBy(() -> world.await(cluster.context(1).metadata().awaitEnforced()))
        .hasMessageContaining("The change is made");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void aNodeThatWasCutOffJustBeforeAChangeIsOutlastedToo(int cutAtMillis) {
    var world = new SimWorld(8);
    var cluster =
        new SimCluster<>(world, ClusterSettings.local("sim", 5, 4, 9092, false), Tallies::new);
    world.runFor(ofSeconds(5).plusMillis(cutAtMillis));
    world.network().isolate(new NodeId(5));

    world.await(
        enlist(cluster.context(1), "a")
            .thenCompose(_ -> cluster.context(1).metadata().awaitEnforced()));

    assertThat(cluster.context(5).metadata().isInformed()).isFalse();
  }

  @Test
  void aHurriedChangeIsNotGatheredWithLaterOnes() {
    var world = new SimWorld(3);
    var cluster = new SimCluster<>(world, Tallies::new);
    world.runFor(ofSeconds(5));
    Metadata metadata = cluster.context(1).metadata();

    for (int change = 0; change < 20; change++) {
      var row = new Names(List.of("name-" + change));
      world.await(
          metadata.update(
              tx -> {
                tx.put(LISTS, "all", row);
                tx.hurry();
              }));
      world.runFor(ofMillis(4));
      assertThat(cluster.context(103).metadata().image().get(LISTS, "all")).isEqualTo(row);
    }
  }

  @Test
  void aNodeCutOffFromEveryControllerHearsOfAChangeWithinALease() {
    var world = new SimWorld(5);
    var cluster = new SimCluster<>(world, Tallies::new);
    world
        .network()
        .partition(List.of(new NodeId(101)), List.of(new NodeId(1), new NodeId(2), new NodeId(3)));

    world.await(enlist(cluster.context(1), "a"));
    world.runFor(ofSeconds(5));

    assertThat(cluster.context(101).metadata().image().get(LISTS, "all")).isNotNull();
  }

  @Test
  void anAlarmShowsOnEveryNodeUntilItLapses() {
    var world = new SimWorld(4);
    var cluster = new SimCluster<>(world, Tallies::new);
    cluster.context(2).alarms().raise(Alarm.of("mismatch", "m").onStream("s"), ofSeconds(10));
    cluster.machine(104).kill();

    world.runFor(ofSeconds(7));
    assertThat(world.await(cluster.context(1).alarms().list()))
        .extracting(Alarm::kind)
        .containsExactly("mismatch", "node-down");

    cluster.startAll();
    world.runFor(ofSeconds(7));
    assertThat(world.await(cluster.context(1).alarms().list())).isEmpty();
  }
}
