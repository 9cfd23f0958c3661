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
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a node of the previous release would get wrong after the switch. */
class EarlierNodesTest {
  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(EarlierRelease.require("0.6.0").launcher(), List.of());

  private final Shredlog former = cluster.shredlog();
  private final Shredlog later = new Shredlog(Clusters.LAUNCHER, cluster.profile().file());

  @Test
  void anImageThatIsStartedOnItsOwnPackageHoldsErasuresUp() {
    Path folder = cluster.folder().resolve("node-3");
    Path image = cluster.scratch().resolve("image");
    stop(new Server(folder));
    Folders.copy(folder, image);
    former.run("local", "start", cluster.folder());
    upgrade(cluster.servers());
    await(() -> !later.json("cluster", "status").path("version").asString().equals("0.6.0"));

    stop(new Server(folder));
    Folders.delete(folder);
    Folders.copy(image, folder);
    former.attempt("local", "start", cluster.folder());

    await(() -> later.attempt("copy", "list").text().contains("old image"));
    later.run("local", "start", cluster.folder());
    later.run("erase", "ada", "--yes", "--timeout", 120);
  }

  private void upgrade(List<Server> servers) {
    servers.forEach(EarlierNodesTest::stop);
    later.run("local", "start", cluster.folder());
    await(() -> later.json("cluster", "status").path("healthy").asBoolean());
  }

  private static void stop(Server server) {
    ProcessHandle process = server.running();
    process.destroy();
    process.onExit().join();
  }

  private static void await(BooleanSupplier condition) {
    assertThat(Time.within(Duration.ofMinutes(1), condition)).isTrue();
  }
}
