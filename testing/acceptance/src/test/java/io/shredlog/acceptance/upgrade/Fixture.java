package io.shredlog.acceptance.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.JsonNode;

/**
 * What a release's archived cluster holds, and the program that made it. Its arguments are that
 * release's launcher and the archive to write. An archive is never made again by a later build.
 */
final class Fixture {
  /** A cluster can't change its addresses. These lie above the ports that other tests reserve. */
  static final int PORT = 23_800;

  static final String PLAIN = "plain";
  static final String MIGRATED = "migrated";

  /** Paused in mid-backfill, with some ranges verified and some not sealed. */
  static final String HALFWAY = "halfway";

  static final List<String> STREAMS = List.of(PLAIN, MIGRATED, HALFWAY);
  static final int PARTITIONS = 2;

  /** Of each stream's events, those before this one were appended as plaintext. */
  static final int HISTORY = 1600;

  static final int EVENTS = 1700;
  static final int PEOPLE = 50;
  static final int ERASED = 7;

  /** Their erasure has been requested, and waits for the hold's release. */
  static final int HELD = 8;

  static final String HOLD = "CASE-1";
  static final String TICKET = "TICKET-1";
  static final String CONSUMER = "billing";
  static final long COMMITTED = 123;

  private static final String POLICY =
      """
      type: $.type
      entities:
        order: &about-a-buyer
          clear: [key, $.type, $.buyer]
          people: [{id: $.buyer, owns: [$.name]}]
        refund: *about-a-buyer
      """;

  private Fixture() {}

  /** Event n is at offset {@code n / PARTITIONS} of partition {@code n % PARTITIONS}. */
  static String value(int n) {
    return "{\"type\":\"%s\",\"buyer\":%d,\"name\":\"canary%<d.%d\"}"
        .formatted(n % 37 == 0 ? "refund" : "order", n % PEOPLE, n);
  }

  static long timestamp(int n) {
    return 1_700_000_000_000L + n;
  }

  static void append(LocalCluster cluster, String stream, int from, int to) {
    String codec = stream.equals(PLAIN) ? "lz4" : "zstd";
    var settings = Map.<String, Object>of("compression.type", codec, "batch.size", 2048);
    try (var producer = new Connection(cluster.bootstrap(), stream).producer(settings)) {
      var sent =
          IntStream.range(from, to)
              .mapToObj(
                  n ->
                      producer.send(
                          new ProducerRecord<>(
                              stream,
                              n % PARTITIONS,
                              timestamp(n),
                              ("k" + n).getBytes(UTF_8),
                              value(n).getBytes(UTF_8))))
              .toList();
      for (var answer : sent) {
        answer.get();
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  public static void main(String[] arguments) {
    try (var cluster = LocalCluster.startAt(Path.of(arguments[0]), PORT, _ -> {})) {
      Shredlog shredlog = cluster.shredlog();
      Path folder = cluster.scratch();
      write(cluster, MIGRATED);
      write(cluster, HALFWAY);
      shredlog.run("migrate", "run", MIGRATED, "--policy", folder.resolve("policy.yaml"), "--yes");
      shredlog.run("migrate", "backfill", HALFWAY, "--max-rate", 75, "--no-wait", "--yes");
      await(shredlog, status -> status.get("events_verified").asInt() > 0);
      shredlog.run("migrate", "pause", HALFWAY);
      await(shredlog, status -> status.get("live_events_verified").asInt() == EVENTS - HISTORY);

      shredlog.run("hold", "add", HELD, "--ref", HOLD, "--yes");
      shredlog.attempt("erase", HELD, "--yes");
      shredlog.run("erase", ERASED, "--ref", TICKET, "--yes", "--timeout", 40);
      shredlog.run("erasure", "receipts", "--ref", TICKET, "--out", folder.resolve("receipts"));
      Folders.write(folder.resolve("cluster.pub"), shredlog.run("erasure", "public-key").out());
      // Any sooner, and a stream with no policy would have held the erasure.
      write(cluster, PLAIN);
      shredlog.run("backup", "create", folder.resolve("backup"));
      System.out.println(shredlog.run("migrate", "status", HALFWAY).out());
      shredlog.run("local", "stop", cluster.folder());
      Shredlog.execute(
              "tar",
              "-cJf",
              arguments[1],
              "--owner=0",
              "--group=0",
              "--exclude=cluster/logs",
              "--exclude=pid",
              // Random filler, which a keeper makes again.
              "--exclude=spare-room",
              "-C",
              folder.toString(),
              ".")
          .orThrow();
    }
  }

  static void write(LocalCluster cluster, String stream) {
    Shredlog shredlog = cluster.shredlog();
    shredlog.run("stream", "create", stream, "--partitions", PARTITIONS, "--plaintext");
    shredlog.run("consumer", "set", CONSUMER, "--stream", stream, "--reads", "open");
    append(cluster, stream, 0, HISTORY);
    if (!stream.equals(PLAIN)) {
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      shredlog.run("migrate", "run", stream, "--policy", policy, "--until", "writers", "--yes");
    }
    append(cluster, stream, HISTORY, EVENTS);
    var settings = Map.<String, Object>of("group.id", CONSUMER, "enable.auto.commit", false);
    try (var consumer = new Connection(cluster.bootstrap(), stream).consumer(CONSUMER, settings)) {
      consumer.commitSync(Map.of(new TopicPartition(stream, 1), new OffsetAndMetadata(COMMITTED)));
    }
  }

  private static void await(Shredlog shredlog, Predicate<JsonNode> wanted) {
    if (!Time.within(
        Duration.ofMinutes(2), () -> wanted.test(shredlog.json("migrate", "status", HALFWAY)))) {
      throw new AssertionError(shredlog.run("migrate", "status", HALFWAY).text());
    }
  }
}
