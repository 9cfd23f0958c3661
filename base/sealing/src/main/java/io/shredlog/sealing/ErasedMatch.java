package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.schema.FramedJson;
import io.shredlog.sealing.schema.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares two opened events, but for the places that the first lists as erased. The second may
 * still have those, if it was sealed before the erasure by a policy that gives them to nobody or to
 * someone else.
 */
final class ErasedMatch {
  private final EventBatch old;
  private final EventBatch fresh;
  private final FramedJson framed;
  private final int headers;
  private final int erasedMark;
  private final ErasedPaths erased;

  /** Whether the documents being compared were decoded under a schema. */
  private boolean decoded;

  /** Each batch has one event. */
  ErasedMatch(EventBatch old, EventBatch fresh, Schemas schemas) {
    this.old = old;
    this.fresh = fresh;
    framed = new FramedJson(schemas);
    headers = OwnHeaders.producerHeaders(old, 0, Form.MASKED);
    erasedMark = OwnHeaders.find(old, 0, headers, OwnHeaders.ERASED);
    erased = new ErasedPaths(old, 0, erasedMark, new JsonTape());
  }

  boolean holds() {
    return erasedMark >= 0
        && old.timestamp(0) == fresh.timestamp(0)
        && sameHeaders()
        && samePayload(true)
        && samePayload(false);
  }

  private boolean sameHeaders() {
    boolean same = headers == OwnHeaders.producerHeaders(fresh, 0, Form.MASKED);
    for (int header = 0; same && header < headers; header++) {
      boolean nameless =
          Utf8Names.isPlaceholder(
              old.bytes(), old.headerNameStart(0, header), old.headerNameLength(0, header), header);
      String name = OwnHeaders.servedName(old, 0, header);
      int length = old.headerValueLength(0, header);
      same =
          (nameless || name.equals(OwnHeaders.servedName(fresh, 0, header)))
              && ((length < 0 && erased.contains("header:" + name))
                  || Arrays.equals(
                      bytes(old, old.headerValueStart(0, header), length),
                      bytes(
                          fresh,
                          fresh.headerValueStart(0, header),
                          fresh.headerValueLength(0, header))));
    }
    return same;
  }

  private boolean samePayload(boolean inKey) {
    byte[] before = payload(old, inKey);
    byte[] after = payload(fresh, inKey);
    if (Arrays.equals(before, after) || erased.contains(inKey ? "key" : "value")) {
      return true;
    }
    var one = new JsonDocument();
    var other = new JsonDocument();
    return scan(one, old, inKey) && scan(other, fresh, inKey) && same(inKey, one, 0, other, 0);
  }

  private boolean scan(JsonDocument into, EventBatch events, boolean inKey) {
    FramedJson.View view = inKey ? framed.key(events, 0) : framed.value(events, 0);
    decoded = view.status() == FramedJson.Status.DECODED;
    byte[] json = decoded ? view.json() : payload(events, inKey);
    return json != null && into.scan(json, 0, json.length) == JsonTape.Result.VALID;
  }

  private boolean same(boolean inKey, JsonDocument one, int value, JsonDocument other, int its) {
    JsonTape before = one.tape;
    JsonTape after = other.tape;
    if (Arrays.equals(
            one.bytes(),
            before.start(value),
            before.start(value) + before.length(value),
            other.bytes(),
            after.start(its),
            after.start(its) + after.length(its))
        || erased.contains(inKey, one, value, "")) {
      return true;
    }
    if (before.isString(value) && after.isString(its)) {
      return one.scanInside(value) == JsonTape.Result.VALID
          && other.scanInside(its) == JsonTape.Result.VALID
          && same(inKey, one.inner(), 0, other.inner(), 0);
    }
    return before.isContainer(value)
        && after.isContainer(its)
        && before.isObject(value) == after.isObject(its)
        && ((decoded && before.isObject(value))
            ? sameMembers(inKey, one, value, other, its)
            : sameChildren(inKey, one, value, other, its));
  }

  /** An erased Protobuf field is left out, or is shown in another place than it came in. */
  private boolean sameMembers(
      boolean inKey, JsonDocument one, int value, JsonDocument other, int its) {
    JsonTape before = one.tape;
    JsonTape after = other.tape;
    var inOrder = new ArrayList<Integer>();
    var unpaired = new HashMap<String, Integer>();
    for (int twin = its + 1; twin < after.after(its); twin = after.after(twin)) {
      inOrder.add(twin);
      unpaired.put(after.name(twin), twin);
    }
    for (int child = value + 1; child < before.after(value); child = before.after(child)) {
      int position = before.position(child);
      boolean nameless =
          position < inOrder.size()
              && (before.nameIsPlaceholder(child) || erased.contains(inKey, one, child, "~"));
      Integer twin =
          unpaired.remove(nameless ? after.name(inOrder.get(position)) : before.name(child));
      if (twin == null
          ? !erased.contains(inKey, one, child, "")
          : !same(inKey, one, child, other, twin)) {
        return false;
      }
    }
    return unpaired.values().stream().allMatch(twin -> erased.contains(inKey, other, twin, ""));
  }

  private boolean sameChildren(
      boolean inKey, JsonDocument one, int value, JsonDocument other, int its) {
    JsonTape before = one.tape;
    JsonTape after = other.tape;
    int child = value + 1;
    int twin = its + 1;
    for (;
        child < before.after(value) && twin < after.after(its);
        child = before.after(child), twin = after.after(twin)) {
      boolean named =
          !before.isMember(child)
              || before.nameIsPlaceholder(child)
              || before.name(child).equals(after.name(twin));
      if (!named || !same(inKey, one, child, other, twin)) {
        return false;
      }
    }
    return child == before.after(value) && twin == after.after(its);
  }

  private static byte @Nullable [] payload(EventBatch events, boolean key) {
    return key
        ? bytes(events, events.keyStart(0), events.keyLength(0))
        : bytes(events, events.valueStart(0), events.valueLength(0));
  }

  private static byte @Nullable [] bytes(EventBatch events, int start, int length) {
    return length < 0 ? null : Arrays.copyOfRange(events.bytes(), start, start + length);
  }
}
