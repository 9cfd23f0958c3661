package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What an import says of its source's groups, and of the source itself. */
class GroupsAtTheSourceTest extends Importing {
  @Test
  void thoseThatHaveNotMovedAreNamedAtPromotionAlarmedAboutAndListedInReceipts() throws Exception {
    TopicPartition partition = create("orders", 1);
    write(kafka.account("w"), "orders", 0, 10);
    for (String group : List.of("nightly", "moved", "quiet")) {
      commitAtSource(group, partition, 10);
    }
    importTopic("orders", "--policy", policy);
    awaitCaughtUp("orders");
    commitHere("moved", partition);
    try (var forgotten = kafka.account("forgotten").consumer("enable.auto.commit=false");
        var quiet = Account.on(cluster, "quiet").consumer("enable.auto.commit=false")) {
      forgotten.subscribe(List.of("orders"));
      Polls.records(forgotten, 10);
      quiet.subscribe(List.of("orders"));
      Program.await(
          () ->
              quiet.poll(Duration.ofMillis(100)).isEmpty()
                  && texts(status("orders").path("groups_at_source")).size() == 2,
          () -> status("orders").toString());

      assertThat(shredlog.run("stream", "promote", "orders", "--yes").text())
          .contains("still at the source: forgotten, nightly.");

      write(Account.on(cluster, "w"), "orders", 0, 1);
      awaitStranded("forgotten", "nightly");
    }
    commitHere("quiet", partition);
    source.deleteTopics(List.of("orders")).all().get();
    String copy = status("orders").path("copy_id").asString();
    shredlog.run("copy", "write-off", copy, "--reason", "deleted", "--yes");
    shredlog.run("erase", "orders-1", "--ref", "T-1", "--yes");

    assertThat(unconfirmed()).contains("forgotten", "nightly");
    shredlog.run("consumer", "purged", "forgotten");
    assertThat(unconfirmed()).contains("nightly").doesNotContain("forgotten");
    awaitStranded("nightly");
    commitHere("nightly", partition);
    awaitStranded();
  }

  private static void commitHere(String group, TopicPartition partition) {
    try (var consumer = Account.on(cluster, "app").consumer("group.id=" + group)) {
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(10)));
    }
  }

  private static void awaitStranded(String... groups) {
    Program.await(
        () ->
            alarmsOn("orders").stream()
                .filter(alarm -> alarm.path("kind").asString().equals("consumer-stranded"))
                .map(alarm -> alarm.path("subject").asString())
                .sorted()
                .toList()
                .equals(List.of(groups)),
        () -> List.of(groups) + " in " + alarmsOn("orders"));
  }

  private static List<String> unconfirmed() {
    JsonNode receipt = shredlog.json("erasure", "receipts", "--ref", "T-1").get(0);
    return texts(receipt.path("statement").path("consumers_unconfirmed"));
  }

  private static List<String> texts(JsonNode list) {
    return list.valueStream().map(JsonNode::asString).toList();
  }

  @Test
  void whatAnImportCannotDoIsExplainedWithAdviceThatWorks() throws Exception {
    String from = kafka.account("").bootstrap();
    for (String topics : List.of("orders,payments", "orders.*")) {
      assertThat(
              shredlog.attempt("stream", "import", "s", "--from", from, "--topic", topics).text())
          .contains("one topic at a time");
    }
    ApacheKafka.create(
        source, new NewTopic("remade", 1, (short) 1).configs(Map.of("segment.ms", "600000")));
    assertThat(importTopic("remade").text())
        .contains("segment.ms=600000 is not carried over. It would have no effect here.");

    source.deleteTopics(List.of("remade")).all().get();
    create("remade", 1);

    assertThat(awaitAlarm("remade", "import-stopped")).contains("new stream");
    assertThat(
            shredlog
                .attempt("stream", "import", "remade", "--from", from, "--topic", "remade")
                .text())
        .contains("delete 'remade' first");
    // The other test's erasure would wait for this source.
    String copy = status("remade").path("copy_id").asString();
    shredlog.run("stream", "delete", "remade", "--yes");
    shredlog.run("copy", "write-off", copy, "--reason", "deleted", "--yes");
  }
}
