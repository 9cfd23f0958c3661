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
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The paths in a {@code shredlog-erased} or {@code shredlog-lost} header: a sorted JSON array of
 * strings.
 */
final class ErasedPaths {
  /** In a document, as a Unicode escape. */
  static final int MOST_BYTES_A_CHARACTER = 6;

  private final TreeSet<String> paths = new TreeSet<>();
  private int longest;

  /** Reads the header at that position, if it isn't -1, with a tape that is free. */
  ErasedPaths(EventBatch events, int event, int header, JsonTape spare) {
    read(events, event, header, spare);
  }

  /** What another stream had erased, by the headers that a producer copied with the record. */
  static ErasedPaths copied(EventBatch events, int event, int producerHeaders) {
    var spare = new JsonTape();
    var paths = new ErasedPaths(events, event, -1, spare);
    for (int header = 0; header < producerHeaders; header++) {
      if (OwnHeaders.isCopiedListOfPaths(events, event, header)) {
        paths.read(events, event, header, spare);
      }
    }
    return paths;
  }

  /** Adds those of another header, in the same way. */
  void read(EventBatch events, int event, int header, JsonTape spare) {
    if (header >= 0) {
      int length = Math.max(0, events.headerValueLength(event, header));
      if (spare.scan(events.bytes(), events.headerValueStart(event, header), length)
          == JsonTape.Result.VALID) {
        for (int item = 1; item < spare.count(); item++) {
          add(spare.text(item));
        }
      }
    }
  }

  void add(String path) {
    paths.add(path);
    longest = Math.max(longest, path.length());
  }

  boolean contains(String path) {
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
  void markGone(BinaryTape tape, int value, String path) {
    if (contains(path)) {
      tape.markGone(value);
    }
    for (int child = value + 1; child < tape.after(value); child = tape.after(child)) {
      for (String below : steps(path, tape, child).distinct().filter(this::startsAny).toList()) {
        if (tape.hasOwnName(child) && contains(below + "~")) {
          tape.markNameGone(child);
        }
        markGone(tape, child, below);
      }
    }
  }

  boolean startsAny(String prefix) {
    String next = paths.ceiling(prefix);
    return next != null && next.startsWith(prefix);
  }

  String toJson() {
    var list = new StringBuilder("[");
    for (String path : paths) {
      JsonText.quote(path, list.append(list.length() > 1 ? "," : ""));
    }
    return list.append(']').toString();
  }
}
