package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;

/**
 * Runs the commands of the import's guide and page, with a team's producer and consumer around
 * them.
 */
class ImportRunbookTest {
  private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|\\S+");

  private static final Map<String, String> TOOLS =
      Map.of(
          "kafka-acls.sh", "AclCommand",
          "kafka-topics.sh", "TopicCommand",
          "kafka-consumer-groups.sh", "consumer.group.ConsumerGroupCommand");

  private final Orders orders = new Orders();

  @Test
  void aTopicIsImportedMigratedAndPromotedAndThenAPersonIsErased() throws Exception {
    List<String> runbook = commandsUnder("docs/guides/import.md", "Runbook");
    assertThat(runbook).hasSize(7);
    try (LocalCluster cluster = Clusters.start();
        var kafka = new ApacheKafka(cluster.scratch(), 1)) {
      Shredlog shredlog = cluster.shredlog();
      createOrders(kafka);
      writeInTransactions(kafka.account("shop"), () -> true);
      List<String> read = new ArrayList<>(readOn(kafka.account("billing"), orders.count()));

      Map<String, Object> names =
          Map.of(
              "kafka-1:9093", kafka.securedAddress(),
              "source.properties", kafka.securedSettings("right"),
              "orders.yaml", Orders.policyIn(cluster.scratch()));
      var moving = new AtomicBoolean();
      var load =
          CompletableFuture.runAsync(() -> writeInTransactions(kafka.account("shop"), moving::get));
      try {
        runbook.subList(0, 3).forEach(line -> run(shredlog, line, names));
        read.addAll(readOn(kafka.account("billing"), 1000));
        read.addAll(readOn(Account.on(cluster, "billing"), 1000));
      } finally {
        moving.set(true);
      }
      load.get();
      List<String> afterMoving = orders.next("shop-0", 500);
      try (Program moved =
          StockClient.JAVA_CLASSIC.produce(
              Account.on(cluster, "shop"), "orders", "lz4", afterMoving)) {
        runKafkaTool(runbook.get(3), cluster, kafka);
        try (var straggler = kafka.account("straggler").producer()) {
          assertThatThrownBy(() -> straggler.send(new ProducerRecord<>("orders", "late")).get())
              .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
        run(shredlog, runbook.get(4), names);
        moved.succeed();
      }
      read.addAll(readOn(Account.on(cluster, "billing"), orders.count() - read.size()));
      orders.assertAllIn("billing", read);

      shredlog.run("erase", "buyer-5", "--yes", "--until", "key-destroyed");
      String source = shredlog.json("stream", "import-status", "orders").path("copy_id").asString();
      assertThat(shredlog.attempt("erase", "buyer-5", "--yes", "--timeout", 3).exitCode())
          .isNotZero();
      assertThat(shredlog.json("erasure", "show", "buyer-5").path("waiting_for").toString())
          .contains(source);
      runKafkaTool(runbook.get(5), cluster, kafka);
      run(shredlog, commandsUnder("Finishing").getFirst(), Map.of("SOURCE_ID", source));
      shredlog.run("erase", "buyer-5", "--yes");

      assertThat(readOn(Account.on(cluster, "auditor"), orders.count()))
          .noneMatch(event -> event.contains(Orders.CANARY + " buyer-5\""))
          .anyMatch(event -> event.contains(Orders.CANARY + " buyer-6\""));
      assertThat(new DiskScan(Orders.CANARY).all(cluster.folder())).isEmpty();
      assertThat(shredlog.run("audit", "list").text())
          .contains("stream import")
          .doesNotContain("password");
      Path receipts = cluster.scratch().resolve("receipts");
      shredlog.run("erasure", "receipts", "--out", receipts);
      Path key =
          Files.writeString(
              cluster.scratch().resolve("cluster.pub"),
              shredlog.run("erasure", "public-key").out());
      Server.killTogether(cluster.servers());
      Path receipt = receipts.resolve("receipt-1.json");
      shredlog.run("erasure", "verify", receipt, "--public-key", key);
      assertThat(Files.readString(receipt)).contains("The topic was deleted");
    }
  }

  @Test
  void aTeamThatTurnsBackAndTriesAgainMissesAndRepeatsNothing() throws Exception {
    List<String> runbook = commandsUnder("docs/guides/import.md", "Runbook");
    List<String> wayBack = commandsUnder("The way back");
    assertThat(wayBack).hasSize(4);
    try (LocalCluster cluster = Clusters.start();
        var kafka = new ApacheKafka(cluster.scratch(), 1)) {
      Shredlog shredlog = cluster.shredlog();
      Map<String, Object> names =
          Map.of(
              "kafka-1:9093", kafka.securedAddress(),
              "source.properties", kafka.securedSettings("right"));
      createOrders(kafka);
      writeInTransactions(kafka.account("shop"), () -> true);
      List<String> read = new ArrayList<>(readOn(kafka.account("billing"), 1));
      run(shredlog, runbook.get(0), names);
      read.addAll(readOn(Account.on(cluster, "billing"), orders.count() - read.size()));
      runKafkaTool(runbook.get(3), cluster, kafka);

      wayBack.subList(0, 3).forEach(line -> runKafkaTool(line, cluster, kafka));
      run(shredlog, wayBack.get(3), names);

      writeInTransactions(kafka.account("shop"), () -> true);
      read.addAll(readOn(kafka.account("billing"), orders.count() - read.size()));
      orders.assertAllIn("billing, back on the source", read);
      assertThat(shredlog.json("copy", "list").findValuesAsString("kind"))
          .contains("import-source");

      writeInTransactions(kafka.account("shop"), () -> true);
      run(shredlog, runbook.get(0), names);
      read.addAll(readOn(Account.on(cluster, "billing"), orders.count() - read.size()));
      orders.assertAllIn("billing, moved again", read);
    }
  }

  private static List<String> commandsUnder(String heading) throws IOException {
    return commandsUnder("docs/import.md", heading);
  }

  static List<String> commandsUnder(String page, String heading) throws IOException {
    return Files.readAllLines(Program.ROOT.resolve(page)).stream()
        .dropWhile(line -> !line.equals("## " + heading))
        .skip(1)
        .takeWhile(line -> !line.startsWith("## "))
        .filter(line -> line.startsWith("shredlog ") || line.startsWith("kafka-"))
        .toList();
  }

  private static void createOrders(ApacheKafka kafka) throws Exception {
    Account account = kafka.account("admin");
    try (var admin = account.admin()) {
      ApacheKafka.create(admin, new NewTopic("orders", 3, (short) 1));
    }
    String allow = " --add --allow-principal User:* --operation All --topic orders";
    Program.tool(
        account.scratch(), "AclCommand", "--bootstrap-server " + account.bootstrap() + allow);
  }

  private static void runKafkaTool(String line, LocalCluster cluster, ApacheKafka kafka) {
    String[] redirected =
        line.replace("'", "")
            .replace("kafka-1:9092", kafka.account("admin").bootstrap())
            .replace("log-a:9092", cluster.bootstrap())
            .replace("billing.csv", cluster.scratch().resolve("billing.csv").toString())
            .split(" > ", 2);
    String[] command = redirected[0].split(" ", 2);
    String printed = Program.tool(cluster.scratch(), TOOLS.get(command[0]), command[1]);
    if (redirected.length == 2) {
      Folders.write(Path.of(redirected[1]), printed + "\n");
    }
  }

  private static void run(Shredlog shredlog, String line, Map<String, Object> names) {
    attempt(shredlog, line, names).orThrow();
  }

  static Shredlog.Result attempt(Shredlog shredlog, String line, Map<String, Object> names) {
    return shredlog.attempt(
        WORD.matcher(line)
            .results()
            .skip(1)
            .map(word -> names.getOrDefault(word.group(), word.group().replace("\"", "")))
            .toArray());
  }

  private void writeInTransactions(Account account, BooleanSupplier enough) {
    try (var producer = account.producer("transactional.id=shop")) {
      producer.initTransactions();
      for (int round = 0; round < 8 || !enough.getAsBoolean(); round++) {
        int key = round % 4;
        producer.beginTransaction();
        for (String line : orders.next("shop-" + key, 250)) {
          producer.send(new ProducerRecord<>("orders", "shop-" + key, line.split("\t", 2)[1]));
        }
        producer.commitTransaction();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("orders", "shop-" + key, "aborted"));
        producer.flush();
        producer.abortTransaction();
        Time.sleep(Duration.ofMillis(50));
      }
    }
  }

  /** Joins the account's group, reads on from its offsets, commits and leaves. */
  private static List<String> readOn(Account account, int count) {
    try (var consumer = account.consumer("isolation.level=read_committed")) {
      consumer.subscribe(List.of("orders"));
      List<String> values = Polls.values(consumer, count);
      consumer.commitSync();
      return values;
    }
  }
}
