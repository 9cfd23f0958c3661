package io.shredlog.erasuretopic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the manual says of spellings, lives, purposes and holds. Tax is kept for a day, and every
 * life has values for it.
 */
final class PeopleModel {
  /** What a life has a key for. Each is a field of every event. */
  enum Part {
    OWN,
    TAX,
    ADS;

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One life of a spelling, or of all spellings in the streams that ignore case. */
  static final class Life {
    final String family;
    final Set<Part> readable = new HashSet<>(List.of(Part.values()));
    int taxDueDay = Integer.MAX_VALUE;

    Life(String family) {
      this.family = family;
    }

    boolean hasEnded() {
      return !readable.contains(Part.OWN);
    }
  }

  /** A request for a whole person if its part is their own. */
  record Request(String ref, String spelling, Part part, int day) {}

  /** What a request came to. */
  enum Effect {
    DESTROYED,
    /** Another spelling's request had destroyed it all, or it went with the person or a date. */
    NONE,
    /** The same was asked for before, and nobody of any spelling has been readmitted since. */
    REPEATED
  }

  final Map<Request, Effect> done = new HashMap<>();
  private final Set<Map.Entry<String, Part>> asked = new HashSet<>();

  final List<Request> waiting = new ArrayList<>();
  final Map<String, Set<Life>> holds = new HashMap<>();
  int day;
  private final Map<String, List<Life>> lives = new HashMap<>();

  private static String familyOf(String spelling) {
    return spelling.toLowerCase(Locale.ROOT);
  }

  private List<Life> livesOf(String spelling, boolean ignoringCase) {
    boolean shared = ignoringCase && spelling.chars().anyMatch(Character::isLetter);
    return lives.computeIfAbsent(
        shared ? "any case of " + familyOf(spelling) : spelling,
        _ -> new ArrayList<>(List.of(new Life(familyOf(spelling)))));
  }

  private List<List<Life>> idsOf(String spelling) {
    return Stream.of(livesOf(spelling, false), livesOf(spelling, true)).distinct().toList();
  }

  Life present(String spelling, boolean ignoringCase) {
    return livesOf(spelling, ignoringCase).getLast();
  }

  Stream<Life> all(String spelling) {
    return idsOf(spelling).stream().flatMap(List::stream);
  }

  boolean hasReturned(String spelling) {
    return idsOf(spelling).stream().anyMatch(one -> one.size() > 1);
  }

  boolean isHeld(Life life) {
    return holds.values().stream().anyMatch(covered -> covered.contains(life));
  }

  boolean isHeld(String spelling) {
    return holds.containsKey(spelling) || all(spelling).anyMatch(this::isHeld);
  }

  /** Whether this spelling or another is held. */
  boolean isHeldInAnyCase(String spelling) {
    return holds.keySet().stream().map(PeopleModel::familyOf).anyMatch(familyOf(spelling)::equals);
  }

  void ask(Request request) {
    List<Life> due =
        all(request.spelling).filter(one -> one.readable.contains(request.part)).toList();
    if (!due.isEmpty() && isHeld(request.spelling)) {
      waiting.add(request);
      return;
    }
    boolean mayWait = isHeld(request.spelling);
    Map.Entry<String, Part> what = Map.entry(request.spelling, request.part);
    boolean repeats = asked.contains(what);
    done.put(request, !due.isEmpty() ? Effect.DESTROYED : repeats ? Effect.REPEATED : Effect.NONE);
    if (!mayWait) {
      asked.add(what);
    }
    for (Life life : due) {
      life.readable.remove(request.part);
      if (request.part == Part.OWN) {
        life.readable.remove(Part.ADS);
        life.taxDueDay = request.day + 1;
      }
    }
  }

  void hold(String spelling) {
    List<Life> covered = all(spelling).filter(life -> !life.readable.isEmpty()).toList();
    if (!covered.isEmpty()) {
      holds.computeIfAbsent(spelling, _ -> new HashSet<>()).addAll(covered);
    }
  }

  void release(String spelling) {
    holds.remove(spelling);
    List<Request> earlier = List.copyOf(waiting);
    waiting.clear();
    earlier.forEach(this::ask);
  }

  boolean hasAnEndedLife(String spelling) {
    return idsOf(spelling).stream().anyMatch(one -> one.getLast().hasEnded());
  }

  /** Whether a readmission would begin a life of someone who is held. */
  boolean barsReadmission(String spelling) {
    return (isHeld(spelling) && hasAnEndedLife(spelling))
        || (isHeldInAnyCase(spelling) && present(spelling, true).hasEnded());
  }

  void readmit(String spelling) {
    asked.removeIf(what -> familyOf(what.getKey()).equals(familyOf(spelling)));
    idsOf(spelling).stream()
        .filter(one -> one.getLast().hasEnded())
        .forEach(one -> one.add(new Life(familyOf(spelling))));
  }

  /** Lets go of what is past its date. */
  void expire() {
    lives.values().stream()
        .flatMap(List::stream)
        .filter(life -> life.taxDueDay <= day && !isHeldInAnyCase(life.family))
        .forEach(life -> life.readable.remove(Part.TAX));
  }

  /**
   * Whether a life's values must be readable. A date may or may not wait for a hold that covers
   * only another life of the person, and then this is null.
   */
  @Nullable Boolean mustShow(Life life, Part part) {
    boolean readable = life.readable.contains(part);
    boolean overdue = readable && part == Part.TAX && life.taxDueDay <= day && !isHeld(life);
    return overdue ? null : readable;
  }
}
