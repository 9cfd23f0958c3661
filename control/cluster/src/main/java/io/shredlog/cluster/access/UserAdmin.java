package io.shredlog.cluster.access;

import static io.shredlog.env.Nothing.NOTHING;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.cluster.access.UserRoutes.Issued;
import io.shredlog.cluster.access.UserRoutes.Shown;
import io.shredlog.cluster.access.UserRoutes.Wanted;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.env.Words;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link UserRoutes}. A gain is answered once every node in touch with the controller has
 * it, and a loss once no node at all can overlook it. No change may leave the cluster without an
 * administrator.
 */
public final class UserAdmin {

  // A person is in no one stream, so the grants that concern people are on the whole cluster.
  private static final Set<Grant> CLUSTER_WIDE = EnumSet.of(Grant.EXPORT, Grant.ERASE, Grant.ADMIN);

  private final Env env;
  private final Metadata metadata;
  private final AgreedTime time;
  private final Enforcer enforcer;

  /** Whose request this is, as they were when it came. */
  private final @Nullable User caller;

  /** Reaches the nodes that the controller can't. */
  @FunctionalInterface
  public interface Enforcer {
    /** Completes once no node can act on older rights of a user than this node's image gives. */
    CompletableFuture<Void> endOlderRights(String user);
  }

  private UserAdmin(NodeContext node, Enforcer enforcer, String principal) {
    this.caller = Users.find(node.metadata().image(), principal);
    this.enforcer = enforcer;
    this.env = node.env();
    this.metadata = node.metadata();
    this.time = node.time();
  }

  public static void serve(AdminApi api, NodeContext node, Enforcer enforcer) {
    Function<String, UserAdmin> users = by -> new UserAdmin(node, enforcer, by);
    api.serve(UserRoutes.ADD, (by, wanted) -> users.apply(by).add(wanted));
    api.serve(UserRoutes.RESET, (by, wanted) -> users.apply(by).reset(wanted));
    api.serve(UserRoutes.REMOVE, (by, named) -> users.apply(by).remove(named.user()));
    api.serve(UserRoutes.LIST, (by, _) -> users.apply(by).list());
    api.serve(UserRoutes.GRANT, (by, change) -> users.apply(by).grant(change));
    api.serve(UserRoutes.REVOKE, (by, change) -> users.apply(by).revoke(change));
  }

  private CompletableFuture<Issued> add(Wanted wanted) {
    String name = wanted.user();
    UserNames.require(name);
    if (name.startsWith(Operators.GROUP)) {
      throw groupHasNoSecrets();
    }
    if (wanted.overlapMillis() != null) {
      throw Refusal.invalid("A new user has no secrets to overlap with.");
    }
    return NewSecrets.draw(env, metadata.image(), time, wanted)
        .thenCompose(secrets -> add(name, secrets));
  }

  private CompletableFuture<Issued> add(String name, NewSecrets secrets) {
    return issue(
        secrets,
        (rows, verifiers) -> {
          User present = rows.get(User.TABLE, name);
          // A transaction that is run again finds its own user.
          if (present != null && !present.verifiers().tokenHash().equals(verifiers.tokenHash())) {
            throw Refusal.conflict(
                "There is already a user '%s'. `shredlog user reset` issues new secrets."
                    .formatted(name));
          }
          return new User(name, verifiers, List.of(), List.of());
        });
  }

  /**
   * The new secrets are given even if the old may linger, or an administrator could be shut out.
   */
  private CompletableFuture<Issued> reset(Wanted wanted) {
    return NewSecrets.draw(env, metadata.image(), time, wanted)
        .thenCompose(secrets -> reset(wanted, secrets));
  }

  private CompletableFuture<Issued> reset(Wanted wanted, NewSecrets secrets) {
    return wanted.overlapMillis() == null
        ? reset(wanted.user(), secrets, (_, fresh) -> fresh)
        : time.awaitKnown()
            .thenCompose(
                now ->
                    reset(
                        wanted.user(),
                        secrets,
                        (old, fresh) -> secrets.overlapping(old, fresh, now)));
  }

  private CompletableFuture<Issued> reset(
      String name, NewSecrets secrets, BinaryOperator<Secrets.Verifiers> replace) {
    String id = env.entropy().hex(8);
    return issue(
            secrets,
            (tx, verifiers) -> {
              Revocations.record(tx, name, id);
              User user = require(tx, name);
              if (user.isGroup()) {
                throw groupHasNoSecrets();
              }
              var after =
                  new User(
                      name,
                      replace.apply(user.verifiers(), verifiers),
                      user.rights(),
                      user.groups());
              keepAnAdministrator(tx, user, after);
              return after;
            })
        .thenCompose(
            issued ->
                endOlderRights(name)
                    .handle((_, failure) -> failure == null ? issued : issued.unenforced()));
  }

  private CompletableFuture<Issued> issue(
      NewSecrets secrets, BiFunction<MetadataEdit, Secrets.Verifiers, User> withVerifiers) {
    String name = secrets.issued().user();
    return env.threads()
        .live()
        .submit(secrets::verifiers)
        .thenCompose(verifiers -> commit(name, tx -> store(tx, withVerifiers.apply(tx, verifiers))))
        .thenApply(_ -> secrets.issued());
  }

  private CompletableFuture<Nothing> remove(String name) {
    UserNames.require(name);

    // A user who is already gone may have been removed by a call that failed to enforce it.
    return metadata
        .latest()
        .thenCompose(
            before ->
                enforced(name, tx -> deleteUnlessLastAdministrator(tx, name))
                    .thenCompose(_ -> deleteQuota(name))
                    .thenApply(_ -> require(before, name)))
        .thenApply(_ -> NOTHING);
  }

  /**
   * A later user of that name must not inherit it. This waits for the keepers and can fail, so it
   * comes only after the removal is enforced.
   */
  private CompletableFuture<?> deleteQuota(String name) {
    if (metadata.image().get(Quota.TABLE, name) == null) {
      return Futures.done();
    }
    return metadata.update(
        tx -> {
          if (tx.get(User.TABLE, name) == null) {
            Quota.remove(tx, name);
          }
        });
  }

  private static Nothing deleteUnlessLastAdministrator(MetadataEdit tx, String name) {
    User user = tx.get(User.TABLE, name);
    if (user != null) {
      delete(tx, name);
      keepAnAdministrator(tx, user, null);
    }
    return NOTHING;
  }

  static void delete(MetadataEdit tx, String name) {
    User.remove(tx, name);
    // A later user of that name must not inherit these.
    Revocations.setTaken(tx, name, TakenRights.NONE);
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      ConsumerInfo consumer = tx.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), name));
      if (consumer != null) {
        consumer.undeclared().saveIn(tx);
      }
    }
  }

  private <T> CompletableFuture<T> enforced(String user, Function<MetadataEdit, T> change) {
    String id = env.entropy().hex(8);
    return commit(
            user,
            tx -> {
              Revocations.record(tx, user, id);
              return change.apply(tx);
            })
        .thenCompose(result -> endOlderRights(user).thenApply(_ -> result));
  }

  private CompletableFuture<Void> endOlderRights(String user) {
    return RequestScope.regardless(() -> enforcer.endOlderRights(user));
  }

  private CompletableFuture<Shown[]> list() {
    return metadata
        .latest()
        .thenApply(image -> image.all(User.TABLE).stream().map(Shown::of).toArray(Shown[]::new));
  }

  private CompletableFuture<Shown> grant(Change change) {
    List<Right> rights = rightsIn(change);
    List<String> groups = groupsIn(change);
    return commit(
        change.user(),
        tx -> {
          User user = granteeNamed(tx, change.user());
          return store(tx, with(user, plus(user.rights(), rights), plus(user.groups(), groups)));
        });
  }

  /** A group is made by its first grant. */
  private static User granteeNamed(Rows rows, String name) {
    if (!name.startsWith(Operators.GROUP) || rows.get(User.TABLE, name) != null) {
      return require(rows, name);
    }
    UserNames.require(name);
    UserNames.require(name.substring(Operators.GROUP.length()));
    return User.withoutSecrets(name, List.of(), List.of());
  }

  private static Refusal groupHasNoSecrets() {
    return Refusal.invalid(
        "A group has no password or token, and needs no adding. Just grant to it, and its people sign in through their issuer.");
  }

  private CompletableFuture<Shown> revoke(Change change) {
    List<Right> rights = rightsIn(change);
    List<String> groups = groupsIn(change);
    return enforced(
        change.user(),
        tx -> {
          User before = require(tx, change.user());
          User after =
              with(
                  before,
                  before.rights().stream().filter(held -> !anyCovers(rights, held)).toList(),
                  before.groups().stream().filter(held -> !anyMatches(groups, held)).toList());
          refuseIfStillHeld(after, rights, groups);
          refuseIfStillUsed(after, change.group());
          Revocations.noteTaken(tx, change.user(), rights, groups);
          Shown shown = store(tx, after);
          keepAnAdministrator(tx, before, after);
          return shown;
        });
  }

  /** A revocation that a wider right would undo must not look as if it had worked. */
  private static void refuseIfStillHeld(User user, List<Right> rights, List<String> groups) {
    if (rights.stream().anyMatch(right -> anyCovers(user.rights(), right))
        || groups.stream().anyMatch(group -> anyMatches(user.groups(), group))) {
      throw Refusal.conflict(
          "'%s' would keep that through a pattern with *. Revoke the pattern: see `shredlog user list`."
              .formatted(user.name()));
    }
  }

  private static void refuseIfStillUsed(User user, @Nullable String group) {
    if (group != null && anyMatches(user.groups(), group)) {
      throw Refusal.conflict(
          "'%s' may use those groups, and so would still see them. First revoke --group with no grant named."
              .formatted(user.name()));
    }
  }

  private static void keepAnAdministrator(Rows rows, User before, @Nullable User after) {
    if (before.isLastingAdministrator()
        && (after == null || !after.isLastingAdministrator())
        && rows.all(User.TABLE).stream()
            .noneMatch(
                user -> !user.name().equals(before.name()) && user.isLastingAdministrator())) {
      throw Refusal.conflict(
          "'%s' is the last administrator whose token never expires. Grant admin to another such user first."
              .formatted(before.name()));
    }
  }

  static List<Right> rightsIn(Change change) {
    return Stream.concat(
            grantsIn(change).stream(),
            Stream.ofNullable(change.transactionalId())
                .map(ids -> new Right(Grant.TRANSACT, Right.requirePattern(ids))))
        .toList();
  }

  private static List<Right> grantsIn(Change change) {
    List<Grant> grants = Objects.requireNonNullElse(change.grants(), List.of());
    if (grants.isEmpty() && change.group() == null && change.transactionalId() == null) {
      throw Refusal.invalid("Name at least one grant, or a consumer group with --group.");
    }
    boolean seesGroup = names(change, Grant.DESCRIBE) && change.group() != null;
    var rights = new ArrayList<Right>();
    for (Grant grant : grants) {
      if (grant != Grant.DESCRIBE || !seesGroup || change.stream() != null) {
        rights.add(new Right(grant, scopeOf(grant, change)));
      }
    }
    if (seesGroup) {
      rights.add(new Right(Grant.DESCRIBE, Right.requirePattern(Right.GROUPS + change.group())));
    }
    return rights;
  }

  private static boolean names(Change change, Grant grant) {
    return change.grants() != null && change.grants().contains(grant);
  }

  private static String scopeOf(Grant grant, Change change) {
    String stream = change.stream();
    String word = Words.of(grant);
    if (grant == Grant.TRANSACT) {
      throw Refusal.invalid("Give --transactional-id in place of the transact grant.");
    }
    if (CLUSTER_WIDE.contains(grant)) {
      if (stream != null && !stream.equals(Right.EVERYTHING)) {
        throw Refusal.invalid(
            "The " + word + " grant is on the whole cluster. Leave out --stream.");
      }
      return Right.EVERYTHING;
    }
    if (stream == null) {
      throw Refusal.invalid("The " + word + " grant needs --stream NAME, or --stream '*' for all.");
    }
    return Right.requirePattern(stream);
  }

  /** Beside {@code describe}, a group is to be looked at and not used, unless to {@code read}. */
  static List<String> groupsIn(Change change) {
    return change.group() == null || (names(change, Grant.DESCRIBE) && !names(change, Grant.READ))
        ? List.of()
        : List.of(Right.requirePattern(change.group()));
  }

  /**
   * The wait for the spread fails only when no node is in touch with the controller. Secrets must
   * still be given then, and a loss enforced.
   */
  private <T> CompletableFuture<T> commit(String user, Function<MetadataEdit, T> change) {
    return metadata
        .transact(tx -> asCaller(tx, user, change))
        .thenCompose(result -> metadata.awaitSpread().handle((_, _) -> result));
  }

  /** A transaction may be tried for some seconds, and must not outlast its caller's rights. */
  private <T> T asCaller(MetadataEdit tx, String user, Function<MetadataEdit, T> change) {
    if (caller == null) {
      return change.apply(tx);
    }
    User before = Users.find(tx, caller.name());
    T result = change.apply(tx);
    boolean allowed =
        before != null && before.has(Grant.ADMIN, null) && hasSameSecrets(before, caller);
    boolean findsItsOwnChange =
        user.equals(caller.name()) && isSame(before, tx.get(User.TABLE, user));
    if (!allowed && !findsItsOwnChange) {
      throw Refusal.denied("The token is no longer an administrator's.");
    }
    return result;
  }

  private static boolean isSame(@Nullable User one, @Nullable User other) {
    return (one == null || other == null)
        ? (one == null && other == null)
        : hasSameSecrets(one, other) && Shown.of(one).equals(Shown.of(other));
  }

  private static boolean hasSameSecrets(User one, User other) {
    return one.verifiers().tokenHash().equals(other.verifiers().tokenHash());
  }

  private static User require(Rows rows, String name) {
    User user = rows.get(User.TABLE, name);
    if (user == null) {
      throw Refusal.notFound("There is no user '" + name + "'. See `shredlog user list`.");
    }
    return user;
  }

  private static Shown store(MetadataEdit tx, User user) {
    user.saveIn(tx);
    return Shown.of(user);
  }

  private static User with(User user, List<Right> rights, List<String> groups) {
    return new User(user.name(), user.verifiers(), rights, groups);
  }

  static boolean anyCovers(List<Right> wide, Right narrow) {
    return wide.stream().anyMatch(right -> right.covers(narrow.grant(), narrow.stream()));
  }

  static boolean anyMatches(List<String> patterns, String narrow) {
    return patterns.stream().anyMatch(pattern -> Right.matches(pattern, narrow));
  }

  static <T> List<T> plus(List<T> held, List<T> added) {
    return Stream.concat(held.stream(), added.stream()).distinct().toList();
  }
}
