package io.shredlog.cluster.access;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.streams.NameRules;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The admin operations on quotas, and their handlers. */
public final class QuotaRoutes {
  public static final Route<Change, Quota> SET =
      Route.action(
          "quota/set", "Limit a user's bytes a second", Grant.ADMIN, Change.class, Quota.class);
  public static final Route<Nothing, Quota[]> LIST =
      Route.query("quota/list", "List the quotas", Grant.ADMIN, Nothing.class, Quota[].class);

  /** A rate that is absent stays as it is, and 0 removes it. */
  public record Change(
      String user, @Nullable Long produceBytesPerSecond, @Nullable Long fetchBytesPerSecond) {
    /** Refuses it if it can't be made. */
    public void check() {
      if (!user.equals(Quota.DEFAULT) && !NameRules.isConsumer(user)) {
        throw Refusal.invalid("That is no name of a user.");
      }
      if (produceBytesPerSecond == null && fetchBytesPerSecond == null) {
        throw Refusal.invalid("Give a rate for producing, for fetching, or for both.");
      }
      if (Stream.of(produceBytesPerSecond, fetchBytesPerSecond)
          .anyMatch(rate -> rate != null && rate < 0)) {
        throw Refusal.invalid("A rate can't be negative.");
      }
    }
  }

  private QuotaRoutes() {}

  public static void serve(AdminApi api, Metadata metadata, boolean secure) {
    api.serve(
        LIST,
        (_, _) ->
            metadata.latest().thenApply(image -> image.all(Quota.TABLE).toArray(Quota[]::new)));
    api.serve(
        SET,
        (_, change) -> {
          change.check();
          return metadata
              .transact(tx -> set(tx, change, secure))
              .thenCompose(quota -> metadata.awaitSpread().thenApply(_ -> quota));
        });
  }

  private static Quota set(MetadataEdit tx, Change change, boolean secure) {

    Quota before = Objects.requireNonNullElse(tx.get(Quota.TABLE, change.user), Quota.NONE);
    var after =
        new Quota(
            change.user,
            Objects.requireNonNullElse(
                change.produceBytesPerSecond, before.produceBytesPerSecond()),
            Objects.requireNonNullElse(change.fetchBytesPerSecond, before.fetchBytesPerSecond()));
    if (after.produceBytesPerSecond() == 0 && after.fetchBytesPerSecond() == 0) {
      Quota.remove(tx, change.user);
    } else if (secure
        && !change.user.equals(Quota.DEFAULT)
        && (tx.get(User.TABLE, change.user) == null || Users.isGroup(tx, change.user))) {
      throw Refusal.notFound("There is no user '" + change.user + "'. See `shredlog user list`.");
    } else {
      after.saveIn(tx);
    }
    return after;
  }
}
