package io.shredlog.policytools.suggest;

import static io.shredlog.sealing.Policy.ANY_TYPE;

import io.shredlog.env.Refusal;
import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.PolicyChecker;
import io.shredlog.policytools.check.StreamPeople;
import io.shredlog.policytools.check.TableCheck;
import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.evidence.Signs;
import io.shredlog.policytools.survey.FieldSummary;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Survey.Sample;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Drafts a policy from a survey. Whatever it had to guess, it lists under {@code unsure}. */
public final class Drafter {
  private static final int MOST_TYPES_APART = 24;

  private final List<String> typePaths;
  private final List<String> unknownSchemas;
  private final TreeMap<String, Sample> samples;
  private final boolean compacted;

  private Drafter(Survey survey, List<FieldPath> typePaths, boolean compacted) {
    this.compacted = compacted;
    this.typePaths = typePaths.stream().map(FieldPath::toString).toList();
    this.unknownSchemas = List.copyOf(survey.unknownSchemas());
    this.samples = new TreeMap<>(survey.types());
  }

  /**
   * The policy's YAML, for a survey that was made with these paths for the type.
   *
   * @param dryRun surveys the same events under a policy
   */
  public static String draft(
      Survey survey, List<FieldPath> typePaths, Function<Policy, Survey> dryRun) {
    return draft(survey, typePaths, dryRun, List.of(), false);
  }

  /**
   * The same, with a guess wherever these other streams name its people otherwise.
   *
   * @param compacted whether it must keep the rule for keys, or else list why it doesn't
   */
  public static String draft(
      Survey survey,
      List<FieldPath> typePaths,
      Function<Policy, Survey> dryRun,
      List<StreamPeople> others,
      boolean compacted) {
    return new Drafter(survey, typePaths, compacted).draft(dryRun, others);
  }

  private String draft(Function<Policy, Survey> dryRun, List<StreamPeople> others) {
    Sample untyped = samples.remove(Policy.UNKNOWN_TYPE);
    if (samples.keySet().stream().allMatch(Policy.NO_VALUE::equals)) {
      throw Refusal.invalid(
          "No event has a type to draft rules for. "
              + (unknownSchemas.isEmpty()
                  ? "Load some events, or give --type."
                  : MissingSchemas.lacking(unknownSchemas)));
    }
    if (untyped != null && isWorthRules(untyped)) {
      samples.put(ANY_TYPE, untyped);
      untyped = null;
    }
    var types = new ArrayList<Events>();
    samples.forEach((type, sample) -> types.add(Events.of(type, sample, typePaths)));
    expectTombstones(types);
    List<FieldSummary> knownIds = knownIds(types);
    if (types.size() > MOST_TYPES_APART) {
      poolAlikeTypes(types, knownIds);
    }
    List<FieldSummary> inTombstones =
        types.stream().anyMatch(type -> isKeyedByThings(type, knownIds)) ? List.of() : knownIds;
    List<EntityDraft> drafts =
        types.stream()
            .map(
                type ->
                    new EntityDraft(
                        type,
                        type.type().equals(Policy.NO_VALUE) ? inTombstones : knownIds,
                        compacted))
            .toList();
    IdSpaces.compare(drafts);
    Sample unruled = untyped;
    BiFunction<DryRun, List<DraftLink>, String> text =
        (tried, links) -> DraftText.of(typePaths, drafts, unruled, unknownSchemas, tried, links);
    Policy first = Policy.parse(text.apply(DryRun.NOT_YET, List.of()));
    CheckReport report = PolicyChecker.check(first, dryRun.apply(first), others);
    DryRun tried = DryRun.of(report, compacted ? TableCheck.breach(first) : Optional.empty());
    return text.apply(tried, DraftLink.of(report, links -> text.apply(tried, links)));
  }

  /**
   * Whether its keys are made up, and never people's ids, as in a table of addresses. A tombstone's
   * key then names nobody, though some person has the same number.
   */
  private static boolean isKeyedByThings(Events type, List<FieldSummary> knownIds) {
    List<Field> keys =
        type.dataFields().stream()
            .filter(field -> field.isInKey() && field.lists().isEmpty() && Signs.couldBeId(field))
            .toList();
    if (type.type().equals(Policy.NO_VALUE) || keys.stream().noneMatch(Signs::isOpaque)) {
      return false;
    }
    return PersonFinder.find(type, knownIds, new Doubts()).stream()
        .filter(person -> person.id().lists().isEmpty())
        .noneMatch(
            person -> keys.stream().anyMatch(key -> type.evidence().tie(person.ids, key).isCopy()));
  }

  /** A few stray test records are better refused than given rules. */
  private boolean isWorthRules(Sample untyped) {
    long all = samples.values().stream().mapToLong(Sample::events).sum();
    long objects = untyped.value().count(Trait.OBJECT);
    Events events = Events.of(ANY_TYPE, untyped, typePaths);
    boolean namesPeople = !PersonFinder.find(events, List.of(), new Doubts()).isEmpty();
    return (objects > 0 && namesPeople) || (objects > 10 && 20 * objects > all);
  }

  /** Any table's key may turn up with no value, whether or not one has yet. */
  private void expectTombstones(List<Events> types) {
    Sample tombstones = Sample.empty();
    types.stream()
        .filter(
            type -> compacted ? !type.type().equals(Policy.NO_VALUE) : type.envelope().isChange())
        .forEach(type -> tombstones.expectKeysOf(type.sample()));
    Sample seen = samples.get(Policy.NO_VALUE);
    if (tombstones.events() > 0) {
      if (seen != null) {
        tombstones.merge(seen);
      }
      types.removeIf(type -> type.type().equals(Policy.NO_VALUE));
      types.add(Events.of(Policy.NO_VALUE, tombstones, typePaths));
    }
  }

  /** The fields that hold people's ids, in any type. */
  private static List<FieldSummary> knownIds(List<Events> types) {
    var known = new ArrayList<FieldSummary>();
    for (Events type : types) {
      PersonFinder.named(type).forEach(id -> known.add(id.shape()));
    }
    return known;
  }

  /** Types whose people are where they are in all events taken together can share one entity. */
  private void poolAlikeTypes(List<Events> types, List<FieldSummary> knownIds) {
    List<Events> candidates =
        types.stream().filter(type -> type.isJson() && !type.envelope().isChange()).toList();
    Set<String> common = idPaths(pool(candidates), knownIds);
    List<Events> alike =
        candidates.stream()
            .filter(type -> type.type().equals(ANY_TYPE) || agrees(type, common, knownIds))
            .toList();
    if (alike.size() > 1) {
      types.removeIf(type -> alike.stream().anyMatch(other -> other.type().equals(type.type())));
      types.add(pool(alike));
    }
  }

  private static boolean agrees(Events type, Set<String> common, List<FieldSummary> knownIds) {
    Set<String> expected =
        type.fields().stream()
            .filter(field -> field.shape().scalars() > 0 && common.contains(field.toString()))
            .map(Field::toString)
            .collect(Collectors.toSet());
    return !expected.isEmpty() && idPaths(type, knownIds).equals(expected);
  }

  private Events pool(List<Events> types) {
    Sample all = Sample.empty();
    types.forEach(type -> all.merge(type.sample()));
    return Events.of(ANY_TYPE, all, typePaths);
  }

  private static Set<String> idPaths(Events type, List<FieldSummary> knownIds) {
    return PersonFinder.find(type, knownIds, new Doubts()).stream()
        .flatMap(person -> person.ids.stream())
        .map(Field::toString)
        .collect(Collectors.toSet());
  }
}
