package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.placement.OldImages;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.NotedCopies;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Awaited;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The controller's duty of declaring people erased. */
public final class ErasureWatcher implements Timer {
  private static final Duration WHILE_BLOCKED = Duration.ofMillis(100);
  private static final Duration RETRY_AFTER = Duration.ofMillis(500);
  private static final Duration ALARM_EVERY = Duration.ofSeconds(2);

  private final NodeContext node;
  private final LedgerClient ledger;
  private final NotedCopies noted;
  private final Loop loop;
  private final Timer alarms;
  private final CompletableFuture<Void> firstCheck = new CompletableFuture<>();
  private CompletableFuture<?> listing = Futures.done();
  private boolean cancelled;
  private boolean owner;

  private ErasureWatcher(NodeContext node, LedgerClient ledger, Loop loop) {
    this.node = node;
    this.ledger = ledger;
    this.noted = new NotedCopies(node, ledger);
    this.loop = loop;
    this.owner = node.settings().borrowedKeepers().isEmpty();
    this.alarms = loop.every(ALARM_EVERY, this::checkAlarms);
  }

  public static void install(NodeContext node, LedgerClient ledger) {
    Loop loop = node.env().threads().sharedLoop();
    node.metadata()
        .whileLeading(
            loop,
            () -> {
              var watcher = new ErasureWatcher(node, ledger, loop);
              node.alarms().expect(watcher.firstCheck);
              watcher.awaitOwnership();
              return watcher;
            });
  }

  @Override
  public void cancel() {
    cancelled = true;
    alarms.cancel();
    firstCheck.complete(null);
  }

  // A drill makes no claim: one that was delayed past its takeover would have missed the old
  // cluster's copies.
  private void awaitOwnership() {
    if (owner) {
      Futures.forward(new ErasureAlarms(node, ledger).check(true), firstCheck);
      follow(0);
    } else if (!cancelled) {
      loop.when(
          ledger.identity().thenCompose(identity -> inheritIf(identity.owner())),
          owns -> {
            owner = owns;
            if (!owns) {
              firstCheck.complete(null);
            }
            loop.after(RETRY_AFTER, this::awaitOwnership);
          },
          _ -> loop.after(RETRY_AFTER, this::awaitOwnership));
    }
  }

  private CompletableFuture<Boolean> inheritIf(boolean owns) {
    var keepers = node.leaders().keepers().hosts();
    return (owns
            ? node.metadata().update(tx -> InheritedKeepers.record(tx, keepers))
            : Futures.done())
        .thenApply(_ -> owns);
  }

  private void follow(long erased) {
    if (cancelled) {
      return;
    }
    loop.when(
        ledger
            .call(LedgerQueries.PROGRESS, new Awaited(erased + 1, ErasureState.KEY_DESTROYED))
            .thenCompose(
                progress -> node.alarms().watch("declare people erased", advance(progress))),
        this::follow,
        error -> {
          // A cluster that has been taken over has no say.
          if (Refusal.of(error).kind() == Refusal.Kind.DENIED) {
            cancel();
          }
          loop.after(RETRY_AFTER, () -> follow(erased));
        });
  }

  // The copies are read after the watermark. A copy is listed before it holds anything, so none
  // that existed when these keys were destroyed can be missed.
  private CompletableFuture<Long> advance(Progress progress) {
    long erased = progress.erased();
    if (Copies.erasableThrough(node.metadata().image(), progress) <= erased) {
      var pause = progress.keyDestroyed() > erased ? loop.sleep(WHILE_BLOCKED) : Futures.done();
      return pause.thenApply(_ -> erased);
    }
    return noted
        .listAll()
        .thenCompose(_ -> node.metadata().witnessed())
        .thenCompose(
            image ->
                OldImages.review(node, image, true)
                    .thenCompose(
                        changed ->
                            changed
                                ? CompletableFuture.completedFuture(erased)
                                : declareErased(image, progress)));
  }

  private CompletableFuture<Long> declareErased(Rows rows, Progress progress) {
    long through = Math.max(progress.erased(), Copies.erasableThrough(rows, progress));
    return ledger
        .submit(new Command.Erased(through, Copies.writtenOff(rows, through)))
        .thenApply(_ -> through);
  }

  private void checkAlarms() {
    if (owner) {
      new ErasureAlarms(node, ledger).check(false);
      listing =
          listing.isDone()
              ? noted
                  .listAll()
                  .thenCompose(_ -> OldImages.review(node, node.metadata().image(), false))
              : listing;
    }
  }
}
