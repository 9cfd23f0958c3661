package io.shredlog.cluster.admin;

import io.shredlog.runtime.Refusal;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A node's admin operations. The HTTP server and the simulator both call them through this. */
public final class AdminApi {
  private final Map<String, Operation<?, ?>> operations = new ConcurrentSkipListMap<>();

  /**
   * Does one operation, on a thread that it must not block. The caller has the route's grant, and
   * no component of the request is null unless marked {@code @Nullable}. It answers within half a
   * minute: longer work is started by one route and watched through another.
   */
  @FunctionalInterface
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(String principal, Q request);
  }

  /** A route and its handler. */
  public record Operation<Q, R>(Route<Q, R> route, Handler<Q, R> handler) {}

  public <Q, R> void serve(Route<Q, R> route, Handler<Q, R> handler) {
    if (operations.putIfAbsent(route.path(), new Operation<>(route, handler)) != null) {
      throw new IllegalStateException("two handlers for " + route.path());
    }
  }

  /** Does an operation with no check of grants. */
  public <Q, R> CompletableFuture<R> call(String principal, Route<Q, R> route, Q request) {
    @SuppressWarnings("unchecked") // A path has one route.
    var operation = (Operation<Q, R>) operations.get(route.path());
    if (operation == null) {
      return CompletableFuture.failedFuture(Refusal.notFound("No route " + route.path() + "."));
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> operation.handler().handle(principal, request));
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
