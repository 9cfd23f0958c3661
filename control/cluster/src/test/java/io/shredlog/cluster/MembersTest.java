package io.shredlog.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.cluster.metadata.ImageCache;
import io.shredlog.cluster.placement.LeaderFinder;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Threads;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.segmentlog.SegmentLog;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that are added, drained, emptied and full. */
class MembersTest {
  private static final GroupId CONTROLLER = GroupKind.CONTROLLER.group(0);

  private final SimWorld world = new SimWorld(3);
  private final SimCluster<Tallies> cluster = new SimCluster<>(world, Tallies::new);

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return world.await(cluster.context(3).admin().call("test", route, request));
  }

  private void addNode() {
    cluster.add(
        call(
            NodeRoutes.ADD,
            new NodeInfo(
                new NodeId(4),
                "node-4",
                List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER),
                "node-4",
                "127.0.0.1",
                1,
                2,
                3,
                null,
                false)));
    cluster.awaitJoined();
  }

  private StreamInfo create(String name) {
    return world.await(
        cluster
            .context(1)
            .streams()
            .create(
                new Streams.NewStream(name, 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0)));
  }

  @Test
  void aNodeCanHostTheControllerAgain() {
    addNode();
    for (int node : List.of(1, 4, 2)) {
      call(NodeRoutes.DRAIN, new NodeRoutes.Drain("node-" + node, false));
      world.runFor(ofSeconds(40));
      assertThat(cluster.context(node).groups().stored()).doesNotContain(CONTROLLER);
      call(NodeRoutes.DRAIN, new NodeRoutes.Drain("node-" + node, true));
    }
  }

  @Test
  void aNodeOnAnEmptyFolderRejoinsThoughItCanAskNobody() {
    addNode();
    cluster.machine(4).replaceDisk(new SimDisk());
    world
        .network()
        .intercept(
            (from, _, method, reply) ->
                from.value() == 4
                        && !reply
                        && method.matches("metadata.(watch|hearsay)|health.report")
                    ? null
                    : Duration.ZERO);
    cluster.start(4);
    world.runFor(ofSeconds(30));

    assertThat(cluster.joined(4)).isTrue();
  }

  @Test
  void aFullDiskIsFreedByADeletionThoughAReplicaWaitsToBeOpened() {
    StreamInfo old = create("old");
    SimDisk disk = cluster.machine(3).disk();
    disk.overwrite(old.group(0).folder() + "/ballast", new byte[8 << 20]);
    world.runFor(ofSeconds(3));
    disk.setCapacity(disk.usedBytes() - (1 << 20));
    create("new");

    world.await(cluster.context(1).streams().delete("old"));
    world.runFor(ofSeconds(20));

    assertThat(cluster.context(3).groups().stored()).doesNotContain(old.group(0));
  }

  @Test
  void aNodeWhoseRaftLoopIsBlockedStopsNamingItsReplicasLeaders() {
    world.runFor(ofSeconds(3));
    Env live = world.machine(50).boot();
    Loop blocked = world.machine(51).boot().threads().raftLoop();
    world.machine(51).pause();
    world.network().isolate(live.self());
    var threads =
        (Threads)
            Proxy.newProxyInstance(
                Threads.class.getClassLoader(),
                new Class<?>[] {Threads.class},
                (_, method, arguments) ->
                    method.getName().equals("raftLoop")
                        ? blocked
                        : method.invoke(live.threads(), arguments));
    var env =
        new Env(
            live.self(),
            live.clock(),
            live.entropy(),
            threads,
            live.disk(),
            live.rpc(),
            live.halt());
    NodeContext node = cluster.context(1);
    var cache = new ImageCache(env, "sim", false);
    GroupHost stuck = GroupHost.start(env, SegmentLog::open, List.of());
    var withLastWord =
        (GroupHost)
            Proxy.newProxyInstance(
                GroupHost.class.getClassLoader(),
                new Class<?>[] {GroupHost.class},
                (_, method, arguments) ->
                    method.invoke(
                        method.getName().equals("find") ? node.groups() : stuck, arguments));
    var finder =
        new LeaderFinder(
            env,
            withLastWord,
            node.settings(),
            cache,
            new KeeperDirectory(env, node.settings(), cache::image));
    assertThat(world.await(finder.locate(List.of(CONTROLLER)))).isNotEmpty();

    world.runFor(ofSeconds(4));

    assertThat(world.await(finder.locate(List.of(CONTROLLER)))).isEmpty();
  }

  @Test
  void aNodeThatKeptRunningFindsALeaderWhoseTermHasGoneBack() {
    world.runFor(ofSeconds(3));
    Env env = world.machine(50).boot();
    ClusterSettings settings = cluster.context(1).settings();
    var cache = new ImageCache(env, "sim", false);
    var finder =
        new LeaderFinder(
            env,
            GroupHost.start(env, SegmentLog::open, List.of()),
            settings,
            cache,
            new KeeperDirectory(env, settings, cache::image));
    List<Integer> ids = cluster.ids();
    List<SimDisk> images = ids.stream().map(id -> cluster.machine(id).disk().copy()).toList();
    for (int restart = 0; restart < 4; restart++) {
      ids.forEach(id -> cluster.machine(id).kill());
      cluster.startAll();
      world.runFor(ofSeconds(5));
    }
    long before = world.await(finder.locate(List.of(CONTROLLER))).get(CONTROLLER).term();

    ids.forEach(id -> cluster.machine(id).replaceDisk(images.get(ids.indexOf(id))));
    cluster.startAll();
    world.runFor(ofSeconds(15));
    world.await(finder.locate(List.of(CONTROLLER)));

    var leaders = world.await(cluster.context(1).leaders().locate(List.of(CONTROLLER)));
    assertThat(leaders.get(CONTROLLER).term()).isLessThan(before);
    assertThat(world.await(finder.locate(List.of(CONTROLLER)))).isEqualTo(leaders);
  }

  @Test
  void aVouchIsRecordedOnceTheTrailIsBackThoughItsNodeRestarted() {
    world.runFor(ofSeconds(3));
    List.of(2, 3).forEach(id -> cluster.machine(id).cutPower());
    world.await(
        AuditedCall.call(
            cluster.context(1),
            "ada",
            Vouching.VOUCH,
            new Vouching.Vouch(List.of("node-1"), false)));
    world.runFor(ofSeconds(20));
    cluster.machine(1).cutPower();

    cluster.startAll();
    world.runFor(ofSeconds(20));

    assertThat(call(AuditTrail.LIST, new AuditTrail.Position(0)).events())
        .extracting(AuditTrail.Event::operation)
        .contains("node vouch");
  }

  @Test
  void aNodeThatHasYetToOpenAnyReplicaLacksThemAll() {
    // Nothing here hosts the ledger, as on a keeper that has only just started.
    var own = new SimWorld(1);
    var bare = new SimCluster<>(own, node -> node);
    own.runFor(Duration.ofSeconds(3));

    assertThat(bare.context(ClusterSettings.FIRST_KEEPER).hosting().lacking()).isOne();
  }
}
