package io.shredlog.migration;

import static io.shredlog.migration.Quayside.LOG_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.history.History;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What a node read before it stopped says nothing of the disk that it comes back with. */
class DamageWhileDownTest {
  private final Quayside quayside = new Quayside(61, 1);
  private final Random random = new Random(61);

  @Test
  void theOldStreamStaysIfAPowerCutDamagesEveryCopyOfARange() {
    quayside.append(0, Orders.history(0, 400, 50).stream().map(this::padded).toList(), 4);
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    quayside.world.runFor(Duration.ofSeconds(17));
    String range = patrolledLast();
    for (int node : LOG_NODES) {
      quayside.machine(node).cutPower();
      quayside.machine(node).disk().flipBit(range, 4000);
    }
    quayside.cluster.startAll();

    quayside.call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(quayside.hasAlarm("damaged-range")).isTrue();
    assertThat(quayside.disksShowing(Orders.SECRET)).isEqualTo(LOG_NODES);
  }

  /** A new file's check and its audit may both have read only the node's memory. */
  @Test
  void andIfNoDiskHasWhatWasWrittenToIt() {
    quayside.append(0, Orders.history(0, 400, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover();
    String range = patrolledLast();
    LOG_NODES.forEach(node -> quayside.machine(node).disk().flipBit(range, 400));

    quayside.call(MigrationRoutes.RETIRE, Quayside.ORDERS);
    quayside.world.runFor(Duration.ofSeconds(20));

    assertThat(quayside.disksShowing(Orders.SECRET)).isEqualTo(LOG_NODES);
  }

  /** Makes the history so large that the patrol takes longer than a retirement. */
  private Event padded(Event event) {
    byte[] key = new byte[150_000];
    random.nextBytes(key);
    return new Event(event.offset(), event.timestamp(), key, event.value(), List.of());
  }

  private String patrolledLast() {
    var history = (History) quayside.partitions(1).hosted().getFirst().history();
    String name = history.namedFiles().toList().getLast().fileName();
    return quayside.rangeFiles(1).stream().filter(p -> p.endsWith(name)).findAny().orElseThrow();
  }
}
