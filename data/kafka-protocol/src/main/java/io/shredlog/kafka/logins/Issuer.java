package io.shredlog.kafka.logins;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.access.IssuerRoutes;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.User;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An outside party whose word logs clients in, as a row of the metadata. */
sealed interface Issuer permits CertificateIssuer, TokenIssuer {
  String name();

  /** Patterns of the users that it may name. */
  List<String> users();

  String description();

  /** Whoever can get a name from an issuer must not thereby become an administrator. */
  default boolean mayName(User user) {
    return !user.isGroup() && maySpeakFor(user);
  }

  /** The same, for a user or a group. */
  default boolean maySpeakFor(User row) {
    return row.has(Grant.ADMIN, null)
        ? users().contains(row.name())
        : users().stream().anyMatch(pattern -> Right.matches(pattern, row.name()));
  }

  default IssuerRoutes.Shown shown() {
    return new IssuerRoutes.Shown(name(), description(), users());
  }

  static @Nullable Issuer find(Rows rows, String name) {
    Issuer found = rows.get(CertificateIssuer.TABLE, name);
    return found != null ? found : rows.get(TokenIssuer.TABLE, name);
  }
}
