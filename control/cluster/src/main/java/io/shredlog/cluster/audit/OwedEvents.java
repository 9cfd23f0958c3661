package io.shredlog.cluster.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.StoredFormat;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audit events that can't wait for the trail, because their operation is what brings it back. Each
 * is on this node's disk from before its operation until the trail has it.
 */
final class OwedEvents {
  private static final String FOLDER = "audit-owed";
  private static final Duration RETRY = Duration.ofSeconds(2);
  private static final Logger LOG = LoggerFactory.getLogger(OwedEvents.class);

  private OwedEvents() {}

  /** Completes once the event is on the disk, or the disk has turned out to be full. */
  static CompletableFuture<Void> keep(NodeContext node, AuditTrail.Event event) {
    return node.env()
        .threads()
        .disk()
        .run(
            () -> {
              try {
                AuditTrail.FORMAT.write(node.env().disk(), pathOf(event), event);
              } catch (DiskFullException _) {
                LOG.warn("The disk is full, so an audit record is kept only in memory.");
              }
            });
  }

  /** Completes once the trail has an event that was kept. */
  static CompletableFuture<Void> pay(NodeContext node, AuditTrail.Event event) {
    return node.alarms()
        .watch("give the audit trail a record", AuditTrail.record(node, event))
        .thenCompose(
            _ -> node.env().threads().disk().run(() -> node.env().disk().delete(pathOf(event))))
        .exceptionallyCompose(
            _ -> node.env().threads().sharedLoop().sleep(RETRY).thenCompose(_ -> pay(node, event)));
  }

  /** Offers the trail what an earlier run left. */
  static void resume(NodeContext node) {
    node.env()
        .threads()
        .disk()
        .execute(
            () ->
                node.env().disk().list(FOLDER).forEach(name -> resume(node, FOLDER + "/" + name)));
  }

  private static void resume(NodeContext node, String path) {
    try {
      AuditTrail.FORMAT.read(node.env().disk(), path).ifPresent(event -> pay(node, event));
    } catch (StoredFormat.DamagedException damage) {
      LOG.warn("An audit record is lost: {}", damage.getMessage());
      node.env().disk().delete(path);
    }
  }

  private static String pathOf(AuditTrail.Event event) {
    return FOLDER + "/" + event.request();
  }
}
