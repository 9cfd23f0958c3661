package io.shredlog.policytools.check;

import io.shredlog.policytools.check.IdWarning.Sign;
import io.shredlog.policytools.check.Role.Series;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.evidence.Tie;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.policytools.survey.Vocabulary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tests a policy's word that its ids are the ones by which people will be erased. */
final class IdCheck {
  private static final int FEW_IDS = 8;
  private static final int FEW_IDS_BESIDE_MANY = 32;
  private static final int LEAST_DETAILS = 16;

  /** More addresses or numbers than people have on average, however many ids there are. */
  private static final int TOO_MANY_EACH = 32;

  private IdCheck() {}

  static List<IdWarning> of(List<Role> all, List<StreamPeople> others) {
    List<Role> roles = all.stream().filter(role -> !role.series.isEmpty()).toList();
    var warnings = new ArrayList<IdWarning>();
    for (Role role : roles) {
      for (Series series : role.series) {
        if (isDisguised(series.place.shape())) {
          warnings.add(new IdWarning(role.type, Sign.WRAPPED, series.place.toString(), "", ""));
        }
      }
      role.owned.stream()
          .filter(field -> isTooFewFor(role, field, roles))
          .findFirst()
          .map(
              field ->
                  new IdWarning(
                      role.type, Sign.FEW_VALUES, role.id().toString(), " for " + field, ""))
          .ifPresent(warnings::add);
    }
    warnings.addAll(secondIds(roles.stream()));
    for (StreamPeople other : others) {
      secondIds(Stream.concat(other.roles.stream(), roles.stream())).stream()
          .filter(warning -> !warning.otherStream().isEmpty())
          .forEach(warnings::add);
    }
    return warnings.stream().distinct().toList();
  }

  /** With a kind, the author has said that a series is erased by itself. */
  private static List<IdWarning> secondIds(Stream<Role> roles) {
    return roles
        .filter(role -> !role.series.isEmpty())
        .collect(Collectors.groupingBy(role -> role.kind, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(ofOneKind -> new SecondIds(ofOneKind).find().stream())
        .toList();
  }

  /** Made-up ids are seldom wrapped by chance, but some read as base64. */
  private static boolean isDisguised(FieldSummary ids) {
    return 20 * ids.count(Trait.WRAPPED_ID) > ids.scalars()
        || 3 * ids.count(Trait.ENCODED_ID) > ids.scalars();
  }

  private static boolean isTooFewFor(Role role, Field field, List<Role> roles) {
    List<String> stem = Signs.stemOf(role.id());
    boolean namedForIt =
        !stem.isEmpty() && Collections.indexOfSubList(field.pathWords(), stem) == 0;
    boolean telling = Signs.hasPersonalValues(field);
    // A few couriers or agents do write many notes.
    if (namedForIt
        || !(telling
            || (Signs.soundsPersonal(field) && !Vocabulary.anyIn(stem, Vocabulary.PARTS)))) {
      return false;
    }
    Tie tie = role.tie(field);
    if (!tie.wanders() || tie.values() < Math.max(LEAST_DETAILS, 4 * tie.ids())) {
      return false;
    }
    int tooManyEach = tie.ids() <= FEW_IDS ? FEW_IDS : TOO_MANY_EACH;
    return (telling && tie.values() >= tooManyEach * tie.ids())
        || roles.stream()
            .filter(other -> other.type.equals(role.type) && other.id().reaches(field))
            .filter(other -> other.people() >= 4 * role.people())
            .anyMatch(
                other ->
                    role.people() <= FEW_IDS_BESIDE_MANY
                        || (other.id().reaches(role.id()) && other.tie(role.id()).isSteady()));
  }
}
