package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Stock clients' transactions, on real processes. */
class TransactionalClientsTest extends SharedCluster {
  @BeforeAll
  static void sayWhatTheTopicsHold() {
    cluster.shredlog().run("stream", "rule", "add", "*", "--no-personal-data");
  }

  private static Account withTopics(String name, String... topics) throws Exception {
    Account account = Account.on(cluster, name);
    try (var admin = account.admin()) {
      admin
          .createTopics(Stream.of(topics).map(topic -> new NewTopic(topic, 2, (short) 3)).toList())
          .all()
          .get();
    }
    return account;
  }

  @Test
  void offsetsAndEventsShareTheirTransactionsFateThroughARestart() throws Exception {
    Account account = withTopics("java", "ledger");
    var ledger = new TopicPartition("ledger", 0);
    try (var admin = account.admin();
        var consumer = account.consumer();
        var producer = account.producer("transactional.id=java", "transaction.timeout.ms=3600000");
        var next = account.producer("transactional.id=java")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("ledger", 0, null, "aborted")).get();
      producer.sendOffsetsToTransaction(
          Map.of(ledger, new OffsetAndMetadata(7)), consumer.groupMetadata());
      var open = admin.describeTransactions(List.of("java")).description("java").get();
      assertThat(open.state()).isEqualTo(TransactionState.ONGOING);
      assertThat(open.topicPartitions()).containsExactly(ledger);
      assertThat(admin.listTransactions().all().get())
          .anyMatch(one -> one.transactionalId().equals("java"));
      assertThat(
              admin
                  .describeProducers(List.of(ledger))
                  .partitionResult(ledger)
                  .get()
                  .activeProducers()
                  .getFirst()
                  .currentTransactionStartOffset())
          .hasValue(0);

      cluster.nodes().subList(0, 3).forEach(node -> node.kill());
      cluster.restart();
      producer.abortTransaction();
      assertThat(consumer.committed(Set.of(ledger)).get(ledger)).isNull();

      producer.beginTransaction();
      producer.send(new ProducerRecord<>("ledger", 0, null, "committed"));
      producer.sendOffsetsToTransaction(
          Map.of(ledger, new OffsetAndMetadata(1)), consumer.groupMetadata());
      producer.commitTransaction();
      assertThat(consumer.committed(Set.of(ledger)).get(ledger).offset()).isEqualTo(1);
      consumer.assign(List.of(ledger));
      consumer.seek(ledger, 0);
      assertThat(Polls.values(consumer, 1)).containsExactly("committed");

      next.initTransactions();
      producer.beginTransaction();
      assertThatThrownBy(producer.send(new ProducerRecord<>("ledger", 0, null, "fenced"))::get)
          .hasCauseInstanceOf(ProducerFencedException.class);
    }
  }

  @Test
  void afterAnAbortFranzGoIsAskedToSendAgainByACodeThatItRetriesAtOnce() throws Exception {
    Account account = withTopics("kgo", "again");
    try (var admin = account.admin();
        var producer = account.producer("transactional.id=kgo")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("again", 0, null, "aborted")).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("again", 0, null, "first")).get();
      var holder = admin.describeTransactions(List.of("kgo")).description("kgo").get();
      var batch =
          MemoryRecords.withTransactionalRecords(
              Compression.NONE,
              holder.producerId(),
              (short) holder.producerEpoch(),
              2,
              new SimpleRecord(new byte[1]));
      var append = new Requests("again", "kgo").produce(batch).setTransactionalId("kgo");
      var topic = admin.describeTopics(List.of("again")).allTopicNames().get().get("again");
      int leader = topic.partitions().getFirst().leader().id();

      for (String library : List.of("other", "kgo")) {
        try (var wire =
            new Wire(SocketFactory.getDefault(), cluster.bootstrap(), leader - 1, "kgo")) {
          wire.call(
              new ApiVersionsRequestData()
                  .setClientSoftwareName(library)
                  .setClientSoftwareVersion("1"),
              3);
          assertThat(wire.call(append, 9).orElseThrow().errorCounts())
              .containsOnlyKeys(
                  library.equals("kgo") ? Errors.REQUEST_TIMED_OUT : Errors.NOT_ENOUGH_REPLICAS);
        }
      }
      producer.abortTransaction();
    }
  }

  @Test
  void delayedOffsetsJoinNoLaterTransactionAndAnOperatorCanAbortOne() throws Exception {
    Account account = withTopics("late", "late");
    var late = new TopicPartition("late", 0);
    try (var admin = account.admin();
        var consumer = account.consumer();
        var producer = account.producer("transactional.id=late")) {
      consumer.commitSync(Map.of(late, new OffsetAndMetadata(3)));
      int node =
          admin.describeConsumerGroups(List.of("late")).all().get().get("late").coordinator().id();
      try (var old = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node - 1, "late")) {
        producer.initTransactions();
        producer.beginTransaction();
        producer.sendOffsetsToTransaction(
            Map.of(late, new OffsetAndMetadata(7)), consumer.groupMetadata());
        producer.abortTransaction();
        producer.beginTransaction();
        producer.sendOffsetsToTransaction(
            Map.of(late, new OffsetAndMetadata(4)), consumer.groupMetadata());
        var holder = admin.describeTransactions(List.of("late")).description("late").get();
        var offsets = List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(7));
        var delayed =
            new TxnOffsetCommitRequestData()
                .setTransactionalId("late")
                .setGroupId("late")
                .setProducerId(holder.producerId())
                .setProducerEpoch((short) holder.producerEpoch())
                .setTopics(
                    List.of(
                        new TxnOffsetCommitRequestTopic().setName("late").setPartitions(offsets)));
        assertThat(old.call(delayed, 2).orElseThrow().errorCounts())
            .containsOnlyKeys(Errors.UNKNOWN_TOPIC_OR_PARTITION);
      }
      producer.commitTransaction();

      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(late, new OffsetAndMetadata(9)), consumer.groupMetadata());
      assertThat(cluster.shredlog().json("transaction", "list").toString()).contains("\"late\"");
      cluster.shredlog().run("transaction", "abort", "late", "--yes");
      assertThat(consumer.committed(Set.of(late)).get(late).offset()).isEqualTo(4);
    }
  }

  @Test
  void theAuditTrailDoesNotSayThatAbortedOffsetsWereSet() throws Exception {
    Account account = withTopics("undone", "undone");
    try (var consumer = account.consumer();
        var producer = account.producer("transactional.id=undoer")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition("undone", 0), new OffsetAndMetadata(7)),
          consumer.groupMetadata());
      producer.abortTransaction();
    }

    Supplier<List<String>> records =
        () ->
            cluster
                .shredlog()
                .run("audit", "list")
                .out()
                .lines()
                .filter(line -> line.contains("undone/0@7"))
                .toList();
    Program.await(() -> !records.get().isEmpty(), () -> "its record");
    assertThat(records.get())
        .allSatisfy(line -> assertThat(line).contains("offsets send", "undoer"));
  }

  @Test
  void javaGoesOnAfterItsTransactionWasAbortedForIt() throws Exception {
    Account account = withTopics("slow", "slow");
    try (var producer =
            account.producer("transactional.id=slow", "transaction.timeout.ms=3600000");
        var consumer = account.consumer()) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("slow", 0, null, "first")).get();
      // This takes the path of a timeout.
      cluster.shredlog().run("transaction", "abort", "slow", "--yes");
      assertThatThrownBy(producer.send(new ProducerRecord<>("slow", 0, null, "second"))::get)
          .hasCauseInstanceOf(InvalidProducerEpochException.class);
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("slow", 0, null, "committed"));
      producer.commitTransaction();

      consumer.assign(List.of(new TopicPartition("slow", 0)));
      assertThat(Polls.values(consumer, 1)).containsExactly("committed");
    }
  }

  /** It aborts a transaction whose adds got no answer, and takes a refusal of that for fatal. */
  @Test
  void librdkafkasAbortOfATransactionThatNeverBeganSucceedsAndUndoesNoCommit() throws Exception {
    Account account = withTopics("unbegun", "unbegun");
    try (var admin = account.admin();
        var producer = account.producer("transactional.id=unbegun")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("unbegun", 0, null, "committed"));
      producer.commitTransaction();
      var holder = admin.describeTransactions(List.of("unbegun")).description("unbegun").get();
      try (var wire =
          new Wire(
              SocketFactory.getDefault(),
              cluster.bootstrap(),
              holder.coordinatorId() - 1,
              "unbegun")) {
        wire.call(
            new ApiVersionsRequestData()
                .setClientSoftwareName("librdkafka")
                .setClientSoftwareVersion("2.0.2"),
            3);
        var abort =
            new EndTxnRequestData()
                .setTransactionalId("unbegun")
                .setProducerId(holder.producerId())
                .setProducerEpoch((short) holder.producerEpoch());

        assertThat(wire.call(abort, 1).orElseThrow().errorCounts()).containsOnlyKeys(Errors.NONE);
      }
      assertThat(
              admin.describeTransactions(List.of("unbegun")).description("unbegun").get().state())
          .isIn(TransactionState.PREPARE_COMMIT, TransactionState.COMPLETE_COMMIT);
    }
  }

  @Test
  void kafkajsCommitsOffsetsInItsFirstTransactionAndAfterAnAbort() throws Exception {
    Account account = withTopics("offsets", "offsets");
    String script = Program.CLIENTS.resolve("kafkajs_send_offsets.js").toString();
    start(account, List.of("node", script, "offsets")).succeed();

    var partition = new TopicPartition("offsets", 0);
    try (var consumer = account.consumer()) {
      assertThat(consumer.committed(Set.of(partition)).get(partition).offset()).isEqualTo(3);
    }
  }

  @Test
  void librdkafkaGoesOnAfterALateWriteIsRefused() throws Exception {
    Path policy = Orders.policyIn(cluster.scratch());
    Path strict =
        Files.writeString(
            policy.resolveSibling("strict.yaml"),
            Files.readString(policy) + "late_writes: refuse\n");
    cluster.shredlog().run("stream", "create", "strict", "--policy", strict);
    cluster.shredlog().run("erase", "17", "--until", "key-destroyed", "--yes");
    String living = Orders.order("w", 1, "18");
    List<String> command =
        List.of(
            "/usr/bin/python3",
            Program.CLIENTS.resolve("refused_in_transaction.py").toString(),
            "strict",
            living,
            Orders.order("w", 2, "17"),
            living,
            living);

    assertThat(start(Account.on(cluster, "strict"), command).succeed().lines())
        .containsExactly("committed", "INVALID_RECORD", "UNKNOWN_PRODUCER_ID", "committed");
  }

  @Test
  void transfersStayWholeAndStreamsCountsThemExactlyThroughKills() throws Exception {
    Account account = withTopics("bank", "transfers", "counts");
    List<String> job =
        Program.kafka(
            Program.CLIENTS.resolve("ExactCountJob.java").toString(),
            List.of(
                cluster.bootstrap(),
                "transfers",
                "counts",
                cluster.scratch().resolve("exact").toString()));
    Program counting = start(account, job);
    Program python = start(account, script("/usr/bin/python3", "transfers.py"));
    Program js = start(account, script("node", "transfers.js"));
    Map<String, List<String>> counts = new HashMap<>();
    try (var consumer = account.consumer()) {
      consumer.subscribe(List.of("counts"));
      Runnable poll =
          () ->
              consumer
                  .poll(Polls.BRIEFLY)
                  .forEach(
                      one ->
                          counts
                              .computeIfAbsent(one.key(), _ -> new ArrayList<>())
                              .add(one.value()));
      Program.await(
          () -> {
            poll.run();
            return !counts.isEmpty();
          },
          counting::errors);
      counting.close();
      cluster.nodes().get(1).kill();
      Program again = start(account, job);
      cluster.restart();

      List<String> acknowledged =
          Stream.concat(
                  python.succeed().lines().stream().map(number -> "librdkafka-" + number),
                  js.succeed().lines().stream())
              .toList();
      Program.await(
          () -> {
            poll.run();
            return counts.keySet().containsAll(acknowledged)
                && counts.values().stream().allMatch(seen -> seen.size() >= 2);
          },
          () -> counts + again.errors());
    }
    assertThat(counts)
        .doesNotContainKey("aborted")
        .allSatisfy((_, seen) -> assertThat(seen).containsExactly("1", "2"));
  }

  private static List<String> script(String interpreter, String file) {
    return List.of(interpreter, Program.CLIENTS.resolve(file).toString(), "transfers", "200");
  }

  private Program start(Account account, List<String> command) {
    programs.add(new Program(cluster.scratch(), command, account.environment(), List.of()));
    return programs.getLast();
  }
}
