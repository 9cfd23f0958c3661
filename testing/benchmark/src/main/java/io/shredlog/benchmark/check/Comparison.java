package io.shredlog.benchmark.check;

import io.shredlog.benchmark.traffic.Event;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Compares a received record with the event that was sent. The only difference allowed is that all
 * of someone's values are null. Reused by one thread.
 */
final class Comparison {
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};
  private static final byte[] EMPTY = {};
  private static final String SEALED_HEADER = "shredlog-sealed";
  private static final String RESERVED_PREFIX = "shredlog-";
  private static final String ERASED_HEADER = "shredlog-erased";

  private static final int CACHE_LINE_BYTES = 64;

  // Bit sets of the event's seats.
  private int shown;
  private int masked;
  private boolean markedErased;
  private boolean hasEnvelopes;

  /** Written only so that the compiler keeps the reads in {@link #touch}. */
  int touched;

  /** A large poll's records have left the processor's cache. Reading ahead overlaps the waits. */
  void touch(List<ConsumerRecord<byte[], byte[]>> records, int from, int to) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      byte[] value = records.get(i).value();
      for (int at = 0; value != null && at < value.length; at += CACHE_LINE_BYTES) {
        sum += value[at];
      }
    }
    touched = sum;
  }

  /** Returns what differs, or null if nothing does but masking. */
  @Nullable String compare(Event sent, ConsumerRecord<byte[], byte[]> received) {
    shown = 0;
    masked = 0;
    if (received.timestamp() != sent.timestamp()) {
      return "the timestamp differs";
    }
    if (received.value() == null || !valueMatches(sent, received.value())) {
      return "the value differs";
    }
    boolean keyMatches =
        sent.device() == null
            ? Arrays.equals(sent.key(), received.key())
            : matchesOrIsMasked(sent.key(), received.key(), null);
    if (!keyMatches) {
      return "the key differs";
    }
    return headersMatch(sent, received) ? null : "the headers differ";
  }

  boolean shows(int seat) {
    return (shown & (1 << seat)) != 0;
  }

  boolean masks(int seat) {
    return (masked & (1 << seat)) != 0;
  }

  boolean showsAnyone() {
    return shown != 0;
  }

  boolean masksAnyone() {
    return masked != 0;
  }

  boolean markedErased() {
    return markedErased;
  }

  boolean hasEnvelopes() {
    return hasEnvelopes;
  }

  private boolean valueMatches(Event sent, byte[] value) {
    if (value.length == sent.length() && sent.valueMatches(0, value.length, value, 0)) {
      shown = (1 << sent.seats()) - 1;
      return true;
    }
    int from = 0;
    int at = 0;
    for (int span = 0; span < sent.spans(); span++) {
      int start = sent.spanStart(span);
      if (!sent.valueMatches(from, start, value, at)) {
        return false;
      }
      at += start - from;
      from = sent.spanEnd(span);
      if (sent.valueMatches(start, from, value, at)) {
        shown |= 1 << sent.spanSeat(span);
        at += from - start;
      } else if (Arrays.equals(NULL, 0, 4, value, at, Math.min(at + 4, value.length))) {
        masked |= 1 << sent.spanSeat(span);
        at += NULL.length;
      } else {
        return false;
      }
    }
    return value.length - at == sent.length() - from
        && sent.valueMatches(from, sent.length(), value, at);
  }

  private boolean headersMatch(Event sent, ConsumerRecord<byte[], byte[]> received) {
    markedErased = false;
    hasEnvelopes = false;
    byte[] device = sent.device();
    int seen = 0;
    for (Header header : received.headers()) {
      String name = header.key();
      if (seen == 0 && name.equals(Event.SOURCE_HEADER)) {
        if (!Arrays.equals(sent.source(), header.value())) {
          return false;
        }
        seen++;
      } else if (name.equals(ERASED_HEADER)) {
        markedErased = true;
      } else if (name.startsWith(RESERVED_PREFIX)) {
        hasEnvelopes = true;
      } else if (seen == 1 && device != null && name.equals(Event.DEVICE_HEADER)) {
        boolean sealed = received.headers().lastHeader(SEALED_HEADER) != null;
        if (!matchesOrIsMasked(device, header.value(), sealed ? null : EMPTY)) {
          return false;
        }
        seen++;
      } else {
        return false;
      }
    }
    return seen == (device == null ? 1 : 2);
  }

  /** For the key and the header that belong to seat 0. */
  private boolean matchesOrIsMasked(
      byte[] sent, byte @Nullable [] received, byte @Nullable [] mask) {
    if (Arrays.equals(mask, received)) {
      masked |= 1;
      return true;
    }
    shown |= 1;
    return Arrays.equals(sent, received);
  }
}
