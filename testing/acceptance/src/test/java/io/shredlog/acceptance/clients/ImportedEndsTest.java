package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.benchmark.operator.Shredlog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** No client takes the end of a lagging copy for the end of the log. */
class ImportedEndsTest extends ImportingByPattern {
  private static final Duration BRIEFLY = Duration.ofSeconds(1);

  @Test
  void aReaderThatRestoresUpToTheEndGetsAllThatTheSourceHad() throws Exception {
    var log = create("a.log", 1);
    var table = new TopicPartition("a.table", 0);
    ApacheKafka.create(
        source, new NewTopic("a.table", 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    write(kafka.account("w"), "a.log", 0, 50);
    write(kafka.account("w"), "a.table", 0, 50);
    importing("a.*").orThrow();
    awaitChecked("a.log", 50);
    awaitChecked("a.table", 50);
    // The import may still ask for ends, but copies nothing.
    ApacheKafka.deny(source, ResourceType.TOPIC, "a.log", AclOperation.READ);
    ApacheKafka.deny(source, ResourceType.TOPIC, "a.table", AclOperation.READ);
    long later = System.currentTimeMillis();
    try (var producer = kafka.account("w").producer("transactional.id=job")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("a.log", 0, later, "k", "last")).get();
      producer.send(new ProducerRecord<>("a.table", 0, later, "k", "last")).get();
      producer.commitTransaction();
      // This waits for the markers.
      transact(producer, "a.log", 1, false);
    }

    try (var reader = Account.on(cluster, "r").consumer("isolation.level=read_committed")) {
      long end = reader.endOffsets(Set.of(log)).get(log);
      assertThat(end).isBetween(52L, 54L);
      assertThatThrownBy(() -> reader.offsetsForTimes(Map.of(log, later), BRIEFLY))
          .isInstanceOf(TimeoutException.class);
      try (var other = Account.on(cluster, "r").consumer()) {
        assertThatThrownBy(() -> other.endOffsets(Set.of(table), BRIEFLY))
            .isInstanceOf(TimeoutException.class);
      }

      source.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();

      assertThat(reader.endOffsets(Set.of(table))).containsValue(52L);
      assertThat(reader.offsetsForTimes(Map.of(log, later)).get(log).offset()).isEqualTo(50);
      reader.assign(List.of(log));
      Program.await(
          () -> reader.poll(Duration.ofMillis(100)).isEmpty() && reader.position(log) >= end,
          () -> "the end");
    }
  }

  @Test
  void aGroupThatStartsAtTheLatestIsGivenTheSourcesEnd() throws Exception {
    fill("d.log");
    importing("d.*").orThrow();
    awaitChecked("d.log", 50);
    startAtTheLatest("d.log");
    ApacheKafka.deny(source, ResourceType.TOPIC, "d.log", AclOperation.READ);
    write(kafka.account("w"), "d.log", 0, 5);

    long given = committedHere("mailer", new TopicPartition("d.log", 0));

    source.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();
    assertThat(given).isEqualTo(55);
  }

  @Test
  void andOneThatCameWithCopiedPositionsReadsAnAddedPartitionFromItsStart() throws Exception {
    fill("e.log");
    var first = new TopicPartition("e.log", 0);
    commitAtSource("mailer", first, 20);
    importing("e.*").orThrow();
    awaitChecked("e.log", 50);
    startAtTheLatest("e.log");
    assertThat(committedHere("mailer", first)).isEqualTo(20);
    source.createPartitions(Map.of("e.log", NewPartitions.increaseTo(2))).all().get();
    write(kafka.account("w"), "e.log", 1, 10);
    awaitChecked("e.log", 60);

    assertThat(committedHere("mailer", new TopicPartition("e.log", 1))).isZero();
  }

  private static void startAtTheLatest(String stream) {
    shredlog.run(
        "consumer", "set", "mailer", "--stream", stream, "--reads", "open", "--start", "latest");
  }

  @Test
  void withoutItsSourceAStreamHasAnEndOnlyOnTheOperatorsWord() throws Exception {
    fill("b.lost");
    var partition = Set.of(new TopicPartition("b.lost", 0));
    importTopic("b.lost");
    awaitChecked("b.lost", 50);
    deleteAt(source, "b.lost");

    try (var reader = Account.on(cluster, "r").consumer()) {
      assertThatThrownBy(() -> reader.endOffsets(partition, BRIEFLY))
          .isInstanceOf(TimeoutException.class);
      shredlog.run("stream", "accept-positions", "b.lost", "--all", "--yes");
      assertThat(reader.endOffsets(partition)).containsValue(50L);
    }
  }

  @Test
  void noOtherFamilyOfClientsIsToldTheCopysEnd() throws Exception {
    fill("c.log");
    importing("c.*").orThrow();
    awaitChecked("c.log", 50);
    ApacheKafka.deny(source, ResourceType.TOPIC, "c.log", AclOperation.READ);
    write(kafka.account("w"), "c.log", 0, 5);
    write(kafka.account("w"), "c.log", 0, 5);
    var settings = Account.on(cluster, "r").environment();

    try (var js =
            new Program(
                cluster.scratch(),
                StockClient.KAFKAJS.script("end", "c.log"),
                settings,
                List.of());
        var python =
            new Program(
                cluster.scratch(),
                StockClient.KAFKA_PYTHON.script("end", "c.log"),
                settings,
                List.of())) {
      js.awaitLines(1);
      python.awaitLines(1);
      assertThat(
              Shredlog.execute("kcat", "-Q", "-b", cluster.bootstrap(), "-t", "c.log:0:-1").text())
          .contains("offset 60");
      source.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();

      assertThat(js.succeed().lines()).containsExactly("asking", "60");
      assertThat(python.succeed().lines()).containsExactly("asking", "60");
    }
  }
}
