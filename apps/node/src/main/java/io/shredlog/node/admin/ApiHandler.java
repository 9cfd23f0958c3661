package io.shredlog.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.RestoreRoutes;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Rpc;
import io.shredlog.env.Words;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.node.Documents;
import io.shredlog.node.Documents.Encoding;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the admin routes as JSON: checks the token, then the grant, and only then reads on. */
public final class ApiHandler implements HttpHandler {
  public static final String PREFIX = "/v1/";

  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
  private static final int LARGEST_BODY = 32 << 20;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /**
   * What an operator needs when the controller and the keepers are both away. It names no person.
   */
  private static final Set<Route<?, ?>> WITHOUT_LEASE =
      Set.of(StatusRoutes.STATUS, StatusRoutes.ALARMS);

  /** These carry what a backup holds, and that came from its node in one message. */
  private static final Set<Route<?, ?>> LARGE =
      Set.of(BackupRoutes.BEGIN, RestoreRoutes.BEGIN, RestoreRoutes.EVENTS);

  private static final long MOST_DISCARDED = 1L << 30;
  private static final int ROOM = 2 * LARGEST_BODY;

  private final NodeContext context;
  private final GrantLease grants;
  private final Tokens tokens;

  /** Bytes of request bodies that may be in memory at once. */
  private final Semaphore room = new Semaphore(ROOM, true);

  public ApiHandler(NodeContext context, GrantLease grants) {
    this.grants = grants;
    this.tokens = new Tokens(context.metadata(), grants);
    this.context = context;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try {
      answer(exchange, tokens.principalOf(exchange));
    } catch (Refusal | Tokens.Unknown | CompletionException failure) {
      Throwable cause = Futures.cause(failure);
      if (!(cause instanceof Refusal || cause instanceof Tokens.Unknown)) {
        LOG.error("An admin request failed", failure);
      }
      Tokens.refuse(exchange, failure);
    }
  }

  private void answer(HttpExchange exchange, String principal) throws IOException {
    switch (exchange.getRequestURI().getPath().substring(PREFIX.length())) {
      case "openapi" -> respond(exchange, 200, OpenApi.describe(context.admin().routes()));
      case "session" -> respond(exchange, 200, Session.of(context, principal));
      default -> {
        Object reply = call(exchange, principal, route(exchange));
        Encoding encoding = encodingOf(exchange);
        AdminServer.respond(
            exchange, 200, encoding.mediaType, encoding.mapper().writeValueAsBytes(reply));
      }
    }
  }

  private Route<?, ?> route(HttpExchange exchange) {
    Route<?, ?> route =
        context.admin().find(exchange.getRequestURI().getPath().substring(PREFIX.length()));
    if (route == null) {
      throw Refusal.notFound("There is no such operation. See /v1/openapi.");
    }
    String method = exchange.getRequestMethod();
    if (!method.equals("POST") && (route.changes() || !method.equals("GET"))) {
      throw Refusal.invalid("Send this operation with POST.");
    }
    return route;
  }

  /**
   * A right may end during any wait: for the body, for the audit trail, or for a query's answer.
   */
  private <Q> Object call(HttpExchange exchange, String principal, Route<Q, ?> route)
      throws IOException {
    admit(exchange, route);
    Q request = request(exchange, route);
    boolean granted = admit(exchange, route);
    var reply = AuditedCall.call(context, principal, route, request, () -> admit(exchange, route));
    String late = "The cluster took too long to answer. See `shredlog cluster status`.";
    Object whole = context.env().threads().controlLoop().within(PATIENCE, reply, late).join();
    return granted && (route.changes() || admit(exchange, route))
        ? whole
        : OfficerView.narrow(whole, context.admin());
  }

  /** Refuses a caller who may not use the route now. Gives whether they may see all its answer. */
  private boolean admit(HttpExchange exchange, Route<?, ?> route) {
    String principal = tokens.principalOf(exchange);
    if (!WITHOUT_LEASE.contains(route)) {
      grants.require(principal);
    }
    boolean granted = context.access().allows(principal, route.grant(), null);
    if (!granted
        && !(OfficerView.covers(route) && context.access().allows(principal, Grant.ERASE, null))) {
      grants.requireCurrent();
      throw Refusal.denied(
          "User '%s' lacks the %s grant. See `shredlog grant`."
              .formatted(principal, Words.of(route.grant())));
    }
    return granted;
  }

  private <Q> Q request(HttpExchange exchange, Route<Q, ?> route) throws IOException {
    Class<Q> type = route.request();
    int largest = LARGE.contains(route) ? Rpc.MAX_MESSAGE_BYTES : LARGEST_BODY;

    boolean chunked = exchange.getRequestHeaders().containsKey("Transfer-Encoding");
    long length = chunked ? largest : declaredLength(exchange);
    if (length > largest && length <= MOST_DISCARDED) {
      // A client that is still sending would see a broken connection, and never the reason.
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    }
    requireSmall(length, largest);
    int needed = (int) Math.min(length, ROOM);
    room.acquireUninterruptibly(needed);
    try {
      byte[] body = exchange.getRequestBody().readNBytes((int) length + 1);
      requireSmall(body.length, largest);
      return body.length == 0
          ? Encoding.JSON.read("{}".getBytes(UTF_8), type)
          : encodingOf(exchange).read(body, type);
    } finally {
      room.release(needed);
    }
  }

  private static long declaredLength(HttpExchange exchange) {
    // The server has already refused a length that isn't a number.
    String declared = exchange.getRequestHeaders().getFirst("Content-Length");
    return declared == null ? 0 : Long.parseLong(declared);
  }

  private static Encoding encodingOf(HttpExchange exchange) {
    String type = exchange.getRequestHeaders().getFirst("Content-Type");
    return Encoding.CBOR.mediaType.equals(type) ? Encoding.CBOR : Encoding.JSON;
  }

  private static void requireSmall(long length, int largest) {
    if (length > largest) {
      throw Refusal.invalid(
          "A request is at most %d MiB. Send it in parts.".formatted(largest >> 20));
    }
  }

  static void respond(HttpExchange exchange, int status, Object body) throws IOException {
    AdminServer.respond(
        exchange, status, "application/json", Documents.JSON.writeValueAsBytes(body));
  }
}
