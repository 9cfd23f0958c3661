package io.shredlog.kafka.topics;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one request of Kafka's admin API asks for. They are made one after another, so
 * that a long list doesn't make its own transactions conflict, and each is in the audit trail.
 */
final class TopicChanges {
  private static final String DENIED =
      "This needs the admin grant, or the manage grant and a rule for the topic. See `shredlog stream rule add`.";

  private final NodeContext node;
  private final Guard guard;
  private final Request<?> request;
  private final Errors invalid;
  private final Errors conflict;
  private CompletableFuture<?> last = Futures.done();

  /** The errors are this API's words for those two kinds of refusal. */
  TopicChanges(NodeContext node, Guard guard, Request<?> request, Errors invalid, Errors conflict) {
    this.node = node;
    this.guard = guard;
    this.request = request;
    this.invalid = invalid;
    this.conflict = conflict;
  }

  /**
   * Makes a change in its turn if the sender may manage the stream, or reports a code and a
   * message.
   */
  void add(
      String stream,
      Supplier<CompletableFuture<?>> change,
      BiConsumer<Short, @Nullable String> failed) {
    last =
        last.thenCompose(
                _ -> {
                  if (!guard.mayManage(request, stream)) {
                    throw guard.denial(Errors.TOPIC_AUTHORIZATION_FAILED).exception(DENIED);
                  }
                  return change.get();
                })
            .exceptionally(
                failure -> {
                  ApiError error = translate(failure);
                  failed.accept(error.error().code(), error.message());
                  return null;
                });
  }

  boolean isByAdministrator() {
    return guard.allows(request, Grant.ADMIN, null);
  }

  /** Does an admin operation in the sender's name. */
  <Q, R> CompletableFuture<R> call(Route<Q, R> route, Q body) {
    return AuditedCall.call(node, request.consumer(), route, body);
  }

  /** The response, once every change has ended. */
  <T> CompletableFuture<T> then(T response) {
    return last.thenApply(_ -> response);
  }

  private ApiError translate(Throwable failure) {
    if (Futures.cause(failure) instanceof ApiException known) {
      return new ApiError(Errors.forException(known), known.getMessage());
    }
    Refusal refusal = Refusal.of(failure);
    Errors error =
        switch (refusal.kind()) {
          case INVALID -> invalid;
          case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case CONFLICT -> conflict;
          case DENIED -> Errors.TOPIC_AUTHORIZATION_FAILED;
          case NOT_LEADER, UNAVAILABLE, TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
          case INTERNAL -> Errors.UNKNOWN_SERVER_ERROR;
        };
    return new ApiError(error, refusal.getMessage());
  }
}
