package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What imports by pattern refuse, and what they follow. Each test has a prefix of its own. */
class ImportByPatternTest extends ImportingByPattern {
  @Test
  void whatWouldStopOneTopicIsRefusedBeforeAnyStreamIsMade() throws Exception {
    fill("a.one", "a.two", "a.taken");
    shredlog.run("stream", "create", "a.taken", "--partitions", 1, "--no-personal-data");

    assertThat(importing("a.one", "--match", "nothing*").text()).contains("matches 'nothing*'");
    assertThat(importing("a.*.x").text()).contains("one * at its end");
    assertThat(importing("a.*", "--policies", policiesFor("a.one")).text())
        .contains("a.two: There is no policy", "a.taken: A stream has that name");
    assertThat(
            shredlog
                .attempt(
                    "stream",
                    "import",
                    "--match",
                    "a.one",
                    "--from",
                    "127.0.0.1:" + LocalCluster.freePorts())
                .text())
        .contains("Check that it is up");
    assertThat(streams()).doesNotContain("a.one", "a.two");

    importing("a.*", "--match", "!a.taken").orThrow();
    assertThat(streams()).contains("a.one", "a.two");
  }

  @Test
  void laterTopicsAndPartitionsAreFollowedAndADeletedStreamStaysDeleted() throws Exception {
    fill("b.first", "b.unwanted");
    importing("b.*").orThrow();
    shredlog.run("stream", "delete", "b.unwanted", "--yes");

    fill("b.later");
    source.createPartitions(Map.of("b.first", NewPartitions.increaseTo(2))).all().get();
    awaitChecked("b.later", 50);
    write(kafka.account("w"), "b.first", 1, 30);
    var added = new TopicPartition("b.first", 1);
    commitAtSource("b-readers", added, 12);

    awaitChecked("b.first", 80);
    assertThat(promoting("b.*").text())
        .contains("No stream is promoted", "b.unwanted: Its stream was deleted");
    shredlog.run("stream", "promote", "--match", "b.*", "--match", "!b.unwanted", "--yes");
    assertThat(read(Account.on(cluster, "r"), "b.first", 2, 80))
        .isEqualTo(read(kafka.account("r"), "b.first", 2, 80));
    assertThat(committedHere("b-readers", added)).isEqualTo(12);
    assertThat(write(Account.on(cluster, "w"), "b.first", 1, 1)).isEqualTo(30);
    assertThat(streams()).doesNotContain("b.unwanted");
  }

  @Test
  void aTopicThatStopsHoldsUpNoOtherCopyAndEveryPromotion() throws Exception {
    fill("c.good", "c.bad");
    importing("c.*", "--policies", policiesFor("c.good", "c.bad")).orThrow();
    try (var producer = kafka.account("w").producer()) {
      producer.send(new ProducerRecord<>("c.bad", "torn")).get();
    }
    awaitAlarm("c.bad", "import-stopped");
    write(kafka.account("w"), "c.good", 0, 10);
    fill("c.unsealed");

    awaitChecked("c.good", 60);
    assertThat(promoting("c.*").text())
        .contains("No stream is promoted", "c.bad: The import has stopped");
    shredlog.run("stream", "delete", "c.bad", "--yes");
    assertThat(promoting("c.*").text()).contains("c.unsealed: It has no stream yet");
    Program.await(
        () -> shredlog.attempt("alarms").text().contains("Topic 'c.unsealed' gets no stream"),
        () -> "the alarm");
    assertThat(status("c.good").path("state").asString()).isEqualTo("following");
  }

  @Test
  void aTopicThatIsStillWrittenToIsNamedAndNoneIsPromoted() throws Exception {
    fill("d.quiet", "d.busy");
    importing("d.*").orThrow();
    awaitChecked("d.quiet", 50);
    try (var producer = kafka.account("w").producer()) {
      producer.send(order("d.busy", 0, 0)).get();
      var promotion = CompletableFuture.supplyAsync(() -> promoting("d.*"));
      while (!promotion.isDone()) {
        producer.send(order("d.busy", 0, 0)).get();
      }
      assertThat(promotion.get().text())
          .contains("d.busy: A producer is still writing")
          .doesNotContain("d.quiet");
    }
    assertThat(status("d.quiet").path("state").asString()).isEqualTo("following");
    assertThat(promoting("d.*").orThrow().text()).contains("2 promoted");
  }

  @Test
  void aPlanChangesNothingAndPromotionRefusesWhatItSaidWasMissing() throws Exception {
    ApacheKafka.create(
        source, new NewTopic("e.table", 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    try (var producer = kafka.account("w").producer("transactional.id=payer")) {
      producer.initTransactions();
      transact(producer, "e.table", 20, true);
    }
    fill("e.torn");
    try (var producer = kafka.account("w").producer()) {
      producer.send(new ProducerRecord<>("e.torn", "torn")).get();
    }

    Shredlog.Result planned =
        withSource(
            List.of(
                "migrate",
                "plan",
                "--match",
                "e.*",
                "--json",
                "--policies",
                policiesFor("e.table", "e.torn")));

    assertThat(planned.exitCode()).isOne();
    assertThat(planned.text()).doesNotContain(Orders.CANARY);
    assertThat(streams()).doesNotContain("e.t");
    JsonNode topics = JsonMapper.shared().readTree(planned.out()).path("topics");
    JsonNode table = topics.path(0);
    assertThat(
            List.of(table.path("compacted").asBoolean(), table.path("transactional").asBoolean()))
        .containsOnly(true);
    assertThat(table.at("/sample/events").asInt()).isEqualTo(20);
    assertThat(topics.at("/1/sample/unattributed").asInt()).isOne();
    assertThat(topics.at("/1/obstacles").toString()).contains("cannot attribute 1");
    assertThat(topics.at("/1/transactional").asBoolean()).isFalse();

    importing("e.table").orThrow();
    awaitChecked("e.table", 20);
    Shredlog.Result promotion = promoting("e.table");
    assertThat(promotion.exitCode()).isEqualTo(table.path("obstacles").isEmpty() ? 0 : 1);
    table
        .path("obstacles")
        .forEach(obstacle -> assertThat(promotion.text()).contains(obstacle.asString()));
    Stream<String> without =
        Pattern.compile("--without \\w+")
            .matcher(promotion.text())
            .results()
            .map(found -> found.group().replace(' ', '='));
    shredlog.run(
        Stream.concat(Stream.of("stream", "promote", "--match", "e.table", "--yes"), without)
            .toArray());
  }

  @Test
  void whatKafkaStreamsHasPurgedIsPassedOverAndNoOtherLossIs() throws Exception {
    List<String> topics = List.of("g.by-buyer-repartition", "g.orders");
    fill(topics.toArray(String[]::new));
    importing("g.*").orThrow();
    topics.forEach(topic -> awaitChecked(topic, 50));

    Server.killTogether(cluster.nodes());
    for (String topic : topics) {
      write(kafka.account("w"), topic, 0, 30);
      source
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(70)))
          .all()
          .get();
    }
    cluster.restart();

    assertThat(awaitAlarm("g.orders", "import-stopped")).contains("trimmed");
    awaitChecked(topics.getFirst(), 60);
    promoting(topics.getFirst()).orThrow();
    assertThat(write(Account.on(cluster, "w"), topics.getFirst(), 0, 1)).isEqualTo(80);
  }

  @Test
  void aLimitHoldsTheCopyBackUntilItIsLifted() throws Exception {
    fill("f.slow");
    importing("f.*", "--max-rate", 1).orThrow();
    try {
      Program.await(() -> checked("f.slow") > 0, () -> status("f.slow").toString());
      write(kafka.account("w"), "f.slow", 0, 10);
      assertThat(promoting("f.*").text()).contains("offsets behind");
    } finally {
      importing("f.*", "--max-rate", 0).orThrow();
    }
    awaitChecked("f.slow", 60);
  }
}
