package io.shredlog.cli.migrate;

import io.shredlog.cli.Text;
import io.shredlog.migration.api.MigrationReport;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Mismatch;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(name = "report", description = "Print a migration's evidence, for an auditor.")
final class ReportCommand extends MigrationCommand.OfOne {
  @Override
  protected void run() {
    MigrationReport report = client().call(MigrationRoutes.REPORT, of());
    print(report, () -> describe(report));
  }

  private static String describe(MigrationReport report) {
    return String.join(
        "\n",
        describe(report.status()).stripTrailing() + "\n",
        "Policy revision %d, SHA-256 %s\n".formatted(report.policyVersion(), report.policySha256()),
        "History, read back from both streams:\n" + checked(report.history()),
        "Live events, which both streams share:\n"
            + Text.table(
                List.of("TYPE", "OPENED"), report.live(), t -> List.of(t.entityType(), t.events())),
        mismatches(report.mismatches()),
        FindingCommands.describe(report.findings()),
        Text.table(
            List.of("CONSUMER", "READS", "MOVED"),
            report.consumers(),
            c -> List.of(c.name(), c.reads(), c.moved())),
        Text.table(
            List.of("COPY", "STATE", "WHAT"),
            report.copies(),
            c ->
                List.of(
                    c.id(),
                    c.state(),
                    c.description() + (c.writtenOff() == null ? "" : ": " + c.writtenOff()))),
        Text.table(
            List.of("AT", "BY", "WHAT"), report.journal(), h -> List.of(h.at(), h.by(), h.what())));
  }

  private static String checked(List<MigrationReport.Checked> types) {
    return Text.table(
        List.of("TYPE", "OLD COUNT", "NEW COUNT", "OLD CHECKSUM", "NEW CHECKSUM"),
        types,
        t -> List.of(t.entityType(), t.oldCount(), t.newCount(), t.oldChecksum(), t.newChecksum()));
  }

  private static String mismatches(List<Mismatch> mismatches) {
    return mismatches.isEmpty()
        ? "No mismatches.\n"
        : mismatches.stream().map(m -> m.message() + "\n").collect(Collectors.joining());
  }
}
