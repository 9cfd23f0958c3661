package io.shredlog.cli.cluster;

import io.shredlog.cluster.NodeInfo;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** The addresses that nodes' hosts have on this machine. A name that it doesn't know has none. */
final class HostAddresses {
  private static final int AT_ONCE = 64;

  private HostAddresses() {}

  static Function<String, List<InetAddress>> of(List<NodeInfo> nodes) {
    Map<String, List<InetAddress>> found =
        nodes.stream()
            .map(NodeInfo::host)
            .distinct()
            .gather(Gatherers.mapConcurrent(AT_ONCE, host -> Map.entry(host, lookUp(host))))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    return host -> found.getOrDefault(host, List.of());
  }

  private static List<InetAddress> lookUp(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
