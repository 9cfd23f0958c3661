package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Looking after topics with Kafka's own tools, and with ours. */
class TopicUpkeepTest extends SharedCluster {
  private static Account account;
  private static Admin admin;

  @BeforeAll
  static void start() {
    account = Account.on(cluster, "upkeep");
    admin = account.admin();
  }

  @AfterAll
  static void stop() {
    admin.close();
  }

  @Test
  void kafkasToolsChangeSettingsAndAddPartitionsAndTheTrailSaysSo() {
    tool(
        "TopicCommand",
        "--create --topic kept --partitions 1 --config segment.bytes=52428800 --config compression.type=lz4");
    tool("TopicCommand", "--alter --topic kept --partitions 3");
    tool(
        "ConfigCommand",
        "--alter --topic kept --add-config retention.ms=172800000 --delete-config compression.type");

    assertThat(tool("ConfigCommand", "--describe --topic kept"))
        .contains("segment.bytes=52428800", "retention.ms=172800000")
        .doesNotContain("compression.type");
    assertThat(cluster.shredlog().run("stream", "list").out())
        .containsPattern("kept +3 +plaintext +no +2d");
    cluster
        .shredlog()
        .run("stream", "alter", "kept", "--retain-for", 0, "--retain-bytes", 5000, "--yes");
    assertThat(tool("ConfigCommand", "--describe --topic kept"))
        .contains("retention.bytes=5000")
        .doesNotContain("retention.ms");
    assertThat(cluster.shredlog().run("audit", "list").out())
        .contains("stream create", "stream alter", "172800000", "partitions=3");
  }

  @Test
  void aGroupIsGivenThePartitionsThatAreAddedWhileItReads() throws Exception {
    create("growing", Map.of());
    send("growing", 0, "first");
    try (var consumer = account.consumer("group.protocol=consumer", "group.id=growing")) {
      consumer.subscribe(List.of("growing"));
      assertThat(read(consumer, 1)).containsExactly("first");

      admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2))).all().get();
      send("growing", 1, "second");

      assertThat(read(consumer, 1)).containsExactly("second");
    }
    assertThatThrownBy(
            admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(1))).all()::get)
        .hasCauseInstanceOf(InvalidPartitionsException.class);
  }

  @Test
  void aSettingIsHonouredOrRefused() throws Exception {
    create("strict", Map.of("max.message.bytes", "1000"));
    send("strict", 0, "x".repeat(900));
    assertThatThrownBy(() -> send("strict", 0, "x".repeat(1000)))
        .hasCauseInstanceOf(RecordTooLargeException.class);

    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "strict");
    for (String wrong :
        List.of(
            "cleanup.policy=shred",
            "segment.bytes=large",
            "retention.ms=-2",
            "min.insync.replicas=3",
            "message.timestamp.type=LogAppendTime",
            "compression.type=brotli")) {
      String[] parts = wrong.split("=", 2);
      var set = new AlterConfigOp(new ConfigEntry(parts[0], parts[1]), AlterConfigOp.OpType.SET);
      assertThatThrownBy(admin.incrementalAlterConfigs(Map.of(topic, List.of(set))).all()::get)
          .hasCauseInstanceOf(InvalidConfigurationException.class)
          .hasMessageContaining(parts[0]);
    }
  }

  @Test
  void aRetentionOfZeroIsTheShortestAndNotNone() throws Exception {
    create("purged", Map.of("retention.ms", "0", "retention.bytes", "0"));

    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "purged");
    var shown = admin.describeConfigs(List.of(topic)).all().get().get(topic);
    assertThat(shown.get("retention.ms").value()).isEqualTo("1");
    assertThat(shown.get("retention.bytes").value()).isEqualTo("1");
  }

  @Test
  void theOldestEventsAreDeletedUnlessAHoldMayCoverThem() throws Exception {
    create("trimmed", Map.of());
    send("trimmed", 0, "a", "b", "c", "d");
    var partition = new TopicPartition("trimmed", 0);
    assertThatThrownBy(() -> deleteBefore(partition, 5))
        .hasCauseInstanceOf(OffsetOutOfRangeException.class);
    assertThat(deleteBefore(partition, 1)).isEqualTo(1);

    cluster.shredlog().run("hold", "add", 17, "--ref", "CASE-17");
    try {
      assertThatThrownBy(() -> deleteBefore(partition, 3))
          .hasCauseInstanceOf(PolicyViolationException.class);
      cluster
          .shredlog()
          .run(
              "stream",
              "trim",
              "trimmed",
              "--partition",
              0,
              "--before",
              2,
              "--override-holds",
              "--yes");
    } finally {
      cluster.shredlog().run("hold", "release", 17, "--yes");
    }

    try (var consumer = account.consumer()) {
      consumer.assign(List.of(partition));
      assertThat(read(consumer, 2)).containsExactly("c", "d");
    }
    assertThat(cluster.shredlog().run("audit", "list").out())
        .contains("stream trim", "override_holds=true");
  }

  @Test
  void aStatelessStreamsJobMakesItsInternalTopicAndPurgesIt() throws Exception {
    create("words", Map.of());
    create("regrouped", Map.of());
    String[] words = IntStream.range(0, 50).mapToObj(n -> "word-" + n).toArray(String[]::new);
    send("words", 0, words);
    var arguments =
        List.of(
            cluster.bootstrap(),
            "words",
            "regrouped",
            cluster.scratch().resolve("streams").toString());
    programs.add(
        new Program(
            cluster.scratch(), Program.kafka("RegroupingJob", arguments), Map.of(), List.of()));

    try (var consumer = account.consumer()) {
      consumer.assign(List.of(new TopicPartition("regrouped", 0)));
      assertThat(read(consumer, words.length)).containsExactly(words);
    }
    String internal =
        admin.listTopics().names().get().stream()
            .filter(name -> name.endsWith("-repartition"))
            .findAny()
            .orElseThrow();
    Program.await(
        () -> startOf(new TopicPartition(internal, 0)) == words.length,
        programs.getFirst()::errors);
  }

  @Test
  void versionOneOfOffsetCommitIsTaken() throws Exception {
    create("old", Map.of());
    var command =
        List.of(
            "/usr/bin/python3",
            Program.CLIENTS.resolve("commit_version_1.py").toString(),
            "old",
            "41");
    programs.add(
        new Program(
            cluster.scratch(), command, Account.on(cluster, "sarama").environment(), List.of()));

    assertThat(programs.getFirst().succeed().lines()).containsExactly("0");
    var committed =
        admin
            .listConsumerGroupOffsets("sarama")
            .partitionsToOffsetAndMetadata()
            .get()
            .get(new TopicPartition("old", 0));
    assertThat(committed.offset()).isEqualTo(41);
    assertThat(committed.metadata()).isEqualTo("noted");
  }

  private static String tool(String name, String arguments) {
    return Program.tool(
        cluster.scratch(), name, "--bootstrap-server " + cluster.bootstrap() + " " + arguments);
  }

  private static void create(String name, Map<String, String> settings) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 3).configs(settings))).all().get();
  }

  private static void send(String topic, int partition, String... values) throws Exception {
    try (var producer = account.producer("linger.ms=1000")) {
      var sent =
          Stream.of(values)
              .map(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)))
              .toList();
      producer.flush();
      for (var reply : sent) {
        reply.get();
      }
    }
  }

  private static List<String> read(KafkaConsumer<String, String> consumer, int count) {
    var values = new ArrayList<String>();
    Program.await(
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(event -> values.add(event.value()));
          return values.size() >= count;
        },
        () -> count + " events, with " + values);
    return values;
  }

  private static long deleteBefore(TopicPartition partition, long offset) throws Exception {
    return admin
        .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
        .lowWatermarks()
        .get(partition)
        .get()
        .lowWatermark();
  }

  private static long startOf(TopicPartition partition) {
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.earliest()))
        .partitionResult(partition)
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .offset();
  }
}
