package io.shredlog.migration.control;

import io.shredlog.cluster.GatheredEdits;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.ScheduledRun;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes each {@link ScheduledRun} through its steps, as an operator would. It goes by the metadata
 * alone, so any node can take over at any moment. Runs on the loop.
 */
final class RunDriver {
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** What is busy while backfills are being chosen, or the finished job forgotten. */
  private static final String THE_JOB = "";

  private final NodeContext node;
  private final Loop loop;
  private final MigrationAdmin admin;
  private final GatheredEdits edits;
  private final Set<String> busy = new HashSet<>();
  private boolean driving;
  private boolean lookIsDue;

  RunDriver(NodeContext node, Loop loop, MigrationAdmin admin) {
    this.node = node;
    this.loop = loop;
    this.admin = admin;
    this.edits = new GatheredEdits(node.metadata(), loop);
  }

  Timer start() {
    driving = true;
    Timer watch = node.metadata().watch(loop, _ -> lookSoon());
    return () -> {
      driving = false;
      watch.cancel();
    };
  }

  private void lookSoon() {
    if (!lookIsDue && node.metadata().image().sizeOf(ScheduledRun.TABLE) > 0) {
      lookIsDue = true;
      loop.execute(this::look);
    }
  }

  private void look() {
    lookIsDue = false;
    if (!driving) {
      return;
    }
    Image image = node.metadata().image();
    Map<ScheduledRun, Migration> open = new LinkedHashMap<>();
    image
        .all(ScheduledRun.TABLE)
        .forEach(run -> run.unfinished(image).ifPresent(migration -> open.put(run, migration)));
    if (open.isEmpty()) {
      forTheJob(() -> node.metadata().update(RunDriver::forgetIfFinished));
      return;
    }
    open.entrySet()
        .removeIf(entry -> entry.getKey().paused() || entry.getValue().orders().paused());
    var unsealed = new ArrayList<ScheduledRun>();
    open.forEach(
        (run, migration) -> {
          if (busy.contains(run.streamId())) {
            return;
          }
          if (migration.stage() == Stage.ATTACHED) {
            unsealed.add(run);
          } else if (awaitsCutover(image, run, migration.stage())) {
            attempt(run, admin.verified(run.stream()).thenCompose(survey -> finish(run, survey)));
          }
        });
    if (!unsealed.isEmpty()) {
      CompletableFuture<?> noted = node.streams().restoreGuard().notePolicies();
      unsealed.forEach(run -> attempt(run, noted.thenCompose(_ -> take(run, Steps::writers))));
    }
    var turns = new BackfillTurns(node, image, open);
    if (turns.mayChange()) {
      forTheJob(
          () ->
              turns
                  .next()
                  .thenCompose(
                      rates ->
                          Futures.all(
                              rates.entrySet().stream()
                                  .map(
                                      turn ->
                                          take(
                                              turn.getKey(),
                                              steps -> steps.backfill(turn.getValue(), null)))
                                  .toList())));
    }
  }

  /** A consumer that appears during retirement's checks is moved as the others were. */
  private static boolean awaitsCutover(Rows rows, ScheduledRun run, Stage stage) {
    return stage.isWithin(Stage.VERIFIED, Stage.MOVING)
        || (stage == Stage.CHECKING
            && (run.until() == Step.CUTOVER
                || !Steps.unmoved(rows, StreamInfo.require(rows, run.stream())).isEmpty()));
  }

  private CompletableFuture<Void> finish(ScheduledRun run, MigrationState survey) {
    return take(run, admin.cutoverOf(survey, null))
        .thenCompose(_ -> admin.enforceIfSealed(run.stream(), null))
        .thenCompose(
            _ ->
                run.until() == Step.RETIRE
                    ? take(run, steps -> steps.retire(survey.migration().orders().round()))
                    : edits.update(tx -> endCutover(tx, run)));
  }

  /** A consumer that has appeared meanwhile is moved first. */
  private static void endCutover(MetadataEdit tx, ScheduledRun run) {
    if (stands(tx, run) && Steps.unmoved(tx, StreamInfo.require(tx, run.stream())).isEmpty()) {
      run.cutOver().saveIn(tx);
    }
  }

  /** Does nothing if the run has meanwhile been paused, rolled back or ordered afresh. */
  private CompletableFuture<Void> take(ScheduledRun run, Consumer<Steps> step) {
    long now = node.env().clock().epochMillis();
    return edits.update(
        tx -> {
          if (stands(tx, run)) {
            step.accept(new Steps(tx, run.stream(), run.by(), now));
            tx.hurry();
          }
        });
  }

  private static boolean stands(Rows rows, ScheduledRun run) {
    return run.equals(rows.get(ScheduledRun.TABLE, run.streamId()))
        && run.unfinished(rows).isPresent();
  }

  private void attempt(ScheduledRun run, CompletableFuture<Void> work) {
    occupy(
        run.streamId(),
        work.thenCompose(_ -> note(run, null))
            .exceptionallyCompose(
                error -> {
                  Refusal refusal = Refusal.of(error);
                  return note(run, refusal.retriable() ? run.problem() : refusal.getMessage())
                      .thenCompose(_ -> loop.sleep(RETRY));
                }));
  }

  private CompletableFuture<Void> note(ScheduledRun run, @Nullable String problem) {
    return Objects.equals(problem, run.problem())
        ? Futures.done()
        : edits.update(
            tx -> {
              if (stands(tx, run)) {
                run.with(run.paused(), problem).saveIn(tx);
              }
            });
  }

  private void forTheJob(Supplier<CompletableFuture<?>> work) {
    if (!busy.contains(THE_JOB)) {
      occupy(
          THE_JOB,
          node.alarms()
              .watch("go on with the job of migrations", work.get())
              .thenCompose(_ -> loop.sleep(RETRY.dividedBy(4))));
    }
  }

  private void occupy(String what, CompletableFuture<?> work) {
    busy.add(what);
    work.whenComplete(
        (_, error) ->
            loop.after(
                error == null ? Duration.ZERO : RETRY,
                () -> {
                  busy.remove(what);
                  lookSoon();
                }));
  }

  private static void forgetIfFinished(MetadataEdit tx) {
    List<ScheduledRun> runs = tx.all(ScheduledRun.TABLE);
    if (runs.stream().allMatch(run -> run.unfinished(tx).isEmpty())) {
      runs.forEach(run -> ScheduledRun.remove(tx, run.streamId()));
    }
  }
}
