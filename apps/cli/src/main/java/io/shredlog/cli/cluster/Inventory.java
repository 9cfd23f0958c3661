package io.shredlog.cli.cluster;

import io.shredlog.cli.Settings;
import io.shredlog.cli.cluster.ClusterFolder.Machine;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.node.LayoutRules;
import io.shredlog.node.NodeConfig.ClientTls;
import io.shredlog.node.NodeConfig.ShareWrap;
import io.shredlog.sealing.policy.Yaml;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a new cluster, as an operator lists them.
 *
 * @param people about how many people the cluster will know at first
 * @param data the data folder of nodes that name none; each gets a folder of its name in it
 * @param homeZone where leaders prefer to be
 */
record Inventory(long people, @Nullable String data, @Nullable String homeZone, List<Entry> nodes) {
  private static final String DEFAULT_DATA = "/var/lib/shredlog";
  static final int DEFAULT_PORT = 9092;

  private static final int FEWEST_SHARDS = 6;
  private static final int MOST_SHARDS = 250;
  private static final long PEOPLE_PER_NEW_SHARD = 1_000_000;
  private static final long PEOPLE_PER_LARGE_SHARD = 5_000_000;

  /** One node. It serves Kafka on its port, other nodes on the next, and the admin API after. */
  record Entry(
      String name,
      String host,
      String zone,
      List<Role> roles,
      int port,
      int memoryMb,
      int cores,
      @Nullable String data,
      @Nullable String advertise,
      int readyPort,
      boolean leads,
      List<ShareWrap> shareWrap,
      @Nullable ClientTls clientTls) {
    Machine machine(NodeId id, String usualData) {
      int first = port == 0 ? DEFAULT_PORT : port;
      boolean log = roles.contains(Role.LOG);
      var node =
          new NodeInfo(
              id,
              name,
              roles,
              zone,
              host,
              first + 1,
              log ? first : 0,
              log ? first + 2 : 0,
              null,
              false,
              advertise,
              leads,
              null);
      LayoutRules.checkReadyPort(node, readyPort);
      if (clientTls != null && !log) {
        throw Refusal.invalid(name + " serves no clients, so it takes no `client_tls`.");
      }
      LayoutRules.checkShareWrap(node, shareWrap);
      return new Machine(
          node,
          data != null ? data : usualData + "/" + name,
          memoryMb,
          cores,
          readyPort,
          shareWrap,
          clientTls);
    }
  }

  static Inventory read(Path path) {
    Settings file = Settings.read(path, "people", "data", "home_zone", "client_tls", "nodes");
    Optional<ClientTls> usualTls = file.optional("client_tls").map(Inventory::clientTls);
    return new Inventory(
        file.count("people"),
        file.parsed("data", Inventory::folder).orElse(null),
        file.optional("home_zone").map(Yaml::text).orElse(null),
        file.required("nodes").items().stream().map(item -> entry(item, usualTls)).toList());
  }

  private static String folder(String text) {
    if (text.isBlank()) {
      throw Refusal.invalid("`data` is empty. Name a folder, or leave the key out.");
    }
    return text;
  }

  private static Entry entry(Yaml item, Optional<ClientTls> usualTls) {
    Settings node =
        Settings.of(
            item,
            "name",
            "host",
            "zone",
            "roles",
            "port",
            "memory_mb",
            "cores",
            "data",
            "advertise",
            "ready_port",
            "leads",
            "share_wrap",
            "client_tls");
    List<Role> roles =
        node.required("roles").items().stream()
            .map(role -> role.oneOf("log", "key-shard", "controller", "keeper"))
            .map(new NodeCommands.RoleName()::convert)
            .toList();
    return new Entry(
        node.required("name").text(),
        node.required("host").text(),
        node.required("zone").text(),
        roles,
        node.count("port"),
        node.count("memory_mb"),
        node.count("cores"),
        node.parsed("data", Inventory::folder).orElse(null),
        node.optional("advertise").map(Yaml::text).orElse(null),
        node.count("ready_port"),
        node.optional("leads")
            .map(value -> value.oneOf("true", "false").equals("true"))
            .orElse(true),
        node.optional("share_wrap").map(Yaml::items).orElse(List.of()).stream()
            .map(Inventory::wrapper)
            .toList(),
        node.optional("client_tls")
            .map(Inventory::clientTls)
            .or(() -> usualTls.filter(_ -> roles.contains(Role.LOG)))
            .orElse(null));
  }

  private static ClientTls clientTls(Yaml map) {
    Settings files = Settings.of(map, "cert", "key");
    return new ClientTls(files.required("cert").text(), files.required("key").text());
  }

  private static ShareWrap wrapper(Yaml item) {
    Settings wrapper = Settings.of(item, "name", "command");
    return new ShareWrap(
        wrapper.required("name").text(),
        wrapper.required("command").items().stream().map(Yaml::text).toList(),
        false);
  }

  /** Stores get the last ids, since the first nodes relay the metadata and stand in for others. */
  List<Machine> machines(int firstId) {
    List<Entry> ordered =
        nodes.stream().sorted(Comparator.comparing(node -> !node.leads())).toList();
    String usualData = Objects.requireNonNullElse(data, DEFAULT_DATA);
    return IntStream.range(0, nodes.size())
        .mapToObj(i -> ordered.get(i).machine(new NodeId(firstId + i), usualData))
        .toList();
  }

  /**
   * The number of shards never changes, so each starts small enough to grow twentyfold and still
   * fit one node. The registry grows by adding nodes, to which whole shards move.
   *
   * <p>A look-up is a call to each shard, so nodes that do nothing else get fewer and larger ones.
   */
  int keyShards() {
    List<Entry> hosts = nodes.stream().filter(n -> n.roles().contains(Role.KEY_SHARD)).toList();
    long shards = Math.ceilDiv(people, PEOPLE_PER_NEW_SHARD);
    if (hosts.stream().noneMatch(n -> n.roles().contains(Role.LOG))) {
      shards =
          Math.min(shards, Math.max(hosts.size(), Math.ceilDiv(people, PEOPLE_PER_LARGE_SHARD)));
    }
    return Math.clamp(shards, FEWEST_SHARDS, MOST_SHARDS);
  }

  int groupShards() {
    return Math.clamp(
        nodes.stream().filter(n -> n.roles().contains(Role.LOG) && n.leads()).count(), 6, 48);
  }
}
