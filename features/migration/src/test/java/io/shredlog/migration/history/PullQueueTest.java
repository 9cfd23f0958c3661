package io.shredlog.migration.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.shredlog.env.NodeId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PullQueueTest {
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);

  private final PullQueue<Integer> queue = new PullQueue<>(_ -> 0);

  private List<PullQueue.Turn<Integer>> fillA() {
    IntStream.range(0, 5).forEach(file -> queue.add(file, List.of(A, B), 0));
    return queue.begin(0);
  }

  @Test
  void aBacklogFromOnePeerHoldsUpNoOther() {
    assertEquals(PullQueue.MOST_FROM_A_PEER, fillA().size());
    queue.add(9, List.of(B, A), 0);
    assertEquals(List.of(new PullQueue.Turn<>(9, List.of(B, A))), queue.begin(0));
  }

  @Test
  void aDistantPeerHasMoreTurnsAndNeverThemAll() {
    var far = new PullQueue<Integer>(peer -> peer.equals(A) ? 70_000_000 : 5_000_000_000L);
    IntStream.range(0, 30).forEach(file -> far.add(file, List.of(A), 0));
    assertEquals(10, far.begin(0).size());
    IntStream.range(0, 30).forEach(file -> far.add(file, List.of(B), 0));
    assertEquals(12, far.begin(0).size());
  }

  @Test
  void anEndedTurnGoesToTheOldestFile() {
    queue.end(fillA().getFirst());
    assertEquals(List.of(new PullQueue.Turn<>(3, List.of(A, B))), queue.begin(0));
  }

  @Test
  void aFileThatHasWaitedIsFetchedFromAnotherReplica() {
    fillA();
    assertEquals(
        List.of(new PullQueue.Turn<>(3, List.of(B, A)), new PullQueue.Turn<>(4, List.of(B, A))),
        queue.begin(PullQueue.PATIENCE.toNanos()));
    assertEquals(0, queue.waiting());
  }
}
