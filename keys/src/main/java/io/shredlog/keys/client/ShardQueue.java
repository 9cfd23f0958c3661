package io.shredlog.keys.client;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Leaders;
import io.shredlog.consensus.GroupId;
import io.shredlog.keys.Keys.Urgency;
import io.shredlog.keys.shard.Answers;
import io.shredlog.keys.shard.Question;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.Refusal;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One kind of look-up, on its way to one shard. A few questions are in flight at once, and whatever
 * arrives meanwhile shares the next, so batches grow with the load and an idle shard adds no wait.
 */
final class ShardQueue {
  private static final int MAX_IN_FLIGHT = 4;
  private static final int MAX_WAITING_IDS = 1 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration LIVE_TRY = Duration.ofSeconds(1);
  private static final Duration BULK_TRY = Duration.ofSeconds(3);

  private record Ask(long[] ids, long deadlineNanos, CompletableFuture<Answers> answers) {}

  private final Env env;
  private final Loop loop;
  private final Leaders leaders;
  private final int shard;
  private final GroupId group;
  private final Question.Kind kind;
  private final Urgency urgency;
  private final ArrayDeque<Ask> waiting = new ArrayDeque<>();
  private int waitingIds;
  private int inFlight;

  ShardQueue(Env env, Loop loop, Leaders leaders, int shard, Question.Kind kind, Urgency urgency) {
    this.env = env;
    this.loop = loop;
    this.leaders = leaders;
    this.shard = shard;
    this.group = GroupKind.KEY_SHARD.group(shard);
    this.kind = kind;
    this.urgency = urgency;
  }

  /** Asks about {@link Question#MAX_IDS} ids at most. Any thread may call it. */
  CompletableFuture<Answers> ask(long[] ids) {
    var ask = new Ask(ids, env.clock().nanos() + PATIENCE.toNanos(), new CompletableFuture<>());
    loop.execute(() -> enqueue(ask));
    return ask.answers;
  }

  private void enqueue(Ask ask) {
    if (waitingIds >= MAX_WAITING_IDS) {
      ask.answers.completeExceptionally(unreachable());
    } else {
      waiting.add(ask);
      waitingIds += ask.ids.length / 2;
      sendWaiting();
    }
  }

  private void sendWaiting() {
    long now = env.clock().nanos();
    while (!waiting.isEmpty() && waiting.getFirst().deadlineNanos - now <= 0) {
      takeFirst().answers.completeExceptionally(unreachable());
    }
    while (!waiting.isEmpty() && inFlight < MAX_IN_FLIGHT) {
      var asks = new ArrayList<Ask>();
      int longs = 0;
      do {
        asks.add(takeFirst());
        longs += asks.getLast().ids.length;
      } while (!waiting.isEmpty() && longs + waiting.getFirst().ids.length <= 2 * Question.MAX_IDS);
      send(asks, longs, Duration.ofNanos(asks.getFirst().deadlineNanos - now));
    }
  }

  private Ask takeFirst() {
    Ask ask = waiting.removeFirst();
    waitingIds -= ask.ids.length / 2;
    return ask;
  }

  private void send(List<Ask> asks, int longs, Duration limit) {
    var ids = LongBuffer.allocate(longs);
    asks.forEach(ask -> ids.put(ask.ids));
    var question = new Question(shard, kind, ids.array());
    inFlight++;
    loop.when(
        urgency == Urgency.LIVE
            ? leaders.call(group, Question.LIVE, question, LIVE_TRY, limit)
            : leaders.call(group, Question.BULK, question, BULK_TRY, limit),
        answers -> answered(asks, answers),
        failure -> failed(asks, Refusal.of(failure)));
  }

  private void answered(List<Ask> asks, Answers answers) {
    inFlight--;
    sendWaiting();
    int first = 0;
    for (Ask ask : asks) {
      int count = ask.ids.length / 2;
      ask.answers.complete(asks.size() == 1 ? answers : answers.take(first, count));
      first += count;
    }
  }

  // Only the oldest ask set the time limit, so the others go round again with what time they have.
  private void failed(List<Ask> asks, Refusal refusal) {
    inFlight--;
    long now = env.clock().nanos();
    for (int i = asks.size() - 1; i >= 0; i--) {
      Ask ask = asks.get(i);
      if (i > 0 && refusal.retriable() && ask.deadlineNanos - now > 0) {
        waiting.addFirst(ask);
        waitingIds += ask.ids.length / 2;
      } else {
        ask.answers.completeExceptionally(refusal.retriable() ? unreachable() : refusal);
      }
    }
    sendWaiting();
  }

  private Refusal unreachable() {
    return Refusal.unavailable(
        "Key shard %d did not answer in time. See `shredlog cluster status`, and try again."
            .formatted(shard));
  }
}
