package io.shredlog.sealing.policy;

import io.shredlog.sealing.json.NameTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an entity's policy makes of one place in an event. Overlapping paths are already resolved,
 * so following an event down takes one look-up a step.
 *
 * @param path the nearest declared path, for messages
 * @param value the rule for a value here that is not structure
 * @param name the rule for the member's or header's own name
 * @param scalarsOnly whether a clear value covers only a scalar or a list of scalars
 * @param structure whether what has parts here stays, with the parts ruled one by one
 * @param children null if nothing in an object or list here matters
 * @param inside the place of the JSON in a string here, or null if a string is not looked into
 */
public record Place(
    String path,
    Rule value,
    Rule name,
    IdSource[] valueIds,
    IdSource[] nameIds,
    boolean scalarsOnly,
    boolean structure,
    @Nullable Children children,
    @Nullable Place inside) {

  /** Whether an object or list here stays, with its children ruled one by one. */
  public boolean keepsContainer() {
    return structure && children != null;
  }

  /** Whether a string here stays, with the JSON in it ruled part by part. */
  public boolean keepsString() {
    return structure && inside != null;
  }

  /** The rule for a part of an object here that no longer path speaks of. */
  public Rule below() {
    return scalarsOnly ? Rule.UNDECLARED : value;
  }

  /** The places one step down that the policy spells out. */
  public List<Place> namedBelow() {
    var below = new ArrayList<Place>();
    if (children != null) {
      children.named().names().forEach(name -> below.add(children.place(name)));
    }
    if (inside != null) {
      below.add(inside);
    }
    return below;
  }

  /** Whether an id may be here, or anywhere below. */
  public boolean leadsToId() {
    return valueIds.length + nameIds.length > 0 || hasIdBelow();
  }

  /** Whether an id may be in an object, a list or a string here. */
  public boolean hasIdBelow() {
    return (children != null && children.other().leadsToId())
        || ((children != null || inside != null)
            && namedBelow().stream().anyMatch(Place::leadsToId));
  }

  /** A place where one of a role's ids may be. The lowest rank that is present wins. */
  public record IdSource(int role, int rank, int[] bindingDepths) {}

  /** The places one step down: by name, and for every other member and element. */
  public record Children(NameTable<Place> named, Place other) {
    /** The place of the member or header of that name. */
    public Place place(String name) {
      Place found = named.get(name);
      return found == null ? other : found;
    }
  }
}
