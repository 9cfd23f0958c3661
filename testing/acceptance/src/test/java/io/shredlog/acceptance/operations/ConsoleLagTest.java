package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The console, when consumers or erasures are held up. */
class ConsoleLagTest {
  private static final String POLICY =
      """
      type: $.type
      entities:
        order: {clear: [$.user], people: [{id: $.user, owns: [$.name]}]}
        refund: {clear: [$]}
      """;
  private static final String ORDER =
      "{\"type\":\"order\",\"user\":1,\"name\":\"" + "n".repeat(1000) + "\"}\n";
  private static final String REFUND = "{\"type\":\"refund\"}\n";

  @Test
  void lagThatIsOnlyPartlyCountedIsNotShownAsExact() throws IOException {
    try (var cluster = Clusters.start();
        var browser = new Browser(cluster.scratch())) {
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      cluster.shredlog().run("stream", "create", "orders", "--partitions", 1, "--policy", policy);
      produce(cluster, ORDER + REFUND);
      Shredlog.execute("kcat", "-b", cluster.bootstrap(), "-t", "orders", "-C", "-e").orThrow();
      produce(cluster, ORDER.repeat(100_000) + REFUND);

      browser.driver.get(cluster.profile().adminUrls().getFirst());
      browser.signIn(cluster.profile().token());
      browser.awaitText("consumers", "(100,001 offsets behind)");
      assertThat(browser.text("consumers"))
          .contains("1 of 1 are behind")
          .containsPattern("at least [\\d,]+ · .*unknown$");
    }
  }

  @Test
  void aConsumerThatFetchedFarAheadOfItsCommitIsBehindAndStalls() throws IOException {
    try (var cluster = Clusters.start();
        var browser = new Browser(cluster.scratch())) {
      Shredlog shredlog = cluster.shredlog();
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      shredlog.run("stream", "create", "orders", "--partitions", 1, "--plaintext");
      produce(cluster, REFUND.repeat(3000));
      shredlog.run(
          "consumer",
          "set",
          "billing",
          "--stream",
          "orders",
          "--reads",
          "open",
          "--max-stall",
          "2s");
      shredlog.run("migrate", "readers", "orders", "--policy", policy, "--yes");
      Shredlog.execute(
              "kcat",
              "-b",
              cluster.bootstrap(),
              "-G",
              "invoices",
              "-X",
              "client.id=billing",
              "-X",
              "auto.offset.reset=earliest",
              "-c",
              "10",
              "orders")
          .orThrow();

      browser.driver.get(cluster.profile().adminUrls().getFirst());
      browser.signIn(cluster.profile().token());
      browser.awaitText("consumers", "consumer-stalled: 2,990 · ");
      browser.awaitText("alarms", "Its group 'invoices' has committed no further");

      Server.killTogether(cluster.nodes());
      cluster.restart();
      Time.within(Duration.ofSeconds(90), () -> behind(shredlog, "billing") == 2990);
      assertThat(behind(shredlog, "billing")).as("after a restart").isEqualTo(2990);
    }
  }

  private static long behind(Shredlog shredlog, String consumer) {
    return shredlog
        .json("consumer", "lag", consumer, "--stream", "orders")
        .at("/consumers/0/offsets_behind")
        .asLong(-1);
  }

  @Test
  void aNewPartitionWaitsForAStoppedConsumerAndOneThatNeverFetchedIsNamed() throws IOException {
    try (var cluster = Clusters.start();
        var browser = new Browser(cluster.scratch())) {
      Shredlog shredlog = cluster.shredlog();
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      shredlog.run("stream", "create", "orders", "--partitions", 1, "--policy", policy);
      shredlog.run("consumer", "set", "absent", "--stream", "orders", "--reads", "open");
      produce(cluster, REFUND);
      Shredlog.execute(
              "kcat",
              "-b",
              cluster.bootstrap(),
              "-t",
              "orders",
              "-C",
              "-e",
              "-X",
              "client.id=stopped")
          .orThrow();
      shredlog.run("stream", "alter", "orders", "--partitions", 2, "--yes");
      Path file = Folders.write(cluster.scratch().resolve("lines"), REFUND.repeat(5000));
      Shredlog.execute(
              "kcat",
              "-b",
              cluster.bootstrap(),
              "-t",
              "orders",
              "-P",
              "-p",
              "1",
              "-l",
              file.toString())
          .orThrow();

      browser.driver.get(cluster.profile().adminUrls().getFirst());
      browser.signIn(cluster.profile().token());
      browser.awaitText("consumers", "2 of 2 are behind");
      assertThat(browser.text("consumers"))
          .containsPattern("stopped.*5,000 · .*absent.*no fetch$")
          .contains("No fetch is on record for absent.");
    }
  }

  private static void produce(LocalCluster cluster, String lines) {
    Path file = Folders.write(cluster.scratch().resolve("lines"), lines);
    Shredlog.execute("kcat", "-b", cluster.bootstrap(), "-t", "orders", "-P", "-l", file.toString())
        .orThrow();
  }

  @Test
  void erasuresAreNotSaidToGoOnWhileNoneCanFinish() throws IOException {
    try (var cluster = Clusters.start();
        var browser = new Browser(cluster.scratch())) {
      cluster.shredlog().run("stream", "create", "orders", "--partitions", 1, "--plaintext");
      produce(cluster, ORDER);
      cluster.shredlog().attempt("erase", 1, "--yes", "--timeout", 1);

      browser.driver.get(cluster.profile().adminUrls().getFirst());
      browser.signIn(cluster.profile().token());
      browser.awaitText("effects", "Erasures go on, but can't finish");
    }
  }
}
