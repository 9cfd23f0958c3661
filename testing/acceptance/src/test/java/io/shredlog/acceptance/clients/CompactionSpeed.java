package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Times the first pass over one partition, beside Kafka's cleaner. Every key is written once, and
 * then updates follow, most of them to a few keys. See journal/compaction.md for how to run it.
 */
class CompactionSpeed {
  private static final int KEYS = Integer.getInteger("keys", 4_500_000);
  private static final int RECORDS = KEYS + Integer.getInteger("updates", KEYS);
  private static final String TOPIC = "customers";
  private static final String CLEAR_KEYS =
      "entities: {row: {clear: [key, $.id, $.n], people: [{id: $.id, owns: [$]}]}}";

  /** The offset of each key's last record. */
  private final int[] last = new int[KEYS];

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void measure() throws Exception {
    for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
      for (String system :
          System.getProperty("systems", "plaintext,kafka,clear-keys,sealed-keys").split(",", -1)) {
        if (system.equals("kafka")) {
          kafka();
        } else {
          shredlog(system);
        }
      }
    }
  }

  private void shredlog(String kind) throws Exception {
    try (LocalCluster cluster = Clusters.start()) {
      Clusters.restartWithMemory(cluster, 4096);
      runAsServers(cluster);
      String contents =
          kind.equals("plaintext")
              ? "--plaintext"
              : "--policy "
                  + Tables.file(cluster, kind.equals("clear-keys") ? CLEAR_KEYS : Tables.BY_KEY);
      Tables.run(cluster, "stream create " + TOPIC + " " + contents);
      Account account = Account.on(cluster, "shop");
      fill(account);
      List<Duration> before = cluster.nodes().stream().map(CompactionSpeed::cpuTime).toList();
      long began = System.nanoTime();
      set(account, "cleanup.policy", "compact");
      Tables.run(cluster, "stream compact " + TOPIC);
      List<Duration> spent =
          IntStream.range(0, before.size())
              .mapToObj(n -> cpuTime(cluster.nodes().get(n)).minus(before.get(n)))
              .sorted()
              .toList();
      report(kind, began, spent.reversed());
      System.out.printf(
          "  resident: %d MB%n",
          cluster.nodes().stream().mapToLong(Server::residentBytes).max().orElseThrow() >> 20);
      check(account);
    }
  }

  /** On few cores, {@code local start} would keep the optimising compiler from the pass. */
  private static void runAsServers(LocalCluster cluster) throws IOException {
    Server.killTogether(cluster.nodes());
    for (Server node : cluster.nodes()) {
      Path config = cluster.folder().resolve("config/" + node.name() + ".yaml");
      new ProcessBuilder(Clusters.LAUNCHER.toString(), "node", "run", "--config", config.toString())
          .redirectErrorStream(true)
          .redirectOutput(cluster.folder().resolve("logs/" + node.name() + ".log").toFile())
          .start();
    }
    Program.await(
        () -> cluster.shredlog().attempt("cluster", "status").exitCode() == 0, () -> "the nodes");
  }

  /** One broker, since each of its replicas cleans for itself. Its map holds every key. */
  private void kafka() throws Exception {
    Path scratch = Files.createTempDirectory("cleaner");
    try (var kafka =
        new ApacheKafka(
            scratch,
            1,
            "log.cleaner.enable=true",
            "log.cleaner.backoff.ms=100",
            "log.dirs=" + scratch.resolve("data"),
            "log.cleaner.dedupe.buffer.size=" + Math.max(128 << 20, 30L * KEYS))) {
      Account account = kafka.account("shop");
      try (var admin = account.admin()) {
        ApacheKafka.create(admin, new NewTopic(TOPIC, 1, (short) 1));
      }
      fill(account);
      // Its cleaner leaves the last segment alone.
      set(account, "segment.ms", "1");
      Thread.sleep(1000);
      try (var producer = account.producer()) {
        producer.send(new ProducerRecord<>(TOPIC, "end", ""));
      }
      Duration before = kafka.cpuTime();
      long began = System.nanoTime();
      set(account, "cleanup.policy", "compact");
      Path checkpoint = scratch.resolve("data/cleaner-offset-checkpoint");
      while (!Files.readString(checkpoint).contains(TOPIC + " 0 " + RECORDS)) {
        Thread.sleep(100);
      }
      report("kafka", began, List.of(kafka.cpuTime().minus(before)));
      check(account);
    } finally {
      Folders.delete(scratch);
    }
  }

  private void fill(Account account) {
    var random = new SplittableRandom(1);
    try (var producer =
        account.producer(
            "compression.type=zstd",
            "compression.zstd.level=1",
            "batch.size=65536",
            "linger.ms=50")) {
      for (int n = 0; n < RECORDS; n++) {
        int key = n < KEYS ? n : (int) (KEYS * Math.pow(random.nextDouble(), 4));
        last[key] = n;
        producer.send(new ProducerRecord<>(TOPIC, "" + key, valueOf(key, n)));
      }
    }
  }

  private static String valueOf(int key, long n) {
    return "{\"id\":"
        + key
        + ",\"n\":"
        + n
        + ",\"name\":\"Customer "
        + key % 977
        + "\",\"email\":\"c"
        + key
        + "@example.com\",\"city\":\"Leith\"}";
  }

  private void check(Account account) {
    var partition = new TopicPartition(TOPIC, 0);
    int right = 0;
    int all = 0;
    try (var consumer = account.consumer("max.poll.records=100000")) {
      consumer.assign(List.of(partition));
      while (consumer.position(partition) < RECORDS) {
        for (var row : consumer.poll(Duration.ofSeconds(1))) {
          if (row.offset() < RECORDS) {
            int key = Integer.parseInt(row.key());
            right +=
                row.offset() == last[key] && row.value().equals(valueOf(key, row.offset())) ? 1 : 0;
            all++;
          }
        }
      }
    }
    assertThat(List.of(right, all)).containsOnly(KEYS);
  }

  private static void set(Account account, String name, String value) throws Exception {
    try (var admin = account.admin()) {
      var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), List.of(change)))
          .all()
          .get();
    }
  }

  private static Duration cpuTime(Server node) {
    return node.running().info().totalCpuDuration().orElseThrow();
  }

  private static void report(String system, long beganNanos, List<Duration> cpu) {
    System.out.printf(
        "%s: %d keys in %.1f s; ns of CPU a record on each replica: %s%n",
        system,
        KEYS,
        (System.nanoTime() - beganNanos) / 1e9,
        cpu.stream().map(time -> time.toNanos() / RECORDS).toList());
  }
}
