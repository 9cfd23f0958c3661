package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.SignOn;
import io.shredlog.cluster.admin.RequestScopes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.Vouching;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.env.Words;
import io.shredlog.envos.OwnSockets;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.logins.TrustedIssuers;
import io.shredlog.node.Documents;
import io.shredlog.partitions.Partitions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the admin routes as JSON: checks the token, then the grant, and only then reads on. */
public final class ApiHandler implements HttpHandler {
  public static final String PREFIX = "/v1/";

  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /**
   * What an operator needs when neither the controller nor the ledger has a leader. It names no
   * person.
   */
  private static final Set<Route<?, ?>> WITHOUT_LEASE =
      Set.of(
          StatusRoutes.STATUS,
          StatusRoutes.ALARMS,
          PartitionRecovery.RECOVER_CONTROLLER,
          Vouching.VOUCH);

  /**
   * The starts of the paths that an operator may need to bring the keepers' ledger back. What
   * changes anything there needs the word of half of the keepers, if this node may lack a
   * revocation.
   */
  private static final List<String> RESCUES = List.of("cluster/", "keeper/", "node/");

  private final NodeContext context;
  private final GrantLease grants;
  private final Partitions partitions;
  private final Tokens tokens;

  private final RequestScopes requestScopes;
  private final Bodies bodies;

  public ApiHandler(
      NodeContext context, GrantLease grants, TrustedIssuers issuers, Partitions partitions) {
    this.partitions = partitions;
    this.grants = grants;
    this.tokens = new Tokens(context.metadata(), grants, context.time(), issuers);
    this.context = context;
    this.bodies = new Bodies(context.memory());
    this.requestScopes = new RequestScopes(context);
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try {
      String path = exchange.getRequestURI().getPath().substring(PREFIX.length());
      if (path.equals(SignOn.PATH)) {
        respond(exchange, 200, tokens.issuers().signOns());
        return;
      }
      tokens.hearIssuerIfInDoubt(exchange);
      if (isRescue(path)) {
        tokens.hearKeepersIfInDoubt(exchange);
      }
      answer(exchange, tokens.principalOf(exchange));
    } catch (Refusal | Tokens.Unknown | CompletionException failure) {
      Throwable cause = Futures.cause(failure);
      if (!(cause instanceof Refusal || cause instanceof Tokens.Unknown)) {
        LOG.error("An admin request failed", failure);
      }
      Tokens.refuse(exchange, failure);
    }
  }

  private static boolean isRescue(String path) {
    return RESCUES.stream().anyMatch(path::startsWith);
  }

  private void answer(HttpExchange exchange, String principal) throws IOException {
    switch (exchange.getRequestURI().getPath().substring(PREFIX.length())) {
      case "openapi" -> respond(exchange, 200, OpenApi.describe(context.admin().routes()));
      case "session" ->
          respond(exchange, 200, Session.of(context, tokens.confirmedPrincipalOf(exchange)));
      default -> serve(exchange, principal, route(exchange));
    }
  }

  private Route<?, ?> route(HttpExchange exchange) {
    Route<?, ?> route =
        context.admin().find(exchange.getRequestURI().getPath().substring(PREFIX.length()));
    if (route == null) {
      throw Refusal.notFound(
          "There is no such operation. See /v1/openapi."
              + (context.settings().secure()
                  ? ""
                  : " This cluster is not secure, so it has none for users and grants."));
    }
    String method = exchange.getRequestMethod();
    if (!method.equals("POST") && (route.changes() || !method.equals("GET"))) {
      throw Refusal.invalid("Send this operation with POST.");
    }
    return route;
  }

  private <Q> void serve(HttpExchange exchange, String principal, Route<Q, ?> route)
      throws IOException {
    admit(exchange, route);
    long arrivedNanos = context.env().clock().nanos();
    var socket =
        isScoped(route)
            ? OwnSockets.find(exchange.getLocalAddress(), exchange.getRemoteAddress())
            : OwnSockets.UNKNOWN;
    var transit = new Transit(exchange, socket.unanswered());
    exchange.setStreams(transit, null);
    try (Bodies.Held<Q> body = bodies.read(exchange, principal, route)) {
      EarlierCommands.checkRequest(exchange.getRequestHeaders(), route, context.metadata().image());
      if (route.changes()) {
        transit.requireInTime(route);
      }
      body.respond(
          exchange,
          body.ask(request -> call(exchange, principal, route, request, socket, arrivedNanos)));
    }
  }

  /**
   * A right may end during any wait: for the body, for the audit trail, for a change to be
   * prepared, or for a query's answer.
   */
  private <Q, R> Object call(
      HttpExchange exchange,
      String principal,
      Route<Q, R> route,
      Q request,
      OwnSockets.Found socket,
      long arrivedNanos) {
    var answered = new AtomicBoolean();
    if (route.changes()
        || context.settings().secure()
        || route.grant() == Grant.OPEN
        || route.grant() == Grant.EXPORT) {
      (route.changes() ? partitions.confirmAwakeAtOnce() : partitions.confirmAwake()).join();
    }
    if (route.changes() && isRescue(route.path())) {
      grants.standInForLease(principal).join();
    } else if (WITHOUT_LEASE.contains(route)) {
      tokens.confirmedPrincipalOf(exchange);
    }
    boolean granted = admit(exchange, route);
    Supplier<CompletableFuture<R>> work =
        () -> AuditedCall.call(context, principal, route, request, () -> admit(exchange, route));
    RequestScopes.Sender sender = senderOf(socket, arrivedNanos, answered);
    var reply =
        route.changes()
            ? requestScopes.run(
                sender,
                () -> {
                  RequestScope.dependOn(() -> requireRight(exchange, route));
                  return work.get();
                })
            : isScoped(route) ? RequestScope.run(() -> requireWaiting(sender), work) : work.get();
    String late = "The cluster took too long to answer. See `shredlog cluster status`.";
    Object whole =
        context
            .env()
            .threads()
            .controlLoop()
            .within(PATIENCE, reply, late)
            .whenComplete((_, _) -> answered.set(true))
            .join();
    EarlierCommands.checkReply(exchange.getRequestHeaders(), whole);
    return granted && (route.changes() || admit(exchange, route))
        ? whole
        : OfficerView.narrow(whole, context.admin());
  }

  /** A rescue that needs no lease has had the keepers' word, and may leave this node none. */
  private Duration requireRight(HttpExchange exchange, Route<?, ?> route) {
    if (WITHOUT_LEASE.contains(route)) {
      return RequestScope.UNLIMITED;
    }
    Duration left = grants.timeLeft();
    try {
      admit(exchange, route);
    } catch (Tokens.Unknown ended) {
      throw Refusal.denied(String.valueOf(ended.getMessage()));
    }
    return left;
  }

  /** A question about a long list would otherwise go on beside its own repeat. */
  private static boolean isScoped(Route<?, ?> route) {
    return route.changes() || route.request() == ErasureRoutes.Ids.class;
  }

  private static void requireWaiting(RequestScopes.Sender sender) {
    if (sender.gone().getAsBoolean()) {
      throw RequestScope.tooLate("The request's connection is closed, or half closed");
    }
  }

  /** One who has been told that the request timed out has stopped waiting too. */
  private RequestScopes.Sender senderOf(
      OwnSockets.Found socket, long arrivedNanos, AtomicBoolean answered) {
    return new RequestScopes.Sender(
        Duration.ofNanos(context.env().clock().nanos() - arrivedNanos),
        () -> answered.get() || socket.closed().getAsBoolean());
  }

  /** Refuses a caller who may not use the route now. Gives whether they may see all its answer. */
  private boolean admit(HttpExchange exchange, Route<?, ?> route) {
    String principal = tokens.principalOf(exchange);
    boolean rescues = isRescue(route.path()) && grants.coversRescueBy(principal);
    if (!rescues && !WITHOUT_LEASE.contains(route)) {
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

  static void respond(HttpExchange exchange, int status, Object body) throws IOException {
    AdminServer.respond(
        exchange, status, "application/json", Documents.JSON.writeValueAsBytes(body));
  }
}
