package io.shredlog.migration.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.log.PartitionId;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.records.Event;
import io.shredlog.runtime.Words;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes an opened event as text, for an operator. */
public final class EventText {
  private static final String ERASED_HEADER = "shredlog-erased";
  static final String LOST_HEADER = "shredlog-lost";

  private EventText() {}

  public static Exported of(PartitionId partition, Event event, String type) {
    List<Event.Header> headers =
        event.headers().stream()
            .filter(header -> !List.of(ERASED_HEADER, LOST_HEADER).contains(header.name()))
            .toList();
    boolean text =
        isText(event.key())
            && isText(event.value())
            && headers.stream().allMatch(header -> isText(header.value()));
    return new Exported(
        partition.stream(),
        partition.index(),
        event.offset(),
        Words.time(event.timestamp()),
        type,
        text ? "utf-8" : "base64",
        encode(event.key(), text),
        encode(event.value(), text),
        headers.stream()
            .map(h -> new ExportRoutes.Header(h.name(), encode(h.value(), text)))
            .toList(),
        event.headerText(ERASED_HEADER),
        event.headerText(LOST_HEADER));
  }

  private static boolean isText(byte @Nullable [] bytes) {
    return bytes == null || Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
  }

  private static @Nullable String encode(byte @Nullable [] bytes, boolean text) {
    if (bytes == null) {
      return null;
    }
    return text ? new String(bytes, UTF_8) : Base64.getEncoder().encodeToString(bytes);
  }
}
