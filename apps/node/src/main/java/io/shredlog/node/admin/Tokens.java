package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.Users;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.logins.TrustedIssuers;
import io.shredlog.kafka.wire.Issuers;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Tells who holds a request's bearer token, as this node's rights are at the moment of asking. */
record Tokens(Metadata metadata, GrantLease grants, AgreedTime time, TrustedIssuers issuers) {
  private static final String SCHEME = "Bearer ";

  /** Longer ago than any request that is still open came, and so first asked its issuer. */
  private static final Duration LONG_AGO = Duration.ofMinutes(5);

  /** The request has no valid token. */
  static final class Unknown extends RuntimeException {
    Unknown(boolean isIssuers) {
      super(
          isIssuers
              ? "The token has expired, or no issuer of this cluster's vouches for it. Sign in again."
              : "The token is missing or wrong, or has expired. Use this cluster's profile.",
          null,
          false,
          false);
    }
  }

  /** Throws {@link Unknown}, or a refusal if this node can't tell. */
  String principalOf(HttpExchange exchange) {
    boolean current = grants.isCurrent();
    Optional<String> token = tokenOf(exchange);
    boolean isIssuers = token.filter(Tokens::isJwt).isPresent();
    String principal =
        token
            .flatMap(
                text ->
                    isIssuers
                        ? operatorOf(text, current)
                        : Users.principalOfToken(metadata.image(), text, time::requireKnown))
            .orElseThrow(() -> current ? new Unknown(isIssuers) : GrantLease.outOfTouch());
    if (grants.lacksRevocationOf(principal)) {
      throw GrantLease.outOfTouch();
    }
    return principal;
  }

  /** It never waits, since a request's right is checked again on the node's loops. */
  private Optional<String> operatorOf(String token, boolean current) {
    // Only an informed node is sure to have heard of an issuer's removal.
    if (!metadata.isInformed()) {
      throw GrantLease.outOfTouch();
    }
    try {
      return issuers.operatorOf(token, System.nanoTime() - LONG_AGO.toNanos());
    } catch (Issuers.Undecided _) {
      throw issuerIsSilent();
    } catch (Refusal denial) {
      throw current ? denial : GrantLease.outOfTouch();
    }
  }

  /** For a token that may be signed by a key which this node has yet to fetch. */
  void hearIssuerIfInDoubt(HttpExchange exchange) {
    try {
      tokenOf(exchange)
          .filter(Tokens::isJwt)
          .ifPresent(token -> issuers.operatorOf(token, System.nanoTime()));
    } catch (Issuers.Undecided undecided) {
      if (undecided.answered().handle((_, error) -> error != null).join()) {
        throw issuerIsSilent();
      }
    } catch (Refusal _) {
      // The check itself will say so.
    }
  }

  private static Refusal issuerIsSilent() {
    return Refusal.unavailable(
        "This node can't get the key that signed your token from its issuer. Try again, and see `shredlog alarms`.");
  }

  private static boolean isJwt(String token) {
    return token.chars().filter(c -> c == '.').count() == 2;
  }

  /**
   * {@link #principalOf}, for what an operator must see while nothing has a leader. With no lease,
   * only an administrator is known, and only on the word of half of the keepers.
   */
  String confirmedPrincipalOf(HttpExchange exchange) {
    String principal = principalOf(exchange);
    if (grants.coversRescueBy(principal)) {
      return principal;
    }
    if (!metadata.isHeldByKeepers()
        || grants.standInForLease(principal).handle((_, error) -> error != null).join()) {
      throw Refusal.unavailable(
          "This node hears neither the controller nor the keepers, so it can't tell what you may do."
              + " Try another, or start those nodes.");
    }
    return principalOf(exchange);
  }

  /** For a rescue, by an administrator whose token may be known only to the keepers. */
  void hearKeepersIfInDoubt(HttpExchange exchange) {
    boolean known =
        tokenOf(exchange)
            .flatMap(token -> Users.principalOfToken(metadata.image(), token, time::requireKnown))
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
