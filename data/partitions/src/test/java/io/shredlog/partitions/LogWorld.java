package io.shredlog.partitions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.AlteredNodes;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Consumers;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureService;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keyshards.KeyService;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.producers.ProducerBudget;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three log nodes and a real key registry in simulation, with one stream of orders. */
final class LogWorld {
  static final String POLICY =
      """
      type: $.type
      entities:
        order:
          clear: [key, $.type, $.buyer, $.city]
          people: [{id: $.buyer, owns: [$.name]}]
        refund:
          clear: [key, $.type, $.buyer, $.city]
          people: [{id: $.buyer, owns: [$.name]}]
      """;
  static final PartitionId ORDERS = new PartitionId("orders", 0);
  static final List<Integer> NODES = List.of(1, 2, 3);

  /** Batches shorter than this are stored uncompressed, so a plain search of a disk sees them. */
  private static final int SEGMENT_BYTES = 4096;

  static final int MOST_PRODUCERS = 1000;

  record Services(Keys keys, Partitions partitions) {}

  /** A consumer with this name is routed wrongly, and so is sent no refunds. */
  static final String WRONGED = "wronged";

  final SimWorld world;
  final SimCluster<Optional<Services>> cluster;

  private LogWorld(long seed, @Nullable String policy, long retentionMillis, long retentionBytes) {
    this(
        seed,
        policy,
        retentionMillis,
        retentionBytes,
        UnaryOperator.identity(),
        UnaryOperator.identity());
  }

  private LogWorld(
      long seed,
      @Nullable String policy,
      long retentionMillis,
      long retentionBytes,
      UnaryOperator<NodeContext> altered,
      UnaryOperator<Keys> alteredKeys) {
    world = new SimWorld(seed);
    cluster = new SimCluster<>(world, node -> start(altered.apply(node), alteredKeys));
    var contents = policy == null ? StreamInfo.Contents.PLAINTEXT : StreamInfo.Contents.SEALED;
    var stream =
        new Streams.NewStream("orders", 2, contents, policy, retentionMillis, retentionBytes);
    world.await(cluster.context(1).streams().create(stream));
    world.runUntil("leases", () -> NODES.stream().allMatch(node -> keys(node).leased()));
    world.runFor(Duration.ofSeconds(1));
  }

  static LogWorld plaintext(long seed) {
    return new LogWorld(seed, null, 0, 0);
  }

  static LogWorld sealed(long seed) {
    return new LogWorld(seed, POLICY, 0, 0);
  }

  static LogWorld sealedBy(String policy) {
    return new LogWorld(1, policy, 0, 0);
  }

  static LogWorld quarantining() {
    return new LogWorld(1, POLICY + "unattributed: quarantine\n", 0, 0);
  }

  static LogWorld withMemory(long bytes) {
    return new LogWorld(
        1, null, 0, 0, node -> AlteredNodes.withMemory(node, bytes), UnaryOperator.identity());
  }

  static LogWorld withKeys(String policy, UnaryOperator<Keys> altered) {
    return new LogWorld(1, policy, 0, 0, UnaryOperator.identity(), altered);
  }

  static LogWorld retaining(long millis, long bytes) {
    return new LogWorld(1, null, millis, bytes);
  }

  static Optional<Services> start(NodeContext node) {
    return start(node, UnaryOperator.identity());
  }

  private static Optional<Services> start(NodeContext node, UnaryOperator<Keys> altered) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return Optional.empty();
    }
    if (!node.self().has(Role.LOG)) {
      return Optional.empty();
    }
    Keys keys = altered.apply(KeyService.start(node));
    ErasureService.start(node, keys.inspector());
    return Optional.of(
        new Services(
            keys,
            LogService.start(
                withPlantedFault(node),
                keys,
                _ -> new NotedHistory(),
                SEGMENT_BYTES,
                new ProducerBudget(
                    MOST_PRODUCERS, Duration.ofSeconds(30), Duration.ofMinutes(2)))));
  }

  private static NodeContext withPlantedFault(NodeContext node) {
    return AlteredNodes.misrouted(
        node,
        (consumer, stream) -> {
          Consumers.Route route = node.consumers().route(consumer, stream);
          return consumer.equals(WRONGED) && route instanceof Consumers.View view
              ? new Consumers.View(
                  view.generation(), view.stored(), List.of("order"), view.quarantine())
              : route;
        });
  }

  Partitions partitions(int node) {
    return cluster.services(node).orElseThrow().partitions();
  }

  Keys keys(int node) {
    return cluster.services(node).orElseThrow().keys();
  }

  Partition replica(int node) {
    world.runUntil(
        "the replica is open",
        () -> cluster.joined(node) && partitions(node).find(ORDERS).isPresent());
    return partitions(node).find(ORDERS).orElseThrow();
  }

  /** Runs until a node holds the lease of the partition. */
  int leader() {
    world.runUntil("a leader", () -> leaderNow().isPresent());
    return leaderNow().orElseThrow();
  }

  Optional<Integer> leaderNow() {
    return NODES.stream()
        .filter(cluster::joined)
        .filter(
            node ->
                partitions(node).find(ORDERS).filter(p -> p.replica().hasLeaderLease()).isPresent())
        .findFirst();
  }

  int follower() {
    return leader() % 3 + 1;
  }

  static String order(String buyer) {
    return event("order", buyer);
  }

  static String event(String type, String buyer) {
    return "{\"type\":\"%s\",\"buyer\":\"%s\",\"city\":\"Oslo\",\"name\":\"Secret %s\"}"
        .formatted(type, buyer, buyer);
  }

  /** An event as it reads once its buyer is erased, or in its sealed form. */
  static String nameless(String event) {
    return event.replaceAll("\"Secret [^\"]*\"", "null");
  }

  static ByteBuffer batch(String... values) {
    return batch(-1, -1, -1, values);
  }

  static ByteBuffer batch(long producer, int epoch, int sequence, String... values) {
    List<Event> events = new ArrayList<>();
    Stream.of(values).forEach(value -> events.add(Event.of(events.size(), null, value)));
    return new BatchWriter(Compression.NONE)
        .addAll(EventBatch.of(events))
        .producer(producer, (short) epoch, sequence)
        .buffer();
  }

  static Event at(long offset, long timestamp, String value) {
    return new Event(offset, timestamp, null, value.getBytes(UTF_8), List.of());
  }

  static ByteBuffer batchOf(Event... events) {
    return new BatchWriter(Compression.NONE).addAll(EventBatch.of(List.of(events))).buffer();
  }

  static CompletableFuture<Appender.Result> send(Appender appender, ByteBuffer batch) {
    return appender.append(List.of(new Appender.Batch(ORDERS, batch))).thenApply(List::getFirst);
  }

  String streamId() {
    return replica(leader()).streamId();
  }

  Appender appender() {
    return partitions(leader()).appender();
  }

  Appender.Result offer(ByteBuffer batch) {
    return world.await(send(appender(), batch));
  }

  /** Appends each value in a batch of its own. */
  void append(String... values) {
    for (String value : values) {
      assertThat(offer(batch(value)).outcome()).isEqualTo(Outcome.OK);
    }
  }

  static Fetch fetchOf(String consumer, long offset, int maxBytes, boolean takesEmptyBatches) {
    var wants = List.of(new Fetch.Want(ORDERS, offset, maxBytes));
    return new Fetch(
        new Fetch.Reader(consumer, takesEmptyBatches), wants, 1, maxBytes, Duration.ofMillis(500));
  }

  Fetch.Answer answer(String consumer, long offset) {
    return world.await(partitions(leader()).fetch(fetchOf(consumer, offset, 1 << 20, false)));
  }

  Fetch.Part fetch(Fetch fetch) {
    return world.await(partitions(leader()).fetch(fetch)).release().getFirst();
  }

  Fetch.Part fetch(String consumer, long offset) {
    return answer(consumer, offset).release().getFirst();
  }

  static List<Event> events(Fetch.Part part) {
    var events = new EventBatch();
    part.batches().forEach(batch -> events.readAll(batch.duplicate()));
    return events.events();
  }

  /** Fetches until nothing more comes. */
  List<Event> read(String consumer, long from) {
    List<Event> all = new ArrayList<>();
    for (List<Event> more = events(fetch(consumer, from)); !more.isEmpty(); ) {
      all.addAll(more);
      more = events(fetch(consumer, all.getLast().offset() + 1));
    }
    return all;
  }

  List<String> values(String consumer) {
    return read(consumer, 0).stream()
        .map(event -> Objects.requireNonNull(event.valueText()))
        .toList();
  }

  void erase(String person) {
    var request = new ErasureRoutes.Erase(List.of(person), null, ErasureState.KEY_DESTROYED);
    var accepted =
        world.await(cluster.context(leader()).admin().call("admin", ErasureRoutes.ERASE, request));
    assertThat(accepted.state()).isIn(ErasureState.KEY_DESTROYED, ErasureState.ERASED);
  }

  void hold(String person) {
    var request = new ErasureRoutes.AddHold(List.of(person), "case");
    world.await(cluster.context(leader()).admin().call("admin", ErasureRoutes.HOLD_ADD, request));
  }

  void release(String person) {
    var request = new ErasureRoutes.ReleaseHold(List.of(person), null);
    world.await(
        cluster.context(leader()).admin().call("admin", ErasureRoutes.HOLD_RELEASE, request));
  }

  void declare(String consumer, ConsumerInfo.Reads reads, int generation, String... types) {
    NodeContext node = cluster.context(leader());
    String streamId = StreamInfo.require(node.metadata().image(), "orders").id();
    var row = new ConsumerInfo(consumer, streamId, true, reads, List.of(types), 45_000, generation);
    world.await(node.metadata().update(tx -> tx.put(ConsumerInfo.TABLE, row.key(), row)));
    world.await(node.metadata().awaitSpread());
  }

  void change(String consumer, ConsumerInfo.Habits habits) {
    NodeContext node = cluster.context(leader());
    String key = ConsumerInfo.keyOf(streamId(), consumer);
    ConsumerInfo was = Objects.requireNonNull(node.metadata().image().get(ConsumerInfo.TABLE, key));
    var row =
        new ConsumerInfo(
            consumer,
            was.streamId(),
            true,
            was.reads(),
            was.types(),
            was.maxStallMillis(),
            was.generation(),
            habits);
    world.await(node.metadata().update(tx -> tx.put(ConsumerInfo.TABLE, key, row)));
    world.await(node.metadata().awaitSpread());
  }

  /** Fetches partition 1, which is empty, from whichever node leads it. */
  void fetchTheOtherPartition(String consumer) {
    var wants = List.of(new Fetch.Want(new PartitionId("orders", 1), 0, 1 << 20));
    var fetch = new Fetch(new Fetch.Reader(consumer, false), wants, 1, 1 << 20, Duration.ZERO);
    assertThat(
            NODES.stream()
                .map(
                    node ->
                        world.await(partitions(node).fetch(fetch)).release().getFirst().outcome()))
        .contains(Outcome.OK);
  }

  void changeStream(UnaryOperator<StreamInfo> change) {
    NodeContext node = cluster.context(leader());
    StreamInfo changed = change.apply(StreamInfo.require(node.metadata().image(), "orders"));
    world.await(node.metadata().update(tx -> tx.put(StreamInfo.TABLE, "orders", changed)));
    world.await(node.metadata().awaitSpread());
  }

  void attach(int generation, String policy) {
    changeStream(stream -> stream.migratingTo(policy));
    world.await(
        replica(leader())
            .commands()
            .attachPolicy(new PartitionState.AttachedPolicy(generation, generation, policy)));
  }

  long startSealing(int generation) {
    return world.await(replica(leader()).commands().startSealing(generation));
  }

  /** Seals the plaintext below the first boundary into the history. */
  void backfill() {
    int node = leader();
    Partition partition = replica(node);
    StoredPage page = world.await(partition.readStored(0, 0, 1 << 20, Integer.MAX_VALUE));
    var events = new EventBatch();
    page.batches().forEach(batch -> events.read(batch.bytes().duplicate()));
    var people = new KeyBatch();
    var plan = new SealPlan();
    plan.scan(
        partition.rules(Objects.requireNonNull(partition.state().policy())),
        events,
        page.batches().getFirst().form(),
        people);
    world.await(keys(node).resolve(people, Keys.Need.CREATE, Keys.Urgency.BULK));
    var sealed = new EventBatch();
    plan.seal(world.random(), sealed);
    world.await(
        partition.commands().note(new BatchWriter(Compression.NONE).addAll(sealed).toArray()));
  }

  boolean onDisk(int node, String text) {
    return cluster.machine(node).disk().contents().values().stream()
        .anyMatch(bytes -> new String(bytes, ISO_8859_1).contains(text));
  }

  boolean onAnyDisk(String text) {
    return NODES.stream().anyMatch(node -> onDisk(node, text));
  }

  void stopKeepers() {
    killKeepers();
    world.runFor(Duration.ofSeconds(6));
  }

  void killKeepers() {
    cluster.ids().stream()
        .filter(id -> !NODES.contains(id))
        .forEach(id -> cluster.machine(id).kill());
  }

  List<Alarm> alarms() {
    world.runFor(Duration.ofSeconds(2));
    return world.await(cluster.context(leader()).alarms().list());
  }
}
