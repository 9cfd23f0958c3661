package io.shredlog.keyshards.client;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.keyshards.shard.LookupResults;
import io.shredlog.raft.GroupHost;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * While a shard is slow to answer one queue's look-ups, puts them to its other replicas too. Those
 * that are only about people with keys are then answered at once, and the rest go on waiting for
 * the leader. Thread-safe.
 */
final class ReplicaFallback {
  private static final Duration SLOW = Duration.ofMillis(80);
  private static final Duration TIMEOUT = Duration.ofMillis(250);

  private final NodeContext node;
  private final Env env;
  private final int shard;
  private final boolean forAppends;

  // Both are in the order of asking. The first lacks only what has been answered.
  private final ArrayDeque<PendingLookup> open = new ArrayDeque<>();
  private final ArrayDeque<PendingLookup> untried = new ArrayDeque<>();
  private boolean looking;
  private boolean inFlight;
  private int turn;

  ReplicaFallback(NodeContext node, int shard, boolean forAppends) {
    this.forAppends = forAppends;
    this.node = node;
    this.env = node.env();
    this.shard = shard;
  }

  /** Answers the ask, if the usual way is slow and another replica can. */
  void watch(PendingLookup ask) {
    synchronized (this) {
      open.add(ask);
      untried.add(ask);
      if (!looking) {
        looking = true;
        env.threads().controlLoop().after(SLOW, this::look);
      }
    }
    sendIfSlow();
  }

  private void look() {
    sendIfSlow();
    giveUpIfNotLeading();
    synchronized (this) {
      looking = !open.isEmpty();
      if (looking) {
        env.threads().controlLoop().after(SLOW.dividedBy(2), this::look);
      }
    }
  }

  /** The appends can no longer be taken here, and their producers should hear so at once. */
  private void giveUpIfNotLeading() {
    GroupHost groups = node.groups();
    if (forAppends
        && groups.isUnfitAlone()
        && groups.replicas().stream().noneMatch(replica -> replica.status().leading())) {
      var refusal = Refusal.unavailable("This node has handed over what it led. Try again.");
      slowAsks().forEach(ask -> ask.answers().completeExceptionally(refusal));
    }
  }

  private synchronized List<PendingLookup> slowAsks() {
    long now = env.clock().nanos();
    return open.stream().filter(ask -> now - ask.askedNanos() >= SLOW.toNanos()).toList();
  }

  private void sendIfSlow() {
    List<PendingLookup> asks = new ArrayList<>();
    NodeId replica = takeIfSlow(asks);
    if (replica == null) {
      return;
    }
    long sentNanos = env.clock().nanos();
    var question = new LookupRequest(shard, LookupRequest.Kind.PEEK, PendingLookup.idsOf(asks));
    env.rpc()
        .call(replica, LookupRequest.LIVE, question, TIMEOUT)
        .whenComplete(
            (answers, failure) -> {
              if (failure != null) {
                land(asks, true);
                return;
              }
              land(List.of(), env.clock().nanos() - sentNanos > SLOW.toNanos());
              PendingLookup.answer(asks, answers, ReplicaFallback::knowsEveryone);
              sendIfSlow();
            });
  }

  /** Fills the list with a question's worth of asks, and gives whom to send them to. */
  private synchronized @Nullable NodeId takeIfSlow(List<PendingLookup> asks) {
    dropAnswered(open);
    dropAnswered(untried);
    if (inFlight
        || untried.isEmpty()
        || env.clock().nanos() - open.getFirst().askedNanos() < SLOW.toNanos()) {
      return null;
    }
    Image image = node.metadata().image();
    Placement placement = Placement.find(image, GroupKind.KEY_SHARD.group(shard));
    // A replica on this node has already been asked.
    if (placement == null || placement.replicas().contains(env.self())) {
      untried.clear();
      return null;
    }
    inFlight = true;
    asks.addAll(PendingLookup.takeQuestion(untried));
    return placement.replicas().get(Math.floorMod(turn, placement.replicas().size()));
  }

  private synchronized void land(List<PendingLookup> again, boolean tryAnother) {
    inFlight = false;
    turn += tryAnother ? 1 : 0;
    again.reversed().forEach(untried::addFirst);
  }

  private static void dropAnswered(ArrayDeque<PendingLookup> asks) {
    while (!asks.isEmpty() && asks.getFirst().answers().isDone()) {
      asks.removeFirst();
    }
  }

  private static boolean knowsEveryone(PendingLookup ask, LookupResults answers) {
    return IntStream.range(0, ask.size())
        .noneMatch(index -> answers.verdict(index) == LookupResults.Verdict.NO_KEY);
  }
}
