package io.shredlog.cluster.access;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A principal. No grant implies another.
 *
 * @param groups the consumer groups that it may use besides the one with its own name, as patterns
 *     like {@link Right#stream}
 */
public record User(
    String name, Secrets.Verifiers verifiers, List<Right> rights, List<String> groups) {

  /** By name. */
  public static final Table<User> TABLE = new Table<>("users", User.class);

  /** A user who may do everything, such as a cluster's first. */
  public static User administrator(String name, Secrets.Verifiers verifiers) {
    List<Right> rights =
        Arrays.stream(Grant.values())
            .filter(grant -> grant.compareTo(Grant.MONITOR) < 0)
            .map(grant -> new Right(grant, Right.EVERYTHING))
            .toList();
    return new User(name, verifiers, rights, List.of(Right.EVERYTHING));
  }

  /** One that nothing can log in as. */
  static User withoutSecrets(String name, List<Right> rights, List<String> groups) {
    var none = new Secrets.Scram(new byte[0], new byte[0]);
    return new User(name, new Secrets.Verifiers(new byte[0], 0, none, none, ""), rights, groups);
  }

  /** Whether it holds the grants of a group of {@link Operators}. An older user may be so named. */
  public boolean isGroup() {
    return name.startsWith(Operators.GROUP) && verifiers.tokenHash().isEmpty();
  }

  /** A cluster always has one, since nothing else could let anyone back in. */
  public boolean isLastingAdministrator() {
    return has(Grant.ADMIN, null) && verifiers.expiry() == null && !isGroup();
  }

  /** Whether it has a grant on a stream or, with none named, on the whole cluster. */
  public boolean has(Grant grant, @Nullable String stream) {
    for (Right right : rights) {
      if (right.covers(grant, stream)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a grant would give it nothing new. */
  public boolean hasAll(UserRoutes.Change grant) {
    return UserAdmin.rightsIn(grant).stream().allMatch(right -> UserAdmin.anyCovers(rights, right))
        && UserAdmin.groupsIn(grant).stream()
            .allMatch(group -> UserAdmin.anyMatches(groups, group));
  }

  /** Whether it may learn that a stream exists, its shape and its offsets. */
  public boolean maySee(String stream) {
    return has(Grant.READ, stream)
        || has(Grant.WRITE, stream)
        || has(Grant.MANAGE, stream)
        || has(Grant.DESCRIBE, stream)
        || has(Grant.ADMIN, null);
  }

  /** Whether there is any stream that it may make, change or delete. */
  public boolean mayManageAny() {
    return has(Grant.ADMIN, null)
        || rights.stream().anyMatch(right -> right.grant() == Grant.MANAGE);
  }

  /** Whether it may see a consumer group's members and offsets. */
  public boolean maySeeGroup(String group) {
    return mayUseGroup(group) || has(Grant.DESCRIBE, Right.GROUPS + group);
  }

  /** Whether it may produce under a transactional id, which fences whoever else has that. */
  public boolean mayTransactAs(String id) {
    // The first user may do everything, but its row names only the oldest kinds of grant.
    return id.equals(name)
        || has(Grant.TRANSACT, id)
        || (has(Grant.ADMIN, null) && has(Grant.WRITE, Right.EVERYTHING));
  }

  /** Whether it may join a consumer group, look at it and move its offsets. */
  public boolean mayUseGroup(String group) {
    return group.equals(name) || groups.stream().anyMatch(pattern -> Right.matches(pattern, group));
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, name, this);
  }

  public static void remove(MetadataEdit tx, String name) {
    tx.delete(TABLE, name);
  }
}
