package io.shredlog.cli.cluster;

import io.shredlog.cli.AdminClient;
import io.shredlog.cli.BaseCommand;
import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Profile;
import io.shredlog.cli.Waiting;
import io.shredlog.cli.cluster.ClusterFolder.Founding;
import io.shredlog.cli.cluster.ClusterFolder.Machine;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.cluster.placement.NodeRoutes.Named;
import io.shredlog.cluster.placement.NodeRoutes.Remaining;
import io.shredlog.cluster.placement.Places;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.node.Documents;
import io.shredlog.node.LayoutRules;
import io.shredlog.node.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node} commands. */
final class NodeCommands {
  private NodeCommands() {}

  @Command(name = "run", description = "Run one node, until it is stopped.")
  static final class Run extends BaseCommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "Its settings.")
    Path config = Path.of("");

    @Override
    protected void run() throws IOException {
      Server.run(config);
    }
  }

  static final class RoleName implements ITypeConverter<Role> {
    @Override
    public Role convert(String name) {
      return Documents.JSON.convertValue(name, Role.class);
    }
  }

  @Command(name = "add", description = "Let a new node join, and write its files.")
  static final class Add extends BaseCommand {
    @Parameters(
        index = "0",
        paramLabel = "DIR",
        description = "The folder that the cluster was set up in.")
    Path target = Path.of("");

    @Parameters(index = "1", paramLabel = "NAME", description = "The new node's name.")
    String name = "";

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Its address; by default 127.0.0.1.")
    String host = "127.0.0.1";

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "Its failure domain; by default its name.")
    @Nullable String zone;

    @Option(
        names = "--roles",
        split = ",",
        converter = RoleName.class,
        paramLabel = "ROLE",
        description = "Of log, key-shard, controller and keeper; by default all but keeper.")
    @Nullable List<Role> chosenRoles;

    @Option(
        names = "--store",
        description = "It leads only what no other replica can. By default its one role is log.")
    boolean store;

    @Option(names = "--port", paramLabel = "PORT", description = "The first of its three ports.")
    int port;

    @Option(
        names = "--data",
        paramLabel = "FOLDER",
        description = "Its data folder; by default, where the other nodes have theirs.")
    @Nullable String data;

    @Option(names = "--memory-mb", paramLabel = "N", description = "The memory that it may use.")
    int memoryMb;

    @Option(
        names = "--advertise",
        paramLabel = "HOST[:PORT]",
        description = "The address that Kafka clients are given, if not its own.")
    @Nullable String advertise;

    @Option(
        names = "--ready-port",
        paramLabel = "PORT",
        description = "A port for /health and /ready, in plain HTTP.")
    int readyPort;

    @Override
    protected void run() throws IOException {
      List<Role> roles =
          Objects.requireNonNullElse(
              chosenRoles,
              store ? List.of(Role.LOG) : List.of(Role.LOG, Role.KEY_SHARD, Role.CONTROLLER));
      var folder = new ClusterFolder(target);
      Founding founding = folder.founding();
      var client = new AdminClient(Profile.read(folder.profileFile()));
      List<NodeInfo> listed = List.of(client.call(NodeRoutes.LIST, Nothing.NOTHING));
      // An add that was cut short has listed the node, and written none of its files.
      Optional<NodeInfo> begun =
          listed.stream()
              .filter(node -> node.name().equals(name) && node.disk() == null)
              .filter(_ -> !Files.exists(folder.configFile(name)))
              .findAny();
      List<NodeInfo> members =
          listed.stream().filter(node -> !begun.equals(Optional.of(node))).toList();
      // Ids are never reused, so removed nodes, whose files stay, count too.
      List<NodeInfo> ever = Stream.concat(folder.everyNode().stream(), members.stream()).toList();
      int highest = ever.stream().mapToInt(node -> node.id().value()).max().orElse(0);
      NodeId id = begun.map(NodeInfo::id).orElse(new NodeId(highest + 1));
      boolean local = folder.isLocal();
      int first = port == 0 && local ? LocalCluster.nextPort(ever) : port;
      String usualData =
          local || data != null ? ".." : folder.usualData(roles.contains(Role.KEEPER));
      var entry =
          new Inventory.Entry(
              name,
              host,
              zone == null ? name : zone,
              roles,
              first,
              memoryMb,
              0,
              data,
              advertise,
              readyPort,
              !store,
              roles.contains(Role.KEEPER) ? folder.usualShareWrap() : List.of(),
              roles.contains(Role.LOG) ? folder.usualClientTls() : null);
      Machine machine = entry.machine(id, usualData);
      LayoutRules.checkNode(founding.settings(), machine.node());
      List<NodeInfo> all = Stream.concat(members.stream(), Stream.of(machine.node())).toList();
      LayoutRules.checkDistinct(all);
      Places.requireFit(machine.node(), members, HostAddresses.of(all));
      // Another copy of the folder may have added nodes that have been removed since.
      while (!isAdded(client, machine.node())) {
        machine = entry.machine(new NodeId(machine.node().id().value() + 1), usualData);
      }
      NodeInfo added = machine.node();
      String dataFolder = machine.data();
      if (local && data == null) {
        folder.setAsideDataOfNamesake(added);
      }
      folder.writeNode(founding, machine, members);
      if (machine.clientTls() != null || !machine.shareWrap().isEmpty()) {
        say(
            "It has another node's `%s`. Check that in %s."
                .formatted(
                    machine.clientTls() != null ? "client_tls" : "share_wrap",
                    folder.configFile(name)));
      }
      print(
          added,
          () ->
              local
                  ? "Start it with: shredlog local start " + folder.path()
                  : "Its data will be in %s. Copy its files from %s, and there run: shredlog node run --config %s.yaml"
                      .formatted(dataFolder, folder.path().resolve("config"), name));
    }

    private static boolean isAdded(AdminClient client, NodeInfo node) {
      try {
        client.callPatiently(NodeRoutes.ADD, node);
        return true;
      } catch (Refusal refusal) {
        if (RefusalReason.USED_ID.explains(refusal)) {
          return false;
        }
        throw refusal;
      }
    }
  }

  /** A command that empties a node. */
  abstract static class Draining extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The node.")
    String name = "";

    Remaining awaitEmpty() {
      return Waiting.poll(
          () -> client().callPatiently(NodeRoutes.REMAINING, new Named(name)),
          left -> {
            progress(name + " has " + left.replicas() + " replicas left.");
            return left.replicas() == 0 && left.plaintextCopies() == 0;
          });
    }
  }

  @Command(name = "drain", description = "Move a node's replicas to other nodes.")
  static final class Drain extends Draining {
    @Option(names = "--cancel", description = "Put the node back in use.")
    boolean cancel;

    @Option(names = "--no-wait", description = "Return once the moves have begun.")
    boolean noWait;

    @Override
    protected void run() {
      Remaining begun = client().call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, cancel));
      Remaining left = cancel || noWait ? begun : awaitEmpty();
      print(left, () -> name + " has " + left.replicas() + " replicas.");
    }
  }

  @Command(name = "remove", description = "Drain a node, up or lost, and forget it.")
  static final class Remove extends Draining {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() throws IOException {
      confirmation.require(name + " will leave the cluster, and can't rejoin.");
      client().call(NodeRoutes.DRAIN, new NodeRoutes.Drain(name, false));
      awaitEmpty();
      var removed = client().callPatiently(NodeRoutes.REMOVE, new Named(name));
      // A renewal may come when no node can be asked, as after their certificates have expired.
      Path profile = profileFile();
      if (profile != null && ClusterFolder.of(profile).isFounded()) {
        ClusterFolder.of(profile).members();
      }
      print(removed, () -> "Removed " + name + ". Stop its process, and see `shredlog copy list`.");
    }
  }
}
