package io.shredlog.migration;

import static io.shredlog.migration.Quayside.KEEPERS;
import static io.shredlog.migration.Quayside.LOG_NODES;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What needs neither the keepers nor the controller goes on without them. */
class AbsentRolesTest {
  @Test
  void nodesThatRestartWithoutTheKeepersServeMigratedHistorySealed() {
    var quayside = new Quayside(1, 1).declare("lake", Reads.SEALED);
    quayside.append(0, Orders.history(0, 600, 50));
    quayside.readers(Orders.POLICY).writers().backfill().cutover().retire();
    List<Event> sealed = quayside.read("lake", 0, 0);
    KEEPERS.forEach(keeper -> quayside.machine(keeper).kill());

    for (int node : LOG_NODES) {
      quayside.machine(node).kill();
      quayside.cluster.start(node);
      quayside.world.runFor(Duration.ofSeconds(12));
    }

    assertThat(quayside.read("lake", 0, 0)).hasSize(600).isEqualTo(sealed);
  }

  @Test
  void theFirstEventThatNamesNobodyNeedsNoControllerAndStillHoldsErasuresUp() {
    String policy = Orders.POLICY + "version: 2\nunattributed: quarantine\n";
    var quayside = new Quayside(2, new Streams.NewStream(STREAM, 1, Contents.SEALED, policy, 0, 0));
    quayside.append(0, Orders.history(0, 20, 10));
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) -> method.startsWith("metadata.commit") ? null : Duration.ZERO);

    for (int n = 0; n < 2; n++) {
      var junk = EventBatch.of(List.of(Orders.event(0, "junk")));
      var batch =
          new Appender.Batch(
              new PartitionId(STREAM, 0), new BatchWriter(Compression.NONE).addAll(junk).buffer());
      var appender = quayside.partitions(quayside.leader(0)).appender();
      assertThat(quayside.world.await(appender.append(List.of(batch))).getFirst().outcome())
          .isEqualTo(Outcome.OK);
    }
    quayside.world.runFor(Duration.ofSeconds(15));
    assertThat(quayside.copies()).isEmpty();
    quayside.world.network().heal();
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.world.runFor(Duration.ofSeconds(15));

    assertThat(quayside.erasure("7").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.copies()).extracting(PlaintextCopy::kind).containsExactly(Quarantines.KIND);
  }
}
