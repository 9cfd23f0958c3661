package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.shredlog.benchmark.operator.Shredlog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The plan and both kinds of promotion refuse alike. Each test has a prefix of its own. */
class PromotionObstaclesTest extends ImportingByPattern {
  @BeforeAll
  static void needNoPolicies() {
    shredlog.run("stream", "rule", "add", "free.*", "--no-personal-data");
  }

  private static Shredlog.Result planning(ApacheKafka at, String topic) {
    return shredlog.attempt(
        "migrate", "plan", "--match", topic, "--from", at.account("").bootstrap());
  }

  private static void assertAllRefuse(ApacheKafka at, String topic, String why) {
    for (var result :
        List.of(
            planning(at, topic),
            shredlog.attempt("stream", "promote", topic, "--yes"),
            promoting(topic))) {
      assertThat(result.text()).contains(why);
      assertThat(result.exitCode()).isNotZero();
    }
  }

  private static void set(String topic, String name, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    source.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    Program.await(
        () ->
            assertDoesNotThrow(() -> source.describeConfigs(List.of(resource)).all().get())
                .get(resource)
                .get(name)
                .value()
                .equals(value),
        () -> name);
  }

  private static void importForAWeek(String topic) throws Exception {
    create(topic, 1);
    set(topic, "retention.ms", "604800000");
    importing(topic).orThrow();
  }

  @Test
  void aRetentionThatWasLengthenedAtTheSource() throws Exception {
    importForAWeek("free.long");
    set("free.long", "retention.ms", "31536000000");

    assertAllRefuse(kafka, "free.long", "--without retention");

    shredlog.run("stream", "alter", "free.long", "--retain-for", "365d");
    planning(kafka, "free.long").orThrow();
    promoting("free.long").orThrow();
  }

  @Test
  void aTopicThatBecameATable() throws Exception {
    importForAWeek("free.table");
    set("free.table", "cleanup.policy", "compact");

    assertAllRefuse(kafka, "free.table", "--without compaction");
    shredlog.run("stream", "alter", "free.table", "--compact", "--retain-for", "7d", "--yes");
    assertAllRefuse(kafka, "free.table", "--without retention");

    shredlog.run("stream", "alter", "free.table", "--compact", "--yes");
    shredlog.run("stream", "promote", "free.table", "--yes");
  }

  @Test
  void aGroupThatWasDeletedAtTheSource() throws Exception {
    fill("free.read");
    var partition = new TopicPartition("free.read", 0);
    commitAtSource("one-off", partition, 7);
    importing("free.read").orThrow();
    awaitChecked("free.read", 50);
    assertThat(committedHere("one-off", partition)).isEqualTo(7);
    source.deleteConsumerGroups(List.of("one-off")).all().get();

    assertAllRefuse(kafka, "free.read", "Group 'one-off'");

    shredlog.run("stream", "accept-positions", "free.read", "--group", "one-off", "--yes");
    planning(kafka, "free.read").orThrow();
    promoting("free.read").orThrow();
  }

  @Test
  void anImportThatHasStopped() throws Exception {
    fill("torn");
    importing("torn", "--policies", policiesFor("torn")).orThrow();
    try (var producer = kafka.account("w").producer()) {
      producer.send(new ProducerRecord<>("torn", "torn")).get();
    }
    Program.await(
        () -> status("torn").path("state").asString().equals("stopped"), () -> "the stop");

    assertAllRefuse(kafka, "torn", "The import has stopped");
  }

  @Test
  void aPartitionThatWasTrimmedBeforeItCouldBeFollowed() throws Exception {
    fill("grown");
    importing("grown").orThrow();
    awaitChecked("grown", 50);
    shredlog.run("migrate", "run", "grown", "--policy", policy, "--until", "backfill", "--yes");
    source.createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
    var added = new TopicPartition("grown", 1);
    write(kafka.account("w"), "grown", 1, 1);
    source.deleteRecords(Map.of(added, RecordsToDelete.beforeOffset(1))).all().get();

    shredlog.run("migrate", "run", "grown", "--policy", policy, "--yes");

    assertThat(awaitAlarm("grown", "import-stopped")).contains("partition 1 was trimmed");
  }

  @Test
  void aShareGroupEvenOnceItHasStopped() throws Exception {
    try (var sharing =
            new ApacheKafka(
                cluster.scratch(),
                1,
                "share.coordinator.state.topic.replication.factor=1",
                "share.coordinator.state.topic.min.isr=1",
                "share.coordinator.state.topic.num.partitions=1");
        var admin = sharing.account("admin").admin()) {
      String from = sharing.account("").bootstrap();
      ApacheKafka.create(admin, new NewTopic("free.jobs", 1, (short) 1));
      shredlog.run("stream", "import", "--match", "free.jobs", "--from", from);
      Map<String, Object> settings = Map.of("bootstrap.servers", from, "group.id", "workers");
      try (var worker =
              new KafkaShareConsumer<>(
                  settings, new StringDeserializer(), new StringDeserializer());
          var producer = sharing.account("w").producer()) {
        worker.subscribe(List.of("free.jobs"));
        Program.await(
            () -> {
              producer.send(new ProducerRecord<>("free.jobs", "job"), (_, _) -> {});
              return !worker.poll(Duration.ofMillis(200)).isEmpty();
            },
            () -> "a job");
        assertAllRefuse(sharing, "free.jobs", "can't move: workers");
      }
      assertAllRefuse(sharing, "free.jobs", "can't move: workers");

      awaitCaughtUp("free.jobs");
      assertThat(
              shredlog
                  .run("stream", "promote", "free.jobs", "--without", "group-protocol", "--yes")
                  .text())
          .contains("still at the source: workers");
      assertThat(awaitAlarm("free.jobs", "consumer-stranded")).contains("workers");
    }
  }
}
