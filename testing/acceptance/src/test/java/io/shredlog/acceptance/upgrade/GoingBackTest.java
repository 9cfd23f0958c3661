package io.shredlog.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Follows the manual's way back from an upgrade that has not switched. */
class GoingBackTest {
  @Test
  void mostKeepersGoBackOnEmptyFoldersAndTheMasterKeyStaysOpen() throws Exception {
    try (var cluster = LocalCluster.start(EarlierRelease.require("0.6.0").launcher(), List.of())) {
      Shredlog former = cluster.shredlog();
      var later = new Shredlog(Clusters.LAUNCHER, cluster.profile().file());
      List<String> keepers = List.of("keeper-2", "keeper-3", "keeper-4");
      for (String keeper : keepers) {
        stop(cluster.folder().resolve(keeper));
        startAndAwaitRoot(later, cluster);
      }
      former.run("erase", "ada", "--yes", "--until", "key-destroyed", "--timeout", 60);

      for (String keeper : keepers) {
        stop(cluster.folder().resolve(keeper));
        Folders.delete(cluster.folder().resolve(keeper));
        startAndAwaitRoot(former, cluster);
      }

      former.run("erase", "ben", "--yes", "--until", "key-destroyed", "--timeout", 60);
      assertThat(former.run("erasure", "show", "ada").text()).contains("erased");
    }
  }

  private static void stop(Path folder) {
    ProcessHandle process = new Server(folder).running();
    process.destroy();
    process.onExit().join();
  }

  private static void startAndAwaitRoot(Shredlog release, LocalCluster cluster) {
    release.run("local", "start", cluster.folder());
    assertThat(Time.within(Duration.ofMinutes(2), () -> allHoldRoot(cluster))).isTrue();
  }

  private static boolean allHoldRoot(LocalCluster cluster) {
    return cluster
        .shredlog()
        .json("keeper", "status")
        .findValuesAsString("holds_root")
        .equals(List.of("true", "true", "true", "true"));
  }
}
