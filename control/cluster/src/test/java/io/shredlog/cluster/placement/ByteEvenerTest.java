package io.shredlog.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ByteEvenerTest {
  private final List<Placement> placements = new ArrayList<>();
  private final List<StreamInfo> streams = new ArrayList<>();
  private final Map<GroupId, Long> sizes = new HashMap<>();
  private final Map<NodeId, Long> spare = new HashMap<>();
  private final Room room = new Room(spare, sizes, Map.of(), Map.of());
  private final List<NodeInfo> nodes =
      Stream.of(1, 2)
          .map(
              id ->
                  new NodeInfo(
                      new NodeId(id),
                      "n",
                      List.of(Role.LOG),
                      "a",
                      "h",
                      1,
                      2,
                      3,
                      new DiskId("d"),
                      false))
          .toList();
  private final Rows rows =
      new Rows() {
        @Override
        public <V> V get(Table<V> table, String key) {
          throw new UnsupportedOperationException();
        }

        @Override
        public <V> List<V> withPrefix(Table<V> table, String prefix) {
          return (table.equals(NodeInfo.TABLE)
                  ? nodes
                  : table.equals(StreamInfo.TABLE) ? streams : placements)
              .stream().map(table.type()::cast).toList();
        }
      };

  private void place(int node, long... gibibytes) {
    for (long size : gibibytes) {
      List<NodeId> on = List.of(new NodeId(node));
      placements.add(
          new Placement(
              GroupKind.PARTITION,
              "s",
              placements.size(),
              on,
              List.of(DiskId.NONE),
              null,
              on,
              List.of()));
      sizes.put(placements.getLast().group(), size << 30);
    }
  }

  private List<Long> sizesOn(int node) {
    return placements.stream()
        .filter(p -> p.replicas().contains(new NodeId(node)))
        .map(p -> sizes.get(p.group()) >> 30)
        .toList();
  }

  @Test
  void largePartitionsAreExchangedForSmallOnesUntilNodesAreEven() {
    place(1, 40, 40, 40, 40);
    place(2, 1, 1, 1, 1);

    for (int round = 0; round < 10; round++) {
      ByteEvener.exchange(rows, Set.of(), room)
          .forEach(p -> placements.set(p.number(), p.settled()));
    }

    assertThat(sizesOn(1)).containsExactlyInAnyOrder(40L, 40L, 1L, 1L);
    assertThat(ByteEvener.exchange(rows, Set.of(), room)).isEmpty();
  }

  @Test
  void aMigratingStreamStaysPut() {
    place(1, 40, 40, 40, 40);
    place(2, 1, 1, 1, 1);
    streams.add(
        new StreamInfo(
            "orders",
            "s",
            8,
            StreamInfo.Contents.PLAINTEXT,
            null,
            "",
            0,
            1,
            0,
            0,
            false,
            Map.of(),
            List.of()));

    assertThat(ByteEvener.exchange(rows, Set.of(), room)).isEmpty();
  }

  @Test
  void oneHugePartitionIsNotPassedBackAndForth() {
    place(1, 100, 1);
    place(2, 1, 1);

    assertThat(ByteEvener.exchange(rows, Set.of(), room)).isEmpty();
  }

  @Test
  void noPartitionIsSentWhereItDoesNotFit() {
    place(1, 40, 40, 40, 40);
    place(2, 1, 1, 1, 1);
    spare.put(new NodeId(2), 30L << 30);

    assertThat(ByteEvener.exchange(rows, Set.of(), room)).isEmpty();
  }
}
