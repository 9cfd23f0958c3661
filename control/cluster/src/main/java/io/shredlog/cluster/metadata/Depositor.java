package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.cluster.metadata.ControllerCalls.Deposit;
import io.shredlog.cluster.metadata.ControllerCalls.Offer;
import io.shredlog.cluster.metadata.ControllerCalls.Update;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The controller's duty of giving its metadata to keepers that don't follow it: those that are not
 * yet adopted, or have not been restarted since. It belongs to the loop.
 */
final class Depositor {
  private static final Duration LIMIT = Duration.ofSeconds(5);
  private static final Duration REST = Duration.ofSeconds(1);

  private final Env env;
  private final Loop loop;
  private final String cluster;
  private final ImageCache cache;
  private final Metadata metadata;
  private final ImageTransfer transfer;
  private final Leaders leaders;
  private final Map<NodeId, Stamp> held = new HashMap<>();
  private final Set<NodeId> busy = new HashSet<>();
  private final Set<NodeId> following = new HashSet<>();
  private boolean cancelled;

  Depositor(Env env, Loop loop, MetadataClient metadata, ImageCache cache, Leaders leaders) {
    this.env = env;
    this.loop = loop;
    this.cluster = metadata.cluster();
    this.cache = cache;
    this.metadata = metadata;
    this.transfer = metadata.transfer();
    this.leaders = leaders;
  }

  Timer start() {
    Timer watch = cache.watch(loop, _ -> look());
    // A keeper that comes back on an empty folder can't ask.
    Timer round = loop.every(REST, () -> giveTo(_ -> true));
    return () -> {
      cancelled = true;
      round.cancel();
      watch.cancel();
    };
  }

  private void look() {
    giveTo(keeper -> !cache.stored().stamp().equals(held.get(keeper)));
  }

  private void giveTo(Predicate<NodeId> isDue) {
    StoredImage image = cache.stored();
    InheritedKeepers keepers = InheritedKeepers.find(image);
    if (cancelled || keepers == null || Lineage.of(image) == null) {
      return;
    }
    for (NodeId keeper : guests(image, keepers)) {
      if (isDue.test(keeper) && busy.add(keeper)) {
        loop.when(give(keeper, keepers), _ -> again(keeper), error -> failed(keeper, error));
      }
    }
  }

  private List<NodeId> guests(StoredImage image, InheritedKeepers keepers) {
    return keepers.remainingIn(image).stream()
        .filter(keeper -> !following.contains(keeper))
        .toList();
  }

  private void failed(NodeId keeper, Throwable error) {
    held.remove(keeper);
    if (RefusalReason.ADOPTED.explains(error)) {
      following.add(keeper);
    }
    loop.after(REST, () -> again(keeper));
  }

  private void again(NodeId keeper) {
    busy.remove(keeper);
    look();
  }

  /** The first call only asks what the keeper has. */
  private CompletableFuture<?> give(NodeId keeper, InheritedKeepers keepers) {
    Stamp known = held.get(keeper);
    Update update = known == null ? Update.none(0) : cache.chronicle().since(known, transfer);
    return transfer
        .push(keeper, update)
        .thenCompose(
            sent ->
                env.rpc().call(keeper, ControllerCalls.DEPOSIT, new Deposit(cluster, sent), LIMIT))
        .thenComposeAsync(
            stamp -> {
              held.put(keeper, stamp);
              if (!Lineage.covers(cache.stored(), stamp)) {
                held.remove(keeper);
                return passOn(keeper, stamp).thenCompose(_ -> loop.sleep(REST));
              }
              return keepers.holdMetadata() || 2 * held.size() <= keepers.hosts().size()
                  ? Futures.done()
                  : metadata.update(InheritedKeepers::noteHolding);
            },
            loop);
  }

  /** The controller has gone back, unless only this node's copy is behind. It can tell. */
  private CompletableFuture<?> passOn(NodeId keeper, Stamp stamp) {
    return new KeeperMetadataQuorum(env, cluster)
        .beyond(cache.stored(), Map.of(keeper, stamp))
        .thenCompose(
            later ->
                later.isEmpty()
                    ? Futures.done()
                    : leaders
                        .call(
                            ControllerCalls.GROUP,
                            ControllerCalls.OFFER,
                            new Offer(cluster, transfer.updateTo(later.get())))
                        .thenAccept(_ -> {}));
  }
}
