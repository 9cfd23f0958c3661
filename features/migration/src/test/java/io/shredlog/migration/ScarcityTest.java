package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.NodeId;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backfills end on short disks and over thin or distant links, and seal nothing over and over. */
class ScarcityTest {
  private static final Duration LONG = Duration.ofMinutes(20);

  private final List<List<Event>> history = new ArrayList<>();

  /** The names of all the files that each range has ever had, on any disk. */
  private final Map<String, Set<String>> tries = new HashMap<>();

  private Quayside quayside;

  static LongStream seeds() {
    return LongStream.iterate(Long.getLong("walk.first", 1), seed -> seed + 1)
        .limit(Long.getLong("walk.count", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyBackfillEnds(long seed) {
    var random = new Random(seed);
    begin(seed, 1 + random.nextInt(3), 500, 1 + random.nextInt(500));
    for (int node : LOG_NODES) {
      if (random.nextBoolean()) {
        quayside.world.network().throttle(new NodeId(node), 10_000 + random.nextInt(50_000));
      }
    }
    quayside.world.network().slow(new NodeId(3), Duration.ofMillis(random.nextInt(600)), 0);
    var full = new ArrayList<>(LOG_NODES);
    Collections.shuffle(full, random);
    full.subList(0, random.nextInt(3)).clear();
    full.forEach(this::fill);

    quayside.beginBackfill(random.nextBoolean() ? 0 : 100);
    for (int node : full) {
      watchFor(Duration.ofSeconds(random.nextInt(40)));
      free(node);
    }

    assertItEnds();
  }

  @Test
  void aNodeWithRoomWaitsForItsPeersWithTheFilesThatItHas() {
    begin(1, 2, 500, 1);
    List.of(2, 3).forEach(this::fill);
    quayside.beginBackfill(0);
    watchFor(Duration.ofSeconds(70));

    assertThat(tries.values()).isNotEmpty().allMatch(names -> names.size() == 1);
    assertThat(quayside.alarms())
        .filteredOn(alarm -> alarm.kind().equals("migration-stalled"))
        .hasSize(2);
    List.of(2, 3).forEach(this::free);
    assertItEnds();
  }

  @Test
  void aPauseClearsTheFilesThatWaitSoThatErasuresEnd() {
    begin(1, 1, 500, 1);
    withhold("migration.read-file");
    quayside.beginBackfill(0);
    watchFor(Duration.ofSeconds(20));

    quayside.call(MigrationRoutes.PAUSE, Quayside.ORDERS);
    quayside.erase(ErasureState.ERASED, "7");

    assertThat(LOG_NODES).allMatch(node -> quayside.rangeFiles(node).isEmpty());
  }

  @Test
  void aFileThatIsDamagedWhileItWaitsIsSealedAgain() {
    begin(1, 1, 100, 1);
    List.of(2, 3).forEach(this::fill);
    quayside.beginBackfill(0);
    watchUntil(() -> !tries.isEmpty());
    watchFor(Duration.ofSeconds(5));
    quayside.machine(1).disk().flipBit(quayside.rangeFiles(1).getFirst(), 800);
    // Only their full disks keep the others from repeating the task.
    withhold("migration.claim", 2, 3);
    List.of(2, 3).forEach(this::free);

    watchUntil(() -> quayside.status().eventsSealed() == 100);
  }

  @Test
  void aFileThatTakesMinutesToCopyIsCopiedOnce() {
    // One range of 4 MB, whose every part takes 15 s.
    begin(1, 1, 100, 40_000);
    LOG_NODES.forEach(node -> quayside.world.network().throttle(new NodeId(node), 30_000));
    quayside.beginBackfill(0);

    assertItEnds();
  }

  @Test
  void aDownloadGoesOnWhereItWasWhenPartsAreLost() {
    begin(1, 1, 100, 40_000);
    int[] parts = {0};
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, reply) ->
                reply && method.equals("migration.read-file") && ++parts[0] % 7 == 0
                    ? null
                    : Duration.ZERO);
    quayside.beginBackfill(0);

    assertItEnds();
  }

  @Test
  void underALimitAnotherReplicaSealsWhatOneCannotSend() {
    begin(1, 1, 2000, 1);
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, reply) ->
                reply && method.equals("migration.read-file") && from.value() == 2
                    ? null
                    : Duration.ZERO);
    quayside.beginBackfill(200);

    assertItEnds();
  }

  @Test
  void aDistantReplicaGetsItsShareOfALimit() {
    begin(1, 1, 3000, 1);
    int distant = quayside.leader(0) % 3 + 1;
    quayside.world.network().slow(new NodeId(distant), Duration.ofMillis(400), 0);

    long began = quayside.world.nanos();
    quayside.beginBackfill(200).await(Step.BACKFILL);

    assertThat(Duration.ofNanos(quayside.world.nanos() - began).toSeconds()).isBetween(15L, 30L);
  }

  @Test
  void aPauseSealsNothingThatWasWaitingForItsRate() {
    begin(1, 1, 2000, 1);
    quayside.beginBackfill(1);
    watchFor(Duration.ofSeconds(5));
    // The nodes hear of the pause before the partition's log has it.
    quayside.world.network().intercept((_, _, _, _) -> Duration.ofMillis(100));

    quayside.call(MigrationRoutes.PAUSE, Quayside.ORDERS);
    watchFor(Duration.ofSeconds(5));

    assertThat(tries).isEmpty();
  }

  /** History is of refunds whose buyers' names compress well, and are that long. */
  private void begin(long seed, int partitions, int events, int nameBytes) {
    quayside = new Quayside(seed, partitions);
    String name = "x".repeat(nameBytes);
    for (int partition = 0; partition < partitions; partition++) {
      history.add(
          quayside.append(
              partition,
              IntStream.range(0, events)
                  .mapToObj(
                      n ->
                          Orders.event(
                              n,
                              "{\"type\":\"refund\",\"n\":%d,\"buyer\":{\"id\":%d,\"name\":\"%s\"}}"
                                  .formatted(n, n % 50, name)))
                  .toList()));
    }
    quayside.readers(Orders.POLICY).writers();
  }

  private void withhold(String withheld, Integer... senders) {
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, _) ->
                method.equals(withheld)
                        && (senders.length == 0 || List.of(senders).contains(from.value()))
                    ? null
                    : Duration.ZERO);
  }

  /** Leaves room for the log, and none for range files. */
  private void fill(int node) {
    var disk = quayside.machine(node).disk();
    disk.overwrite("ballast", new byte[8 << 20]);
    disk.setCapacity(disk.usedBytes() * 16 / 15);
  }

  private void free(int node) {
    quayside.machine(node).disk().setCapacity(1L << 40);
    quayside.machine(node).disk().remove("ballast");
  }

  private void watchFor(Duration time) {
    long end = quayside.world.nanos() + time.toNanos();
    watchUntil(() -> quayside.world.nanos() >= end);
  }

  /** No replica may seal a range twice, unless its file was damaged. */
  private void watchUntil(BooleanSupplier condition) {
    quayside.eventually(
        "the end",
        LONG,
        () -> {
          for (int node : LOG_NODES) {
            for (String path : quayside.rangeFiles(node)) {
              String range = path.substring(0, path.lastIndexOf('-'));
              tries.computeIfAbsent(range, _ -> new HashSet<>()).add(path);
              assertThat(tries.get(range)).hasSizeLessThanOrEqualTo(LOG_NODES.size());
            }
          }
          return condition.getAsBoolean();
        });
  }

  private void assertItEnds() {
    watchUntil(() -> quayside.status().hasFinished(Step.BACKFILL));
    quayside.cutover().call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    watchUntil(() -> quayside.status().hasFinished(Step.RETIRE));
    for (int partition = 0; partition < history.size(); partition++) {
      assertThat(Orders.without(quayside.read("app", partition, 0)))
          .isEqualTo(Orders.without(history.get(partition)));
    }
  }
}
