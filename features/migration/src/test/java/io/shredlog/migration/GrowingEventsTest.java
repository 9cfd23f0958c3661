package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.View;
import io.shredlog.records.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Events that grow far beyond their size are masked and sealed a part of a batch at a time. */
class GrowingEventsTest {
  private static final int EVENTS = 200;

  @Test
  void everyEventOfABatchThatIsCutShortIsMaskedSealedAndVerified() {
    var quayside = new Quayside(73, 1).declare("app", Reads.OPEN);
    String ids = IntStream.range(0, 1500).boxed().toList().toString().replace(" ", "");
    List<Event> sent = IntStream.range(0, EVENTS).mapToObj(n -> Event.of(n, null, ids)).toList();
    quayside.append(0, sent, EVENTS);
    quayside
        .readers("entities: {e: {people: [{id: '$[*]'}]}}")
        .writers()
        .erase(ErasureState.ERASED, "0");

    Partition partition = quayside.partitions(quayside.leader(0)).hosted().getFirst();
    long pageEnd =
        quayside
            .world
            .await(partition.read(new View(0, true, true), 0, EVENTS, 1 << 20))
            .endOffset();
    assertThat(pageEnd).isBetween(1L, EVENTS - 1L);

    List<Event> masked = quayside.read("app", 0, 0);
    assertThat(masked)
        .hasSize(EVENTS)
        .allMatch(event -> event.valueText().equals(ids.replace("[0,", "[null,")));
    quayside.backfill().cutover();
    assertThat(quayside.read("app", 0, 0)).isEqualTo(masked);
  }
}
