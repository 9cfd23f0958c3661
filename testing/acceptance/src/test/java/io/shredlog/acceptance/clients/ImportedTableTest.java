package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.acceptance.upgrade.EarlierRelease;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Importing a topic that a live Kafka is compacting. */
class ImportedTableTest extends SharedCluster {
  private static final int ROWS = 500;
  private static ApacheKafka kafka;
  private static Account source;

  @BeforeAll
  static void startKafka() throws IOException {
    kafka =
        new ApacheKafka(
            cluster.scratch(), 1, "log.cleaner.enable=true", "log.cleaner.backoff.ms=100");
    source = kafka.account("shop");
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  private static void importTopic(String topic, String options) {
    Tables.run(
        cluster,
        "stream import %s --from %s --topic %1$s".formatted(topic, source.bootstrap()) + options);
  }

  private static Map<String, String> here(String topic) {
    try {
      return Tables.fold(Account.on(cluster, "folder"), topic);
    } catch (TimeoutException e) {
      throw new AssertionError("The copy gave no end. " + status(topic), e);
    }
  }

  private static void awaitCopy(String topic) {
    Program.await(() -> here(topic).equals(Tables.fold(source, topic)), () -> status(topic));
  }

  private static String status(String topic) {
    return cluster.shredlog().attempt("stream", "import-status", topic).text();
  }

  @Test
  void itsTableEqualsTheSourcesButForTheErased() throws Exception {
    Tables.createEagerlyCleaned(source, "customers", 600_000);
    Tables.churn(source, "customers", 0);
    Tables.awaitCleaning(source, "customers", row -> row.offset() < 200);
    importTopic("customers", "");
    Tables.churn(source, "customers", 1);
    Tables.awaitCleaning(source, "customers", row -> row.offset() < 300);
    awaitCopy("customers");
    Tables.run(cluster, "stream promote customers --yes");
    Tables.run(cluster, "stream compact customers");
    assertThat(Tables.isOnAnyDisk(cluster, 7)).isTrue();

    Tables.run(
        cluster, "migrate run customers --yes --policy " + Tables.file(cluster, Tables.BY_KEY));
    Tables.run(cluster, "erase 7 --ref T-1 --yes --until key-destroyed");
    Map<String, String> wanted = Tables.fold(source, "customers");
    assertThat(wanted.remove("7")).isNotNull();
    assertThat(here("customers")).isEqualTo(wanted);
    assertThat(Tables.isOnAnyDisk(cluster, 7)).isFalse();
  }

  @Test
  void aTableWithinItsLimitOfSizeKeepsItsRowsThoughTheyAreSealed() throws Exception {
    Tables.createEagerlyCleaned(source, "bounded", 600_000);
    set("bounded", "cleanup.policy", "compact,delete");
    set("bounded", "retention.bytes", "100000");
    fill(source, "bounded");
    String policy = " --policy " + Tables.file(cluster, Tables.BY_KEY);
    importTopic("bounded", policy);
    awaitCopy("bounded");
    Tables.run(cluster, "stream promote bounded --yes");
    String copy =
        cluster
            .shredlog()
            .json("stream", "import-status", "bounded")
            .findValue("copy_id")
            .asString();
    Tables.run(cluster, "copy write-off " + copy + " --reason deleted --yes");
    Tables.run(cluster, "stream compact bounded");

    // The same rows do exceed the limit if they are appended here, which shows retention's turn.
    Tables.run(
        cluster, "stream create twin --partitions 1 --compact --retain-bytes 100000" + policy);
    fill(Account.on(cluster, "shop"), "twin");
    Tables.run(cluster, "stream compact twin");
    Program.await(() -> here("twin").size() < ROWS, () -> "retention");

    assertThat(here("bounded").size()).isEqualTo(ROWS);
  }

  private static void fill(Account account, String topic) {
    try (var producer = account.producer("compression.type=gzip", "linger.ms=100")) {
      IntStream.range(1000, 1000 + ROWS)
          .forEach(n -> producer.send(new ProducerRecord<>(topic, "" + n, "x".repeat(20_000))));
    }
  }

  @Test
  void keepAllIsRefusedForAnImportThatWillBeCompacted() throws Exception {
    Tables.createEagerlyCleaned(source, "regretted", 600_000);
    importTopic("regretted", "");
    assertThatThrownBy(() -> importTopic("regretted", " --keep-all"))
        .hasMessageContaining("was not made this way");
    Tables.run(cluster, "stream delete regretted --yes");
  }

  private static void set(String topic, String name, String value) throws Exception {
    try (var admin = source.admin()) {
      var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    }
  }

  private static void requireStop(String topic) {
    Program.await(
        () -> {
          assertThat(cluster.shredlog().attempt("stream", "promote", topic, "--yes").exitCode())
              .as("the promotion of " + topic)
              .isNotZero();
          return status(topic).contains("A deleted row could come back");
        },
        () -> status(topic));
    Tables.run(cluster, "stream delete " + topic + " --yes");
  }

  @Test
  void anImportThatMissedATombstoneStops() throws Exception {
    List<String> topics =
        List.of("raised", "uncompacted", "sealed", "kept-whole", "trimmed", "altered", "hidden");
    var secured = kafka.securedAddress() + " --source-config " + kafka.securedSettings("right");
    try (var admin = source.admin()) {
      ApacheKafka.deny(admin, ResourceType.TOPIC, "hidden", AclOperation.DESCRIBE_CONFIGS);
    }
    for (String topic : topics) {
      Tables.createEagerlyCleaned(source, topic, 600_000);
      Tables.churn(source, topic, -1);
      Tables.awaitCleaning(source, topic, row -> row.offset() < 200);
      switch (topic) {
        case "hidden" ->
            Tables.run(cluster, "stream import hidden --topic hidden --from " + secured);
        case "sealed" -> importTopic(topic, " --policy " + Tables.file(cluster, Tables.BY_KEY));
        case "kept-whole", "trimmed" -> importTopic(topic, " --keep-all");
        default -> importTopic(topic, "");
      }
      awaitCopy(topic);
    }
    Tables.run(cluster, "stream alter altered --no-compact");

    Server.killTogether(cluster.nodes());
    try (var producer = source.producer();
        var admin = source.admin()) {
      for (String topic : topics) {
        set(topic, "delete.retention.ms", "100");
        producer.send(new ProducerRecord<>(topic, "8", null)).get();
        Tables.awaitCleaning(source, topic, row -> row.key().equals("8"));
        set(topic, "delete.retention.ms", "600000");
      }
      set("uncompacted", "cleanup.policy", "delete");
      set("trimmed", "cleanup.policy", "compact,delete");
      var pastTheRow = Map.of(new TopicPartition("trimmed", 0), RecordsToDelete.beforeOffset(250));
      Program.await(
          () ->
              admin
                  .deleteRecords(pastTheRow)
                  .all()
                  .toCompletionStage()
                  .handle((_, failure) -> failure == null)
                  .toCompletableFuture()
                  .join(),
          () -> "the trim");
    } finally {
      cluster.restart();
    }
    topics.forEach(ImportedTableTest::requireStop);
  }

  @Test
  void anImportThatMissedOnlyWhatNoLongerMattersIsPromoted() throws Exception {
    Tables.createEagerlyCleaned(source, "lucky", 100);
    Tables.churn(source, "lucky", -1);
    importTopic("lucky", "");
    awaitCopy("lucky");

    Server.killTogether(cluster.nodes());
    try (var producer = source.producer()) {
      producer.send(new ProducerRecord<>("lucky", "8", null));
      producer.send(new ProducerRecord<>("lucky", "brief", "row"));
      producer.send(new ProducerRecord<>("lucky", "brief", null));
      producer.send(new ProducerRecord<>("lucky", "8", "again")).get();
      Tables.awaitCleaning(source, "lucky", row -> row.value() == null);
    } finally {
      cluster.restart();
    }
    Program.await(
        () -> cluster.shredlog().attempt("stream", "promote", "lucky", "--yes").exitCode() == 0,
        () -> status("lucky"));
    assertThat(here("lucky")).isEqualTo(Tables.fold(source, "lucky"));
    Tables.run(cluster, "stream delete lucky --yes");
  }

  /** Such a reading would fall in the stop of writes, since the log ends with a marker. */
  @Test
  void transactionsGapsCostNoReadingOfTheTable() throws Exception {
    Tables.createEagerlyCleaned(source, "ledger", 600_000);
    set("ledger", "min.compaction.lag.ms", "3600000");
    Tables.createEagerlyCleaned(source, "cleaned", 600_000);
    Tables.churn(source, "cleaned", -1);
    Tables.awaitCleaning(source, "cleaned", row -> row.offset() < 200);
    try (var producer = source.producer("transactional.id=ledger")) {
      producer.initTransactions();
      for (int n = 0; n < 6; n++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("ledger", "" + n, "row")).get();
        if (n % 2 == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
    for (String topic : List.of("ledger", "cleaned")) {
      importTopic(topic, "");
      Program.await(
          () -> cluster.shredlog().attempt("stream", "promote", topic, "--yes").exitCode() == 0,
          () -> status(topic));
      Tables.run(cluster, "stream delete " + topic + " --yes");
    }
    assertThat(logs()).contains("the table of cleaned").doesNotContain("the table of ledger");
  }

  private static String logs() throws IOException {
    var all = new StringBuilder();
    for (Server node : cluster.nodes()) {
      all.append(Files.readString(cluster.folder().resolve("logs/" + node.name() + ".log")));
    }
    return all.toString();
  }

  @Test
  void anImportThatMissedOneBeforeAnUpgradeStops() throws Exception {
    Tables.createEagerlyCleaned(source, "outrun", 2000);
    Tables.createEagerlyCleaned(source, "gapless", 2000);
    try (var old = LocalCluster.start(EarlierRelease.require("0.3.0").launcher(), List.of());
        var producer = source.producer()) {
      for (String topic : List.of("outrun", "gapless")) {
        producer.send(new ProducerRecord<>(topic, "8", "row")).get();
        old.shredlog()
            .run("stream", "import", topic, "--from", source.bootstrap(), "--topic", topic);
        awaitKey(old, topic, "8");
      }
      Server.killTogether(old.nodes());
      producer.send(new ProducerRecord<>("outrun", "8", null));
      Tables.awaitCleaning(source, "outrun", row -> row.key().equals("8"));
      old.restart();
      awaitKey(old, "outrun", "tick");

      Server.killTogether(old.servers());
      var upgraded = new Shredlog(Clusters.LAUNCHER, old.profile().file());
      upgraded.run("local", "start", old.folder());
      Supplier<String> status = () -> upgraded.attempt("stream", "import-status", "outrun").text();
      Program.await(() -> status.get().contains("A deleted row could come back"), status);
      upgraded.run("stream", "promote", "gapless", "--without", "compaction", "--yes");
    }
  }

  @Test
  void oneWhoseOldGapsCannotBeJudgedGoesOnAndIsPromotedOnTheOperatorsWord() throws Exception {
    Tables.createEagerlyCleaned(source, "totals", 600_000);
    set("totals", "min.compaction.lag.ms", "3600000");
    set("totals", "cleanup.policy", "compact,delete");
    try (var old = LocalCluster.start(EarlierRelease.require("0.3.0").launcher(), List.of());
        var producer = source.producer("transactional.id=totals");
        var admin = source.admin()) {
      producer.initTransactions();
      for (int n = 0; n < 4; n++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("totals", "" + n, "row")).get();
        producer.commitTransaction();
      }
      old.shredlog()
          .run(
              "stream",
              "import",
              "totals",
              "--from",
              source.bootstrap(),
              "--topic",
              "totals",
              "--keep-all");
      Program.await(
          () ->
              old.shredlog()
                      .json("stream", "import-status", "totals")
                      .path("offsets_behind")
                      .asLong(-1)
                  == 0,
          () -> "the comparison");
      admin
          .deleteRecords(Map.of(new TopicPartition("totals", 0), RecordsToDelete.beforeOffset(4)))
          .all()
          .get();
      Server.killTogether(old.servers());

      var upgraded = new Shredlog(Clusters.LAUNCHER, old.profile().file());
      upgraded.run("local", "start", old.folder());

      Supplier<String> status = () -> upgraded.attempt("stream", "import-status", "totals").text();
      Program.await(() -> status.get().contains("A deleted row could come back"), status);
      assertThat(status.get()).contains("following");
      assertThat(upgraded.attempt("stream", "promote", "totals", "--yes").text())
          .contains("--without trimmed-tombstones");
      upgraded.run("stream", "promote", "totals", "--without", "trimmed-tombstones", "--yes");
      assertThat(Tables.fold(Account.on(old, "folder"), "totals")).hasSize(4);
    }
  }

  private static void awaitKey(LocalCluster at, String topic, String key) {
    Program.await(
        () -> Tables.fold(Account.on(at, "folder"), topic).containsKey(key),
        () -> key + " in " + topic);
  }
}
