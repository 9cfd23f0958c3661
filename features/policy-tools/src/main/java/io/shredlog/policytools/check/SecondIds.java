package io.shredlog.policytools.check;

import static io.shredlog.policytools.survey.Vocabulary.anyIn;

import io.shredlog.policytools.check.IdWarning.Sign;
import io.shredlog.policytools.check.Lifetimes.Link;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks across entities, of one stream or two, for people who would be named by two ids of one
 * kind.
 */
final class SecondIds {
  /** Two counters seldom meet in numbers of this many digits. */
  private static final int LONG_NUMBER = 7;

  /** Each contact is compared in so many of the places that have it in a stream. */
  private static final int MOST_SIGHTINGS = 16;

  private record Sighting(Role role, int id) {
    /** An erasure reaches every spelling in a stream that ignores letter case. */
    boolean isOnePersonWith(Sighting other) {
      return id == other.id
          || (role.origin.ignoresCase() != other.role.origin.ignoresCase()
              && role.plain(id) == other.role.plain(other.id));
    }
  }

  private record Between(Role one, Role other) {}

  /** The contacts that two roles share, those with differing ids, and with ids of two sorts. */
  private record Shared(Set<Integer> all, Map<Integer, Link> differing, Set<Integer> ofTwoSorts) {
    Shared() {
      this(new HashSet<>(), new HashMap<>(), new HashSet<>());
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
  private final Lifetimes lifetimes;
  private final Map<Integer, List<Series>> seriesById = new HashMap<>();

  /** One for each place and sign, however many other places show it. */
  private final Map<String, IdWarning> warnings = new LinkedHashMap<>();

  SecondIds(List<Role> roles) {
    this.roles = roles;
    this.lifetimes = new Lifetimes(roles);
    allSeries()
        .forEach(
            series ->
                series.ids.forEach(
                    id -> seriesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(series)));
  }

  List<IdWarning> find() {
    compareContacts();
    for (Series series : allSeries().toList()) {
      compareForms(series, Row.CORE);
      Row.SHORTER.forEach(step -> compareForms(series, step));
    }
    comparePlainForms();
    compareWrappings();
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

  private void warn(Series series, Sign sign, Series other) {
    warn(series.role, series.place, sign, other.role, other.equals(series) ? "" : ", and " + other);
  }

  /** Returns the warning's key. */
  private String warn(Role role, Field place, Sign sign, Role other, String others) {
    var warning =
        new IdWarning(role.entity(), sign, place.toString(), others, otherStream(role, other));
    String key = warning.name() + " " + role.entity();
    warnings.putIfAbsent(key, warning);
    return key;
  }

  /** Unless the policy links them already. */
  private void warnBeside(Role role, Field field, Series series, Sign sign) {
    if (role.isLinkedTo(field)) {
      return;
    }
    String key = warn(series.role, series.place, sign, role, ", as " + field + " beside " + role);
    if (role.origin.stream().isEmpty()) {
      var link =
          new IdWarning.Link(
              role.type, role.id().toString(), field.toString(), sign == Sign.SUCCEEDED);
      warnings.computeIfPresent(key, (_, warning) -> warning.with(link));
    }
  }

  /** Of two roles' streams, the one that isn't being checked, or nothing if they share one. */
  private static String otherStream(Role one, Role other) {
    return one.origin.equals(other.origin) ? "" : one.origin.stream() + other.origin.stream();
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
          if (!then.isOnePersonWith(now)) {
            both.differing.put(
                pair.value(), new Link(then.id, now.id, role.evidence.momentOf(pair.row())));
          }
          if (differInSort(then.role, then.id, role, now.id)) {
            both.ofTwoSorts.add(pair.value());
          }
        }
        long here = earlier.stream().filter(then -> then.role.origin.equals(role.origin)).count();
        if (here < MOST_SIGHTINGS && !earlier.contains(now)) {
          earlier.add(now);
        }
      }
    }
    shared.forEach(
        (between, both) -> {
          String others = between.one.equals(between.other) ? "" : ", and " + between.one;
          if (both.isAPattern(between)) {
            warn(between.other, between.other.id(), Sign.TWO_IDS, between.one, others);
          } else if (lifetimes.followEachOther(both.differing.values())) {
            warn(between.other, between.other.id(), Sign.SUCCEEDED, between.one, others);
          }
        });
  }

  /** A contact that changes from one of their events to the next is someone else's. */
  private static List<Pair> contactsOf(Role role) {
    return role.owned.stream()
        .filter(field -> field.shape().mostly(Trait.EMAIL) || field.shape().mostly(Trait.PHONE))
        .filter(field -> !isNamedForAnother(role, field) && !role.tie(field).wanders())
        .flatMap(field -> inTheirPlainForms(role, field))
        .toList();
  }

  private static Stream<Pair> inTheirPlainForms(Role role, Field contact) {
    Map<Integer, Integer> plain = role.evidence.notesOn(contact, Row.PLAIN);
    return role.evidence.pairs(role.ids, contact).stream()
        .map(
            pair ->
                new Pair(pair.id(), plain.getOrDefault(pair.value(), pair.value()), pair.row()));
  }

  private static boolean differInSort(Role one, int id, Role other, int otherId) {
    Integer sort = one.sorts.get(id);
    Integer otherSort = other.sorts.get(otherId);
    return sort != null && otherSort != null && !Objects.equals(sort, otherSort);
  }

  /** An id that holds one which names someone by itself, as {@code users/17} holds 17. */
  private void compareForms(Series wrapped, String step) {
    var matches = new LinkedHashMap<Series, Integer>();
    wrapped
        .role
        .evidence
        .notesOn(wrapped.place, step)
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
            warn(wrapped, Sign.TWO_SPELLINGS, plain);
          }
        });
  }

  /** Two ids of which neither need be the plain one, such as an address in two letter cases. */
  private void comparePlainForms() {
    record Spelling(Series series, int id) {}
    var spellings = new HashMap<Integer, List<Spelling>>();
    for (Series series : allSeries().toList()) {
      var twins = new LinkedHashSet<Series>();
      for (int id : series.ids) {
        var now = new Sighting(series.role, id);
        List<Spelling> earlier =
            spellings.computeIfAbsent(series.role.plain(id), _ -> new ArrayList<>());
        earlier.stream()
            .filter(then -> !now.isOnePersonWith(new Sighting(then.series.role, then.id)))
            .forEach(then -> twins.add(then.series));
        earlier.add(new Spelling(series, id));
      }
      twins.stream()
          .filter(other -> !isWarnedOf(other, series.role))
          .forEach(other -> warn(series, Sign.TWO_SPELLINGS, other));
    }
  }

  /** The same numbers under one name and two prefixes, such as {@code U-17} and {@code user:17}. */
  private void compareWrappings() {
    forEachTwoOfOneName(
        series -> !coresOf(series).isEmpty(),
        (first, second) -> {
          Set<Integer> shared = coresOf(first);
          shared.retainAll(coresOf(second));
          int fewest = Math.min(first.ids.size(), second.ids.size());
          if (shared.size() >= Math.max(Tie.ENOUGH, fewest / 4)
              && Collections.disjoint(plainFormsOf(first), plainFormsOf(second))) {
            warn(second, Sign.TWO_SPELLINGS, first);
          }
        });
  }

  private static Set<Integer> coresOf(Series series) {
    return new HashSet<>(series.role.evidence.notesOn(series.place, Row.CORE).values());
  }

  private static Set<Integer> plainFormsOf(Series series) {
    return series.ids.stream().map(series.role::plain).collect(Collectors.toSet());
  }

  /** Ids of one name that are numbers in some events and UUIDs in others, with no better sign. */
  private void compareSorts() {
    var sorts = new HashMap<Series, Integer>();
    allSeries().forEach(series -> series.sort().ifPresent(sort -> sorts.put(series, sort)));
    forEachTwoOfOneName(
        sorts::containsKey,
        (first, second) -> {
          if (!Objects.equals(sorts.get(first), sorts.get(second))
              && !isWarnedOf(first, second.role)
              && !isWarnedOf(second, first.role)) {
            warn(second, Sign.TWO_SORTS, first);
          }
        });
  }

  /** Pairs each series with the first of its name in each stream. */
  private void forEachTwoOfOneName(Predicate<Series> wanted, BiConsumer<Series, Series> compare) {
    var firsts = new HashMap<List<String>, Map<Role.Origin, Series>>();
    for (Series series : allSeries().filter(wanted).toList()) {
      List<String> name = Signs.stemOf(series.place);
      if (!name.isEmpty()) {
        Map<Role.Origin, Series> earlier = firsts.computeIfAbsent(name, _ -> new LinkedHashMap<>());
        earlier.values().forEach(first -> compare.accept(first, series));
        earlier.putIfAbsent(series.role.origin, series);
      }
    }
  }

  /** Whether comparing it with that role's stream has drawn a warning already. */
  private boolean isWarnedOf(Series series, Role other) {
    return warnings.values().stream()
        .anyMatch(
            given ->
                given.type().equals(series.role.entity())
                    && given.id().equals(series.place.toString())
                    && given.otherStream().equals(otherStream(series.role, other)));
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
    var links = new ArrayList<Link>();
    for (Pair pair : role.evidence.pairs(role.ids, field)) {
      if (pair.id() != pair.value() && seriesById.containsKey(pair.value())) {
        links.add(new Link(pair.id(), pair.value(), role.evidence.momentOf(pair.row())));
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
                  && series.role.origin.equals(role.origin)
                  && field.isInKey()
                  && field.toString().equals(series.place.toString());
          if (byValue.size() < Math.min(Tie.ENOUGH, series.ids.size())) {
            return;
          }
          if (tombstones) {
            warn(series.role, series.place, Sign.NOT_THEIR_KEY, role, ", beside " + role);
          } else if (mayBeTheirs(role, field, series)
              && isAnotherSeries(role, field, series, byValue)) {
            warnBeside(role, field, series, Sign.SECOND_ID);
          } else if (keepsToOnePerson(byValue)
              && lifetimes.handOver(
                  links.stream().filter(link -> byValue.containsKey(link.other())).toList())) {
            warnBeside(role, field, series, Sign.SUCCEEDED);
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
      if (other.entity().equals(role.entity()) && other.ids.contains(field)) {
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
    if (!keepsToOnePerson(owners)) {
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

  private static boolean keepsToOnePerson(Map<Integer, Set<Integer>> owners) {
    return 4 * owners.values().stream().filter(ids -> ids.size() > 1).count() <= owners.size();
  }

  private static boolean standsIn(Field field) {
    return anyIn(Signs.stemOf(field), Vocabulary.STAND_INS);
  }
}
