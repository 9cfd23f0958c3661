package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Other people's clients, in their own processes, against a real cluster. */
class StockClientsTest extends SharedCluster {

  private final Orders orders = new Orders();

  @Test
  void everyClientWritesAndReadsThroughAWholeMigration() {
    Path policy = Orders.policyIn(cluster.scratch());
    cluster.shredlog().run("stream", "create", "orders", "--partitions", 3, "--plaintext");
    Map<StockClient, Program> readers = startReaders("orders");
    writeWithEveryClient("orders", true);
    readers.values().forEach(reader -> reader.awaitLines(orders.count()));

    migrate("readers", "--policy", policy, "--all", "open", "--yes");
    writeWithEveryClient("orders", false);
    migrate("writers", "--yes");
    writeWithEveryClient("orders", true);
    migrate("backfill");
    migrate("cutover", "--all");
    writeWithEveryClient("orders", false);
    readers.values().forEach(reader -> reader.awaitLines(orders.count()));
    readers.values().forEach(Program::stop);
    int readBeforeSleeping = orders.count();
    migrate("retire", "--yes");
    writeWithEveryClient("orders", false);

    startReaders("orders")
        .forEach(
            (client, woken) -> {
              woken.awaitLines(orders.count() - readBeforeSleeping);
              var read = new ArrayList<>(readers.get(client).lines());
              read.addAll(woken.stop());
              orders.assertAllIn(client.id(), read);
            });
    assertEveryClientReadsItAllFromTheStart();
    assertThat(new DiskScan(Orders.CANARY).all(cluster.folder())).isEmpty();
  }

  @Test
  void aFilteredConsumerOfEveryClientGetsPastLongRunsOfUnwantedEvents() throws Exception {
    Path policy = Orders.policyIn(cluster.scratch());
    cluster.shredlog().run("stream", "create", "mixed", "--partitions", 1, "--policy", policy);
    List<String> lines = new ArrayList<>();
    List<String> refunds = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      lines.addAll(orders.next("w", 20_000));
      refunds.add(Orders.refund("w", run));
      lines.add("w\t" + refunds.getLast());
    }
    lines.addAll(orders.next("w", 100));
    track(StockClient.KCAT.produce(Account.on(cluster, "w"), "mixed", "lz4", lines)).succeed();
    Map<StockClient, Program> readers = new EnumMap<>(StockClient.class);
    for (StockClient client : StockClient.values()) {
      String name = "refunds-" + client.id();
      cluster
          .shredlog()
          .run(
              "consumer",
              "set",
              name,
              "--stream",
              "mixed",
              "--reads",
              "sealed",
              "--start",
              "earliest",
              "--types",
              "refund");
      readers.put(client, track(client.consume(Account.on(cluster, name), "mixed")));
    }
    readers.values().forEach(reader -> reader.awaitLines(refunds.size()));

    try (var producer = Account.on(cluster, "w").producer();
        var admin = Account.on(cluster, "w").admin()) {
      long end = 0;
      for (int n = 0; n < 16; n++) {
        var order = new ProducerRecord<String, String>("mixed", Orders.order("w", n, "ada"));
        end = producer.send(order).get().offset() + 1;
        Thread.sleep(600);
      }
      long passed = end;
      for (StockClient client : List.of(StockClient.KCAT, StockClient.JAVA_CLASSIC)) {
        Program.await(() -> committed(admin, "refunds-" + client.id()) == passed, client::id);
      }
    }
    refunds.add(Orders.refund("w", 3));
    List<String> late = List.of("w\t" + refunds.getLast());
    track(StockClient.KCAT.produce(Account.on(cluster, "w"), "mixed", "none", late)).succeed();

    readers.forEach(
        (client, reader) ->
            assertThat(reader.awaitLines(refunds.size())).as(client.id()).isEqualTo(refunds));

    track(
            StockClient.KCAT.produce(
                Account.on(cluster, "w"), "mixed", "lz4", orders.next("w", 20_000)))
        .succeed();
    Program toTheEnd = StockClient.kcatToTheEnd(Account.on(cluster, "refunds-kcat"), "mixed");
    assertThat(track(toTheEnd).succeed().lines()).isEqualTo(refunds);
  }

  @Test
  void kafkasAdminToolsManageTopicsAndGroups() {
    cluster.shredlog().run("stream", "rule", "add", "tools", "--no-personal-data");
    tool("TopicCommand", "--create --topic tools --partitions 2 --config retention.ms=86400000");
    assertThat(tool("TopicCommand", "--describe --topic tools"))
        .contains("PartitionCount: 2", "ReplicationFactor: 3", "retention.ms=86400000");
    assertThat(tool("ConfigCommand", "--describe --all --topic tools"))
        .contains("cleanup.policy=delete");
    Account account = Account.on(cluster, "tools-reader");
    List<String> lines = List.of("k\tone", "k\ttwo", "k\tthree");
    track(StockClient.KCAT.produce(account, "tools", "none", lines)).succeed();
    Program reader = track(StockClient.KCAT.consume(account, "tools"));
    reader.awaitLines(3);
    reader.stop();

    String groups = "consumer.group.ConsumerGroupCommand";
    assertThat(tool(groups, "--list")).contains("tools-reader");
    assertThat(tool(groups, "--describe --group tools-reader"))
        .containsPattern("tools +\\d +3 +3 +0");
    tool(groups, "--group tools-reader --topic tools --reset-offsets --to-earliest --execute");
    assertThat(track(StockClient.KCAT.consume(account, "tools")).awaitLines(3))
        .containsExactly("one", "two", "three");

    tool("TopicCommand", "--delete --topic tools");
    assertThat(tool("TopicCommand", "--list")).doesNotContain("tools");
  }

  @Test
  void aFilteredKafkajsGroupCommitsWhereItBeginsAndMissesNothingAfterARestart() throws Exception {
    Path policy = Orders.policyIn(cluster.scratch());
    int partitions = 8;
    Shredlog shredlog = cluster.shredlog();
    shredlog.run("stream", "create", "rare", "--partitions", partitions, "--policy", policy);
    for (String name : List.of("rare-new", "rare-all")) {
      shredlog.run(
          "consumer",
          "set",
          name,
          "--stream",
          "rare",
          "--reads",
          "sealed",
          "--start",
          name.equals("rare-new") ? "latest" : "earliest",
          "--types",
          "refund");
    }
    Account account = Account.on(cluster, "rare-new");
    try (var producer = Account.on(cluster, "w").producer();
        var admin = Account.on(cluster, "w").admin()) {
      List<String> refunds =
          IntStream.range(0, 2 * partitions).mapToObj(n -> Orders.refund("w", n)).toList();
      for (int n = 0; n < partitions; n++) {
        producer.send(new ProducerRecord<>("rare", n, null, refunds.get(n))).get();
      }
      Program first = track(StockClient.kafkajsFollowing(account, "rare"));
      Program.await(() -> committed(admin, "rare-new") == partitions, () -> "its first positions");
      assertThat(first.stop()).isEmpty();
      for (int n = 0; n < partitions; n++) {
        producer.send(new ProducerRecord<>("rare", n, null, refunds.get(partitions + n))).get();
      }

      assertThat(track(StockClient.kafkajsFollowing(account, "rare")).awaitLines(partitions))
          .containsExactlyInAnyOrderElementsOf(refunds.subList(partitions, refunds.size()));
      Program all = track(StockClient.KAFKAJS.consume(Account.on(cluster, "rare-all"), "rare"));
      assertThat(all.awaitLines(refunds.size())).containsExactlyInAnyOrderElementsOf(refunds);
    }
  }

  @Test
  void soDoesOneWithAnAssignerOfItsOwn() throws Exception {
    assertCommitsWhereItBegins("assign");
  }

  @Test
  void soDoesOneThatLosesItsConnectionsAsItJoins() throws Exception {
    assertCommitsWhereItBegins("reconnect");
  }

  @Test
  void oneThatIsHeldUpBeginsWhereItJoinedUnlessItSeeksToTheEnd() throws Exception {
    for (String action : List.of("resume", "seek")) {
      Account account = filteredOnItsOwnStream(action);
      try (var producer = Account.on(cluster, "w").producer();
          var admin = Account.on(cluster, "w").admin()) {
        Program reader = track(StockClient.kafkajs(account, action, action));
        reader.awaitLines(1);
        producer.send(new ProducerRecord<>(action, Orders.refund("w", 0))).get();
        Program.await(() -> committed(admin, action) > 0, reader::errors);
        producer.send(new ProducerRecord<>(action, Orders.refund("w", 1))).get();
        Program.await(() -> reader.lines().contains(Orders.refund("w", 1)), reader::errors);

        assertThat(reader.stop().contains(Orders.refund("w", 0)))
            .as("it got the event that came before its " + action)
            .isNotEqualTo(action.equals("seek"));
      }
    }
  }

  @Test
  void oneThatJoinsAgainBeforeItsFirstCommitBeginsWhereItFirstJoinedUnlessDeleted()
      throws Exception {
    for (String name : List.of("rejoined", "deleted")) {
      Account account = filteredOnItsOwnStream(name);
      try (var producer = Account.on(cluster, "w").producer();
          var admin = Account.on(cluster, "w").admin()) {
        producer.send(new ProducerRecord<>(name, Orders.refund("w", 0))).get();
        Program first = track(StockClient.kafkajs(account, "hold", name));
        first.awaitLines(1);
        producer.send(new ProducerRecord<>(name, Orders.refund("w", 1))).get();
        first.stop();
        if (name.equals("deleted")) {
          admin.deleteConsumerGroups(List.of(name)).all().get();
        }

        Program second = track(StockClient.kafkajsFollowing(account, name));
        Program.await(() -> committed(admin, name) > 0, second::errors);
        producer.send(new ProducerRecord<>(name, Orders.refund("w", 2))).get();
        Program.await(() -> second.lines().contains(Orders.refund("w", 2)), second::errors);

        assertThat(second.stop().contains(Orders.refund("w", 1)))
            .as("the " + name + " group got the event that came between its joins")
            .isEqualTo(name.equals("rejoined"));
      }
    }
  }

  @Test
  void aSeekToTheEndRepeatsNothingThoughANewGroupOfTheSameNameHasBegun() throws Exception {
    Account account = filteredOnItsOwnStream("share");
    try (var producer = Account.on(cluster, "w").producer();
        var admin = Account.on(cluster, "w").admin()) {
      producer.send(new ProducerRecord<>("share", Orders.refund("w", 1))).get();
      Program groups = track(StockClient.kafkajs(account, "share", "share"));
      Program.await(() -> committed(admin, "share") == 1, groups::errors);
      producer.send(new ProducerRecord<>("share", Orders.refund("w", 0))).get();

      Program.await(() -> groups.lines().contains("sought"), groups::errors);
      assertThat(groups.lines()).containsExactly(Orders.refund("w", 0), "sought");
    }
  }

  private void assertCommitsWhereItBegins(String action) throws Exception {
    Account account = filteredOnItsOwnStream(action);
    try (var producer = Account.on(cluster, "w").producer();
        var admin = Account.on(cluster, "w").admin()) {
      producer.send(new ProducerRecord<>(action, Orders.refund("w", 0))).get();
      Program reader = track(StockClient.kafkajs(account, action, action));
      Program.await(() -> hasAssignment(admin, action), () -> "its partition");
      Thread.sleep(3000);
      assertThat(reader.stop()).isEmpty();

      assertThat(committed(admin, action)).as("where it will resume").isOne();
    }
  }

  /** Makes a stream, and a consumer of its refunds, that both have this name. */
  private static Account filteredOnItsOwnStream(String name) {
    Shredlog shredlog = cluster.shredlog();
    Path policy = Orders.policyIn(cluster.scratch());
    shredlog.run("stream", "create", name, "--partitions", 1, "--policy", policy);
    shredlog.run(
        "consumer",
        "set",
        name,
        "--stream",
        name,
        "--reads",
        "sealed",
        "--start",
        "latest",
        "--types",
        "refund");
    return Account.on(cluster, name);
  }

  private static boolean hasAssignment(Admin admin, String group) {
    return admin
        .describeConsumerGroups(List.of(group))
        .all()
        .toCompletionStage()
        .thenApply(
            groups ->
                groups.get(group).members().stream()
                    .anyMatch(member -> !member.assignment().topicPartitions().isEmpty()))
        .exceptionally(_ -> false)
        .toCompletableFuture()
        .join();
  }

  private static long committed(Admin admin, String group) {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.toCompletionStage().toCompletableFuture().join().values().stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private void assertEveryClientReadsItAllFromTheStart() {
    for (StockClient client : StockClient.values()) {
      Program reader = track(client.consume(Account.on(cluster, "new-" + client.id()), "orders"));
      orders.assertAllIn(client.id(), reader.awaitLines(orders.count()));
      reader.close();
    }
  }

  private Map<StockClient, Program> startReaders(String topic) {
    Map<StockClient, Program> readers = new EnumMap<>(StockClient.class);
    for (StockClient client : StockClient.values()) {
      readers.put(client, track(client.consume(Account.on(cluster, client.id()), topic)));
    }
    return readers;
  }

  private void writeWithEveryClient(String topic, boolean everyCodec) {
    List<Program> writers = new ArrayList<>();
    for (StockClient client : StockClient.values()) {
      for (String codec : client.codecs().stream().limit(everyCodec ? 5 : 1).toList()) {
        String writer = client.id() + "-" + codec;
        List<String> lines = orders.next(writer, 100);
        writers.add(track(client.produce(Account.on(cluster, writer), topic, codec, lines)));
      }
    }
    writers.forEach(Program::succeed);
  }

  private static void migrate(String step, Object... options) {
    var words = new ArrayList<Object>(List.of("migrate", step, "orders"));
    words.addAll(List.of(options));
    cluster.shredlog().run(words.toArray());
  }

  private static String tool(String name, String arguments) {
    return Program.tool(
        cluster.scratch(), name, "--bootstrap-server " + cluster.bootstrap() + " " + arguments);
  }

  private Program track(Program program) {
    programs.add(program);
    return program;
  }
}
