package io.shredlog.cli.migrate;

import io.shredlog.cli.Confirmation;
import io.shredlog.cluster.ConsumerInfo.Reads;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.Step;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Take all five steps, from wherever the migration stands.")
final class RunCommand extends MigrationCommand {
  @Option(names = "--policy", required = true, paramLabel = "FILE", description = "The policy.")
  Path policy = Path.of("");

  @Option(
      names = "--until",
      paramLabel = "STEP",
      description = "Stop after readers, writers, backfill, cutover or retire.")
  Step until = Step.RETIRE;

  @Option(
      names = "--max-rate",
      paramLabel = "EVENTS_PER_S",
      description = "A limit on the backfill, for the whole cluster.")
  @Nullable Long maxRate;

  @Option(names = "--again", description = MigrationCommand.AGAIN)
  boolean again;

  @Mixin Confirmation confirmation = new Confirmation();

  @Override
  protected void run() {
    if (until == Step.NONE) {
      throw Refusal.invalid("--until takes readers, writers, backfill, cutover or retire.");
    }
    String text = policyIn(policy);
    String last = until == Step.RETIRE ? ", and deletes its old stream" : "";
    confirmation.require("This attaches the policy to '" + stream + "' for good" + last + ".");
    Step step = Step.NONE;
    do {
      step = step.next();
      if (step == Step.BACKFILL) {
        forecastBackfill();
      }
      begin(step, text);
      await(step);
      say(step.word() + ": done");
    } while (step != until);
    show(status());
  }

  /** Beginning a step that is under way, or done, changes nothing. */
  private MigrationStatus begin(Step step, String text) {
    return switch (step) {
      case NONE, READERS ->
          client()
              .callPatiently(
                  MigrationRoutes.READERS,
                  new MigrationRoutes.Readers(stream, text, Reads.OPEN, again ? true : null));
      case WRITERS -> client().callPatiently(MigrationRoutes.WRITERS, of());
      case BACKFILL ->
          client()
              .callPatiently(
                  MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(stream, maxRate, false));
      case CUTOVER ->
          client()
              .callPatiently(
                  MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(stream, null, null, true));
      case RETIRE -> client().callPatiently(MigrationRoutes.RETIRE, of());
    };
  }
}
