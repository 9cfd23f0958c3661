package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Path;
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
