package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** What "exactly once" asks of producers and consumers is enough, with refusals and crashes. */
class ExactlyOnceTest extends SharedCluster {
  private static final int PARTITIONS = 9;
  private static final String PYTHON = "/usr/bin/python3";

  private final Orders orders = new Orders();

  @Test
  void idempotentProducersOutlastARegistryOutageAndALeadersDeath() {
    create("outage");
    Server.killTogether(cluster.keepers());
    for (StockClient client :
        List.of(
            StockClient.JAVA_CLASSIC,
            StockClient.KCAT,
            StockClient.CONFLUENT_KAFKA,
            StockClient.KAFKAJS)) {
      List<String> lines = new ArrayList<>();
      IntStream.range(0, 12).forEach(key -> lines.addAll(orders.next(client.id() + key, 2000)));
      programs.add(client.persist(Account.on(cluster, client.id()), "outage", "gzip", lines));
    }
    Time.sleep(Duration.ofSeconds(8));
    cluster.nodes().get(1).kill();
    cluster.restart();
    programs.forEach(Program::succeed);

    orders.assertAllIn("a reader", readAll("outage").stream().map(ConsumerRecord::value).toList());
  }

  @Test
  void kafkajsLosesNothingThatItSendsAfterThePolicyRefusedARequest() {
    create("refusal");
    String second = Orders.order("w", 2, "ada");
    String script = Program.CLIENTS.resolve("kafkajs_after_refusal.js").toString();
    programs.add(
        new Program(
            cluster.scratch(),
            List.of("node", script, "refusal", Integer.toString(PARTITIONS)),
            Account.on(cluster, "w").environment(),
            List.of(Orders.order("w", 1, "ada"), second)));

    assertThat(programs.getFirst().succeed().lines()).containsExactly("INVALID_RECORD");

    assertThat(readAll("refusal"))
        .filteredOn(record -> record.value().equals(second))
        .extracting(ConsumerRecord::partition)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, PARTITIONS).boxed().toList());
  }

  @Test
  void kafkajsLosesNothingThatItSendsWhileAnotherSendWaitsForItsRetry() {
    create("overlap");
    var events = List.of(Orders.order("w", 1, "ada"), Orders.order("w", 2, "ada"));
    String script = Program.CLIENTS.resolve("kafkajs_after_lost_reply.js").toString();
    programs.add(
        new Program(
            cluster.scratch(),
            List.of("node", script, "overlap"),
            Account.on(cluster, "w").environment(),
            events));

    programs.getFirst().succeed();

    assertThat(readAll("overlap")).extracting(ConsumerRecord::value).isEqualTo(events);
  }

  @Test
  void theDocumentedConsumerKeepsEachEventOnceHoweverOftenItIsKilled() {
    create("ledger");
    Path example = Program.ROOT.resolve("docs/examples/exactly_once.py");
    String database = cluster.scratch().resolve("ledger.db").toString();
    var command = List.of(PYTHON, example.toString(), cluster.bootstrap(), "ledger", database);
    try (var producer = Account.on(cluster, "w").producer()) {
      for (int round = 0; round < 5; round++) {
        int kept = stored(database).size();
        for (String line : orders.next("w" + round % 2, 10_000)) {
          String[] parts = line.split("\t", 2);
          producer.send(new ProducerRecord<>("ledger", parts[0], parts[1]));
        }
        try (var consumer = new Program(cluster.scratch(), command, Map.of(), List.of())) {
          Program.await(() -> stored(database).size() > kept, consumer::errors);
        }
      }
    }
    try (var consumer = new Program(cluster.scratch(), command, Map.of(), List.of())) {
      Program.await(() -> stored(database).size() >= orders.count(), consumer::errors);
    }

    orders.assertAllIn("the example", stored(database));
  }

  private static List<String> stored(String database) {
    String print =
        "import sqlite3, sys\n"
            + "for row in sqlite3.connect(sys.argv[1]).execute('SELECT value FROM events').fetchall():"
            + " print(row[0])";
    return Shredlog.execute(PYTHON, "-Xutf8", "-c", print, database).out().lines().toList();
  }

  private static void create(String stream) {
    Path policy = Orders.policyIn(cluster.scratch());
    cluster
        .shredlog()
        .run("stream", "create", stream, "--partitions", PARTITIONS, "--policy", policy);
  }

  private static List<ConsumerRecord<String, String>> readAll(String stream) {
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(stream, p)).toList();
    try (var consumer = Account.on(cluster, "reader").consumer()) {
      consumer.assign(partitions);
      long events = consumer.endOffsets(partitions).values().stream().mapToLong(end -> end).sum();
      return Polls.records(consumer, Math.toIntExact(events));
    }
  }
}
