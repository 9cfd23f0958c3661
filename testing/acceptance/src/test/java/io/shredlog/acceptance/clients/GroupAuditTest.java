package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** What Kafka's clients do to a group's offsets from outside it is on the audit trail. */
class GroupAuditTest extends SharedCluster {
  @Test
  void aToolsChangesAreAllRecordedAndAConsumersProgressOnce() throws Exception {
    cluster.shredlog().run("stream", "create", "s", "--partitions", 2, "--no-personal-data");
    var first = new TopicPartition("s", 0);
    var second = new TopicPartition("s", 1);
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", cluster.bootstrap()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      for (int event = 0; event < 5; event++) {
        producer.send(new ProducerRecord<>("s", 1, null, new byte[1])).get();
      }
    }
    Map<String, Object> own =
        Map.of(
            "bootstrap.servers",
            cluster.bootstrap(),
            "group.id",
            "own",
            "enable.auto.commit",
            false);
    try (var consumer =
        new KafkaConsumer<>(own, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(List.of(second));
      consumer.seek(second, 0);
      while (consumer.position(second) < 5) {
        consumer.poll(Duration.ofMillis(100));
      }
      for (int offset : List.of(1, 2, 3, 5, 5, 4, 60)) {
        consumer.commitSync(Map.of(second, new OffsetAndMetadata(offset)));
      }
    }
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrap()))) {
      for (int offset : List.of(7, 9)) {
        var moved = Map.of(first, new OffsetAndMetadata(offset));
        admin.alterConsumerGroupOffsets("billing", moved).all().get();
      }
      admin.deleteConsumerGroupOffsets("billing", Set.of(first)).all().get();
      admin.deleteConsumerGroups(List.of("own")).all().get();
    }

    Program.await(
        () ->
            trail().lines().filter(line -> line.matches(".*done.*group=(own|billing).*")).count()
                >= 8,
        GroupAuditTest::trail);
    assertThat(trail())
        .contains("s/0@7", "s/0@9", "offsets delete", "group delete", "s/1@1", "s/1@4", "s/1@60")
        .doesNotContain("s/1@2", "s/1@3");
    assertThat(trail().lines().filter(line -> line.matches(".*done.*s/1@5.*")))
        .as("the one record of its progress, made before it went back")
        .singleElement()
        .matches(line -> line.matches(".*commits=3\\b.*"));
  }

  @Test
  void aToolsSecondResetOverOneConnectionIsRecordedWhateverItsName() throws Exception {
    cluster.shredlog().run("stream", "create", "t", "--partitions", 1, "--no-personal-data");
    Map<String, Object> named = Map.of("bootstrap.servers", cluster.bootstrap(), "client.id", "ui");
    try (var admin = Admin.create(named)) {
      for (int offset : List.of(3, 4)) {
        var moved = Map.of(new TopicPartition("t", 0), new OffsetAndMetadata(offset));
        admin.alterConsumerGroupOffsets("search", moved).all().get();
      }
    }

    Program.await(() -> trail().contains("t/0@3"), GroupAuditTest::trail);
    Time.sleep(Duration.ofSeconds(2));
    assertThat(trail()).contains("t/0@4");
  }

  @Test
  void aSecondSkipIsRecordedThoughAnotherGroupOfTheSameNameHasReadThatFar() throws Exception {
    cluster.shredlog().run("stream", "create", "u", "--partitions", 1, "--no-personal-data");
    var partition = new TopicPartition("u", 0);
    Map<String, Object> named =
        Map.of("bootstrap.servers", cluster.bootstrap(), "client.id", "app");
    try (var producer =
            new KafkaProducer<>(named, new ByteArraySerializer(), new ByteArraySerializer());
        var reader =
            new KafkaConsumer<>(named, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        var admin = Admin.create(named)) {
      for (int event = 0; event < 5; event++) {
        producer.send(new ProducerRecord<>("u", new byte[1])).get();
      }
      reader.assign(List.of(partition));
      reader.seek(partition, 0);
      while (reader.position(partition) < 5) {
        reader.poll(Duration.ofMillis(100));
      }
      for (int offset : List.of(1, 4)) {
        admin
            .alterConsumerGroupOffsets("fraud", Map.of(partition, new OffsetAndMetadata(offset)))
            .all()
            .get();
      }
    }

    Program.await(() -> trail().contains("u/0@1"), GroupAuditTest::trail);
    Time.sleep(Duration.ofSeconds(2));
    assertThat(trail()).contains("u/0@4");
  }

  @Test
  void aProgramThatCommitsForOthersDoesNotFillTheTrail() {
    cluster.shredlog().run("stream", "create", "v", "--partitions", 1, "--no-personal-data");
    try (var committer = Account.on(cluster, "relay").consumer()) {
      for (int offset = 1; offset <= 200; offset++) {
        committer.commitSync(Map.of(new TopicPartition("v", 0), new OffsetAndMetadata(offset)));
      }
    }

    Program.await(() -> trail().contains("v/0@200"), GroupAuditTest::trail);
    assertThat(trail().lines().filter(line -> line.matches(".*done.*group=relay.*")))
        .hasSizeLessThan(30);
  }

  private static String trail() {
    return cluster.shredlog().run("audit", "list").out();
  }
}
