package io.shredlog.sealing.policy;

import java.util.List;

/**
 * An entry under {@code people}. Equal roles always name the same person.
 *
 * @param idPrefix its kind and a colon, or nothing
 */
public record Role(String idPrefix, List<FieldPath> ids) {
  int wildcards() {
    return ids.getFirst().wildcardDepths().length;
  }

  /** Whether this names the same person wherever the earlier role names anyone. */
  boolean continues(Role earlier) {
    return idPrefix.equals(earlier.idPrefix)
        && ids.size() >= earlier.ids.size()
        && ids.subList(0, earlier.ids.size()).equals(earlier.ids);
  }
}
