package io.shredlog.reader;

import io.shredlog.records.Event;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.blanks.RowMarks;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Opens records whose seals may be other records'. In a stream with no policy a seal is a header
 * like any other, which a job may forward with a key or value of its own.
 */
final class ForwardedSeals {
  /**
   * A record, opened as if its seal were its own.
   *
   * @param valueProven whether an envelope or a checksum shows that the seal was made for its value
   * @param keyFits whether nothing in its key says otherwise
   */
  record Opened(Event event, boolean valueProven, boolean keyFits) {}

  private final Function<List<GivenEvent>, List<Opened>> opener;

  ForwardedSeals(Function<List<GivenEvent>, List<Opened>> opener) {
    this.opener = opener;
  }

  /** The test says whether the nth record is known to be from a stream with no policy. */
  List<Event> open(List<GivenEvent> given, IntPredicate lacksPolicy) {
    List<Opened> opened;
    try {
      opened = opener.apply(given);
    } catch (ReaderException e) {
      if (!(e.getCause() instanceof UnopenableException)) {
        throw e;
      } else if (given.size() > 1) {
        return IntStream.range(0, given.size())
            .mapToObj(n -> open(List.of(given.get(n)), _ -> lacksPolicy.test(n)).getFirst())
            .toList();
      } else if (!lacksPolicy.test(0)) {
        throw e;
      }
      return List.of(derived(given.getFirst()));
    }
    return IntStream.range(0, given.size())
        .mapToObj(
            n ->
                !(opened.get(n).valueProven() && opened.get(n).keyFits()) && lacksPolicy.test(n)
                    ? derived(given.get(n))
                    : own(opened.get(n)))
        .toList();
  }

  private static Event own(Opened opened) {
    if (opened.valueProven() && !opened.keyFits()) {
      throw altered(opened.event(), "its key was altered");
    }
    return opened.event();
  }

  /** A record that only has another key opens under it. Any other is as its producer wrote it. */
  private Event derived(GivenEvent given) {
    Event event = given.event();
    byte[] value = event.value();
    byte[] key = event.key();
    if (key != null) {
      Optional<Event> keyless = matching(given.with(null, value));
      if (keyless.isPresent()) {
        return RowMarks.underOwnKey(keyless.get(), key);
      }
    }
    if (value != null
        && Stream.of(respaced(value, false), respaced(value, true))
            .filter(other -> !Arrays.equals(other, value))
            .anyMatch(other -> matching(given.with(null, other)).isPresent())) {
      throw altered(event, "its JSON was spaced differently when it was copied");
    }
    return event;
  }

  private Optional<Event> matching(GivenEvent given) {
    try {
      return opener.apply(List.of(given)).stream()
          .filter(Opened::valueProven)
          .map(Opened::event)
          .findFirst();
    } catch (ReaderException e) {
      if (e.getCause() instanceof UnopenableException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** The two ways in which libraries write JSON: with no spaces, or one after commas and colons. */
  private static byte[] respaced(byte[] json, boolean spaces) {
    var out = new ByteArrayOutputStream();
    boolean quoted = false;
    boolean escaped = false;
    for (byte next : json) {
      quoted ^= next == '"' && !escaped;
      escaped = next == '\\' && !escaped;
      if (quoted || !Character.isWhitespace(next)) {
        out.write(next);
      }
      if (spaces && !quoted && (next == ',' || next == ':')) {
        out.write(' ');
      }
    }
    return out.toByteArray();
  }

  private static ReaderException altered(Event event, String how) {
    return new ReaderException(
        "The sealed event at offset %d cannot be opened: %s. Copy sealed records byte for byte."
            .formatted(event.offset(), how),
        false,
        null);
  }
}
