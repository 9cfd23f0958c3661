package io.shredlog.erasuretopic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import io.shredlog.erasureapi.ErasureService;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keyshards.KeyService;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.MigrationService;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.LogService;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.View;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A simulated cluster with the real services, whose streams have one partition each. */
final class Office {
  static final String READER = "reader";

  private static final Duration POLL = Duration.ofMillis(200);
  private static final int MOST_TRIES = 450;

  final SimWorld world;
  private final SimCluster<Optional<Partitions>> cluster;

  Office(long seed) {
    world = new SimWorld(seed);
    cluster = new SimCluster<>(world, SimCluster.withoutConsumerGroups(3), Office::start);
  }

  private static Optional<Partitions> start(NodeContext node) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return Optional.empty();
    }
    Keys keys = KeyService.start(node);
    ErasureService.start(node, keys.inspector());
    MigrationService migration = MigrationService.create(node, keys);
    Partitions partitions =
        LogService.start(node, keys, migration.histories(), LogService.SEGMENT_BYTES);
    migration.start(partitions);
    NoticeService.start(node, partitions);
    node.admin()
        .serve(
            OffsetRoutes.LIST,
            (_, _) -> CompletableFuture.completedFuture(new OffsetRoutes.Committed[0]));
    return Optional.of(partitions);
  }

  /** Repeats a call through retriable refusals, as the command does. */
  <Q, R> R call(Route<Q, R> route, Q request) {
    return once(
        route.path(),
        () -> {
          try {
            return Optional.of(
                world.await(cluster.context(1).admin().call("officer", route, request)));
          } catch (Refusal refusal) {
            if (refusal.retriable()) {
              return Optional.empty();
            }
            throw refusal;
          }
        });
  }

  /** The message with which a call is refused, if it is. */
  <Q> Optional<String> refusalOf(Route<Q, ?> route, Q request) {
    try {
      call(route, request);
      return Optional.empty();
    } catch (Refusal refusal) {
      return Optional.of(refusal.getMessage());
    }
  }

  <T> T once(String what, Supplier<Optional<T>> attempt) {
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      Optional<T> result = attempt.get();
      if (result.isPresent()) {
        return result.get();
      }
      world.runFor(POLL);
    }
    throw new AssertionError("No end to " + what);
  }

  void passDays(int days) {
    cluster.ids().forEach(id -> cluster.machine(id).jumpWallClock(Duration.ofDays(days)));
    world.runFor(Duration.ofSeconds(15));
  }

  void append(String stream, String value) {
    var id = new PartitionId(stream, 0);
    long now = cluster.context(1).env().clock().epochMillis();
    var events = EventBatch.of(List.of(new Event(0, now, null, value.getBytes(UTF_8), List.of())));
    Appender.Result result =
        once(
            "an append",
            () -> {
              var bytes = new BatchWriter(Compression.NONE).addAll(events).buffer();
              return Optional.of(
                      world
                          .await(
                              leader(id).appender().append(List.of(new Appender.Batch(id, bytes))))
                          .getFirst())
                  .filter(one -> one.outcome() != Outcome.TRY_AGAIN);
            });
    assertThat(result.outcome()).as(result.message()).isEqualTo(Outcome.OK);
  }

  /** What a consumer that reads open is served. */
  List<JsonNode> read(String stream) {
    var id = new PartitionId(stream, 0);
    var values = new ArrayList<JsonNode>();
    long[] next = {-1};
    return once(
        "a read",
        () -> {
          next[0] = Math.max(next[0], leader(id).find(id).orElseThrow().state().startOffset());
          var want = new Fetch.Want(id, next[0], 1 << 20);
          var fetch = new Fetch(new Fetch.Reader(READER, true), List.of(want), 0, 1 << 20, POLL);
          Fetch.Part part = world.await(leader(id).fetch(fetch)).release().getFirst();
          var events = new EventBatch();
          part.batches().forEach(batch -> events.readAll(batch.duplicate()));
          for (Event event : events.events()) {
            if (event.offset() >= next[0]) {
              values.add(JsonMapper.shared().readTree(event.value()));
              next[0] = event.offset() + 1;
            }
          }
          return Optional.<List<JsonNode>>of(values)
              .filter(_ -> part.outcome() == Outcome.OK && next[0] >= part.highWatermark());
        });
  }

  /** All that the erasure topic has, which is made by the first erasure. */
  List<JsonNode> notices() {
    var topic = leader(Topic.PARTITION).find(Topic.PARTITION).orElseThrow();
    var events = new EventBatch();
    long end = topic.state().stableEnd();
    for (long offset = topic.state().startOffset(); offset < end; ) {
      var page = world.await(topic.read(new View(1, true, false), offset, end, 1 << 20));
      events.readAll(page.batch().duplicate());
      offset = page.endOffset();
    }
    return events.events().stream().map(one -> JsonMapper.shared().readTree(one.value())).toList();
  }

  private Partitions leader(PartitionId id) {
    return once(
        "an election",
        () ->
            IntStream.of(1, 2, 3)
                .mapToObj(node -> cluster.services(node).orElseThrow())
                .filter(node -> node.find(id).filter(p -> p.replica().hasLeaderLease()).isPresent())
                .findAny());
  }
}
