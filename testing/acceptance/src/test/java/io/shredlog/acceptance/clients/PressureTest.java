package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Small nodes meet crowds of clients: first with no fault, then while their syncs stall, and then
 * while a leader of key shards is frozen. Each load is of a fixed size, and may take as long as it
 * keeps moving.
 */
class PressureTest {
  private static final String POLICY =
      "entities: {note: {clear: [$.by, $.n], people: [{id: $.by, owns: [$.text]}]}}";
  private static final int WIDE_PARTITIONS = 180;
  private static final int CONNECTIONS = 300;
  private static final int PIPELINED = 3;
  private static final int READERS = 3;

  /** Each producer of the checked stream has so many partitions to itself. */
  private static final int PARTITIONS_EACH = 8;

  private static final List<Shape> SHAPES =
      List.of(
          new Shape(100, 500),
          new Shape(15_000, 150),
          new Shape(900_000, 4),
          new Shape(3_000_000, 1));
  private static final Duration STALL = Duration.ofSeconds(8);
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Pattern USED =
      Pattern.compile("shredlog_memory_used_bytes\\{budget=\"(.*)\"} (.*)");
  private static final Set<String> STORED = Set.of("offsets", "producers");

  /** The size of a producer's events, and how many each of its partitions gets in a round. */
  private record Shape(int bytes, int events) {}

  private final AtomicLong progress = new AtomicLong();
  private final AtomicLong wideStored = new AtomicLong();
  private final AtomicLong people = new AtomicLong(1_000_000);
  private final List<AdminHttp> admins = new ArrayList<>();
  private LocalCluster cluster;
  @TempDir Path scratch;

  @Test
  void everyClientIsServedAndAllMemoryComesBack() throws Exception {
    Path stalled = scratch.resolve("stalled");
    try (var started = LocalCluster.start(Clusters.LAUNCHER, stallingWhile(stalled))) {
      cluster = started;
      prepare();
      await(round(0, List.of(0, 1, 2)));

      Files.createFile(stalled);
      List<Background> clients = round(1, List.of(0, 1, 2));
      Time.sleep(STALL);
      Files.delete(stalled);
      await(clients);

      int frozen = leaderOfAKeyShard();
      cluster.nodes().get(frozen).freeze();
      await(round(2, List.of((frozen + 1) % 3, (frozen + 2) % 3)));
      cluster.nodes().get(frozen).thaw();

      assertThat(wideStored).hasPositiveValue();
      for (AdminHttp node : admins) {
        var neverEmpty = new HashMap<>(used(node));
        assertThat(neverEmpty).containsKeys("batches", "log-tails", "unsent-messages");
        neverEmpty.keySet().removeAll(STORED);
        // Heartbeats pass through some of them, so all need not be empty at the same instant.
        Time.within(
            PATIENCE,
            () -> {
              used(node).forEach(neverEmpty::replace);
              neverEmpty.values().removeIf(bytes -> bytes == 0);
              return neverEmpty.isEmpty();
            });
        assertThat(neverEmpty).isEmpty();
      }
    }
  }

  private List<String> stallingWhile(Path flag) {
    String library = scratch.resolve("stall.so").toString();
    String source =
        Clusters.LAUNCHER.resolveSibling("testing/acceptance/src/test/c/stall.c").toString();
    Shredlog.execute("gcc", "-shared", "-fPIC", "-o", library, source).orThrow();
    return List.of("env", "LD_PRELOAD=" + library, "STALL_WHILE=" + flag);
  }

  private void prepare() throws Exception {
    Clusters.restartWithMemory(cluster, 1024);
    Path policy = Folders.write(scratch.resolve("policy.yaml"), POLICY);
    Shredlog shredlog = cluster.shredlog();
    shredlog.run("stream", "create", "wide", "--partitions", WIDE_PARTITIONS, "--policy", policy);
    shredlog.run(
        "stream",
        "create",
        "checked",
        "--partitions",
        SHAPES.size() * PARTITIONS_EACH,
        "--policy",
        policy);
    shredlog.run("consumer", "set", "reader", "--stream", "checked", "--reads", "open");
    for (int node = 0; node < 3; node++) {
      admins.add(new AdminHttp(cluster, SSLContext.getDefault(), node));
    }
  }

  private List<Background> round(int round, List<Integer> nodes) {
    String[] addresses = cluster.bootstrap().split(",", -1);
    var connection = new Connection(addresses[nodes.getFirst()], "checked");
    List<Runnable> clients = new ArrayList<>();
    IntStream.range(0, SHAPES.size()).forEach(n -> clients.add(() -> write(connection, n, round)));
    IntStream.range(0, READERS)
        .forEach(n -> clients.add(() -> read(connection, "group-" + n, round)));
    IntStream.range(0, CONNECTIONS)
        .forEach(n -> clients.add(() -> flood(addresses[nodes.get(n % nodes.size())])));
    clients.add(() -> erase(admins.get(nodes.getFirst()), round));
    return clients.stream().map(client -> Background.start("client", client)).toList();
  }

  private void await(List<Background> clients) {
    BooleanSupplier finished =
        () -> {
          cluster.servers().forEach(Server::running);
          return clients.stream().allMatch(Background::finished);
        };
    assertThat(Time.whileProgressing(PATIENCE, progress::get, finished))
        .as("every client has finished")
        .isTrue();
  }

  /** Sends a tiny event about a new person to every partition, without waiting for answers. */
  private void flood(String address) {
    try (var wire = new Wire(SocketFactory.getDefault(), address, 0, "flood").waitingAtMost(0)) {
      for (int n = 0; n < PIPELINED; n++) {
        wire.send(wire.encode(toEveryPartition(note(people.incrementAndGet(), 0, 4)), 7));
      }
      for (int n = 0; n < PIPELINED; n++) {
        wideStored.addAndGet(
            wire.receive(new ProduceRequestData(), 7).errorCounts().getOrDefault(Errors.NONE, 0));
        progress.incrementAndGet();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ProduceRequestData toEveryPartition(byte[] event) {
    var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, event));
    var partitions =
        IntStream.range(0, WIDE_PARTITIONS)
            .mapToObj(n -> new PartitionProduceData().setIndex(n).setRecords(batch))
            .toList();
    var request = new ProduceRequestData().setAcks((short) -1);
    request.topicData().add(new TopicProduceData().setName("wide").setPartitionData(partitions));
    return request;
  }

  private void write(Connection connection, int number, int round) {
    Shape shape = SHAPES.get(number);
    try (var producer = connection.producer(Map.of("max.request.size", 4 << 20))) {
      for (int n = round * shape.events; n < (round + 1) * shape.events; n++) {
        for (int own = 0; own < PARTITIONS_EACH; own++) {
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      "checked", number * PARTITIONS_EACH + own, null, note(n, n, shape.bytes)),
                  (_, _) -> progress.incrementAndGet());
        }
      }
    }
  }

  /** Demands each of the round's events once and in order, and then commits. */
  private void read(Connection connection, String group, int round) {
    var all =
        IntStream.range(0, SHAPES.size() * PARTITIONS_EACH)
            .mapToObj(n -> new TopicPartition("checked", n))
            .toList();
    Map<String, Object> settings =
        Map.of("group.id", group, "enable.auto.commit", false, "fetch.max.bytes", 4 << 20);
    try (var consumer = connection.consumer("reader", settings)) {
      consumer.assign(all);
      all.forEach(one -> consumer.seek(one, (long) round * shapeOf(one.partition()).events));
      while (all.stream()
          .anyMatch(
              one -> consumer.position(one) < (round + 1L) * shapeOf(one.partition()).events)) {
        for (var event : consumer.poll(Duration.ofMillis(100))) {
          byte[] sent = note(event.offset(), event.offset(), shapeOf(event.partition()).bytes);
          assertThat(Arrays.mismatch(event.value(), sent))
              .as("where offset %d of partition %d differs", event.offset(), event.partition())
              .isNegative();
          progress.incrementAndGet();
        }
      }
      consumer.commitSync(PATIENCE);
    }
  }

  /** The list is long enough to need room. */
  private void erase(AdminHttp node, int round) {
    var ids = IntStream.range(0, 2000).mapToObj(n -> "%d%040d".formatted(round + 1, n)).toList();
    answerOf(node, "/v1/erase", JsonMapper.shared().writeValueAsString(Map.of("ids", ids)));
  }

  private int leaderOfAKeyShard() {
    List<String> leaders = new ArrayList<>();
    Time.within(
        PATIENCE,
        () -> {
          for (JsonNode group :
              answerOf(admins.getFirst(), "/v1/cluster/status", "{}").path("groups")) {
            if (group.path("kind").asString().equals("key-shard") && group.hasNonNull("leader")) {
              leaders.add(group.path("leader").asString());
            }
          }
          return !leaders.isEmpty();
        });
    return cluster.nodes().stream().map(Server::name).toList().indexOf(leaders.getFirst());
  }

  private Map<String, Double> used(AdminHttp node) {
    return USED.matcher(bodyOf(node, "/metrics", ""))
        .results()
        .collect(Collectors.toMap(line -> line.group(1), line -> Double.valueOf(line.group(2))));
  }

  private static JsonNode answerOf(AdminHttp node, String path, String body) {
    return JsonMapper.shared().readTree(bodyOf(node, path, body));
  }

  /** Asks again for as long as the node says to. */
  private static String bodyOf(AdminHttp node, String path, String body) {
    try {
      long deadline = Time.now() + 2 * PATIENCE.toNanos();
      HttpResponse<String> answer = node.postAsAdmin(path, body);
      while (answer.statusCode() >= 503 && Time.now() < deadline) {
        Time.sleep(Duration.ofMillis(500));
        answer = node.postAsAdmin(path, body);
      }
      assertThat(answer.statusCode()).as("%s", answer.body()).isEqualTo(200);
      return answer.body();
    } catch (Exception e) {
      throw new AssertionError(path, e);
    }
  }

  private static byte[] note(long person, long number, int bytes) {
    return "{\"by\":%d,\"n\":%d,\"text\":\"%s\"}"
        .formatted(person, number, "x".repeat(bytes))
        .getBytes(UTF_8);
  }

  private static Shape shapeOf(int partition) {
    return SHAPES.get(partition / PARTITIONS_EACH);
  }
}
