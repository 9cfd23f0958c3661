package io.shredlog.acceptance.upgrade;

import static io.shredlog.acceptance.upgrade.Fixture.HALFWAY;
import static io.shredlog.acceptance.upgrade.Fixture.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Once one log node is upgraded, the new command works whichever node answers it. */
class MixedCommandsTest {
  /** In these, N is the number of the node that is asked, and HERE a scratch folder. */
  private static final List<String> COMMANDS =
      List.of(
          "cluster status",
          "alarms",
          "audit list",
          "keeper status",
          "stream create newN --plaintext",
          "stream alter newN --partitions 2 --retain-for 7d --yes",
          "stream classify newN --no-personal-data --yes",
          "stream list",
          "stream stats halfway",
          "stream trim plain --partition 0 --before N --yes",
          "stream delete newN --yes",
          "consumer set cN --stream halfway --reads open --types refund --start earliest",
          "consumer list --stream halfway",
          "consumer lag --stream halfway",
          "consumer remove cN --stream halfway",
          "policy suggest plain",
          "policy check halfway --policy HERE/policy.yaml",
          "migrate status halfway",
          "migrate report halfway",
          "findings list halfway",
          "schema list",
          "partition show halfway --partition 0",
          "person export 4",
          "hold add 1N --ref H --yes",
          "hold list",
          "hold release 1N --ref H --yes",
          "erase 2N --ref TN --yes --until key-destroyed",
          "erasure show 2N",
          "erasure list",
          "erasure public-key",
          "copy list",
          "backup create HERE/backup",
          "backup list",
          "backup verify HERE/backup");

  @Test
  void everyDailyCommandWorksThroughAnOldNodeAndThroughANewOne() throws IOException {
    try (var cluster = LocalCluster.start(EarlierRelease.require("0.6.0").launcher(), List.of())) {
      Fixture.write(cluster, PLAIN);
      Fixture.write(cluster, HALFWAY);
      cluster.shredlog().run("backup", "create", cluster.scratch().resolve("backup"));
      ProcessHandle first = new Server(cluster.folder().resolve("node-1")).running();
      first.destroy();
      first.onExit().join();
      Clusters.through(cluster, 1).run("local", "start", cluster.folder());

      List<Shredlog> nodes = List.of(Clusters.through(cluster, 1), Clusters.through(cluster, 2));
      assertSoftly(
          softly -> {
            for (int node = 1; node <= nodes.size(); node++) {
              for (String command : COMMANDS) {
                String line =
                    command.replace("N", "" + node).replace("HERE", cluster.scratch().toString());
                var result = nodes.get(node - 1).attempt((Object[]) line.split(" "));
                softly
                    .assertThat(result.exitCode())
                    .as("node-%d, %s: %s", node, line, result.text())
                    .isZero();
              }
            }
          });
    }
  }

  @Test
  void anEarlierCommandIsRefusedOnlyWhatItWouldGetWrong() {
    Path launcher = EarlierRelease.require("0.3.0").launcher();
    try (var cluster = LocalCluster.start(Clusters.LAUNCHER, List.of())) {
      var old = new Shredlog(launcher, cluster.profile().file());
      Object[] backUp = {"backup", "create", cluster.scratch().resolve("backup")};
      Object[] receipts = {"erasure", "receipts", "--out", cluster.scratch().resolve("receipts")};
      cluster.shredlog().run("erase", "17", "--yes");
      old.run(backUp);
      old.run(receipts);

      cluster.shredlog().run("stream", "create", "prices", "--no-personal-data", "--compact");

      assertThat(old.attempt(backUp).text()).contains("too old");
      assertThat(old.attempt(receipts).text()).contains("too old");
      cluster.shredlog().run(backUp);
      cluster.shredlog().run(receipts);
    }
  }

  @Test
  void anEarlierCommandErasesNoOtherFormOfAHeldId() {
    try (var cluster = LocalCluster.start(Clusters.LAUNCHER, List.of())) {
      var old = new Shredlog(EarlierRelease.require("0.4.0").launcher(), cluster.profile().file());
      Path policy =
          Folders.write(
              cluster.scratch().resolve("policy.yaml"),
              "entities: {order: {clear: [key, $.id], people: [{id: $.id, owns: [$.name]}]}}");
      cluster.shredlog().run("stream", "create", "orders", "--policy", policy);
      String held = "0f8fad5b-d9cb-469f-a165-70867728950e";
      String other = held.replace("-", "");
      String event = "{\"id\":\"%s\",\"name\":\"Ada\"}\n";
      Path events =
          Folders.write(
              cluster.scratch().resolve("events"), event.formatted(held) + event.formatted(other));
      Shredlog.execute(
              "kcat", "-b", cluster.bootstrap(), "-t", "orders", "-P", "-l", events.toString())
          .orThrow();
      cluster.shredlog().run("hold", "add", held, "--ref", "CASE-1", "--yes");

      assertThat(old.attempt("erase", held, "--other-forms", "include", "--yes").text())
          .contains("too old");
      assertThat(cluster.shredlog().json("erasure", "show", other).get("state").asString())
          .isEqualTo("none");
    }
  }

  @Test
  void theManualsStepAfterTheSwitchMigratesAgainWithThePresentPolicy() {
    try (var cluster = LocalCluster.start(Clusters.LAUNCHER, List.of())) {
      Path policy =
          Folders.write(
              cluster.scratch().resolve("policy.yaml"),
              "entities: {order: {clear: [key, $.id], people: [{id: $.id, owns: [$.name]}]}}");
      cluster.shredlog().run("stream", "create", "orders", "--policy", policy);

      var again = cluster.shredlog().attempt("migrate", "run", "orders", "--again", "--yes");

      assertThat(again.text()).contains("retire: done");
      assertThat(again.exitCode()).isZero();
    }
  }
}
