package io.shredlog.keyshards.shard;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keyshards.ledger.LedgerView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The slots of one shard that the keepers know to have been given out, as far as one replica has
 * heard. No other key may leave it: a rollback could lose that key unnoticed, and an erasure would
 * then miss its copies. Thread-safe.
 */
final class RecordedSlots {
  private static final Method<News, Nothing> TELL =
      Method.of("keys.recorded", Method.Lane.APPEND, News.class, Nothing.class);

  /** A replica that has had no news of its newest keys for this long asks the keepers. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** News costs a packet for each member, and one that lacks it only asks the leader. */
  private static final Duration NEWS_GAP = Duration.ofMillis(50);

  private record News(int shard, long nextSlot) {}

  private final NodeContext node;
  private final LedgerView view;
  private final int shard;
  private final AtomicLong nextSlot = new AtomicLong();
  private final AtomicBoolean resting = new AtomicBoolean();
  private final AtomicBoolean leaderIsSlow = new AtomicBoolean();

  // Of the loop that calls catchUp.
  private CompletableFuture<?> asking = Futures.done();
  private long lastSeen;
  private long askAtNanos;

  RecordedSlots(NodeContext node, LedgerView view, int shard) {
    this.node = node;
    this.view = view;
    this.shard = shard;
    askAtNanos = node.env().clock().nanos();
  }

  static void serve(NodeContext node, HostedShards hosted) {
    node.env()
        .rpc()
        .serve(
            TELL,
            (_, news) -> {
              ShardMachine shard = hosted.find(news.shard());
              if (shard != null) {
                shard.recordedSlots().raise(news.nextSlot());
              }
              return CompletableFuture.completedFuture(Nothing.NOTHING);
            });
  }

  /** Whether a key in that slot may be handed out. */
  boolean include(long slot) {
    return slot < nextSlot.get() || !view.recordsExtents();
  }

  /** Takes what the keepers have told the leader here, and passes it on to the other members. */
  void announce(ShardExtent furthest, List<NodeId> members) {
    if (raise(furthest.nextSlot())) {
      tellUnlessResting(members);
    }
  }

  private void tellUnlessResting(List<NodeId> members) {
    if (resting.getAndSet(true)) {
      return;
    }
    var news = new News(shard, nextSlot.get());
    members.stream()
        .filter(member -> !member.equals(node.env().self()))
        .forEach(member -> node.env().rpc().send(member, TELL, news));
    Runnable rested =
        () -> {
          resting.set(false);
          if (nextSlot.get() > news.nextSlot()) {
            tellUnlessResting(members);
          }
        };
    node.env().threads().raftLoop().after(NEWS_GAP, rested);
  }

  /** News may then never come, so {@link #catchUp} doesn't wait for it. */
  void noteSlowLeader() {
    leaderIsSlow.set(true);
  }

  /**
   * Makes up for news that was missed, or that waits behind a record. Called often, on one loop.
   */
  void catchUp(ShardTable table, long nowNanos) {
    boolean due = leaderIsSlow.getAndSet(false) || nowNanos - askAtNanos >= 0;
    boolean whole = include(table.nextSlot() - 1);
    if (nextSlot.get() != lastSeen || (whole && lastSeen > 0)) {
      lastSeen = nextSlot.get();
      askAtNanos = nowNanos + PATIENCE_NANOS;
    } else if (!whole && asking.isDone() && due) {
      askAtNanos = nowNanos + PATIENCE_NANOS;
      asking =
          view.ledger()
              .witness(shard, ShardExtent.EMPTY)
              .thenAccept(furthest -> raise(furthest.nextSlot()));
    }
  }

  private boolean raise(long slot) {
    return nextSlot.getAndAccumulate(slot, Math::max) < slot;
  }
}
