package io.shredlog.kafka;

import io.shredlog.cluster.NodeContext;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Reply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Answers that tell a client where to go. Clients go on asking the node that they are connected to,
 * so one that is cut off, and can send them nowhere, hangs up.
 */
public final class Directions {
  private static final Duration CONTROLLER_WAIT = Duration.ofSeconds(1);

  private Directions() {}

  /** Whether the controller answers promptly, which also brings this node's image up to date. */
  public static CompletableFuture<Boolean> reachesController(NodeContext node) {
    return node.env()
        .threads()
        .controlLoop()
        .within(CONTROLLER_WAIT, node.metadata().latest(), "")
        .handle((_, failure) -> failure == null);
  }

  /**
   * The reply to a client that asked for leaders. One that gives no name may be kafkajs, which
   * would take a closed connection as final.
   *
   * @param leadNowhere whether none of those that it asked for was found
   */
  public static CompletableFuture<Reply> give(
      NodeContext node, Peer client, ApiMessage answer, boolean leadNowhere) {
    return leadNowhere && !client.library().isEmpty()
        ? reachesController(node).thenApply(near -> near ? Reply.of(answer) : new Reply.HangUp())
        : CompletableFuture.completedFuture(Reply.of(answer));
  }
}
