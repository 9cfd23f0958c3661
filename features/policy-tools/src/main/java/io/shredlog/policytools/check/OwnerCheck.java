package io.shredlog.policytools.check;

import io.shredlog.policytools.check.CheckReport.Crowd;
import io.shredlog.policytools.evidence.Evidence;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.evidence.Tie;
import io.shredlog.policytools.survey.Row;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.PersonRule;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Tests a policy's word on whose each value is against what the values vary with. */
final class OwnerCheck {
  private final Evidence evidence;
  private final List<Field> fields;
  private final List<Role> roles;
  private final Map<Integer, Crowd> crowds = new LinkedHashMap<>();

  OwnerCheck(Role.Origin origin, Entity entity, List<Field> parts, List<Row> rows) {
    this.evidence = new Evidence(rows);
    this.fields = parts.stream().flatMap(Field::withDescendants).toList();
    this.roles =
        entity.roles().stream()
            .map(
                rule ->
                    new Role(origin, entity.name(), rule.idPrefix(), idsOf(rule), fields, evidence))
            .toList();
  }

  private List<Field> idsOf(PersonRule rule) {
    return rule.ids().stream()
        .flatMap(id -> fields.stream().filter(field -> field.toString().equals(id.toString())))
        .toList();
  }

  List<Role> roles() {
    return roles;
  }

  /** Takes a role's fields, and returns the id that one of them seems to go with instead. */
  Optional<String> check(int role, List<Field> owned) {
    List<Field> ids = roles.get(role).ids;
    List<Field> values =
        owned.stream()
            .filter(field -> field.isLeaf() && !ids.isEmpty() && ids.getFirst().reaches(field))
            .toList();
    roles.get(role).owned.addAll(values);
    for (Field field : values) {
      boolean everyId = evidence.tie(ids, field).wanders();
      evidence
          .crowdAt(ids, field)
          .map(at -> new Crowd(ids.getFirst().toString(), field.toString(), at, everyId))
          .ifPresent(crowd -> crowds.merge(role, crowd, (a, b) -> a.isCertain() ? a : b));
    }
    for (Field id : ids) {
      evidence
          .standInAt(id)
          .ifPresent(at -> crowds.putIfAbsent(role, new Crowd(id.toString(), null, at, false)));
    }
    return values.stream()
        .flatMap(field -> likelierId(ids, field).stream())
        .findFirst()
        .map(Field::toString);
  }

  List<Crowd> crowds() {
    return List.copyOf(crowds.values());
  }

  private Optional<Field> likelierId(List<Field> ids, Field field) {
    Tie tie = evidence.tie(ids, field);
    boolean sharedContact = Signs.isContact(field) && tie.isShared();
    return roles.stream()
        .map(other -> other.ids)
        .filter(other -> !other.isEmpty() && other.getFirst().reaches(field))
        .filter(other -> !tie.isSteady() && evidence.prefers(other, ids, field))
        .map(List::getFirst)
        .findFirst()
        .or(
            () ->
                fields.stream()
                    .filter(id -> sharedContact && id.reaches(field) && Signs.couldBeId(id))
                    .filter(id -> !Signs.seemsPersonal(id) && Signs.isOpaque(id))
                    .filter(id -> evidence.tie(List.of(id), field).isOneToOne())
                    .findFirst());
  }
}
