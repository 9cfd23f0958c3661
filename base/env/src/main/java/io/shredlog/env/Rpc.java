package io.shredlog.env;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Messages between nodes, a node and itself included. They may be lost, delayed, repeated or
 * reordered. Handlers run, and futures complete, on a network thread: move to a {@link Loop} or
 * {@link Workers} before doing anything. Thread-safe.
 */
public interface Rpc {
  /** The largest encoded request or reply. */
  int MAX_MESSAGE_BYTES = 128 << 20;

  /** A reading of {@link Clock#nanos}. Only those of one {@code run} of a node can be compared. */
  record SteadyTime(long run, long nanos) {}

  /** Every node answers it from release 0.3.0 on. */
  Method<Nothing, SteadyTime> STEADY_TIME =
      Method.of("clock.steady", Method.Lane.CONTROL, Nothing.class, SteadyTime.class);

  /** Answers a method's requests. Throwing a {@link Refusal} is the same as failing with it. */
  @FunctionalInterface
  interface Handler<Q, R> {
    CompletableFuture<R> handle(NodeId from, Q request);
  }

  /**
   * Asks a node. Fails only with a {@link Refusal}: the handler's; {@code UNAVAILABLE} if the
   * request was not sent or nothing there serves it; or {@code TIMED_OUT}. The caller may fail it,
   * to stop waiting.
   */
  <Q, R> CompletableFuture<R> call(NodeId to, Method<Q, R> method, Q request, Duration timeout);

  /** Tells a node. The handler's reply is dropped. */
  <Q> void send(NodeId to, Method<Q, ?> method, Q message);

  /** Whether that node is known to be on this machine, with no network between the two. */
  default boolean sharesMachine(NodeId other) {
    return false;
  }

  /** From now on, whatever comes from another founding of the same cluster is refused. */
  default void belongTo(FoundingId founding) {}

  /** Starts answering a method on this node. */
  <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler);
}
