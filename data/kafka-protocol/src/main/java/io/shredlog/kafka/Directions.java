package io.shredlog.kafka;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.kafka.wire.Request;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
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
  static CompletableFuture<Boolean> isCutOff(NodeContext node, boolean thorough) {
    if (!thorough && node.metadata().isInformed()) {
      return CompletableFuture.completedFuture(false);
    }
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
   * The reply to a client that asked for leaders. kafkajs would take a closed connection as final.
   *
   * @param leadNowhere whether none of those that it asked for was found
   */
  public static CompletableFuture<Reply> give(
      NodeContext node, Request<?> request, ApiMessage answer, boolean leadNowhere) {
    return leadNowhere && !mayBeKafkajs(request)
        ? reachesController(node).thenApply(near -> near ? Reply.of(answer) : new Reply.HangUp())
        : CompletableFuture.completedFuture(Reply.of(answer));
  }

  /** It gives no name, so only the versions that it asks in tell it from kafka-python. */
  private static boolean mayBeKafkajs(Request<?> request) {
    int itsVersion = request.header().apiKey() == ApiKeys.METADATA ? 6 : 2;
    return request.peer().library().isEmpty() && request.requestVersion() == itsVersion;
  }
}
