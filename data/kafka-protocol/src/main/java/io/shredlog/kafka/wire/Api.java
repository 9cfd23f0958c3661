package io.shredlog.kafka.wire;

import io.shredlog.cluster.Metadata;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;

/**
 * One kind of request that the node answers.
 *
 * <p>The handler runs on the connection's thread, so it must not block. It reports expected
 * failures in its reply; if it throws, or its future fails, the connection is closed.
 *
 * @param waitNanos how long a principal's request must wait before it is handled
 */
public record Api<Q extends AbstractRequest>(
    ApiKeys key,
    int minVersion,
    int maxVersion,
    Class<Q> type,
    Function<Request<Q>, CompletableFuture<Reply>> handler,
    ToLongFunction<String> waitNanos) {

  /** An API whose requests never wait. */
  public Api(
      ApiKeys key,
      int minVersion,
      int maxVersion,
      Class<Q> type,
      Function<Request<Q>, CompletableFuture<Reply>> handler) {
    this(key, minVersion, maxVersion, type, handler, _ -> 0);
  }

  /** An API whose replies are plain messages, which stay right however long they wait. */
  public static <Q extends AbstractRequest> Api<Q> of(
      ApiKeys key,
      int minVersion,
      int maxVersion,
      Class<Q> type,
      Function<Request<Q>, CompletableFuture<? extends ApiMessage>> handler) {
    return new Api<>(
        key, minVersion, maxVersion, type, request -> handler.apply(request).thenApply(Reply::of));
  }

  /** An API that answers from memory. */
  public static <Q extends AbstractRequest> Api<Q> immediate(
      ApiKeys key,
      int minVersion,
      int maxVersion,
      Class<Q> type,
      Function<Request<Q>, ApiMessage> handler) {
    return of(
        key,
        minVersion,
        maxVersion,
        type,
        request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  /** The same API, which answers only from {@link Metadata#recent} metadata. */
  public Api<Q> whenRecent(Metadata metadata) {
    return new Api<>(
        key,
        minVersion,
        maxVersion,
        type,
        request -> metadata.recent().thenCompose(_ -> handler.apply(request)));
  }

  /** Whether we both advertise the version and have a decoder for it. */
  boolean serves(short version) {
    return version >= Math.max(minVersion, key.oldestVersion()) && version <= maxVersion;
  }

  CompletableFuture<Reply> handle(Request<?> request) {
    return handler.apply(
        new Request<>(
            request.header(), type.cast(request.body()), request.peer(), request.sender()));
  }
}
