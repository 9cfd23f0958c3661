package io.shredlog.policytools.check;

import static io.shredlog.policytools.survey.Vocabulary.anyIn;

import io.shredlog.policytools.check.IdWarning.Sign;
import io.shredlog.policytools.check.Role.Series;
import io.shredlog.policytools.evidence.Evidence.Pair;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.evidence.Tie;
import io.shredlog.policytools.survey.Row;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.policytools.survey.Vocabulary;
import io.shredlog.sealing.Policy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Looks across a policy's entities for people whom it would name by two ids of one kind. */
final class SecondIds {
  /** Two counters seldom meet in numbers of this many digits. */
  private static final int LONG_NUMBER = 7;

  /** Each contact is compared in so many of the places that have it. */
  private static final int MOST_SIGHTINGS = 16;

  private record Sighting(Role role, int id) {}

  private record Between(Role one, Role other) {}

  /** The contacts that two roles share, those with differing ids, and with ids of two sorts. */
  private record Shared(Set<Integer> all, Set<Integer> differing, Set<Integer> ofTwoSorts) {
    Shared() {
      this(new HashSet<>(), new HashSet<>(), new HashSet<>());
    }

    /** Households share an address, and a few people have two accounts. */
    boolean isAPattern(Between between) {
      boolean many =
          between.one.equals(between.other)
              ? 8 * differing.size() > between.one.people()
              : 2 * differing.size() > all.size();
      return ofTwoSorts.size() >= Tie.ENOUGH || (differing.size() >= Tie.ENOUGH && many);
    }
  }

  private final List<Role> roles;
  private final Map<Integer, List<Series>> seriesById = new HashMap<>();

  /** One for each place and sign, however many other places show it. */
  private final Map<String, IdWarning> warnings = new LinkedHashMap<>();

  SecondIds(List<Role> roles) {
    this.roles = roles;
    allSeries()
        .forEach(
            series ->
                series.ids.forEach(
                    id -> seriesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(series)));
  }

  List<IdWarning> find() {
    compareContacts();
    allSeries().forEach(this::compareCores);
    for (Role role : roles) {
      role.fields.stream()
          .filter(field -> Signs.couldBeId(field) && role.id().reaches(field))
          .forEach(field -> lookBeside(role, field));
    }
    compareSorts();
    return List.copyOf(warnings.values());
  }

  private Stream<Series> allSeries() {
    return roles.stream().flatMap(role -> role.series.stream());
  }

  private void warn(Role role, Field place, Sign sign, String others) {
    warnings.putIfAbsent(
        sign + " " + place + " " + role.type,
        new IdWarning(role.type, sign, place.toString(), others));
  }

  /** One email address or phone number under two ids. */
  private void compareContacts() {
    var sightings = new HashMap<Integer, List<Sighting>>();
    var shared = new LinkedHashMap<Between, Shared>();
    for (Role role : roles) {
      for (Pair pair : contactsOf(role)) {
        var now = new Sighting(role, pair.id());
        List<Sighting> earlier = sightings.computeIfAbsent(pair.value(), _ -> new ArrayList<>());
        for (Sighting then : earlier) {
          Shared both = shared.computeIfAbsent(new Between(then.role, role), _ -> new Shared());
          both.all.add(pair.value());
          if (then.id != now.id) {
            both.differing.add(pair.value());
          }
          if (differInSort(then.role, then.id, role, now.id)) {
            both.ofTwoSorts.add(pair.value());
          }
        }
        if (earlier.size() < MOST_SIGHTINGS && !earlier.contains(now)) {
          earlier.add(now);
        }
      }
    }
    shared.forEach(
        (between, both) -> {
          if (both.isAPattern(between)) {
            String others = between.one.equals(between.other) ? "" : ", and " + between.one;
            warn(between.other, between.other.id(), Sign.TWO_IDS, others);
          }
        });
  }

  /** A contact that changes from one of their events to the next is someone else's. */
  private static List<Pair> contactsOf(Role role) {
    return role.owned.stream()
        .filter(field -> field.shape().mostly(Trait.EMAIL) || field.shape().mostly(Trait.PHONE))
        .filter(field -> !isNamedForAnother(role, field) && !role.tie(field).wanders())
        .flatMap(field -> role.evidence.pairs(role.ids, field).stream())
        .toList();
  }

  private static boolean differInSort(Role one, int id, Role other, int otherId) {
    Integer sort = one.sorts.get(id);
    Integer otherSort = other.sorts.get(otherId);
    return sort != null && otherSort != null && !Objects.equals(sort, otherSort);
  }

  /** An id that holds one which names someone by itself, as {@code users/17} holds 17. */
  private void compareCores(Series wrapped) {
    var matches = new LinkedHashMap<Series, Integer>();
    wrapped
        .role
        .evidence
        .notesOn(wrapped.place, Row.CORE)
        .forEach(
            (id, core) -> {
              if (wrapped.ids.contains(id) && !id.equals(core)) {
                seriesWith(core).forEach(plain -> matches.merge(plain, 1, Integer::sum));
              }
            });
    matches.forEach(
        (plain, count) -> {
          boolean alike = Signs.stemOf(plain.place).equals(Signs.stemOf(wrapped.place));
          boolean telling = !isShortNumber(plain.place) && !plain.equals(wrapped);
          if (count >= Math.min(Tie.ENOUGH, telling ? wrapped.ids.size() : Tie.ENOUGH)
              && (alike || telling)) {
            String others = plain.equals(wrapped) ? "" : ", and " + plain;
            warn(wrapped.role, wrapped.place, Sign.TWO_SPELLINGS, others);
          }
        });
  }

  /** Ids of one name that are numbers in some events and UUIDs in others, with no better sign. */
  private void compareSorts() {
    var firstOfItsName = new HashMap<List<String>, Series>();
    List<Series> named =
        allSeries()
            .filter(series -> !Signs.stemOf(series.place).isEmpty() && series.sort().isPresent())
            .toList();
    for (Series series : named) {
      Series first = firstOfItsName.computeIfAbsent(Signs.stemOf(series.place), _ -> series);
      if (!first.sort().equals(series.sort()) && !isWarnedOf(first) && !isWarnedOf(series)) {
        warn(series.role, series.place, Sign.TWO_SORTS, ", and " + first);
      }
    }
  }

  private boolean isWarnedOf(Series series) {
    return warnings.values().stream()
        .anyMatch(
            given ->
                given.type().equals(series.role.type)
                    && given.id().equals(series.place.toString()));
  }

  private List<Series> seriesWith(int id) {
    return seriesById.getOrDefault(id, List.of());
  }

  private static boolean isShortNumber(Field id) {
    boolean binary = id.shape().count(Trait.FOUR_BYTES) + id.shape().count(Trait.EIGHT_BYTES) > 0;
    return (binary && id.shape().count(Trait.BINARY) > 0)
        || (Signs.isNumbered(id)
            && id.shape().count(Trait.BYTES) < LONG_NUMBER * id.shape().scalars());
  }

  /** A value beside one id that is an id itself elsewhere, as a session's is before a login. */
  private void lookBeside(Role role, Field field) {
    var owners = new LinkedHashMap<Series, Map<Integer, Set<Integer>>>();
    for (Pair pair : role.evidence.pairs(role.ids, field)) {
      if (pair.id() != pair.value()) {
        for (Series series : seriesWith(pair.value())) {
          owners
              .computeIfAbsent(series, _ -> new HashMap<>())
              .computeIfAbsent(pair.value(), _ -> new HashSet<>())
              .add(pair.id());
        }
      }
    }
    owners.forEach(
        (series, byValue) -> {
          boolean tombstones =
              series.role.type.equals(Policy.NO_VALUE)
                  && field.isInKey()
                  && field.toString().equals(series.place.toString());
          if (byValue.size() < Math.min(Tie.ENOUGH, series.ids.size())) {
            return;
          }
          if (tombstones) {
            warn(series.role, series.place, Sign.NOT_THEIR_KEY, ", beside " + role);
          } else if (mayBeTheirs(role, field, series)
              && isAnotherSeries(role, field, series, byValue)) {
            warn(series.role, series.place, Sign.SECOND_ID, ", as " + field + " beside " + role);
          }
        });
  }

  /** Whether the field isn't a mention of someone else, or a number that matches by chance. */
  private boolean mayBeTheirs(Role role, Field field, Series series) {
    List<String> stem = Signs.stemOf(field);
    boolean sameName = !stem.isEmpty() && stem.equals(Signs.stemOf(series.place));
    if (series.role.owned.isEmpty()
        || (isShortNumber(field) && !sameName && !field.equals(series.place))) {
      return false;
    } else if (role.ids.contains(field)) {
      return true;
    }
    boolean standsIn = standsIn(field);
    for (Role other : roles) {
      if (other.type.equals(role.type) && other.ids.contains(field)) {
        return other.owned.stream().noneMatch(Signs::isIdentity)
            && (standsIn || (!isNamedForAnother(role, field) && role.tie(field).isOneToOne()));
      }
    }
    return standsIn
        || (!isNamedForAnother(role, field)
            && !(Signs.isContact(field) && role.tie(field).wanders()));
  }

  private static boolean isNamedForAnother(Role role, Field field) {
    return field.pathWords().stream()
        .filter(word -> Vocabulary.PARTS.contains(word) || Vocabulary.THIRD_PARTIES.contains(word))
        .filter(word -> !word.equals("contact"))
        .anyMatch(word -> role.ids.stream().noneMatch(id -> id.pathWords().contains(word)));
  }

  /** Whether each value keeps to one person, and isn't drawn from those people's own ids. */
  private static boolean isAnotherSeries(
      Role role, Field field, Series series, Map<Integer, Set<Integer>> owners) {
    int matches = owners.size();
    if (4 * owners.values().stream().filter(ids -> ids.size() > 1).count() > matches) {
      return false;
    }
    long ofTwoSorts =
        owners.entrySet().stream()
            .filter(
                e -> differInSort(role, e.getValue().iterator().next(), series.role, e.getKey()))
            .count();
    boolean namedAlike = Signs.stemOf(series.place).equals(Signs.stemOf(role.id()));
    if (2 * ofTwoSorts > matches || (role.series.contains(series) && !namedAlike)) {
      return true;
    }
    long inBoth =
        role.series.stream().flatMap(own -> own.ids.stream()).filter(series.ids::contains).count();
    boolean often = 10 * matches >= Math.min(series.ids.size(), role.tie(field).values());
    return !namedAlike && 4 * inBoth < matches && (often || standsIn(field));
  }

  private static boolean standsIn(Field field) {
    return anyIn(Signs.stemOf(field), Vocabulary.STAND_INS);
  }
}
