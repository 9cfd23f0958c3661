package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Times the migration of many streams beside that of one stream with all their events and
 * partitions, in turn, each on a fresh cluster. It prints figures, and judges none.
 */
@EnabledIfSystemProperty(named = "shredlog.measure", matches = "true")
class EstateSpeed {
  private static final int STREAMS = Integer.getInteger("streams", 200);
  private static final int EVENTS = Integer.getInteger("events", 2_000_000);
  private static final int ROUNDS = Integer.getInteger("rounds", 3);

  @Test
  void manyStreamsBesideOne() throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      migrate(STREAMS, 1);
      migrate(1, STREAMS);
    }
  }

  private static void migrate(int streams, int partitions) throws Exception {
    try (LocalCluster cluster = Clusters.start()) {
      Path policy = Orders.policyIn(cluster.scratch());
      Path policies = Files.createDirectory(cluster.scratch().resolve("policies"));
      var http = new Http(cluster.profile());
      for (int n = 0; n < streams; n++) {
        Files.copy(policy, policies.resolve("s" + n + ".yaml"));
        http.post(
            "stream/create",
            Map.of(
                "name",
                "s" + n,
                "partitions",
                partitions,
                "contents",
                "plaintext",
                "retention_millis",
                0,
                "retention_bytes",
                0,
                "append_time",
                false));
      }
      fill(cluster, partitions);
      double busyBefore = busySeconds(cluster);
      long began = System.nanoTime();
      if (streams == 1) {
        cluster.shredlog().run("migrate", "run", "s0", "--policy", policy, "--yes");
      } else {
        cluster.shredlog().run("migrate", "run", "--match", "*", "--policies", policies, "--yes");
      }
      System.out.printf(
          "%d streams of %d partitions: %.1f s, and %.1f s of the nodes' processors%n",
          streams,
          partitions,
          (System.nanoTime() - began) / 1e9,
          busySeconds(cluster) - busyBefore);
    }
  }

  /**
   * A few of the partitions get far more events than the rest. They are filled in turn, since each
   * plaintext batch costs a sync.
   */
  private static void fill(LocalCluster cluster, int partitions) {
    var random = new Random(1);
    int[] places =
        random
            .doubles(EVENTS)
            .mapToInt(draw -> (int) (STREAMS * Math.pow(draw, 3)))
            .sorted()
            .toArray();
    var failures = new AtomicInteger();
    try (var producer = Account.on(cluster, "w").producer("linger.ms=200", "batch.size=100000")) {
      for (int n = 0; n < EVENTS; n++) {
        int place = places[n];
        String value = Orders.order("w", n, "buyer-" + random.nextInt(EVENTS / 20));
        producer.send(
            new ProducerRecord<>("s" + place / partitions, place % partitions, "k" + n, value),
            (_, error) -> failures.addAndGet(error == null ? 0 : 1));
      }
    }
    assertThat(failures).hasValue(0);
  }

  private static double busySeconds(LocalCluster cluster) {
    return cluster.nodes().stream()
            .mapToLong(node -> node.running().info().totalCpuDuration().orElseThrow().toMillis())
            .sum()
        / 1e3;
  }
}
