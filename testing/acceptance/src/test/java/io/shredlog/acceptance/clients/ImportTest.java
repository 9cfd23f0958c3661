package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Bringing topics over from a real Apache Kafka. */
class ImportTest extends Importing {
  @Test
  void transactionsLeaveGapsThatSurviveAMigration() throws Exception {
    TopicPartition partition = create("gaps", 1);
    try (var producer = kafka.account("w").producer("transactional.id=t")) {
      producer.initTransactions();
      transact(producer, "gaps", 2, true);
      transact(producer, "gaps", 3, false);
      transact(producer, "gaps", 1, true);
    }
    importTopic("gaps");
    awaitCaughtUp("gaps");
    shredlog.run("migrate", "run", "gaps", "--policy", policy, "--yes");

    assertThat(read(Account.on(cluster, "r"), "gaps", 1, 3))
        .isEqualTo(read(kafka.account("r"), "gaps", 1, 3));
    try (var consumer = Account.on(cluster, "r").consumer()) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 3);
      assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(7);
    }
    shredlog.run("stream", "promote", "gaps", "--yes");
    assertThat(write(Account.on(cluster, "w"), "gaps", 0, 1)).isEqualTo(9);
    for (StockClient client :
        List.of(StockClient.KAFKAJS, StockClient.KAFKA_PYTHON, StockClient.KCAT)) {
      try (Program reader = client.consume(Account.on(cluster, client.id()), "gaps")) {
        assertThat(reader.awaitLines(4)).hasSize(4);
      }
    }
    assertThat(alarmsOn("gaps")).isEmpty();
  }

  @Test
  void aLiveTopicIsSealedOnTheWayInThroughCrashesAndPromoted() throws Exception {
    create("live", 3);
    var stopping = new AtomicBoolean();
    CompletableFuture<Integer> written =
        CompletableFuture.supplyAsync(() -> load("live", stopping));
    try {
      shredlog.run(
          "stream",
          "import",
          "live",
          "--from",
          kafka.securedAddress(),
          "--topic",
          "live",
          "--source-config",
          kafka.securedSettings("right"),
          "--policy",
          policy);
      for (int node = 0; node < 3; node++) {
        long before = checked("live");
        cluster.nodes().get(node).kill();
        Program.await(() -> checked("live") > before + 3000, () -> status("live").toString());
        cluster.restart();
      }
      assertThat(shredlog.attempt("stream", "promote", "live", "--yes").exitCode()).isNotZero();
    } finally {
      stopping.set(true);
    }
    int count = written.get();
    try (var moved = Account.on(cluster, "w").producer()) {
      Future<RecordMetadata> waiting = moved.send(order("live", 0, count));
      awaitCaughtUp("live");
      assertThat(waiting).isNotDone();
      assertThat(read(Account.on(cluster, "r"), "live", 3, count))
          .isEqualTo(read(kafka.account("r"), "live", 3, count));

      shredlog.run("stream", "promote", "live", "--yes");

      assertThat(waiting.get().offset()).isEqualTo((count + 2) / 3);
    }
    assertThat(checked("live")).isEqualTo(count);
    assertThat(new DiskScan(Orders.CANARY + " live").all(cluster.folder())).isEmpty();
    assertThat(shredlog.json("copy", "list").toString()).contains("import-source");
    assertThat(filesWith("password=\"right\"")).isEmpty();

    write(kafka.account("straggler"), "live", 1, 1);
    awaitAlarm("live", "source-written");

    long generation = shredlog.json("keeper", "status").get("generation").asLong();
    String source = status("live").get("copy_id").asString();
    shredlog.run("copy", "write-off", source, "--reason", "deleted", "--yes");
    Program.await(
        () -> shredlog.attempt("stream", "import-status", "live").exitCode() != 0,
        () -> "the import goes on");
    assertThat(shredlog.json("keeper", "status").get("generation").asLong())
        .as("the root that reached the credentials is replaced")
        .isGreaterThan(generation);
    awaitEndOfAlarm("live", "source-written");
  }

  private static List<Path> filesWith(String text) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path file : Folders.files(cluster.folder())) {
      try {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      } catch (NoSuchFileException _) {
        // A running node replaces its files.
      }
    }
    return found;
  }

  @Test
  void aGroupResumesAtItsSourceOffsetAndStopsFollowingOnceItCommitsHere() throws Exception {
    TopicPartition partition = create("moving", 1);
    write(kafka.account("w"), "moving", 0, 100);
    importTopic("moving");
    awaitCaughtUp("moving");

    commitAtSource("mover", partition, 40);
    try (var consumer = Account.on(cluster, "mover").consumer("max.poll.records=1")) {
      consumer.subscribe(List.of("moving"));
      assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(40);
      consumer.commitSync();
    }
    commitAtSource("mover", partition, 7);
    commitAtSource("stayer", partition, 9);

    assertThat(committedHere("stayer", partition)).isEqualTo(9);
    assertThat(committedHere("mover", partition)).isEqualTo(41);
  }

  @Test
  void aGroupThatMovesWhileTheSourceIsSlowWaitsForItsLastCommit() throws Exception {
    TopicPartition partition = create("slow", 1);
    write(kafka.account("w"), "slow", 0, 100);
    importTopic("slow");
    commitAtSource("patient", partition, 10);
    assertThat(committedHere("patient", partition)).isEqualTo(10);

    commitAtSource("patient", partition, 20);
    var thawed = kafka.freezeFor(Duration.ofSeconds(5));

    assertThat(committedHere("patient", partition)).isEqualTo(20);
    thawed.join();
  }

  @Test
  void aGroupAheadOfTheImportWaitsAndPromotionIsRefusedUntilCaughtUp() throws Exception {
    TopicPartition partition = create("ahead", 1);
    write(kafka.account("w"), "ahead", 0, 4);
    try (var open = kafka.account("w").producer("transactional.id=open");
        var consumer = Account.on(cluster, "eager").consumer()) {
      open.initTransactions();
      open.beginTransaction();
      open.send(order("ahead", 0, 4)).get();
      write(kafka.account("w"), "ahead", 0, 6);
      commitAtSource("eager", partition, 10);
      importTopic("ahead");
      consumer.subscribe(List.of("ahead"));
      Program.await(() -> checked("ahead") == 4, () -> status("ahead").toString());

      assertThat(status("ahead").path("offsets_to_copy").asLong()).isEqualTo(7);
      assertThat(consumer.poll(Duration.ofSeconds(3))).isEmpty();
      assertThat(shredlog.attempt("stream", "promote", "ahead", "--yes").text())
          .contains("7 offsets behind");

      open.commitTransaction();
      assertThat(Polls.records(consumer, 1))
          .extracting(ConsumerRecord::offset)
          .containsExactly(10L);
    }
  }

  @Test
  void emptyPartitionsKeepTheirOffsets() throws Exception {
    TopicPartition trimmed = create("empty", 2);
    write(kafka.account("w"), "empty", 0, 50);
    source.deleteRecords(Map.of(trimmed, RecordsToDelete.beforeOffset(50))).all().get();
    importTopic("empty");
    shredlog.run("stream", "promote", "empty", "--yes");
    shredlog.run("migrate", "run", "empty", "--policy", policy, "--yes");

    assertThat(write(Account.on(cluster, "w"), "empty", 0, 1)).isEqualTo(50);
    assertThat(write(Account.on(cluster, "w"), "empty", 1, 1)).isZero();
    assertThat(read(Account.on(cluster, "r"), "empty", 2, 2)).hasSize(2);
  }

  @Test
  void aSourceThatWasTrimmedOrRecreatedStopsTheImport() throws Exception {
    TopicPartition trimmed = create("trimmed", 1);
    create("recreated", 1);
    for (String topic : List.of("trimmed", "recreated")) {
      write(kafka.account("w"), topic, 0, 100);
      importTopic(topic);
      awaitCaughtUp(topic);
    }

    Server.killTogether(cluster.nodes());
    write(kafka.account("w"), "trimmed", 0, 200);
    source.deleteRecords(Map.of(trimmed, RecordsToDelete.beforeOffset(200))).all().get();
    source.deleteTopics(List.of("recreated")).all().get();
    create("recreated", 1);
    write(kafka.account("w"), "recreated", 0, 300);
    cluster.restart();

    assertThat(awaitAlarm("trimmed", "import-stopped")).contains("no longer has offset 100");
    assertThat(awaitAlarm("recreated", "import-stopped")).contains("made again");
    try (var consumer = Account.on(cluster, "r").consumer()) {
      var both = List.of(trimmed, new TopicPartition("recreated", 0));
      assertThat(consumer.endOffsets(both).values()).containsOnly(100L);
    }
  }

  @Test
  void anEventThatThePolicyRefusesStopsTheImportUntilAnAmendment() throws Exception {
    create("untidy", 1);
    write(kafka.account("w"), "untidy", 0, 5);
    try (var producer = kafka.account("w").producer()) {
      producer.send(new ProducerRecord<>("untidy", "{" + Orders.CANARY)).get();
    }

    importTopic("untidy", "--policy", policy);

    assertThat(awaitAlarm("untidy", "import-stopped"))
        .contains("offset 5 of partition 0")
        .doesNotContain(Orders.CANARY);

    String amended = Files.readString(policy) + "unattributed: quarantine\n";
    Path file = Files.writeString(cluster.scratch().resolve("amended.yaml"), amended);
    shredlog.run("policy", "apply", "untidy", "--policy", file, "--yes");
    importTopic("untidy");
    awaitCaughtUp("untidy");
    awaitEndOfAlarm("untidy", "import-stopped");
    assertThat(checked("untidy")).isEqualTo(6);
  }

  @Test
  void anEventThatIsTooLargeStopsTheImportWithAdviceThatHelps() throws Exception {
    create("huge", 1);
    write(kafka.account("w"), "huge", 0, 2);
    try (var producer =
        kafka
            .account("w")
            .producer(
                "compression.type=zstd", "max.request.size=60000000", "buffer.memory=70000000")) {
      producer.send(new ProducerRecord<>("huge", "x".repeat(55_000_000))).get();
    }

    importTopic("huge");

    assertThat(awaitAlarm("huge", "import-stopped"))
        .contains("offset 2 of partition 0", "kafka-delete-records");
  }

  @Test
  void aSealingImportWaitsForTheRegistryAndWritesNothingInTheClear() throws Exception {
    create("keyless", 1);
    importTopic("keyless", "--policy", policy);
    write(kafka.account("w"), "keyless", 0, 1);
    awaitCaughtUp("keyless");

    Server.killTogether(cluster.keepers());
    try {
      Time.sleep(Duration.ofSeconds(6));
      write(kafka.account("w"), "keyless", 0, 999);
      awaitAlarm("keyless", "import-stalled");
    } finally {
      cluster.restart();
    }

    awaitCaughtUp("keyless");
    assertThat(checked("keyless")).isEqualTo(1000);
    assertThat(new DiskScan(Orders.CANARY + " keyless").all(cluster.folder())).isEmpty();
  }

  @Test
  void aWrongTopicOrPasswordIsNamedAndMakesNoStream() throws Exception {
    create("guarded", 1);

    var noTopic =
        shredlog.attempt(
            "stream", "import", "none", "--from", kafka.account("").bootstrap(), "--topic", "typo");
    var noLogin =
        shredlog.attempt(
            "stream",
            "import",
            "none",
            "--from",
            kafka.securedAddress(),
            "--topic",
            "guarded",
            "--source-config",
            kafka.securedSettings("hunter2"));

    assertThat(noTopic.text()).contains("There is no topic 'typo'");
    assertThat(noLogin.text()).contains("login").doesNotContain("hunter2");
    assertThat(shredlog.json("stream", "list").toString()).doesNotContain("\"none\"");
  }

  @Test
  void anUnreachableSourceRaisesAnAlarmAndTheImportGoesOnWhenItReturns() throws Exception {
    create("outage", 1);
    importTopic("outage");

    kafka.stop();
    try {
      assertThat(awaitAlarm("outage", "import-stalled")).contains("Check that it is up");
    } finally {
      kafka.start();
    }
    write(kafka.account("w"), "outage", 0, 10);

    assertThat(read(Account.on(cluster, "r"), "outage", 1, 10)).hasSize(10);
    awaitEndOfAlarm("outage", "import-stalled");
  }

  @Test
  void aStreamWhoseSourceIsLostIsPromotedOnlyOnTheOperatorsWord() throws Exception {
    create("orphan", 1);
    write(kafka.account("w"), "orphan", 0, 50);
    importTopic("orphan");
    awaitCaughtUp("orphan");
    source.deleteTopics(List.of("orphan")).all().get();
    Program.await(() -> status("orphan").has("problem"), () -> "the source's loss");

    assertThat(shredlog.attempt("stream", "promote", "orphan", "--yes").exitCode()).isNotZero();
    shredlog.run("stream", "promote", "orphan", "--source-lost", "--yes");

    assertThat(write(Account.on(cluster, "w"), "orphan", 0, 1)).isEqualTo(1_000_000_000_050L);
    assertThat(read(Account.on(cluster, "r"), "orphan", 1, 51)).hasSize(51);
  }

  @Test
  void anEmptyPartitionOfASecondImportKeepsItsGroupsPositionInRange() throws Exception {
    create("retried", 2);
    write(kafka.account("w"), "retried", 0, 10);
    importTopic("retried");
    awaitCaughtUp("retried");
    shredlog.run("stream", "delete", "retried", "--yes");
    importTopic("retried");
    awaitCaughtUp("retried");
    shredlog.run("stream", "promote", "retried", "--yes");

    assertThat(write(Account.on(cluster, "w"), "retried", 1, 3)).isZero();
  }

  private static int load(String topic, AtomicBoolean stopping) {
    int count = 0;
    var failure = new AtomicReference<Exception>();
    try (var producer = kafka.account("load").producer("compression.type=lz4")) {
      while (!stopping.get()) {
        for (int i = 0; i < 20; i++, count++) {
          producer.send(
              order(topic, count % 3, count), (_, error) -> failure.compareAndSet(null, error));
        }
        Time.sleep(Duration.ofMillis(5));
      }
    }
    assertThat(failure.get()).as("a send that the source refused").isNull();
    return count;
  }
}
