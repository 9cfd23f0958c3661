package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.envos.NodeTls;
import io.shredlog.envos.PeerNetwork;
import io.shredlog.envos.Urgency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin port: HTTP on loopback, and HTTPS with TLS settings. */
public final class AdminServer {
  /** The header in which every answer gives the node's release. Release 0.1.0 sent none. */
  public static final String RELEASE_HEADER = "Shredlog-Release";

  /**
   * The header in which every answer gives the node's time. A change that echoes it is made only if
   * it arrives soon after.
   */
  public static final String TIME_HEADER = "Shredlog-Time";

  /** So that a connection ends before a change on it would be refused for its silence. */
  private static final int IDLE_SECONDS = 6;

  private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
  private static final int BACKLOG = 256;

  static {
    // Read once by the JDK's server: bounds on connections, and on how long a request may dribble.
    System.setProperty("jdk.httpserver.maxConnections", "1000");
    System.setProperty("sun.net.httpserver.maxReqTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.idleInterval", String.valueOf(IDLE_SECONDS));
    System.setProperty("sun.net.httpserver.clockTick", "250");
  }

  private final HttpServer server;

  /** Takes the port. Nothing is answered until {@link #start}. */
  public AdminServer(InetSocketAddress address, @Nullable NodeTls tls) {
    try {
      server = tls == null ? HttpServer.create(address, BACKLOG) : secure(address, tls);
    } catch (BindException _) {
      throw PeerNetwork.portTaken(address.getPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Not virtual threads: a background thread that woke one could start a carrier at its priority.
    Executor threads = Executors.newCachedThreadPool(Urgency.PROMPT.threads("admin"));
    server.setExecutor(exchange -> threads.execute(Transit.timed(exchange)));
  }

  private static HttpServer secure(InetSocketAddress address, NodeTls tls) throws IOException {
    HttpsServer server = HttpsServer.create(address, BACKLOG);
    server.setHttpsConfigurator(new HttpsConfigurator(new RenewedContext(tls)));
    return server;
  }

  /** Answers every path that starts with a prefix. */
  public void serve(String prefix, HttpHandler handler) {
    server.createContext(
        prefix,
        exchange -> {
          try {
            handler.handle(exchange);
          } catch (RuntimeException e) {
            LOG.error("An admin request failed", e);
            ApiHandler.respond(exchange, 500, Problem.of(Refusal.of(e)));
          } finally {
            exchange.close();
          }
        });
  }

  /** Answers a path, to anyone, with 200 while the condition holds and 503 otherwise. */
  public void serveCheck(String path, BooleanSupplier condition) {
    serve(
        path,
        exchange ->
            respond(exchange, condition.getAsBoolean() ? 200 : 503, "text/plain", new byte[0]));
  }

  public void start() {
    server.start();
  }

  /** Sends a whole response. */
  public static void respond(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    beginResponse(exchange, status, type, body.length);
    new Slices(exchange.getResponseBody(), () -> {}).write(body);
  }

  /** Sends the headers of a response whose body will have so many bytes. */
  static void beginResponse(HttpExchange exchange, int status, String type, long bytes)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.getResponseHeaders().set(RELEASE_HEADER, Release.CURRENT.version());
    exchange.getResponseHeaders().set(TIME_HEADER, Transit.now());
    exchange.getResponseHeaders().set("Keep-Alive", "timeout=" + (IDLE_SECONDS - 1));
    exchange.sendResponseHeaders(status, bytes == 0 ? -1 : bytes);
  }
}
