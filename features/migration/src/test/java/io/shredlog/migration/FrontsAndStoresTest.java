package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Budget;
import io.shredlog.env.Room;
import io.shredlog.migration.history.History;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A partition is led by node 1, and has its other replicas on two stores. */
class FrontsAndStoresTest {
  private final Quayside quayside =
      new Quayside(
          1,
          new Streams.NewStream(Quayside.STREAM, 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0),
          UnaryOperator.identity(),
          SimCluster.withoutConsumerGroups(5).endingInStores(2));
  private final Set<Integer> workers = new TreeSet<>();
  private boolean storesAreMute;
  private List<Event> history = List.of();

  @BeforeEach
  void begin() {
    history = quayside.append(0, Orders.history(0, 3000, 200));
    quayside.readers(Orders.POLICY).writers();
    quayside
        .world
        .network()
        .intercept(
            (from, _, method, reply) -> {
              if (!reply && method.equals("migration.finish")) {
                workers.add(from.value());
              }
              storesAreMute &= !method.equals("migration.read-file");
              boolean lost = storesAreMute && from.value() > 3;
              return lost && !reply && method.equals("migration.claim") ? null : Duration.ZERO;
            });
  }

  @Test
  void theStoresDoAllTheSealingAndAuditing() {
    quayside.backfill();

    assertThat(sealers()).isSubsetOf(4, 5);
    assertThat(workers).containsExactly(4, 5);
    assertAllIsRead();
  }

  @Test
  void withOneStoreDownTheFrontAuditsWhatTheOtherSeals() {
    quayside.machine(5).kill();

    quayside.backfill();

    assertThat(sealers()).containsExactly(4);
    assertThat(quayside.status().eventsVerified()).isEqualTo(history.size());
  }

  @Test
  void theFrontSealsOnceNoStoreAsksForWork() {
    storesAreMute = true;

    quayside.backfill();

    assertThat(sealers()).contains(1);
    assertAllIsRead();
  }

  @Test
  void aStoreThatLeadsHoldsOneTaskAtATime() {
    quayside.machine(1).kill();
    int leader = quayside.leader(0);
    List.of(4, 5).forEach(store -> quayside.slowBackfill(store, Duration.ofMillis(900)));
    Room tasks = quayside.cluster.context(leader).memory().room(Budget.BACKFILL);
    var held = new TreeSet<Long>();

    sampleEvery(Duration.ofNanos(100_000), () -> held.add(tasks.usedBytes()));

    quayside.backfill();

    assertThat(held).containsExactly(0L, 8L << 20);
  }

  /** An audit can begin and end between two looks at the status. */
  private void sampleEvery(Duration period, Runnable look) {
    look.run();
    quayside.world.after(period, () -> sampleEvery(period, look));
  }

  private List<Integer> sealers() {
    var partition = quayside.partitions(1).find(new PartitionId(Quayside.STREAM, 0)).orElseThrow();
    return ((History) partition.history())
        .build(1).ranges().stream().map(range -> range.sealedBy().value()).distinct().toList();
  }

  private void assertAllIsRead() {
    quayside.cutover().retire();
    assertThat(Orders.without(quayside.read("app", 0, 0))).isEqualTo(Orders.without(history));
    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
  }
}
