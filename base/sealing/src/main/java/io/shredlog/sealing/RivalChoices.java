package io.shredlog.sealing;

import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.schema.BinaryTape;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Protobuf's decoders take the last choice of a oneof that is given twice. Leaving that one out
 * would bring the earlier one back, unless both always go together.
 */
final class RivalChoices {
  private RivalChoices() {}

  /** Whether that can happen to a document, given the event's holes from the first on. */
  static boolean canComeBack(BinaryTape tape, Kind kind, PersonalSpans holes, int first) {
    if (tape.overrides().isEmpty()) {
      return false;
    }
    var byStart = new TreeMap<Integer, Integer>();
    for (int hole = first; hole < holes.size(); hole++) {
      if (holes.kind(hole) == kind && holes.length(hole) > 0) {
        byStart.put(holes.start(hole), hole);
      }
    }
    return tape.overrides().stream()
        .anyMatch(
            pair -> {
              Integer owner = ownerAt(pair.later(), byStart, holes);
              return owner != null && !owner.equals(ownerAt(pair.earlier(), byStart, holes));
            });
  }

  private static @Nullable Integer ownerAt(
      int place, NavigableMap<Integer, Integer> byStart, PersonalSpans holes) {
    Map.Entry<Integer, Integer> hole = byStart.floorEntry(place);
    return hole != null && place < hole.getKey() + holes.length(hole.getValue())
        ? holes.owner(hole.getValue())
        : null;
  }
}
