package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.model.Migration;
import io.shredlog.partitions.Partition;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Deals out the operator's limit on a backfill equally among the nodes that have work. The leader
 * of the stream's first partition does that. Runs on the loop.
 */
final class RateBank {
  /**
   * @param everyMillis how often a node asks while it waits, the call's own time included. One that
   *     misses a turn has no share until it asks again.
   */
  record Draw(GroupId group, long everyMillis) {}

  /** Gives how many more events the asker may seal. */
  static final Method<Draw, Double> DRAW =
      Method.of("migration.draw-rate", Method.Lane.CONTROL, Draw.class, Double.class);

  /** For a call that is slower than the last. */
  private static final Duration SLACK = Duration.ofMillis(250);

  /** Who has drawn lately, and up to when. */
  private static final class Account {
    private record Drawn(long atNanos, long lapseNanos) {}

    private final Map<NodeId, Drawn> drawn = new HashMap<>();

    /** A node's share of the time since it last drew, among all that are drawing. */
    double nanosDueTo(NodeId asker, long now, long lapseNanos) {
      drawn.values().removeIf(one -> now - one.atNanos > one.lapseNanos);
      Drawn last = drawn.put(asker, new Drawn(now, lapseNanos));
      return last == null ? 0 : (double) (now - last.atNanos) / drawn.size();
    }
  }

  private final NodeContext node;
  private final Histories histories;
  private final Map<String, Account> accounts = new HashMap<>();

  RateBank(NodeContext node, Histories histories) {
    this.node = node;
    this.histories = histories;
  }

  void serve(Loop loop) {
    node.env().rpc().serve(DRAW, (from, request) -> loop.submit(() -> draw(from, request)));
  }

  private double draw(NodeId asker, Draw request) {
    Partition partition = histories.require(request.group).partition();
    if (!partition.speaksForLog()) {
      throw Refusal.notLeader(partition.replica().status().leader());
    }
    accounts.keySet().removeIf(stream -> rateOf(stream) == 0);
    long lapse = Duration.ofMillis(2 * request.everyMillis).plus(SLACK).toNanos();
    double nanos =
        accounts
            .computeIfAbsent(partition.streamId(), _ -> new Account())
            .nanosDueTo(asker, node.env().clock().nanos(), lapse);
    return nanos * (double) rateOf(partition.streamId()) / (double) Duration.ofSeconds(1).toNanos();
  }

  private long rateOf(String streamId) {
    Migration migration = Migration.find(node.metadata().image(), streamId);
    return migration == null || !migration.backfilling() ? 0 : migration.orders().maxRate();
  }
}
