package io.shredlog.cli.cluster;

import io.shredlog.cli.AdminClient;
import io.shredlog.cli.Profile;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.cluster.placement.NodeRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.envos.PrivateFiles;
import io.shredlog.envos.SystemEntropy;
import io.shredlog.node.Documents;
import io.shredlog.node.LayoutRules;
import io.shredlog.node.NodeConfig;
import io.shredlog.node.NodeConfig.ClientTls;
import io.shredlog.node.NodeConfig.ShareWrap;
import io.shredlog.node.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The folder that a cluster is set up in. It has the cluster's secrets, the first administrator's
 * profile and client settings, and in {@code config/} each node's files.
 */
public record ClusterFolder(Path path) {
  private static final int PEERS_LISTED = 20;
  private static final String SECRETS = "cluster.yaml";
  private static final String REMOVED = ".removed";
  private static final String AUTHORITY = "authority.pem";

  /** What is needed to make more nodes' files. No node gets the authority's key. */
  record Founding(
      int format,
      ClusterSettings settings,
      String peerSecret,
      Secrets.Verifiers administrator,
      @Nullable Authority authority) {}

  /** A node, and how it uses its machine. With 0 memory it gets what its roles usually need. */
  record Machine(
      NodeInfo node,
      String data,
      int memoryMb,
      int cores,
      int readyPort,
      List<ShareWrap> shareWrap,
      @Nullable ClientTls clientTls) {
    Machine(NodeInfo node, String data, int memoryMb, int cores, int readyPort) {
      this(node, data, memoryMb, cores, readyPort, List.of(), null);
    }
  }

  public ClusterFolder {
    path = path.toAbsolutePath().normalize();
  }

  /** The folder that a profile was written in. */
  public static ClusterFolder of(Path profile) {
    return new ClusterFolder(profile.toAbsolutePath().resolve(".."));
  }

  public Path profileFile() {
    return path.resolve(Profile.FILE_NAME);
  }

  public boolean exists() {
    return Files.exists(profileFile());
  }

  /** Whether {@code local start} runs its nodes. */
  boolean isLocal() {
    return Files.isDirectory(logs());
  }

  Path logs() {
    return path.resolve("logs");
  }

  Path configFile(String node) {
    return path.resolve("config").resolve(node + ".yaml");
  }

  Founding founding() {
    if (!isFounded()) {
      throw Refusal.notFound(
          "No cluster was set up in " + path + ". Name the folder that has its " + SECRETS + ".");
    }
    Founding founding = Documents.fromYaml(path.resolve(SECRETS), Founding.class);
    NodeConfig.requireFormat(path.resolve(SECRETS), founding.format());
    return founding;
  }

  /** The nodes that have a file here, but for those known to have been removed. */
  List<NodeInfo> nodes() throws IOException {
    return nodesIn(".yaml");
  }

  /** Every node that ever had one. */
  List<NodeInfo> everyNode() throws IOException {
    return Stream.concat(nodes().stream(), nodesIn(REMOVED).stream()).toList();
  }

  void markRemoved(String node) throws IOException {
    markRemoved(NodeConfig.read(configFile(node)).node());
  }

  private void markRemoved(NodeInfo node) throws IOException {
    Path file = configFile(node.name());
    // A name may be used again, and the ids of all who had it stay taken.
    Path marked = file.resolveSibling(node.name() + "-" + node.id() + REMOVED);
    try {
      Files.move(file, marked, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // Another command has just marked it.
    }
  }

  /**
   * The nodes here that are still members. The others are marked, unless {@code local start} runs
   * them, which does that once they have stopped.
   */
  List<NodeInfo> keepOnly(List<NodeInfo> members) throws IOException {
    var kept = new ArrayList<NodeInfo>();
    for (NodeInfo node : nodes()) {
      if (members.stream().anyMatch(member -> member.id().equals(node.id()))) {
        kept.add(node);
      } else if (!isLocal()) {
        markRemoved(node);
      }
    }
    return kept;
  }

  /** Asks the cluster which of the nodes here are members; or nothing, if it doesn't say. */
  Optional<List<NodeInfo>> members() throws IOException {
    NodeInfo[] members;
    try {
      members = new AdminClient(Profile.read(profileFile())).call(NodeRoutes.LIST, Nothing.NOTHING);
    } catch (Refusal _) {
      return Optional.empty();
    }
    return Optional.of(keepOnly(List.of(members)));
  }

  /** Whether a cluster was set up here. A profile may have been copied anywhere. */
  boolean isFounded() {
    return Files.exists(path.resolve(SECRETS));
  }

  /** A removed node's data folder has its name, and a new node can't start on another's. */
  void setAsideDataOfNamesake(NodeInfo added) throws IOException {
    Path data = path.resolve(added.name());
    if (Files.exists(data.resolve("lock"))) {
      Files.move(data, data.resolveSibling(added.name() + ".before-" + added.id()));
    }
  }

  /** Where the ids of a cluster that borrows this one's keepers start: clear of any it will use. */
  int firstBorrowerId() throws IOException {
    return everyNode().stream().mapToInt(node -> node.id().value()).max().orElse(0) + 10_001;
  }

  /**
   * The folder in which keepers, or else the other nodes, each have a data folder of their name.
   */
  String usualData(boolean ofKeepers) throws IOException {
    List<NodeConfig> all = configsIn(".yaml");
    List<NodeConfig> alike =
        all.stream().filter(config -> config.node().has(Role.KEEPER) == ofKeepers).toList();
    List<Optional<Path>> parents =
        (alike.isEmpty() ? all : alike)
            .stream()
                .map(
                    config ->
                        Optional.of(Path.of(config.data()))
                            .filter(data -> data.endsWith(config.node().name()))
                            .map(Path::getParent))
                .distinct()
                .toList();
    if (parents.size() != 1 || parents.getFirst().isEmpty()) {
      throw Refusal.invalid(
          "The other nodes' data folders follow no one pattern. Give this node's with --data.");
    }
    return parents.getFirst().get().toString();
  }

  /** A new keeper must not start in the clear among wrapped ones, so it gets another's wrappers. */
  List<ShareWrap> usualShareWrap() throws IOException {
    return configsIn(".yaml").stream()
        .map(config -> config.shareWrap().stream().filter(one -> !one.unwrapOnly()).toList())
        .filter(wrappers -> !wrappers.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Clients may trust only the company's authority, so a new log node gets another's setting. */
  @Nullable ClientTls usualClientTls() throws IOException {
    return configsIn(".yaml").stream()
        .flatMap(config -> Stream.ofNullable(config.clientTls()))
        .findFirst()
        .orElse(null);
  }

  private List<NodeInfo> nodesIn(String suffix) throws IOException {
    return configsIn(suffix).stream().map(NodeConfig::node).toList();
  }

  private List<NodeConfig> configsIn(String suffix) throws IOException {
    founding();
    try (Stream<Path> files = Files.list(path.resolve("config"))) {
      return files
          .filter(file -> file.toString().endsWith(suffix))
          .sorted()
          .flatMap(ClusterFolder::readUnlessMoved)
          .toList();
    }
  }

  /** Several lost nodes are often removed side by side. */
  private static Stream<NodeConfig> readUnlessMoved(Path file) {
    try {
      return Stream.of(NodeConfig.read(file));
    } catch (Refusal unread) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw unread;
      }
      return Stream.empty();
    }
  }

  /** The keepers that this cluster uses, its own or borrowed. */
  List<NodeInfo> keepers() throws IOException {
    List<NodeInfo> own = nodes().stream().filter(node -> node.has(Role.KEEPER)).toList();
    return own.isEmpty() ? founding().settings().borrowedKeepers() : own;
  }

  /** Writes a new cluster's files. One that borrows keepers shares their cluster's secrets. */
  void found(ClusterSettings settings, List<Machine> machines, @Nullable ClusterFolder lender)
      throws IOException {
    if (exists()) {
      throw Refusal.conflict(path + " already holds a cluster. Choose another folder.");
    }
    requireUnused(machines);
    LayoutRules.checkNew(settings);
    var entropy = new SystemEntropy();
    Secrets secrets = Secrets.random(entropy);
    Founding lent = lender == null ? null : lender.founding();
    Authority authority =
        lent != null
            ? lent.authority()
            : settings.secure() ? Authority.create(settings.clusterId()) : null;
    var founding =
        new Founding(
            NodeConfig.FORMAT,
            settings,
            lent != null ? lent.peerSecret() : entropy.hex(32),
            secrets.verifiers(entropy),
            authority);
    PrivateFiles.write(path.resolve(SECRETS), Documents.toYaml(founding));
    for (Machine machine : machines) {
      writeNode(founding, machine, List.of());
    }
    var clientFiles = new ClientFiles(this, settings, secrets);
    if (authority != null) {
      Path certificate = path.resolve("config").resolve(AUTHORITY);
      PrivateFiles.write(certificate, authority.certificate());
      boolean showsOwn = machines.stream().allMatch(machine -> machine.clientTls() == null);
      clientFiles.writeKafkaSettings(showsOwn ? certificate : null);
    }
    // Written last: it is what shows that the folder is complete.
    clientFiles.writeProfile(authority);
  }

  /** The profile may have been moved, and the secrets have no other copy. */
  private void requireUnused(List<Machine> machines) {
    Stream<Path> data =
        machines.stream()
            .map(machine -> configFile(machine.node().name()).resolveSibling(machine.data()))
            .map(folder -> folder.normalize().resolve(Server.STARTED))
            .filter(file -> file.startsWith(path));
    if (Stream.concat(Stream.of(path.resolve(SECRETS)), data).anyMatch(Files::exists)) {
      throw Refusal.conflict(
          "%s already holds a cluster's secrets or data, but no %s. Put that back, or choose another folder. If it was never set up completely, delete the folder."
              .formatted(path, Profile.FILE_NAME));
    }
  }

  void writeNode(Founding founding, Machine machine, List<NodeInfo> peers) throws IOException {
    NodeInfo node = machine.node();
    int usualMb =
        (node.has(Role.LOG) || node.has(Role.KEEPER) ? 2048 : 1024)
            + (node.has(Role.KEY_SHARD) ? 2048 : 0);
    var config =
        new NodeConfig(
            NodeConfig.FORMAT,
            node,
            machine.data(),
            machine.memoryMb() > 0 ? machine.memoryMb() : usualMb,
            machine.cores(),
            machine.readyPort() == 0 ? null : machine.readyPort(),
            machine.shareWrap(),
            founding.peerSecret(),
            founding.administrator(),
            founding.authority() == null
                ? null
                : new NodeConfig.Tls(AUTHORITY, node.name() + ".pem"),
            machine.clientTls(),
            founding.settings(),
            peers.stream().limit(PEERS_LISTED).toList());
    if (founding.authority() != null) {
      issue(founding, node, Authority.NODE_LIFE);
    }
    PrivateFiles.write(configFile(node.name()), Documents.toYaml(config));
  }

  /** Gives the authority a key identifier if it has none, and says whether it needed one. */
  boolean identifyAuthority() throws IOException {
    Founding old = founding();
    Authority authority = Objects.requireNonNull(old.authority()).identified();
    if (authority.equals(old.authority())) {
      return false;
    }
    PrivateFiles.write(path.resolve("config").resolve(AUTHORITY), authority.certificate());
    // Written last, so that a run that is cut short is made up for by the next.
    PrivateFiles.write(
        path.resolve(SECRETS),
        Documents.toYaml(
            new Founding(
                old.format(), old.settings(), old.peerSecret(), old.administrator(), authority)));
    return true;
  }

  /** Gives a node a new key and certificate. */
  void issue(Founding founding, NodeInfo node, Duration life) throws IOException {
    PrivateFiles.write(
        path.resolve("config").resolve(node.name() + ".pem"),
        Objects.requireNonNull(founding.authority()).issue(node, life));
  }
}
