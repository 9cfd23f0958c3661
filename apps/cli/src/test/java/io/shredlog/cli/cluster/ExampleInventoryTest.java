package io.shredlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Role;
import io.shredlog.keyshards.shard.ShardTable;
import io.shredlog.keyshards.table.RowTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExampleInventoryTest {
  @Test
  void theManualsNodesHoldItsPeopleInHalfOfTheirMemory(@TempDir Path folder) throws IOException {
    String page = Files.readString(Path.of("../../docs/guides/operate.md"));
    int start = page.indexOf("\npeople:");
    String yaml = page.substring(start, page.indexOf("```", start));
    Inventory inventory = Inventory.read(Files.writeString(folder.resolve("inventory.yaml"), yaml));
    List<Inventory.Entry> hosts =
        inventory.nodes().stream().filter(node -> node.roles().contains(Role.KEY_SHARD)).toList();
    int shards = inventory.keyShards();

    long eachMb = (tableBytes(inventory.people() / shards) * shards * 3 / hosts.size()) >> 20;

    assertThat(hosts).allSatisfy(node -> assertThat(eachMb).isLessThan(node.memoryMb() / 2));
  }

  private static long tableBytes(long people) {
    var table = new RowTable(ShardTable.ROW_BYTES);
    var random = new SplittableRandom(1);
    byte[] row = new byte[ShardTable.ROW_BYTES];
    for (long person = 0; person < people; person++) {
      random.nextBytes(row);
      table.append(row, 0);
    }
    return table.bytes();
  }
}
