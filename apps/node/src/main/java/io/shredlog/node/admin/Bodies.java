package io.shredlog.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.env.Rpc;
import io.shredlog.node.Documents.Encoding;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Reads requests' bodies within a bound on memory. Small ones never wait, and one user's slow
 * uploads hold up only that user's large ones.
 */
final class Bodies {
  private static final int SMALL = 64 << 10;
  private static final int LARGEST = 32 << 20;
  private static final long MOST_DISCARDED = 1L << 30;
  private static final long PATIENCE_SECONDS = 20;

  /** These carry what a backup holds, and that came from its node in one message. */
  private static final Set<Route<?, ?>> LARGE =
      Set.of(BackupRoutes.BEGIN, RestoreRoutes.BEGIN, RestoreRoutes.EVENTS);

  private final Semaphore room = new Semaphore(2 * LARGEST, true);
  private final Map<String, Semaphore> shares = new ConcurrentHashMap<>();

  static Encoding encodingOf(HttpExchange exchange) {
    String type = exchange.getRequestHeaders().getFirst("Content-Type");
    return Encoding.CBOR.mediaType.equals(type) ? Encoding.CBOR : Encoding.JSON;
  }

  <Q> Q read(HttpExchange exchange, String principal, Route<Q, ?> route) throws IOException {
    int largest = LARGE.contains(route) ? Rpc.MAX_MESSAGE_BYTES : LARGEST;
    // The server has already refused a length that isn't a number.
    String declared = exchange.getRequestHeaders().getFirst("Content-Length");
    long length = declared == null ? largest : Long.parseLong(declared);
    InputStream in = exchange.getRequestBody();
    if (length > largest && length <= MOST_DISCARDED) {
      // A client that is still sending would see a broken connection, and never the reason.
      in.transferTo(OutputStream.nullOutputStream());
    }
    requireSmall(length, largest);
    byte[] start = in.readNBytes(SMALL);
    if (start.length < SMALL) {
      return start.length == 0
          ? Encoding.JSON.read("{}".getBytes(UTF_8), route.request())
          : encodingOf(exchange).read(start, route.request());
    }
    int needed = (int) Math.min(length, LARGEST);
    Semaphore share = shares.computeIfAbsent(principal, _ -> new Semaphore(LARGEST, true));
    take(share, needed);
    try {
      take(room, needed);
      try {
        byte[] body =
            new SequenceInputStream(new ByteArrayInputStream(start), in)
                .readNBytes((int) length + 1);
        requireSmall(body.length, largest);
        return encodingOf(exchange).read(body, route.request());
      } finally {
        room.release(needed);
      }
    } finally {
      share.release(needed);
    }
  }

  private static void take(Semaphore bytes, int needed) {
    try {
      if (bytes.tryAcquire(needed, PATIENCE_SECONDS, TimeUnit.SECONDS)) {
        return;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw Refusal.unavailable("This node is busy reading other large requests. Try again.");
  }

  private static void requireSmall(long length, int largest) {
    if (length > largest) {
      throw Refusal.invalid(
          "A request is at most %d MiB. Send it in parts.".formatted(largest >> 20));
    }
  }
}
