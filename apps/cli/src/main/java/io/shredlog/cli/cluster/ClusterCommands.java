package io.shredlog.cli.cluster;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.CommandTree;
import io.shredlog.cli.Text;
import io.shredlog.cli.recovery.RecoveryCommands;
import io.shredlog.cli.recovery.VouchCommand;
import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.health.StatusRoutes.ClusterStatus;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.topology.HomeZone;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that run a cluster and show how it is. */
public final class ClusterCommands {
  private ClusterCommands() {}

  public static void addTo(CommandTree tree) {
    LocalCommands.addTo(tree);
    tree.add(
        "cluster",
        "Set up and inspect a cluster.",
        List.of(
            SetupCommands.Init.class,
            Status.class,
            Home.class,
            SetupCommands.Renew.class,
            RecoveryCommands.RecoverController.class));
    tree.add(
        "node",
        "Run, add and remove nodes.",
        List.of(
            NodeCommands.Run.class,
            NodeCommands.Add.class,
            NodeCommands.Drain.class,
            NodeCommands.Remove.class,
            VouchCommand.class));
    tree.add("audit", "Read the audit trail.", List.of(AuditCommand.class));
    tree.add(List.of(Alarms.class));
  }

  @Command(
      name = "status",
      description =
          "Show the nodes, any group that lacks a leader, and what each zone's loss would stop.")
  static final class Status extends ClusterCommand {
    @Override
    protected void run() {
      ClusterStatus status = client().call(StatusRoutes.STATUS, Nothing.NOTHING);
      print(status, () -> nodes(status) + "\n" + groups(status) + zones(status) + upgrade(status));
    }

    private static String zones(ClusterStatus status) {
      return (status.homeZone() == null ? "" : "\n" + ZoneText.ofHome(status.homeZone()))
          + (status.zones() == null ? "" : "\n" + ZoneText.ofLosses(status.zones()));
    }

    private static String upgrade(ClusterStatus status) {
      boolean underWay =
          status.nodes().stream()
              .anyMatch(n -> n.version() != null && !n.version().equals(status.version()));
      return underWay
          ? "\nThe cluster keeps to the formats of %s until every node is upgraded."
              .formatted(status.version())
          : "";
    }

    private static String nodes(ClusterStatus status) {
      return Text.table(
          List.of("NODE", "STATE", "VERSION", "ZONE", "HOST", "ROLES", "REPLICAS", "LEADS", "FREE"),
          status.nodes(),
          n ->
              Arrays.asList(
                  n.name(),
                  n.draining() ? List.of(n.state(), "draining") : n.state(),
                  n.version(),
                  n.zone(),
                  n.host(),
                  n.store()
                      ? Stream.concat(n.roles().stream(), Stream.of("store")).toList()
                      : n.roles(),
                  n.replicas(),
                  n.leads(),
                  Text.bytes(n.freeBytes())));
    }

    private static String groups(ClusterStatus status) {
      var unsettled =
          status.groups().stream()
              .filter(g -> g.leader() == null || !g.leaving().isEmpty())
              .toList();
      return unsettled.isEmpty()
          ? "All " + status.groups().size() + " groups have a leader."
          : Text.table(
              List.of("GROUP", "STREAM", "NUMBER", "LEADER", "REPLICAS", "LEAVING"),
              unsettled,
              g ->
                  Arrays.asList(
                      g.kind(), g.stream(), g.number(), g.leader(), g.replicas(), g.leaving()));
    }
  }

  @Command(name = "home", description = "Have leaders of every kind prefer one zone.")
  static final class Home extends ClusterCommand {
    @Parameters(arity = "0..1", paramLabel = "ZONE", description = "The zone that clients are in.")
    @Nullable String zone;

    @Option(names = "--none", description = "Spread the leaders over all zones again.")
    boolean none;

    @Override
    protected void run() {
      if (none == (zone != null)) {
        throw Refusal.invalid(
            "Name a zone, or give --none. `shredlog cluster status` shows the present one.");
      }
      HomeZone home = client().callPatiently(NodeRoutes.HOME, new HomeZone(zone));
      print(
          home,
          () ->
              ZoneText.ofHome(home.zone())
                  + " Each moves once the replica that is to lead has been in sync for 5 s.");
    }
  }

  @Command(name = "alarms", description = "List what needs an operator.")
  static final class Alarms extends ClusterCommand {
    @Override
    protected void run() {
      Alarm[] alarms = client().call(StatusRoutes.ALARMS, Nothing.NOTHING);
      print(
          alarms,
          () ->
              alarms.length == 0
                  ? "No alarms."
                  : Text.table(
                      List.of("KIND", "STREAM", "TYPE", "CONSUMER", "MESSAGE"),
                      List.of(alarms),
                      a ->
                          Arrays.asList(
                              a.kind(), a.stream(), a.entityType(), a.consumer(), a.message())));
    }
  }
}
