package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonRepair;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Finds whom a damaged event is about, by following the policy through what is left of it. */
final class DamagedEventSearch {
  private static final byte[] NO_MEMBERS = {'{', '}'};

  /**
   * What one entity's rules make of one document.
   *
   * @param fits whether they declare all of its fields
   */
  private record Reading(
      List<KeyId> people,
      Map<KeyId, KeyId> formerIds,
      Map<KeyId, KeyId> ownIds,
      boolean fits,
      boolean mayHideSomeone) {}

  private final Classifier classifier;
  private final Walk walk;
  private final JsonDocument rebuilt = new JsonDocument();

  DamagedEventSearch(StreamRules rules, Classifier classifier, EventLives lives) {
    this.classifier = classifier;
    this.walk = new Walk(rules, classifier, lives);
  }

  /**
   * Adds everyone whose id can be read in the event last classified. Returns whether the damage may
   * hide the id of someone else whose values are there.
   */
  boolean recover(Entity entity, EventBatch events, int event, int headers, EventPeople cast) {
    var readings = new ArrayList<Reading>();
    if (classifier.result == null || classifier.scanned()) {
      int length = entity.json() ? classifier.value.length() : 0;
      if (length > 0) {
        rebuilt.scan(events.bytes(), classifier.value.start(), length);
      } else {
        rebuilt.scan(NO_MEMBERS, 0, NO_MEMBERS.length);
      }
      readings.add(read(entity, events, event, headers, List.of(), 0, false));
    } else {
      JsonRepair repair = classifier.value.json.repair();
      List<byte[]> documents =
          repair.documents().isEmpty() ? List.of(NO_MEMBERS) : repair.documents();
      for (int number = 0; number < documents.size(); number++) {
        int nth = number;
        byte[] document = documents.get(nth);
        boolean repeats = rebuilt.scan(document, 0, document.length) != JsonTape.Result.VALID;
        List<Entity> candidates =
            entity.name().equals(Policy.UNKNOWN_TYPE)
                ? classifier.candidates(rebuilt)
                : List.of(entity);
        List<Reading> tried =
            candidates.stream()
                .map(
                    candidate ->
                        read(candidate, events, event, headers, List.of(repair), nth, repeats))
                .toList();
        boolean anyFits = tried.stream().anyMatch(Reading::fits);
        tried.stream().filter(reading -> reading.fits() || !anyFits).forEach(readings::add);
      }
    }
    readings.forEach(reading -> reading.people().forEach(cast.people::add));
    readings.forEach(reading -> cast.formerIds.putAll(reading.formerIds()));
    readings.forEach(reading -> cast.ownIds.putAll(reading.ownIds()));
    return readings.stream().anyMatch(Reading::mayHideSomeone);
  }

  private Reading read(
      Entity entity,
      EventBatch events,
      int event,
      int headers,
      List<JsonRepair> made,
      int document,
      boolean repeats) {
    var repairs = new ArrayList<>(made);
    walk.repairs = repairs;
    walk.unreadable.clear();
    walk.begin(entity, events, event, null, null);
    if (entity.json()) {
      walk.value(rebuilt);
    }
    walk.finish(events, event, headers);

    boolean lost = repairs.stream().anyMatch(JsonRepair::lostText);
    // Each of these is a sign of two events spliced together.
    boolean doubtful =
        (lost && (repeats || hasStrayId(entity)))
            || classifier.repeatsType(rebuilt.tape)
            || (walk.lastPersonalAt >= 0
                && made.stream()
                    .anyMatch(
                        repair -> repair.hasGap(document, walk.firstIdAt, walk.lastPersonalAt)))
            || repairs.stream().anyMatch(JsonRepair::doubtful)
            || repairs.stream().skip(made.size()).anyMatch(inner -> inner.documents().size() > 1);
    boolean hides = doubtful || mayHideSomeone(walk, lost);
    KeyBatch named = walk.cast.people;
    return new Reading(
        IntStream.range(0, named.size()).mapToObj(named::id).toList(),
        Map.copyOf(walk.cast.formerIds),
        Map.copyOf(walk.cast.ownIds),
        !hasUndeclared(walk),
        hides);
  }

  /** Whether more members are named like one of the ids than the entity has places for. */
  private boolean hasStrayId(Entity entity) {
    var places = new HashMap<String, Integer>();
    entity.roles().stream()
        .flatMap(role -> role.ids().stream())
        .filter(id -> id.area() == FieldPath.Area.JSON && !id.steps().isEmpty())
        .forEach(id -> places.merge(id.steps().getLast().name(), 1, Integer::sum));
    JsonTape tape = rebuilt.tape;
    for (int member = 1; member < tape.count(); member++) {
      if (tape.isMember(member)) {
        places.computeIfPresent(tape.name(member), (_, left) -> left - 1);
      }
    }
    return places.values().stream().anyMatch(left -> left < 0);
  }

  /**
   * Whether a damaged event that has just been walked may have values of someone it doesn't name.
   *
   * @param lost whether some of its text belongs to no value
   */
  static boolean mayHideSomeone(Walk walk, boolean lost) {
    for (int hole = 0; hole < walk.found.holes.size(); hole++) {
      int owner =
          walk.found.holes.isLength(hole) ? FoundHoles.UNDECLARED : walk.found.holes.owner(hole);
      int part = owner <= FoundHoles.EXPANDED_ID ? FoundHoles.EXPANDED_ID - owner : owner;
      if (part >= 0
          && !walk.isEmpty(hole)
          && (walk.cast.person(part) < 0 || walk.unreadable.get(part))) {
        return true;
      }
    }
    return (lost || walk.found.tooMany || hasUndeclared(walk)) && !isFullCast(walk);
  }

  private static boolean hasUndeclared(Walk walk) {
    PersonalSpans holes = walk.found.holes;
    return IntStream.range(0, holes.size())
        .anyMatch(hole -> holes.owner(hole) == FoundHoles.UNDECLARED);
  }

  /** Whether everyone that an event of this entity can be about is named. */
  private static boolean isFullCast(Walk walk) {
    Entity entity = walk.entity;
    return walk.unreadable.isEmpty()
        && IntStream.range(0, entity.roles().size())
            .allMatch(role -> entity.roles().get(role).wildcards() == 0 && walk.cast.isNamed(role));
  }
}
