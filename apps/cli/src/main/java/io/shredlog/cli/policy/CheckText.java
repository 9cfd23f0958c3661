package io.shredlog.cli.policy;

import io.shredlog.cli.Text;
import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.CheckReport.Crowd;
import io.shredlog.policytools.check.CheckReport.EntityReport;
import io.shredlog.policytools.check.CheckReport.FieldReport;
import io.shredlog.policytools.survey.Survey.FindingCount;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** A policy's check, for people. */
final class CheckText {
  private CheckText() {}

  static String of(CheckReport report) {
    var text = new StringBuilder();
    report.entities().forEach(entity -> describe(entity, text));
    findings(report, false, "Would be refused, or be findings in history:", text);
    findings(
        report,
        true,
        report.quarantinesLive()
            ? "Would be quarantined:"
            : "Would be quarantined in history, and refused when appended:",
        text);
    report
        .idWarnings()
        .forEach(
            warning ->
                text.append(
                    "WARNING: %s\n  If your erasures allow for that, add --accept '%s'\n\n"
                        .formatted(warning.message(), warning.name().replace("'", "'\\''"))));
    if (!report.unsure().isEmpty()) {
      text.append("Guesses to settle before the policy can be attached:\n");
      report.unsure().forEach(guess -> text.append("  ").append(guess).append('\n'));
      text.append('\n');
    }
    // Rounded down, so that one bad event in a million does not read as 100%.
    double percent = Math.floor(report.coverage() * 10_000) / 100;
    return text.append(
            String.format(
                Locale.ROOT,
                "%,d events: %.2f%% fully declared, %,d with drift, %,d not attributable.",
                report.events(),
                percent,
                report.drifted(),
                report.unattributed()))
        .append(report.hasSuspects() ? "\nWarning: some clear fields look personal." : "")
        .toString();
  }

  private static void findings(
      CheckReport report, boolean quarantined, String title, StringBuilder text) {
    List<FindingCount> findings =
        report.findings().stream().filter(found -> found.quarantined() == quarantined).toList();
    if (!findings.isEmpty()) {
      String table =
          Text.table(
              List.of("TYPE", "REASON", "AT", "EVENTS", "EXAMPLE (PARTITION:OFFSET)"),
              findings,
              found ->
                  List.of(
                      found.entityType(),
                      found.reason(),
                      found.path(),
                      found.events(),
                      found.partition() + ":" + found.offset()));
      text.append(title).append('\n').append(table.indent(2)).append('\n');
    }
  }

  private static void describe(EntityReport entity, StringBuilder text) {
    text.append(entity.type()).append(": ").append(Text.word(entity.events())).append(" events");
    text.append(entity.declared() ? "" : ", not in the policy");
    text.append(entity.drifted() == 0 ? "" : ", " + Text.word(entity.drifted()) + " with drift")
        .append('\n');
    if (!entity.fields().isEmpty()) {
      text.append(
          Text.table(
                  List.of("FIELD", "FATE", "VALUES", "NOTE"),
                  entity.fields(),
                  field -> List.of(field.path(), field.fate(), field.values(), note(field)))
              .indent(2));
    }
    for (Crowd crowd : entity.crowds()) {
      text.append(
          "  WARNING: %s at %s seems to stand for many people, going by %s. See %s.\n"
              .formatted(
                  crowd.everyId() ? "each id" : "an id",
                  crowd.id(),
                  Objects.requireNonNullElse(crowd.field(), "its form"),
                  crowd.example()));
    }
    if (!entity.unusedPaths().isEmpty()) {
      text.append("  In the policy, and in no event: ")
          .append(String.join(", ", entity.unusedPaths()))
          .append('\n');
    }
    text.append('\n');
  }

  private static String note(FieldReport field) {
    if (!field.looksLike().isEmpty()) {
      return "WARNING: looks like " + String.join(", ", field.looksLike());
    }
    return (field.owner() == null ? "" : "with " + field.owner() + "  ")
        + (field.turnsNull() ? "(turns null whole)  " : "")
        + (field.required() ? "WARNING: required, and would turn null  " : "")
        + (field.goesWith() == null ? "" : "WARNING: varies with " + field.goesWith());
  }
}
