package io.shredlog.kafka;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.User;
import io.shredlog.env.NodeId;
import io.shredlog.kafka.wire.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Spares librdkafka the refusals of {@link LateChanges}, since it never asks again. It is told that
 * one node is the controller, and that node closes its idle connections. So a deletion comes on a
 * connection that has just been heard, and the client idles on another node, undisturbed.
 */
public final class IdleAdministrators {
  private IdleAdministrators() {}

  /** The last log node, since clients most often begin with the first. None if it is alone. */
  public static Optional<NodeId> controllerFor(Peer peer, Image image) {
    List<NodeInfo> nodes = peer.isLibrdkafka() ? NodeInfo.withRole(image, Role.LOG) : List.of();
    return nodes.size() < 2
        ? Optional.empty()
        : nodes.stream().map(NodeInfo::id).max(Comparator.naturalOrder());
  }

  /** Whether this node is to close the peer's connection before it has long been silent. */
  static boolean isClosedBy(NodeContext node, Peer peer) {
    Image image = node.metadata().image();
    Peer.Login login = peer.login();
    User user = login == null ? null : image.get(User.TABLE, login.user());
    return (login == null || (user != null && user.has(Grant.ADMIN, null)))
        && controllerFor(peer, image).equals(Optional.of(node.self().id()));
  }
}
