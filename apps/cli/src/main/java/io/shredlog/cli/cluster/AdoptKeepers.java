package io.shredlog.cli.cluster;

import io.shredlog.cli.AdminClient;
import io.shredlog.cli.BaseCommand;
import io.shredlog.cli.Profile;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.custody.Adoption;
import io.shredlog.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code keeper adopt} command. */
@Command(
    name = "adopt",
    description =
        "After a takeover, make the keepers members of the new cluster, and write their files.")
public final class AdoptKeepers extends BaseCommand {
  @Parameters(paramLabel = "DIR", description = "The folder that the new cluster was set up in.")
  Path target = Path.of("");

  @Option(
      names = "--from",
      required = true,
      paramLabel = "OLD_DIR",
      description = "The old cluster's folder, which has the keepers' settings.")
  Path from = Path.of("");

  @Override
  protected void run() throws IOException {
    var folder = new ClusterFolder(target);
    var old = new ClusterFolder(from);
    old.founding();
    var client = new AdminClient(Profile.read(folder.profileFile()));
    List<NodeInfo> keepers = List.of(client.callPatiently(Adoption.ADOPT, Nothing.NOTHING));
    List<NodeInfo> members = List.of(client.call(NodeRoutes.LIST, Nothing.NOTHING));
    for (NodeInfo keeper : keepers) {
      Path file = old.configFile(keeper.name());
      NodeConfig config = NodeConfig.read(file);
      String data =
          old.isLocal() ? file.resolveSibling(config.data()).normalize().toString() : config.data();
      folder.writeNode(
          folder.founding(),
          new ClusterFolder.Machine(
              config.node(),
              data,
              config.memoryMb(),
              config.cores(),
              Objects.requireNonNullElse(config.readyPort(), 0),
              config.shareWrap(),
              null),
          members);
    }
    print(
        keepers,
        () ->
            old.isLocal()
                ? "Next: shredlog local stop %s; shredlog local start %s\nThe keepers' data stays in %1$s."
                    .formatted(old.path(), folder.path())
                : "Stop the old cluster. Then, one keeper at a time, copy its files from %s and restart it."
                    .formatted(folder.path().resolve("config")));
  }
}
