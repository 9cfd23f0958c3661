package io.shredlog.sealing;

import io.shredlog.env.Refusal;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.policy.Amendment;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.CompiledPolicy.Unattributed;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.FieldPath.Area;
import io.shredlog.sealing.policy.KeyRule;
import io.shredlog.sealing.policy.LinkRule;
import io.shredlog.sealing.policy.Place;
import io.shredlog.sealing.policy.PolicyParser;
import io.shredlog.sealing.policy.PurposeMoves;
import io.shredlog.sealing.policy.Succession;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stream's policy: what stays clear, and whose everything else is. Immutable. */
public final class Policy {
  /** The type of a record whose value is null or empty. */
  public static final String NO_VALUE = CompiledPolicy.NO_VALUE;

  /** The type of a record whose own type is unreadable or is not in the policy. */
  public static final String UNKNOWN_TYPE = CompiledPolicy.UNKNOWN_TYPE;

  /** The type of a record whose own type is not listed, in a policy that has this entity. */
  public static final String ANY_TYPE = CompiledPolicy.ANY_TYPE;

  private final String text;
  private final CompiledPolicy compiled;
  private final List<Purpose> purposes;
  private final SortedMap<String, Lifetime> anonymous = new TreeMap<>();
  private final Map<String, Skeletons<SkeletonPlan>> shapes;
  private final BinaryShape.Cache binaryShapes = new BinaryShape.Cache();

  private final Set<Succession.IdPlace> doubtfulIds;
  private final Set<Succession.IdPlace> clearIds;
  private final Set<Succession.IdPlace> formerlyHexadecimalIds;

  private Policy(String text, List<Policy> earlier) {
    this.text = text;
    this.compiled = PolicyParser.parse(text);
    this.purposes =
        compiled.entities().stream()
            .flatMap(entity -> entity.purposes().stream())
            .distinct()
            .toList();
    for (Entity entity : compiled.entities()) {
      anonymous.computeIfAbsent(entity.name(), _ -> entity.anonymousFor());
    }
    this.doubtfulIds = Succession.doubtfulIds(compiledOf(earlier), compiled);
    this.clearIds = Succession.clearIds(compiledOf(earlier), compiled);
    this.formerlyHexadecimalIds = Succession.formerlyHexadecimalIds(compiledOf(earlier), compiled);
    this.shapes =
        types().stream().distinct().collect(Collectors.toMap(type -> type, _ -> new Skeletons<>()));
  }

  /** Reads a policy's YAML, or throws an invalid refusal that names the line. */
  public static Policy parse(String text) {
    return new Policy(text, List.of());
  }

  /**
   * Reads a file that a user gives for a stream which has these policies. One with no version is
   * version 2, unless it is one of them. Its {@link #text} then says so, since a stored policy with
   * no version is version 1.
   */
  public static Policy given(String text, @Nullable String... present) {
    Policy asStored = parse(text);
    return Arrays.asList(present).contains(text) ? asStored : parse(PolicyParser.withVersion(text));
  }

  /** Reads an amendment, which has the version of the present policy unless it says another. */
  public static Policy amending(String text, @Nullable String present) {
    return present != null && parse(present).version() == 1 ? parse(text) : given(text);
  }

  /**
   * The same as {@link #parse}, for events that the policies of earlier generations have sealed.
   */
  public static Policy succeeding(List<Policy> earlier, String text) {
    return new Policy(text, earlier);
  }

  private static List<CompiledPolicy> compiledOf(List<Policy> policies) {
    return policies.stream().map(Policy::compiled).toList();
  }

  /** The YAML that it was read from. */
  public String text() {
    return text;
  }

  /** Every type that an event can have: the declared ones, then the two built in. */
  public List<String> types() {
    return Stream.concat(
            compiled.declared().stream().map(Entity::name), Stream.of(NO_VALUE, UNKNOWN_TYPE))
        .toList();
  }

  /** The version of the policy language that it is written in. */
  public int version() {
    return compiled.version();
  }

  /** Whether it looks inside a schema registry's framing. No policy of release 0.1.0 does. */
  public boolean readsFraming() {
    return compiled.readsFraming();
  }

  /** Whether it looks for the type in a place that a record with no value has. */
  public boolean typesRecordsWithNoValue() {
    return compiled.typePaths().stream()
        .map(FieldPath::area)
        .anyMatch(area -> area != Area.JSON && area != Area.SCHEMA);
  }

  /** Whether history that is damaged or names nobody is kept. */
  public boolean quarantines() {
    return compiled.unattributed() != Unattributed.REFUSE;
  }

  /** Whether such an event is also kept when a producer sends it. */
  public boolean quarantinesLive() {
    return compiled.unattributed() == Unattributed.QUARANTINE;
  }

  /** The guesses that a draft lists for its author to settle. */
  public List<String> unsure() {
    return Objects.requireNonNullElse(compiled.unsure(), List.of());
  }

  /**
   * Returns this policy, or throws an invalid refusal if it is a draft that may not be attached.
   */
  public Policy requireSettled() {
    if (compiled.unsure() != null) {
      throw Refusal.invalid(
          "This policy is still a draft, because it has an 'unsure' list. Settle each guess in that"
              + " list, remove the list, and try again.");
    }
    return this;
  }

  /** Refuses a new policy that is unsafe because of what it leaves out. */
  public void requireSafeDefaults() {
    requireKeysSaid();
  }

  /** The same for an amendment, which may leave out what the attached policy does. */
  public void requireSafeDefaultsAfter(Policy attached) {
    if (!attached.guessesAtKeys()) {
      requireKeysSaid();
    }
  }

  /** Whether it takes a record key for a framed one by its looks alone, as 0.2.0 let a policy. */
  public boolean guessesAtKeys() {
    return !compiled.keysUnsaid().isEmpty();
  }

  /** The same bytes can be a framed key and a plain one, which name different people. */
  private void requireKeysSaid() {
    if (guessesAtKeys()) {
      throw Refusal.invalid(
          ("The person on line %d of the policy has their id in the key, and a binary key can look like a framed one, which names someone else."
                  + " Add `as: schema` if the keys are text, or come from a schema registry's serializer. Otherwise add `as: bytes`, `int32`, `int64` or `uuid`.")
              .formatted(compiled.keysUnsaid().getFirst()));
    }
  }

  /** Refuses a policy that a compacted stream may not have. See {@link KeyRule}. */
  public void requireCompactable() {
    KeyRule.check(compiled);
  }

  /** Refuses a policy under which a table that has it already must not be compacted. */
  public void requireFitForPasses() {
    KeyRule.checkOwners(compiled);
  }

  /** The purposes that it names. */
  public List<Purpose> purposes() {
    return purposes;
  }

  public List<String> purposeNames() {
    return purposes.stream().map(Purpose::name).toList();
  }

  /** Those that it names for one entity type. */
  public List<Purpose> purposesOf(String type) {
    return compiled.entities().stream()
        .filter(entity -> entity.name().equals(type))
        .flatMap(entity -> entity.purposes().stream())
        .toList();
  }

  /** By entity type, how long anonymous events are kept. */
  public SortedMap<String, Lifetime> anonymous() {
    return Collections.unmodifiableSortedMap(anonymous);
  }

  /** By entity type, the other ids that its events link people to. */
  public SortedMap<String, List<LinkRule>> links() {
    return compiled.links();
  }

  /** Whether ids that differ only in letter case are one person. */
  public boolean ignoresCase() {
    return compiled.ignoresCase();
  }

  /**
   * Checks that this policy only attributes what the earlier one left undeclared, so that events
   * already sealed under that one need no second migration. Otherwise throws an invalid refusal.
   */
  public void checkAmends(Policy earlier) {
    Amendment.check(earlier.compiled, compiled);
  }

  /** Checks that a stream sealed under the earlier policy can be migrated to this one. */
  public void checkSucceeds(Policy earlier) {

    checkKeepsIdentities(List.of(earlier));
    Succession.check(earlier.compiled, compiled);
  }

  /** Checks that it knows everyone by the ids that these policies, oldest first, gave them. */
  public void checkKeepsIdentities(List<Policy> earlier) {
    Succession.checkIdentities(compiledOf(earlier), compiled);
  }

  /** See {@link PurposeMoves#between}. */
  public SortedMap<String, SortedSet<String>> purposesGainedSince(Policy earlier) {
    return PurposeMoves.between(earlier.compiled, compiled);
  }

  /** See {@link PurposeMoves#toOtherPeople}. */
  public SortedSet<String> keysWithOthersValuesSince(Policy earlier) {
    return PurposeMoves.toOtherPeople(earlier.compiled, compiled);
  }

  /** Whether it makes one person of spellings that the earlier policy told apart. */
  public boolean joinsSpellingsOf(Policy earlier) {
    return ignoresCase() && !earlier.ignoresCase();
  }

  /** What this amendment means for the events that an earlier version of it has sealed. */
  public Amendment.Effect effectOn(Policy earlier) {
    return effectOn(earlier, false);
  }

  /** The same, where a still earlier version may have quarantined some. */
  public Amendment.Effect effectOn(Policy earlier, boolean quarantinedBefore) {
    return Amendment.effect(earlier.compiled, compiled, quarantinedBefore || earlier.quarantines());
  }

  /** Whether an id that was erased at that place can only have gone with the person it named. */
  boolean isErasedWithItsPerson(Entity entity, Place.IdSource id) {
    return !isIn(doubtfulIds, entity, id);
  }

  /** Whether an id at that place was never sealed, so that what was erased there was no id. */
  boolean isAlwaysClear(Entity entity, Place.IdSource id) {
    return isIn(clearIds, entity, id);
  }

  /** Whether the stream once named the people at that place in hexadecimal. */
  boolean wasHexadecimal(Entity entity, Place.IdSource id) {
    return isIn(formerlyHexadecimalIds, entity, id);
  }

  private static boolean isIn(Set<Succession.IdPlace> places, Entity entity, Place.IdSource id) {
    return !places.isEmpty()
        && places.contains(new Succession.IdPlace(entity.name(), id.role(), id.rank()));
  }

  /** The shapes seen in events known to be of an entity, which may be the unknown one. */
  Skeletons<SkeletonPlan> shapesOf(Entity entity) {
    return Objects.requireNonNull(shapes.get(entity.name()));
  }

  BinaryShape.Cache binaryShapes() {
    return binaryShapes;
  }

  /** The resolved rules, for tools that explain a policy. */
  public CompiledPolicy compiled() {
    return compiled;
  }
}
