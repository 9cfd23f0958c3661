package io.shredlog.acceptance;

import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the packaged product for a test. Run with {@code -Dshredlog.keep=true} to keep the data
 * and the servers' logs.
 */
public final class Clusters {
  /** The repository's launcher. */
  public static final Path LAUNCHER = Path.of(System.getProperty("shredlog.root"), "shredlog");

  /** The package that it starts. */
  public static final Path PACKAGE = LAUNCHER.resolveSibling("apps/distribution/target/shredlog");

  private Clusters() {}

  /** Three nodes and four keepers, unless the options for {@code local start} say otherwise. */
  public static LocalCluster start(String... options) {
    return LocalCluster.start(LAUNCHER, List.of(), options);
  }

  /** Unlike {@code local start}, it leaves the other servers down, and does not wait. */
  public static List<Process> launch(LocalCluster cluster, List<Server> servers)
      throws IOException {
    var started = new ArrayList<Process>();
    for (Server server : servers) {
      Path config = cluster.folder().resolve("config").resolve(server.name() + ".yaml");
      Path log = cluster.folder().resolve("logs").resolve(server.name() + ".log");
      var command =
          new ProcessBuilder(LAUNCHER.toString(), "node", "run", "--config", config.toString())
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
      command.environment().put("SHREDLOG_CROWDED", server.isKeeper() ? "light" : "busy");
      started.add(command.start());
    }
    return started;
  }

  /** Starts its nodes again with this {@code memory_mb}. */
  public static void restartWithMemory(LocalCluster cluster, int megabytes) throws IOException {
    Server.killTogether(cluster.nodes());
    for (Server node : cluster.nodes()) {
      Path config = cluster.folder().resolve("config/" + node.name() + ".yaml");
      Folders.write(
          config,
          Files.readString(config).replaceFirst("memory_mb: \\d+", "memory_mb: " + megabytes));
    }
    cluster.restart();
  }

  /** This build's command, which asks only the log node of that number. */
  public static Shredlog through(LocalCluster cluster, int node) throws IOException {
    String profile = Files.readString(cluster.profile().file());
    String chosen = cluster.profile().adminUrls().get(node - 1);
    for (String url : cluster.profile().adminUrls()) {
      profile = profile.replace(url, chosen);
    }
    Path file = Folders.write(cluster.scratch().resolve("node-" + node + ".yaml"), profile);
    return new Shredlog(Clusters.LAUNCHER, file);
  }
}
