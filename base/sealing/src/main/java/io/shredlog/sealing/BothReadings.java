package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.schema.Counting;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads an event whose Protobuf message index may mean either of two messages as each of them. */
final class BothReadings {
  private record Span(int start, int length, @Nullable KeyId owner) {}

  private final Attribution counted;
  private final Attribution skipped;
  private final PersonalSpans holes = new PersonalSpans();

  BothReadings(StreamRules rules, EventLives lives) {
    counted = new Attribution(rules.with(Counting.COUNT_MAPS.applyTo(rules.schemas())), lives);
    skipped = new Attribution(rules.with(Counting.SKIP_MAPS.applyTo(rules.schemas())), lives);
  }

  /**
   * Adds everyone whom either names. Returns whether an event that an earlier release read as the
   * later message has each byte under its owner's key, whichever was meant.
   */
  boolean read(EventBatch events, int event, Form form, KeyBatch people) {
    List<Span> asBefore = spans(skipped, events, event, form, people);
    List<Span> otherwise = spans(counted, events, event, form, people);
    boolean otherIsNoMessage = counted.reason == Finding.Reason.MALFORMED_BINARY;
    return skipped.reason == null
        && (otherIsNoMessage || (counted.reason == null && otherwise.equals(asBefore)));
  }

  private List<Span> spans(
      Attribution reading, EventBatch events, int event, Form form, KeyBatch people) {
    holes.clear();
    reading.attribute(events, event, form, holes);
    reading.release();
    KeyBatch named = reading.people();
    IntStream.range(0, named.size()).mapToObj(named::id).forEach(people::add);
    var spans = new ArrayList<Span>();
    for (int hole = 0; hole < holes.size(); hole++) {
      int owner = holes.owner(hole);
      if (holes.length(hole) > 0 && owner != PersonalSpans.NOBODY) {
        spans.add(
            new Span(holes.start(hole), holes.length(hole), owner < 0 ? null : named.id(owner)));
      }
    }
    return spans;
  }
}
