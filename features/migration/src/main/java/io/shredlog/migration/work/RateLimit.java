package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.migration.model.Hosts;
import io.shredlog.migration.model.Migration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** This node's share of the operator's limit on one stream's backfill. Runs on the loop. */
final class RateLimit {
  private static final Duration TICK = Duration.ofMillis(20);
  private static final double TICKS_PER_SECOND = Duration.ofSeconds(1).dividedBy(TICK);

  private record Waiter(long events, CompletableFuture<Void> admitted) {}

  private final NodeContext node;
  private final Loop loop;
  private final String streamId;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private double credit;
  private long hostsAtVersion = -1;
  private long hosts = 1;

  RateLimit(NodeContext node, Loop loop, String streamId) {
    this.node = node;
    this.loop = loop;
    this.streamId = streamId;
  }

  /** How many ranges are worth sealing at once. */
  long mostSealers() {
    double share = share();
    return share == 0 ? Long.MAX_VALUE : Migration.Orders.sealersAt((long) share);
  }

  /** Corrects what was admitted, once the true count is known. It may be negative. */
  void refund(long events) {
    if (share() != 0) {
      credit += events;
    }
  }

  /** Completes when that many more events may be sealed. */
  CompletableFuture<Void> admit(long events) {
    if (share() == 0) {
      return Futures.done();
    }
    var admitted = new CompletableFuture<Void>();
    waiters.add(new Waiter(events, admitted));
    if (waiters.size() == 1) {
      loop.after(TICK, this::tick);
    }
    return admitted;
  }

  private void tick() {
    double share = share();
    credit += share / TICKS_PER_SECOND;
    while (!waiters.isEmpty() && (share == 0 || credit >= waiters.element().events)) {
      Waiter waiter = waiters.remove();
      credit = share == 0 ? 0 : credit - waiter.events;
      loop.execute(() -> waiter.admitted.complete(null));
    }
    if (!waiters.isEmpty()) {
      loop.after(TICK, this::tick);
    }
  }

  /** Events a second for this node, or 0 for no limit. */
  private double share() {
    var image = node.metadata().image();
    Migration migration = Migration.find(image, streamId);
    if (migration == null || !migration.backfilling() || migration.orders().maxRate() == 0) {
      return 0;
    }
    if (hostsAtVersion != image.versionOf(Placement.TABLE)) {
      hostsAtVersion = image.versionOf(Placement.TABLE);
      hosts = Math.max(1, countHosts(image));
    }
    return (double) migration.orders().maxRate() / hosts;
  }

  private long countHosts(Rows rows) {
    StreamInfo stream = StreamInfo.withId(rows, streamId);
    return stream == null ? 0 : Hosts.of(rows, stream).size();
  }
}
