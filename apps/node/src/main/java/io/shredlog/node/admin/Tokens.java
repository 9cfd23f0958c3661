package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.Users;
import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.grantlease.GrantLease;
import java.io.IOException;
import java.util.Optional;

/** Tells who holds a request's bearer token, as this node's rights are at the moment of asking. */
record Tokens(Metadata metadata, GrantLease grants, Clock clock) {
  private static final String SCHEME = "Bearer ";

  /** The request has no valid token. */
  static final class Unknown extends RuntimeException {
    Unknown() {
      super("The token is missing or wrong. Use this cluster's profile.", null, false, false);
    }
  }

  /** Throws {@link Unknown}, or a refusal if this node can't tell. */
  String principalOf(HttpExchange exchange) {
    boolean current = grants.isCurrent();
    String principal =
        tokenOf(exchange)
            .flatMap(token -> Users.principalOfToken(metadata.image(), token, clock.epochMillis()))
            .orElseThrow(() -> current ? new Unknown() : GrantLease.outOfTouch());
    if (grants.lacksRevocationOf(principal)) {
      throw GrantLease.outOfTouch();
    }
    return principal;
  }

  /** For a rescue, by an administrator whose token may be known only to the keepers. */
  void hearKeepersIfInDoubt(HttpExchange exchange) {
    boolean known =
        tokenOf(exchange)
            .flatMap(token -> Users.principalOfToken(metadata.image(), token, clock.epochMillis()))
            .map(name -> metadata.image().get(User.TABLE, name))
            .filter(user -> user.has(Grant.ADMIN, null))
            .isPresent();
    if (!known
        && metadata.isHeldByKeepers()
        && (grants.needsKeepersWord() || !grants.isCurrent())) {
      metadata.hearKeepers().join();
    }
  }

  private static Optional<String> tokenOf(HttpExchange exchange) {
    return Optional.ofNullable(exchange.getRequestHeaders().getFirst("Authorization"))
        .filter(header -> header.startsWith(SCHEME))
        .map(header -> header.substring(SCHEME.length()));
  }

  /** Answers a request that has failed. */
  static void refuse(HttpExchange exchange, RuntimeException failure) throws IOException {
    if (Futures.cause(failure) instanceof Unknown unknown) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      ApiHandler.respond(
          exchange, 401, Problem.of(Refusal.denied(String.valueOf(unknown.getMessage()))));
    } else {
      Problem problem = Problem.of(Refusal.of(failure));
      ApiHandler.respond(exchange, problem.status(), problem);
    }
  }
}
