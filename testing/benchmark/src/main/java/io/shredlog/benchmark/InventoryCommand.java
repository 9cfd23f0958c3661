package io.shredlog.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.benchmark.crew.MachineList;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.dataformat.yaml.YAMLMapper;

@Command(
    name = "inventory",
    description =
        "Prints an inventory for `cluster init`. Each line of its input is HOST ROLES NODES"
            + " MEMORY_MB [CORES], such as `server-1 log,key-shard 4 2048 1`, for so many nodes of"
            + " that size. A host may have several lines. The role `store` is a log node with"
            + " `leads: false`.")
final class InventoryCommand implements Callable<Integer> {
  @Option(names = "--people", required = true, description = "How many the cluster will know.")
  private long people;

  @Option(names = "--data", description = "The folder for nodes' folders, on every machine.")
  private String data = "/var/lib/shredlog";

  @Override
  public Integer call() throws IOException {
    var inventory = new LinkedHashMap<String, Object>();
    inventory.put("people", people);
    inventory.put("data", data);
    inventory.put(
        "nodes", MachineList.nodes(new String(System.in.readAllBytes(), UTF_8).lines().toList()));
    System.out.print(YAMLMapper.shared().writeValueAsString(inventory));
    return 0;
  }
}
