package io.shredlog.cli;

import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Release;
import io.shredlog.node.Documents;
import io.shredlog.node.Documents.Encoding;
import io.shredlog.node.admin.AdminServer;
import io.shredlog.node.admin.ApiHandler;
import io.shredlog.node.admin.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * Calls a cluster's admin API through whichever node answers. Failures are refusals. Thread-safe.
 */
public final class AdminClient {
  private static final int CONNECT_MILLIS = 2000;
  private static final int PROBE_MILLIS = 2000;
  private static final int PROBE_EVERY_MILLIS = 500;
  private static final int MOST_PROBES_MISSED = 2;
  private static final int MOST_TRIES_WHEN_LATE = 10;
  private static final int MOST_NODES_UNAVAILABLE = 3;
  private static final int READ_MILLIS = 70_000;
  private static final Duration OUTAGE_PATIENCE = Duration.ofSeconds(60);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  private final Profile profile;
  private final Encoding encoding;
  private final @Nullable SSLSocketFactory tls;
  private volatile int current;

  public AdminClient(Profile profile) {
    this(profile, Encoding.JSON, 0);
  }

  /** A client that tries the profile's nodes from this one on, wrapping round. */
  public AdminClient(Profile profile, Encoding encoding, int firstNode) {
    this.current = firstNode;
    this.encoding = encoding;
    this.profile = profile;
    this.tls = profile.authority() == null ? null : new AdminSockets(profile.authority());
  }

  public Profile profile() {
    return profile;
  }

  /**
   * Does one operation. A query that is cut short is tried on the next node, and so is anything
   * that a node says it has not done. An action is otherwise sent once, to a node that has just
   * shown that it is working, and may end {@code TIMED_OUT}.
   */
  public <Q, R> R call(Route<Q, R> route, Q request) {
    byte[] body = encoding.mapper().writeValueAsBytes(request);
    for (int tries = 1; ; tries++) {
      try {
        return send(route, body, true);
      } catch (Refusal refusal) {
        // The node can't tell that this client is still waiting.
        boolean undone =
            refusal.kind() == Refusal.Kind.UNAVAILABLE && RefusalReason.TOO_LATE.explains(refusal);
        if (!undone || tries == MOST_TRIES_WHEN_LATE) {
          throw refusal;
        }
        Waiting.pause(Duration.ofMillis(PROBE_EVERY_MILLIS));
      }
    }
  }

  /**
   * A node from before the previous release may misread a request, so it is only asked how it is.
   */
  private <R> R send(Route<?, R> route, byte[] body, boolean skipsOlder) {
    String older = null;
    var undone = new ArrayList<Refusal>();
    var nodes = new ArrayList<>(profile.admin());
    Collections.rotate(nodes, -current);
    var search = new NodeSearch(nodes, this::probe, THREADS);
    for (var found = search.next(); found.isPresent(); found = search.next()) {
      String node = found.get().node();
      if (skipsOlder && Release.PREVIOUS.isAfter(found.get().release())) {
        older = Objects.requireNonNullElse(found.get().release(), Release.V0_1.version());
        continue;
      }
      // Those with a lease come first, and one without would do no better than the last.
      if (!undone.isEmpty() && !found.get().ready()) {
        break;
      }
      current = profile.admin().indexOf(node);
      try {
        return post(found.get(), route, body);
      } catch (Refusal refusal) {
        undone.add(refusal);
        if (!mayBeCutOff(route, refusal) || undone.size() == MOST_NODES_UNAVAILABLE) {
          throw refusal;
        }
      } catch (IOException | JacksonException _) {
        if (route.changes()) {
          throw Refusal.timedOut(
              "The node stopped answering, so the command may or may not have run. Run it again.");
        }
      }
    }
    if (!undone.isEmpty()) {
      throw undone.getLast();
    }
    if (older != null && (route.equals(StatusRoutes.STATUS) || route.equals(StatusRoutes.ALARMS))) {
      return send(route, body, false);
    }
    if (older != null) {
      throw Refusal.conflict(
          "This command is release %s, and the nodes that answer run %s. Use their own command, or stop every node and start it from this package."
              .formatted(Release.CURRENT.version(), older));
    }
    String cause =
        search.failures().stream().anyMatch(SSLHandshakeException.class::isInstance)
            ? ": its certificate is expired, or not this cluster's"
            : "";
    throw Refusal.unavailable(
        "No node answers at %s%s. Start the cluster, or check the profile."
            .formatted(profile.admin().getFirst(), cause));
  }

  /** Whether a node did nothing, for want of others that the next node may still reach. */
  private static boolean mayBeCutOff(Route<?, ?> route, Refusal refusal) {
    return refusal.retriable()
        && !(route.changes() && refusal.kind() == Refusal.Kind.TIMED_OUT)
        && !RefusalReason.TOO_LATE.explains(refusal);
  }

  /** Like {@link #call}, but rides out an outage of up to a minute. It must be safe to repeat. */
  public <Q, R> R callPatiently(Route<Q, R> route, Q request) {
    return callPatiently(route, request, _ -> {});
  }

  /** The same, and tells how far long work has got each time that it is asked to go on. */
  public <Q, R> R callPatiently(Route<Q, R> route, Q request, Consumer<String> progress) {
    long deadline = System.nanoTime() + OUTAGE_PATIENCE.toNanos();
    while (true) {
      try {
        return call(route, request);
      } catch (Refusal refusal) {
        if (RefusalReason.UNFINISHED.explains(refusal)) {
          progress.accept(RefusalReason.UNFINISHED.strippedFrom(refusal));
          deadline = System.nanoTime() + OUTAGE_PATIENCE.toNanos();
        } else if (!refusal.retriable()
            || RefusalReason.STOPPED_PART_WAY.explains(refusal)
            || System.nanoTime() - deadline > 0) {
          throw refusal;
        }
        Waiting.pause(Duration.ofMillis(200));
      }
    }
  }

  /** Whether a node has started, and holds a lease. */
  public boolean isReady(String node) {
    try {
      return probe(node).ready();
    } catch (IOException _) {
      return false;
    }
  }

  /** A frozen node accepts connections, so only a prompt answer shows that it is working. */
  private NodeSearch.Answer probe(String node) throws IOException {
    HttpURLConnection http = connect(node + "/ready", PROBE_MILLIS);
    boolean ready = http.getResponseCode() != HttpURLConnection.HTTP_UNAVAILABLE;
    if (ready) {
      http.getInputStream().close();
    }
    return new NodeSearch.Answer(
        node,
        ready,
        http.getHeaderField(AdminServer.RELEASE_HEADER),
        http.getHeaderField(AdminServer.TIME_HEADER));
  }

  /** A call may rightly take a minute, so only probes can tell that its node has gone silent. */
  private <R> R whileAnswering(String node, Callable<R> call) throws IOException {
    var reply = new CompletableFuture<R>();
    THREADS.execute(
        () -> {
          try {
            reply.complete(call.call());
          } catch (Exception | Error e) {
            reply.completeExceptionally(e);
          }
        });
    THREADS.execute(() -> failIfSilent(node, reply));
    try {
      return reply.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case null, default -> throw new IllegalStateException(e);
      }
    } catch (InterruptedException _) {
      throw Waiting.interrupted();
    }
  }

  private void failIfSilent(String node, CompletableFuture<?> reply) {
    for (int missed = 0; missed < MOST_PROBES_MISSED; ) {
      var ended = reply.handle((_, _) -> true);
      if (ended.completeOnTimeout(false, PROBE_EVERY_MILLIS, TimeUnit.MILLISECONDS).join()) {
        return;
      }
      try {
        probe(node);
        missed = 0;
      } catch (IOException _) {
        missed++;
      }
    }
    reply.completeExceptionally(new IOException(node + " has stopped answering"));
  }

  private <R> R post(NodeSearch.Answer probed, Route<?, R> route, byte[] body) throws IOException {
    String node = probed.node();
    HttpURLConnection http = connect(node + ApiHandler.PREFIX + route.path(), READ_MILLIS);
    if (probed.time() != null) {
      http.setRequestProperty(AdminServer.TIME_HEADER, probed.time());
    }
    try {
      return whileAnswering(node, () -> exchange(http, route, body));
    } catch (IOException silent) {
      // The node stops a request whose connection has closed. Closing may block.
      THREADS.execute(http::disconnect);
      throw silent;
    }
  }

  private <R> R exchange(HttpURLConnection http, Route<?, R> route, byte[] body)
      throws IOException {
    http.setRequestProperty("Authorization", "Bearer " + profile.bearer());
    http.setRequestProperty("Content-Type", encoding.mediaType);
    http.setRequestProperty(AdminServer.RELEASE_HEADER, Release.CURRENT.version());
    http.setDoOutput(true);
    http.getOutputStream().write(body);
    if (http.getResponseCode() != 200) {
      InputStream problem = http.getErrorStream();
      if (problem == null) {
        throw new IOException("status " + http.getResponseCode());
      }
      throw Documents.JSON.readValue(problem, Problem.class).refusal();
    }
    // A later release may add members to a reply.
    return encoding
        .mapper()
        .readerFor(route.reply())
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(http.getInputStream());
  }

  private HttpURLConnection connect(String url, int readMillis) throws IOException {
    // Otherwise the JDK silently sends a POST again when a connection breaks.
    System.setProperty("sun.net.http.retryPost", "false");
    var http = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    http.setConnectTimeout(CONNECT_MILLIS);
    http.setReadTimeout(readMillis);
    http.setInstanceFollowRedirects(false);
    if (http instanceof HttpsURLConnection https && tls != null) {
      https.setSSLSocketFactory(tls);
    }
    return http;
  }
}
