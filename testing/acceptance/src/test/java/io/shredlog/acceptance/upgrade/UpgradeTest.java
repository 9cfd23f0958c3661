package io.shredlog.acceptance.upgrade;

import static io.shredlog.acceptance.upgrade.Fixture.CONSUMER;
import static io.shredlog.acceptance.upgrade.Fixture.ERASED;
import static io.shredlog.acceptance.upgrade.Fixture.EVENTS;
import static io.shredlog.acceptance.upgrade.Fixture.HALFWAY;
import static io.shredlog.acceptance.upgrade.Fixture.HELD;
import static io.shredlog.acceptance.upgrade.Fixture.HISTORY;
import static io.shredlog.acceptance.upgrade.Fixture.PARTITIONS;
import static io.shredlog.acceptance.upgrade.Fixture.STREAMS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** This build starts on all that each release stored. {@link Fixture} says what that is. */
class UpgradeTest {
  private static void unpack(String release, Path folder) {
    Path archive =
        Clusters.LAUNCHER.resolveSibling(
            "testing/acceptance/fixtures/cluster-" + release + ".tar.xz");
    Shredlog.execute("tar", "-xJf", archive.toString(), "--no-same-owner", "-C", folder.toString())
        .orThrow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
  @Execution(ExecutionMode.SAME_THREAD)
  void dataBackupsAndReceiptsOpenWholeAndItsMigrationFinishes(String release) throws Exception {
    try (var cluster =
        LocalCluster.startAt(Clusters.LAUNCHER, Fixture.PORT, folder -> unpack(release, folder))) {
      Shredlog shredlog = cluster.shredlog();
      assertHolds(cluster, EVENTS, Set.of(ERASED));
      assertThat(state(shredlog, ERASED)).isEqualTo("erased");
      assertThat(state(shredlog, HELD)).isEqualTo("held");
      assertReceiptsVerify(cluster);

      JsonNode before = shredlog.json("migrate", "status", HALFWAY);
      assertThat(before.get("state").asString()).isEqualTo("paused");
      assertThat(before.get("events_verified").asInt()).isBetween(1, HISTORY - 1);
      assertThat(before.get("live_events_verified").asInt()).isEqualTo(EVENTS - HISTORY);
      // Only a node that has the test jar heeds this file.
      cluster
          .nodes()
          .forEach(
              node ->
                  Folders.write(
                      node.folder().resolve("INSECURE-plant-fault"), HALFWAY + " drop order"));
      shredlog.run("migrate", "resume", HALFWAY);
      shredlog.run("migrate", "backfill", HALFWAY, "--max-rate", 0, "--yes");
      shredlog.run("migrate", "cutover", HALFWAY, "--all");
      shredlog.run("migrate", "retire", HALFWAY, "--yes");
      assertThat(shredlog.json("migrate", "status", HALFWAY).get("events_verified").asInt())
          .isEqualTo(HISTORY);

      STREAMS.forEach(stream -> Fixture.append(cluster, stream, EVENTS, EVENTS + 100));
      shredlog.run("hold", "release", HELD, "--ref", Fixture.HOLD, "--yes");
      shredlog.run("erase", HELD, "--yes", "--until", "key-destroyed", "--timeout", 60);
      assertHolds(cluster, EVENTS + 100, Set.of(ERASED, HELD));
      assertThat(shredlog.json("alarms").findValuesAsString("kind"))
          .doesNotContain("damaged-range", "unreadable", "mismatch");

      Path backup = cluster.scratch().resolve("backup");
      shredlog.run("backup", "verify", backup);
      try (var drill = cluster.restore(backup)) {
        assertHolds(drill, EVENTS, Set.of(ERASED, HELD));
      }
    }
  }

  private static String state(Shredlog shredlog, int person) {
    return shredlog.json("erasure", "show", person).get("state").asString();
  }

  /** The old receipt, and one that this build issues for the old request, under the old key. */
  private static void assertReceiptsVerify(LocalCluster cluster) {
    Shredlog shredlog = cluster.shredlog();
    Path folder = cluster.scratch();
    shredlog.run("erasure", "receipts", "--ref", Fixture.TICKET, "--out", folder.resolve("again"));
    for (String receipts : List.of("receipts", "again")) {
      assertThat(Folders.files(folder.resolve(receipts)))
          .singleElement()
          .satisfies(
              receipt ->
                  shredlog.run(
                      "erasure", "verify", receipt, "--public-key", folder.resolve("cluster.pub")));
    }
  }

  /** Every stream has exactly its first events, and the consumer's commit. */
  static void assertHolds(LocalCluster cluster, int events, Set<Integer> erased) {
    var settings = Map.<String, Object>of("group.id", CONSUMER, "enable.auto.commit", false);
    for (String stream : STREAMS) {
      var partitions =
          IntStream.range(0, PARTITIONS).mapToObj(n -> new TopicPartition(stream, n)).toList();
      var read = new ArrayList<String>();
      try (var consumer =
          new Connection(cluster.bootstrap(), stream).consumer(CONSUMER, settings)) {
        assertThat(consumer.committed(Set.of(partitions.get(1))).get(partitions.get(1)).offset())
            .isEqualTo(Fixture.COMMITTED);
        assertThat(consumer.endOffsets(partitions).values())
            .containsOnly((long) events / PARTITIONS);
        consumer.assign(partitions);
        partitions.forEach(partition -> consumer.seek(partition, 0));
        Time.within(
            Duration.ofMinutes(1),
            () -> {
              for (var event : consumer.poll(Duration.ofMillis(50))) {
                read.add(
                    line(
                        event.offset() * PARTITIONS + event.partition(),
                        event.timestamp(),
                        new String(event.key(), UTF_8),
                        new String(event.value(), UTF_8)));
              }
              return read.size() >= events;
            });
      }
      Set<Integer> masked = stream.equals(Fixture.PLAIN) ? Set.of() : erased;
      assertThat(read)
          .as(stream)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, events).mapToObj(n -> expected(n, masked)).toList());
    }
  }

  private static String expected(int n, Set<Integer> masked) {
    String value = Fixture.value(n);
    return line(
        n,
        Fixture.timestamp(n),
        "k" + n,
        masked.contains(n % Fixture.PEOPLE) ? masked(value) : value);
  }

  static String masked(String value) {
    return value.replaceFirst("\"canary[^\"]*\"", "null");
  }

  private static String line(long n, long timestamp, String key, String value) {
    return n + " " + timestamp + " " + key + " " + value;
  }
}
