package io.shredlog.cli.migrate;

import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Waiting;
import io.shredlog.cli.policy.PolicyFolder;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.Estate;
import io.shredlog.migration.api.EstateRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "run", description = "Take all five steps, from wherever the migration stands.")
final class RunCommand extends MigrationCommand.OfOneOrMany {
  private static final long FULL_LOOK_NANOS = Duration.ofSeconds(3).toNanos();

  @Option(names = "--policy", paramLabel = "FILE", description = "The policy of one stream.")
  @Nullable Path policy;

  @Option(
      names = "--policies",
      paramLabel = "DIR",
      description = "With --match, a folder of files STREAM.yaml.")
  @Nullable Path policies;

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

  @Option(names = "--drop-readmitted", description = MigrationCommand.DROP_READMITTED)
  boolean dropReadmitted;

  @Mixin Confirmation confirmation = new Confirmation();

  @Override
  void runForMany() {
    List<String> match = choice.patterns();
    if (policy != null || again || dropReadmitted) {
      throw Refusal.invalid(
          "--policy, --again and --drop-readmitted are for one stream. With --match, give --policies DIR.");
    }
    var request = new EstateRoutes.Run(match, PolicyFolder.read(policies, match), until, maxRate);
    List<String> names = look(true).streams().stream().map(Estate.Member::stream).toList();
    confirmation.require(
        "This attaches their policies to %s for good%s."
            .formatted(
                Objections.some(names),
                until == Step.RETIRE ? ", and deletes their old streams" : ""));
    client().callPatiently(EstateRoutes.RUN, request);
    say("The cluster has the job, and goes on if you interrupt this.");
    Estate estate = Waiting.poll(this::lookNowAndThen, RunCommand::isAtRest);
    show(estate);
    EstateText.blocked(estate)
        .requireNone("The job is blocked, and goes on by itself once the cause is gone.");
    List<String> dropped =
        estate.streams().stream()
            .filter(one -> one.step() != Step.NONE && one.step().isBefore(until))
            .map(Estate.Member::stream)
            .toList();
    if (!dropped.isEmpty()) {
      throw Refusal.conflict(
          "A rollback took %s out of the job. Run this again to go on."
              .formatted(Objections.some(dropped)));
    }
  }

  /** A full look asks every partition, so brief ones watch for the end in between. */
  private Estate lookNowAndThen() {
    long began = System.nanoTime();
    Waiting.poll(
        () -> look(true), brief -> isAtRest(brief) || System.nanoTime() - began > FULL_LOOK_NANOS);
    Estate estate = look(false);
    progress(EstateText.summary(estate));
    return estate;
  }

  private Estate look(boolean brief) {
    return client()
        .callPatiently(EstateRoutes.STATUS, new EstateRoutes.Shown(choice.patterns(), brief));
  }

  private static boolean isAtRest(Estate estate) {
    return estate.streams().stream()
        .allMatch(one -> one.until() == null || one.state() == State.BLOCKED);
  }

  @Override
  void runForOne() {
    if ((policy == null && !again) || policies != null) {
      throw Refusal.invalid(
          "Give one stream its policy with --policy FILE. --policies is for --match.");
    }
    if (until == Step.NONE) {
      throw Refusal.invalid("--until takes readers, writers, backfill, cutover or retire.");
    }
    String text = policy == null ? presentPolicy() : policyIn(policy);
    String last = until == Step.RETIRE ? ", and deletes its old stream" : "";
    confirmation.require("This attaches the policy to '" + stream() + "' for good" + last + ".");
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

  private String presentPolicy() {
    return Stream.of(client().callPatiently(StreamRoutes.LIST, Nothing.NOTHING))
        .filter(one -> one.name().equals(stream()))
        .flatMap(one -> Stream.ofNullable(one.policy()))
        .findAny()
        .orElseThrow(
            () ->
                Refusal.invalid(
                    "No stream '%s' has a policy. Give one with --policy FILE."
                        .formatted(stream())));
  }

  /** Beginning a step that is under way, or done, changes nothing. */
  private MigrationStatus begin(Step step, String text) {
    return switch (step) {
      case NONE, READERS ->
          client()
              .callPatiently(
                  MigrationRoutes.READERS,
                  new MigrationRoutes.Readers(
                      stream(),
                      text,
                      Reads.OPEN,
                      again ? true : null,
                      dropReadmitted ? true : null));
      case WRITERS -> client().callPatiently(MigrationRoutes.WRITERS, of());
      case BACKFILL ->
          client()
              .callPatiently(
                  MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(stream(), maxRate, false));
      case CUTOVER ->
          client()
              .callPatiently(
                  MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(stream(), null, null, true));
      case RETIRE -> client().callPatiently(MigrationRoutes.RETIRE, of());
    };
  }
}
