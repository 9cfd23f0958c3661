package io.shredlog.cluster.admin;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.audit.OwedEvents;
import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's admin operations. The HTTP server and the simulator both call them through this. */
public final class AdminApi {
  private final Map<String, Operation<?, ?>> operations = new ConcurrentSkipListMap<>();
  private final OwedEvents owed = new OwedEvents();

  /**
   * Does one operation, on a thread that it must not block. The caller has the route's grant, and
   * no component of the request is null unless marked {@code @Nullable}. It answers within half a
   * minute: longer work is started by one route and watched through another.
   */
  @FunctionalInterface
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(String principal, Q request);
  }

  /**
   * A handler whose only effect is one transaction. It must run {@code record} in that, which puts
   * the request on the audit trail.
   */
  @FunctionalInterface
  public interface RecordingHandler<Q, R> {
    CompletableFuture<R> handle(String principal, Q request, Consumer<MetadataEdit> record);
  }

  private record Operation<Q, R>(
      Route<Q, R> route, RecordingHandler<Q, R> handler, boolean records) {}

  public <Q, R> void serve(Route<Q, R> route, Handler<Q, R> handler) {
    add(new Operation<>(route, (by, request, _) -> handler.handle(by, request), false));
  }

  /** Serves an operation that is asked for so often that it must cost only one commit. */
  public <Q, R> void serveRecording(Route<Q, R> route, RecordingHandler<Q, R> handler) {
    add(new Operation<>(route, handler, true));
  }

  private void add(Operation<?, ?> operation) {
    if (operations.putIfAbsent(operation.route().path(), operation) != null) {
      throw new IllegalStateException("two handlers for " + operation.route().path());
    }
  }

  /** The records of operations that this node has yet to give the audit trail. */
  public OwedEvents owed() {
    return owed;
  }

  /** Whether a route has a {@link RecordingHandler}. */
  public boolean recordsItself(Route<?, ?> route) {
    Operation<?, ?> operation = operations.get(route.path());
    return operation != null && operation.records();
  }

  /** Does an operation with no check of grants. */
  public <Q, R> CompletableFuture<R> call(String principal, Route<Q, R> route, Q request) {
    return call(principal, route, request, _ -> {});
  }

  /** The same, with what a {@link RecordingHandler} adds to its transaction. */
  public <Q, R> CompletableFuture<R> call(
      String principal, Route<Q, R> route, Q request, Consumer<MetadataEdit> record) {
    @SuppressWarnings("unchecked") // A path has one route.
    var operation = (Operation<Q, R>) operations.get(route.path());
    if (operation == null) {
      return CompletableFuture.failedFuture(Refusal.notFound("No route " + route.path() + "."));
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> operation.handler().handle(principal, request, record));
  }

  public @Nullable Route<?, ?> find(String path) {
    Operation<?, ?> operation = operations.get(path);
    return operation == null ? null : operation.route();
  }

  /** Every route, by path. */
  public Collection<Route<?, ?>> routes() {
    return operations.values().stream().<Route<?, ?>>map(Operation::route).toList();
  }
}
