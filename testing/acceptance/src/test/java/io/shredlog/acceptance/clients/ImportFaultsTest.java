package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an import must not pass over: lost history, positions that it can't learn, and settings. */
class ImportFaultsTest extends Importing {
  private static final Duration A_WHILE = Duration.ofSeconds(3);

  @AfterEach
  void allowEverything() throws Exception {
    source.deleteAcls(List.of(AclBindingFilter.ANY)).all().get();
    Program.await(() -> ApacheKafka.acls(source).isEmpty(), () -> "the ACLs to go");
  }

  @Test
  void aSourceThatLostEventsAndGrewAgainStopsTheImportForGood() throws Exception {
    create("regrown", 1);
    create("intact", 1);
    createWith("compacted", Map.of("cleanup.policy", "compact"));
    List<String> losing = List.of("regrown", "compacted");
    for (String topic : List.of("regrown", "compacted", "intact")) {
      write(kafka.account("w"), topic, 0, 50);
      importTopic(topic);
    }
    Path image = kafka.image();
    for (String topic : losing) {
      write(kafka.account("w"), topic, 0, 50);
      awaitCaughtUp(topic);
    }

    Server.killTogether(cluster.nodes());
    try {
      kafka.restore(image);
      write(kafka.account("w"), "regrown", 0, 100);
      write(kafka.account("w"), "intact", 0, 100);
      // A gap where our last event was, as compaction leaves, so that only the epochs can tell.
      try (var producer = kafka.account("w").producer("transactional.id=gap")) {
        producer.initTransactions();
        transact(producer, "compacted", 60, false);
        transact(producer, "compacted", 10, true);
      }
    } finally {
      cluster.restart();
    }

    for (String topic : losing) {
      assertThat(shredlog.attempt("stream", "promote", topic, "--yes").exitCode()).isNotZero();
      assertThat(awaitAlarm(topic, "import-stopped")).contains("truncated");
      String from = kafka.account("").bootstrap();
      assertThat(
              shredlog.attempt("stream", "import", topic, "--from", from, "--topic", topic).text())
          .contains("new stream");
      assertThat(status(topic).path("state").asString()).isEqualTo("stopped");
    }
    awaitCaughtUp("intact");
    shredlog.run("stream", "promote", "intact", "--yes");
    assertThat(checked("intact")).isEqualTo(150);
  }

  @Test
  void aRunningImportNoticesARestoredSourceThatUsesTheSameEpochAgain() throws Exception {
    create("repeated", 1);
    write(kafka.account("w"), "repeated", 0, 50);
    importTopic("repeated");
    Path image = kafka.coldImage();
    write(kafka.account("w"), "repeated", 0, 50);
    Program.await(() -> checked("repeated") == 100, () -> status("repeated").toString());

    cluster.nodes().forEach(Server::freeze);
    try {
      kafka.restore(image);
      write(kafka.account("w"), "repeated", 0, 7);
      write(kafka.account("w"), "repeated", 0, 93);
    } finally {
      cluster.nodes().forEach(Server::thaw);
    }

    assertThat(awaitAlarm("repeated", "import-stopped")).contains("truncated");
  }

  @Test
  void afterPromotionOnlyAGroupThatHadNotFinishedAtTheSourceWaitsForIt() throws Exception {
    TopicPartition partition = create("left", 1);
    write(kafka.account("w"), "left", 0, 100);
    commitAtSource("stopped", partition, 100);
    commitAtSource("nightly", partition, 70);
    importTopic("left");
    try (var straggler = kafka.account("straggler").consumer("max.poll.records=10")) {
      straggler.subscribe(List.of("left"));
      Polls.records(straggler, 10);
      straggler.commitSync();
      shredlog.run("stream", "promote", "left", "--yes");
    }
    source.deleteTopics(List.of("left")).all().get();

    assertThat(committedHere("stopped", partition)).isEqualTo(100);
    try (var consumer = Account.on(cluster, "straggler").consumer();
        var nightly = Account.on(cluster, "nightly").consumer()) {
      consumer.subscribe(List.of("left"));
      nightly.assign(List.of(partition));
      assertThat(consumer.poll(A_WHILE)).isEmpty();
      assertThat(nightly.poll(A_WHILE)).isEmpty();

      shredlog.run("stream", "accept-positions", "left", "--all", "--yes");

      assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(10);
      assertThat(Polls.records(nightly, 1).getFirst().offset()).isEqualTo(70);
    }
  }

  @Test
  void aGroupWaitsWhileTheSourceIsOutOfReachAndThenResumesAtItsLastCommit() throws Exception {
    TopicPartition partition = create("cut-off", 1);
    write(kafka.account("w"), "cut-off", 0, 1000);
    importTopic("cut-off");
    awaitCaughtUp("cut-off");
    List<StockClient> others =
        List.of(StockClient.KCAT, StockClient.KAFKA_PYTHON, StockClient.KAFKAJS);
    List<String> groups =
        Stream.concat(Stream.of("java"), others.stream().map(StockClient::id)).toList();
    for (String group : groups) {
      commitAtSource(group, partition, 100);
      assertThat(committedHere(group, partition)).isEqualTo(100);
    }
    Server.killTogether(cluster.nodes());
    try {
      for (String group : groups) {
        commitAtSource(group, partition, 900);
      }
      kafka.stop();
    } finally {
      cluster.restart();
    }

    List<Program> readers =
        others.stream().map(c -> c.consume(Account.on(cluster, c.id()), "cut-off")).toList();
    try (var consumer = Account.on(cluster, "java").consumer()) {
      try {
        consumer.subscribe(List.of("cut-off"));
        assertThat(consumer.poll(Duration.ofSeconds(20))).isEmpty();
        assertThat(awaitAlarm("cut-off", "group-waiting")).contains("accept-positions");
        assertThat(consumer.assignment()).as("Connect would time out on a partition").isEmpty();
      } finally {
        kafka.start();
      }

      assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(900);
      for (Program reader : readers) {
        assertThat(reader.awaitLines(100).getFirst()).isEqualTo(order("cut-off", 0, 900).value());
      }
    } finally {
      readers.forEach(Program::close);
    }
  }

  @Test
  void aDeniedGroupWaitsAloneAndBlocksPromotionUntilTheOperatorAcceptsIt() throws Exception {
    TopicPartition partition = create("denied", 1);
    write(kafka.account("w"), "denied", 0, 100);
    commitAtSource("allowed", partition, 40);
    commitAtSource("secret", partition, 30);
    ApacheKafka.deny(source, ResourceType.GROUP, "secret", AclOperation.DESCRIBE);
    importAsUser("denied");
    awaitCaughtUp("denied");

    assertThat(committedHere("allowed", partition)).isEqualTo(40);
    var refused = shredlog.attempt("stream", "promote", "denied", "--yes");
    assertThat(refused.exitCode()).isNotZero();
    assertThat(refused.text()).contains("'secret'").doesNotContain("'allowed'");
    try (var consumer = Account.on(cluster, "secret").consumer()) {
      consumer.subscribe(List.of("denied"));
      assertThat(consumer.poll(A_WHILE)).isEmpty();

      shredlog.run("stream", "accept-positions", "denied", "--group", "secret", "--yes");

      assertThat(Polls.records(consumer, 1).getFirst().offset()).isZero();
    }
    shredlog.run("stream", "promote", "denied", "--yes");
  }

  @Test
  void aGroupThatTheSourceDoesNotListIsAskedForByName() throws Exception {
    TopicPartition partition = create("hidden", 1);
    write(kafka.account("w"), "hidden", 0, 100);
    commitAtSource("unlisted", partition, 30);
    ApacheKafka.deny(source, ResourceType.CLUSTER, Resource.CLUSTER_NAME, AclOperation.DESCRIBE);
    ApacheKafka.deny(source, ResourceType.GROUP, "unlisted", AclOperation.DESCRIBE);
    importAsUser("hidden");
    awaitCaughtUp("hidden");

    try (var consumer = Account.on(cluster, "unlisted").consumer()) {
      consumer.subscribe(List.of("hidden"));
      assertThat(consumer.poll(A_WHILE)).isEmpty();
      awaitAlarm("hidden", "group-waiting");
      assertThat(shredlog.attempt("stream", "promote", "hidden", "--yes").text())
          .contains("'unlisted'");

      allowEverything();

      assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(30);
      awaitEndOfAlarm("hidden", "group-waiting");
    }
  }

  @Test
  void aGroupThatHasMembersHereAlreadyGetsItsPosition() throws Exception {
    shredlog.run("stream", "create", "earlier", "--partitions", 1, "--plaintext");
    write(Account.on(cluster, "w"), "earlier", 0, 1);
    for (String protocol : List.of("classic", "consumer")) {
      String topic = "later-" + protocol;
      TopicPartition partition = create(topic, 1);
      write(kafka.account("w"), topic, 0, 100);
      commitAtSource(topic, partition, 60);
      try (var consumer = Account.on(cluster, topic).consumer("group.protocol=" + protocol)) {
        consumer.subscribe(List.of("earlier"));
        Polls.records(consumer, 1);
        importTopic(topic);

        consumer.subscribe(List.of(topic));

        assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(60);
      }
    }
  }

  @Test
  void aGroupThatIsCommittingHereDoesNotRefusePromotion() throws Exception {
    TopicPartition idle = create("job-idle", 1);
    TopicPartition busy = create("job-busy", 1);
    for (TopicPartition partition : List.of(idle, busy)) {
      write(kafka.account("w"), partition.topic(), 0, 10);
      importTopic(partition.topic());
      awaitCaughtUp(partition.topic());
    }
    Account job = Account.on(cluster, "job");
    try (var consumer = job.consumer();
        var producer = job.producer("transactional.id=job", "transaction.timeout.ms=600000")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(busy, new OffsetAndMetadata(9)), consumer.groupMetadata());
      commitAtSource("job", busy, 6);
      commitAtSource("job", idle, 7);

      shredlog.run("stream", "promote", "job-idle", "--yes");
      long began = System.nanoTime();
      assertThat(shredlog.attempt("stream", "promote", "job-busy", "--yes").text())
          .contains("could not be stored here yet");
      assertThat(System.nanoTime() - began).as("its patience").isGreaterThan(10_000_000_000L);
      producer.abortTransaction();
      shredlog.run("stream", "promote", "job-busy", "--yes");
    }
    assertThat(committedHere("job", idle)).isEqualTo(7);
    assertThat(committedHere("job", busy)).isEqualTo(6);
  }

  @Test
  void aGroupThatHasMembersHereIsStillFollowedAfterPromotion() throws Exception {
    shredlog.run("stream", "create", "moved", "--partitions", 1, "--plaintext");
    write(Account.on(cluster, "w"), "moved", 0, 1);
    TopicPartition partition = create("lingering", 1);
    write(kafka.account("w"), "lingering", 0, 100);
    commitAtSource("billing", partition, 40);
    try (var consumer = Account.on(cluster, "billing").consumer()) {
      consumer.subscribe(List.of("moved"));
      Polls.records(consumer, 1);
      importTopic("lingering");
      awaitCaughtUp("lingering");
      shredlog.run("stream", "promote", "lingering", "--yes");

      commitAtSource("billing", partition, 100);

      Program.await(() -> committedHere("billing", partition) == 100, () -> "the last position");
    }
  }

  @Test
  void aPositionThatIsDeletedAtTheSourceHoldsPromotionUpUntilItIsDeletedHereToo() throws Exception {
    TopicPartition partition = create("forgotten", 1);
    write(kafka.account("w"), "forgotten", 0, 100);
    commitAtSource("reindexer", partition, 90);
    importTopic("forgotten");
    awaitCaughtUp("forgotten");
    assertThat(committedHere("reindexer", partition)).isEqualTo(90);

    source.deleteConsumerGroups(List.of("reindexer")).all().get();

    assertThat(shredlog.attempt("stream", "promote", "forgotten", "--yes").text())
        .contains("'reindexer'", "delete the group here too");
    deleteHere("reindexer");
    shredlog.run("stream", "promote", "forgotten", "--yes");
    try (var consumer = Account.on(cluster, "reindexer").consumer()) {
      consumer.subscribe(List.of("forgotten"));
      assertThat(Polls.records(consumer, 1).getFirst().offset()).isZero();
    }
  }

  private static void deleteHere(String group) throws Exception {
    try (var admin = Account.on(cluster, "admin").admin()) {
      admin.deleteConsumerGroups(List.of(group)).all().get();
    }
  }

  @Test
  void aGroupThatHasJoinedHereKeepsItsPositionWhenTheSourceForgetsIt() throws Exception {
    TopicPartition partition = create("tidied", 1);
    write(kafka.account("w"), "tidied", 0, 10);
    commitAtSource("quiet", partition, 10);
    commitAtSource("witness", partition, 5);
    importTopic("tidied");
    awaitCaughtUp("tidied");
    try (var consumer = Account.on(cluster, "quiet").consumer("enable.auto.commit=false")) {
      consumer.subscribe(List.of("tidied"));
      Program.await(
          () -> consumer.poll(A_WHILE).isEmpty() && !consumer.assignment().isEmpty(),
          () -> "its partition");
    }

    source.deleteConsumerGroups(List.of("quiet", "witness")).all().get();

    Program.await(
        () -> !offsetsForAnUnnamedClient("witness", "tidied").contains(5L), () -> "a doubt");
    assertThat(committedHere("quiet", partition)).isEqualTo(10);
  }

  @Test
  void aClientThatMightResetIsNotGivenAPositionThatTheImportHasNotReached() throws Exception {
    TopicPartition partition = create("ahead", 1);
    write(kafka.account("w"), "ahead", 0, 10);
    commitAtSource("eager", partition, 20);
    importTopic("ahead");
    awaitCaughtUp("ahead");
    assertThat(committedHere("eager", partition)).isEqualTo(20);

    assertThat(offsetsForAnUnnamedClient("eager", "ahead")).doesNotContain(20L);
    write(kafka.account("w"), "ahead", 0, 10);
    Program.await(() -> offsetsForAnUnnamedClient("eager", "ahead").contains(20L), () -> "it");
  }

  /** What each node answers for the topic's first partition. */
  private static List<Long> offsetsForAnUnnamedClient(String group, String topic) {
    var asked = new OffsetFetchRequestTopic().setName(topic).setPartitionIndexes(List.of(0));
    var request = new OffsetFetchRequestData().setGroupId(group).setTopics(List.of(asked));
    var offsets = new ArrayList<Long>();
    for (int node = 0; node < cluster.nodes().size(); node++) {
      try (var wire = new Wire(SocketFactory.getDefault(), cluster.bootstrap(), node, group)) {
        var reply = (OffsetFetchResponseData) wire.call(request, 5).orElseThrow().data();
        reply.topics().forEach(t -> offsets.add(t.partitions().getFirst().committedOffset()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return offsets;
  }

  @Test
  void retentionAndAppendTimeAreCarriedOverAndTheRestIsNamed() throws Exception {
    TopicPartition partition =
        createWith(
            "timed",
            Map.of(
                "retention.ms", "604800000",
                "retention.bytes", "1000000000",
                "message.timestamp.type", "LogAppendTime",
                "cleanup.policy", "compact,delete",
                "max.message.bytes", "50000"));
    write(kafka.account("w"), "timed", 0, 20);
    write(kafka.account("w"), "timed", 0, 20);

    assertThat(importTopic("timed", "--policy", policy).text())
        .contains("max.message.bytes=50000")
        .doesNotContain("retention", "LogAppendTime", "cleanup.policy");
    Config here = settingsHere("timed");
    assertThat(here.get("cleanup.policy").value()).isEqualTo("compact,delete");
    assertThat(here.get("retention.ms").value()).isEqualTo("604800000");
    assertThat(here.get("retention.bytes").value()).isEqualTo("1000000000");
    assertThat(here.get("message.timestamp.type").value()).isEqualTo("LogAppendTime");
    assertThat(read(Account.on(cluster, "r"), "timed", 1, 40))
        .isEqualTo(read(kafka.account("r"), "timed", 1, 40));

    shredlog.run("stream", "promote", "timed", "--yes");
    long before = System.currentTimeMillis();
    try (var producer = Account.on(cluster, "w").producer();
        var consumer = Account.on(cluster, "r").consumer()) {
      ProducerRecord<String, String> old = order("timed", 0, 1);
      long stamped = producer.send(old).get().timestamp();
      consumer.assign(List.of(partition));
      List<ConsumerRecord<String, String>> all = Polls.records(consumer, 41);

      assertThat(stamped).isBetween(before, System.currentTimeMillis());
      assertThat(all.getLast().timestamp()).isEqualTo(stamped);
      assertThat(all).allMatch(event -> event.timestampType() == TimestampType.LOG_APPEND_TIME);
      assertThat(consumer.offsetsForTimes(Map.of(partition, before)).get(partition).offset())
          .isEqualTo(40);
    }
  }

  @Test
  void settingsThatTheSourceHidesAreNamedAndNothingIsDeleted() throws Exception {
    createWith("private", Map.of("retention.ms", "604800000"));
    ApacheKafka.deny(source, ResourceType.TOPIC, "private", AclOperation.DESCRIBE_CONFIGS);

    assertThat(importAsUser("private")).contains("DescribeConfigs");
    assertThat(settingsHere("private").get("retention.ms").value()).isEqualTo("-1");
  }

  @Test
  void anOldClientThatStartsInAGapAtTheEndReachesTheEnd() throws Exception {
    create("tail", 1);
    create("void", 1);
    try (var producer = kafka.account("w").producer("transactional.id=tail")) {
      producer.initTransactions();
      transact(producer, "tail", 2, true);
      transact(producer, "tail", 5, false);
      transact(producer, "void", 5, false);
    }
    Map<String, String> starts = Map.of("tail", "-o4", "void", "-o0");
    for (String topic : starts.keySet()) {
      importTopic(topic);
      awaitCaughtUp(topic);
      shredlog.run("stream", "promote", topic, "--yes");
      for (String level : List.of("read_committed", "read_uncommitted")) {
        try (Program kcat =
            StockClient.kcatToTheEnd(
                Account.on(cluster, "k"), topic, starts.get(topic), "-Xisolation.level=" + level)) {
          assertThat(kcat.succeed().lines()).isEmpty();
        }
      }
    }
    for (StockClient client :
        List.of(StockClient.KAFKAJS, StockClient.KAFKA_PYTHON, StockClient.CONFLUENT_KAFKA)) {
      String topic = "void-" + client.id();
      create(topic, 1);
      try (var producer = kafka.account("w").producer("transactional.id=" + topic)) {
        producer.initTransactions();
        transact(producer, topic, 5, false);
      }
      importTopic(topic);
      try (Program reader = client.consume(Account.on(cluster, topic), topic)) {
        Program.await(
            () -> shredlog.json("consumer", "list", "--stream", topic).toString().contains(topic),
            reader::errors);
        write(kafka.account("w"), topic, 0, 1);

        assertThat(reader.awaitLines(1)).containsExactly(order(topic, 0, 0).value());
      }
    }
  }

  private static TopicPartition createWith(String topic, Map<String, String> settings)
      throws Exception {
    ApacheKafka.create(source, new NewTopic(topic, 1, (short) 1).configs(settings));
    return new TopicPartition(topic, 0);
  }

  private static Config settingsHere(String stream) throws Exception {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, stream);
    try (var admin = Account.on(cluster, "admin").admin()) {
      return admin.describeConfigs(List.of(topic)).all().get().get(topic);
    }
  }

  @Test
  void promotionIsRefusedWhileTheSourceMayBeHidingGroups() throws Exception {
    TopicPartition partition = create("overlooked", 1);
    write(kafka.account("w"), "overlooked", 0, 100);
    commitAtSource("payouts", partition, 60);
    ApacheKafka.deny(source, ResourceType.CLUSTER, Resource.CLUSTER_NAME, AclOperation.DESCRIBE);
    ApacheKafka.deny(source, ResourceType.GROUP, "payouts", AclOperation.DESCRIBE);
    importAsUser("overlooked");
    awaitCaughtUp("overlooked");

    assertThat(shredlog.attempt("stream", "promote", "overlooked", "--yes").text())
        .contains("Describe on the cluster");

    shredlog.run("stream", "accept-positions", "overlooked", "--all", "--yes");
    shredlog.run("stream", "promote", "overlooked", "--yes");
  }

  @Test
  void aPositionAmongEventsThatOnlyTheSourceHasSkipsNoneOfOurs() throws Exception {
    TopicPartition partition = create("forked", 1);
    write(kafka.account("w"), "forked", 0, 100);
    importTopic("forked");
    awaitCaughtUp("forked");
    shredlog.run("stream", "promote", "forked", "--yes");
    write(Account.on(cluster, "w"), "forked", 0, 50);

    write(kafka.account("w"), "forked", 0, 30);
    commitAtSource("billing", partition, 130);

    assertThat(committedHere("billing", partition)).isEqualTo(100);
  }

  @Test
  void eventsInATopicThatWasMadeAgainAfterPromotionRaiseTheAlarm() throws Exception {
    create("revived", 1);
    write(kafka.account("w"), "revived", 0, 100);
    importTopic("revived");
    awaitCaughtUp("revived");
    shredlog.run("stream", "promote", "revived", "--yes");

    source.deleteTopics(List.of("revived")).all().get();
    create("revived", 1);
    write(kafka.account("w"), "revived", 0, 30);

    assertThat(awaitAlarm("revived", "source-written")).contains("grown");
  }

  @Test
  void runningAnImportAgainWithAnotherPolicyIsRefused() throws Exception {
    create("corrected", 1);
    importTopic("corrected", "--policy", policy);
    String text = Files.readString(policy) + "unattributed: quarantine\n";
    Path other = Files.writeString(cluster.scratch().resolve("corrected.yaml"), text);

    assertThatThrownBy(() -> importTopic("corrected", "--policy", other))
        .hasMessageContaining("policy apply");
    importTopic("corrected", "--policy", policy);
  }

  @Test
  void anEmptiedPartitionIsNotPromotedBeforeItsLogStartsWhereTheSourcesDoes() throws Exception {
    TopicPartition partition = create("emptied", 1);
    write(kafka.account("w"), "emptied", 0, 100);
    source.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(100))).all().get();
    Server.killTogether(cluster.keepers());
    try {
      Time.sleep(Duration.ofSeconds(6));
      String from = kafka.account("").bootstrap();
      assertThat(
              shredlog
                  .attempt("stream", "import", "emptied", "--from", from, "--topic", "emptied")
                  .text())
          .contains("The change is made, but most of the keepers have not saved it");

      assertThat(shredlog.attempt("stream", "promote", "emptied", "--yes").text())
          .contains("behind");
    } finally {
      cluster.restart();
    }
    awaitCaughtUp("emptied");
    shredlog.run("stream", "promote", "emptied", "--yes");
    assertThat(write(Account.on(cluster, "w"), "emptied", 0, 1)).isEqualTo(100);
  }

  @Test
  void retentionDeletesNothingThatTheSourceStillServes() throws Exception {
    TopicPartition partition = create("stale", 1);
    write(kafka.account("w"), "stale", 0, 100);
    importTopic("stale");
    awaitCaughtUp("stale");
    shredlog.run("stream", "alter", "stale", "--retain-for", "7d", "--yes");
    shredlog.run("stream", "promote", "stale", "--without", "retention", "--yes");

    try (var consumer = Account.on(cluster, "r").consumer()) {
      Time.sleep(A_WHILE.multipliedBy(2));
      assertThat(consumer.beginningOffsets(Set.of(partition))).containsValue(0L);

      source.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(100))).all().get();
      Program.await(
          () -> consumer.beginningOffsets(Set.of(partition)).containsValue(100L),
          () -> "the events to expire");
    }
  }

  @Test
  void aMovedGroupThatIsDeletedHereDoesNotFollowTheSourceAgain() throws Exception {
    TopicPartition partition = create("replayed", 1);
    write(kafka.account("w"), "replayed", 0, 100);
    commitAtSource("replay", partition, 60);
    importTopic("replayed");
    awaitCaughtUp("replayed");
    Account here = Account.on(cluster, "replay");
    try (var consumer = here.consumer()) {
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(100)));
    }

    try (var admin = here.admin();
        var consumer = here.consumer()) {
      admin.deleteConsumerGroups(List.of("replay")).all().get();
      assertThat(consumer.committed(Set.of(partition)).get(partition)).isNull();
    }
  }

  @Test
  void aGroupThatHasMembersHereKeepsItsPositionWhenTheSourceIsLost() throws Exception {
    shredlog.run("stream", "create", "arrived", "--partitions", 1, "--plaintext");
    write(Account.on(cluster, "w"), "arrived", 0, 1);
    TopicPartition partition = create("doomed", 1);
    write(kafka.account("w"), "doomed", 0, 100);
    commitAtSource("ledger", partition, 40);
    try (var consumer = Account.on(cluster, "ledger").consumer()) {
      consumer.subscribe(List.of("arrived"));
      Polls.records(consumer, 1);
      importTopic("doomed");
      awaitCaughtUp("doomed");
      commitAtSource("ledger", partition, 60);
      // Asking for the position by name would copy it.
      try (var admin = Account.on(cluster, "tool").admin()) {
        Program.await(
            () -> {
              var all = admin.listConsumerGroupOffsets("ledger").partitionsToOffsetAndMetadata();
              var at = all.toCompletionStage().toCompletableFuture().join().get(partition);
              return at != null && at.offset() == 60;
            },
            () -> "its position");
      }
      source.deleteTopics(List.of("doomed")).all().get();

      shredlog.run("stream", "promote", "doomed", "--source-lost", "--yes");

      assertThat(committedHere("ledger", partition)).isEqualTo(60);
    }
  }

  @Test
  void aGroupThatHasJoinedByAPatternKeepsItsPositionToo() throws Exception {
    TopicPartition partition = create("matched", 1);
    write(kafka.account("w"), "matched", 0, 10);
    commitAtSource("matcher", partition, 10);
    commitAtSource("onlooker", partition, 5);
    importTopic("matched");
    awaitCaughtUp("matched");
    try (var consumer =
        Account.on(cluster, "matcher")
            .consumer("enable.auto.commit=false", "group.protocol=consumer")) {
      consumer.subscribe(new SubscriptionPattern("match.d"));
      Program.await(
          () -> consumer.poll(A_WHILE).isEmpty() && !consumer.assignment().isEmpty(),
          () -> "its partition");
    }

    source.deleteConsumerGroups(List.of("matcher", "onlooker")).all().get();

    Program.await(
        () -> !offsetsForAnUnnamedClient("onlooker", "matched").contains(5L), () -> "a doubt");
    assertThat(committedHere("matcher", partition)).isEqualTo(10);
  }

  @Test
  void oneThatOnlyAskedForItsPositionWaitsEachTimeThatTheSourceDropsIt() throws Exception {
    TopicPartition partition = create("picked", 1);
    write(kafka.account("w"), "picked", 0, 12);
    importTopic("picked");
    awaitCaughtUp("picked");
    for (long position : List.of(5L, 10L)) {
      commitAtSource("picker", partition, position);
      assertThat(committedHere("picker", partition)).isEqualTo(position);

      source.deleteConsumerGroups(List.of("picker")).all().get();

      try (var consumer =
          Account.on(cluster, "rdkafka").consumer("group.id=picker", "enable.auto.commit=false")) {
        consumer.assign(List.of(partition));
        assertThat(consumer.poll(A_WHILE)).isEmpty();
        assertThat(awaitAlarm("picked", "group-waiting")).contains("no longer has it");

        shredlog.run("stream", "accept-positions", "picked", "--group", "picker", "--yes");

        assertThat(Polls.records(consumer, 1).getFirst().offset()).isEqualTo(position);
      }
    }
  }

  @Test
  void aFilteredKafkajsGroupKeepsWhereItBeganAndStillFollowsTheSource() throws Exception {
    TopicPartition partition = create("sifted", 1);
    write(kafka.account("w"), "sifted", 0, 10);
    importTopic("sifted", "--policy", policy);
    awaitCaughtUp("sifted");
    shredlog.run(
        "consumer",
        "set",
        "sieve",
        "--stream",
        "sifted",
        "--reads",
        "sealed",
        "--start",
        "latest",
        "--types",
        "refund");
    Account sieve = Account.on(cluster, "sieve");
    // Asking under the consumer's own name would store the position.
    try (Program first = StockClient.kafkajsFollowing(sieve, "sifted");
        var onlooker = Account.on(cluster, "onlooker").consumer("group.id=sieve")) {
      Program.await(
          () -> onlooker.committed(Set.of(partition)).get(partition) != null, first::errors);
      assertThat(onlooker.committed(Set.of(partition)).get(partition).offset()).isEqualTo(10);
      assertThat(first.stop()).isEmpty();
    }
    try (var producer = kafka.account("w").producer()) {
      producer.send(new ProducerRecord<>("sifted", Orders.refund("w", 0))).get();
    }
    awaitCaughtUp("sifted");

    assertThat(committedHere("sieve", partition)).isEqualTo(10);
    commitAtSource("sieve", partition, 4);
    assertThat(committedHere("sieve", partition)).isEqualTo(4);
  }

  @Test
  void whatTheAlarmCountsAsWrittenAfterPromotionIsNotHere() throws Exception {
    TopicPartition partition = create("racing", 1);
    importTopic("racing");
    long sent = 0;
    try (var producer = kafka.account("w").producer("linger.ms=0")) {
      var promotion =
          CompletableFuture.runAsync(
              () -> shredlog.run("stream", "promote", "racing", "--source-lost", "--yes"));
      while (!promotion.isDone()) {
        sent = producer.send(order("racing", 0, 0)).get().offset() + 1;
      }
      promotion.get();
    }

    try (var consumer = Account.on(cluster, "r").consumer()) {
      long missing = sent - consumer.endOffsets(Set.of(partition)).get(partition);
      Program.await(
          () -> awaitAlarm("racing", "source-written").contains("grown by " + missing + " "),
          () -> missing + " to be counted: " + alarmsOn("racing"));
    }
  }

  @Test
  void promotionsThatAreRefusedOneAfterAnotherAreNoStall() throws Exception {
    create("impatient", 1);
    importTopic("impatient");
    try (var producer = kafka.account("w").producer("linger.ms=0")) {
      long end = System.nanoTime() + Duration.ofSeconds(25).toNanos();
      var promotions =
          CompletableFuture.runAsync(
              () -> {
                boolean refused = true;
                while (refused && System.nanoTime() - end < 0) {
                  refused =
                      shredlog.attempt("stream", "promote", "impatient", "--yes").exitCode() != 0;
                }
              });
      while (!promotions.isDone()) {
        producer.send(order("impatient", 0, 0)).get();
      }
      promotions.get();
    }

    assertThat(alarmsOn("impatient").toString()).doesNotContain("import-stalled");
  }

  private static String importAsUser(String topic) {
    return shredlog
        .run(
            "stream",
            "import",
            topic,
            "--from",
            kafka.securedAddress(),
            "--topic",
            topic,
            "--source-config",
            kafka.securedSettings("right"))
        .text();
  }
}
