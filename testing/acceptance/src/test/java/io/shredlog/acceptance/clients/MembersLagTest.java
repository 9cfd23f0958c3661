package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lag of a group whose members have client ids of their own. */
class MembersLagTest extends SharedCluster {

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void oneWithNothingToCommitIsJudgedByItsGroupToo(String protocol) {
    cluster.shredlog().run("stream", "create", protocol, "--partitions", 2, "--no-personal-data");
    try (var producer = Account.on(cluster, "w").producer()) {
      for (int n = 0; n < 20; n++) {
        var _ = producer.send(new ProducerRecord<>(protocol, n % 2, null, "old"));
      }
    }
    try (var busy = member("busy", protocol);
        var idle = member("idle", protocol)) {
      var members = List.of(busy, idle);
      Program.await(
          () -> {
            members.forEach(member -> member.poll(Polls.BRIEFLY));
            return members.stream().allMatch(member -> member.assignment().size() == 1);
          },
          () -> "a partition each");
      TopicPartition partition = busy.assignment().iterator().next();
      // A member that has yet to look its position up would begin at the commit.
      assertThat(busy.position(partition)).isEqualTo(10);

      busy.commitSync(Map.of(partition, new OffsetAndMetadata(7)));

      var expected = List.of("busy 3", "idle 3");
      Program.await(
          () -> {
            members.forEach(member -> assertThat(member.poll(Polls.BRIEFLY)).isEmpty());
            return lags(protocol).equals(expected);
          },
          () -> lags(protocol).toString());
    }
  }

  @Test
  void oneThatExitsBeforeItsGroupsFirstCommitIsBehindByAllThatItFetched() {
    cluster.shredlog().run("stream", "create", "brief", "--partitions", 1, "--no-personal-data");
    try (var producer = Account.on(cluster, "w").producer()) {
      for (int n = 0; n < 20; n++) {
        var _ = producer.send(new ProducerRecord<>("brief", "unhandled"));
      }
    }
    try (var member =
        Account.on(cluster, "early")
            .consumer("group.id=brief", "auto.offset.reset=earliest", "enable.auto.commit=false")) {
      member.subscribe(List.of("brief"));
      Program.await(
          () -> {
            member.poll(Polls.BRIEFLY);
            return !member.assignment().isEmpty()
                && member.position(new TopicPartition("brief", 0)) == 20;
          },
          () -> "every event is fetched");
      member.poll(Duration.ofSeconds(1));
    }

    assertThat(lags("brief")).containsExactly("early 20");
  }

  @ParameterizedTest
  @CsvSource({"subscribes, 20", "assigns, 20", "declared, 20", "seeks, 0"})
  void oneThatNeverCommitsIsBehindOnlyOnceItStopsAndWouldStartOver(String way, int behind) {
    cluster.shredlog().run("stream", "create", way, "--partitions", 1, "--no-personal-data");
    try (var producer = Account.on(cluster, "w").producer()) {
      for (int n = 0; n < 20; n++) {
        var _ = producer.send(new ProducerRecord<>(way, "event"));
      }
    }
    if (way.equals("declared")) {
      cluster
          .shredlog()
          .run("consumer", "set", way, "--stream", way, "--reads", "open", "--start", "earliest");
    }
    var partition = new TopicPartition(way, 0);
    try (var reader =
        Account.on(cluster, way)
            .consumer(
                "group.id=" + way,
                "group.protocol=consumer",
                "auto.offset.reset=earliest",
                "enable.auto.commit=false")) {
      if (way.equals("subscribes")) {
        reader.subscribe(List.of(way));
      } else {
        reader.assign(List.of(partition));
      }
      if (way.equals("seeks")) {
        reader.seek(partition, 0);
      }
      Program.await(
          () -> reader.poll(Polls.BRIEFLY).isEmpty() && lags(way).equals(List.of(way + " 0")),
          () -> lags(way).toString());
    }

    Program.await(() -> lags(way).equals(List.of(way + " " + behind)), () -> lags(way).toString());
  }

  /** Like one from before an upgrade or a restore, an admin client's commit names no consumer. */
  @ParameterizedTest
  @CsvSource({"hung, hung 15", "invoices, hung 0; invoices 15"})
  void aCommitThatNoConsumerWasSeenToMakeStillCounts(String group, String expected)
      throws Exception {
    cluster.shredlog().run("stream", "create", group, "--partitions", 1, "--no-personal-data");
    var partition = new TopicPartition(group, 0);
    try (var producer = Account.on(cluster, "w").producer();
        var admin = Account.on(cluster, "adminclient-1").admin();
        var reader =
            Account.on(cluster, "hung").consumer("group.id=" + group, "enable.auto.commit=false")) {
      for (int n = 0; n < 20; n++) {
        producer.send(new ProducerRecord<>(group, "event")).get();
      }
      admin
          .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(5)))
          .all()
          .get();
      reader.assign(List.of(partition));

      Program.await(
          () ->
              reader.poll(Polls.BRIEFLY).isEmpty()
                  && String.join("; ", lags(group)).equals(expected),
          () -> lags(group).toString());
    }
  }

  @Test
  void aTransactionsProducerIsNoConsumer() throws Exception {
    cluster.shredlog().run("stream", "create", "job", "--partitions", 1, "--no-personal-data");
    var partition = new TopicPartition("job", 0);
    try (var writer = Account.on(cluster, "w").producer();
        var producer = Account.on(cluster, "producer-job").producer("transactional.id=job");
        var reader =
            Account.on(cluster, "job").consumer("group.id=job", "enable.auto.commit=false")) {
      for (int n = 0; n < 20; n++) {
        writer.send(new ProducerRecord<>("job", "event")).get();
      }
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(5)), reader.groupMetadata());
      producer.commitTransaction();
      reader.assign(List.of(partition));
      Program.await(
          () -> reader.poll(Polls.BRIEFLY).isEmpty() && lags("job").equals(List.of("job 15")),
          () -> lags("job").toString());
    }
  }

  @Test
  void theGroupOfARemovedConsumerIsNotTakenForAnothers() throws Exception {
    cluster.shredlog().run("stream", "create", "left", "--partitions", 1, "--no-personal-data");
    var partition = new TopicPartition("left", 0);
    var start = Map.of(partition, new OffsetAndMetadata(0));
    try (var producer = Account.on(cluster, "w").producer();
        var admin = Account.on(cluster, "adminclient-1").admin();
        var gone = Account.on(cluster, "gone").consumer("group.id=gone");
        var reader =
            Account.on(cluster, "stays").consumer("group.id=stays", "enable.auto.commit=false")) {
      producer.send(new ProducerRecord<>("left", "event")).get();
      gone.commitSync(start);
      Program.await(() -> lags("left").equals(List.of("gone 1")), () -> lags("left").toString());
      cluster.shredlog().run("consumer", "remove", "gone", "--stream", "left");
      reader.assign(List.of(partition));
      reader.seek(partition, 1);
      // It has the same hash, and so is found by the same search of the same shard.
      admin.alterConsumerGroupOffsets("gooF", start).all().get();

      Program.await(
          () -> reader.poll(Polls.BRIEFLY).isEmpty() && lags("left").contains("gooF 1"),
          () -> lags("left").toString());
      assertThat(lags("left")).doesNotContain("gone 1");
    }
  }

  @Test
  void aJobStandsAtWhatItsProducerCommittedEvenOnceItStops() throws Exception {
    var partition = twentyEvents("once");
    try (var producer = Account.on(cluster, "once-out").producer("transactional.id=once");
        var reader = readerOf(partition, "once-in")) {
      awaitLag(reader, "once", "once-in 0");
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(18)), reader.groupMetadata());
      producer.commitTransaction();
    }

    Program.await(() -> lags("once").contains("once-in 2"), () -> lags("once").toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRenamedConsumerStandsAtItsOldNamesCommit(boolean removedFirst) throws Exception {
    String stream = "renamed-" + removedFirst;
    var partition = twentyEvents(stream);
    try (var old = readerOf(partition, "old")) {
      old.commitSync(Map.of(partition, new OffsetAndMetadata(5)));
    }
    Program.await(() -> lags(stream).contains("old 15"), () -> lags(stream).toString());
    if (removedFirst) {
      cluster.shredlog().run("consumer", "remove", "old", "--stream", stream);
    }
    try (var reader = readerOf(partition, "new")) {
      if (!removedFirst) {
        assertThat(reader.position(partition)).isEqualTo(5);
        cluster.shredlog().run("consumer", "remove", "old", "--stream", stream);
      }

      awaitLag(reader, stream, "new 15");
    }
  }

  @Test
  void aLookAtAnotherConsumersGroupDoesNotMoveAJob() throws Exception {
    var partition = twentyEvents("peeked");
    try (var other = Account.on(cluster, "other").consumer("group.id=others")) {
      other.commitSync(Map.of(partition, new OffsetAndMetadata(5)));
    }
    try (var look = Account.on(cluster, "peeker").consumer("group.id=others")) {
      assertThat(look.committed(Set.of(partition)).get(partition).offset()).isEqualTo(5);
    }
    try (var producer = Account.on(cluster, "peeker-out").producer("transactional.id=peeked");
        var reader = readerOf(partition, "peeker")) {
      awaitLag(reader, "peeked", "peeker 0");
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(partition, new OffsetAndMetadata(18)), reader.groupMetadata());
      producer.commitTransaction();
    }

    Program.await(() -> lags("peeked").contains("peeker 2"), () -> lags("peeked").toString());
  }

  private static TopicPartition twentyEvents(String stream) throws Exception {
    cluster.shredlog().run("stream", "create", stream, "--partitions", 1, "--no-personal-data");
    try (var producer = Account.on(cluster, "w").producer()) {
      for (int n = 0; n < 20; n++) {
        producer.send(new ProducerRecord<>(stream, "event")).get();
      }
    }
    return new TopicPartition(stream, 0);
  }

  /** A declared consumer that picks that partition, in a group that is named after the stream. */
  private static KafkaConsumer<String, String> readerOf(TopicPartition partition, String name) {
    cluster
        .shredlog()
        .run("consumer", "set", name, "--stream", partition.topic(), "--reads", "open");
    var reader =
        Account.on(cluster, name)
            .consumer(
                "group.id=" + partition.topic(),
                "auto.offset.reset=earliest",
                "enable.auto.commit=false");
    reader.assign(List.of(partition));
    return reader;
  }

  private static void awaitLag(KafkaConsumer<String, String> reader, String stream, String lag) {
    Program.await(
        () ->
            reader.poll(Polls.BRIEFLY).isEmpty()
                && reader.position(new TopicPartition(stream, 0)) == 20
                && lags(stream).contains(lag),
        () -> lags(stream).toString());
  }

  private static KafkaConsumer<String, String> member(String name, String protocol) {
    var member =
        Account.on(cluster, name)
            .consumer(
                "group.id=" + protocol, "group.protocol=" + protocol, "auto.offset.reset=latest");
    member.subscribe(List.of(protocol));
    return member;
  }

  private static List<String> lags(String stream) {
    List<String> lags = new ArrayList<>();
    for (var lag :
        cluster.shredlog().json("consumer", "lag", "--stream", stream).get("consumers")) {
      lags.add(lag.get("consumer").asString() + " " + lag.get("offsets_behind").asLong());
    }
    return lags;
  }
}
