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
/** No consumer gets past a tombstone that an import has missed, though it never asks for the end. */
class MissedDeletionTest extends SharedCluster {
  @Test
  void everyClientWaitsBeforeTheHoleUntilTheOperatorAcceptsIt() throws Exception {
    var readers = new ArrayList<Program>();
    try (var kafka = new ApacheKafka(cluster.scratch(), 1, "log.cleaner.enable=true", "log.cleaner.backoff.ms=100");
        var admin = kafka.account("admin").admin();
        var producer = kafka.account("shop").producer()) {
      Account source = kafka.account("shop");
      Tables.createEagerlyCleaned(source, "rows", 100);
      producer.send(new ProducerRecord<>("rows", "8", "row")).get();
      Tables.run(cluster, "stream import rows --keep-all --from %s --source-config %s".formatted(kafka.securedAddress(), kafka.securedSettings("right")));
      for (var client : List.of(StockClient.JAVA_CLASSIC, StockClient.KCAT, StockClient.KAFKA_PYTHON, StockClient.KAFKAJS)) {
        readers.add(client.consume(Account.on(cluster, client.id()), "rows"));
      }
      readers.forEach(reader -> reader.awaitLines(1));

      ApacheKafka.deny(admin, ResourceType.TOPIC, "rows", AclOperation.READ);
      // This ends any fetch that began before the denial.
      producer.send(new ProducerRecord<>("rows", "8", "row")).get();
      Tables.awaitCleaning(source, "rows", row -> row.offset() == 0);
      producer.send(new ProducerRecord<>("rows", "8", null));
      producer.send(new ProducerRecord<>("rows", "9", "later")).get();
      Tables.awaitCleaning(source, "rows", row -> row.key().equals("8"));
      admin.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();
      Supplier<String> status = () -> cluster.shredlog().attempt("stream", "import-status", "rows").text();
      Program.await(() -> status.get().contains("A deleted row could come back"), status);

      readers.forEach(reader -> assertThat(reader.lines()).doesNotContain("later"));
      Tables.run(cluster, "stream promote rows --source-lost --yes");
      readers.forEach(reader -> Program.await(() -> reader.lines().contains("later"), reader::errors));
    } finally {
      readers.forEach(Program::close);
    }
  }
}
