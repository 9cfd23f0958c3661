package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.MigrationRecord;
import io.shredlog.migration.history.RangeFiles;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.history.RangeTransfer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a task's result to the leader, and a sealed file first to a majority. A file is offered for
 * as long as it is of use: sealing the range again would only leave another beside it, since no
 * replica may delete one whose note could be on its way.
 */
final class Deliveries {
  private static final Duration REST = Duration.ofSeconds(1);

  /** Peers can't tell this replica that its own file is the damaged one. */
  private static final Duration READ_BACK_PERIOD = Duration.ofMinutes(1);

  private final NodeContext node;
  private final Loop loop;
  private final RangeTransfer shipping;

  Deliveries(NodeContext node, Loop loop, RangeTransfer shipping) {
    this.node = node;
    this.loop = loop;
    this.shipping = shipping;
  }

  /** {@code stalled} runs on the loop after each offer of a file that has come to nothing. */
  CompletableFuture<?> deliver(
      History history, Task task, @Nullable MigrationRecord note, Runnable stalled) {
    if (!(note instanceof MigrationRecord.Sealed sealed)) {
      return finish(history, task, note);
    }
    return Repeat.on(
        loop,
        () ->
            awaitsFile(history, sealed.file())
                ? offer(history, task, sealed)
                    .thenApply(_ -> false)
                    .exceptionallyComposeAsync(
                        error -> afterFailure(history, sealed.file(), error, stalled), loop)
                : finish(history, task, null).thenApply(_ -> false));
  }

  /** False once the range has a file. Refuses if this one is of no use for another reason. */
  private boolean awaitsFile(History history, RangeRef file) {
    BackfillState build = history.build(file.generation());
    if (build == null || build.round() != file.round() || history.isClosed()) {
      throw Refusal.conflict("The migration has moved on.");
    }
    if (build.ranges().get(file.index()).file() != null) {
      return false;
    }
    if (TaskDispatcher.policyVersion(history.partition().state()) != file.policyVersion()) {
      throw Refusal.conflict("The policy has been amended.");
    }
    return true;
  }

  private CompletableFuture<Nothing> offer(
      History history, Task task, MigrationRecord.Sealed sealed) {
    return node.alarms()
        .watch(
            "copy a sealed range of " + history.partition().id(),
            shipping
                .spread(history, sealed.file())
                .thenCompose(holders -> finish(history, task, sealed.heldBy(holders))));
  }

  private CompletableFuture<Boolean> afterFailure(
      History history, RangeRef file, Throwable error, Runnable stalled) {
    if (!(Futures.cause(error) instanceof Refusal)) {
      return CompletableFuture.failedFuture(error);
    }
    if (!awaitsFile(history, file)) {
      return Repeat.AGAIN;
    }
    stalled.run();
    RangeFiles files = history.rangeFiles();
    CompletableFuture<Void> sound =
        files.wasReadBackWithin(READ_BACK_PERIOD, file)
            ? Futures.done()
            : node.env().threads().chores().run(() -> files.readBack(file));
    return sound.thenCompose(_ -> loop.sleep(REST)).thenApply(_ -> true);
  }

  private CompletableFuture<Nothing> finish(
      History history, Task task, @Nullable MigrationRecord note) {
    return node.leaders()
        .call(history.group(), Task.FINISH, new Task.Result(history.group(), task, note));
  }
}
