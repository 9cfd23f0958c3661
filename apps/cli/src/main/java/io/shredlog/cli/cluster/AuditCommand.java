package io.shredlog.cli.cluster;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Text;
import io.shredlog.cluster.access.Operators;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditTrail.Event;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows each request of the audit trail once, with its outcome if that was recorded. */
@Command(name = "list", description = "Show who asked for what, oldest first.")
final class AuditCommand extends ClusterCommand {
  @Option(names = "--user", paramLabel = "NAME", description = "Only this user's requests.")
  @Nullable String user;

  @Option(
      names = "--operation",
      paramLabel = "WORDS",
      description = "Only those that start so, such as hold.")
  String operation = "";

  @Override
  protected void run() {
    var requests = new LinkedHashMap<String, Event>();
    for (Long after = 0L; after != null; ) {
      AuditTrail.Page page = client().call(AuditTrail.LIST, new AuditTrail.Position(after));
      for (Event event : page.events()) {
        if (event.operation().startsWith(operation)
            && (user == null || user.equals(Operators.nameOf(event.user())))) {
          requests.merge(event.request(), event, (a, b) -> b.outcome().equals("asked") ? a : b);
        }
      }
      progress("Read " + requests.size() + " requests.");
      after = page.next();
    }
    print(
        requests.values(),
        () ->
            Text.table(
                List.of("AT", "USER", "OPERATION", "OUTCOME", "DETAILS"),
                requests.values(),
                e ->
                    List.of(e.at(), e.user(), e.operation(), e.outcome(), e.details().entrySet())));
  }
}
