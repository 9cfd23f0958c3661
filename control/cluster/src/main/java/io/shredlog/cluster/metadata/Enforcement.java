package io.shredlog.cluster.metadata;

import static io.shredlog.cluster.metadata.ControllerCalls.GROUP;

import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.metadata.ControllerCalls.Since;
import io.shredlog.cluster.topology.RelayTree;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Shows that no log node has a lease on metadata older than this node's. Each says so itself, or is
 * outlasted, or has an {@link Absence} that was outlasted before and no lease from the keepers.
 */
final class Enforcement {
  private static final Duration HOLDERS_WITHIN = Duration.ofSeconds(1);

  private final Env env;
  private final Loop loop;
  private final Metadata metadata;
  private final ImageCache cache;
  private final Leaders leaders;
  private final KeeperMetadataQuorum keepers;

  // Invariant: every lease that a node took with an image older than this one has run out.
  private volatile Stamp outlasted = StoredImage.EMPTY.stamp();

  private CompletableFuture<?> returning = Futures.done();

  Enforcement(Env env, String cluster, Metadata metadata, ImageCache cache, Leaders leaders) {
    this.env = env;
    this.loop = env.threads().sharedLoop();
    this.metadata = metadata;
    this.cache = cache;
    this.leaders = leaders;
    this.keepers = new KeeperMetadataQuorum(env, cluster);
  }

  void start() {
    loop.every(Watchers.HOLD, this::endOwnAbsence);
  }

  private void endOwnAbsence() {
    if (returning.isDone() && cache.isCurrent() && Absence.isMarked(cache.image(), env.self())) {
      returning = metadata.update(edit -> Absence.clear(edit, env.self()));
    }
  }

  CompletableFuture<Void> await() {
    StoredImage image = cache.stored();
    if (leaders.keepers().hosts().isEmpty()) {
      return metadata.awaitSpread();
    }
    List<NodeId> logNodes = logNodesIn(image);
    return metadata
        .awaitSpread()
        .thenCompose(_ -> holdersOf(image))
        .thenCompose(holders -> exceptLapsed(image, except(logNodes, holders)))
        .thenCompose(nodes -> exceptThoseWith(image, nodes))
        .thenCompose(silent -> silent.isEmpty() ? Futures.done() : awaitLapse(image, silent));
  }

  /** Those that may have a lease. */
  private static List<NodeId> logNodesIn(StoredImage image) {
    return NodeInfo.withRole(image, Role.LOG).stream()
        .filter(node -> node.disk() != null)
        .map(NodeInfo::id)
        .toList();
  }

  /** No keeper has a drill's metadata, so only the controller renews its nodes' leases. */
  private CompletableFuture<Void> awaitLapse(StoredImage image, List<NodeId> silent) {
    return KeeperMetadataQuorum.holdersIn(image).isEmpty()
        ? loop.sleep(ImageFeed.LAPSES_WITHIN)
        : markAbsent(image, silent).thenCompose(this::outlast);
  }

  /** In a large cluster the relays have had nearly every node's word already. */
  private CompletableFuture<Set<NodeId>> holdersOf(StoredImage image) {
    if (image.sizeOf(NodeInfo.TABLE) <= RelayTree.FAN_OUT) {
      return CompletableFuture.completedFuture(Set.of());
    }
    var since = new Since(keepers.cluster(), image.version());
    return leaders
        .call(GROUP, ControllerCalls.HOLDERS, since, HOLDERS_WITHIN, HOLDERS_WITHIN)
        .handle((nodes, error) -> error == null ? Set.copyOf(List.of(nodes)) : Set.of());
  }

  private CompletableFuture<List<NodeId>> exceptLapsed(StoredImage image, List<NodeId> nodes) {
    List<NodeId> absent = nodes.stream().filter(node -> needsKeepers(image, node)).toList();
    return absent.isEmpty()
        ? CompletableFuture.completedFuture(nodes)
        : keepers.lapsedAmong(absent, image).thenApply(lapsed -> except(nodes, lapsed));
  }

  /**
   * Whether only the keepers can have given the node a lease on an older image. Its image is from
   * before its mark, and was outlasted; or has the mark, and needs the keepers; or is from after
   * the mark's removal, and so is later than this one.
   */
  boolean needsKeepers(StoredImage image, NodeId node) {
    Stamp past = outlasted;
    // Another leadership may have begun with a recovery, which can bring a removed mark back.
    return Absence.isMarkedSince(image, node, past.version())
        && Objects.equals(past.leader(), image.stamp().leader());
  }

  /** Only a node's own word will do: the wait for the spread gives up on one that is silent. */
  private CompletableFuture<List<NodeId>> exceptThoseWith(StoredImage image, List<NodeId> nodes) {
    return keepers
        .stampsOf(nodes)
        .thenApply(
            stamps ->
                nodes.stream()
                    .filter(
                        node ->
                            stamps.getOrDefault(node, StoredImage.EMPTY.stamp()).version()
                                < image.version())
                    .toList());
  }

  /** Gives the image to outlast. The marks only spare later changes the wait, so they may fail. */
  private CompletableFuture<StoredImage> markAbsent(StoredImage image, List<NodeId> silent) {
    if (silent.stream().allMatch(node -> Absence.isMarked(image, node))) {
      return CompletableFuture.completedFuture(image);
    }
    return metadata
        .update(edit -> Absence.mark(edit, silent))
        .thenApply(_ -> cache.stored())
        .thenCompose(marked -> metadata.awaitSpread().thenApply(_ -> marked))
        .thenCompose(marked -> keepers.mostHave(marked).thenApply(have -> have ? marked : image))
        .exceptionally(_ -> image);
  }

  private CompletableFuture<Void> outlast(StoredImage image) {
    return keepers
        .mostHave(image)
        .thenCompose(
            have -> {
              if (!have) {
                throw Refusal.timedOut(
                    "The change is made, but a node and the keepers are out of reach, so that node may go on as before. See `shredlog cluster status`.");
              }
              return loop.sleep(ImageFeed.LAPSES_WITHIN);
            })
        .thenRun(() -> outlasted = image.stamp());
  }

  private static List<NodeId> except(List<NodeId> nodes, Collection<NodeId> others) {
    return nodes.stream().filter(node -> !others.contains(node)).toList();
  }
}
