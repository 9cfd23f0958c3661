package io.shredlog.sealing;

import io.shredlog.sealing.PersonalSpans.Note;
import io.shredlog.sealing.schema.BinaryTape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Hides the order in which a serializer wrote the sealed fields of one Protobuf message. A field
 * that is left out is listed in its numbered turn, so one that is listed elsewhere was set.
 *
 * <p>A field's turn is just before the first field with a higher number that stays in the stored
 * message. That depends on nothing that is sealed.
 */
final class FieldTurns {
  /** Where in the plaintext a hole is to be listed, and as the nth of those of its message. */
  record Turn(int at, int nth) {}

  private record Listed(int at, int number, int owner) {}

  private final PersonalSpans holes;
  private final List<Integer> fields;

  /** Where each field that stays starts, and where the message ends. */
  private final TreeSet<Integer> gapEnds = new TreeSet<>();

  /** By number, the start of each of those that has a higher number than all before it. */
  private final TreeMap<Integer, Integer> rising = new TreeMap<>();

  private FieldTurns(PersonalSpans holes, List<Integer> fields, BinaryTape tape, int message) {
    this.holes = holes;
    this.fields = fields;
    Set<Integer> vanishing =
        fields.stream()
            .filter(hole -> holes.length(hole) > 0)
            .map(holes::start)
            .collect(Collectors.toSet());
    for (int field = message + 1; field < tape.after(message); field = tape.after(field)) {
      if (tape.length(field) > 0 && !vanishing.contains(tape.start(field))) {
        gapEnds.add(tape.start(field));
        if (rising.ceilingKey(tape.number(field)) == null) {
          rising.put(tape.number(field), tape.start(field));
        }
      }
    }
    gapEnds.add(tape.end(message));
    rising.put(Integer.MAX_VALUE, tape.end(message));
  }

  /** Takes the holes, from the first on, that are of that kind and so in that document. */
  static void settle(PersonalSpans holes, int first, PersonalSpans.Kind kind, BinaryTape tape) {
    IntStream.range(first, holes.size())
        .filter(hole -> holes.kind(hole) == kind && holes.note(hole).message() >= 0)
        .boxed()
        .collect(Collectors.groupingBy(hole -> holes.note(hole).message()))
        .forEach((message, fields) -> new FieldTurns(holes, fields, tape, message).settle());
  }

  /** One owner's fields are erased together, so it doesn't matter which has which turn or path. */
  private void settle() {
    List<Listed> due = inTurn();
    boolean moves =
        IntStream.range(0, due.size())
            .anyMatch(
                nth ->
                    due.get(nth).at() != gapEnd(fields.get(nth))
                        || due.get(nth).owner() != holes.owner(fields.get(nth)));
    var turns = new HashMap<Integer, List<Turn>>();
    for (int nth = 0; nth < due.size(); nth++) {
      turns
          .computeIfAbsent(due.get(nth).owner(), _ -> new ArrayList<>())
          .add(new Turn(due.get(nth).at(), nth));
    }
    fields.stream()
        .collect(Collectors.groupingBy(holes::owner))
        .forEach(
            (owner, theirs) -> {
              Iterator<Turn> turn = turns.getOrDefault(owner, List.of()).iterator();
              Iterator<Note> note =
                  theirs.stream()
                      .map(holes::note)
                      .sorted(Comparator.comparingInt(Note::number))
                      .toList()
                      .iterator();
              theirs.forEach(
                  hole -> holes.setNote(hole, moves ? note.next().in(turn.next()) : note.next()));
            });
  }

  /**
   * Some serializers write a oneof last. Its highest choice is then listed there, whichever was
   * set, since moving a field takes bytes that the highest would not need.
   */
  private List<Listed> inTurn() {
    var lateChoices = new HashMap<Integer, Integer>();
    for (int hole : fields) {
      Note note = holes.note(hole);
      if (note.lastChoice() > 0 && holes.length(hole) > 0 && turnOf(note) < gapEnd(hole)) {
        lateChoices.put(note.lastChoice(), gapEnd(hole));
      }
    }
    return fields.stream()
        .map(hole -> listed(hole, lateChoices))
        .sorted(Comparator.comparingInt(Listed::at).thenComparingInt(Listed::number))
        .toList();
  }

  private Listed listed(int hole, Map<Integer, Integer> lateChoices) {
    Note note = holes.note(hole);
    return new Listed(
        lateChoices.getOrDefault(note.number(), turnOf(note)), note.number(), holes.owner(hole));
  }

  private int turnOf(Note note) {
    return rising.higherEntry(note.number()).getValue();
  }

  private int gapEnd(int hole) {
    return gapEnds.tailSet(holes.start(hole)).getFirst();
  }
}
