package io.shredlog.cluster.access;

import java.util.List;

/**
 * What operators have taken from a user, which only an operator may give back.
 *
 * @param complete false if a release that kept no such list may have taken more
 */
public record TakenRights(List<Right> rights, List<String> groups, boolean complete) {
  static final TakenRights NONE = new TakenRights(List.of(), List.of(), true);
  static final TakenRights UNKNOWN = new TakenRights(List.of(), List.of(), false);

  TakenRights plus(List<Right> moreRights, List<String> moreGroups) {
    return new TakenRights(
        UserAdmin.plus(rights, moreRights), UserAdmin.plus(groups, moreGroups), complete);
  }

  TakenRights plus(TakenRights more) {
    return new TakenRights(rights, groups, complete && more.complete)
        .plus(more.rights, more.groups);
  }

  /** Whether a grant would give some of them back. */
  public boolean overlap(UserRoutes.Change grant) {
    return UserAdmin.rightsIn(grant).stream()
            .anyMatch(given -> rights.stream().anyMatch(taken -> overlap(taken, given)))
        || UserAdmin.groupsIn(grant).stream()
            .anyMatch(
                given ->
                    groups.stream()
                        .anyMatch(
                            taken -> Right.matches(taken, given) || Right.matches(given, taken)));
  }

  private static boolean overlap(Right one, Right other) {
    return one.covers(other.grant(), other.stream()) || other.covers(one.grant(), one.stream());
  }
}
