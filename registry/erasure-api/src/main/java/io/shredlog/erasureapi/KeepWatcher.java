package io.shredlog.erasureapi;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.cluster.marks.MovingValues;
import io.shredlog.cluster.marks.OthersValues;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.keeper.NotedDays;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerQueries;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The controller's duty of erasing kept purposes and anonymous events once their dates have come.
 */
final class KeepWatcher {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Anonymous events go by the day, and the metadata may have gone back to before any purpose. */
  private static final int LOOKS_WITH_NO_PURPOSES = 30;

  private final NodeContext node;
  private final LedgerClient ledger;
  private final Notices notices;
  private CompletableFuture<?> running = Futures.done();
  private long looks;

  private KeepWatcher(NodeContext node, LedgerClient ledger, Notices notices) {
    this.node = node;
    this.ledger = ledger;
    this.notices = notices;
  }

  static void install(NodeContext node, LedgerClient ledger) {
    var watcher = new KeepWatcher(node, ledger, new Notices(node, ledger));
    Loop loop = node.env().threads().sharedLoop();
    node.metadata().whileLeading(loop, () -> loop.every(LOOK_EVERY, watcher::look));
  }

  private void look() {
    Image image = node.metadata().image();
    if (running.isDone()
        && (image.sizeOf(PurposeNames.TABLE) > 0 || ++looks % LOOKS_WITH_NO_PURPOSES == 0)) {
      running = endDue();
      node.alarms().watch("erase what has reached its date", running);
    }
  }

  private CompletableFuture<?> endDue() {
    OptionalLong reached = node.time().reached();
    if (reached.isEmpty()) {
      return Futures.done();
    }
    long now = reached.getAsLong();
    // A drill leaves it to the cluster that owns the keepers, and so does one that is fenced.
    return ledger
        .identity()
        .handle((identity, error) -> error == null && identity.owner())
        .thenCompose(
            owns ->
                owns
                    ? CompletableFuture.allOf(endKeeps(now), new NotedDays(node).expire(now))
                    : Futures.done());
  }

  private CompletableFuture<Void> endKeeps(long reachedMillis) {
    return ledger
        .call(LedgerQueries.KEEPS_DUE, reachedMillis)
        .thenCompose(
            due ->
                due
                    ? node.metadata()
                        .witnessed()
                        .thenCompose(image -> endKeeps(reachedMillis, image))
                    : Futures.done());
  }

  private CompletableFuture<Void> endKeeps(long reachedMillis, Image image) {
    for (OthersValues.Pending one : MovingValues.pendingForOthers(image)) {
      if (!one.holders().keys().equals(Set.of(KeyMove.OWN))) {
        raiseOverdue(
            one.stream(),
            "Purposes are kept past their dates, because their keys may have other people's values. %s."
                .formatted(one.wayOn()));
        return Futures.done();
      }
    }
    List<MovingValues.Pending> pending =
        MovingValues.pending(image).stream()
            .filter(
                one ->
                    !one.move().from().equals(KeyMove.OWN) && !one.move().to().equals(KeyMove.OWN))
            .toList();
    if (pending.isEmpty()) {
      return submit(reachedMillis, null);
    }

    List<KeyMove> moves = pending.stream().map(MovingValues.Pending::move).distinct().toList();
    return ledger
        .call(LedgerQueries.KEEPS_DUE_AMID, new LedgerQueries.Dates(reachedMillis, moves))
        .thenCompose(
            due -> {
              pending.stream()
                  .filter(one -> due.awaited().contains(one.move()))
                  .forEach(this::alarmAbout);
              return due.any() ? submit(reachedMillis, moves) : Futures.done();
            });
  }

  private void alarmAbout(MovingValues.Pending pending) {
    String message =
        "The purpose %s is kept past its date, because its keys still have values of %s, which is kept longer. %s."
            .formatted(pending.move().from(), pending.move().to(), pending.wayOn());
    raiseOverdue(pending.stream(), message);
  }

  private void raiseOverdue(String stream, String message) {
    node.alarms()
        .raise(Alarm.of("keep-overdue", message).onStream(stream), LOOK_EVERY.multipliedBy(6));
  }

  private CompletableFuture<Void> submit(long reachedMillis, @Nullable List<KeyMove> moves) {
    return notices
        .contextFor(List.of())
        .thenCompose(context -> ledger.submit(new Command.EndKeeps(reachedMillis, context, moves)))
        .thenAccept(_ -> {});
  }
}
