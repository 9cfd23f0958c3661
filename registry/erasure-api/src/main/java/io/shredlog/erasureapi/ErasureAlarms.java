package io.shredlog.erasureapi;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Rpc;
import io.shredlog.env.Words;
import io.shredlog.keeper.ErasureRoom;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Raises the alarms about erasures that are late, or that only an operator can finish. */
record ErasureAlarms(NodeContext node, LedgerClient ledger) {
  private static final Duration ALARM_LASTS = Duration.ofSeconds(6);
  private static final Duration OVERDUE_AFTER = Duration.ofDays(1);
  private static final Duration KEY_OVERDUE_AFTER = Duration.ofSeconds(30);
  private static final Duration ANSWERS_WITHIN = Duration.ofSeconds(1);

  /** A controller that was {@code justElected} can't yet list the nodes that are down. */
  CompletableFuture<Void> check(boolean justElected) {
    return ledger
        .progress()
        .thenCompose(
            progress -> {
              alarmIfCrowded(progress.end());
              if (progress.erased() >= progress.end()) {
                return Futures.done();
              }
              return CompletableFuture.allOf(
                  alarmIfOverdue(progress.erased(), OVERDUE_AFTER, progress, "erasure-overdue"),
                  alarmIfOverdue(
                      progress.keyDestroyed(), KEY_OVERDUE_AFTER, progress, "erasure-delayed"),
                  justElected
                      ? alarmAboutCopies(progress, this::isSilent)
                      : node.alarms()
                          .list()
                          .thenCompose(
                              raised ->
                                  alarmAboutCopies(
                                      progress,
                                      id ->
                                          CompletableFuture.completedFuture(isDown(id, raised)))));
            });
  }

  private void alarmIfCrowded(long erasureEntries) {
    Image image = node.metadata().image();
    ErasureRoom.least(image)
        .filter(room -> 4 * erasureEntries >= 3 * room.most())
        .ifPresent(
            room -> {
              String name = NodeInfo.nameOf(image, room.node());
              String message =
                  "The ledger has %,d tombstones, and %s has room for %,d. Past that, erasures are refused, and so are new people of its key shards. Raise its memory_mb."
                      .formatted(erasureEntries, name, room.most());
              node.alarms().raise(Alarm.of("ledger-large", message).about(name), ALARM_LASTS);
            });
  }

  private CompletableFuture<Void> alarmIfOverdue(
      long watermark, Duration limit, Progress progress, String kind) {
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(watermark, 1, false))
        .thenAccept(
            reply -> {
              long now = node.time().bestGuess();
              for (var story : reply.stories()) {
                if (now - story.run().waitingSinceMillis() > limit.toMillis()) {
                  List<String> reasons =
                      Copies.waitingFor(node.metadata().image(), progress, watermark + 1);
                  String message =
                      "An erasure accepted at %s is still waiting for: %s."
                          .formatted(
                              Words.time(story.run().waitingSinceMillis()),
                              String.join("; ", reasons));
                  node.alarms().raise(Alarm.of(kind, message), ALARM_LASTS);
                }
              }
            });
  }

  // A live disk that waits for its scrub needs no operator.
  private CompletableFuture<Void> alarmAboutCopies(
      Progress progress, Function<NodeId, CompletableFuture<Boolean>> isDown) {
    Image image = node.metadata().image();
    var down = new HashMap<NodeId, CompletableFuture<Boolean>>();
    var asked = new ArrayList<CompletableFuture<Void>>();
    for (PlaintextCopy copy : Copies.all(image, progress)) {
      if (progress.keyDestroyed() <= progress.erased() || !copy.holdsUp(progress.keyDestroyed())) {
        continue;
      }
      NodeId host = copy.node();
      if (!Copies.awaitsScrub(image, copy)) {
        alarmAbout(image, copy);
      } else if (host != null) {
        asked.add(
            down.computeIfAbsent(host, isDown)
                .thenAccept(
                    away -> {
                      if (away) {
                        alarmAbout(image, copy);
                      }
                    }));
      }
    }
    return Futures.all(asked).thenAccept(_ -> {});
  }

  private void alarmAbout(Image image, PlaintextCopy copy) {
    String message =
        "Erasures are held at key-destroyed by %s. See `shredlog copy list`."
            .formatted(Copies.reason(image, copy));
    var alarm = new Alarm("erasure-blocked", copy.stream(), message, null, null, copy.id());
    node.alarms().raise(alarm, ALARM_LASTS);
  }

  private CompletableFuture<Boolean> isSilent(NodeId host) {
    return node.env()
        .rpc()
        .call(host, Rpc.STEADY_TIME, Nothing.NOTHING, ANSWERS_WITHIN)
        .handle((_, error) -> error != null);
  }

  private boolean isDown(NodeId host, List<Alarm> raised) {
    String name = NodeInfo.nameOf(node.metadata().image(), host);
    return raised.stream().anyMatch(a -> a.kind().equals("node-down") && name.equals(a.subject()));
  }
}
