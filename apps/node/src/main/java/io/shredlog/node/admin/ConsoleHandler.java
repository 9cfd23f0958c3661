package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.shredlog.cluster.access.SignOn;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Serves the console's files. They hold no data: the page gets that with the user's token. */
public final class ConsoleHandler implements HttpHandler {
  private static final Pattern FILE = Pattern.compile("/[a-z]+\\.(html|css|js)");
  private static final Map<String, String> TYPES =
      Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

  private final Supplier<List<SignOn>> signOns;

  public ConsoleHandler(Supplier<List<SignOn>> signOns) {
    this.signOns = signOns;
  }

  /** The page redeems a sign-in's code itself. */
  private String issuersOrigins() {
    return signOns.get().stream()
        .map(signOn -> URI.create(signOn.tokenUrl()))
        .map(
            url ->
                " "
                    + url.getScheme()
                    + "://"
                    + url.getHost()
                    + (url.getPort() < 0 ? "" : ":" + url.getPort()))
        .collect(Collectors.joining());
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Matcher file = FILE.matcher(path.equals("/") ? "/index.html" : path);
    try (InputStream in =
        file.matches() ? getClass().getResourceAsStream("/console" + file.group()) : null) {
      if (in == null) {
        AdminServer.respond(exchange, 404, "text/plain", new byte[0]);
        return;
      }
      exchange
          .getResponseHeaders()
          .set(
              "Content-Security-Policy",
              "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'; connect-src 'self'"
                  + issuersOrigins());
      String type = TYPES.get(file.group(1)) + "; charset=utf-8";
      AdminServer.respond(exchange, 200, type, in.readAllBytes());
    }
  }
}
