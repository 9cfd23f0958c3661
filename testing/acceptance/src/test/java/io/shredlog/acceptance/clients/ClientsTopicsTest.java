package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Topics that a job makes for itself, under rules, on a secure cluster. */
class ClientsTopicsTest {
  private static final Map<String, String> COMPACT = Map.of("cleanup.policy", "compact");

  private static LocalCluster cluster;
  private static Account job;
  private static Admin admin;

  @BeforeAll
  static void start() {
    cluster = Clusters.start("--secure");
    String password = cluster.shredlog().json("user", "add", "job").get("password").asString();
    job =
        Account.on(cluster, "job")
            .withPassword(password, cluster.folder().resolve("config/authority.pem"));
    run("grant job manage,write,read,open --stream job-*");
    run("grant job write --stream orders");
    run("stream create orders --policy " + Orders.policyIn(cluster.scratch()));
    run("stream rule add job-s* --by-key --reader job");
    run("stream rule add job-sliding --by-key --drop-last 4 --reader job");
    run("stream rule add job-secret* --refuse");
    run("stream rule add other --no-personal-data");
    admin = job.admin();
  }

  @AfterAll
  static void stop() {
    admin.close();
    cluster.close();
  }

  private static void run(String command) {
    cluster.shredlog().run((Object[]) command.split(" "));
  }

  private static void create(String name, Map<String, String> settings) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 1, (short) 3).configs(settings))).all().get();
  }

  private static void send(String topic, String key, String value) throws Exception {
    try (var producer = job.producer()) {
      producer.send(new ProducerRecord<>(topic, key, value)).get();
    }
  }

  private static List<String> values(String topic) {
    var partition = new TopicPartition(topic, 0);
    var values = new ArrayList<String>();
    try (var consumer = job.consumer()) {
      consumer.assign(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      for (int polls = 0; consumer.position(partition) < end; polls++) {
        assertThat(polls).isLessThan(300);
        consumer.poll(Duration.ofMillis(200)).forEach(row -> values.add(row.value()));
      }
    }
    return values;
  }

  @Test
  void besideASealedStreamNotEvenAnAdministratorMakesATopicThatNoRuleCovers() {
    String password = cluster.shredlog().json("user", "add", "root").get("password").asString();
    run("grant root admin");
    try (Admin root =
        Account.on(cluster, "root")
            .withPassword(password, cluster.folder().resolve("config/authority.pem"))
            .admin()) {
      assertThatThrownBy(
              root.createTopics(List.of(new NewTopic("copies", 1, (short) 3))).all()::get)
          .hasMessageContaining("stream rule add");
      assertThatThrownBy(
              root.createTopics(List.of(new NewTopic("orders", 1, (short) 3))).all()::get)
          .hasCauseInstanceOf(TopicExistsException.class);
    }
  }

  @Test
  void aJobsTableIsSealedByItsRuleAndOnlyForKnownPeople() throws Exception {
    send("orders", "k", Orders.order("shop", 0, "ada"));
    send("orders", "k", Orders.order("shop", 1, "ben"));
    create("job-store", COMPACT);
    create("job-sliding", COMPACT);
    assertThatThrownBy(() -> send("job-store", "ada0001", "x"))
        .hasCauseInstanceOf(InvalidRecordException.class)
        .hasMessageContaining("drop_last");
    assertThatThrownBy(() -> send("job-store", "ada0001", "x"))
        .as("the first try made no key")
        .hasCauseInstanceOf(InvalidRecordException.class);
    assertThatThrownBy(() -> send("job-sliding", "ada", "x"))
        .hasCauseInstanceOf(InvalidRecordException.class);

    send("job-sliding", "ada0001", "a1");
    send("job-sliding", "ben0001", "b1");
    send("job-sliding", "ben0001", "b2");
    send("job-sliding", "ada0002", "a2");
    run("stream compact job-sliding");
    assertThat(values("job-sliding")).containsExactly("a1", "b2", "a2");
    run("erase ada --ref T-1 --yes");
    send("job-sliding", "ada0002", null);
    assertThat(values("job-sliding")).containsExactly("b2");
  }

  @Test
  void aTablesPolicyIsCheckedByTheRuleForKeys() throws Exception {
    run("stream create members --compact --policy " + Tables.file(cluster, Tables.BY_KEY));
    var lacking =
        Tables.file(cluster, "entities: {row: {people: [{id: key, owns: [key, value]}]}}");
    assertThatThrownBy(() -> run("policy check members --policy " + lacking))
        .hasMessageContaining("nobody owns a tombstone's key");
    var sound =
        cluster
            .shredlog()
            .attempt("policy", "check", "members", "--policy", Tables.file(cluster, Tables.BY_KEY));
    assertThat(sound.text()).contains("Record keys are sealed");
  }

  @Test
  void theManageGrantReachesOnlyItsOwnStreamsThatARuleAllows() throws Exception {
    for (String name : List.of("job-unruled", "job-secret-1", "other")) {
      assertThatThrownBy(() -> create(name, Map.of()))
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    assertThatThrownBy(admin.deleteTopics(List.of("orders")).all()::get)
        .hasCauseInstanceOf(TopicAuthorizationException.class);

    create("job-shuffle", Map.of());
    admin
        .deleteRecords(
            Map.of(new TopicPartition("job-shuffle", 0), RecordsToDelete.beforeOffset(0)))
        .all()
        .get();
    admin.deleteTopics(List.of("job-shuffle")).all().get();
    assertThat(admin.listTopics().names().get()).doesNotContain("job-shuffle");
  }

  @Test
  void compactionThatCannotWorkIsRefusedWithItsCause() throws Exception {
    Path policy =
        Files.writeString(
            cluster.scratch().resolve("by-value.yaml"),
            "entities: {a: {people: [{id: $.id, owns: [key, $]}]}}");
    run("stream rule add job-valued --policy " + policy);
    assertThatThrownBy(() -> create("job-valued", COMPACT))
        .hasCauseInstanceOf(InvalidConfigurationException.class)
        .hasMessageContaining("record key is sealed");
    run("stream create job-valued");
    assertThat(
            cluster
                .shredlog()
                .attempt("stream", "alter", "job-valued", "--compact", "--yes")
                .text())
        .contains("record key is sealed");
    assertThatThrownBy(
            () ->
                create(
                    "job-slow",
                    Map.of(
                        "cleanup.policy",
                        "compact",
                        "min.compaction.lag.ms",
                        "9",
                        "max.compaction.lag.ms",
                        "8")))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
  }

  @Test
  void endingCompactionFromTheCommandBringsNoIdleRetentionIntoForce() throws Exception {
    create("job-shelf", Map.of("cleanup.policy", "compact", "retention.ms", "1000"));
    assertThat(
            cluster
                .shredlog()
                .json("stream", "alter", "job-shelf", "--no-compact")
                .get("retention_millis")
                .asLong())
        .isZero();
  }

  @Test
  void aBrokerHasTheSettingsThatToolsAskFor() throws Exception {
    var broker = new ConfigResource(ConfigResource.Type.BROKER, "1");
    Config config = admin.describeConfigs(List.of(broker)).all().get().get(broker);
    assertThat(config.get("default.replication.factor").value()).isEqualTo("3");
  }
}
