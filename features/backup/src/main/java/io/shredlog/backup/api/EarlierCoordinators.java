package io.shredlog.backup.api;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.health.StatusRoutes.ClusterStatus;
import io.shredlog.cluster.health.StatusRoutes.NodeView;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A coordinator of 0.4.0 can tear a live transaction as it pauses for a {@link Moment}. */
public final class EarlierCoordinators {
  private EarlierCoordinators() {}

  /** Refuses while any node that could become a coordinator runs that release. */
  public static void requireNone(ClusterStatus status) {
    List<String> hosts =
        status.groups().stream()
            .filter(group -> group.kind() == GroupKind.TRANSACTION_SHARD)
            .flatMap(shard -> Stream.concat(shard.replicas().stream(), shard.leaving().stream()))
            .toList();
    String earlier =
        status.nodes().stream()
            .filter(node -> node.version() != null && Release.V0_5.isAfter(node.version()))
            .map(NodeView::name)
            .filter(hosts::contains)
            .sorted()
            .collect(Collectors.joining(", "));
    if (!earlier.isEmpty()) {
      throw Refusal.conflict(
          "Under release 0.4.0, a backup can lose events of live transactions. Upgrade these nodes first: %s. If you have upgraded none yet, you can instead stop the transactional producers, and back up with 0.4.0's command."
              .formatted(earlier));
    }
  }
}
