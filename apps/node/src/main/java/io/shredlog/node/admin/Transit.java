package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import io.shredlog.cluster.admin.RequestScopes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import java.io.FilterInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * A request's body, which tells how long the request may have been held up on its way. It can be no
 * older than the last thing that its sender is known to have heard from this node.
 */
final class Transit extends FilterInputStream {
  /** Less than the command waits for a silent node. */
  private static final Duration LONGEST_AFTER_ECHO = Duration.ofSeconds(4);

  /** A body that comes at 16 KiB a second is slow, and not held up. */
  private static final long NANOS_A_BYTE = Duration.ofSeconds(1).toNanos() / (16 << 10);

  private static final String RUN = UUID.randomUUID() + "/";
  private static final ScopedValue<Long> FIRST_BYTE_NANOS = ScopedValue.newInstance();

  /** What a proxy adds to a request that it has read whole, and so can hold up unseen. */
  private static final List<String> PROXY_HEADERS =
      List.of("Forwarded", "Via", "X-Forwarded-For", "X-Real-IP");

  /** The operations that would also destroy whatever was appended, or held, while they waited. */
  private static final Set<String> DESTRUCTIVE =
      Set.of("stream/delete", "stream/trim", "quarantine/destroy", "hold/release");

  private final boolean undated;
  private final long limitNanos;
  private long behindNanos;
  private boolean heldUp;

  /** {@code silence} is how long the node had sent nothing on the connection. */
  Transit(HttpExchange exchange, Duration silence) {
    super(exchange.getRequestBody());
    String echo = exchange.getRequestHeaders().getFirst(AdminServer.TIME_HEADER);
    long now = System.nanoTime();
    undated =
        echo == null && PROXY_HEADERS.stream().anyMatch(exchange.getRequestHeaders()::containsKey);
    if (echo == null) {
      limitNanos = RequestScopes.LONGEST_SILENCE.toNanos();
      fallBehind(Math.max(silence.toNanos(), now - FIRST_BYTE_NANOS.get()));
    } else {
      limitNanos = LONGEST_AFTER_ECHO.toNanos();
      fallBehind(ageOf(echo, now));
    }
  }

  /** The present moment, in a form that only this process can read. */
  static String now() {
    return RUN + System.nanoTime();
  }

  /** The server's work for one request, which begins with the TLS handshake if there is one. */
  static Runnable timed(Runnable exchange) {
    long now = System.nanoTime();
    return () -> ScopedValue.where(FIRST_BYTE_NANOS, now).run(exchange);
  }

  private static long ageOf(String echo, long now) {
    try {
      return echo.startsWith(RUN)
          ? now - Long.parseLong(echo.substring(RUN.length()))
          : Long.MAX_VALUE;
    } catch (NumberFormatException _) {
      return Long.MAX_VALUE;
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    long before = System.nanoTime();
    int count = in.read(into, offset, length);
    fallBehind(System.nanoTime() - before - Math.max(0, count) * NANOS_A_BYTE);
    return count;
  }

  private void fallBehind(long nanos) {
    behindNanos = Math.max(0, behindNanos + nanos);
    heldUp |= behindNanos > limitNanos;
  }

  /** Refuses if what has been read may be too old to act on. */
  void requireInTime(Route<?, ?> route) {
    if (undated && DESTRUCTIVE.contains(route.path())) {
      throw Refusal.invalid(
          "A proxy may have held this request up. Send it again within 4 s, to the same node, with this answer's %s header."
              .formatted(AdminServer.TIME_HEADER));
    }
    if (heldUp) {
      throw RequestScope.tooLate("The request may have been held up on its way");
    }
  }
}
