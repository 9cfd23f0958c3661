package io.shredlog.acceptance.clients;

import org.apache.kafka.common.acl.AclBindingFilter;
import io.shredlog.benchmark.operator.Server;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeAll;
import static org.assertj.core.api.Assertions.assertThat;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.clients.producer.Producer;
import io.shredlog.benchmark.operator.LocalCluster;
import java.util.List;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;
import io.shredlog.acceptance.upgrade.EarlierRelease;
import org.apache.kafka.clients.admin.NewTopic;
import tools.jackson.databind.JsonNode;
import java.util.stream.Stream;
import java.util.regex.Pattern;
import org.apache.kafka.common.acl.AccessControlEntry;
import java.util.TreeMap;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import java.util.Comparator;
import java.util.ArrayList;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import java.util.stream.IntStream;
import io.shredlog.benchmark.operator.Http;
import java.util.function.Supplier;
import org.apache.kafka.common.serialization.StringDeserializer;
import java.util.Set;
import org.junit.jupiter.params.provider.ValueSource;
import java.util.Collections;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.junit.jupiter.api.AfterAll;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.admin.ConfigEntry;
import io.shredlog.acceptance.Clusters;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import io.shredlog.benchmark.operator.Shredlog;
import java.util.HashSet;
import java.util.Random;
import java.util.function.Predicate;
import org.apache.kafka.common.resource.PatternType;
import java.nio.file.Files;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import io.shredlog.benchmark.operator.Folders;
import org.apache.kafka.common.TopicPartition;
/** The last step of a move. Each test has a prefix of its own. */
class SourceDeletionTest extends ImportingByPattern {
  @Test
  void noTopicIsOfferedForDeletionWhileThatWouldLoseEvents() throws Exception {
    fill("a-done", "a-remade", "a-followed", "a-grown");
    importing("a-*").orThrow();
    withSource(List.of("stream", "import", "second", "--topic", "a-followed")).orThrow();
    awaitChecked("a-grown", 50);
    assertThat(promoting("a-*").orThrow().text()).contains("--topic '(a-done|a-grown|a-remade)'");
    deleteAt(source, "a-remade");
    fill("a-remade");
    write(kafka.account("w"), "a-grown", 0, 1);

    assertThat(shredlog.run("stream", "import-status", "--match", "a-*").text())
        .contains("--topic '(a-done)'", "a-remade: The topic was deleted and made again");
    assertThat(finishing("a-remade").text()).contains("made again").doesNotContain("Delete it there");

    shredlog.run("stream", "promote", "second", "--yes");
    assertThat(promoting("a-*").text()).contains("--topic '(a-done|a-followed)'");
  }

  @Test
  void aGroupThatMovesOnlyAfterTheDeletionResumesAtItsLastCommit() throws Exception {
    fill("b-read");
    var partition = new TopicPartition("b-read", 0);
    commitAtSource("monthly", partition, 7);
    importing("b-*").orThrow();
    awaitChecked("b-read", 50);
    promoting("b-*").orThrow();
    deleteAt(source, "b-read");

    try (var _ = StockClient.KCAT.consume(Account.on(cluster, "monthly"), "b-read")) {
      assertThat(awaitAlarm("b-read", "group-waiting")).contains("monthly", "accept-positions");
    }
    awaitFinish("b-*");

    assertThat(committedHere("monthly", partition)).isEqualTo(7);
  }

  @Test
  void aBrokerThatHidesItsDisksDoesNotCountAsEmpty() throws Exception {
    fill("c-gone");
    importing("c-*").orThrow();
    awaitChecked("c-gone", 50);
    promoting("c-*").orThrow();
    deleteAt(source, "c-gone");
    ApacheKafka.deny(source, ResourceType.CLUSTER, "kafka-cluster", AclOperation.DESCRIBE);

    String refusal = finishing("c-*").text();
    source.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();

    assertThat(refusal).contains("doesn't say what is on its disks");
    awaitFinish("c-*");
  }
}
