package io.shredlog.cluster.audit;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.audit.AuditTrail.Event;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Audit events that were committed with the change that they describe, which saves a commit of
 * their own beforehand. The controller's leader moves them to the trail.
 */
public final class PendingEvents {
  /** The image's version puts the events in order. */
  record Pending(long version, Event event) {}

  private static final Table<Pending> TABLE = new Table<>("pending-audit", Pending.class);
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final NodeContext node;
  private boolean moving;

  private PendingEvents(NodeContext node) {
    this.node = node;
  }

  static void start(NodeContext node) {
    Loop loop = node.env().threads().sharedLoop();
    var pending = new PendingEvents(node);
    node.metadata().whileLeading(loop, () -> loop.every(PERIOD, () -> pending.move(loop)));
  }

  /** Makes the event part of a transaction. */
  public static void add(NodeContext node, MetadataEdit tx, Event event) {
    if (tx.get(TABLE, event.request()) == null) {
      tx.put(TABLE, event.request(), new Pending(node.metadata().image().version(), event));
    }
  }

  /** Completes once the trail has the event of a request that this node has committed. */
  public static CompletableFuture<Void> whenMoved(NodeContext node, String request) {
    return whenMoved(node, List.of(request));
  }

  /** Completes once the trail has every event that was committed before this call. */
  static CompletableFuture<Void> whenAllMoved(NodeContext node) {
    Metadata metadata = node.metadata();
    return metadata
        .latest()
        .exceptionally(_ -> metadata.image())
        .thenCompose(
            image ->
                whenMoved(node, image.all(TABLE).stream().map(p -> p.event().request()).toList()));
  }

  private static CompletableFuture<Void> whenMoved(NodeContext node, List<String> requests) {
    Loop loop = node.env().threads().sharedLoop();
    var moved = new CompletableFuture<Void>();
    Timer watch =
        node.metadata()
            .watch(
                loop,
                image -> {
                  if (noneOf(image, requests)) {
                    moved.complete(null);
                  }
                });
    return loop.within(PATIENCE, moved, "The audit trail is behind. Start the controller nodes.")
        .whenComplete((_, _) -> watch.cancel());
  }

  private static boolean noneOf(Rows rows, List<String> requests) {
    return requests.stream().allMatch(request -> rows.get(TABLE, request) == null);
  }

  private void move(Loop loop) {
    List<Event> events =
        node.metadata().image().all(TABLE).stream()
            .sorted(Comparator.comparingLong(Pending::version))
            .map(Pending::event)
            .toList();
    if (moving || events.isEmpty()) {
      return;
    }
    moving = true;
    node.alarms()
        .watch(
            "move records to the audit trail",
            Futures.all(events.stream().map(event -> AuditTrail.record(node, event)).toList())
                .thenCompose(
                    _ ->
                        node.metadata()
                            .update(tx -> events.forEach(e -> tx.delete(TABLE, e.request())))))
        .whenCompleteAsync((_, _) -> moving = false, loop);
  }
}
