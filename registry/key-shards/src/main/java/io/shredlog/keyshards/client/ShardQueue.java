package io.shredlog.keyshards.client;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.keyshards.Keys.Urgency;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.keyshards.shard.LookupResults;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One kind of look-up, on its way to one shard. A few questions are in flight at once, and whatever
 * arrives meanwhile shares the next, so batches grow with the load and an idle shard adds no wait.
 * Thread-safe.
 */
final class ShardQueue {
  private static final int MAX_WAITING_IDS = 1 << 20;
  private static final Duration LIVE_PATIENCE = Duration.ofSeconds(5);
  private static final Duration AFTER_BULK_TRY = Duration.ofSeconds(2);
  private static final Duration LIVE_TRY = Duration.ofSeconds(1);

  /**
   * Appends' questions mostly name a few people, and take two syncs. Waiting for an earlier one to
   * end would add up to as much again.
   */
  private static final int MOST_SMALL_IN_FLIGHT = 16;

  private final Env env;

  private final Leaders leaders;
  private final int shard;
  private final GroupId group;
  private final LookupRequest.Kind kind;
  private final Method<LookupRequest, LookupResults> method;
  private final Urgency urgency;
  private final Metadata metadata;
  private final ArrayDeque<PendingLookup> waiting = new ArrayDeque<>();
  private final @Nullable ReplicaFallback detour;
  private int waitingIds;
  private int inFlight;
  private int idsInFlight;

  ShardQueue(NodeContext node, int shard, LookupRequest.Kind kind, Urgency urgency) {
    this.env = node.env();
    this.leaders = node.leaders();
    this.shard = shard;
    this.group = GroupKind.KEY_SHARD.group(shard);
    this.kind = kind;
    this.method =
        urgency == Urgency.LIVE
            ? LookupRequest.LIVE
            : LookupRequest.amongShards(node.settings().keyShards(), LookupRequest.BULK);
    this.urgency = urgency;
    this.metadata = node.metadata();
    this.detour =
        urgency == Urgency.LIVE && kind != LookupRequest.Kind.INSPECT
            ? new ReplicaFallback(node, shard, kind == LookupRequest.Kind.CREATE)
            : null;
  }

  /** Asks about {@link LookupRequest#MAX_IDS} ids at most. */
  CompletableFuture<LookupResults> ask(KeyIds ids) {
    var ask = new PendingLookup(ids, env.clock().nanos());
    if (!enqueue(ask)) {
      return CompletableFuture.failedFuture(unreachable());
    }
    // Several requests share a question, so it is asked on behalf of none.
    RequestScope.apart(() -> dispatch(ask));
    return RequestScope.rejoin(ask.answers());
  }

  private void dispatch(PendingLookup ask) {
    if (method.equals(LookupRequest.LIVE)) {
      // It leaves from the Raft loop anyway, so a whole round of requests can share a question.
      Loop raft = env.threads().raftLoop();
      raft.executeTogether(() -> raft.executeOffBeat(this::sendWaiting));
    } else {
      sendWaiting();
    }
    if (detour != null) {
      detour.watch(ask);
    }
  }

  private synchronized boolean enqueue(PendingLookup ask) {
    if (waitingIds >= MAX_WAITING_IDS) {
      return false;
    }
    waiting.add(ask);
    waitingIds += ask.size();
    return true;
  }

  private void sendWaiting() {
    long now = env.clock().nanos();
    for (PendingLookup late = takeIfLate(now); late != null; late = takeIfLate(now)) {
      late.answers().completeExceptionally(unreachable());
    }
    for (List<PendingLookup> asks = takeQuestion(); !asks.isEmpty(); asks = takeQuestion()) {
      send(asks, Duration.ofNanos(nanosLeft(asks.getFirst(), now)));
    }
  }

  private synchronized @Nullable PendingLookup takeIfLate(long now) {
    return !waiting.isEmpty() && nanosLeft(waiting.getFirst(), now) <= 0 ? takeFirst() : null;
  }

  private Duration perTry() {
    return urgency == Urgency.LIVE ? LIVE_TRY : LookupRequest.bulkTry(metadata.image());
  }

  private long nanosLeft(PendingLookup ask, long now) {
    Duration patience = urgency == Urgency.LIVE ? LIVE_PATIENCE : perTry().plus(AFTER_BULK_TRY);
    return ask.askedNanos() + patience.toNanos() - now;
  }

  private synchronized List<PendingLookup> takeQuestion() {
    if (waiting.isEmpty() || !mayAsk()) {
      return List.of();
    }
    inFlight++;
    List<PendingLookup> asks = PendingLookup.takeQuestion(waiting);
    waitingIds -= PendingLookup.sizeOf(asks);
    idsInFlight += PendingLookup.sizeOf(asks);
    return asks;
  }

  private boolean mayAsk() {
    boolean forAppends = urgency == Urgency.LIVE && kind == LookupRequest.Kind.CREATE;
    boolean small = forAppends && idsInFlight < LookupRequest.MAX_IDS;
    return inFlight < (small ? MOST_SMALL_IN_FLIGHT : LookupRequest.MAX_IN_FLIGHT);
  }

  private PendingLookup takeFirst() {
    PendingLookup ask = waiting.removeFirst();
    waitingIds -= ask.size();
    return ask;
  }

  private void send(List<PendingLookup> asks, Duration limit) {
    var question = new LookupRequest(shard, kind, PendingLookup.idsOf(asks));
    var reply = leaders.call(group, method, question, perTry(), limit);
    reply.whenComplete(
        (answers, failure) -> {
          if (failure == null) {
            answered(asks, answers);
          } else {
            failed(asks, Refusal.of(failure));
          }
        });
  }

  private void answered(List<PendingLookup> asks, LookupResults answers) {
    land(asks, List.of());
    PendingLookup.answer(asks, answers, (_, _) -> true);
  }

  // Only the oldest ask set the time limit, so the others go round again with what time they have.
  private void failed(List<PendingLookup> asks, Refusal refusal) {
    int ended = refusal.retriable() ? 1 : asks.size();
    land(asks, asks.subList(ended, asks.size()));
    asks.subList(0, ended)
        .forEach(
            ask ->
                ask.answers().completeExceptionally(refusal.retriable() ? unreachable() : refusal));
  }

  /** A question is no longer in flight, and some of its asks are first in the queue again. */
  private void land(List<PendingLookup> asks, List<PendingLookup> again) {
    synchronized (this) {
      inFlight--;
      idsInFlight -= PendingLookup.sizeOf(asks);
      for (PendingLookup ask : again.reversed()) {
        waiting.addFirst(ask);
        waitingIds += ask.size();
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
