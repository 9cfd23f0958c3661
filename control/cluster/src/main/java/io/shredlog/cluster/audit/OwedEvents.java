package io.shredlog.cluster.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.env.StoredFormat;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's audit events whose operations can't wait for the trail. Each is on the node's disk
 * from before its operation until the trail has it. Thread-safe.
 */
public final class OwedEvents {
  private static final String FOLDER = "audit-owed";
  private static final Duration RETRY = Duration.ofSeconds(2);
  private static final int PAID_TOGETHER = 32;
  private static final int FILE_BYTES = 4096;
  private static final long MOST_BYTES = 32 << 20;

  /** So that one runaway tool leaves room for everyone else's commits. */
  private static final long MOST_BYTES_A_USER = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(OwedEvents.class);

  private record Debt(AuditTrail.Event event, long bytes, CompletableFuture<Void> paid) {}

  private final ArrayDeque<Debt> due = new ArrayDeque<>();
  private final Map<String, Long> bytesByUser = new HashMap<>();
  private long bytesInAll;

  /** The room that an event with so much text takes. */
  static long bytesOf(Map<String, String> details) {
    return FILE_BYTES + details.values().stream().mapToLong(String::length).sum();
  }

  /** Takes room until the event is paid, or refuses retriably if too much is owed. */
  synchronized void reserve(String user, long bytes) {
    if (bytesInAll >= MOST_BYTES || bytesByUser.getOrDefault(user, 0L) >= MOST_BYTES_A_USER) {
      throw Refusal.unavailable(
          "Nothing was done, as too many records wait for the audit trail. Start the controller nodes.");
    }
    count(user, bytes);
  }

  private synchronized void count(String user, long bytes) {
    bytesInAll += bytes;
    bytesByUser.merge(user, bytes, Long::sum);
    bytesByUser.remove(user, 0L);
  }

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

  /** Removes an event that was kept, and that the trail doesn't need after all. */
  static void drop(NodeContext node, AuditTrail.Event event) {
    node.env().threads().disk().execute(() -> node.env().disk().delete(pathOf(event)));
  }

  /** Completes once the trail has an event that was kept, and frees the room that it has taken. */
  CompletableFuture<Void> pay(NodeContext node, AuditTrail.Event event, long bytes) {
    var debt = new Debt(event, bytes, new CompletableFuture<>());
    boolean first;
    synchronized (this) {
      first = due.isEmpty();
      due.add(debt);
    }
    if (first) {
      RequestScope.apart(() -> payOldest(node));
    }
    return debt.paid;
  }

  // Invariant: exactly one chain of these calls runs while anything is due.
  private void payOldest(NodeContext node) {
    List<Debt> oldest;
    synchronized (this) {
      oldest = due.stream().limit(PAID_TOGETHER).toList();
    }
    var sent = Futures.all(oldest.stream().map(d -> AuditTrail.record(node, d.event)).toList());
    node.alarms()
        .watch("give the audit trail a record", sent)
        .thenRunAsync(
            () -> oldest.forEach(debt -> node.env().disk().delete(pathOf(debt.event))),
            node.env().threads().disk())
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                node.env().threads().sharedLoop().after(RETRY, () -> payOldest(node));
                return;
              }
              boolean more = settle(oldest);
              oldest.forEach(debt -> debt.paid.complete(null));
              if (more) {
                payOldest(node);
              }
            });
  }

  /** Gives whether more is due. */
  private synchronized boolean settle(List<Debt> oldest) {
    for (Debt debt : oldest) {
      due.remove();
      count(debt.event.user(), -debt.bytes);
    }
    return !due.isEmpty();
  }

  /** Offers the trail what an earlier run left. */
  void resume(NodeContext node) {
    node.env()
        .threads()
        .disk()
        .execute(
            () ->
                node.env().disk().list(FOLDER).forEach(name -> resume(node, FOLDER + "/" + name)));
  }

  private void resume(NodeContext node, String path) {
    try {
      AuditTrail.FORMAT
          .read(node.env().disk(), path)
          .ifPresent(
              event -> {
                long bytes = bytesOf(event.details());
                count(event.user(), bytes);
                pay(node, event, bytes);
              });
    } catch (StoredFormat.DamagedException damage) {
      LOG.warn("An audit record is lost: {}", damage.getMessage());
      node.env().disk().delete(path);
    }
  }

  private static String pathOf(AuditTrail.Event event) {
    return FOLDER + "/" + event.request();
  }
}
