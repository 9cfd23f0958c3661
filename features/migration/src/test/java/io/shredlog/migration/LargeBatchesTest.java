package io.shredlog.migration;

import static io.shredlog.migration.Quayside.STREAM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.View;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** History that no reader may decode at once: a batch of several windows, with large events. */
class LargeBatchesTest {
  private static final int ERASED = 7;

  private static Event padded(Event event, int bytes) {
    return Orders.event((int) event.offset(), " ".repeat(bytes) + event.valueText());
  }

  @Test
  void itIsScrubbedSealedTwiceAndReadWhole() {
    var quayside = new Quayside(81, 1).declare("app", Reads.OPEN);
    var history = new ArrayList<Event>();
    Orders.history(0, 300, 100).forEach(event -> history.add(padded(event, 15_000)));
    history.add(padded(Orders.order(300, ERASED, 8), EventBatch.WINDOW_BYTES));
    history.add(padded(Orders.order(301, 8, 9), 3 * EventBatch.WINDOW_BYTES));
    history.add(Orders.order(302, 9, 10));
    List<Event> events = quayside.append(0, history, history.size());

    var page = new EventPage();
    Partition partition = quayside.partitions(1).find(new PartitionId(STREAM, 0)).orElseThrow();
    quayside.readers(Orders.POLICY).writers();
    quayside.world.await(partition.readInto(page, new View(0, true, true), 0, 303, 1 << 20));
    assertTrue(page.events().heldBytes() < 2 * EventBatch.WINDOW_BYTES);

    quayside.erase(ErasureState.ERASED, "" + ERASED);
    assertEquals(List.of(), quayside.disksShowing(Orders.secretOf(ERASED)));
    List<String> expected = Orders.without(events, ERASED);
    assertTrue(expected.equals(Orders.without(quayside.read("app", 0, 0))));

    assertEquals(events.size(), quayside.backfill().cutover().retire().eventsVerified());
    assertTrue(expected.equals(Orders.without(quayside.read("app", 0, 0))));
    quayside.readers(Orders.STRICTER).writers().backfill().cutover();
    assertEquals(events.size(), quayside.retire().eventsVerified());
    assertTrue(expected.getLast().equals(Orders.without(quayside.read("app", 0, 301)).getLast()));
  }
}
