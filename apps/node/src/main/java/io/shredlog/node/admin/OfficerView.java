package io.shredlog.node.admin;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import java.util.Set;
import java.util.stream.Stream;

/** What the {@code erase} grant may read of the administrator's routes: what concerns erasure. */
final class OfficerView {
  private static final Set<Route<?, ?>> ROUTES =
      Set.of(StatusRoutes.ALARMS, AuditTrail.LIST, MigrationRoutes.REPORT);

  /** The first says that the list lacks other nodes' alarms. */
  private static final Set<String> ALARMS =
      Set.of(
          "controller-unreachable",
          "erased-key-lives",
          "erasure-blocked",
          "erasure-delayed",
          "erasure-held-by-finding",
          "erasure-held-by-amendment",
          "keep-overdue",
          "erasure-held-by-mismatch",
          "erasure-overdue",
          "erasure-topic-stalled",
          "erasures-unread",
          "late-writes",
          "ledger-large",
          "scrub-failed");

  /** The administrator's operations that let erasures finish, or decide what they keep. */
  private static final Set<String> OPERATIONS =
      Set.of("copy/write-off", "keeper/write-off", "migrate/retire", "purpose/set");

  private OfficerView() {}

  static boolean covers(Route<?, ?> route) {
    return ROUTES.contains(route);
  }

  /** The part of a covered route's reply that the grant may read. */
  static Object narrow(Object reply, AdminApi api) {
    return switch (reply) {
      case Alarm[] alarms ->
          Stream.of(alarms).filter(alarm -> ALARMS.contains(alarm.kind())).toArray(Alarm[]::new);
      case AuditTrail.Page page ->
          new AuditTrail.Page(
              page.events().stream().filter(event -> concernsErasure(event, api)).toList(),
              page.next());
      default -> reply;
    };
  }

  private static boolean concernsErasure(AuditTrail.Event event, AdminApi api) {
    String path = event.operation().replace(' ', '/');
    Route<?, ?> route = api.find(path);
    return OPERATIONS.contains(path) || (route != null && route.grant() == Grant.ERASE);
  }
}
