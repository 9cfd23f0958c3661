package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.BinaryTape;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The paths in a {@code shredlog-erased} or {@code shredlog-lost} header: a sorted JSON array of
 * strings.
 *
 * <p>Each path repeats the names above its value, so the list can be thousands of times its event's
 * size. Past a limit, a path is written as {@code ^N:} and what follows the N characters that it
 * shares with the one before. That goes by the paths alone, whatever order they were erased in.
 */
public final class ErasedPaths {
  /** In a document, as a Unicode escape. */
  static final int MOST_BYTES_A_CHARACTER = 6;

  // The paths are written whole up to the first, and up to the others' sum.
  private static final int MOST_CHARS = 8 << 20;
  private static final int FREE_CHARS = 64 << 10;
  private static final int MOST_CHARS_A_PATH = 1 << 10;

  private static final int LEAST_SHARED_CHARS = 8;
  private static final Pattern SHARED = Pattern.compile("\\^(\\d{1,9}):");

  private final PrefixTree paths = new PrefixTree();
  private int longest;
  private long count;
  private long chars;

  /** Reads the header at that position, if it isn't -1, with a tape that is free. */
  public ErasedPaths(EventBatch events, int event, int header, JsonTape spare) {
    read(events, event, header, spare);
  }

  /** What another stream had erased, by the headers that a producer copied with the record. */
  static ErasedPaths copied(EventBatch events, int event, int producerHeaders) {
    var spare = new JsonTape();
    var paths = new ErasedPaths(events, event, -1, spare);
    for (int header = 0; header < producerHeaders; header++) {
      if (OwnHeaders.isCopiedListOfPaths(events, event, header)) {
        // Nothing bounds what a producer's own would expand to.
        entries(events, event, header, spare).forEach(paths::add);
      }
    }
    return paths;
  }

  /** Whether an opened or masked event says that a name in it is erased or lost. */
  public static boolean listsAName(EventBatch events, int event) {
    return listsAName(events, event, OwnHeaders.ERASED)
        || listsAName(events, event, OwnHeaders.LOST);
  }

  private static boolean listsAName(EventBatch events, int event, byte[] header) {
    int mark = OwnHeaders.find(events, event, 0, header);
    int start = mark < 0 ? 0 : events.headerValueStart(event, mark);
    int end = mark < 0 ? 0 : start + events.headerValueLength(event, mark);
    for (int at = start; at + 1 < end; at++) {
      if (events.bytes()[at] == '~' && events.bytes()[at + 1] == '"') {
        return true;
      }
    }
    return false;
  }

  /** All that an opened or masked event says is erased or lost. */
  public static ErasedPaths goneFrom(EventBatch events, int event, JsonTape spare) {
    int headers = OwnHeaders.producerHeaders(events, event, Form.MASKED);
    var gone =
        new ErasedPaths(
            events, event, OwnHeaders.find(events, event, headers, OwnHeaders.ERASED), spare);
    gone.read(events, event, OwnHeaders.find(events, event, headers, OwnHeaders.LOST), spare);
    return gone;
  }

  /** Adds those of another header, in the same way. */
  void read(EventBatch events, int event, int header, JsonTape spare) {
    var path = new StringBuilder();
    entries(events, event, header, spare)
        .forEach(
            entry -> {
              Matcher mark = SHARED.matcher(entry);
              boolean shares = mark.lookingAt();
              int shared = shares ? Integer.parseInt(mark.group(1)) : 0;
              int known = Math.min(shared, path.codePointCount(0, path.length()));
              path.setLength(path.offsetByCodePoints(0, known));
              add(path.append(entry, shares ? mark.end() : 0, entry.length()).toString());
            });
  }

  private static Stream<String> entries(EventBatch events, int event, int header, JsonTape spare) {
    if (header < 0) {
      return Stream.empty();
    }
    int start = events.headerValueStart(event, header);
    int length = Math.max(0, events.headerValueLength(event, header));
    return spare.scan(events.bytes(), start, length) == JsonTape.Result.VALID
        ? IntStream.range(1, spare.count()).mapToObj(spare::text)
        : Stream.empty();
  }

  void add(String path) {
    if (paths.add(path)) {
      longest = Math.max(longest, path.length());
      count++;
      chars += path.length();
    }
  }

  public boolean contains(String path) {
    return paths.contains(path);
  }

  /** Whether it lists the value, or with the suffix ~ its name. Any step may be a placeholder. */
  boolean contains(boolean inKey, Document document, int value, String suffix) {
    return spellings(inKey ? FieldPath.KEY_ROOT : "$", document, value).stream()
        .anyMatch(path -> contains(path + suffix));
  }

  private List<String> spellings(String root, Document document, int value) {
    Document outer = document.outer();
    if (value == 0) {
      return outer == null
          ? List.of(root)
          : spellings(root, outer, document.string()).stream()
              .map(string -> string + FieldPath.INSIDE)
              .toList();
    }
    Tape tape = document.tape();
    return spellings(root, document, tape.parent(value)).stream()
        .flatMap(parent -> steps(parent, tape, value))
        .distinct()
        .filter(this::startsAny)
        .toList();
  }

  private Stream<String> steps(String parent, Tape tape, int value) {
    if (!tape.isMember(value)) {
      return Stream.of(parent + "[" + tape.position(value) + "]");
    }
    if (!tape.hasOwnName(value)) {
      return Stream.of(FieldPath.member(parent, tape.name(value)));
    }
    String placeholder = Utf8Names.placeholder(tape.position(value));
    // A vast name may be above every value, and is not decoded again for each.
    boolean mayBeListed = tape.nameLength(value) / MOST_BYTES_A_CHARACTER <= longest;
    return (mayBeListed ? Stream.of(tape.name(value), placeholder) : Stream.of(placeholder))
        .map(name -> FieldPath.member(parent, name));
  }

  /**
   * Makes the listed values and names read as JSON's would: as nulls and placeholders. Otherwise an
   * erased id would name the person 0.
   */
  public void markGone(BinaryTape tape, int value, String path) {
    visit(tape, value, path, tape::markGone, tape::markNameGone);
  }

  /** The listed values of a record's value, in order. */
  int[] listedIn(BinaryTape tape) {
    IntStream.Builder listed = IntStream.builder();
    visit(tape, 0, "$", listed, _ -> {});
    return listed.build().sorted().toArray();
  }

  private void visit(
      BinaryTape tape, int value, String path, IntConsumer values, IntConsumer names) {
    if (contains(path)) {
      values.accept(value);
    }
    for (int child = value + 1; child < tape.after(value); child = tape.after(child)) {
      for (String below : steps(path, tape, child).distinct().filter(this::startsAny).toList()) {
        if (tape.hasOwnName(child) && contains(below + "~")) {
          names.accept(child);
        }
        visit(tape, child, below, values, names);
      }
    }
  }

  public void addAllBut(String prefix, ErasedPaths others) {
    others.paths.forEach(
        (path, _) -> {
          if (path.indexOf(prefix) != 0) {
            add(path.toString());
          }
        });
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public boolean startsAny(String prefix) {
    return paths.hasPrefix(prefix);
  }

  public String toJson() {
    boolean whole = chars <= Math.min(MOST_CHARS, FREE_CHARS + MOST_CHARS_A_PATH * count);
    var list = new StringBuilder("[");
    paths.forEach(
        (path, shared) ->
            JsonText.quote(
                whole || shared < LEAST_SHARED_CHARS ? path.toString() : shortened(path, shared),
                list.append(list.length() > 1 ? "," : "")));
    return list.append(']').toString();
  }

  private static String shortened(StringBuilder path, int shared) {
    int cut = Character.isHighSurrogate(path.charAt(shared - 1)) ? shared - 1 : shared;
    return "^" + path.codePointCount(0, cut) + ":" + path.substring(cut);
  }
}
