package io.shredlog.migration.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.migration.model.Hosts;
import io.shredlog.migration.model.Migration;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * Holds this node's sealing of one stream to what it gets of the operator's limit from the {@link
 * RateBank}. Runs on the loop.
 */
final class RateLimit {
  private static final long LEAST_TICK_MILLIS = 50;

  private record Waiter(long events, CompletableFuture<Void> admitted) {
    void refuse() {
      admitted.completeExceptionally(Refusal.conflict("The backfill has stopped."));
    }
  }

  private final NodeContext node;
  private final Loop loop;
  private final String streamId;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private double credit;
  private long lastDrawNanos;
  private long hostsAtVersion = -1;
  private long hosts = 1;

  RateLimit(NodeContext node, Loop loop, String streamId) {
    this.node = node;
    this.loop = loop;
    this.streamId = streamId;
  }

  boolean applies() {
    return share() != 0;
  }

  /** How many ranges are worth sealing at once. */
  long mostSealers() {
    double share = share();
    return share == 0 ? Long.MAX_VALUE : Migration.Orders.sealersAt((long) share);
  }

  /** Corrects what was admitted, once the true count is known. It may be negative. */
  void refund(long events) {
    if (applies()) {
      credit += events;
    }
  }

  /** Completes when that many more events may be sealed. */
  CompletableFuture<Void> admit(long events) {
    if (!applies()) {
      return Futures.done();
    }
    var admitted = new CompletableFuture<Void>();
    waiters.add(new Waiter(events, admitted));
    if (waiters.size() == 1) {
      loop.after(period(), this::tick);
    }
    return admitted;
  }

  /** However many nodes there are, the bank is asked at most a thousand times a second. */
  private Duration period() {
    return Duration.ofMillis(Math.max(LEAST_TICK_MILLIS, hosts));
  }

  private void tick() {
    draw().exceptionally(_ -> 0.0).thenAcceptAsync(this::spend, loop);
  }

  private CompletableFuture<Double> draw() {
    var image = node.metadata().image();
    StreamInfo stream = StreamInfo.withId(image, streamId);
    double share = share();
    double wanted = waiters.stream().mapToLong(Waiter::events).sum() - credit;
    if (stream == null || share == 0 || wanted <= 0) {
      return CompletableFuture.completedFuture(0.0);
    }
    var request = new RateBank.Draw(stream.group(0), period().plusNanos(lastDrawNanos).toMillis());
    long began = node.env().clock().nanos();
    return node.leaders()
        .call(request.group(), RateBank.DRAW, request)
        .thenApplyAsync(
            drawn -> {
              lastDrawNanos = node.env().clock().nanos() - began;
              return drawn;
            },
            loop);
  }

  private void spend(double drawn) {
    boolean lifted = !applies();
    Migration migration = Migration.find(node.metadata().image(), streamId);
    boolean paused = migration != null && migration.orders().paused();
    credit += drawn;
    while (!waiters.isEmpty() && (lifted || credit >= waiters.element().events)) {
      Waiter waiter = waiters.remove();
      credit = lifted ? 0 : credit - waiter.events;
      loop.execute(paused ? waiter::refuse : () -> waiter.admitted.complete(null));
    }
    if (!waiters.isEmpty()) {
      loop.after(period(), this::tick);
    }
  }

  /** An equal share of the limit in events a second, or 0 for no limit. */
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
