package io.shredlog.acceptance.upgrade;

import static io.shredlog.acceptance.upgrade.Fixture.EVENTS;
import static io.shredlog.acceptance.upgrade.Fixture.HALFWAY;
import static io.shredlog.acceptance.upgrade.Fixture.STREAMS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.env.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that are too old to run beside this build are named, and upgrade once all are stopped. */
class StoppedUpgradeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int ERASED = 20;

  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void endProcesses() {
    started.forEach(Process::destroyForcibly);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  void aNodeThatIsUpgradedAloneNamesTheOthersAndLosesNothing(String version) throws IOException {
    try (var cluster = LocalCluster.start(EarlierRelease.require(version).launcher(), List.of())) {
      STREAMS.forEach(stream -> Fixture.write(cluster, stream));
      assertThat(command(cluster).attempt("erase", ERASED, "--yes").text())
          .contains("the nodes that answer run " + version);

      awaitLine(
          upgradeAlone(cluster, "node-1"),
          "runs release " + version + ", and is turned away. Stop it");
      STREAMS.forEach(stream -> Fixture.append(cluster, stream, EVENTS, EVENTS + 100));

      assertUpgradesWhenStopped(cluster, EVENTS + 100);
    }
  }

  /** Such nodes of 0.6.0 act as 0.5.0 does, and would pass on to it what it can't read. */
  @Test
  void thePreviousReleaseIsTurnedAwayIfItsClusterNeverSwitchedToIt() throws IOException {
    try (var cluster = LocalCluster.start(EarlierRelease.require("0.5.0").launcher(), List.of())) {
      STREAMS.forEach(stream -> Fixture.write(cluster, stream));
      stop(cluster, "node-2");
      new Shredlog(EarlierRelease.require("0.6.0").launcher(), cluster.profile().file())
          .run("local", "start", cluster.folder());

      awaitLine(upgradeAlone(cluster, "node-1"), "node-2 runs release 0.6.0, and is turned away.");

      assertUpgradesWhenStopped(cluster, EVENTS);
    }
  }

  @Test
  void aRestoreNamesTheKeepersThatAreTooOldToBorrow() throws IOException {
    try (var cluster = LocalCluster.start(EarlierRelease.require("0.4.0").launcher(), List.of())) {
      Fixture.write(cluster, HALFWAY);
      Path backup = cluster.scratch().resolve("backup");
      cluster.shredlog().run("backup", "create", backup);
      Path drill = cluster.scratch().resolve("drill");
      try {
        Process restore =
            start(
                cluster.scratch().resolve("restore.log"),
                "local",
                "restore",
                backup,
                drill,
                "--port",
                LocalCluster.freePorts(),
                "--profile",
                cluster.profile().file());
        awaitLine(
            drill.resolve("logs/node-1.log"), "keeper-1, which this cluster borrows, hangs up");
        restore.destroyForcibly().onExit().join();
      } finally {
        Server.in(drill).forEach(node -> node.process().ifPresent(_ -> node.kill()));
      }
    }
  }

  private static void assertUpgradesWhenStopped(LocalCluster cluster, int events) {
    cluster.servers().forEach(server -> stop(cluster, server.name()));
    Shredlog shredlog = command(cluster);
    shredlog.run("local", "start", cluster.folder());
    shredlog.run("erase", ERASED, "--yes", "--until", "key-destroyed", "--timeout", 60);
    shredlog.run("migrate", "backfill", HALFWAY, "--yes");

    UpgradeTest.assertHolds(cluster, events, Set.of(ERASED));
    assertThat(shredlog.json("cluster", "status").get("version").asString())
        .isEqualTo(Release.CURRENT.version());
    assertThat(shredlog.json("alarms").findValuesAsString("kind"))
        .doesNotContain(
            "damaged-range", "unreadable", "mismatch", "disk-unvouched", "release-too-old");
  }

  /** Gives the node's log. */
  private Path upgradeAlone(LocalCluster cluster, String node) throws IOException {
    stop(cluster, node);
    Path log = cluster.scratch().resolve(node + ".log");
    start(log, "node", "run", "--config", cluster.folder().resolve("config/" + node + ".yaml"));
    return log;
  }

  private Process start(Path output, Object... arguments) throws IOException {
    var words = Stream.concat(Stream.of(Clusters.LAUNCHER), Stream.of(arguments));
    started.add(
        new ProcessBuilder(words.map(String::valueOf).toList())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start());
    return started.getLast();
  }

  private static void stop(LocalCluster cluster, String node) {
    ProcessHandle process = new Server(cluster.folder().resolve(node)).running();
    process.destroy();
    process.onExit().join();
  }

  private static Shredlog command(LocalCluster cluster) {
    return new Shredlog(Clusters.LAUNCHER, cluster.profile().file());
  }

  private static void awaitLine(Path log, String text) {
    Time.within(
        PATIENCE, () -> Files.exists(log) && Assertions.contentOf(log.toFile()).contains(text));
    assertThat(log).content().contains(text);
  }
}
