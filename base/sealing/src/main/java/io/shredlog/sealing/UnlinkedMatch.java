package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares two masked copies of an event, of which only one may have known whom an erased name tied
 * to some values. That one has lost them with their owner, and in the other they have no id.
 *
 * <p>It goes by bytes, since two entries of an Avro or Protobuf map can have one path.
 */
final class UnlinkedMatch {
  /** Where a personal value starts once all of them are blank. */
  private record Place(PersonalSpans.Kind kind, int start) {}

  private record Value(Place place, ByteBuffer bytes) {}

  private final Bytes blank = new Bytes();
  private final Map<Value, Integer> counts = new HashMap<>();
  private final List<Value> owned = new ArrayList<>();
  private final Map<Place, ByteBuffer> byPlace = new HashMap<>();
  private final Event rest;

  private UnlinkedMatch(StreamRules rules, EventBatch one) {
    SealPlan plan = new SealPlan().withHindsight(_ -> true);
    plan.scan(rules, one, Form.MASKED, new KeyBatch());
    PersonalSpans holes = plan.holesOf(0);
    plan.writeBlank(0, blank);
    int[] shifts = {-one.keyStart(0), -one.valueStart(0)};
    for (int hole = plan.editedFrom; hole < plan.editedTo; hole++) {
      PersonalSpans.Kind kind = holes.kind(hole);
      int side = kind.isInKey() ? 0 : 1;
      int start = holes.start(hole);
      int blankLength = plan.blankLength(hole);
      if (!kind.isLength() && !kind.isHeader() && holes.length(hole) > 0) {
        var bytes = ByteBuffer.wrap(one.bytes(), start, holes.length(hole));
        add(
            new Value(new Place(kind, start + shifts[side]), bytes),
            plan.verdicts.standsForNobody(0, holes.owner(hole)),
            blankLength);
      }
      shifts[side] += blankLength - holes.length(hole);
    }
    int headers = OwnHeaders.producerHeaders(one, 0, Form.MASKED);
    rest = new Event(0, one.timestamp(0), null, null, one.event(0).headers().subList(0, headers));
  }

  private void add(Value value, boolean isUnowned, int blankLength) {
    counts.merge(value, 1, Integer::sum);
    if (!isUnowned) {
      owned.add(value);
    }
    // Several Protobuf fields that leave no bytes can share a place.
    if (blankLength > 0) {
      byPlace.put(value.place, value.bytes);
    }
  }

  /** Whether they are the same, but for values with no id that one has and the other lacks. */
  static boolean holds(StreamRules rules, EventBatch one, EventBatch other) {
    var first = new UnlinkedMatch(rules, one);
    var second = new UnlinkedMatch(rules, other);
    return first.rest.equals(second.rest)
        && Arrays.equals(first.blank.toArray(), second.blank.toArray())
        && first.isBorneOutBy(second)
        && second.isBorneOutBy(first);
  }

  private boolean isBorneOutBy(UnlinkedMatch other) {
    var left = new HashMap<>(other.counts);
    return owned.stream().allMatch(value -> left.merge(value, -1, Integer::sum) >= 0)
        && byPlace.entrySet().stream()
            .allMatch(
                own ->
                    own.getValue()
                        .equals(other.byPlace.getOrDefault(own.getKey(), own.getValue())));
  }
}
