package io.shredlog.cluster.metadata;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.keepers.InheritedKeepers;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Release;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * What the keepers have seen of the metadata. They are never restored from images, so they can tell
 * when the controller has been.
 */
public record KeeperMetadataQuorum(Env env, String cluster) {
  private static final Duration ASK_LIMIT = Duration.ofSeconds(1);
  private static final Duration LODGE_AGAIN_AFTER = Duration.ofMillis(300);
  private static final Duration FETCH_LIMIT = Duration.ofSeconds(5);

  /** Borrowed keepers are not among them, as they follow another cluster's controller. */
  private static List<NodeId> keepersIn(Rows rows) {
    Placement ledger = Placement.find(rows, GroupKind.LEDGER.group(0));
    return ledger == null ? List.of() : ledger.replicas();
  }

  /** Those that may hold the metadata, if only as a deposit. */
  static List<NodeId> holdersIn(Rows rows) {
    InheritedKeepers inherited = InheritedKeepers.unadopted(rows);
    return inherited != null ? inherited.hosts() : keepersIn(rows);
  }

  /** The stamps of those of an image's keepers that answer. */
  CompletableFuture<Map<NodeId, Stamp>> stamps(Image image) {
    return stampsOf(holdersIn(image));
  }

  /** The same, if half of them answer. */
  CompletableFuture<Map<NodeId, Stamp>> stampsOfHalf(Image image) {
    return stamps(image)
        .thenApply(
            stamps -> {
              if (2 * stamps.size() < holdersIn(image).size()) {
                throw Refusal.unavailable(
                    "Half of the keepers must say whether they have newer metadata. Start them, on empty folders if their disks are lost, and try again.");
              }
              return stamps;
            });
  }

  /** Refuses, retriably, unless half of an image's keepers answer. */
  public CompletableFuture<?> requireHalf(Image image) {
    return stampsOfHalf(image);
  }

  /**
   * Refuses unless most of these keepers answer, and none that runs is of an earlier release. One
   * that is down may be lost for good.
   */
  public CompletableFuture<Void> requireUpgraded(List<NodeInfo> keepers) {
    var older = new ConcurrentSkipListSet<String>();
    return Futures.all(
            keepers.stream()
                .map(
                    keeper ->
                        env.rpc()
                            .call(keeper.id(), Releases.ASK, Nothing.NOTHING, ASK_LIMIT)
                            .handle(
                                (release, error) -> {
                                  if (error == null
                                      ? !release.covers(Release.CURRENT)
                                      : RefusalReason.UNSERVED.explains(error)) {
                                    older.add(keeper.name());
                                  }
                                  return error == null;
                                }))
                .toList())
        .thenAccept(
            answered -> {
              if (!older.isEmpty()) {
                throw Refusal.unavailable(
                    "Upgrade the keepers that this cluster uses: "
                        + String.join(", ", older)
                        + ".");
              }
              if (2 * Collections.frequency(answered, true) <= keepers.size()) {
                throw Refusal.unavailable("Start the keepers that this cluster uses.");
              }
            });
  }

  /** The stamps of those of the nodes that answer. */
  CompletableFuture<Map<NodeId, Stamp>> stampsOf(List<NodeId> nodes) {
    var stamps = new ConcurrentSkipListMap<NodeId, Stamp>();
    return Futures.all(
            nodes.stream()
                .map(
                    node ->
                        stampOf(node)
                            .thenAccept(stamp -> stamps.put(node, stamp))
                            .exceptionally(_ -> null))
                .toList())
        .thenApply(_ -> stamps);
  }

  /** Whether most of an image's keepers have it: on their disks. */
  CompletableFuture<Boolean> mostHave(StoredImage image) {
    // It asks again, since no wait for the spread covers a deposit.
    return new SavedImages(env, holdersIn(image))
        .await(cluster, image.stamp(), ASK_LIMIT)
        .handle((_, error) -> error == null);
  }

  /** Those of the nodes that have no lease from half of the keepers, and can get no older one. */
  CompletableFuture<List<NodeId>> lapsedAmong(List<NodeId> nodes, StoredImage image) {
    var asked = new ControllerCalls.Absentees(cluster, image.stamp(), nodes);
    var answers =
        askKeepers(image, ControllerCalls.LAPSED, asked).stream()
            .map(answer -> answer.thenApply(lapsed -> Set.copyOf(List.of(lapsed))))
            .toList();
    return Futures.all(
            nodes.stream()
                .map(
                    node ->
                        mostAgree(answers, lapsed -> lapsed.contains(node))
                            .thenApply(most -> Optional.of(node).filter(_ -> most)))
                .toList())
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private <Q, R> List<CompletableFuture<R>> askKeepers(Rows rows, Method<Q, R> method, Q request) {
    return holdersIn(rows).stream()
        .map(keeper -> env.rpc().call(keeper, method, request, ASK_LIMIT))
        .toList();
  }

  /** Does not wait for the rest once they can't change the outcome. */
  static <T> CompletableFuture<Boolean> mostAgree(
      List<CompletableFuture<T>> answers, Predicate<T> agrees) {
    if (answers.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    var most = new CompletableFuture<Boolean>();
    var agreeing = new AtomicInteger();
    var others = new AtomicInteger();
    for (CompletableFuture<T> answer : answers) {
      answer
          .thenApply(agrees::test)
          .exceptionally(_ -> false)
          .thenAccept(
              yes -> {
                if (yes
                    ? 2 * agreeing.incrementAndGet() > answers.size()
                    : 2 * others.incrementAndGet() >= answers.size()) {
                  most.complete(yes);
                }
              });
    }
    return most;
  }

  CompletableFuture<Stamp> stampForLease(NodeId keeper) {
    return env.rpc()
        .call(keeper, ControllerCalls.VOUCH, new ControllerCalls.Since(cluster, 0), ASK_LIMIT);
  }

  CompletableFuture<Stamp> stampOf(NodeId keeper) {
    return env.rpc()
        .call(keeper, ControllerCalls.STAMP, new ControllerCalls.Since(cluster, 0), ASK_LIMIT);
  }

  /** An image that this one doesn't cover, if a keeper that answers has one. */
  CompletableFuture<Optional<StoredImage>> beyond(StoredImage image) {
    return stamps(image).thenCompose(stamps -> beyond(image, stamps));
  }

  /** The same, given their stamps. */
  CompletableFuture<Optional<StoredImage>> beyond(StoredImage image, Map<NodeId, Stamp> stamps) {
    return stamps.entrySet().stream()
        .filter(said -> !Lineage.covers(image, said.getValue()))
        .findFirst()
        .map(said -> fetch(said.getKey()))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Every image that this one doesn't cover, of half of the keepers or more. */
  CompletableFuture<List<StoredImage>> allBeyond(StoredImage image) {
    if (holdersIn(image).isEmpty()) {
      return CompletableFuture.failedFuture(
          Refusal.unavailable(
              "This node of a drill reaches neither its controller nor the keepers' leader. Start either, or restore a new drill."));
    }
    return stamps(image)
        .thenApply(stamps -> requireHalfWithMetadata(image, stamps))
        .thenCompose(
            stamps ->
                Futures.all(
                    stamps.entrySet().stream()
                        .filter(said -> !Lineage.covers(image, said.getValue()))
                        .map(said -> fetch(said.getKey()))
                        .toList()))
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  /**
   * For a node that has no image: one that any of these keepers has. Most must say that none has,
   * since half may have lost their disks.
   */
  CompletableFuture<Optional<StoredImage>> anyOf(List<NodeId> keepers) {
    return stampsOf(keepers)
        .thenCompose(
            stamps -> {
              for (var said : stamps.entrySet()) {
                if (said.getValue().version() > 0) {
                  return fetch(said.getKey());
                }
              }
              if (!keepers.isEmpty() && 2 * stamps.size() <= keepers.size()) {
                throw Refusal.unavailable("Most of the keepers must say that this cluster is new.");
              }
              return CompletableFuture.completedFuture(Optional.empty());
            });
  }

  /** One on an empty folder can tell of no change. */
  private static Map<NodeId, Stamp> requireHalfWithMetadata(
      Image image, Map<NodeId, Stamp> stamps) {
    long knowing = stamps.values().stream().filter(stamp -> stamp.version() > 0).count();
    if (2 * knowing < holdersIn(image).size()) {
      throw Refusal.unavailable(
          "Half of the keepers must say who the administrators are. Start them, and try again.");
    }
    return stamps;
  }

  /** Completes once most of an image's holders have it, and sends it to its keepers that don't. */
  CompletableFuture<Void> lodge(
      StoredImage image, BiConsumer<NodeId, StoredImage> seed, long deadlineNanos) {
    int holders = holdersIn(image).size();
    return stamps(image)
        .thenCompose(
            stamps -> {
              List<NodeId> behind =
                  stamps.entrySet().stream()
                      .filter(said -> said.getValue().version() < image.version())
                      .map(Map.Entry::getKey)
                      .toList();
              behind.stream()
                  .filter(keepersIn(image)::contains)
                  .forEach(keeper -> seed.accept(keeper, image));
              if (holders == 0 || 2 * (stamps.size() - behind.size()) > holders) {
                return Futures.done();
              }
              if (env.clock().nanos() - deadlineNanos > 0) {
                throw Refusal.unavailable("Most of the keepers are out of reach. Start them.");
              }
              return env.threads()
                  .sharedLoop()
                  .sleep(LODGE_AGAIN_AFTER)
                  .thenCompose(_ -> lodge(image, seed, deadlineNanos));
            });
  }

  private CompletableFuture<Optional<StoredImage>> fetch(NodeId keeper) {
    return env.rpc()
        .call(
            keeper,
            ControllerCalls.HEARSAY,
            new ControllerCalls.Rumour(cluster, 0, null),
            FETCH_LIMIT)
        .thenCompose(update -> ImageTransfer.imageIn(env, update));
  }
}
