package io.shredlog.cli.cluster;

import io.shredlog.cli.BaseCommand;
import io.shredlog.cli.cluster.ClusterFolder.Founding;
import io.shredlog.cli.cluster.ClusterFolder.Machine;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.placement.Places;
import io.shredlog.cluster.topology.ZoneLoss;
import io.shredlog.env.Refusal;
import io.shredlog.envos.SystemEntropy;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that write a cluster's files. They need no node. */
final class SetupCommands {
  private SetupCommands() {}

  record Written(String folder, String profile, List<String> nodes) {
    static Written of(ClusterFolder folder, List<NodeInfo> nodes) {
      return new Written(
          folder.path().toString(),
          folder.profileFile().toString(),
          nodes.stream().map(NodeInfo::name).toList());
    }
  }

  record Founded(String folder, String profile, List<String> nodes, List<ZoneLoss> zones) {}

  @Command(
      name = "init",
      description = "Turn an inventory into certificates, each node's settings, and a profile.")
  static final class Init extends BaseCommand {
    @Parameters(index = "0", paramLabel = "INVENTORY", description = "See docs/operations.md.")
    Path inventoryFile = Path.of("");

    @Parameters(index = "1", paramLabel = "DIR", description = "Where to write. Keep it secret.")
    Path target = Path.of("");

    @Option(
        names = "--keepers-of",
        paramLabel = "PROFILE",
        description = "Use that cluster's keepers, to restore its backup. List no keepers.")
    @Nullable Path keepersOf;

    @Override
    protected void run() throws IOException {
      Inventory inventory = Inventory.read(inventoryFile);
      ClusterFolder lender = keepersOf == null ? null : ClusterFolder.of(keepersOf);
      if (lender != null && !lender.founding().settings().secure()) {
        throw Refusal.invalid(
            "That cluster's keepers are on loopback. Use `shredlog local restore`.");
      }
      List<Machine> machines = inventory.machines(lender == null ? 1 : lender.firstBorrowerId());
      var settings =
          new ClusterSettings(
              new SystemEntropy().hex(8),
              lender == null ? inventory.keyShards() : lender.founding().settings().keyShards(),
              inventory.groupShards(),
              true,
              machines.stream().map(Machine::node).toList(),
              lender == null ? List.of() : lender.keepers(),
              inventory.homeZone());
      Places.requireDistinct(settings.founders(), HostAddresses.of(settings.founders()));
      var folder = new ClusterFolder(target);
      folder.found(settings, machines, lender);
      Written written = Written.of(folder, settings.founders());
      List<ZoneLoss> losses = ZoneLoss.in(settings);
      print(
          new Founded(written.folder(), written.profile(), written.nodes(), losses),
          () ->
              """
              %s
              Copy config/NAME.yaml, config/NAME.pem and config/authority.pem to each node,
              and there run: shredlog node run --config NAME.yaml
              export SHREDLOG_PROFILE=%s"""
                  .formatted(ZoneText.ofLosses(losses), folder.profileFile()));
    }
  }

  @Command(name = "renew", description = "Give every node a new key and certificate.")
  static final class Renew extends BaseCommand {
    @Parameters(paramLabel = "DIR", description = "The folder that the cluster was set up in.")
    Path target = Path.of("");

    @Option(names = "--valid-for", paramLabel = "TIME", description = "By default 365d.")
    Duration life = Authority.NODE_LIFE;

    @Override
    protected void run() throws IOException {
      var folder = new ClusterFolder(target);
      Founding founding = folder.founding();
      if (founding.authority() == null) {
        throw Refusal.conflict("This cluster is open on loopback, and has no certificates.");
      }
      String forClients =
          folder.identifyAuthority()
              ? "\nconfig/authority.pem now has a key identifier. Give it to clients that check strictly, such as Python 3.13. Others may keep the old one."
              : "";
      Optional<List<NodeInfo>> members = folder.members();
      List<NodeInfo> nodes = members.isPresent() ? members.get() : folder.nodes();
      String unasked =
          members.isPresent()
              ? ""
              : "\nThe cluster didn't list its nodes, so one that was removed from another folder may have been given a certificate too.";
      for (NodeInfo node : nodes) {
        folder.issue(founding, node, life);
      }
      print(
          Written.of(folder, nodes),
          () ->
              "Copy config/NAME.pem over each node's own. It is used at once, with no restart."
                  + unasked
                  + forClients);
    }
  }
}
