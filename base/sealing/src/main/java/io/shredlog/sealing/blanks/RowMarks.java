package io.shredlog.sealing.blanks;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ErasedPaths;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.OwnHeaders;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.policy.CompiledPolicy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What our headers say of an event as a table's row. They mean something only in an event that has
 * been sealed, opened or masked.
 */
public final class RowMarks {
  /**
   * Follows the seal of a table's record whose key is sealed or gone in part, when it is served
   * sealed.
   */
  public static final String ROW = CompiledPolicy.RESERVED_PREFIX + "row";

  private static final int MARK_LENGTH = 16;

  private RowMarks() {}

  /** The mark for a row. It has checksums, since a job may forward it with another key or value. */
  public static Event.Header markFor(Event row) {
    return new Event.Header(
        ROW, (checksum(row.key()) + checksum(row.value())).getBytes(StandardCharsets.UTF_8));
  }

  /** Whether its mark was made for another key. One that was added by hand has no checksums. */
  public static boolean marksAnotherKey(Event event) {
    String mark = event.headerText(ROW);
    return mark != null
        && mark.length() == MARK_LENGTH
        && event.key() != null
        && !mark.startsWith(checksum(event.key()));
  }

  /** Whether it has a mark that was made for its value. */
  public static boolean marksItsValue(Event event) {
    String mark = event.headerText(ROW);
    return mark != null && mark.length() == MARK_LENGTH && mark.endsWith(checksum(event.value()));
  }

  private static String checksum(byte @Nullable [] bytes) {
    var crc = new CRC32C();
    crc.update(Objects.requireNonNullElse(bytes, new byte[0]));
    return HexFormat.of().toHexDigits((int) crc.getValue());
  }

  /** Whether an erasure took any part of its key. */
  public static boolean isKeyErased(EventBatch events, int event) {
    return listsKey(events, event, OwnHeaders.ERASED);
  }

  /** Whether any part of its key is under a data key that is lost. */
  public static boolean isKeyLost(EventBatch events, int event) {
    return listsKey(events, event, OwnHeaders.LOST);
  }

  /** Whether it had a value, which was erased or lost whole. */
  public static boolean isValueGone(EventBatch events, int event) {
    return find(events, event, OwnHeaders.TYPE) >= 0;
  }

  /** Whether any part of its key is erased or lost, so that the rest could pass for another's. */
  public static boolean isKeyBroken(EventBatch events, int event) {
    return isKeyErased(events, event) || isKeyLost(events, event);
  }

  /** Whether its reader was not given what is quarantined in it. */
  public static boolean isWithheld(EventBatch events, int event) {
    return find(events, event, OwnHeaders.QUARANTINED) >= 0;
  }

  /** Appends the events, some with a null for their key. */
  public static void copyWithoutKeys(EventBatch events, IntPredicate keyless, EventBatch out) {
    for (int event = 0; event < events.count(); event++) {
      if (keyless.test(event)) {
        Event whole = events.event(event);
        out.add(new Event(whole.offset(), whole.timestamp(), null, whole.value(), whole.headers()));
      } else {
        out.add(events, event);
      }
    }
  }

  /** An opened event under a key that was never sealed, and so has nothing erased or lost. */
  public static Event underOwnKey(Event opened, byte[] key) {
    EventBatch batch = EventBatch.of(List.of(opened));
    var headers = new ArrayList<Event.Header>();
    for (int nth = 0; nth < batch.headerCount(0); nth++) {
      Event.Header header = opened.headers().get(nth);
      if (batch.headerIs(0, nth, OwnHeaders.ERASED) || batch.headerIs(0, nth, OwnHeaders.LOST)) {
        var tape = new JsonTape();
        var left = new ErasedPaths(batch, 0, -1, tape);
        left.addAllBut("key", new ErasedPaths(batch, 0, nth, tape));
        if (!left.isEmpty()) {
          headers.add(
              new Event.Header(header.name(), left.toJson().getBytes(StandardCharsets.UTF_8)));
        }
      } else {
        headers.add(header);
      }
    }
    return new Event(opened.offset(), opened.timestamp(), key, opened.value(), headers);
  }

  private static boolean listsKey(EventBatch events, int event, byte[] name) {
    int header = find(events, event, name);
    return header >= 0 && new ErasedPaths(events, event, header, new JsonTape()).startsAny("key");
  }

  private static int find(EventBatch events, int event, byte[] name) {
    return OwnHeaders.find(
        events, event, OwnHeaders.producerHeaders(events, event, Form.MASKED), name);
  }
}
