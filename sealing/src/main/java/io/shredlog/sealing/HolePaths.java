package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Holes.Kind;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.Names;
import io.shredlog.sealing.policy.FieldPath;
import java.util.BitSet;

/**
 * Names one event's holes by their paths. Every name that is itself a hole is shown as its
 * placeholder, so an event and its stored form give the same paths.
 */
final class HolePaths {
  private final Holes holes;
  private final int firstHole;
  private final EventBatch events;
  private final int event;
  private final JsonTape tape;
  private final int[] valueOfHole;
  private final BitSet sealedMembers = new BitSet();
  private final BitSet sealedHeaders = new BitSet();

  HolePaths(Holes holes, int firstHole, int endHole, EventBatch events, int event, JsonTape tape) {
    this.holes = holes;
    this.firstHole = firstHole;
    this.events = events;
    this.event = event;
    this.tape = tape;
    this.valueOfHole = new int[endHole - firstHole];
    int value = -1;
    for (int hole = firstHole; hole < endHole; hole++) {
      Kind kind = holes.kind(hole);
      if (kind.isJson()) {
        if (value < 0) {
          tape.scan(events.bytes(), events.valueStart(event), events.valueLength(event));
          value = 0;
        }
        while (value < tape.count() - 1 && tape.start(value) < holes.start(hole)) {
          value++;
        }
        valueOfHole[hole - firstHole] = value;
      }
      if (kind == Kind.JSON_NAME) {
        sealedMembers.set(value);
      } else if (kind == Kind.HEADER_NAME) {
        sealedHeaders.set(holes.position(hole));
      }
    }
  }

  String pathOf(int hole) {
    return switch (holes.kind(hole)) {
      case KEY -> "key";
      case VALUE -> "value";
      case JSON_VALUE -> pathTo(valueOfHole[hole - firstHole]).toString();
      case JSON_NAME -> pathTo(valueOfHole[hole - firstHole]).append('~').toString();
      case HEADER_VALUE -> header(holes.position(hole));
      case HEADER_NAME -> header(holes.position(hole)) + "~";
    };
  }

  private String header(int header) {
    return "header:"
        + (sealedHeaders.get(header)
            ? Names.placeholder(header)
            : Marks.servedName(events, event, header));
  }

  private StringBuilder pathTo(int value) {
    if (value == 0) {
      return new StringBuilder("$");
    }
    StringBuilder path = pathTo(tape.parent(value));
    if (tape.isMember(value)) {
      FieldPath.appendName(
          sealedMembers.get(value) ? Names.placeholder(tape.position(value)) : tape.name(value),
          path);
    } else {
      path.append('[').append(tape.position(value)).append(']');
    }
    return path;
  }
}
