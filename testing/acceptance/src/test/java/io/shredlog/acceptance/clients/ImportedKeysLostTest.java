package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The key shards lose keys of events that had been compared, while the logs keep those events. */
class ImportedKeysLostTest extends ImportingByPattern {
  @Test
  void valuesThatOnlyTheSourceHasAreNeitherPromotedNorAdvisedAway() throws Exception {
    importSealed("whole");
    // The latest keys may be only in a node's journal, until a start replays it into the shards.
    Server.killTogether(cluster.nodes());
    cluster.restart();
    Server.killTogether(cluster.nodes());
    for (Server node : cluster.nodes()) {
      Files.createDirectories(imageOf(node));
      shardsIn(groupsOf(node))
          .forEach(shard -> Folders.copy(shard, imageOf(node).resolve(shard.getFileName())));
    }
    cluster.restart();
    importSealed("following");
    importSealed("promoted");
    awaitPromotion("promoted");

    loseLaterKeys();

    assertThat(shredlog.attempt("stream", "promote", "following", "--yes").exitCode()).isNotZero();
    assertThat(awaitAlarm("following", "import-stopped")).contains("differs from the source's");
    shredlog.run("stream", "accept-positions", "following", "--all", "--yes");
    assertThat(read(Account.on(cluster, "reader"), "following", 1, 50))
        .allMatch(event -> event.contains("shredlog-lost"));
    awaitPromotion("whole");
    Program.await(
        () -> advice().contains("Keys were given up") && advice().contains("--topic '(whole)'"),
        ImportedKeysLostTest::advice);
  }

  private static void importSealed(String topic) throws Exception {
    fill(topic);
    importTopic(topic, "--policy", policy);
    awaitChecked(topic, 50);
    shredlog.run("consumer", "set", "reader", "--stream", topic, "--reads", "open");
  }

  private static void awaitPromotion(String topic) {
    Program.await(() -> promoting(topic).exitCode() == 0, () -> promoting(topic).text());
  }

  private static String advice() {
    return shredlog.attempt("stream", "import-status").text();
  }

  private static void loseLaterKeys() throws IOException {
    // An erasure has the keepers note how far the shards have got.
    shredlog.attempt("erase", "nobody", "--yes", "--timeout", 5);
    Server.killTogether(cluster.nodes());
    for (Server node : cluster.nodes()) {
      shardsIn(groupsOf(node)).forEach(Folders::delete);
      shardsIn(imageOf(node))
          .forEach(shard -> Folders.copy(shard, groupsOf(node).resolve(shard.getFileName())));
    }
    var ready = CompletableFuture.runAsync(cluster::restart);
    Program.await(() -> shredlog.attempt("alarms").text().contains("keys-lost"), () -> "the alarm");
    Program.await(
        () -> shredlog.attempt("key-shard", "recover", "--yes").err().contains("none needs"),
        () -> shredlog.attempt("alarms").text());
    ready.join();
  }

  private static List<Path> shardsIn(Path groups) throws IOException {
    try (Stream<Path> all = Files.list(groups)) {
      return all.filter(group -> group.getFileName().toString().startsWith("keys-")).toList();
    }
  }

  private static Path groupsOf(Server node) {
    return node.folder().resolve("groups");
  }

  private static Path imageOf(Server node) {
    return cluster.scratch().resolve("shards-of-" + node.name());
  }
}
