package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The log nodes go back to images, while the keepers bring the imports' rows forward. */
class RecoveredImportTest extends ImportingByPattern {
  @Test
  void whatTheImagesLackIsStillTakenToBeAtTheSource() throws Exception {
    fill("short", "whole");
    var whole = new TopicPartition("whole", 0);
    importTopic("short");
    importTopic("whole");
    awaitCaughtUp("short");
    awaitCaughtUp("whole");
    move("early", whole);
    takeImages();
    move("late", whole);
    write(kafka.account("w"), "short", 0, 50);
    awaitChecked("short", 100);
    // Promotion's passes note the moves, and the next import waits until the keepers have them.
    Program.await(() -> promoting("*").exitCode() == 0, () -> promoting("*").text());
    fill("later");
    assertThat(importing("later").exitCode()).isZero();

    putImagesBack();

    assertThat(positionOf("early", whole)).isEqualTo(new OffsetAndMetadata(30));
    assertThat(positionOf("late", whole)).isEqualTo(new OffsetAndMetadata(20));
    awaitAdviceToDeleteOnlyTheWholeTopic();
    write(Account.on(cluster, "w"), "short", 0, 80);
    awaitAdviceToDeleteOnlyTheWholeTopic();
  }

  private static void awaitAdviceToDeleteOnlyTheWholeTopic() {
    Program.await(
        () -> {
          String text = advice();
          return text.contains("has lost imported events") && text.contains("--topic '(whole)'");
        },
        RecoveredImportTest::advice);
  }

  private static String advice() {
    return shredlog.attempt("stream", "import-status").text();
  }

  static void move(String group, TopicPartition partition) throws Exception {
    commitAtSource(group, partition, 20);
    assertThat(committedHere(group, partition)).isEqualTo(20);
    try (var consumer = Account.on(cluster, group).consumer()) {
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(30)));
    }
  }

  static OffsetAndMetadata positionOf(String group, TopicPartition partition) {
    try (var consumer = Account.on(cluster, group).consumer()) {
      return consumer.committed(Set.of(partition)).get(partition);
    }
  }

  private static Path imageOf(Server node) {
    return cluster.scratch().resolve("image-of-" + node.name());
  }

  static void takeImages() {
    cluster.nodes().forEach(Server::freeze);
    cluster.nodes().forEach(node -> Folders.copy(node.folder(), imageOf(node)));
    cluster.nodes().forEach(Server::thaw);
  }

  static void putImagesBack() {
    // A disk is known to be old by a counter that rises every second, and that nothing shows.
    Time.sleep(Duration.ofSeconds(5));
    Server.killTogether(cluster.nodes());
    for (Server node : cluster.nodes()) {
      Folders.delete(node.folder());
      Folders.copy(imageOf(node), node.folder());
    }
    var ready = CompletableFuture.runAsync(cluster::restart);
    Program.await(
        () -> shredlog.attempt("alarms").text().contains("disk-rolled-back"), () -> "the alarm");
    Program.await(
        () ->
            shredlog.attempt("partition", "recover-all", "--yes").exitCode() == 0 && ready.isDone(),
        () -> shredlog.attempt("alarms").text());
    ready.join();
  }
}
