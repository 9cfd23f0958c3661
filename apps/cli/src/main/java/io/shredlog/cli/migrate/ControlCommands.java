package io.shredlog.cli.migrate;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.shredlog.cli.Confirmation;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.migration.api.Estate;
import io.shredlog.migration.api.EstateRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Watching, pausing and undoing a migration. */
final class ControlCommands {
  private ControlCommands() {}

  @Command(
      name = "status",
      description =
          "Show where a migration stands, and what it waits for. With no stream, show them all.")
  static final class Status extends MigrationCommand.OfOneOrMany {
    /** The estate, and what an erasure that was requested now would wait for. */
    record Whole(@JsonUnwrapped Estate estate, List<String> erasureWouldWaitFor) {}

    @Override
    void runForMany() {
      Estate estate =
          client().call(EstateRoutes.STATUS, new EstateRoutes.Shown(choice.anyPatterns(), null));
      List<String> waits = obstacles();
      print(
          new Whole(estate, waits),
          () ->
              EstateText.of(estate)
                  + (waits.isEmpty()
                      ? "\nNo copy would hold an erasure up."
                      : "\nAn erasure would wait for:\n" + String.join("\n", waits).indent(2)));
    }

    private List<String> obstacles() {
      try {
        return client().call(CopyHandler.OBSTACLES, Nothing.NOTHING).waitingFor();
      } catch (Refusal unanswered) {
        return List.of("an answer that did not come: " + unanswered.getMessage());
      }
    }

    @Override
    void runForOne() {
      show(client().call(MigrationRoutes.STATUS, of()));
    }
  }

  @Command(name = "pause", description = "Stop the backfill, and refuse cutovers, until resumed.")
  static final class Pause extends MigrationCommand.OfOneOrMany {
    @Override
    void runForMany() {
      show(
          client().callPatiently(EstateRoutes.PAUSE, new EstateRoutes.Matching(choice.patterns())));
    }

    @Override
    void runForOne() {
      show(client().callPatiently(MigrationRoutes.PAUSE, of()));
    }
  }

  @Command(name = "resume", description = "Go on with a paused migration.")
  static final class Resume extends MigrationCommand.OfOneOrMany {
    @Override
    void runForMany() {
      show(
          client()
              .callPatiently(EstateRoutes.RESUME, new EstateRoutes.Matching(choice.patterns())));
    }

    @Override
    void runForOne() {
      show(client().callPatiently(MigrationRoutes.RESUME, of()));
    }
  }

  @Command(
      name = "accept-loss",
      description =
          "Let erasures go on, though they destroy values that are under the wrong person's key.")
  static final class AcceptLoss extends MigrationCommand.OfOne {
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      confirmation.require(
          "Erasures may then destroy values of living people in '%s', even under a legal hold."
              .formatted(stream()));
      show(client().callPatiently(MigrationRoutes.ACCEPT_LOSS, of()));
    }
  }

  @Command(
      name = "rollback",
      description =
          "Undo the present step: move consumers back or, before any cutover, discard the backfill.")
  static final class Rollback extends MigrationCommand.OfOne {
    @Option(names = "--consumer", paramLabel = "NAME", description = "Move only this one back.")
    @Nullable List<String> consumers;

    @Option(names = "--backfill", description = "Undo both the cutover and the backfill.")
    boolean backfill;

    // Taken for the sake of scripts. A rollback loses no data, so it never asks.
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() {
      var request = new MigrationRoutes.Rollback(stream, consumers, backfill);
      show(client().call(MigrationRoutes.ROLLBACK, request));
    }
  }
}
