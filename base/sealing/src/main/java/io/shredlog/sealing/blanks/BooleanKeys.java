package io.shredlog.sealing.blanks;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ErasedPaths;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.BinaryTape;
import io.shredlog.sealing.schema.Payload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/**
 * An erased key of a Protobuf {@code map<bool, ...>} is stored as false, and a decoder keeps only
 * one entry of a key. This makes it true where another entry is false. That tells a reader nothing
 * which the other entry doesn't.
 */
final class BooleanKeys {
  private static final String ERASED_KEY = "\b\0";

  private BooleanKeys() {}

  /** Whether an event's key or value may have such a key. It needs no schema. */
  static boolean mayBeIn(EventBatch events, int event, boolean inKey) {
    return ErasedPaths.listsAName(events, event) && text(events, event, inKey).contains(ERASED_KEY);
  }

  private static String text(EventBatch events, int event, boolean inKey) {
    int start = inKey ? events.keyStart(event) : events.valueStart(event);
    int length = inKey ? events.keyLength(event) : events.valueLength(event);
    return length <= 0
        ? ""
        : new String(events.bytes(), start, length, StandardCharsets.ISO_8859_1);
  }

  /** The key or value of an opened or masked event, if it needs mending. */
  static byte @Nullable [] mend(StreamRules rules, EventBatch events, int event, boolean inKey) {
    Payload payload = rules.payload(inKey);
    payload.locate(events, event);
    if (payload.encoding() != Payload.Encoding.BINARY
        || payload.scan(events.bytes(), true) != JsonTape.Result.VALID) {
      return null;
    }
    BinaryTape tape = payload.binaryTape();
    ErasedPaths.goneFrom(events, event, new JsonTape())
        .markGone(tape, 0, inKey ? FieldPath.KEY_ROOT : "$");
    int start = inKey ? events.keyStart(event) : events.valueStart(event);
    int length = inKey ? events.keyLength(event) : events.valueLength(event);
    byte[] mended = Arrays.copyOfRange(events.bytes(), start, start + length);
    for (int value = 0; value < tape.count(); value++) {
      if (tape.isBooleanMap(value)) {
        spreadKeys(tape, value, mended, start);
      }
    }
    return Arrays.equals(mended, 0, length, events.bytes(), start, start + length) ? null : mended;
  }

  private static void spreadKeys(BinaryTape tape, int map, byte[] document, int start) {
    var taken = new HashSet<String>();
    var erased = new ArrayList<Integer>();
    for (int entry = map + 1; entry < tape.after(map); entry = tape.after(entry)) {
      if (tape.nameIsPlaceholder(entry)) {
        erased.add(entry);
      } else {
        taken.add(tape.name(entry));
      }
    }
    for (int entry : erased) {
      if (!taken.add("false") && taken.add("true")) {
        document[tape.nameStart(entry) + tape.nameLength(entry) - 1 - start] = 1;
      }
    }
  }
}
