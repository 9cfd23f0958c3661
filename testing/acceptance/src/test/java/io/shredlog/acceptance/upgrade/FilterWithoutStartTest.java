package io.shredlog.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.env.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.3.0 let a consumer have types without saying where its group begins. */
class FilterWithoutStartTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String POLICY = "type: $.type\nentities:\n  refund: {clear: [$]}\n";
  private static final String REFUND = "{\"type\":\"refund\"}\n";
  private static final String SET = "consumer set refunds --stream s --reads open --types refund";

  /** One refund comes before the group first asks, and one while it waits. */
  @ParameterizedTest
  @CsvSource({"earliest, 0", "latest, 1"})
  void itsNewGroupWaitsAfterTheUpgradeUntilItIsGivenOne(String start, int first)
      throws IOException, InterruptedException {
    try (var cluster = LocalCluster.start(EarlierRelease.require("0.3.0").launcher(), List.of())) {
      Path policy = Folders.write(cluster.scratch().resolve("policy.yaml"), POLICY);
      Path event = Folders.write(cluster.scratch().resolve("event"), REFUND);
      cluster.shredlog().run("stream", "create", "s", "--partitions", 1, "--policy", policy);
      cluster.shredlog().run((Object[]) SET.split(" "));
      String kcat = "kcat -q -b " + cluster.bootstrap();
      Shredlog.execute((kcat + " -P -t s -l " + event).split(" ")).orThrow();
      Server.killTogether(cluster.servers());
      var shredlog = new Shredlog(Clusters.LAUNCHER, cluster.profile().file());
      shredlog.run("local", "start", cluster.folder());
      String version = Release.CURRENT.version();
      Time.within(
          PATIENCE,
          () -> shredlog.json("cluster", "status").get("version").asString().equals(version));

      Path out = cluster.scratch().resolve("out");
      Process reader =
          new ProcessBuilder(
                  (kcat + " -E -X client.id=refunds -c 1 -f %o:%s -G refunds s").split(" "))
              .redirectOutput(out.toFile())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
      try {
        Time.within(PATIENCE, () -> shredlog.run("alarms").out().contains("group-waiting"));
        assertThat(shredlog.run("alarms").out()).contains("Group 'refunds' waits", "--start");
        assertThat(shredlog.attempt((Object[]) SET.split(" ")).text()).contains("--start earliest");
        Shredlog.execute((kcat + " -P -t s -l " + event).split(" ")).orThrow();
        Server.killTogether(cluster.servers());
        shredlog.run("local", "start", cluster.folder());

        shredlog.run((Object[]) (SET + " --start " + start).split(" "));

        assertThat(reader.waitFor(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
        assertThat(out).content().isEqualTo(first + ":" + REFUND.strip());
      } finally {
        reader.destroyForcibly();
      }
    }
  }
}
