package io.shredlog.backup.server;

import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The chunks that a leader is making for backups. Sealing one is work of low priority, which may
 * outlast any call, so a call that is repeated joins the first. Thread-safe.
 */
final class PendingChunks {
  /** Within a try's time limit, with room for a busy node's delays. */
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(4);

  /** How long a finished chunk waits for the next call. */
  private static final Duration KEPT_FOR = Duration.ofSeconds(30);

  private static final Duration LONGEST = Duration.ofMinutes(15);

  private record Key(String backup, String streamId, int partition, long offset) {}

  private final Loop loop;
  private final Function<EventsFrom, CompletableFuture<Events>> reader;
  private final Map<Key, CompletableFuture<Events>> reads = new ConcurrentHashMap<>();

  PendingChunks(Loop loop, Function<EventsFrom, CompletableFuture<Events>> reader) {
    this.loop = loop;
    this.reader = reader;
  }

  /** Whether an answer only says that the chunk is still being made. */
  static boolean isUnfinished(Events answer) {
    return answer.bytes().length == 0 && answer.to() == answer.from();
  }

  /** The chunk or, if the caller knows what that means and it takes long, an unfinished answer. */
  CompletableFuture<Events> join(EventsFrom asked, boolean mayBeUnfinished) {
    var key =
        new Key(
            asked.place().backup(),
            asked.place().stream().info().id(),
            asked.place().partition(),
            asked.offset());
    var fresh = new CompletableFuture<Events>();
    CompletableFuture<Events> earlier = reads.putIfAbsent(key, fresh);
    CompletableFuture<Events> read = earlier == null ? fresh : earlier;
    if (earlier == null) {
      begin(key, asked, fresh);
    }
    var answer = new CompletableFuture<Events>();
    var unfinished = new Events(asked.offset(), asked.offset(), new byte[0]);
    Timer timer =
        mayBeUnfinished ? loop.after(ANSWER_WITHIN, () -> answer.complete(unfinished)) : () -> {};
    read.whenComplete(
        (chunk, error) -> {
          timer.cancel();
          if (error == null ? answer.complete(chunk) : answer.completeExceptionally(error)) {
            reads.remove(key, read);
          }
        });
    return answer;
  }

  private void begin(Key key, EventsFrom asked, CompletableFuture<Events> read) {
    String tooSlow =
        "Partition %d of '%s' has taken %d minutes over one chunk. Its leader is too busy, or can't get keys. See `shredlog alarms`."
            .formatted(key.partition, asked.place().stream().info().name(), LONGEST.toMinutes());
    Timer limit = loop.after(LONGEST, () -> read.completeExceptionally(Refusal.conflict(tooSlow)));
    Futures.forward(Futures.done().thenCompose(_ -> reader.apply(asked)), read);
    read.whenComplete(
        (_, _) -> {
          limit.cancel();
          // The task must not hold the chunk, which most often has been sent by then.
          loop.after(KEPT_FOR, () -> reads.computeIfPresent(key, (_, r) -> r.isDone() ? null : r));
        });
  }
}
