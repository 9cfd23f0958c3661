package io.shredlog.imports.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Refusal;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.partitions.ServedEvents;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RunComparisonTest {
  private static final PersonHasher HASHER = new PersonHasher(new byte[16]);
  private static final StreamRules RULES =
      new StreamRules(
          Policy.parse(
              "entities: {order: {clear: [key, $.item], people: [{id: key, owns: [$.name]}]}}"),
          HASHER,
          HASHER.quarantine("s", 0));
  private static final Event MASKED =
      Event.of(3, "k", "{\"item\":1,\"name\":null}").withHeader("shredlog-erased", "[\"$.name\"]");
  private static final Event ORDER = Event.of(3, "k", "{\"item\":1,\"name\":\"Kim\"}");
  private static final Event REFUND = Event.of(9, "k", "a refund").withHeader("trace", "7");

  private final RunComparison comparison = against(0, List.of(ORDER, REFUND));

  @Test
  void equalEventsAreCountedByTypeAcrossPages() {
    serve(ORDER, "order");
    serve(REFUND, "refund");

    assertThat(comparison.finish()).isEqualTo(Map.of("order", 1L, "refund", 1L));
    assertThat(comparison.unmatched()).isZero();
  }

  @Test
  void aChangedValueHeaderOrTimestampIsReportedWithItsTypeAndNoValue() {
    for (Event changed :
        List.of(
            Event.of(9, "k", "a refunD").withHeader("trace", "7"),
            Event.of(9, "k", "a refund"),
            new Event(9, REFUND.timestamp() + 1, REFUND.key(), REFUND.value(), REFUND.headers()))) {
      var one = against(2, List.of(REFUND));

      assertThatThrownBy(() -> one.add(EventBatch.of(List.of(changed)), _ -> "refund"))
          .isInstanceOfSatisfying(
              ImportStopped.class, e -> assertThat(e.entityType()).isEqualTo("refund"))
          .hasMessageContaining("offset 9 of partition 2")
          .hasMessageNotContaining("a refun");
    }
  }

  @Test
  void anEventMissingInTheMiddleIsReported() {
    assertThatThrownBy(() -> serve(REFUND, "refund")).hasMessageContaining("offset 3");
  }

  @Test
  void anEventMissingAtTheEndIsReported() {
    serve(ORDER, "order");

    assertThatThrownBy(comparison::finish).hasMessageContaining("offset 9");
  }

  @Test
  void anEventThatTheSourceNoLongerHasIsCountedAsUnmatched() {
    serve(ORDER, "order");
    serve(Event.of(5, "k", "compacted since"), "order");
    serve(REFUND, "refund");

    assertThat(comparison.finish()).containsEntry("order", 1L);
    assertThat(comparison.unmatched()).isOne();
  }

  @Test
  void erasureAndRenamedHeadersAreNoDifference() {
    var theirs = List.of(ORDER, REFUND.withHeader("shredlog-x", "y"));
    var ours = List.of(MASKED, REFUND.withHeader("copied-shredlog-x", "y"));
    var masked = against(0, theirs);

    masked.add(EventBatch.of(ours), _ -> "order");

    assertThat(masked.finish()).isEqualTo(Map.of("order", 2L));
  }

  @Test
  void aMaskedEventDiffersFromAnotherPersonsAndFromOtherClearFields() {
    for (Event theirs :
        List.of(
            Event.of(3, "dan", ORDER.valueText()),
            Event.of(3, "k", "{\"item\":2,\"name\":\"Kim\"}"))) {
      assertThatThrownBy(
              () -> against(0, List.of(theirs)).add(EventBatch.of(List.of(MASKED)), _ -> "order"))
          .hasMessageContaining("differs");
    }
  }

  @Test
  void anEventThatWasReadBeforeItCouldBeCopiedIsReadAgainAndStopsNothing() {
    var early =
        new RunComparison(
            runOf(0, List.of(ORDER)), 3, new ServedEvents(List::of, _ -> 0), () -> {});

    assertThatThrownBy(early::finish).isInstanceOf(Refusal.class).hasMessageContaining("again");
  }

  @Test
  void anErasureThatThisNodeHasYetToHearOfIsNoDifference() {
    var erasedAt = new AtomicLong();
    var served = new ServedEvents(() -> List.of(RULES), _ -> erasedAt.get());
    var behind = new RunComparison(runOf(0, List.of(ORDER)), 10, served, () -> erasedAt.set(1));

    behind.add(EventBatch.of(List.of(MASKED)), _ -> "order");

    assertThat(behind.finish()).isEqualTo(Map.of("order", 1L));
  }

  private static SourceReader.Run runOf(int partition, List<Event> theirs) {
    return new SourceReader.Run(
        "orders", partition, 0, 10, EventBatch.of(theirs), 0, theirs.size(), null);
  }

  private static RunComparison against(int partition, List<Event> theirs) {
    return new RunComparison(
        runOf(partition, theirs),
        10,
        new ServedEvents(
            () -> List.of(RULES), id -> id.equals(HASHER.hash(PersonId.parse("k"))) ? 1 : 0),
        () -> {});
  }

  private void serve(Event event, String type) {
    comparison.add(EventBatch.of(List.of(event)), _ -> type);
  }
}
