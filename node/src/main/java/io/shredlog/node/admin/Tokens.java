package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.access.Users;
import java.util.Optional;

/** Tells who holds a request's bearer token. */
final class Tokens {
  private static final String SCHEME = "Bearer ";

  private Tokens() {}

  static Optional<String> principalOf(HttpExchange exchange, Metadata metadata) {
    return Optional.ofNullable(exchange.getRequestHeaders().getFirst("Authorization"))
        .filter(header -> header.startsWith(SCHEME))
        .flatMap(h -> Users.principalOfToken(metadata.image(), h.substring(SCHEME.length())));
  }
}
