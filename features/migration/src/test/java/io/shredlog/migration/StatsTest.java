package io.shredlog.migration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.partitions.watch.LogRoutes;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatsTest {
  @Test
  void aStreamsSizeAndQuarantinedEventsIncludeItsMigratedHistory() {
    var quayside = new Quayside(95, 1);
    quayside.append(0, Orders.history(0, 1000, 50));
    quayside.append(0, List.of(Orders.event(0, "not JSON"), Orders.event(1, "nor this")));
    quayside.readers(Orders.POLICY + "version: 1\nunattributed: quarantine\n").writers();
    quayside.append(0, List.of(Orders.event(2, "live, and not JSON")));
    quayside.backfill().cutover().retire();

    LogRoutes.PartitionStats stats =
        quayside
            .call(LogRoutes.STATS, new LogRoutes.OfStream(Quayside.STREAM))
            .partitions()
            .getFirst();
    var files = quayside.machine(1).disk().contents();
    long history = quayside.rangeFiles(1).stream().mapToLong(name -> files.get(name).length).sum();
    assertTrue(stats.logBytes() > history && stats.logBytes() < 2 * history, stats.toString());
    assertEquals(3, stats.quarantined());
  }
}
