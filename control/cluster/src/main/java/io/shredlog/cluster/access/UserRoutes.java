package io.shredlog.cluster.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.env.Words;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin operations on users and their grants. */
public final class UserRoutes {
  public static final Route<Wanted, Issued> ADD =
      Route.action(
          "user/add", "Add a user with no grants", Grant.ADMIN, Wanted.class, Issued.class);
  public static final Route<Wanted, Issued> RESET =
      Route.action(
          "user/reset", "Replace a password and token", Grant.ADMIN, Wanted.class, Issued.class);
  public static final Route<Named, Nothing> REMOVE =
      Route.action("user/remove", "Remove a user", Grant.ADMIN, Named.class, Nothing.class);
  public static final Route<Nothing, Shown[]> LIST =
      Route.query("user/list", "List users and grants", Grant.ADMIN, Nothing.class, Shown[].class);
  public static final Route<Change, Shown> GRANT =
      Route.action("grant", "Give a user rights", Grant.ADMIN, Change.class, Shown.class);
  public static final Route<Change, Shown> REVOKE =
      Route.action("revoke", "Take rights from a user", Grant.ADMIN, Change.class, Shown.class);

  private UserRoutes() {}

  /** One user. */
  public record Named(String user) {}

  /**
   * A user who is to have new secrets.
   *
   * @param password one that its applications already have, in place of a random one
   * @param overlapMillis in a reset, how long the present secrets go on working
   * @param expiresInMillis how long the new ones work, or 0 for ever; by default, as long as the
   *     present ones were given
   */
  public record Wanted(
      String user,
      @Nullable String password,
      @Nullable Long overlapMillis,
      @Nullable Long expiresInMillis) {
    public Wanted(String user, @Nullable String password, @Nullable Long overlapMillis) {
      this(user, password, overlapMillis, null);
    }

    public Wanted(String user) {
      this(user, null, null);
    }

    @Override
    public String toString() {
      return "Wanted[" + user + "]";
    }
  }

  /**
   * New secrets. They are shown this once.
   *
   * @param password empty if it was given
   * @param enforced false if a node that is cut off may still take the secrets that these replace
   */
  public record Issued(
      String user, String password, String token, boolean enforced, @Nullable String expires) {
    Issued unenforced() {
      return new Issued(user, password, token, false, expires);
    }

    @Override
    public String toString() {
      return "Issued[" + user + "]";
    }
  }

  /**
   * Rights to give or take.
   *
   * @param stream what the grants are on; needed for those that concern a stream
   * @param group consumer groups that the user may use
   */
  public record Change(
      String user,
      @Nullable List<Grant> grants,
      @Nullable String stream,
      @Nullable String group,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String transactionalId) {
    public Change(
        String user,
        @Nullable List<Grant> grants,
        @Nullable String stream,
        @Nullable String group) {
      this(user, grants, stream, group, null);
    }
  }

  /**
   * A user, without verifiers.
   *
   * @param expires when its password and token stop working, if ever
   */
  public record Shown(
      String user, List<Right> rights, List<String> groups, @Nullable String expires) {
    static Shown of(User user) {
      return new Shown(
          user.name(), user.rights(), user.groups(), timeOf(user.verifiers().expiry()));
    }
  }

  static @Nullable String timeOf(Secrets.@Nullable Expiry expiry) {
    return expiry == null ? null : Words.time(expiry.atMillis());
  }
}
