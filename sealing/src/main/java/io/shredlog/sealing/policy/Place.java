package io.shredlog.sealing.policy;

import io.shredlog.sealing.json.NameTable;
import org.jspecify.annotations.Nullable;

/**
 * What an entity's policy makes of one place in an event. Overlapping paths are already resolved,
 * so following an event down takes one look-up a step.
 *
 * @param path the nearest declared path, for messages
 * @param value the rule for a value here that is not structure
 * @param name the rule for the member's or header's own name
 * @param structure whether an object or list here stays, with its children ruled one by one
 * @param children null if nothing below here matters
 */
public record Place(
    String path,
    Rule value,
    Rule name,
    IdSource[] valueIds,
    IdSource[] nameIds,
    boolean structure,
    @Nullable Children children) {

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
