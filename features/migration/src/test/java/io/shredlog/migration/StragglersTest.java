package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.NodeId;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.History;
import io.shredlog.partitions.PartitionId;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The partitions that would end last get the work of whoever can help them. */
class StragglersTest {
  private static Quayside cluster(int partitions, ClusterSettings settings) {
    return new Quayside(
        1,
        new Streams.NewStream(STREAM, partitions, StreamInfo.Contents.PLAINTEXT, null, 0, 0),
        UnaryOperator.identity(),
        settings);
  }

  private static BackfillState build(Quayside quayside, int partition) {
    var id = new PartitionId(STREAM, partition);
    var replica = quayside.partitions(quayside.leader(partition)).find(id).orElseThrow();
    return ((History) replica.history()).build(1);
  }

  @Test
  void theLongestPartitionsGoFirstHoweverSmallTheirLead() {
    Quayside quayside = cluster(12, SimCluster.withoutConsumerGroups(3));
    for (int partition = 0; partition < 12; partition++) {
      quayside.append(partition, Orders.history(0, 600 + 10 * partition, 50), 200);
    }
    quayside.readers(Orders.POLICY).writers();
    LOG_NODES.forEach(node -> quayside.slowBackfill(node, Duration.ofSeconds(1)));

    quayside.beginBackfill(0).awaitStatus(status -> status.eventsSealed() > 0);

    assertThat(IntStream.range(0, 12).filter(p -> build(quayside, p).files().findAny().isPresent()))
        .contains(11)
        .allMatch(partition -> partition >= 6);
  }

  @Test
  void aFrontAuditsForSlowStoresOnceItsOtherPartitionsAreAhead() {
    Quayside quayside = cluster(12, SimCluster.withoutConsumerGroups(5).endingInStores(2));
    quayside.append(0, Orders.history(0, 2000, 50), 200);
    quayside.readers(Orders.POLICY).writers();
    List.of(4, 5).forEach(store -> quayside.slowBackfill(store, Duration.ofMillis(500)));
    var workers = new TreeSet<Integer>();
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, reply) -> {
              if (!reply && method.equals("migration.finish")) {
                workers.add(from.value());
              }
              return Duration.ZERO;
            });

    quayside.backfill();

    assertThat(workers).contains(quayside.leader(0));
    assertThat(build(quayside, 0).ranges())
        .extracting(range -> range.sealedBy())
        .isSubsetOf(new NodeId(4), new NodeId(5));
  }
}
