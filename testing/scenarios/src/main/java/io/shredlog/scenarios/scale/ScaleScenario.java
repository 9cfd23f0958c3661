package io.shredlog.scenarios.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.placement.Balancer;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import io.shredlog.node.Node;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.raft.GroupId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A whole migration on a large cluster, with one short partition for each log node, to show what
 * grows with the cluster. Simulated machines are endlessly fast, so read what each phase asks of
 * them, and not only how long it takes.
 */
public final class ScaleScenario {
  static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final String STREAM = "orders";
  private static final String POLICY =
      """
      type: $.type
      entities:
        order:
          clear: [key, $.type, $.id]
          people:
            - id: $.id
              owns: [$.name]
      """;
  private static final int EVENTS_PER_PARTITION = 20;
  private static final int CONSUMERS = 300;
  private static final MigrationRoutes.Of OF = new MigrationRoutes.Of(STREAM);

  private final SimWorld world;
  private final Fleet fleet;
  private final int partitions;
  private final Consumer<Phase> report;
  private int nextToErase;

  ScaleScenario(SimWorld world, int logNodes, Consumer<Phase> report) {
    this(world, logNodes, logNodes, report);
  }

  /** Only so many of the log nodes lead, and have the key shards. The rest are stores. */
  ScaleScenario(SimWorld world, int logNodes, int fronts, Consumer<Phase> report) {
    this.world = world;
    this.fleet = new Fleet(world, logNodes, Math.min(fronts, logNodes));
    this.partitions = logNodes;
    this.report = report;
  }

  /** Runs it, and prints each phase as it ends. */
  public static void print(int logNodes, int storm, int fronts) {
    System.out.println(Phase.HEADING);
    var scenario =
        new ScaleScenario(
            new SimWorld(1), logNodes, fronts, phase -> System.out.println(phase.lines()));
    scenario.migrate(storm);
    scenario.loseATenth();
  }

  void migrate(int storm) {
    phase("start", this::start);
    phase("create the stream", this::fillStream);
    phase("idle", () -> world.runFor(Duration.ofSeconds(10)));
    phase("30 Kafka metadata requests", () -> IntStream.range(0, 30).forEach(_ -> awaitLeaders()));
    phase("readers and writers", this::attachPolicy);
    phase("backfill", this::backfill);
    phase("the first erasure", () -> awaitErasure(erase(1), ErasureState.KEY_DESTROYED));
    phase("10 erasures a second", this::trickle);
    phase("storm", () -> awaitErasure(erase(storm), ErasureState.KEY_DESTROYED));
    phase("scrub", () -> awaitErasure(erase(1), ErasureState.ERASED));
    phase(CONSUMERS + " cutovers", () -> IntStream.range(0, CONSUMERS).forEach(this::cutOver));
    phase("controller fail-over", this::loseController);
    phase("keeper fail-over", this::loseKeeper);
    phase("retire", () -> finish(Step.RETIRE, MigrationRoutes.RETIRE, OF));
  }

  void loseATenth() {
    List<NodeId> lost = aTenth();
    phase("lose a tenth", () -> lose(lost));
    phase("rebuild their replicas", () -> awaitRebuilt(lost));
  }

  private void phase(String name, Runnable work) {
    long start = world.nanos();
    work.run();
    report.accept(Phase.end(name, (world.nanos() - start) / 1e9, fleet));
  }

  private void start() {
    fleet.startAll();
    until("every node has a lease", this::allLeased);
  }

  private boolean allLeased() {
    return fleet.running().stream().map(Node::keys).allMatch(k -> k == null || k.leased());
  }

  private void fillStream() {
    var wanted = new NewStream(STREAM, partitions, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    admin(StreamRoutes.CREATE, wanted);
    var declarations =
        IntStream.range(0, CONSUMERS)
            .mapToObj(
                n ->
                    new ConsumerRoutes.Declaration(
                        "c" + n, STREAM, ConsumerInfo.Reads.SEALED, null, null))
            .toList();
    admin(ConsumerRoutes.APPLY, new ConsumerRoutes.Declarations(declarations));
    world.await(Futures.all(IntStream.range(0, partitions).mapToObj(this::append).toList()));
  }

  private CompletableFuture<Void> append(int partition) {
    var events = new EventBatch();
    for (int offset = 0; offset < EVENTS_PER_PARTITION; offset++) {
      String json =
          "{\"type\":\"order\",\"id\":%d,\"name\":\"Ada\"}"
              .formatted(offset * partitions + partition);
      events.add(new Event(offset, 0, null, json.getBytes(UTF_8), List.of()));
    }
    var batch =
        new Appender.Batch(
            new PartitionId(STREAM, partition),
            ByteBuffer.wrap(new BatchWriter(Compression.NONE).addAll(events).toArray()));
    return fleet
        .ask(
            fleet.leaderOf(stream().group(partition)).orElseThrow(),
            node -> Objects.requireNonNull(node.partitions()).appender().append(List.of(batch)))
        .thenAccept(
            results ->
                require(results.getFirst().outcome() == Outcome.OK, "an append: " + results));
  }

  /** Asks any node, as a Kafka client does, until it names every partition's true leader. */
  private void awaitLeaders() {
    List<Node> logNodes = fleet.running().stream().filter(n -> n.partitions() != null).toList();
    NodeId asked = logNodes.get(world.random().nextInt(logNodes.size())).context().self().id();
    List<GroupId> groups = stream().groups();
    until(
        "the leaders are known",
        () -> {
          var found = world.await(fleet.ask(asked, n -> n.context().leaders().locate(groups)));
          return found.size() == groups.size()
              && groups.stream()
                  .allMatch(g -> fleet.leads(Objects.requireNonNull(found.get(g)).node(), g));
        });
  }

  private void attachPolicy() {
    finish(
        Step.READERS, MigrationRoutes.READERS, new MigrationRoutes.Readers(STREAM, POLICY, null));
    finish(Step.WRITERS, MigrationRoutes.WRITERS, OF);
  }

  private void backfill() {
    var order = new MigrationRoutes.Backfill(STREAM, null, null);
    finish(Step.BACKFILL, MigrationRoutes.BACKFILL, order);
    long verified = admin(MigrationRoutes.STATUS, OF).eventsVerified();
    require(verified == (long) partitions * EVENTS_PER_PARTITION, verified + " events verified");
  }

  private <Q> void finish(Step step, Route<Q, MigrationStatus> route, Q request) {
    admin(route, request);
    until(
        "the " + step.word() + " step ends",
        Duration.ofMillis(500),
        () -> admin(MigrationRoutes.STATUS, OF).hasFinished(step));
  }

  private CompletableFuture<ErasureRoutes.Accepted> erase(int people) {
    List<String> ids = IntStream.range(0, people).mapToObj(_ -> "" + nextToErase++).toList();
    return fleet.admin(ErasureRoutes.ERASE, new ErasureRoutes.Erase(ids, null, null));
  }

  private void awaitErasure(CompletableFuture<ErasureRoutes.Accepted> erasure, ErasureState state) {
    var wait = new ErasureRoutes.Wait(world.await(erasure).position(), state, null);
    until(
        "people are " + state.word(), () -> admin(ErasureRoutes.WAIT, wait).state().reached(state));
    require(allLeased(), "a lease lapsed");
  }

  private void trickle() {
    var erasures = new ArrayList<CompletableFuture<ErasureRoutes.Accepted>>();
    for (int i = 0; i < 50; i++) {
      erasures.add(erase(1));
      world.runFor(Duration.ofMillis(100));
    }
    awaitErasure(erasures.getLast(), ErasureState.KEY_DESTROYED);
  }

  private void cutOver(int consumer) {
    String name = "c" + consumer;
    admin(MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(STREAM, name, null, null));
    StreamInfo stream = stream();
    String key = ConsumerInfo.keyOf(stream.id(), name);
    for (Node node : fleet.running()) {
      ConsumerInfo row = node.context().metadata().image().get(ConsumerInfo.TABLE, key);
      require(row != null && row.moved(stream), "a cutover ended before every node knew of it");
    }
  }

  private void loseController() {
    fleet.kill(fleet.leaderOf(GroupKind.CONTROLLER.group(0)).orElseThrow());
    admin(MigrationRoutes.PAUSE, OF);
    admin(MigrationRoutes.RESUME, OF);
  }

  private void loseKeeper() {
    fleet.kill(fleet.leaderOf(GroupKind.LEDGER.group(0)).orElseThrow());
    var erasure = erase(1);
    for (int tenths = 0; tenths < 50; tenths++) {
      world.runFor(Duration.ofMillis(100));
      require(allLeased(), "a lease lapsed");
    }
    awaitErasure(erasure, ErasureState.KEY_DESTROYED);
    fleet.startAll();
  }

  /** All in one zone, so that no group loses its majority. Some of them are relays. */
  private List<NodeId> aTenth() {
    List<NodeId> logNodes = fleet.with(Role.LOG);
    return IntStream.range(0, Math.max(1, partitions / 10))
        .mapToObj(i -> logNodes.get(i * 9))
        .toList();
  }

  private void lose(List<NodeId> lost) {
    lost.forEach(fleet::kill);
    awaitLeaders();
  }

  private void awaitRebuilt(List<NodeId> lost) {
    world.runFor(Balancer.LOST_AFTER);
    long deadline = world.nanos() + PATIENCE.toNanos();
    while (!placedOn(lost).isEmpty()) {
      require(world.nanos() < deadline, "still on lost nodes: " + placedOn(lost));
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private List<Placement> placedOn(List<NodeId> nodes) {
    return fleet.running().getLast().context().metadata().image().all(Placement.TABLE).stream()
        .filter(placement -> placement.hosts().stream().anyMatch(nodes::contains))
        .toList();
  }

  private StreamInfo stream() {
    return StreamInfo.require(fleet.running().getLast().context().metadata().image(), STREAM);
  }

  private <Q, R> R admin(Route<Q, R> route, Q request) {
    return world.await(fleet.admin(route, request));
  }

  private void until(String what, BooleanSupplier condition) {
    until(what, Duration.ofMillis(100), condition);
  }

  private void until(String what, Duration period, BooleanSupplier condition) {
    long deadline = world.nanos() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      require(world.nanos() < deadline, "still not so: " + what);
      world.runFor(period);
    }
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new AssertionError(otherwise);
    }
  }
}
