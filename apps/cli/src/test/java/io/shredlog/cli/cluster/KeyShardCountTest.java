package io.shredlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Role;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyShardCountTest {
  @ParameterizedTest
  @CsvSource({
    "0, 3, false, 6",
    "45, 9, false, 45",
    "900, 9, false, 250",
    "45, 12, true, 12",
    "45, 3, true, 9",
    "8, 30, true, 8"
  })
  void followsThePeopleAndWhetherShardsHaveNodesOfTheirOwn(
      long millions, int nodes, boolean alone, int shards) {
    List<Role> roles = alone ? List.of(Role.KEY_SHARD) : List.of(Role.LOG, Role.KEY_SHARD);
    var node =
        new Inventory.Entry("n", "h", "z", roles, 0, 0, 0, null, null, 0, true, List.of(), null);

    var inventory =
        new Inventory(millions * 1_000_000, null, null, Collections.nCopies(nodes, node));

    assertThat(inventory.keyShards()).isEqualTo(shards);
  }
}
