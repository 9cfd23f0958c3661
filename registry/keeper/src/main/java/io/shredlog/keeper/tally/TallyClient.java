package io.shredlog.keeper.tally;

import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.RequestScope;
import io.shredlog.env.RoundOverlap;
import io.shredlog.env.Timer;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.ledger.TallyBook;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records a node's extents in the keepers' tallies. All of its shards share each round of calls.
 * The next begins when that has ended, or has become slow. Used on the Raft loop.
 */
public final class TallyClient {
  /**
   * Those who were quickest last time are asked, and the rest only after so many usual rounds'
   * time. Where all disks are slow, a further sync would only slow them more.
   */
  private static final int ASK_ALL_AFTER_ROUNDS = 3;

  private static final long SOONEST_ASK_ALL_NANOS = Duration.ofMillis(10).toNanos();

  /** Slow keepers hold no record back for longer. */
  private static final Duration LONGEST_GAP = Duration.ofMillis(16);

  /** Where all keepers are slow, so is the ledger, and it takes more of their time. */
  private static final int GIVE_UP_AFTER_ROUNDS = 6;

  private static final long SOONEST_GIVE_UP_NANOS = Duration.ofMillis(400).toNanos();
  private static final long LATEST_GIVE_UP_NANOS = Duration.ofSeconds(2).toNanos();

  /** Answers are still heard after a round was given up, since they show that tallies work. */
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /**
   * After a failure, the tallies are left alone for so many times as long as it took, or until a
   * quorum has answered after all.
   */
  private static final int REST = 10;

  private final Env env;
  private final Loop loop;
  private final String cluster;
  private final RoundOverlap overlap = new RoundOverlap();
  private volatile TallyBook book = TallyBook.NONE;
  private List<NodeId> quickest = List.of();
  private long usualRoundNanos;
  private long restUntilNanos;
  private @Nullable Round next;

  /** The latest round, for as long as the next has to wait for it. */
  private @Nullable Round awaited;

  public TallyClient(Env env, String cluster) {
    this.env = env;
    this.cluster = cluster;
    loop = env.threads().raftLoop();
    restUntilNanos = env.clock().nanos();
  }

  /** Takes the ledger's word on the present book, from any thread. */
  public void use(TallyBook present) {
    book = present;
  }

  /**
   * Says whether a quorum has synced the extent, none of which knew of a further one. If not, the
   * ledger has to be asked.
   */
  public CompletableFuture<Boolean> record(int shard, ShardExtent extent) {
    if (!isUsable(book)) {
      return CompletableFuture.completedFuture(false);
    }
    if (next == null) {
      next = new Round();
      loop.executeGathered(this::beginNext);
    }
    ShardExtent sent = next.extents.merge(shard, extent, ShardExtent::orIfFurther);
    return sent.equals(extent) ? next.recorded.copy() : CompletableFuture.completedFuture(false);
  }

  private boolean isUsable(TallyBook some) {
    return some.takesRecords() && env.clock().nanos() - restUntilNanos >= 0;
  }

  private void beginNext() {
    Round round = next;
    if (round != null && awaited == null) {
      next = null;
      awaited = round;
      RequestScope.apart(round::begin);
    }
  }

  private final class Round {
    final Map<Integer, ShardExtent> extents = new HashMap<>();
    final CompletableFuture<Boolean> recorded = new CompletableFuture<>();
    private final List<NodeId> asked = new ArrayList<>();
    private final List<NodeId> synced = new ArrayList<>();
    private TallyBook in = TallyBook.NONE;
    private Timer late = () -> {};
    private Timer slow = () -> {};
    private Timer overdue = () -> {};
    private long beganNanos;

    /** To the furthest keeper that has answered and back, without the time of its disk. */
    private long travelNanos;

    private int failures;

    void begin() {
      in = book;
      beganNanos = env.clock().nanos();
      slow = loop.after(overlap.pays() ? RoundOverlap.GAP : LONGEST_GAP, this::makeWay);
      long limit =
          Math.clamp(
              GIVE_UP_AFTER_ROUNDS * usualRoundNanos, SOONEST_GIVE_UP_NANOS, LATEST_GIVE_UP_NANOS);
      overdue = loop.after(Duration.ofNanos(limit), this::giveUp);
      if (!isUsable(in)) {
        end(false);
      } else if (quickest.size() == in.quorum() && in.keepers().containsAll(quickest)) {
        long patience =
            Math.clamp(ASK_ALL_AFTER_ROUNDS * usualRoundNanos, SOONEST_ASK_ALL_NANOS, limit / 2);
        late = loop.after(Duration.ofNanos(patience), () -> ask(in.keepers()));
        ask(quickest);
      } else {
        ask(in.keepers());
      }
    }

    private void ask(List<NodeId> keepers) {
      var raise = new TallyCalls.Raise(cluster, in.number(), extents);
      long askedNanos = env.clock().nanos();
      for (NodeId keeper : keepers) {
        if (!recorded.isDone() && !asked.contains(keeper)) {
          asked.add(keeper);
          loop.when(
              env.rpc().call(keeper, TallyCalls.RAISE, raise, TIMEOUT),
              syncNanos -> heard(keeper, env.clock().nanos() - askedNanos - syncNanos),
              _ -> missed());
        }
      }
    }

    private void heard(NodeId keeper, long travelledNanos) {
      if (synced.size() < in.quorum()) {
        synced.add(keeper);
        travelNanos = Math.max(travelNanos, travelledNanos);
        if (synced.size() == in.quorum()) {
          quickest = synced;
          long now = env.clock().nanos();
          usualRoundNanos += (now - beganNanos - usualRoundNanos) / 8;
          overlap.took(travelNanos);
          if (recorded.isDone()) {
            restUntilNanos = now;
          }
          end(true);
        }
      }
    }

    private void missed() {
      if (++failures <= in.spare()) {
        ask(in.keepers());
      } else {
        giveUp();
      }
    }

    private void giveUp() {
      if (!recorded.isDone()) {
        long now = env.clock().nanos();
        restUntilNanos = now + REST * Math.min(now - beganNanos, SOONEST_GIVE_UP_NANOS);
        end(false);
      }
    }

    private void end(boolean succeeded) {
      late.cancel();
      slow.cancel();
      overdue.cancel();
      makeWay();
      recorded.complete(succeeded);
    }

    private void makeWay() {
      if (equals(awaited)) {
        awaited = null;
        if (next != null) {
          loop.executeGathered(TallyClient.this::beginNext);
        }
      }
    }
  }
}
