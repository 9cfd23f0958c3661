package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.model.Migration;
import io.shredlog.partitions.Partition;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Deals out the operator's limit on a backfill to whichever nodes have work. The leader of the
 * stream's first partition does that. Runs on the loop.
 */
final class RateBank {
  /**
   * @param everyMillis how often a node asks while it waits. No more than two such periods' credit
   *     is saved up.
   */
  record Draw(GroupId group, double events, long everyMillis) {}

  /** Gives how many of the events may be sealed. */
  static final Method<Draw, Double> DRAW =
      Method.of("migration.draw-rate", Method.Lane.CONTROL, Draw.class, Double.class);

  private record Account(double credit, long atNanos) {}

  private final NodeContext node;
  private final Histories histories;
  private final Map<String, Account> accounts = new HashMap<>();

  RateBank(NodeContext node, Histories histories) {
    this.node = node;
    this.histories = histories;
  }

  void serve(Loop loop) {
    node.env().rpc().serve(DRAW, (_, request) -> loop.submit(() -> draw(request)));
  }

  private double draw(Draw request) {
    Partition partition = histories.require(request.group).partition();
    if (!partition.replica().hasLeaderLease()) {
      throw Refusal.notLeader(partition.replica().status().leader());
    }
    long now = node.env().clock().nanos();
    accounts.keySet().removeIf(stream -> rateOf(stream) == 0);
    Account last = accounts.getOrDefault(partition.streamId(), new Account(0, now));
    double perNano = (double) rateOf(partition.streamId()) / Duration.ofSeconds(1).toNanos();
    double most = perNano * Duration.ofMillis(2 * request.everyMillis).toNanos();
    double credit = Math.min(most, last.credit + perNano * (now - last.atNanos));
    double given = Math.min(credit, request.events);
    accounts.put(partition.streamId(), new Account(credit - given, now));
    return given;
  }

  private long rateOf(String streamId) {
    Migration migration = Migration.find(node.metadata().image(), streamId);
    return migration == null || !migration.backfilling() ? 0 : migration.orders().maxRate();
  }
}
