package io.shredlog.benchmark.crew;

import io.shredlog.benchmark.operator.RunFailed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a list of the machines that came up into the nodes of an inventory. */
public final class MachineList {
  private static final Pattern LINE =
      Pattern.compile(
          "(?<host>\\S+)\\s+(?<roles>[a-z,-]+)\\s+(?<count>\\d{1,3})\\s+(?<memory>\\d{1,7})"
              + "(\\s+(?<cores>\\d{1,4}))?");
  private static final List<String> ZONES = List.of("a", "b", "c", "d");

  /** Stands for a log node that doesn't lead. */
  private static final String STORE = "store";

  /** Above a worker's, and below those that Linux gives to outgoing connections. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORTS_PER_NODE = 3;

  private final Map<String, String> zones = new HashMap<>();
  private final Map<String, Integer> machinesByRole = new HashMap<>();
  private final Map<String, Integer> nodesByRole = new HashMap<>();
  private final Map<String, Integer> nodesByHost = new HashMap<>();
  private final List<Map<String, Object>> nodes = new ArrayList<>();

  private MachineList() {}

  /** Each role's machines are dealt round the zones, and a machine's nodes share its zone. */
  public static List<Map<String, Object>> nodes(List<String> lines) {
    var list = new MachineList();
    lines.stream().map(String::strip).filter(line -> !line.isEmpty()).forEach(list::add);
    return list.nodes;
  }

  private void add(String text) {
    Matcher line = LINE.matcher(text);
    if (!line.matches()) {
      throw new RunFailed("`" + text + "` isn't HOST ROLES NODES MEMORY_MB [CORES].");
    }
    String host = line.group("host");
    List<String> roles = List.of(line.group("roles").split(",", -1));
    String role = roles.getFirst();
    String zone =
        zones.computeIfAbsent(host, _ -> ZONES.get(next(machinesByRole, role) % ZONES.size()));
    for (int left = Integer.parseInt(line.group("count")); left > 0; left--) {
      var node = new LinkedHashMap<String, Object>();
      node.put("name", role + "-" + next(nodesByRole, role));
      node.put("host", host);
      node.put("zone", zone);
      node.put("roles", roles.stream().map(one -> one.equals(STORE) ? "log" : one).toList());
      if (roles.contains(STORE)) {
        node.put("leads", false);
      }
      node.put("port", FIRST_PORT + PORTS_PER_NODE * next(nodesByHost, host));
      node.put("memory_mb", Integer.parseInt(line.group("memory")));
      if (line.group("cores") != null) {
        node.put("cores", Integer.parseInt(line.group("cores")));
      }
      nodes.add(node);
    }
  }

  private static int next(Map<String, Integer> counts, String of) {
    return counts.merge(of, 1, Integer::sum) - 1;
  }
}
