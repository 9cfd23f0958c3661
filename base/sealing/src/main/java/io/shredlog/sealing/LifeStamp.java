package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which of an event's people were in a later {@link Life} when it was appended. Only an append
 * makes one. It then travels with every copy of the event as a header, so that any later scan finds
 * the same key ids with no need of the ledger. Consumers that get the event opened don't see it.
 *
 * @param livesBefore by each such person's first key id
 */
public record LifeStamp(SortedMap<KeyId, Integer> livesBefore) {
  public static final String HEADER = new String(OwnHeaders.LIFE, US_ASCII);

  public LifeStamp {
    livesBefore = Collections.unmodifiableSortedMap(new TreeMap<>(livesBefore));
  }

  /** That of an event that is sealed, or has been opened or masked. */
  public static @Nullable LifeStamp of(EventBatch events, int event) {
    int header = placeIn(events, event);
    if (header < 0) {
      return null;
    }
    int start = events.headerValueStart(event, header);
    var text = new String(events.bytes(), start, events.headerValueLength(event, header), US_ASCII);
    var lives = new TreeMap<KeyId, Integer>();
    try {
      for (String person : text.split(",", -1)) {
        int colon = person.indexOf(':');
        lives.put(
            KeyId.fromHex(person.substring(0, colon)),
            Integer.valueOf(person.substring(colon + 1)));
      }
    } catch (RuntimeException _) {
      throw new UnopenableException(events.offset(event), "its " + HEADER + " header is damaged");
    }
    return new LifeStamp(lives);
  }

  /** It is the first of our headers. */
  private static int placeIn(EventBatch events, int event) {
    int first = OwnHeaders.producerHeaders(events, event, Form.MASKED);
    return first < events.headerCount(event) && events.headerIs(event, first, OwnHeaders.LIFE)
        ? first
        : -1;
  }

  /** Copies opened events without their stamps. If none has one, it returns false instead. */
  public static boolean dropFrom(EventBatch opened, EventBatch out) {
    boolean any = false;
    for (int event = 0; !any && event < opened.count(); event++) {
      any = placeIn(opened, event) >= 0;
    }
    for (int event = 0; any && event < opened.count(); event++) {
      if (placeIn(opened, event) < 0) {
        out.add(opened, event);
      } else {
        out.add(dropFrom(opened.event(event)));
      }
    }
    return any;
  }

  public static Event dropFrom(Event event) {
    return new Event(
        event.offset(),
        event.timestamp(),
        event.key(),
        event.value(),
        event.headers().stream().filter(header -> !header.name().equals(HEADER)).toList());
  }

  /** Someone's key id in this event, or null if that is their first. */
  @Nullable KeyId laterIdOf(KeyId first) {
    KeyId id = null;
    for (int life = livesBefore.getOrDefault(first, 0); life > 0; life--) {
      id = Life.next(id == null ? first : id);
    }
    return id;
  }

  /** Whether another says all that this does. */
  public boolean isWithin(@Nullable LifeStamp other) {
    return other != null && other.livesBefore.entrySet().containsAll(livesBefore.entrySet());
  }

  String text() {
    return livesBefore.entrySet().stream()
        .map(person -> person.getKey().hex() + ":" + person.getValue())
        .collect(joining(","));
  }
}
