package io.shredlog.kafka;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  /** Whether this node reaches neither the controller nor any leader that a client could want. */
  static CompletableFuture<Boolean> isCutOff(NodeContext node) {
    return reachesController(node)
        .thenCompose(
            near ->
                near
                    ? CompletableFuture.completedFuture(false)
                    : node.leaders().locate(clientsGroups(node)).thenApply(Map::isEmpty));
  }

  private static List<GroupId> clientsGroups(NodeContext node) {
    return Stream.concat(
            groupShards(node).stream(),
            node.metadata().image().all(StreamInfo.TABLE).stream()
                .flatMap(stream -> stream.groups().stream()))
        .toList();
  }

  /** The Raft groups whose leaders coordinate consumer groups. */
  public static List<GroupId> groupShards(NodeContext node) {
    return IntStream.range(0, node.settings().groupShards())
        .mapToObj(GroupKind.GROUP_SHARD::group)
        .toList();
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
