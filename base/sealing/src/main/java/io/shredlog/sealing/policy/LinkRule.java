package io.shredlog.sealing.policy;

import io.shredlog.sealing.ids.Lifetime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry under {@code also_known_as}. It is no part of a {@link PersonRule}, since it changes
 * nothing about how an event is sealed. Only a search reads it.
 *
 * @param person whose other id it is
 * @param idPrefix the other id's kind and a colon, or nothing
 * @param within how long before and after the link that id is taken for theirs, or null for ever
 */
public record LinkRule(
    PersonRule person, String idPrefix, FieldPath id, @Nullable Lifetime within) {
  static final Lifetime USUALLY_WITHIN = Lifetime.parse("90d").orElseThrow();

  /** Why an entity can't have this link, if so. */
  public @Nullable String flawIn(Entity entity) {
    if (person.wildcards() > 0) {
      return "A person whose id has a * can't have also_known_as.";
    } else if (id.area() == FieldPath.Area.VALUE
        || id.deep()
        || id.ownName()
        || (id.area() == FieldPath.Area.HEADER && id.hasWildcard())) {
      return "Another id is a value at a path, the key, or one named header.";
    } else if (ruleAt(entity, id).isUndeclared()) {
      return id + " has no rule. List it under owns.";
    } else if (person.ids().equals(List.of(id)) && person.idPrefix().equals(idPrefix)) {
      return id + " is this person's own id.";
    } else if (!isTheirs(entity, id)
        && !person.ids().stream().allMatch(own -> isTheirs(entity, own))) {
      return "This person's key seals neither their id nor %s, so the link would outlast their erasure. List one of the two under owns."
          .formatted(id);
    }
    return null;
  }

  private boolean isTheirs(Entity entity, FieldPath path) {
    int role = ruleAt(entity, path).role();
    return role >= 0 && entity.roles().get(role).readsIdsOf(person);
  }

  private static Rule ruleAt(Entity entity, FieldPath path) {
    if (path.area() == FieldPath.Area.HEADER) {
      return entity.headers().place(String.valueOf(path.steps().getFirst().name())).value();
    } else if (path.area() == FieldPath.Area.JSON && !entity.json()) {
      return Rule.UNDECLARED;
    }
    Place place = path.area() == FieldPath.Area.JSON ? entity.value() : entity.key();
    for (FieldPath.Step step : path.steps()) {
      Place next = step.inside() ? place.inside() : childOf(place, step);
      if (next == null || (!place.structure() && !place.value().isClear())) {
        return step.isAny() ? place.value() : place.below();
      }
      place = next;
    }
    return place.value();
  }

  private static @Nullable Place childOf(Place place, FieldPath.Step step) {
    Place.Children children = place.children();
    String name = step.name();
    return children == null ? null : name == null ? children.other() : children.place(name);
  }

  /** All that it says, on one line. */
  public String describe() {
    return "%s%s for %s%s, within %s"
        .formatted(
            idPrefix,
            id,
            person.idPrefix(),
            person.ids().getFirst(),
            within == null ? "forever" : within.text());
  }
}
