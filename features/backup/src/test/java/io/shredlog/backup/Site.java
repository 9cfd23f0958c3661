package io.shredlog.backup;

import static io.shredlog.env.Nothing.NOTHING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.backup.api.BackupInfo;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.KeyRecoveryRoutes;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.JobHost;
import io.shredlog.backup.client.KeyRecoveryJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.backup.server.BackupService;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Codec;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureService;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keyshards.KeyService;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.MigrationService;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.LogService;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.View;
import io.shredlog.partitions.holds.DeletionCheck;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonHasher;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A simulated cluster with the real services and a stream of visits, as its operator sees it. Only
 * the consumer groups, which need sockets, are left out.
 */
final class Site implements AdminCalls, JobHost {
  static final String STREAM = "visits";
  static final PartitionId PARTITION = new PartitionId(STREAM, 0);
  static final String POLICY =
      """
      type: $.type
      entities:
        visit:
          clear: [key, $.type, $.id, $.city]
          people:
            - id: $.id
              owns: [$.name]
      """;

  /** The same, with the city personal too. */
  static final String STRICTER =
      POLICY.replace(", $.city]", "]").replace("[$.name]", "[$.name, $.city]");

  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final long SEGMENT_BYTES = 32 << 20;
  private static final int PATIENCE = 900;
  private static final MigrationRoutes.Of VISITS = new MigrationRoutes.Of(STREAM);

  record Services(Keys keys, Partitions partitions) {}

  final SimWorld world;
  final ClusterSettings settings;
  final SimCluster<Optional<Services>> cluster;

  /** What stands in for the consumer groups' commits. */
  final List<OffsetRoutes.Committed> offsets = new ArrayList<>();

  /** The bytes of the largest request so far. */
  int largestRequest;

  /** How long a backup waits for each chunk's keys, as on busy cores. */
  Duration sealingTakes = Duration.ZERO;

  /** How often one has begun to. */
  int slowSealings;

  private Keys appendersKeys;

  /**
   * Where the log ended at a takeover or a recovery, which is the one place that may have a gap.
   */
  private long gapAt = -1;

  /** The multiple of the skip that the gap leads to. */
  private long era = 1;

  /** Whether the gap may be several skips long, as it is after images were put back. */
  private boolean rolledBack;

  private Site(SimWorld world, ClusterSettings settings, long segmentBytes) {
    this.world = world;
    this.settings = settings;
    this.cluster = new SimCluster<>(world, settings, node -> start(node, segmentBytes));
  }

  /** A cluster with its own keepers, whose stream has the policy or, with none, is plaintext. */
  static Site owner(long seed, String policy) {
    return owner(new SimWorld(seed), SEGMENT_BYTES).withStream(policy);
  }

  /** A cluster with its own keepers, on whatever disks the world has. */
  static Site owner(SimWorld world, long segmentBytes) {
    return new Site(world, ClusterSettings.local("owner", 3, 4, 9092, false), segmentBytes);
  }

  /** A cluster whose log nodes have no other role, so that their loss costs only partitions. */
  static Site withBareLogNodes(long seed, int logNodes) {
    List<NodeInfo> founders =
        ClusterSettings.local("", logNodes + 3, 4, 9092, false).founders().stream()
            .map(
                n ->
                    n.has(Role.KEEPER)
                        ? n
                        : changed(
                            n,
                            n.id().value(),
                            n.id().value() > logNodes
                                ? List.of(Role.CONTROLLER, Role.KEY_SHARD)
                                : List.of(Role.LOG)))
            .toList();
    return new Site(
        new SimWorld(seed), new ClusterSettings("owner", 3, 3, false, founders), SEGMENT_BYTES);
  }

  /** A cluster whose controller is a fourth node, with no other role. */
  static Site withOwnController(long seed) {
    List<NodeInfo> founders =
        ClusterSettings.local("", 4, 4, 9092, false).founders().stream()
            .map(
                n ->
                    n.has(Role.KEEPER)
                        ? n
                        : changed(
                            n,
                            n.id().value(),
                            n.id().value() == 4
                                ? List.of(Role.CONTROLLER)
                                : List.of(Role.LOG, Role.KEY_SHARD)))
            .toList();
    return new Site(
        new SimWorld(seed), new ClusterSettings("owner", 3, 3, false, founders), SEGMENT_BYTES);
  }

  /** A cluster whose six keepers are in three zones: 101 and 102 share the first. */
  static Site inThreeZones(long seed) {
    List<NodeInfo> founders =
        ClusterSettings.local("", 3, 6, 9092, false).founders().stream()
            .map(
                n ->
                    changed(
                        n,
                        n.id().value(),
                        n.roles(),
                        n.has(Role.KEEPER) ? "zone-" + (n.id().value() + 1) / 2 : n.zone()))
            .toList();
    return new Site(
        new SimWorld(seed), new ClusterSettings("owner", 3, 3, false, founders), SEGMENT_BYTES);
  }

  Site withStream(String policy) {
    var contents = policy == null ? StreamInfo.Contents.PLAINTEXT : StreamInfo.Contents.SEALED;
    world.await(node().streams().create(new Streams.NewStream(STREAM, 2, contents, policy, 0, 0)));
    return this;
  }

  Site classify(StreamInfo.Contents contents) {
    call(StreamRoutes.CLASSIFY, new StreamRoutes.Classification(STREAM, contents));
    return this;
  }

  /** A new, empty cluster that shares this one's keepers. */
  Site attached() {
    return attached(SEGMENT_BYTES);
  }

  Site attached(long segmentBytes) {
    int firstId = 10 * world.machines().size() + 1000;
    List<NodeInfo> nodes =
        ClusterSettings.local("", 3, 0, firstId, false).founders().stream()
            .map(n -> changed(n, firstId + n.id().value(), n.roles()))
            .toList();
    List<NodeInfo> keepers = settings.founders().stream().filter(n -> n.has(Role.KEEPER)).toList();
    var site =
        new Site(
            world,
            new ClusterSettings("site-" + firstId, 0, 1, false, nodes)
                .borrowing(
                    keepers.isEmpty() ? settings.borrowedKeepers() : keepers, settings.keyShards()),
            segmentBytes);
    if (rolledBack) {
      site.rolledBack = true;
      site.gapAt = gapAt;
    }
    return site;
  }

  private static NodeInfo changed(NodeInfo n, int id, List<Role> roles) {
    return changed(n, id, roles, n.zone());
  }

  private static NodeInfo changed(NodeInfo n, int id, List<Role> roles, String zone) {
    return new NodeInfo(
        new NodeId(id),
        n.name(),
        roles,
        zone,
        n.host(),
        n.peerPort(),
        n.kafkaPort(),
        n.adminPort(),
        null,
        false);
  }

  private Optional<Services> start(NodeContext node, long segmentBytes) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return Optional.empty();
    }
    if (!node.self().has(Role.LOG)) {
      if (node.self().has(Role.KEY_SHARD)) {
        KeyService.start(node);
      }
      ErasureService.watch(node);
      MigrationService.coordinate(node);
      return Optional.empty();
    }
    Keys keys = KeyService.start(node);
    ErasureService.start(node, keys.inspector());
    var migration = MigrationService.create(node, keys);
    var services =
        new Services(keys, LogService.start(node, keys, migration.histories(), segmentBytes));
    migration.start(services.partitions);
    node.streams()
        .findMirrorsBy((rows, name) -> Optional.ofNullable(rows.get(Feeds.MIRRORS, name)));
    BackupService.start(node, slowed(node, keys), services.partitions, new Feeds());
    node.admin()
        .serve(
            OffsetRoutes.LIST,
            (_, _) -> completedFuture(offsets.toArray(OffsetRoutes.Committed[]::new)));
    node.admin().serve(OffsetRoutes.SET, (_, set) -> completedFuture(set(set.offsets())));
    return Optional.of(services);
  }

  private Keys slowed(NodeContext node, Keys keys) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("resolve") && sealingTakes.isPositive()) {
            slowSealings++;
            return node.env()
                .threads()
                .sharedLoop()
                .sleep(sealingTakes)
                .thenCompose(
                    _ ->
                        keys.resolve(
                            (KeyBatch) arguments[0],
                            (Keys.Need) arguments[1],
                            (Keys.Urgency) arguments[2]));
          }
          try {
            return method.invoke(keys, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Keys)
        Proxy.newProxyInstance(Keys.class.getClassLoader(), new Class<?>[] {Keys.class}, handler);
  }

  private Nothing set(List<OffsetRoutes.Committed> wanted) {
    var places = wanted.stream().map(OffsetRoutes.Committed::withdrawn).collect(Collectors.toSet());
    offsets.removeIf(offset -> places.contains(offset.withdrawn()));
    wanted.stream().filter(offset -> !places.contains(offset)).forEach(offsets::add);
    return NOTHING;
  }

  /** What stands in for the imports: a stream's name, in a table of the same. */
  static final class Feeds implements CarriedRows {
    static final Table<String> TABLE = new Table<>("feeds", String.class);
    static final Table<String> ON_DRILL = new Table<>("feeds-on-drill", String.class);

    /** What no backup has, and a takeover inherits. */
    static final Table<String> JOBS = new Table<>("feed-jobs", String.class);

    /** The streams that were imported, and those of them that take no appends. */
    static final Table<String> IMPORTED = new Table<>("feeds-imported", String.class);

    static final Table<String> MIRRORS = new Table<>("feed-mirrors", String.class);
    static final Table<String> KEY_LOSSES = new Table<>("feed-key-losses", String.class);

    /** Any row makes that fail. */
    static final Table<String> FAULTS = new Table<>("feed-faults", String.class);

    @Override
    public byte[] save(Rows rows, StreamInfo stream) {
      return rows.get(TABLE, stream.name()) == null ? null : stream.name().getBytes(UTF_8);
    }

    @Override
    public void restore(MetadataEdit tx, byte[] saved) {
      tx.put(TABLE, new String(saved, UTF_8), "stopped");
    }

    @Override
    public void restoreOnDrill(MetadataEdit tx, byte[] saved, List<Long> doubtedEnds) {
      tx.put(
          ON_DRILL,
          new String(saved, UTF_8),
          doubtedEnds.isEmpty() ? "withheld" : "doubted below " + doubtedEnds);
    }

    @Override
    public void restoreUnsaved(
        MetadataEdit tx, StreamInfo stream, String source, List<Long> startOffsets) {
      tx.put(TABLE, stream.name(), source + " from " + startOffsets);
    }

    @Override
    public void restoreEmpty(MetadataEdit tx, Rows old, StreamInfo last) {
      if (old.get(TABLE, last.name()) != null) {
        tx.put(TABLE, last.name(), "empty");
      }
      if (old.get(IMPORTED, last.name()) != null) {
        tx.put(IMPORTED, last.name(), "topic");
        tx.put(MIRRORS, last.name(), "topic");
      }
    }

    @Override
    public void inherit(MetadataEdit tx, Rows old) {
      if (!tx.all(FAULTS).isEmpty()) {
        throw Refusal.conflict("The last edit fails.");
      }
      old.all(JOBS).forEach(job -> tx.put(JOBS, job, job));
    }

    @Override
    public void keysAreGivenUp(MetadataEdit tx) {
      tx.put(KEY_LOSSES, "cluster", "told");
    }

    @Override
    public Set<String> secrets(Rows rows, Rows old) {
      return Set.of();
    }
  }

  List<Integer> logNodes() {
    return settings.foundersWith(Role.LOG).stream().map(NodeId::value).toList();
  }

  NodeContext node() {
    return cluster.context(logNodes().stream().filter(cluster::joined).findFirst().orElseThrow());
  }

  /** The hasher of ids, once something has been appended, even if every node is now down. */
  PersonHasher hasher() {
    return appendersKeys.hasher();
  }

  Services services(int node) {
    return cluster.services(node).orElseThrow();
  }

  void edit(Consumer<MetadataEdit> changes) {
    world.await(node().metadata().update(changes));
  }

  Rows rows() {
    return world.await(node().metadata().latest());
  }

  void loseLogNodes() {
    logNodes().forEach(node -> cluster.machine(node).cutPower());
  }

  List<SimDisk> images() {
    return logNodes().stream().map(node -> cluster.machine(node).disk().copy()).toList();
  }

  /** Starts every log node on a copy of its image. */
  void putBack(List<SimDisk> images) {
    logNodes()
        .forEach(
            node -> cluster.machine(node).replaceDisk(images.get(logNodes().indexOf(node)).copy()));
    cluster.startAll();
    rolledBack = true;
  }

  @Override
  public <Q, R> R call(Route<Q, R> route, Q request) {
    largestRequest = Math.max(largestRequest, Codec.cbor(route.request()).encode(request).length);
    for (int tries = 0; ; tries++) {
      try {
        return world.await(node().admin().call("tester", route, request));
      } catch (Refusal refusal) {
        if (!refusal.retriable() || tries == 20) {
          throw refusal;
        }
        sleep(PAUSE);
      }
    }
  }

  @Override
  public <T> List<T> all(List<Supplier<T>> tasks) {
    return tasks.stream().map(Supplier::get).toList();
  }

  @Override
  public void sleep(Duration time) {
    world.runFor(time);
  }

  @Override
  public void stage(String name, long units) {}

  @Override
  public void advance(long units) {}

  void eventually(String what, BooleanSupplier condition) {
    for (int polls = 0; !condition.getAsBoolean(); polls++) {
      assertThat(polls).as("waiting until " + what).isLessThan(PATIENCE);
      sleep(PAUSE);
    }
  }

  BackupJob.Result backUp(MemoryStore store, String... skip) {
    return new BackupJob(this, new Repository(store), this).run(List.of(skip), false);
  }

  /** Takes a backup, and does something once just before it first makes that call. */
  BackupJob.Result backUp(MemoryStore store, Route<?, ?> before, Runnable meanwhile) {
    var due = new AtomicBoolean(true);
    var calls =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(before) && due.getAndSet(false)) {
              meanwhile.run();
            }
            return Site.this.call(route, request);
          }
        };
    return new BackupJob(calls, new Repository(store), this).run(List.of(), false);
  }

  List<BackupInfo> backups() {
    return List.of(call(BackupRoutes.LIST, NOTHING));
  }

  Site restore(MemoryStore store, String... skip) {
    restoreJob(store).run(List.of(skip));
    return this;
  }

  RestoreJob restoreJob(MemoryStore store) {
    var repository = new Repository(store);
    return new RestoreJob(this, repository, repository.newest(), this);
  }

  /** As {@code backup restore --takeover} does. */
  Site restoreAndTakeOver(MemoryStore store) {
    return restoreAndTakeOver(store, job -> job);
  }

  /** The same, with more options. */
  Site restoreAndTakeOver(MemoryStore store, UnaryOperator<RestoreJob> options) {
    options.apply(restoreJob(store)).runForTakeover(List.of());
    return takeOver(store, null);
  }

  /** Whether this cluster has the keepers, and so has not been fenced. */
  boolean ownsKeepers() {
    return world.await(services(leader()).keys.tables().identity()).owner();
  }

  Site takeOver(MemoryStore newestKeys, Site survivors) {
    var repository = new Repository(newestKeys);
    var job = new TakeoverJob(this, this);
    job.fence(repository, repository.newest(), survivors);
    gapAt = services(leader()).partitions.find(PARTITION).orElseThrow().state().appendedEnd();
    job.complete();
    era = world.await(services(leader()).keys.tables().identity()).epoch() * LostOffsets.SLACK;
    return this;
  }

  /** Runs {@code key-shard recover} up to its last question. */
  KeyRecoveryJob beginKeyRecovery(MemoryStore newestKeys) {
    var job = new KeyRecoveryJob(this, this, call(KeyRecoveryRoutes.SURVEY, NOTHING));
    if (newestKeys != null) {
      var repository = new Repository(newestKeys);
      job.load(repository, repository.newest());
    }
    return job;
  }

  /** The survivor's log ends at that offset. */
  void recoverPartitions(long end) {
    // A node opens its replicas a moment after it hears from a recovered controller.
    sleep(Duration.ofSeconds(3));
    call(PartitionRecovery.RECOVER_ALL, NOTHING);
    gapAt = end;
  }

  boolean hasAlarm(String kind) {
    return world.await(node().alarms().list()).stream()
        .anyMatch(alarm -> alarm.kind().equals(kind));
  }

  /** Gives the operator's word on what no backup could tell of the old cluster's disks. */
  Site writeOffOldDisks() {
    return writeOff("old-disks-");
  }

  Site writeOff(String idPrefix) {
    for (CopyHandler.Copy copy : call(CopyHandler.LIST, new CopyHandler.Filter(null))) {
      if (copy.id().startsWith(idPrefix)) {
        call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(copy.id(), null));
      }
    }
    return this;
  }

  /** Erases a person, who must get as far as key-destroyed and no further. */
  void eraseAndSeeHeld(String person) {
    erase(person, ErasureState.KEY_DESTROYED);
    sleep(Duration.ofSeconds(20));
    assertThat(erasure(person)).isEqualTo(ErasureState.KEY_DESTROYED);
  }

  /** Takes a migration's steps from one through another. */
  void migrate(String policy, Step from, Step through) {
    for (Step step : Arrays.copyOfRange(Step.values(), from.ordinal(), through.ordinal() + 1)) {
      switch (step) {
        case READERS ->
            call(
                MigrationRoutes.READERS,
                new MigrationRoutes.Readers(STREAM, policy, ConsumerInfo.Reads.OPEN));
        case WRITERS -> call(MigrationRoutes.WRITERS, VISITS);
        case BACKFILL ->
            call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(STREAM, null, null));
        case CUTOVER ->
            call(MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(STREAM, null, null, true));
        default -> call(MigrationRoutes.RETIRE, VISITS);
      }
      eventually(step + " is done", () -> call(MigrationRoutes.STATUS, VISITS).hasFinished(step));
    }
  }

  /** As {@code migrate run --again} does. */
  void migrateAgain(String policy) {
    var again = new MigrationRoutes.Readers(STREAM, policy, ConsumerInfo.Reads.OPEN, true);
    int generation = call(MigrationRoutes.READERS, again).generation();
    assertThat(call(MigrationRoutes.READERS, again).generation()).isEqualTo(generation);
    migrate(policy, Step.READERS, Step.RETIRE);
  }

  void erase(String person, ErasureState until) {
    call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of(person), null, null));
    awaitErasure(person, until);
  }

  void awaitErasure(String person, ErasureState until) {
    eventually(person + " is " + until, () -> erasure(person).compareTo(until) >= 0);
  }

  ErasureState erasure(String person) {
    return call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of(person)))
        .people()
        .getFirst()
        .state();
  }

  /** Makes the check of the backups that {@code quarantine destroy} does. */
  void checkDestruction() {
    Rows rows = world.await(node().metadata().latest());
    world.await(
        node()
            .streams()
            .restoreGuard()
            .requireBackupWithoutQuarantine(rows, StreamInfo.require(rows, STREAM)));
  }

  /** Makes the search of the events that {@code quarantine destroy} does. */
  void searchQuarantine() {
    Rows rows = world.await(node().metadata().latest());
    var keys = KeyIds.of(Quarantines.listed(rows).stream().map(Quarantines::keyOf).toList());
    var check = new DeletionCheck(node(), new LegalHolds(node()));
    world.await(check.checkUnder(StreamInfo.require(rows, STREAM), keys));
  }

  /** Destroys the stream's first quarantine key, with no check. */
  void destroyQuarantineKey() {
    String id = StreamInfo.require(node().metadata().image(), STREAM).id();
    KeyIds key = KeyIds.of(List.of(services(leader()).keys.hasher().quarantine(id, 0)));
    world.await(Ledger.connect(node()).erase(key, "gone", "tester"));
    sleep(Duration.ofSeconds(2));
  }

  List<String> kindsOfCopy() {
    return world.await(node().metadata().latest()).all(PlaintextCopy.TABLE).stream()
        .map(PlaintextCopy::kind)
        .distinct()
        .toList();
  }

  /** Appends one visit by each person, whose name is their id in capitals. */
  Site visit(String... people) {
    eventually("the append is taken", () -> tryVisit(people) == Outcome.OK);
    return this;
  }

  Outcome tryVisit(String... people) {
    return tryAppend(
        Arrays.stream(people)
            .map(
                p ->
                    "{\"type\":\"visit\",\"id\":\"%s\",\"city\":\"Hull\",\"name\":\"%S\"}"
                        .formatted(p, p))
            .toList());
  }

  Outcome tryAppend(List<String> values) {
    var events = new EventBatch();
    values.forEach(value -> events.add(Event.of(events.count(), null, value)));
    return tryAppend(events);
  }

  Outcome tryAppend(Event event) {
    return tryAppend(EventBatch.of(List.of(event)));
  }

  Outcome tryAppend(EventBatch events) {
    var bytes = ByteBuffer.wrap(new BatchWriter(Compression.ZSTD).addAll(events).toArray());
    var appender = services(leader()).partitions.appender();
    appendersKeys = services(leader()).keys;
    return world
        .await(appender.append(List.of(new Appender.Batch(PARTITION, bytes))))
        .getFirst()
        .outcome();
  }

  /** Copies one event to an offset, as an import does. */
  Outcome tryImport(long offset, String value) {
    EventBatch events = EventBatch.of(List.of(Event.of(offset, null, value)));
    var bytes = ByteBuffer.wrap(new BatchWriter(Compression.ZSTD).addAll(events).toArray());
    String id = StreamInfo.require(node().metadata().image(), STREAM).id();
    var load = new Appender.Load(id, PARTITION, offset, List.of(bytes), offset + 1, false);
    gapAt = -1;
    return world.await(services(leader()).partitions.appender().load(load)).outcome();
  }

  /**
   * The name in each event, as an open consumer is served it: {@code null} for the erased, and
   * {@code gone} if it has no value.
   */
  List<String> names() {
    return read().stream().map(Site::nameIn).toList();
  }

  /** Whether each event still has its city. */
  List<Boolean> cities() {
    return read().stream().map(event -> event.valueText().contains("Hull")).toList();
  }

  static String nameIn(Event event) {
    return Objects.requireNonNullElse(event.valueText(), "gone")
        .replaceAll(".*\"name\":\"?(\\w+).*", "$1");
  }

  List<Event> read() {
    var events = new ArrayList<Event>();
    eventually(
        "the consumer reaches the end",
        () -> {
          Fetch.Part part = fetch(leader(), after(events));
          for (ByteBuffer batch : part.batches()) {
            long next = after(events);
            long gap = BatchHeader.baseOffset(batch) - next;
            long skips =
                rolledBack ? Math.max(1, gap / LostOffsets.SKIP) : era - next / LostOffsets.SKIP;
            assertThat(gap).isEqualTo(next == gapAt ? skips * LostOffsets.SKIP : 0);
            events.addAll(new EventBatch().read(batch.duplicate()).events());
          }
          return !events.isEmpty() && after(events) >= part.highWatermark();
        });
    return events;
  }

  /** Every event as it is stored, as a sealed consumer might keep them. */
  List<Event> readSealed() {
    return readSealed(View.Masking.ALL);
  }

  List<Event> readSealed(View.Masking masking) {
    var events = new ArrayList<Event>();
    Partition partition = services(leader()).partitions.find(PARTITION).orElseThrow();
    var view = new View(partition.state().generation(), false, false).masking(masking);
    long end = partition.state().appendedEnd();
    for (long next = partition.state().startOffset(); next < end; ) {
      var page = new EventPage();
      world.await(partition.readInto(page, view, next, end, 1 << 20));
      next = page.endOffset();
      events.addAll(page.events().events());
    }
    return events;
  }

  /** Opens sealed events with the keys that a node has now. */
  List<Event> open(List<Event> sealed) {
    var opening = new Opening();
    var people = new KeyBatch();
    var opened = new EventBatch();
    opening.collect(EventBatch.of(sealed), people);
    Keys keys = services(leader()).keys;
    world.await(keys.resolve(people, Keys.Need.FIND, Keys.Urgency.LIVE));
    world.await(keys.open(opening, people, true, opened, Runnable::run));
    return opened.events();
  }

  private static long after(List<Event> events) {
    return events.isEmpty() ? 0 : events.getLast().offset() + 1;
  }

  Fetch.Part fetch(int node, long offset) {
    var want = new Fetch.Want(PARTITION, offset, 1 << 20);
    var fetch = new Fetch(new Fetch.Reader("reader", true), List.of(want), 1, 1 << 20, PAUSE);
    return world.await(services(node).partitions.fetch(fetch)).release().getFirst();
  }

  int leader() {
    return leader(PARTITION);
  }

  int leader(PartitionId partition) {
    eventually(
        "the partition has a leader",
        () -> logNodes().stream().anyMatch(node -> leads(node, partition)));
    return logNodes().stream().filter(node -> leads(node, partition)).findAny().orElseThrow();
  }

  /** Asks the partition's leader to hand over, and says whether that node leads already. */
  boolean handOverTo(NodeId node) {
    int leader = leader();
    if (leader != node.value()) {
      services(leader).partitions.find(PARTITION).orElseThrow().replica().transferLeadership(node);
    }
    return leader == node.value();
  }

  boolean leads(int node) {
    return leads(node, PARTITION);
  }

  private boolean leads(int node, PartitionId partition) {
    return cluster.joined(node)
        && services(node).partitions.find(partition).stream()
            .anyMatch(p -> p.replica().hasLeaderLease());
  }
}
