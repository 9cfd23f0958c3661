package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.NodeId;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fourth node has its share of the replicas, but none of them has any history. */
class FinishedNodesTest {
  private static final NodeId FINISHED = new NodeId(4);

  private final Quayside quayside =
      new Quayside(
          1,
          new Streams.NewStream(STREAM, 12, StreamInfo.Contents.PLAINTEXT, null, 0, 0),
          UnaryOperator.identity(),
          4);
  private final Map<Integer, List<Event>> history = new HashMap<>();
  private final Set<NodeId> lenders = new HashSet<>();

  @BeforeEach
  void fillTheOthersPartitions() {
    var image = quayside.anyNode().metadata().image();
    for (Placement placement : Placement.of(image, StreamInfo.require(image, STREAM))) {
      int partition = placement.number();
      if (!placement.hosts().contains(FINISHED)) {
        history.put(
            partition, quayside.append(partition, Orders.history(2000 * partition, 2000, 200)));
      }
    }
    quayside.readers(Orders.POLICY).writers();
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, reply) -> {
              if (reply && method.equals("migration.seal-piece")) {
                lenders.add(from);
              }
              return Duration.ZERO;
            });
  }

  @Test
  void itSealsForSlowNodes() {
    LOG_NODES.forEach(quayside::slowBackfill);
    quayside.backfill().cutover().retire();

    assertThat(lenders).containsExactly(FINISHED);
    history.forEach(
        (partition, events) ->
            assertThat(Orders.without(quayside.read("app", partition, 0)))
                .isEqualTo(Orders.without(events)));
  }

  @Test
  void quickNodesSendItNothing() {
    quayside.backfill();

    assertThat(quayside.status().eventsVerified()).isPositive();
    assertThat(lenders).isEmpty();
  }
}
