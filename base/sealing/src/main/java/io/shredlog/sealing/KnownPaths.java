package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.Skeletons;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Remembers lists of erased paths, which take three times as long to make as an event does to open.
 * A list holds for any sealed value of the same {@linkplain Skeletons skeleton} that lacks the same
 * scalars. Used by one thread at a time.
 */
final class KnownPaths {
  private static final int MOST_LISTS = 256;
  private static final int MOST_CHARS_A_LIST = 1 << 10;

  /** Learning a skeleton costs as much as a list, and some streams never repeat one. */
  private static final int MISSES_A_LESSON = 8;

  // What is gone has a bit for each scalar, and this one for the record key.
  private static final int MOST_SCALARS = Long.SIZE - 2;
  private static final long KEY = 1L << MOST_SCALARS;
  private static final long SOMETHING_ELSE = -1;

  /** The landmark of each of a skeleton's scalars, and the lists by what is gone. */
  private record Shape(int[] scalars, Map<Long, String> lists) {}

  private final Skeletons.Fit fit = new Skeletons.Fit();
  private Skeletons<Shape> shapes = new Skeletons<>();
  private int kept;
  private int misses;

  /**
   * The list for a sealed event that has none yet.
   *
   * @param holes all of the event's, and no others
   * @param made makes the list, if it isn't known
   */
  String of(
      EventBatch events,
      int event,
      PersonalSpans holes,
      BitSet gone,
      JsonTape spare,
      Supplier<String> made) {
    if (kept >= MOST_LISTS) {
      shapes = new Skeletons<>();
      kept = 0;
    }
    int start = events.valueStart(event);
    int length = Math.max(0, events.valueLength(event));
    Shape shape = shapes.find(events.bytes(), start, length, fit);
    if (shape == null) {
      if (misses++ % MISSES_A_LESSON == 0) {
        learn(events.bytes(), start, length, spare);
      }
      return made.get();
    }
    long bits = bitsOf(shape, holes, gone);
    String list = shape.lists.get(bits);
    if (list == null) {
      list = made.get();
      if (bits != SOMETHING_ELSE && list.length() <= MOST_CHARS_A_LIST) {
        shape.lists.put(bits, list);
        kept++;
      }
    }
    return list;
  }

  private void learn(byte[] bytes, int start, int length, JsonTape tape) {
    if (tape.scan(bytes, start, length) == JsonTape.Result.VALID && tape.count() <= MOST_SCALARS) {
      fit.cut(tape, start, -1);
      shapes.put(bytes, start + length, fit, new Shape(fit.gaps(), new HashMap<>()));
      kept++;
    }
  }

  /** A sealed name changes the paths below it, and a header's has a name that no skeleton does. */
  private long bitsOf(Shape shape, PersonalSpans holes, BitSet gone) {
    long bits = 0;
    int scalar = 0;
    for (int hole = 0; hole < holes.size(); hole++) {
      Kind kind = holes.kind(hole);
      if (kind == Kind.JSON_VALUE) {
        while (scalar < shape.scalars.length
            && fit.position(shape.scalars[scalar]) != holes.start(hole)) {
          scalar++;
        }
        if (scalar == shape.scalars.length) {
          return SOMETHING_ELSE;
        }
        bits |= gone.get(hole) ? 1L << scalar : 0;
        scalar++;
      } else if (kind == Kind.KEY) {
        bits |= gone.get(hole) ? KEY : 0;
      } else if (kind != Kind.HEADER_VALUE || gone.get(hole)) {
        return SOMETHING_ELSE;
      }
    }
    return bits;
  }
}
