package io.shredlog.sealing.policy;

import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.policy.Claim.Use;
import io.shredlog.sealing.policy.FieldPath.Area;
import io.shredlog.sealing.policy.FieldPath.Step;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Resolves an entity's overlapping paths into a tree of {@link Place}s. */
final class EntityCompiler {

  private static final int MOST_PLACES = 100_000;

  private final int version;
  private final List<PersonRule> roles;
  private int places;

  private EntityCompiler(int version, List<PersonRule> roles) {
    this.version = version;
    this.roles = roles;
  }

  static Entity compile(
      int version,
      String name,
      List<PersonRule> roles,
      List<Claim> claims,
      @Nullable Lifetime anonymousFor) {
    var compiler = new EntityCompiler(version, roles);
    List<Claim> key = new ArrayList<>(in(Area.KEY, claims));
    key.addAll(in(Area.KEY_JSON, claims));
    List<Claim> opaque = in(Area.VALUE, claims);
    List<Claim> json = in(Area.JSON, claims);
    return new Entity(
        name,
        compiler.place(key, 0, "key", Rule.UNDECLARED, false),
        compiler.children(in(Area.HEADER, claims), 0, "header", Rule.UNDECLARED, false),
        opaque.isEmpty()
            ? compiler.place(json, 0, "$", Rule.UNDECLARED, false)
            : compiler.place(opaque, 0, "value", Rule.UNDECLARED, false),
        opaque.isEmpty(),
        List.copyOf(roles),
        roles.stream().map(role -> role.idPrefix().getBytes(StandardCharsets.UTF_8)).toList(),
        anonymousFor);
  }

  /**
   * Builds the place that all of these claims pass through or end at. In a covered place an
   * enclosing value is sealed whole, so only ids are still looked for.
   */
  private Place place(
      List<Claim> claims, int depth, String nearest, Rule inherited, boolean covered) {
    if (++places > MOST_PLACES && !claims.isEmpty()) {
      throw claims.getFirst().error("The entity's wildcards overlap in too many ways. Use fewer.");
    }
    String path = claims.isEmpty() || depth == 0 ? nearest : prefix(claims, depth);
    List<Claim> deeper = filter(claims, claim -> claim.path().steps().size() > depth);
    List<Claim> ending = filter(claims, claim -> claim.path().steps().size() == depth);
    List<Claim> onValue = filter(ending, claim -> !claim.path().ownName());

    // A name that the policy spells out is not personal, and is no id.
    boolean spelledOut =
        depth > 0
            && claims.stream().anyMatch(claim -> !claim.path().steps().get(depth - 1).isAny());
    List<Claim> onName = filter(ending, claim -> claim.path().ownName() && !spelledOut);
    Rule name;
    if (!onName.isEmpty()) {
      name = rule(onName, inherited);
    } else {
      name = claims.isEmpty() && inherited.isUndeclared() ? Rule.UNDECLARED : Rule.CLEAR;
    }

    Rule value = rule(onValue, inherited);
    boolean whole = deeper.stream().allMatch(claim -> isOwnId(claim, value));
    boolean scalarsOnly = !covered && value.isClear() && isScalarsOnly(onValue, depth);
    List<Claim> inside = filter(deeper, claim -> claim.path().steps().get(depth).inside());
    List<Claim> members = filter(deeper, claim -> !claim.path().steps().get(depth).inside());
    Rule below = scalarsOnly ? Rule.UNDECLARED : value;
    return new Place(
        path,
        covered ? Rule.CLEAR : value,
        covered ? Rule.CLEAR : name,
        idSources(onValue),
        idSources(onName),
        scalarsOnly,
        !whole,
        members.isEmpty() ? null : children(members, depth, path, below, covered || whole),
        inside.isEmpty() ? null : place(inside, depth + 1, path, below, covered || whole));
  }

  /** For a clear place. An object where an id should be is that person, with their details. */
  private boolean isScalarsOnly(List<Claim> claims, int depth) {
    List<Claim> rules = filter(claims, EntityCompiler::isRule);
    Optional<Claim> best =
        rules.stream()
            .min(
                Comparator.<Claim, Claim>comparing(claim -> claim, EntityCompiler::bySpecificity)
                    .thenComparing(claim -> !claim.path().deep()));
    if (depth == 0
        || claims.stream().anyMatch(claim -> claim.path().area() == Area.HEADER)
        || best.filter(claim -> claim.path().deep()).isPresent()) {
      return false;
    }
    return (version > 1 && best.isPresent())
        || claims.stream().anyMatch(claim -> claim.use() == Use.ID);
  }

  private static boolean isRule(Claim claim) {
    return claim.use() != Use.ID && claim.use() != Use.TYPE;
  }

  private Place.Children children(
      List<Claim> claims, int depth, String path, Rule inherited, boolean covered) {
    var named = new LinkedHashMap<String, Place>();
    for (Claim claim : claims) {
      Step step = claim.path().steps().get(depth);
      if (step.name() != null && !named.containsKey(step.name())) {
        named.put(
            step.name(), place(through(claims, depth, step), depth + 1, path, inherited, covered));
      }
    }
    Place other = place(through(claims, depth, Step.ANY), depth + 1, path, inherited, covered);
    return new Place.Children(new NameTable<>(named), other);
  }

  /** The most specific claim wins, and an id that is not clear belongs to the person it names. */
  private Rule rule(List<Claim> claims, Rule inherited) {
    Optional<Claim> best =
        claims.stream().filter(EntityCompiler::isRule).min(EntityCompiler::bySpecificity);
    Rule rule = best.map(this::ruleOf).orElse(inherited);
    List<Claim> ids = filter(claims, claim -> claim.use() == Use.ID);
    if (rule.isClear() || ids.isEmpty()) {
      return rule;
    }
    for (Claim id : ids) {
      if (!roles.get(id.role()).hasPurposeOf(roles.get(ids.getFirst().role()))) {
        throw id.error(
            id.path()
                + " is an id for several purposes, and erasing one would hide whose the rest is. List it as clear.");
      }
      if (!roles.get(id.role()).equals(roles.get(ids.getFirst().role()))) {
        throw id.error(
            id.path()
                + " is an id for two people, and erasing one would hide the other. List it as clear.");
      }
    }
    return ruleOf(ids.getFirst());
  }

  private Rule ruleOf(Claim claim) {
    return switch (claim.use()) {
      case CLEAR -> Rule.CLEAR;
      case UNDECLARED, TYPE -> Rule.UNDECLARED;
      case OWNS, ID -> new Rule(claim.role(), bindingDepths(claim), claim.path().toString());
    };
  }

  private int[] bindingDepths(Claim claim) {
    return Arrays.copyOf(claim.path().wildcardDepths(), roles.get(claim.role()).wildcards());
  }

  private boolean isOwnId(Claim claim, Rule owner) {
    return claim.use() == Use.ID
        && claim.role() == owner.role()
        && Arrays.equals(bindingDepths(claim), owner.bindingDepths());
  }

  private Place.IdSource[] idSources(List<Claim> claims) {
    return claims.stream()
        .filter(claim -> claim.use() == Use.ID)
        .map(claim -> new Place.IdSource(claim.role(), claim.rank(), bindingDepths(claim)))
        .toArray(Place.IdSource[]::new);
  }

  /** Of two paths to one place, the first to name a step that the other leaves to a wildcard. */
  private static int bySpecificity(Claim one, Claim other) {
    List<Step> steps = one.path().steps();
    for (int i = 0; i < Math.min(steps.size(), other.path().steps().size()); i++) {
      int order = Boolean.compare(steps.get(i).isAny(), other.path().steps().get(i).isAny());
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private static String prefix(List<Claim> claims, int depth) {
    return claims.stream()
        .map(
            claim ->
                new FieldPath(claim.path().area(), claim.path().steps().subList(0, depth), false))
        .min(
            (one, other) ->
                Integer.compare(one.wildcardDepths().length, other.wildcardDepths().length))
        .orElseThrow()
        .toString();
  }

  private static List<Claim> through(List<Claim> claims, int depth, Step step) {
    return filter(
        claims,
        claim ->
            claim.path().steps().get(depth).isAny()
                || claim.path().steps().get(depth).equals(step));
  }

  private static List<Claim> in(Area area, List<Claim> claims) {
    return filter(claims, claim -> claim.path().area() == area);
  }

  private static List<Claim> filter(List<Claim> claims, Predicate<Claim> wanted) {
    return claims.stream().filter(wanted).toList();
  }
}
