package io.shredlog.policytools.check;

import io.shredlog.policytools.evidence.Evidence;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Tie;
import io.shredlog.policytools.survey.Row;
import io.shredlog.sealing.policy.LinkRule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** One entry under an entity's {@code people}, with what the sampled events show of it. */
final class Role {
  /** The ids that one of a role's places gave, as hashes. */
  static final class Series {
    final Role role;
    final Field place;
    final Set<Integer> ids;

    private Series(Role role, Field place, Set<Integer> ids) {
      this.role = role;
      this.place = place;
      this.ids = ids;
    }

    /** The hash of the sort that nearly all of them have, if they are enough to tell. */
    Optional<Integer> sort() {
      return ids.stream()
          .filter(role.sorts::containsKey)
          .collect(Collectors.groupingBy(role.sorts::get, Collectors.counting()))
          .entrySet()
          .stream()
          .filter(sort -> sort.getValue() >= Tie.ENOUGH && 10 * sort.getValue() >= 9L * ids.size())
          .map(Map.Entry::getKey)
          .findAny();
    }

    @Override
    public String toString() {
      return place + " in " + role.entity();
    }
  }

  /** The stream that has a role, which has no name if it is the one being checked. */
  record Origin(String stream, boolean ignoresCase, Map<String, List<LinkRule>> links) {}

  final Origin origin;
  final String type;
  final String kind;
  final List<Field> ids;

  /** Every field of its entity. */
  final List<Field> fields;

  final Evidence evidence;
  final List<Series> series = new ArrayList<>();

  /** The values that are sealed as theirs, once the check has been through the entity. */
  final List<Field> owned = new ArrayList<>();

  /** The hash of each id's sort, such as a number or a UUID. */
  final Map<Integer, Integer> sorts = new HashMap<>();

  private final Map<Integer, Integer> plain = new HashMap<>();

  Role(
      Origin origin,
      String type,
      String kind,
      List<Field> ids,
      List<Field> fields,
      Evidence evidence) {
    this.origin = origin;
    this.type = type;
    this.kind = kind;
    this.ids = ids;
    this.fields = fields;
    this.evidence = evidence;
    evidence.idsTakenFrom(ids).forEach((id, taken) -> series.add(new Series(this, id, taken)));
    ids.forEach(id -> sorts.putAll(evidence.notesOn(id, Row.SORT)));
    ids.forEach(id -> plain.putAll(evidence.notesOn(id, Row.PLAIN)));
  }

  /** Its entity, as a message names it. */
  String entity() {
    return origin.stream.isEmpty() ? type : type + " of stream " + origin.stream;
  }

  /** The hash of what all spellings of one of its ids share. */
  int plain(int id) {
    return plain.getOrDefault(id, id);
  }

  Field id() {
    return ids.getFirst();
  }

  /** How many different people the sample has in this role. */
  int people() {
    return series.stream().mapToInt(one -> one.ids.size()).sum();
  }

  /** Whether its policy says that a field is another id of theirs. */
  boolean isLinkedTo(Field field) {
    return origin.links.getOrDefault(type, List.of()).stream()
        .filter(link -> link.idPrefix().equals(kind))
        .filter(
            link ->
                link.person().ids().stream()
                    .anyMatch(own -> own.toString().equals(id().toString())))
        .map(link -> link.id().toString())
        .anyMatch(path -> field.toString().equals(path) || field.toString().equals(path + "[*]"));
  }

  Tie tie(Field field) {
    return evidence.tie(ids, field);
  }

  @Override
  public String toString() {
    return id() + " in " + entity();
  }
}
