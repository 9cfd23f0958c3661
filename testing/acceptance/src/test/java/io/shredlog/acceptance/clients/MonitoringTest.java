package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Kafka's own tools and the metrics, for users who may look and do nothing else. */
class MonitoringTest {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static LocalCluster cluster;
  private static final Map<String, JsonNode> secrets = new HashMap<>();

  @BeforeAll
  static void start() throws Exception {
    cluster = Clusters.start("--secure");
    for (String stream : List.of("orders", "payroll")) {
      cluster.shredlog().run("stream", "create", stream, "--partitions", 2, "--no-personal-data");
    }
    add("billing", "read,write", "--stream", "*", "--group", "orders-audit");
    add("exporter", "describe", "--stream", "*");
    add("tenant", "describe", "--stream", "ord*", "--group", "bill*");
    try (var producer = account("billing").producer()) {
      for (int i = 0; i < 10; i++) {
        producer.send(new ProducerRecord<>("orders", 0, null, "order " + i)).get();
      }
    }
    for (String group : List.of("billing", "orders-audit")) {
      try (var consumer = account("billing").consumer("group.id=" + group)) {
        consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(3)));
      }
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void kafkasToolsShowLagSizesAndAcls() {
    assertThat(tool("consumer.group.ConsumerGroupCommand", "--describe --all-groups"))
        .containsPattern("billing +orders +0 +3 +10 +7");
    assertThat(tool("LogDirsCommand", "--describe --topic-list orders"))
        .containsPattern("\"orders-0\",\"size\":[1-9]")
        .contains("/node-3")
        .doesNotContain("payroll");
    assertThat(tool("AclCommand", "--list --principal User:tenant"))
        .contains(
            "resourceType=TOPIC, name=ord, patternType=PREFIXED",
            "resourceType=GROUP, name=bill,",
            "operation=DESCRIBE,")
        .doesNotContain("User:billing")
        .containsOnlyOnce("WRITE")
        .containsPattern("TRANSACTIONAL_ID, name=tenant,.*\\s+.*operation=WRITE");
  }

  @Test
  void transactionalIdsAreGrantedByPatternAndListedAsAcls() throws Exception {
    add("job", "admin", "--transactional-id", "job-*");
    try (var granted = account("job").producer("transactional.id=job-1");
        var other = account("job").producer("transactional.id=billing")) {
      granted.initTransactions();
      assertThatThrownBy(other::initTransactions)
          .isInstanceOf(TransactionalIdAuthorizationException.class);
    }
    try (var admin = account("exporter").admin()) {
      assertThat(admin.describeAcls(AclBindingFilter.ANY).values().get())
          .filteredOn(acl -> acl.pattern().resourceType() == ResourceType.TRANSACTIONAL_ID)
          .map(acl -> acl.entry().principal() + " " + acl.pattern().name())
          .contains("User:job job", "User:job job-", "User:admin *")
          .doesNotContain("User:job *");
    }
  }

  @Test
  void theGrantReadsNothingAndChangesNothing() throws Exception {
    try (var admin = account("exporter").admin();
        var consumer = account("exporter").consumer();
        var member = account("exporter").consumer("group.id=billing")) {
      var described =
          admin.describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true));
      assertThat(described.nodes().get()).hasSize(3);
      assertThat(described.authorizedOperations().get())
          .containsOnly(AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);

      assertThatThrownBy(
              admin
                      .alterConsumerGroupOffsets(
                          "billing", Map.of(ORDERS, new OffsetAndMetadata(0)))
                      .all()
                  ::get)
          .hasCauseInstanceOf(GroupAuthorizationException.class);
      assertThatThrownBy(admin.deleteConsumerGroups(List.of("billing")).all()::get)
          .hasCauseInstanceOf(GroupAuthorizationException.class);
      assertThatThrownBy(admin.deleteTopics(List.of("orders")).all()::get)
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      member.subscribe(List.of("orders"));
      assertThatThrownBy(() -> member.poll(Duration.ofSeconds(30)))
          .isInstanceOf(GroupAuthorizationException.class);
      consumer.assign(List.of(ORDERS));
      assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(30)))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void aTenantSeesOnlyItsOwnStreamsAndGroups() throws Exception {
    try (var admin = account("tenant").admin()) {
      assertThat(admin.listGroups().all().get())
          .map(group -> group.groupId())
          .containsExactly("billing");
      assertThat(
              admin
                  .describeLogDirs(List.of(1))
                  .allDescriptions()
                  .get()
                  .get(1)
                  .get("/node-1")
                  .replicaInfos()
                  .keySet())
          .map(TopicPartition::topic)
          .containsOnly("orders");
      assertThatThrownBy(admin.deleteConsumerGroups(List.of("billing")).all()::get)
          .hasCauseInstanceOf(GroupAuthorizationException.class);
      assertThatThrownBy(admin.describeAcls(AclBindingFilter.ANY).values()::get)
          .hasCauseInstanceOf(ClusterAuthorizationException.class);
    }
  }

  @Test
  void theMetricsHaveTheLagOfEachGroupThatTheirUserMaySee() throws Exception {
    var http = new AdminHttp(cluster, AdminHttp.trusting(account("tenant").authority()));

    assertThat(http.get(secrets.get("exporter").get("token").asString(), "/metrics/cluster"))
        .contains("shredlog_group_lag{group=\"orders-audit\",stream=\"orders\"} 7.0");
    assertThat(http.get(secrets.get("tenant").get("token").asString(), "/metrics/cluster"))
        .contains("shredlog_group_lag{group=\"billing\",stream=\"orders\"} 7.0")
        .doesNotContain("orders-audit", "payroll");
  }

  private static void add(String user, String... grant) {
    secrets.put(user, cluster.shredlog().json("user", "add", user));
    cluster.shredlog().run(Stream.concat(Stream.of("grant", user), Stream.of(grant)).toArray());
  }

  private static Account account(String user) {
    return Account.on(cluster, user)
        .withPassword(
            secrets.get(user).get("password").asString(),
            cluster.folder().resolve("config/authority.pem"));
  }

  private static String tool(String name, String arguments) {
    Account exporter = account("exporter");
    return Program.tool(
        cluster.scratch(),
        name,
        "%s --bootstrap-server %s --command-config %s"
            .formatted(arguments, cluster.bootstrap(), exporter.file(exporter.java())));
  }
}
