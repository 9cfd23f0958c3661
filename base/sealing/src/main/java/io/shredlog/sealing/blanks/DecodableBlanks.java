package io.shredlog.sealing.blanks;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ErasedPaths;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.OwnHeaders;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.lending.Lending.Blank;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Before an open reader gets events, this replaces the placeholders that would make a stock decoder
 * fail or lose something: see {@link ConnectBlanks} and {@link BooleanKeys}. Nothing that is
 * stored, sealed again or audited has been through it.
 */
public final class DecodableBlanks {
  private DecodableBlanks() {}

  /**
   * If any of some opened or masked events needs it, appends them all, mended, and returns true.
   *
   * @param rules gives their stream's, if it can. Without them, boolean keys stay as they are.
   */
  public static boolean mend(
      EventBatch events, Supplier<@Nullable StreamRules> rules, EventBatch out) {
    ConnectBlanks connect = null;
    int copied = 0;
    for (int event = 0; event < events.count(); event++) {
      if (OwnHeaders.producerHeaders(events, event, Form.MASKED) == events.headerCount(event)) {
        continue;
      }
      connect = connect != null ? connect : new ConnectBlanks();
      byte[] key = mended(events, event, true, connect, rules);
      byte[] value = mended(events, event, false, connect, rules);
      if (key != null || value != null) {
        ErasedBranches.copy(events, copied, event, out);
        write(events, event, key, value, out);
        copied = event + 1;
      }
    }
    if (copied > 0) {
      ErasedBranches.copy(events, copied, events.count(), out);
    }
    return copied > 0;
  }

  /**
   * By event, the opened keys or values that a reader with no schemas must ask the cluster about.
   *
   * @param storedTypes gives the entity type that each was stored with
   */
  public static Map<Integer, Blank> needingSchemas(
      EventBatch opened, boolean inKey, IntFunction<String> storedTypes) {
    var asked = new HashMap<Integer, Blank>();
    for (int event = 0; event < opened.count(); event++) {
      if (BooleanKeys.mayBeIn(opened, event, inKey)) {
        String paths = ErasedPaths.goneFrom(opened, event, new JsonTape()).toJson();
        asked.put(
            event,
            ErasedBranches.blankOf(opened.event(event), inKey, storedTypes.apply(event), paths));
      }
    }
    return asked;
  }

  private static byte @Nullable [] mended(
      EventBatch events,
      int event,
      boolean inKey,
      ConnectBlanks connect,
      Supplier<@Nullable StreamRules> rules) {
    StreamRules known = BooleanKeys.mayBeIn(events, event, inKey) ? rules.get() : null;
    if (known != null) {
      return BooleanKeys.mend(known, events, event, inKey);
    }
    return inKey
        ? connect.mend(events.bytes(), events.keyStart(event), events.keyLength(event))
        : connect.mend(events.bytes(), events.valueStart(event), events.valueLength(event));
  }

  /** The headers are copied as they are, since a name need not be text. */
  private static void write(
      EventBatch events,
      int event,
      byte @Nullable [] key,
      byte @Nullable [] value,
      EventBatch out) {
    Bytes body = out.beginEvent();
    putField(key, events, events.keyStart(event), events.keyLength(event), body);
    putField(value, events, events.valueStart(event), events.valueLength(event), body);
    int headers = events.valueStart(event) + Math.max(0, events.valueLength(event));
    body.put(events.bytes(), headers, events.bodyStart(event) + events.bodyLength(event) - headers);
    out.endEvent(events.offset(event), events.timestamp(event));
  }

  private static void putField(
      byte @Nullable [] mended, EventBatch events, int start, int length, Bytes body) {
    if (mended == null) {
      body.putField(events.bytes(), start, length);
    } else {
      body.putField(mended, 0, mended.length);
    }
  }
}
