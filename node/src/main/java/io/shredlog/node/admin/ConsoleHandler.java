package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;

/**
 * Serves the console's three files. They hold no data: the page gets that with the user's token.
 */
public final class ConsoleHandler implements HttpHandler {
  private record Asset(String name, String type) {}

  private static final Map<String, Asset> ASSETS =
      Map.of(
          "/", new Asset("index.html", "text/html"),
          "/console.css", new Asset("console.css", "text/css"),
          "/console.js", new Asset("console.js", "text/javascript"));

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    Asset asset = ASSETS.get(exchange.getRequestURI().getPath());
    if (asset == null) {
      AdminServer.respond(exchange, 404, "text/plain", new byte[0]);
      return;
    }
    exchange
        .getResponseHeaders()
        .set(
            "Content-Security-Policy",
            "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'");
    try (InputStream in =
        Objects.requireNonNull(getClass().getResourceAsStream("/console/" + asset.name()))) {
      AdminServer.respond(exchange, 200, asset.type() + "; charset=utf-8", in.readAllBytes());
    }
  }
}
