package io.shredlog.sealing.policy;

import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The compiled rules for one entity type.
 *
 * @param json whether the value is read as JSON; if not, {@code value} rules it whole
 * @param idPrefixes each role's prefix, in UTF-8
 * @param anonymousFor how long its sound events that name nobody are kept, if it takes any
 */
public record Entity(
    String name,
    Place key,
    Place.Children headers,
    Place value,
    boolean json,
    List<PersonRule> roles,
    List<byte[]> idPrefixes,
    @Nullable Lifetime anonymousFor) {

  /** Whether the record key is read as JSON. */
  public boolean keyIsJson() {
    return key.children() != null;
  }

  /** The purposes that its roles name. */
  public List<Purpose> purposes() {
    return roles.stream().map(PersonRule::purpose).filter(Objects::nonNull).distinct().toList();
  }

  /**
   * Whether its events can be about more than one person. A role with a wildcard can. Two roles are
   * one person's if one's list of ids begins with the other's.
   */
  public boolean hasSeveralPeople() {
    for (PersonRule role : roles) {
      if (role.wildcards() > 0 || !roles.stream().allMatch(role::sharesIdsWith)) {
        return true;
      }
    }
    return false;
  }

  /** Whether its roles differ in their purpose, or in having one. */
  public boolean mixesPurposes() {
    return !roles.stream().allMatch(role -> role.hasPurposeOf(roles.getFirst()));
  }
}
