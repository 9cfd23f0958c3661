package io.shredlog.imports.admin;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.access.TakenRights;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.cluster.access.Users;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Words;
import io.shredlog.imports.SourceRoutes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;

/**
 * The grants that {@code --acls} has yet to make. However often it runs, it undoes no revocation.
 */
record CarriedGrants(Rows rows, Collection<String> topics) {
  SourceRoutes.Grants of(Collection<AclBinding> acls) {
    var mapped =
        AclGrants.of(
            acls,
            topics,
            name -> rows.get(User.TABLE, name) != null && !Users.isGroup(rows, name),
            this::isHeld);
    var grants = new ArrayList<Change>();
    var notCarried = new ArrayList<>(mapped.notCarried());
    for (Change grant : mapped.grants()) {
      if (isHeld(grant) && !lacksDeclaration(grant)) {
        continue;
      }
      TakenRights taken = Revocations.takenFrom(rows, grant.user());
      // The command declares before it grants, and releases before 0.5.0 recorded no removal.
      boolean doubtful = !taken.complete() || isHeld(grant);
      if (taken.overlap(grant) || (doubtful && mayHaveBeenMade(grant))) {
        notCarried.add(
            "%s: It %s taken away here. See `shredlog grant` and `shredlog consumer set`."
                .formatted(describe(grant), taken.overlap(grant) ? "was" : "may have been"));
      } else {
        grants.add(grant);
      }
    }
    return new SourceRoutes.Grants(grants, notCarried);
  }

  private boolean isHeld(Change grant) {
    return Objects.requireNonNull(rows.get(User.TABLE, grant.user())).hasAll(grant);
  }

  /** The command declares those to whom it grants {@code open}. */
  private boolean lacksDeclaration(Change grant) {
    if (grant.stream() == null || grant.grants() == null || !grant.grants().contains(Grant.OPEN)) {
      return false;
    }
    StreamInfo stream = rows.get(StreamInfo.TABLE, grant.stream());
    ConsumerInfo known =
        stream == null
            ? null
            : rows.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), grant.user()));
    return known == null || !known.declared();
  }

  private boolean mayHaveBeenMade(Change grant) {
    return (grant.stream() == null ? topics.stream() : Stream.of(grant.stream()))
        .anyMatch(name -> rows.get(StreamInfo.TABLE, name) != null);
  }

  private static String describe(Change grant) {
    String what =
        grant.grants() == null
            ? "use"
            : grant.grants().stream().map(Words::of).collect(Collectors.joining(","));
    String other =
        grant.group() == null
            ? "transactional id " + grant.transactionalId()
            : "group " + grant.group();
    return "%s %s on %s"
        .formatted(grant.user(), what, grant.stream() == null ? other : "stream " + grant.stream());
  }
}
