package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.schema.Framing;
import java.util.stream.IntStream;

/**
 * Whether an event that has been opened has a placeholder wherever its seal has a hole. That can
 * show that the seal is another record's where no envelope can: for a key, or after an erasure.
 */
public final class SealFit {
  private SealFit() {}

  /** Looks only at the holes inside its key, if it has one. */
  public static boolean fitsKey(Opening opening, int event) {
    return !opening.sealsPartOfKey(event)
        || holes(opening, event)
            .allMatch(hole -> !opening.holes.kind(hole).isInKey() || fits(opening, event, hole));
  }

  /** An archive may give its own key to a record that had none left, if the value shows a copy. */
  public static boolean fitsRecord(Opening opening, int event) {
    boolean sealsValue =
        holes(opening, event)
            .mapToObj(opening.holes::kind)
            .anyMatch(kind -> !kind.isInKey() && !kind.isHeader());
    return holes(opening, event)
        .allMatch(
            hole ->
                (sealsValue && opening.holes.kind(hole) == Kind.KEY) || fits(opening, event, hole));
  }

  /** Whether its value has holes whose placeholders are known, so that fitting them says much. */
  public static boolean hasJsonHoles(Opening opening, int event) {
    return holes(opening, event)
        .mapToObj(opening.holes::kind)
        .anyMatch(kind -> kind.isJson() && !kind.isInKey());
  }

  private static IntStream holes(Opening opening, int event) {
    opening.findHoles(event);
    return IntStream.range(0, opening.holes.size());
  }

  private static boolean fits(Opening opening, int event, int hole) {
    EventBatch events = opening.events();
    Kind kind = opening.holes.kind(hole);
    if (kind.isInKey() && events.keyLength(event) < 0) {
      return true;
    }
    return switch (kind) {
      case KEY -> false;
      case VALUE -> events.valueLength(event) < 0;
      case JSON_VALUE, KEY_JSON_VALUE -> text(opening, hole).equals("null");
      case JSON_NAME, KEY_JSON_NAME -> text(opening, hole).contains("shredlog_");
      case BINARY -> namesSchema(events, event);
      default -> true;
    };
  }

  private static boolean namesSchema(EventBatch events, int event) {
    return Framing.prefixLength(events.bytes(), events.valueStart(event), events.valueLength(event))
            > 0
        || IntStream.range(0, events.headerCount(event))
            .anyMatch(header -> Framing.isHeader(events, event, header));
  }

  private static String text(Opening opening, int hole) {
    return new String(
        opening.events().bytes(), opening.holes.start(hole), opening.holes.length(hole), UTF_8);
  }
}
