package io.shredlog.cluster.placement;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.cluster.metadata.MetadataClient;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a candidate whose voters may all have forgotten a move where its group is. A group is
 * placed on a node before that node joins it, and until it has left. Call it on the Raft loop.
 */
public final class HostFinder {
  private final MetadataClient metadata;
  private final List<NodeId> firstKeepers;

  /** Thousands of partitions may ask together. */
  private @Nullable CompletableFuture<Image> witnessed;

  public HostFinder(MetadataClient metadata, List<NodeId> firstKeepers) {
    this.firstKeepers = firstKeepers;
    this.metadata = metadata;
  }

  public CompletableFuture<List<NodeId>> hostsOf(GroupId group) {
    if (group.equals(ControllerCalls.GROUP) || group.equals(LedgerExit.LEDGER)) {
      // Neither can wait for the controller. The ledger's voters are keepers, and all are up. A
      // controller that goes back while the keepers are away takes their image when they return.
      // But founders on empty disks can't tell a new cluster from one whose controller has moved.
      return (group.equals(ControllerCalls.GROUP)
              ? metadata.hearFirstKeepers(firstKeepers)
              : Futures.done())
          .thenCompose(_ -> metadata.hearKeepers().exceptionally(_ -> List.of()))
          .thenApply(
              forks -> hostsIn(Stream.concat(Stream.of(metadata.image()), forks.stream()), group));
    }
    if (witnessed == null || witnessed.isDone()) {
      witnessed = metadata.witnessed();
    }
    return witnessed.thenApply(image -> hostsIn(Stream.of(image), group));
  }

  private static List<NodeId> hostsIn(Stream<Image> images, GroupId group) {
    return images
        .map(image -> Placement.find(image, group))
        .filter(Objects::nonNull)
        .flatMap(placement -> placement.hosts().stream())
        .toList();
  }
}
