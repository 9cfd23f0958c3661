package io.shredlog.kafka;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.health.SilentNodes;
import io.shredlog.env.NodeId;
import io.shredlog.kafka.wire.IdleRule;
import io.shredlog.kafka.wire.Peer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spares librdkafka the refusals of {@link LateChanges}, since it never asks again. It is told that
 * one node is the controller, and that node closes its idle connections. So a deletion comes on a
 * connection that has just been heard, and the client idles on another node, undisturbed.
 *
 * <p>It waits for a dead controller without asking who has succeeded it, but does ask on each new
 * connection. So any node closes an idle one on which it has named a former controller, and a busy
 * one if that is gone. Thread-safe.
 */
public final class IdleAdministrators implements IdleRule {
  private final NodeContext node;
  private final SilentNodes silentNodes;
  private volatile Set<NodeId> lastSilent = Set.of();

  IdleAdministrators(NodeContext node) {
    this.node = node;
    silentNodes = new SilentNodes(node.env().clock(), node.leaders());
  }

  /**
   * The last log node that isn't silent, since clients most often begin with the first, and a store
   * only if no front is left. None if it is alone.
   */
  public static Optional<NodeId> controllerFor(Peer peer, Image image, Set<NodeId> silent) {
    if (!peer.isLibrdkafka()) {
      return Optional.empty();
    }
    List<NodeInfo> nodes =
        NodeInfo.withRole(image, Role.LOG).stream()
            .filter(one -> !silent.contains(one.id()))
            .toList();
    var order = Comparator.comparing((NodeInfo one) -> !one.isStore()).thenComparing(NodeInfo::id);
    return nodes.size() < 2 ? Optional.empty() : nodes.stream().max(order).map(NodeInfo::id);
  }

  @Override
  public boolean closes(Peer peer, @Nullable Integer namedController) {
    Image image = node.metadata().image();
    if (!peer.isLibrdkafka() || !mayAdminister(peer, image)) {
      return false;
    }
    var _ = silentNodes.get().thenAccept(silent -> lastSilent = silent);
    NodeId self = node.self().id();
    Optional<NodeId> controller = controllerFor(peer, image, lastSilent);
    return controller.equals(Optional.of(self))
        || (namedController != null && namedController != controller.orElse(self).value());
  }

  @Override
  public boolean closesBusy(Peer peer, int namedController) {
    var named = new NodeId(namedController);
    return !named.equals(node.self().id())
        && closes(peer, namedController)
        && (lastSilent.contains(named)
            || NodeInfo.withRole(node.metadata().image(), Role.LOG).stream()
                .noneMatch(one -> one.id().equals(named)));
  }

  private static boolean mayAdminister(Peer peer, Image image) {
    Peer.Login login = peer.login();
    User user = login == null ? null : image.get(User.TABLE, login.user());
    return login == null || (user != null && user.mayManageAny());
  }
}
