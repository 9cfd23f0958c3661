package io.shredlog.cli.migrate;

import io.shredlog.cli.Confirmation;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.migration.api.DiskNeeds;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The five steps, one command each. */
final class StepCommands {
  private StepCommands() {}

  /** A command that begins a step, and waits for it. */
  abstract static class StepCommand extends MigrationCommand.OfOne {
    @Option(names = "--no-wait", description = "Return once the step has begun.")
    boolean noWait;

    @Mixin Confirmation confirmation = new Confirmation();

    final <Q> void take(Step step, Route<Q, MigrationStatus> route, Q request) {
      MigrationStatus begun = client().callPatiently(route, request);
      show(noWait ? begun : await(step));
    }
  }

  @Command(name = "readers", description = "Step 1: attach a policy, and mask reads for erasures.")
  static final class Readers extends StepCommand {
    @Option(names = "--policy", required = true, paramLabel = "FILE", description = "The policy.")
    Path policy = Path.of("");

    @Option(
        names = "--all",
        paramLabel = "open|sealed",
        description = "Declare every known consumer that nobody has declared.")
    @Nullable Reads all;

    @Option(names = "--again", description = MigrationCommand.AGAIN)
    boolean again;

    @Option(names = "--drop-readmitted", description = MigrationCommand.DROP_READMITTED)
    boolean dropReadmitted;

    @Override
    protected void run() {
      var request =
          new MigrationRoutes.Readers(
              stream, policyIn(policy), all, again ? true : null, dropReadmitted ? true : null);
      confirmation.require("A policy can be amended, but never taken off '" + stream + "'.");
      take(Step.READERS, MigrationRoutes.READERS, request);
    }
  }

  @Command(name = "writers", description = "Step 2: seal every new event.")
  static final class Writers extends StepCommand {
    @Override
    protected void run() {
      confirmation.require(
          "From now on, events that the policy can't attribute are not accepted into '"
              + stream
              + "'. This can't be undone.");
      take(Step.WRITERS, MigrationRoutes.WRITERS, of());
    }
  }

  @Command(name = "backfill", description = "Step 3: seal the history, and audit it.")
  static final class Backfill extends StepCommand {
    @Option(
        names = "--max-rate",
        paramLabel = "EVENTS_PER_S",
        description = "A limit for the whole cluster; 0 lifts it. Run again to change it.")
    @Nullable Long maxRate;

    @Option(
        names = "--redo-mismatched",
        description = "Seal and audit again every range that has a mismatch.")
    boolean redo;

    @Option(names = "--dry-run", description = "Only estimate the disk space that it needs.")
    boolean dryRun;

    @Override
    protected void run() {
      if (dryRun) {
        DiskNeeds needs = diskNeeds();
        print(needs, () -> DiskNeedsText.of(needs));
        return;
      }
      forecastBackfill();
      take(
          Step.BACKFILL,
          MigrationRoutes.BACKFILL,
          new MigrationRoutes.Backfill(stream, maxRate, redo));
    }
  }

  @Command(name = "cutover", description = "Step 4: move consumers to the new stream.")
  static final class Cutover extends StepCommand {
    @Option(
        names = "--consumer",
        paramLabel = "NAME",
        description = "A consumer to move. Repeat it to move a wave together.")
    @Nullable List<String> consumers;

    @Option(names = "--all", description = "Move every known consumer.")
    boolean all;

    @Override
    protected void run() {
      var request = new MigrationRoutes.Cutover(stream, null, consumers, all);
      show(client().callPatiently(MigrationRoutes.CUTOVER, request));
    }
  }

  @Command(name = "retire", description = "Step 5: delete the old stream from every disk.")
  static final class Retire extends StepCommand {
    @Override
    protected void run() {
      confirmation.require("This deletes the old stream of '" + stream + "' for good.");
      take(Step.RETIRE, MigrationRoutes.RETIRE, of());
    }
  }
}
