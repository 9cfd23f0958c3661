package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Budget;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Room;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShortOfMemoryTest {
  @Test
  void aGroupWithNoRoomForItsTailCommitsByReadingBackInTurn() {
    Map<Integer, NodeMemory> memories = new HashMap<>();
    var group = new TestGroup(1);
    group.memory = node -> memories.computeIfAbsent(node, _ -> NodeMemory.usual());
    List.of(1, 2, 3).forEach(node -> group.start(node, GroupSpec.Origin.FOUNDER));
    group.commit("a");
    memories.values().stream()
        .map(memory -> memory.room(Budget.LOG_TAILS))
        .forEach(tails -> tails.add(tails.ceilingBytes()));
    int leader = group.awaitLeader();
    Room toSend = memories.get(leader).room(Budget.LOADS_TO_SEND);
    Room toApply = memories.get(leader).room(Budget.LOADS_TO_APPLY);

    group.isolate(leader % 3 + 1);
    var _ = group.propose(leader, "b");

    group.world.runUntil("it is read to be applied", () -> toApply.usedBytes() > 0);
    group.runSeconds(1);
    group.world.network().heal();
    group.world.runUntil("it is read to be sent", () -> toSend.usedBytes() > 0);
    List.of(1, 2, 3).forEach(node -> group.awaitLines(node, "a", "b"));
    group.runSeconds(1);
    assertThat(List.of(toSend, toApply)).map(Room::usedBytes).containsOnly(0L);
  }
}
