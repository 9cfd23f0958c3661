package io.shredlog.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.Bytes;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event that the reader is to open.
 *
 * @param names those of its headers, as they were sent. Releases before 0.3.0 authenticated these
 *     bytes, which need not be UTF-8.
 */
record GivenEvent(Event event, List<byte[]> names) {
  private static final String SEALED_HEADER = "shredlog-sealed";

  static GivenEvent of(Event event) {
    return new GivenEvent(
        event, event.headers().stream().map(header -> header.name().getBytes(UTF_8)).toList());
  }

  GivenEvent with(byte @Nullable [] key, byte @Nullable [] value) {
    return new GivenEvent(
        new Event(event.offset(), event.timestamp(), key, value, event.headers()), names);
  }

  /** Leaves out the headers that something, such as a tracing tool, has added after ours. */
  void addAsServed(EventBatch batch) {
    List<Event.Header> headers = event.headers();
    int last = headers.stream().map(Event.Header::name).toList().lastIndexOf(SEALED_HEADER);
    int count = last < 0 ? headers.size() : last + 1;
    Bytes body = batch.beginEvent();
    put(event.key(), body);
    put(event.value(), body);
    body.putVarint(count);
    for (int header = 0; header < count; header++) {
      put(names.get(header), body);
      put(headers.get(header).value(), body);
    }
    batch.endEvent(event.offset(), event.timestamp());
  }

  private static void put(byte @Nullable [] field, Bytes body) {
    body.putField(field == null ? new byte[0] : field, 0, field == null ? -1 : field.length);
  }
}
