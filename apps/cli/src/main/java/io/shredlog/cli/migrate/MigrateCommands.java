package io.shredlog.cli.migrate;

import io.shredlog.cli.CommandTree;
import io.shredlog.cli.plan.PlanCommand;
import java.util.List;

/** The commands for migrations. */
public final class MigrateCommands {
  private MigrateCommands() {}

  public static void addTo(CommandTree tree) {
    tree.add(
        "migrate",
        "Turn a live plaintext stream into a sealed one.",
        List.of(
            PlanCommand.class,
            RunCommand.class,
            StepCommands.Readers.class,
            StepCommands.Writers.class,
            StepCommands.Backfill.class,
            StepCommands.Cutover.class,
            StepCommands.Retire.class,
            ControlCommands.Status.class,
            ControlCommands.Pause.class,
            ControlCommands.Resume.class,
            ControlCommands.AcceptLoss.class,
            ControlCommands.Rollback.class,
            ReportCommand.class));
    tree.add(
        "findings",
        "See the history that a policy cannot attribute.",
        List.of(FindingCommands.ListAll.class));
    tree.extend("policy", List.of(FindingCommands.Amend.class));
    tree.extend(
        "quarantine",
        List.of(
            QuarantineCommands.ListEvents.class,
            QuarantineCommands.Show.class,
            QuarantineCommands.Assign.class));
  }
}
