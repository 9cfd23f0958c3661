package io.shredlog.cluster;

import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.Users;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.health.BrokenLinks;
import io.shredlog.cluster.health.FitnessWatch;
import io.shredlog.cluster.health.HealthBoard;
import io.shredlog.cluster.health.HealthReporter;
import io.shredlog.cluster.health.LeaderTable;
import io.shredlog.cluster.health.LeaderlessWatch;
import io.shredlog.cluster.health.ReleaseSwitch;
import io.shredlog.cluster.health.RoleReach;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.keepers.Heirs;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.cluster.keepers.KeepersOwner;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.cluster.metadata.ControllerSeat;
import io.shredlog.cluster.metadata.ImageCache;
import io.shredlog.cluster.metadata.KeeperMetadataQuorum;
import io.shredlog.cluster.metadata.MetadataClient;
import io.shredlog.cluster.placement.Balancer;
import io.shredlog.cluster.placement.Capacity;
import io.shredlog.cluster.placement.DiskEra;
import io.shredlog.cluster.placement.Enrolment;
import io.shredlog.cluster.placement.Founding;
import io.shredlog.cluster.placement.HostFinder;
import io.shredlog.cluster.placement.LeaderFinder;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.placement.OldImages;
import io.shredlog.cluster.placement.Places;
import io.shredlog.cluster.placement.ReplicaKeeper;
import io.shredlog.cluster.placement.UnheardNodes;
import io.shredlog.cluster.recovery.DiskWatch;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.StartingNodes;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.cluster.streams.ConsumerRouter;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.MetadataBudget;
import io.shredlog.cluster.streams.PolicyReader;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.cluster.topology.LeadRank;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.OlderPeers;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Timer;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.LogStore;
import io.shredlog.raft.core.Terms;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes a process a member of its cluster, which is all that its services then need. */
public final class ClusterMember {
  /** How long a node that the cluster already knows waits for the controller before going on. */
  private static final Duration CONTROLLER_WAIT = Duration.ofSeconds(5);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  /** What differs between the members of a cluster. */
  public record Setup(
      NodeInfo self,
      ClusterSettings settings,
      Secrets.Verifiers administrator,
      NodeMemory memory,
      LogStore.Factory logs,
      PolicyReader policies) {}

  private final Env env;
  private final Setup setup;
  private final Loop loop;
  private final GroupHost groups;
  private final LeaderFinder leaders;
  private final MetadataClient metadata;
  private final HealthReporter health;
  private final ReplicaKeeper hosting;
  private final List<GroupId> storedAtStart;
  private final CompletableFuture<Void> hostingStarted = new CompletableFuture<>();
  private CompletableFuture<Void> accounting = Futures.done();

  /** Starts the node's Raft host, and follows the controller. Blocks on the disk. */
  public ClusterMember(Env env, Setup setup) {
    this.env = env;
    this.setup = setup;
    this.loop = env.threads().sharedLoop();
    ClusterSettings settings = setup.settings();
    boolean adopted = setup.self().has(Role.KEEPER) && !settings.borrowedKeepers().isEmpty();
    new FolderOwner(env.self(), settings.clusterId()).claim(env.disk(), adopted);
    var cache = new ImageCache(env, settings.clusterId(), adopted);
    Founding.keepApart(env.rpc(), settings, cache.image());
    var keepers = new KeeperDirectory(env, settings, cache::image);
    if (setup.self().has(Role.KEEPER)) {
      keepers.heirs().answer();
      KeepersOwner.answer(env, keepers.heirs(), cache::isCurrent);
    } else if (!settings.borrowedKeepers().isEmpty()) {
      Heirs.greetKeepers(env, settings.clusterId(), setup.self(), cache::image);
    }
    this.groups =
        GroupHost.start(
            env,
            settings.clusterId(),
            setup.memory(),
            setup.logs(),
            () -> witnesses(setup, cache.image(), keepers.heirs()),
            node -> isOutsider(node, setup, cache.image()),
            () -> keepers.heirs().atLeast(Releases.inUse(cache.image())).covers(Release.V0_7));
    this.storedAtStart = groups.stored();
    this.leaders = new LeaderFinder(env, groups, settings, cache, keepers);
    this.metadata = new MetadataClient(env, setup.self(), settings, cache, leaders, groups);
    metadata.watch(loop, image -> Founding.keepApart(env.rpc(), settings, image));
    Releases.answer(env.rpc());
    StartingNodes.answer(
        env.rpc(), () -> !Enrolment.complete(cache.image(), env.self(), groups.diskId()));
    groups.findHostsWith(new HostFinder(metadata, settings.foundersWith(Role.KEEPER))::hostsOf);
    groups.rankLeadersWith(node -> LeadRank.of(cache.image(), node));
    introduce(settings.founders());
    this.health =
        new HealthReporter(
            env,
            groups,
            metadata,
            leaders,
            setup.self().has(Role.LOG)
                ? Capacity.of(setup.memory().bytes(), env.disk().mostOpenFiles())
                : 0);
    // The controller can't wait for the metadata to say where it is.
    Placement placed = Placement.find(cache.image(), ControllerCalls.GROUP);
    var hosts = placed != null ? placed.hosts() : settings.foundersWith(Role.CONTROLLER);
    var controller =
        new ControllerSeat(env, groups, settings.foundersWith(Role.CONTROLLER), metadata);
    this.hosting = new ReplicaKeeper(env, groups, metadata, leaders, health, controller);
    if (hosts.contains(env.self())) {
      controller.open();
    }
    if (setup.self().has(Role.CONTROLLER)) {
      User first = User.administrator(ClusterSettings.ADMINISTRATOR, setup.administrator());
      Founding.start(loop, metadata, settings, first);
      var board = new HealthBoard(env, loop, metadata, health);
      Balancer.start(loop, metadata, board, leaders, health);
      LeaderTable.start(loop, metadata, board);
      ReleaseSwitch.start(loop, metadata, board, health, this::requireKeepersUpgraded);
      metadata.whileLeading(
          loop,
          () ->
              loop.every(
                  HealthBoard.DOWN_AFTER,
                  () -> board.silentFor(HealthBoard.DOWN_AFTER).forEach(metadata::seedIfEmpty)));
      Places.watch(loop, metadata, health);
      LeaderlessWatch.start(env, groups, metadata, leaders, board, health);
    }
  }

  private CompletableFuture<Void> requireKeepersUpgraded() {
    List<NodeId> hosts = leaders.keepers().hosts();
    return Placement.find(image(), GroupKind.LEDGER.group(0)) != null || hosts.isEmpty()
        ? Futures.done()
        : new KeeperMetadataQuorum(env, setup.settings().clusterId())
            .requireUpgraded(
                keepers().stream().filter(keeper -> hosts.contains(keeper.id())).toList());
  }

  /**
   * The present controllers and keepers, which fail apart. Borrowed keepers witness a cluster only
   * once it has taken them over, and from then on are witnessed by each other alone.
   */
  private static List<NodeId> witnesses(Setup setup, Image image, Heirs heirs) {
    List<NodeId> controllers = hostsOf(GroupKind.CONTROLLER, setup, image);
    List<NodeId> keepers = hostsOf(GroupKind.LEDGER, setup, image);
    if (!setup.settings().borrowedKeepers().isEmpty() || heirs.exist()) {
      if (setup.self().has(Role.KEEPER)) {
        return keepers;
      }
      if (Placement.find(image, GroupKind.LEDGER.group(0)) == null
          && InheritedKeepers.unadopted(image) == null) {
        return controllers;
      }
    }
    return Stream.concat(controllers.stream(), keepers.stream()).distinct().toList();
  }

  /** Keepers share groups with each other alone. */
  private static boolean isOutsider(NodeId node, Setup setup, Image image) {
    return hostsOf(GroupKind.LEDGER, setup, image).contains(node) != setup.self().has(Role.KEEPER);
  }

  private static List<NodeId> hostsOf(GroupKind kind, Setup setup, Image image) {
    InheritedKeepers inherited = InheritedKeepers.unadopted(image);
    if (kind == GroupKind.LEDGER && inherited != null) {
      return inherited.hosts();
    }
    Placement placed = Placement.find(image, kind.group(0));
    return placed != null ? placed.replicas() : setup.settings().firstHostsOf(kind);
  }

  /** Names nodes that can tell a new node where the controller now is. */
  public void introduce(List<NodeInfo> nodes) {
    metadata.introduce(nodes.stream().map(NodeInfo::id).toList());
  }

  /** This node's copy of the metadata, which is empty until it first hears from the controller. */
  public Image image() {
    return metadata.image();
  }

  /** The keepers that this node knows of, though they may be another cluster's. */
  public List<NodeInfo> keepers() {
    return leaders.keepers().all();
  }

  /** The oldest release that this node may talk to. */
  public Release oldestPeer(NodeId peer) {
    // A keeper's own metadata stands still once another cluster has taken it over.
    return setup.self().has(Role.KEEPER)
        ? leaders.keepers().oldestPeerOfKeeper(peer)
        : Releases.oldestPeer(image());
  }

  /** Raises an alarm for each node that is too old. */
  public OlderPeers olderPeers() {
    return new OlderPeerAlarms(this::image, leaders.keepers(), health);
  }

  /** Completes once the cluster knows this node. Waits as long as that takes. */
  public CompletableFuture<NodeContext> join() {
    var listed = new CompletableFuture<Void>();
    var enrolled = listed.thenCompose(_ -> enrol());
    CompletableFuture<Void> current = enrolled.copy();
    loop.after(CONTROLLER_WAIT, () -> current.complete(null));
    var known = new CompletableFuture<Void>();
    Timer watch =
        metadata.watch(
            loop,
            image -> {
              if (image.sizeOf(NodeInfo.TABLE) > 0) {
                listed.complete(null);
              }
              if (Enrolment.complete(image, env.self(), groups.diskId())) {
                known.complete(null);
              }
            });
    enrolled.exceptionally(
        error -> {
          known.completeExceptionally(error);
          return null;
        });
    reportIfOld();
    listed.thenRun(this::enrolAfterRestarts);
    enrolled
        .thenRun(() -> UnheardNodes.serve(env, groups::rollback))
        .thenRun(this::accountIfShownOld)
        .thenRun(() -> metadata.watch(loop, this::accountIfListed));
    return current
        .thenCompose(_ -> known)
        .thenApplyAsync(
            _ -> {
              watch.cancel();
              return context();
            },
            loop);
  }

  private CompletableFuture<Void> enrol() {
    return account(tx -> Enrolment.enrol(tx, setup.self(), groups.diskId(), storedAtStart));
  }

  private void accountIfShownOld() {
    groups
        .whenRolledBack()
        .thenAccept(own -> account(tx -> OldImages.account(tx, own, storedAtStart)));
  }

  /** An earlier start may have been shown that the disk is old, and ended before it could act. */
  private void accountIfListed(Image image) {
    if (accounting.isDone() && !OldImages.listed(image, groups.diskId()).isEmpty()) {
      accounting = account(tx -> OldImages.account(tx, env.self(), groups.diskId(), storedAtStart));
      accounting.thenRunAsync(() -> accountIfListed(image()), loop);
    }
  }

  private CompletableFuture<Void> account(Consumer<MetadataEdit> listing) {
    return persist(listing).thenRun(() -> hostingStarted.thenRun(hosting::cleanSoon));
  }

  private void reportIfOld() {
    groups
        .whenDiskFoundOld()
        .thenRun(() -> persist(tx -> Enrolment.distrust(tx, env.self(), groups.diskId())));
    groups
        .partitionEra()
        .thenAccept(
            era -> {
              if (era != 0) {
                persist(tx -> new DiskEra(groups.diskId(), era).record(tx, env.self()));
              }
            });
  }

  /**
   * A controller that has gone on from another image may lack what this node said as it started.
   */
  private void enrolAfterRestarts() {
    var restarts = new AtomicLong(Terms.recoveries(metadata.image().version()));
    metadata.watch(
        loop,
        image -> {
          long now = Terms.recoveries(image.version());
          if (restarts.getAndSet(now) != now) {
            enrol().thenRun(this::reportIfOld).thenRun(this::accountIfShownOld);
          }
        });
  }

  private CompletableFuture<Void> persist(Consumer<MetadataEdit> changes) {
    return metadata
        .update(changes)
        .exceptionallyCompose(
            error ->
                Refusal.of(error).retriable()
                    ? loop.sleep(RETRY_PAUSE).thenCompose(_ -> persist(changes))
                    : CompletableFuture.failedFuture(Futures.cause(error)));
  }

  private NodeContext context() {
    ClusterSettings settings = setup.settings();
    hosting.start();
    hostingStarted.complete(null);
    health.countLackingBy(hosting::lacking);
    health.weighBy(hosting::memory);
    if (setup.self().has(Role.KEEPER)) {
      leaders.keepers().answer(health::own);
    } else {
      leaders.keepers().follow(health);
    }
    Access access = settings.secure() ? Users.access(metadata) : (_, _, _) -> true;
    var streams = new StreamCatalog(env, metadata, leaders, health, setup.policies());
    var fitness = new FitnessWatch(env, setup.self().name(), groups, metadata, health);
    RoleReach.start(env, setup.self(), metadata, leaders.keepers().heirs(), fitness);
    fitness.watchFor(
        new BrokenLinks(
            env,
            groups,
            leaders::takeMissedShardHosts,
            node -> NodeInfo.nameOf(metadata.image(), node)));
    var context =
        new NodeContext(
            env,
            setup.self().withDisk(groups.diskId()),
            settings,
            setup.memory(),
            groups,
            metadata,
            hosting,
            leaders,
            health,
            fitness,
            new AgreedTime(env, metadata, leaders.keepers(), health),
            access,
            streams,
            new ConsumerRouter(
                loop,
                metadata,
                streams,
                health,
                access,
                settings.secure(),
                MetadataBudget.ofMemory(setup.memory().bytes())),
            new AdminApi());
    health.dateBy(context.time());
    StreamRoutes.serve(context.admin(), metadata, streams, setup.policies());
    ConsumerRoutes.serve(context.admin(), metadata, setup.policies(), env.entropy());
    AuditTrail.start(context, setup.logs());
    PartitionRecovery.serve(context, Set.copyOf(storedAtStart));
    DiskWatch.start(context);
    Vouching.serve(context);
    NodeRoutes.serve(context.admin(), metadata, health);
    StatusRoutes.serve(context, health);
    return context;
  }
}
