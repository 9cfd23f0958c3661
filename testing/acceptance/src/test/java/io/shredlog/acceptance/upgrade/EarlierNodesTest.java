package io.shredlog.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What nodes of 0.5.0 would get wrong, before the switch and after it. */
class EarlierNodesTest {
  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.start(EarlierRelease.require("0.5.0").launcher(), List.of());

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
    await(() -> !later.json("cluster", "status").path("version").asString().equals("0.5.0"));

    stop(new Server(folder));
    Folders.delete(folder);
    Folders.copy(image, folder);
    former.attempt("local", "start", cluster.folder());

    await(() -> later.attempt("copy", "list").text().contains("old image"));
    later.run("local", "start", cluster.folder());
    later.run("erase", "ada", "--yes", "--timeout", 120);
  }

  @Test
  void aPolicyWithLinksWaitsForTheSwitch() throws Exception {
    String policy = "{version: 2, entities: {order: {people: [{id: $.user, owns: [$.email]%s}]}}}";
    Path plain = Files.writeString(cluster.scratch().resolve("plain.yaml"), policy.formatted(""));
    Path linked =
        Files.writeString(
            cluster.scratch().resolve("linked.yaml"),
            policy.formatted(", also_known_as: [{id: $.email}]"));
    former.run("stream", "create", "sealed", "--partitions", 1, "--policy", plain);
    former.run("stream", "create", "raw", "--partitions", 1, "--plaintext");
    // Every log node can read it, so only the check stands in its way.
    upgrade(
        Stream.of(1, 2, 3).map(n -> new Server(cluster.folder().resolve("node-" + n))).toList());

    assertThat(
            List.of(
                later.attempt("stream", "create", "new", "--policy", linked),
                later.attempt("policy", "apply", "sealed", "--policy", linked, "--yes"),
                later.attempt("migrate", "readers", "raw", "--policy", linked, "--yes"),
                later.attempt("migrate", "readers", "sealed", "--policy", linked, "--yes")))
        .allSatisfy(result -> assertThat(result.err()).contains("A policy with also_known_as"));

    upgrade(cluster.servers());
    await(() -> !later.json("cluster", "status").path("version").asString().equals("0.5.0"));
    later.run("policy", "apply", "sealed", "--policy", linked, "--yes");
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
