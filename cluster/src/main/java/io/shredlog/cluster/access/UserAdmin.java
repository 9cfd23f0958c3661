package io.shredlog.cluster.access;

import static io.shredlog.runtime.Nothing.NOTHING;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Transaction;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.cluster.access.UserRoutes.Issued;
import io.shredlog.cluster.access.UserRoutes.Shown;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Nothing;
import io.shredlog.runtime.Refusal;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Serves {@link UserRoutes}. A change is answered once every node in touch with the controller
 * enforces it, and no change may leave the cluster without an administrator.
 */
public final class UserAdmin {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,127}");
  private static final Pattern NAMES = Pattern.compile("[^*]{1,249}\\*?|\\*");

  // A person is in no one stream, so the grants that concern people are on the whole cluster.
  private static final Set<Grant> CLUSTER_WIDE = EnumSet.of(Grant.EXPORT, Grant.ERASE, Grant.ADMIN);

  private final Env env;
  private final Metadata metadata;

  private UserAdmin(Env env, Metadata metadata) {
    this.env = env;
    this.metadata = metadata;
  }

  public static void serve(AdminApi api, Env env, Metadata metadata) {
    var users = new UserAdmin(env, metadata);
    api.serve(UserRoutes.ADD, (_, named) -> users.add(named.user()));
    api.serve(UserRoutes.RESET, (_, named) -> users.reset(named.user()));
    api.serve(UserRoutes.REMOVE, (_, named) -> users.remove(named.user()));
    api.serve(UserRoutes.LIST, (_, _) -> users.list());
    api.serve(UserRoutes.GRANT, (_, change) -> users.grant(change));
    api.serve(UserRoutes.REVOKE, (_, change) -> users.revoke(change));
  }

  private CompletableFuture<Issued> add(String name) {
    if (!NAME.matcher(name).matches()) {
      throw Refusal.invalid("A user's name is up to 128 letters, digits and . _ @ -.");
    }
    return issue(
        name,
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

  private CompletableFuture<Issued> reset(String name) {
    return issue(
        name,
        (rows, verifiers) -> {
          User user = require(rows, name);
          return new User(name, verifiers, user.rights(), user.groups());
        });
  }

  private CompletableFuture<Issued> issue(
      String name, BiFunction<Rows, Secrets.Verifiers, User> withVerifiers) {
    Secrets secrets = Secrets.random(env.entropy());
    return env.threads()
        .live()
        .submit(() -> secrets.verifiers(env.entropy()))
        .thenCompose(verifiers -> commit(tx -> store(tx, withVerifiers.apply(tx, verifiers))))
        .thenApply(_ -> new Issued(name, secrets.password(), secrets.token()));
  }

  private CompletableFuture<Nothing> remove(String name) {
    return metadata
        .latest()
        .thenAccept(image -> require(image, name))
        .thenCompose(
            _ ->
                commit(
                    tx -> {
                      User user = tx.get(User.TABLE, name);
                      tx.delete(User.TABLE, name);
                      if (user != null) {
                        keepAnAdministrator(tx, user);
                      }
                      return NOTHING;
                    }));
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
        tx -> {
          User user = require(tx, change.user());
          return store(tx, with(user, plus(user.rights(), rights), plus(user.groups(), groups)));
        });
  }

  private CompletableFuture<Shown> revoke(Change change) {
    List<Right> rights = rightsIn(change);
    List<String> groups = groupsIn(change);
    return commit(
        tx -> {
          User before = require(tx, change.user());
          User after =
              with(
                  before,
                  before.rights().stream().filter(held -> !anyCovers(rights, held)).toList(),
                  before.groups().stream().filter(held -> !anyMatches(groups, held)).toList());
          refuseIfStillHeld(after, rights, groups);
          Shown shown = store(tx, after);
          keepAnAdministrator(tx, before);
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

  private static void keepAnAdministrator(Rows rows, User before) {
    if (before.has(Grant.ADMIN, null)
        && rows.all(User.TABLE).stream().noneMatch(user -> user.has(Grant.ADMIN, null))) {
      throw Refusal.conflict(
          "'%s' is the last administrator. Grant admin to another user first."
              .formatted(before.name()));
    }
  }

  private static List<Right> rightsIn(Change change) {
    List<Grant> grants = Objects.requireNonNullElse(change.grants(), List.of());
    if (grants.isEmpty() && change.group() == null) {
      throw Refusal.invalid("Name at least one grant, or a consumer group with --group.");
    }
    return grants.stream().map(grant -> new Right(grant, scopeOf(grant, change))).toList();
  }

  private static String scopeOf(Grant grant, Change change) {
    String stream = change.stream();
    String word = grant.name().toLowerCase(Locale.ROOT);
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
    return checkPattern(stream);
  }

  private static List<String> groupsIn(Change change) {
    return change.group() == null ? List.of() : List.of(checkPattern(change.group()));
  }

  private static String checkPattern(String pattern) {
    if (!NAMES.matcher(pattern).matches()) {
      throw Refusal.invalid("Give a name, or a prefix with one * at its end.");
    }
    return pattern;
  }

  private <T> CompletableFuture<T> commit(Function<Transaction, T> change) {
    return metadata
        .transact(change)
        .thenCompose(result -> metadata.awaitSpread().thenApply(_ -> result));
  }

  private static User require(Rows rows, String name) {
    User user = rows.get(User.TABLE, name);
    if (user == null) {
      throw Refusal.notFound("There is no user '" + name + "'. See `shredlog user list`.");
    }
    return user;
  }

  private static Shown store(Transaction tx, User user) {
    tx.put(User.TABLE, user.name(), user);
    return Shown.of(user);
  }

  private static User with(User user, List<Right> rights, List<String> groups) {
    return new User(user.name(), user.verifiers(), rights, groups);
  }

  private static boolean anyCovers(List<Right> wide, Right narrow) {
    return wide.stream().anyMatch(right -> right.covers(narrow.grant(), narrow.stream()));
  }

  private static boolean anyMatches(List<String> patterns, String narrow) {
    return patterns.stream().anyMatch(pattern -> Right.matches(pattern, narrow));
  }

  private static <T> List<T> plus(List<T> held, List<T> added) {
    return Stream.concat(held.stream(), added.stream()).distinct().toList();
  }
}
