package io.shredlog.sealing;

import io.shredlog.sealing.FieldTurns.Turn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes on one event's holes as its stored form lists them, where some have a {@linkplain
 * FieldTurns turn} that is not where they lie. Call {@link #add} for each in order, then {@link
 * #writeTo}.
 */
final class Relisting {
  private record Hole(int number, int place, int blankLength, boolean isStored) {}

  /** A place in one stored message, from which any number of fields may be left out. */
  private record Gap(int place, int level) {}

  private final PersonalSpans holes;
  private final List<Hole> added = new ArrayList<>();

  Relisting(PersonalSpans holes) {
    this.holes = holes;
  }

  /** The place is as {@link EnvelopeWriter#add} takes it. An erased person's hole isn't stored. */
  void add(int hole, int place, int blankLength, boolean isStored) {
    added.add(new Hole(hole, place, blankLength, isStored));
  }

  void writeTo(EnvelopeWriter envelopes) {
    for (int from = 0, to; from < added.size(); from = to) {
      to = from + 1;
      while (to < added.size() && inOneBinaryDocument(added.get(from), added.get(to))) {
        to++;
      }
      write(added.subList(from, to), envelopes);
    }
  }

  private boolean inOneBinaryDocument(Hole one, Hole other) {
    PersonalSpans.Kind kind = holes.kind(one.number());
    PersonalSpans.Kind its = holes.kind(other.number());
    return kind.isBinary() && its.isBinary() && kind.isInKey() == its.isInKey();
  }

  private void write(List<Hole> document, EnvelopeWriter envelopes) {
    // The stored form has lost this many bytes before the turn that has been reached.
    int lost = holes.start(document.getFirst().number()) - document.getFirst().place();
    int passed = 0;
    Set<Gap> reordered =
        document.stream()
            .filter(hole -> turn(hole) != null && holes.length(hole.number()) > 0)
            .map(this::gapOf)
            .collect(Collectors.toSet());
    for (Hole hole : document.stream().sorted(listed()).toList()) {
      Turn turn = turn(hole);
      for (; turn != null && passed < document.size(); passed++) {
        Hole before = document.get(passed);
        if (end(before) > turn.at()) {
          break;
        }
        lost += holes.length(before.number()) - before.blankLength();
      }
      if (hole.isStored()) {
        envelopes.add(
            hole.number(), turn == null ? hole.place() : turn.at() - lost, hole.blankLength());
        if (needsRank(hole, reordered)) {
          envelopes.moveLastTo(hole.place(), hole.number() - document.getFirst().number());
        }
      }
    }
  }

  /**
   * A field that the schema lacks has no turn, but leaves no bytes to part those around it. It has
   * a rank only where they do, since the holes that have none are filled first.
   */
  private boolean needsRank(Hole hole, Set<Gap> reordered) {
    return holes.length(hole.number()) > 0
        && hole.blankLength() == 0
        && reordered.contains(gapOf(hole));
  }

  private Gap gapOf(Hole hole) {
    return new Gap(hole.place(), holes.level(hole.number()));
  }

  /** At one place come the hole that ends there, and then those of no bytes, innermost first. */
  private Comparator<Hole> listed() {
    return Comparator.<Hole>comparingInt(hole -> turn(hole) == null ? end(hole) : inTurn(hole).at())
        .thenComparing(hole -> turn(hole) != null || holes.length(hole.number()) == 0)
        .thenComparingInt(hole -> -holes.level(hole.number()))
        .thenComparingInt(hole -> turn(hole) == null ? 0 : inTurn(hole).nth());
  }

  private @Nullable Turn turn(Hole hole) {
    return holes.turn(hole.number());
  }

  private Turn inTurn(Hole hole) {
    return Objects.requireNonNull(turn(hole));
  }

  private int end(Hole hole) {
    return holes.start(hole.number()) + holes.length(hole.number());
  }
}
